package accesslog

import "strings"

// The functions here read the labelled lines that name no object: a collector's record of a whole
// line, a program's own message, and a request that was refused.

// isWrapper reports whether a record with a URL holds a whole line. The URL is then the path of the file which a collector took it from.
func (l *labelledLine) isWrapper(url string) bool {
	found := &l.found
	message := found[messageRole].text
	switch {
	case !found[messageRole].given || url != found[pathRole].text:
		return false
	case found[statusRole].given:
		return l.signs&ofCollector != 0 && strings.Contains(message, " HTTP/") && !strings.Contains(message, url)
	}
	return strings.Contains(message, "/") || !found[methodRole].given && !found[sizeRole].given
}

// isMessage reports whether a line is a server's own message about a request, which has its own line too.
func (l *labelledLine) isMessage() bool {
	found := &l.found
	if l.isCaddysMessage(found[loggerRole].text) {
		return true
	} else if strings.HasPrefix(found[loggerRole].text, caddyAccessLogger) {
		return false
	}
	return found[messageRole].text != "" && found[levelRole].given && !found[statusRole].given && !found[sizeRole].given && l.suspects[statusRole] == nil
}

// readWithoutURL reads a line that names no object: a wrapped line, a server's own message, or a
// request that was refused.
func (p *Parser) readWithoutURL() error {
	found := p.labelled.found
	status, hasStatus := statusCode(found[statusRole].text)
	hasFailed := hasStatus && !isSuccess(status)
	if hasFailed && !strings.Contains(found[messageRole].text, " HTTP/") {
		return p.readRefused()
	} else if found[messageRole].given {
		outer := p.line
		err := p.unwrap(p.detect)
		switch {
		case err != errUnfit && err != errNoTraffic:
			return err
		case hasFailed, !hasStatus && !(found[cacheRole].given && found[sizeRole].given) && (err == errNoTraffic || found[levelRole].given):
			p.line = layoutReading{}
			return errNoTraffic
		case p.line.doubt.strength != none:
			return errNoURL
		}
		p.line = outer
	}
	if hasStatus {
		p.doubtName(urlRole, marked, nil, nil)
	}
	return errNoURL
}

// readRefused reads a line with an error's status and no URL, as for a request that could not be parsed.
// Anyone can cause one, so it shows nothing of the layout.
func (p *Parser) readRefused() error {
	l, e := &p.labelled, &p.entry
	found := &l.found
	hasURLField := found[targetRole].given || found[urlRole].given || found[requestRole].given || found[pathRole].given && e.url == ""
	if !hasURLField && !found[sizeRole].given && (found[messageRole].given || found[levelRole].given) || l.isMessage() {
		return errNoTraffic
	} else if other := l.suspects[urlRole]; other != nil && !hasURLField && p.namedWhere(func(f namedField) bool { return f.role == urlRole }) == 0 {
		p.doubtName(urlRole, marked, other, nil)
		return errNoURL
	}
	e.url, e.status = "", found[statusRole].optional
	p.timing.isCaddys = l.isCaddys()
	p.chooseDetails()
	p.line = layoutReading{form: p.line.form, abstains: true}
	return nil
}

// unwrap reads the line that a collector's record holds. Of the record's other fields, only its time
// and the details that Rules.Fields names say anything of the request.
func (p *Parser) unwrap(read func(line string) error) error {
	l, e := &p.labelled, &p.entry
	message, carried, isPrompt := strings.TrimRight(l.found[messageRole].text, "\r\n"), e.ended, l.signs&ofPromptCarrier != 0
	outer := l.details
	e.url, e.method, e.whyOtherKey, p.line = "", "", nil, layoutReading{}
	p.namedInLine &= p.namedWhere(func(f namedField) bool { return f.role == noRole })
	err := read(message)
	for d, c := range outer {
		if c.place == declared && !e.details[d].given {
			e.details[d] = c.optional
		}
	}
	if e.ended.IsZero() {
		e.ended = carried
	}
	p.timing.noteCarried(carried, isPrompt)
	if err == nil && strings.Contains(message, "\n") {
		return errJoined
	}
	return err
}
