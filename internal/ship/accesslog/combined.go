package accesslog

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A combinedLine is a line in the common or combined format, to which an operator may have added
// fields:
//
//	client - user [time] "request" status size "referrer" "agent" "forwarded"
//
// An added field has a role if it has a label, or if it is the only one with a cache status.
// A host needs a label, unless it starts the line with its port. A visitor chooses the user, the
// referrer, the agent and X-Forwarded-For, so none of those is ever taken for something else.
type combinedLine struct {
	text   string
	fields []field
	// These are indexes of fields. client is the first after any prefix, and user is clock if the
	// line has none. clock is request if no time comes before the request.
	client, user, clock, request, status int
	// These are -1 if the line has no such field.
	size, agent, host, cache, ended, address int
	// maybeHosts has the fields that could be the host, if none of them is the likely one.
	maybeHosts []int
}

// place numbers a field by its distance from the request, which a user's name cannot change for
// the fields after it.
func (c *combinedLine) place(i int) int8 { return int8(max(-128, min(i-c.request, 127))) }

func (c *combinedLine) isUser(i int) bool { return c.user <= i && i < c.clock }

// isVisitors reports whether a field is the user, the referrer or the agent.
func (c *combinedLine) isVisitors(i int) bool {
	return c.isUser(i) || c.agent > 0 && (i == c.agent || i == c.agent-1)
}

// isForwarded reports whether a field is where nginx's own settings put X-Forwarded-For.
func (c *combinedLine) isForwarded(i int) bool {
	return c.agent > 0 && i == c.agent+1 && i < len(c.fields) && c.fields[i].quoted && c.fields[i].label == ""
}

// isUnlabelled reports whether a field has neither a label nor one of the roles that a place gives.
func (c *combinedLine) isUnlabelled(i int) bool {
	return c.fields[i].label == "" && i >= c.client && i != c.request && i != c.status && i != c.size
}

// isComposeTag reports whether a field is where Compose puts a container's name.
func (c *combinedLine) isComposeTag(i int) bool {
	return i == c.client-2 && c.fields[i].label == "" && c.fields[i+1].text == "|"
}

// readText reads a line of nginx, varnishncsa or the like, or returns errUnfit.
func (p *Parser) readText(line string) error {
	fields, closed := p.split(line)
	c := &p.combined
	*c = combinedLine{text: line, fields: fields, size: -1, agent: -1, host: -1, cache: -1, ended: -1, address: -1}
	if !c.findRequest(p) {
		if !closed || !slices.ContainsFunc(fields, func(f field) bool { return f.label != "" }) {
			return errUnfit
		}
		return p.readLogfmt(line, fields)
	} else if !closed || c.hasSecondRecord(p) {
		return errJoined
	}
	err := p.readCombined(c)
	c.findVisitor(p)
	if p.line.doubt.strength != none {
		if fits, err := p.readByFormats(stockFormats, line); fits {
			return err
		}
	}
	return err
}

func (p *Parser) readCombined(c *combinedLine) error {
	e, fields := &p.entry, c.fields
	p.line.form = combinedForm
	c.findParts()
	p.readLabels(c)
	e.ended, e.status, e.escaped = c.time(&p.lastTime), some(fields[c.status].text), true
	if front := c.text[:fields[c.request].start]; e.ended.IsZero() {
		e.hasOddTime = clockTime.MatchString(front) && strings.Contains(front, "[")
	}
	if p.isOfFetch(c) {
		return errNoTraffic
	}
	e.method, e.url = splitRequest(fields[c.request].text)
	if url := p.labelled.found[urlRole]; url.isDeclared() && isTarget(url.text) {
		e.url = url.text
	} else if sent := p.labelled.found[targetRole]; sent.isCalled("requesturi") && isPath(e.url) && isPath(sent.text) && sent.text != e.url {
		p.doubtName(urlRole, marked, sent.meaning, nil)
	}
	if query := p.labelled.found[queryRole]; query.isDeclared() && e.url != "" && !strings.Contains(e.url, "?") {
		e.url = withQuery(e.url, strings.TrimPrefix(query.text, "?"))
	}
	p.line.shape, p.line.outline = c.shapes(isPath(e.url))
	err := p.findSize(c)
	status, _ := statusCode(e.status.text)
	if err != nil || !isSuccess(status) && !p.countsError(status) {
		return err // the request of an error may be anything, as a port scan's is
	}
	if isSuccess(status) {
		p.noteHeaders(c)
		return p.readExtras(c)
	}
	// Anyone can cause an error with any text. That must neither make a gap nor change how other lines are read.
	layout := p.Layout
	if p.readExtras(c) != nil {
		e.url = ""
	}
	p.Layout = layout
	return nil
}

