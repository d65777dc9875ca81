package accesslog

import (
	"slices"
	"strings"
)

// The functions here give roles to the unlabelled fields of a combinedLine, or doubt them.

// findSize takes a labelled size, or else the only whole number among the fields that follow the status.
func (p *Parser) findSize(c *combinedLine) error {
	e, numbers, dash := &p.entry, 0, -1
	end, isStatusClear := c.status+1, true
	for ; end < len(c.fields); end++ {
		f := c.fields[end]
		if f.quoted && !(c.fields[c.status].quoted && isDecimal(f.text)) ||
			(numbers > 0 || dash >= 0) && isCacheWord(f.text) && !strings.Contains(c.text[f.start:], `"`) {
			break
		}
		if f.label != "" {
			continue
		} else if f.text == "-" && dash < 0 && c.place(end) != p.trait(cachePlace) {
			dash = end
		} else if isDigits(f.text) {
			numbers++
			c.size = end
			if numbers == 1 && c.fields[c.status].label == "" && e.status.text != "000" && isKnownStatus(f.text) {
				// What stands where the status belongs may be the request's length.
				isStatusClear = e.status.text >= "400" && !(f.text[:2] == "20" && end+1 < len(c.fields) && isDigits(c.fields[end+1].text)) ||
					e.status.text < "400" && isKnownStatus(e.status.text)
			}
		}
	}
	if !isStatusClear && !p.labelled.found[statusRole].isDeclared() {
		p.doubtField(statusRole, marked)
		return errWhichStatus
	}
	if numbers == 0 {
		c.size = dash
	}
	if status := p.labelled.found[statusRole]; status.isDeclared() {
		e.status = status.optional
	} else if status.given && status.place <= 0 && c.fields[c.status].label == "" {
		p.compareWithLabel(&status, e.status.text)
	}
	labelled := p.labelled.found[sizeRole]
	switch {
	case labelled.isDeclared() || labelled.given && numbers != 1:
		c.size = -1
		p.takeSize()
	case numbers > 1, numbers == 1 && 0 <= dash && dash < c.size: // Apache's size is a dash if it is 0
		p.doubtField(sizeRole, marked)
	case numbers == 0 && dash >= 0 && c.agent > end && slices.ContainsFunc(c.fields[end:c.agent], field.isNumber): // the dash may be Envoy's flags
		p.doubtField(sizeRole, marked)
	case c.size >= 0:
		e.size = some(c.fields[c.size].text)
		if labelled.given && (labelled.place == 0 || labelled.isCalled("bytes") || labelled.isCalled("size")) {
			p.compareWithLabel(&labelled, e.size.text)
		}
	default:
		for i := end; i < len(c.fields) && c.size < 0; i++ {
			if c.fields[i].isNumber() {
				c.size = i
				p.doubtField(sizeRole, marked)
			}
		}
	}
	return nil
}

// compareWithLabel doubts a field in the usual place of a role, if one with that role's label differs.
func (p *Parser) compareWithLabel(labelled *candidate, text string) {
	if disagree(labelled.role, labelled.text, text) {
		p.doubtField(labelled.role, usual)
	} else {
		p.line.abstains = true
	}
}

// isCacheWord reports whether a field that may be anything is a cache status.
func isCacheWord(text string) bool {
	return len(text) >= len("HIT") && isLetter(text[0]) && outcomeOf(text) != unknown && !strings.EqualFold(text, "NONE") &&
		(!strings.Contains(text, "_") || strings.HasPrefix(text, "TCP_"))
}

var aroundOutcome = newByteSet("[](),; ")

// findCache finds the cache status, and returns its word.
//
// Without a label it is the only bare field that has such a word. A quoted field may be a header,
// so it is the status only in the place where most lines have one. A dash, which nginx writes for
// any variable that has no value, is a miss only in that place.
func (p *Parser) findCache(c *combinedLine) (word string) {
	if p.labelled.found[cacheRole].given || p.absent[cacheRole] {
		return p.takeCache()
	}
	bare, quoted, visitors, inPlace, words, hasDash := -1, -1, -1, -1, 0, false
	for i, f := range c.fields {
		if !c.isUnlabelled(i) || c.isVisitors(i) && len(f.text) > len("REVALIDATED") {
			continue
		}
		isWord, isInPlace := isCacheWord(aroundOutcome.trim(f.text)), c.place(i) == p.trait(cachePlace)
		isInPlace = isInPlace && f.quoted == (p.trait(quotesCache) != 0)
		switch {
		case c.isVisitors(i):
			if isWord {
				visitors = i
			}
		case isInPlace && (f.text == "-" && i != c.user-1 || isWord && f.quoted):
			inPlace = i
		case isWord && f.quoted:
			quoted = i
		case isWord:
			bare, words = i, words+1
		case isInPlace:
			p.setTrait(cachePlace, 0) // the format has changed
		case f.text == "-" && i > c.clock:
			hasDash = true
		}
	}
	switch {
	case words > 1, words == 1 && inPlace >= 0 && !c.fields[inPlace].quoted && p.hasUsualShape() && p.trait(credits) >= leastCredit:
		c.cache = bare
		p.doubtField(cacheRole, marked)
		return ""
	case words == 1:
		c.cache = bare
		p.setTrait(cachePlace, c.place(bare))
		p.setTrait(quotesCache, 0)
		if inPlace >= 0 && c.fields[inPlace].text != "-" {
			quoted = inPlace
		}
	case inPlace >= 0:
		c.cache = inPlace
	case quoted >= 0 || hasDash && p.trait(cachePlace) == 0:
		p.unsure = true
	}
	if quoted >= 0 {
		p.line.quotedCache = c.place(quoted)
	}
	if c.cache >= 0 {
		word = aroundOutcome.trim(c.fields[c.cache].text)
		p.entry.outcome = outcomeInLog(word)
	} else if quoted < 0 {
		word, quoted = p.takeCache(), visitors
		p.doubtSuspects(cacheRole)
	}
	if quoted >= 0 && (word == "" || c.cache >= 0) {
		if c.cache < 0 {
			c.cache = quoted
		}
		p.doubtPlace(c, quoted, cacheRole, usual)
	}
	return word
}

