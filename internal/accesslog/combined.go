package accesslog

import (
	"net/http"
	"regexp"
	"strings"
	"time"
)

// A combinedLine is a line in the common or combined format, to which an operator may have added
// fields anywhere:
//
//	client - user [time] "request" status size "referrer" "agent"
//
// The client chooses the user, the referrer and the agent, so nothing else is looked for in the
// last two, and the first is trusted least.
type combinedLine struct {
	text   string
	fields []field
	// These are indexes of fields. clock is request if no time comes before the request. agent is
	// 0 if the line has no referrer and agent.
	clock, request, status, agent int
	// byNginx says that the line fits a format which nginx's settings give for its log.
	byNginx bool
}

// place numbers a field by its distance from the request, which a user's name cannot change for
// the fields after it.
func (c *combinedLine) place(i int) int8 { return int8(max(-128, min(i-c.request, 127))) }

// isExtra reports whether a field is none of the request, the status, the referrer and the agent.
func (c *combinedLine) isExtra(i int) bool {
	return i != c.request && i != c.status && (c.agent == 0 || i != c.agent && i != c.agent-1)
}

// readCombined reads a line of nginx, varnishncsa or the like, or returns errUnfit.
func (p *Parser) readCombined(line string) error {
	fields, closed := p.split(line)
	c, e := combinedLine{text: line, fields: fields}, &p.entry
	if !c.findRequest() {
		return errUnfit
	} else if !closed || c.hasSecondRecord() {
		return errJoined
	}
	e.ended, e.status, e.escaped = c.time(&p.lastTime), some(fields[c.status].text), true
	if e.ended.IsZero() {
		e.hasOddTime = clockTime.MatchString(line[:fields[c.request].start]) && strings.Contains(line[:fields[c.request].start], "[")
	}
	if p.isOfFetch(&c) {
		return errNoTraffic
	}
	afterSize, err := p.findSize(&c)
	status, _ := statusCode(e.status.text)
	if err != nil || !isSuccess(status) && !p.countsError(status) {
		return err // the request of an error may be anything, as a port scan's is
	}
	e.method, e.url = splitRequest(fields[c.request].text)
	if isSuccess(status) {
		return p.readExtras(&c, afterSize)
	}
	// Anyone can cause an error with any text. That must neither make a gap nor change how other lines are read.
	layout := p.Layout
	if p.readExtras(&c, afterSize) != nil {
		e.url = ""
	}
	p.Layout = layout
	return nil
}

// readExtras finds the host and the cache status of a line whose request is known.
func (p *Parser) readExtras(c *combinedLine, afterSize int) error {
	e, fields := &p.entry, c.fields
	if e.url == "" {
		return errNoScheme
	}
	names := p.readByFormat(c)
	for i := afterSize + 1; i < len(fields) && c.agent == 0; i++ {
		if a, b := fields[i-1], fields[i]; a.quoted && b.quoted && a.label == "" && b.label == "" {
			c.agent = i
		}
	}
	if p.hasHostBeforeReferrer(c) {
		c.agent++
	}
	c.joinLabels()
	p.findOutcome(c)
	if err := p.splitJoinedURL(c); err != nil || e.host != "" {
		return err
	}
	if e.url[0] == '/' || e.url[0] == '?' {
		p.setTrait(logsPaths, 1)
		p.findHost(c)
		p.correctHost(c, names)
	}
	return nil
}

// hasHostBeforeReferrer reports whether what was taken for the referrer and the agent is a domain
// name and a referrer, which the agent follows.
func (p *Parser) hasHostBeforeReferrer(c *combinedLine) bool {
	if c.agent == 0 || c.agent+1 == len(c.fields) {
		return false
	}
	host, referrer, agent := c.fields[c.agent-1], c.fields[c.agent], c.fields[c.agent+1]
	if !agent.quoted || agent.label != "" || !isDomain(host.text) {
		return false
	}
	isAgent := agent.text != "" && isLetter(agent.text[0]) && !isCacheWord(agent.text) && !isDomain(agent.text)
	return c.place(c.agent-1) == p.trait(hostPlace) || isAgent && (isEmpty(referrer.text) || strings.HasPrefix(referrer.text, "http"))
}