// readExtras finds the host and the cache status of a line whose request is known.
func (p *Parser) readExtras(c *combinedLine) error {
	e := &p.entry
	if e.url == "" {
		return errNoScheme
	}
	word := p.findCache(c)
	e.noteCacheWord(word)
	p.checkQueryIfSquids(word)
	if err := p.splitJoinedURL(c, word); err != nil || e.host != "" {
		return err
	}
	if isPath(e.url) {
		p.setTrait(logsPaths, 1)
		p.findHost(c)
	}
	return nil
}

// findParts finds the client, the user and the agent.
func (c *combinedLine) findParts() {
	c.user = c.clock
	for i := 1; i < c.clock; i++ {
		if f := c.fields[i]; f.text == "-" && f.bare() {
			c.user = i + 1
			break
		}
	}
	// A prefix ends in a tag, as "web-1 |" or "gate nginx:".
	for i, f := range c.fields[:c.user] {
		if f.bare() && (f.text == "|" || strings.HasSuffix(f.text, ":") && !isAddress(f.text) && !isDomain(hostIn(f))) {
			c.client = i + 1
		}
	}
	for i := c.status + 2; i < len(c.fields) && c.agent < 0; i++ {
		a, b := c.fields[i-1], c.fields[i]
		if a.quoted && b.quoted && a.label == "" && b.label == "" && !(c.fields[c.status].quoted && isDecimal(a.text)) {
			c.agent = i
		}
	}
}

// findVisitor takes the labelled details, and the client and the agent from their places if no label gives them.
func (c *combinedLine) findVisitor(p *Parser) {
	e, labelled := &p.entry, &p.labelled.details
	p.chooseDetails()
	if client := labelled[clientDetail]; (!client.given || client.place >= unsuited) && !p.detailFields[clientDetail].given {
		// Of two addresses before the user, one is a proxy's or the server's, and nothing shows which.
		for i := c.client; i < c.user; i++ {
			f := c.fields[i]
			if address := strings.TrimSuffix(f.text, ","); !f.bare() || !isAddress(address) {
				continue
			} else if c.address >= 0 && address != e.details[clientDetail].text {
				c.address, e.details[clientDetail] = -1, optional{}
				break
			} else {
				c.address, e.details[clientDetail] = i, some(address)
			}
		}
	}
	if c.agent < 0 || p.detailFields[agentDetail].given {
		return
	}
	switch inPlace, agent := c.fields[c.agent].text, labelled[agentDetail]; {
	case !agent.given && (isLikeAgent(inPlace) || !isLikeAgent(c.fields[c.agent-1].text)): // else the agent comes first
		e.details[agentDetail] = some(inPlace)
	case agent.isCalled("agent") && agent.text != inPlace && isLikeAgent(inPlace):
		e.details[agentDetail] = optional{} // the label may be a collector's
	}
}

// isLikeAgent reports whether text starts with a product and its version, as Till/2.
func isLikeAgent(text string) bool {
	slash := strings.IndexByte(text, '/')
	return slash > 0 && slash+1 < len(text) && isDigit(text[slash+1]) && isLetter(text[0]) && !isDomain(text[:slash])
}