// findHost finds the host of a line whose request has only a path.
func (p *Parser) findHost(c *combinedLine) {
	e := &p.entry
	p.takeHost()
	if p.labelled.found[hostRole].given || p.absent[hostRole] {
		return
	}
	// Apache's vhost_combined starts with the host and its port.
	if c.client+1 < c.user && c.fields[c.client].bare() && isAddress(c.fields[c.client+1].text) {
		if name := c.fields[c.client].text; strings.Contains(name, ":") && isHostName(name) {
			e.host, c.host = name, c.client
			return
		}
	}
	// The advice names a field as the host only if it alone, among the likeliest, has a domain name.
	strongest, domains := none, 0
	for i, f := range c.fields {
		if !c.isUnlabelled(i) && !c.isComposeTag(i) {
			continue
		}
		s := p.doubtAsHost(c, i)
		if s == none {
			continue
		}
		p.doubtPlace(c, i, hostRole, s)
		c.maybeHosts = append(c.maybeHosts, i)
		if s > strongest {
			strongest, domains = s, 0
		}
		if s == strongest && domainWithin(f.text) != "" {
			c.host, domains = i, domains+1
		}
	}
	if domains == 1 {
		c.maybeHosts = nil
	} else {
		c.host = -1
	}
	p.doubtSuspects(hostRole)
}

// doubtAsHost says how far an unlabelled field may be the host.
func (p *Parser) doubtAsHost(c *combinedLine, i int) strength {
	name := hostIn(c.fields[i])
	switch {
	case c.isVisitors(i), c.isComposeTag(i):
		if !isDomain(name) || p.isGivenHost(name) {
			return none
		}
	case i == c.client && (c.user == i+2 || c.user == i+1) && isDomain(name):
		return usual // the client may be given by its name
	case i == c.client && c.user == i+2 && c.fields[i+1].text == "-":
		return none
	case !mayBeHost(name):
		if domainWithin(name) != "" {
			return usual // a header or a redirect may have one too
		}
		return none
	case isAddress(name) && (i < c.request || c.isForwarded(i) || c.continuesList(i) || strings.HasSuffix(c.fields[i].text, ",")):
		return none
	}
	if p.isHeader(c, i) {
		return usual
	}
	return marked
}

// isOfFetch reports whether a line has "b" for %{Varnish:side}x. The fetch's request has a line too.
// A bare b may as well be a group of visitors, unless other lines have c and none has another letter.
func (p *Parser) isOfFetch(c *combinedLine) bool {
	labelled, bare := p.labelled.found[sideRole].text == "b", false
	for i, f := range c.fields {
		switch {
		case len(f.text) != 1 || f.text < "a" || f.text > "z" || !f.bare() || c.isVisitors(i):
		case f.text == "b":
			bare = strings.Contains(c.fields[c.request].text, " http://")
		case f.text == "c":
			p.setTrait(hasSideC, 1)
		default:
			p.setTrait(hasLetters, 1)
		}
	}
	if !labelled && !bare || slices.ContainsFunc(c.fields[c.status:], func(f field) bool { return !f.quoted && isHandling(f.text) }) {
		return false
	}
	return labelled || p.trait(hasLetters) == 0 && p.shows(hasSideC)
}

// outcomeInLog is outcomeOf for a log that does not say what was fetched. As in a spool, a reply
// that the cache has made itself is neither a hit nor a miss.
func outcomeInLog(word string) outcome {
	if end := strings.IndexAny(word, ":/"); end >= 0 && strings.Contains(word[:end], "_") {
		word = word[:end] // Squid's peer or the HTTP status follows
	}
	switch strings.TrimSuffix(strings.TrimSuffix(word, "_ABORTED"), "_TIMEDOUT") {
	case "TCP_DENIED", "TCP_REDIRECT", "NONE", "NONE_NONE", "TAG_NONE", "synth", "SYNTH":
		return local
	}
	return outcomeOf(word)
}