// joinLabels reads the other spellings of a label after the status: "cache:HIT", "cache: HIT" and
// "cache= HIT".
func (c *combinedLine) joinLabels() {
	for i := c.status + 1; i < len(c.fields); i++ {
		f := &c.fields[i]
		if name, text, ok := strings.Cut(f.text, ":"); ok && f.bare() && (meaningOf(name).role != noRole || otherCache.MatchString(name) && !isDomain(name)) {
			f.label, f.text = name, text
		}
		if next := i + 1; f.text == "" && !f.quoted && next < len(c.fields) && c.fields[next].label == "" &&
			(isCacheWord(c.fields[next].text) || isDomain(c.fields[next].text) && meaningOf(f.label).role == hostRole) {
			c.fields[next].label, f.label = f.label, ""
		}
	}
}

// findRequest finds the first quoted field after the time that a status follows. If there is none,
// it takes the first in the line.
func (c *combinedLine) findRequest() (found bool) {
	clock := -1
	for i, f := range c.fields {
		if isTime(f) {
			clock = i
		} else if !f.quoted || clock < 0 && (found || !strings.Contains(f.text, " HTTP/")) {
			continue
		} else if status := c.statusAfter(i); status > 0 {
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
// host may stand between them.
func (c *combinedLine) statusAfter(request int) int {
	next := c.fields[request+1:]
	switch {
	case len(next) > 2 && isStatus(next[1].text) && isDigits(next[2].text) && !strings.Contains(next[0].text, " ") &&
		(outcomeOf(next[0].text) != unknown || isDomain(next[0].text)):
		return request + 2
	case len(next) > 0 && (isStatus(next[0].text) || next[0].text == "-" && next[0].bare()):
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
		if f.bare() && strings.HasPrefix(f.text, "[") {
			f.text, _, _ = strings.Cut(c.text[f.start:min(len(c.text), f.start+longestTime)], "]")
		}
		if t := parseTime(f.text); c.isExtra(i) && !isDigits(f.text) && !t.IsZero() {
			return t
		}
	}
	return time.Time{}
}

var tornAfterRequest = regexp.MustCompile(`\d\] "[^"]*(?: HTTP/[\d.]+|\d\] )"`)

// hasSecondRecord reports whether the time and the request come again, as when a line was torn
// outside quotation marks. No client can write a quoted field of its own.
func (c *combinedLine) hasSecondRecord() bool {
	// A record that was torn between its request and its status leaves all that before the time.
	// So do two that were torn inside their requests, whose quotation marks make a pair.
	if front := c.text[:c.fields[c.clock].start]; c.clock < c.request && strings.Contains(front, `] "`) && tornAfterRequest.MatchString(front) {
		return true
	}
	distance := c.request - c.clock
	for i := c.status + 1; distance > 0 && i+distance < len(c.fields); i++ {
		if isTime(c.fields[i]) && c.fields[i+distance].quoted && c.statusAfter(i+distance) > 0 {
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

// findSize takes the size from among the bare fields after the status, if only one of them can be
// it, or else from a labelled field. It returns the index of the field after those bare ones.
func (p *Parser) findSize(c *combinedLine) (end int, err error) {
	e, candidates := &p.entry, 0
	for end = c.status + 1; end < len(c.fields); end++ {
		f := c.fields[end]
		if f.quoted && !(c.fields[c.status].quoted && isDigits(strings.Replace(f.text, ".", "", 1))) ||
			candidates > 0 && isCacheWord(f.text) && !strings.Contains(c.text[f.start:], `"`) {
			break
		}
		if f.text == "-" && (candidates > 0 && e.size.text != "-" || c.place(end) == p.trait(cachePlace)) {
			continue
		}
		if f.label == "" && (f.text == "-" || isDigits(f.text)) {
			candidates++
			e.size = some(f.text)
			if candidates == 1 && e.status.text < "400" && isKnownStatus(f.text) && !isKnownStatus(e.status.text) && e.status.text != "000" {
				err = errWhichStatus
			}
			// An error is dropped, so it must be certain that its status is no other number.
			if candidates == 2 && e.status.text >= "400" && isStatus(c.fields[end-1].text) && c.fields[end-1].text[:2] == "20" {
				err = errWhichStatus
			}
		}
	}
	if candidates == 1 {
		return end, nil
	}
	e.size = optional{}
	if candidates > 1 {
		e.whyNoSize = errWhichSize
	}
	if size, ok := c.labelled(sizeRole); ok {
		e.size = some(size)
	}
	return end, err
}

// labelled returns the text of the field whose label is the best name for a role.
func (c *combinedLine) labelled(r role) (text string, ok bool) {
	var best candidate
	for _, f := range c.fields {
		if f.label != "" {
			if m := meaningOf(f.label); m.role == r {
				best.offer(m, f.text)
			}
		}
	}
	return best.text, best.given
}

// isCacheWord reports whether a field that may be anything is a cache status.
func isCacheWord(text string) bool {
	return len(text) >= len("HIT") && isLetter(text[0]) && outcomeOf(text) != unknown && !strings.EqualFold(text, "NONE") &&
		(!strings.Contains(text, "_") || strings.HasPrefix(text, "TCP_"))
}

// How well a field's label or place shows that it is this cache's status.
const (
	inUserName = iota + 1
	ofOtherCache
	unlabelled
	labelledAsOwn
	labelledCache
)

// otherCache is in the label of a status that another cache has reported.
var otherCache = regexp.MustCompile(`(?i)cdn|^cf|^x[-_]?cache|http_|edge|origin|upstream|shield|parent|backend|cloud|fastly|akamai`)

var aroundOutcome = newByteSet("[](),; ")

// findOutcome finds the cache status. If the best candidates disagree, the outcome is unknown.
func (p *Parser) findOutcome(c *combinedLine) {
	e, best, bestAt, disagree, hasDash := &p.entry, 0, 0, false, false
	forwarded := c.agent + 1 // where nginx's stock format has X-Forwarded-For
	if c.agent == 0 || forwarded >= len(c.fields)-1 || c.fields[forwarded].label != "" {
		forwarded = -1
	}
	for i, f := range c.fields {
		text, rank := aroundOutcome.trim(f.text), unlabelled
		switch {
		case !c.isExtra(i):
			continue
		case f.label == "cache":
			rank = labelledCache
		case f.label != "" && isOwnCacheLabel(f.label):
			rank = labelledAsOwn
		case text == "-" && !f.quoted:
			// nginx writes a dash for any variable that has no value.
			hasDash = true
			if user := c.userStart(); c.place(i) != p.trait(cachePlace) || user == c.clock-1 && (i == user || i == user-1) {
				continue
			}
		case !isCacheWord(text):
			if text != "-" && c.place(i) == p.trait(cachePlace) {
				p.setTrait(cachePlace, 0)
			}
			continue
		case f.label != "" && otherCache.MatchString(f.label), i == forwarded && p.trait(hasForwarded) != 0:
			rank = ofOtherCache
		}
		if 2 <= i && i < c.clock && c.userStart() <= i {
			rank = inUserName
		}
		o := outcomeOf(text)
		if rank > best || rank == best && c.fields[bestAt].text == "-" {
			best, bestAt, e.outcome, disagree = rank, i, o, false
		} else if rank == best && o != e.outcome && text != "-" {
			disagree = true
		}
	}
	if best > inUserName && strings.HasPrefix(c.fields[bestAt].text, "TCP_") {
		p.checkSquidQuery()
	}
	switch {
	case disagree:
		e.outcome, e.whyNoOutcome, p.unsure = unknown, errWhichCache, true
	case best == 0:
		p.unsure = p.unsure || hasDash && p.trait(cachePlace) == 0 && len(c.fields) > max(c.agent, c.status+1)+1
	case best != ofOtherCache:
		p.setTrait(cachePlace, c.place(bestAt))
		if forwarded > 0 && !isCacheWord(c.fields[forwarded].text) && isCacheWord(c.fields[bestAt].text) {
			p.setTrait(hasForwarded, 1)
		}
	}
}

// userStart returns the index of the first field that may be part of the user's name, which
// follows the first dash.
func (c *combinedLine) userStart() int {
	for i := 1; i < c.clock; i++ {
		if f := c.fields[i]; f.text == "-" && f.bare() {
			return i + 1
		}
	}
	return c.clock
}