// readLabels offers each labelled field. After the status, "cache:HIT" and "cache: HIT" are labelled too.
func (p *Parser) readLabels(c *combinedLine) {
	p.labelled = labelledLine{}
	for i := range c.fields {
		f := &c.fields[i]
		if c.user <= i && i < c.clock {
			f.label = "" // a user may be called host=a
		} else if i > c.status && f.bare() {
			if name, text, ok := strings.Cut(f.text, ":"); ok && isLabel(name) && !isDomain(name) && (text != "" && !isDigits(text) || p.meaningOf(name).role != noRole) &&
				!strings.HasPrefix(text, "/") && !isCacheWord(name) {
				f.label, f.text = name, text
			}
		}
		if f.label == "" {
			continue
		}
		m := p.meaningOf(f.label)
		if next := i + 1; f.text == "" && !f.quoted && next < len(c.fields) && c.fields[next].label == "" &&
			(isCacheWord(c.fields[next].text) || isDomain(c.fields[next].text) && m.role == hostRole) {
			c.fields[next].label, f.label = f.label, ""
			continue
		}
		p.offerField(m, labelledValue(*f), c.text, c.fields[i:])
	}
}

// shapes returns two hashes of a line's form. The outline has its quoted and labelled fields, which
// no visitor can change. The shape also has each bare word.
func (c *combinedLine) shapes(hasPath bool) (shape, outline uint32) {
	if hasPath {
		shape = 1
	}
	for i := c.client; i < len(c.fields); i++ {
		switch f := &c.fields[i]; {
		case c.user <= i && i < c.clock:
		case f.quoted:
			shape, outline = hashText(shape, `"`), hashText(outline, `"`)
			fallthrough
		case f.label != "":
			shape, outline = hashText(shape, f.label), hashText(outline, f.label)
		case !c.continuesList(i):
			shape = hashText(shape, " ")
		}
	}
	return shape, outline
}

// continuesList reports whether a field goes on with one of nginx's lists, as "a, b" or "a : b".
func (c *combinedLine) continuesList(i int) bool {
	if i == 0 || !c.fields[i].bare() || c.fields[i-1].quoted {
		return false
	}
	before := c.fields[i-1].text
	return before == ":" || c.fields[i].text == ":" || strings.HasSuffix(before, ",")
}

// findRequest finds the first quoted field after the time that has no label and that a status
// follows. If there is none, it takes the first in the line.
func (c *combinedLine) findRequest(p *Parser) (found bool) {
	clock := -1
	for i, f := range c.fields {
		if isTime(f) {
			clock = i
		} else if !f.quoted || clock < 0 && (found || !strings.Contains(f.text, " HTTP/")) {
			continue
		} else if status := c.statusAfter(p, i); status > 0 {
			c.clock, c.request, c.status, found = i, i, status, true
			if clock >= 0 {
				c.clock = clock
				if f.text == "-" || !isEmpty(c.fields[status].text) || strings.Contains(f.text, "/") {
					break // else it may be a header that a dash follows
				}
			}
		}
	}
	return found
}

// statusAfter returns the index of the status that follows a request, or 0. A cache status or a
// host may stand between them. A labelled number is the status only if its label says so.
func (c *combinedLine) statusAfter(p *Parser, request int) int {
	next := c.fields[request+1:]
	if len(next) == 0 {
		return 0
	} else if c.fields[request].label != "" && next[0].label != "" {
		return 0 // the line is logfmt
	}
	if strings.Contains(c.fields[request].text, " HTTP/") {
		// A label after an unquoted header may be a visitor's, so only labels may come between.
		for i := 0; i < len(next) && next[i].label != ""; i++ {
			if p.meaningOf(next[i].label).role == statusRole && isStatus(next[i].text) {
				return request + 1 + i
			} else if i+1 < len(next) && next[i+1].bare() && isStatus(next[i+1].text) {
				return request + 2 + i
			}
		}
	}
	switch {
	case next[0].label != "":
	case len(next) > 2 && isStatus(next[1].text) && isDigits(next[2].text) && !strings.Contains(next[0].text, " ") &&
		(outcomeOf(next[0].text) != unknown || isDomain(next[0].text)):
		return request + 2
	case isStatus(next[0].text) || next[0].text == "-" && next[0].bare():
		return request + 1
	}
	return 0
}

