package accesslog

import (
	"regexp"
	"strings"
	"time"
)

// varnishncsa's own format joins the Host header and the target into one URL, whatever they hold.
// A line can add the header, and the operator's word that URLs are logged whole, before its
// cache status: as_sent host="..." vsl_reclen=8192 hit.

// stockVarnishURL is the length at which Varnish cuts a URL in its log, unless vsl_reclen is raised.
const stockVarnishURL = 254

var (
	// forgedHost is a Host header before a path that would pass for another host or for a query.
	forgedHost    = regexp.MustCompile(`^https?://([^/?@]*[?@][^/]*)(/.*)$`)
	varnishEscape = regexp.MustCompile(`\\(?:x[[:xdigit:]]{2}|.)`)
	// afterHost is what VCL usually takes from the end of a Host header, and the start of a target.
	afterHost = regexp.MustCompile(`^(\.?(?::\d*)?)(?:/|(?i:https?://))`)
)

// splitJoinedURL parts the Host header from the target, where a line has joined them.
func (p *Parser) splitJoinedURL(c *combinedLine, cacheWord string) error {
	e, last := &p.entry, len(c.fields)-1
	if last-3 > c.status && c.fields[last-1].label == "vsl_reclen" && c.fields[last-2].label == "host" {
		e.queued = true
		p.estimateEnd()
		return p.splitAtHost(c.fields[last-2].text, c.fields[last-3].text == "as_sent" && c.fields[last-3].bare())
	}
	_, rest, _ := strings.Cut(e.url, "://")
	if e.url[0] == '/' {
		rest = e.url
	}
	slash := max(0, strings.IndexByte(rest, '/'))
	// In a log of bare paths, a whole URL is as the client sent it.
	if strings.ContainsAny(rest[:slash], "?@") && (strings.Contains(rest[:slash], "@") || !p.shows(logsPaths)) {
		if m := forgedHost.FindStringSubmatch(e.url); m != nil {
			e.host, e.url = m[1], m[2]
		}
	}
	if p.rules.namesOtherCache() {
		return p.allowForVarnish(false, false)
	}
	// Of the stock formats, only Varnish's has its cache status in lower case, or a host before each path.
	isVarnish := p.rules.Format == "varnish" || c.cache == last && c.fields[last].bare() && isHandling(cacheWord)
	return p.allowForVarnish(isVarnish, isVarnish || isHandling(cacheWord) || cacheWord == "" && e.url[0] != '/' && !p.shows(logsPaths))
}

// allowForVarnish mends or doubts what varnishncsa logs in its own way, if it has or may have written the line.
func (p *Parser) allowForVarnish(is, mayBe bool) error {
	e := &p.entry
	if is {
		defer p.estimateEnd() // oddHost goes by the request's start
	}
	e.queued = is || mayBe || p.ByVarnish
	if parted, err := p.partOddHost(); parted {
		return err
	}
	target := e.url
	if _, rest, ok := strings.Cut(target, "://"); ok && !isPath(target) {
		target = rest[max(0, strings.IndexByte(rest, '/')):]
	}
	if len(target) >= stockVarnishURL && e.queued && len(varnishEscape.ReplaceAllString(target, "x")) == stockVarnishURL {
		p.noteCutURL()
	}
	return nil
}

const longestRequest = time.Hour

// Earliness returns how long before their ends the requests that were last read may be dated in their lines.
func (p *Parser) Earliness() time.Duration {
	if p.varnish.latest.IsZero() {
		return 0
	}
	return longestRequest
}

// estimateEnd mends the time of a line, which varnishncsa gives as that of the request's start.
// Lines are written as requests end, so this one ended no sooner than any before it began. A step
// back of over an hour is taken for a change of the clock or of the file.
func (p *Parser) estimateEnd() {
	_, twin := readings(p.entry.ended) // in an hour that comes twice, a step back shows no order
	if behind := p.varnish.latest.Sub(p.entry.ended); 0 < behind && behind < longestRequest && twin.IsZero() {
		p.entry.ended = p.varnish.latest
	}
	p.varnish.latest = p.entry.ended
}

// splitAtHost parts a URL that starts with the Host header as it came. host is that header too if
// asSent. Otherwise it is what VCL has made of it.
func (p *Parser) splitAtHost(host string, asSent bool) error {
	e := &p.entry
	for _, prefix := range []string{"http://" + host, host} {
		if len(e.url) < len(prefix) || !strings.EqualFold(e.url[:len(prefix)], prefix) || !strings.HasPrefix(strings.ToLower(prefix), "http://") {
			continue
		}
		rest := e.url[len(prefix):]
		if m := afterHost.FindStringSubmatch(rest); m != nil && (!asSent || m[1] == "") {
			e.host, e.url = host, rest[len(m[1]):]
			return nil
		}
		if asSent || !strings.Contains(rest, "/") || otherTarget.MatchString(rest) {
			return errNoTraffic
		}
		e.badKey = errChangedHost // VCL has shortened the host, or the target starts with no slash
		return nil
	}
	// VCL has changed the host in some other way. It is taken to have kept a client's slashes.
	slashes := strings.Count(host, "/")
	parts := strings.SplitN(strings.TrimPrefix(e.url, "http://"), "/", slashes+2)
	if len(parts) < slashes+2 {
		return errNoTraffic
	}
	e.host, e.url = strings.Join(parts[:slashes+1], "/"), "/"+parts[slashes+1]
	return nil
}

// isHandling reports whether text is a cache status as Varnish writes it, which it gives no fetch.
func isHandling(text string) bool { return text >= "a" && isCacheWord(text) }
