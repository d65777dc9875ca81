package accesslog

import "strings"

// A visitor fills the user, the referrer, the agent and X-Forwarded-For, but a format may have the
// host in any of their places. One value that no host can have shows that a place is a header's.

// A headerSet has a bit for each of those places.
type headerSet uint8

const (
	userHeader headerSet = 1 << iota
	referrerHeader
	agentHeader
	forwardedHeader
)

// headerTraits remember that a place has been shown to be a header's.
var headerTraits = map[headerSet]trait{referrerHeader: hasReferrer, agentHeader: hasAgent, forwardedHeader: hasForwarded}

// header returns the place of a field, or 0 if it is none of a visitor's.
func (c *combinedLine) header(i int) headerSet {
	switch {
	case c.isForwarded(i):
		return forwardedHeader
	case !c.isVisitors(i):
		return 0
	case i == c.agent:
		return agentHeader
	case i == c.agent-1:
		return referrerHeader
	}
	return userHeader
}

// noteHeaders notes the places that the line of a served request shows to be headers'. A dash is
// no proof in HTTP/1.0, in which health checks come with no host, nor in HTTP/3, in which nginx
// may leave $http_host empty.
func (p *Parser) noteHeaders(c *combinedLine) {
	request := c.fields[c.request].text
	needsHost := strings.HasSuffix(request, " HTTP/1.1") || strings.HasSuffix(request, " HTTP/2.0")
	p.line.shown = userHeader
	for i := c.agent - 1; c.agent > 0 && i <= c.agent+1; i++ {
		if h := c.header(i); h != 0 {
			if text := c.fields[i].text; text == "-" && needsHost || strings.ContainsAny(text, " /") {
				p.line.shown |= h
				p.setTrait(headerTraits[h], 1)
			}
		}
	}
}

// isHeader reports whether the log has shown that a field is one that a visitor fills.
func (p *Parser) isHeader(c *combinedLine, i int) bool {
	h := c.header(i)
	return h == userHeader || h != 0 && p.shows(headerTraits[h])
}

// doubtPlace doubts the role of an unlabelled field, and notes whether it may be a visitor's doing.
func (p *Parser) doubtPlace(c *combinedLine, i int, r role, s strength) {
	wasOwn := p.line.isOwnDoubt
	p.doubtField(r, s)
	if h := c.header(i); h != 0 && s == usual {
		p.line.doubted, p.line.isOwnDoubt = p.line.doubted|h, wasOwn
	}
}