func isStatus(text string) bool { return len(text) == 3 && isDigits(text) }

func isKnownStatus(text string) bool {
	code, _ := statusCode(text)
	return http.StatusText(code) != ""
}

// isTime reports whether a field starts a time, by its shape alone.
func isTime(f field) bool {
	t := strings.TrimPrefix(f.text, "[")
	return !f.quoted && len(t) >= secondsDigits && isDigit(t[0]) &&
		(t[2] == '/' && t[6] == '/' || t[4] == '-' && t[7] == '-' || len(t) < len(f.text) && isDigits(t[:secondsDigits]))
}

// time returns the time before the request, or else the first in another field.
func (c *combinedLine) time(last *knownTime) time.Time {
	front := c.text[:c.fields[c.request].start]
	if open := strings.LastIndexByte(front[:min(len(front), c.fields[c.clock].start+1)], '['); open >= 0 {
		bracketed, _, _ := strings.Cut(front[open+1:], "]")
		if t := last.parse(trimBlanks(bracketed)); !t.IsZero() {
			return t
		}
	}
	for i, f := range c.fields {
		if i != c.request && !c.isVisitors(i) && !c.isForwarded(i) {
			if t := timeAt(c.text, f); !t.IsZero() {
				c.ended = i
				return t
			}
		}
	}
	return time.Time{}
}

// timeAt reads the time that starts with a field of a line, or returns zero.
func timeAt(line string, f field) time.Time {
	if f.bare() && strings.HasPrefix(f.text, "[") {
		f.text, _, _ = strings.Cut(line[f.start:min(len(line), f.start+longestTime)], "]")
	} else if isDigits(f.text) {
		return time.Time{}
	}
	return parseTime(f.text)
}

var tornAfterRequest = regexp.MustCompile(`\d\] "[^"]*(?: HTTP/[\d.]+|\d\] )"`)

// hasSecondRecord reports whether the time and the request come again, as when a line was torn
// outside quotation marks. No client can write a quoted field of its own.
func (c *combinedLine) hasSecondRecord(p *Parser) bool {
	// A record that was torn between its request and its status leaves all that before the time.
	// So do two that were torn inside their requests, whose quotation marks make a pair.
	if front := c.text[:c.fields[c.clock].start]; c.clock < c.request && strings.Contains(front, `] "`) && tornAfterRequest.MatchString(front) {
		return true
	}
	distance := c.request - c.clock
	for i := c.status + 1; distance > 0 && i+distance < len(c.fields); i++ {
		if isTime(c.fields[i]) && c.fields[i+distance].quoted && c.statusAfter(p, i+distance) > 0 {
			return true
		}
	}
	return false
}

// oddProtocol ends a request that is served though it breaks the rules: nginx allows spaces after
// the protocol, and Varnish lower case. nginx logs a dash for the protocol of HTTP/0.9.
var oddProtocol = regexp.MustCompile(`(?:[ \t](?i:HTTP)/[\d.]+ *| -)$`)

// splitRequest returns the method and the target of a request line.
func splitRequest(request string) (method, target string) {
	var first [1]string
	target = cutWords(request, first[:])
	if n := len(target) - len(" HTTP/1.1"); n >= 0 && strings.HasPrefix(target[n:], " HTTP/") && isDigit(target[len(target)-1]) {
		target = target[:n]
	} else {
		target = oddProtocol.ReplaceAllString(target, "")
	}
	return first[0], trimBlanks(target)
}
