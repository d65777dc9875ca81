package accesslog

import (
	"cmp"
	"slices"
	"strings"
)

// A fitting is the search for the ways in which a line fits some formats.
type fitting struct {
	line   string
	leeway leeway
	// steps is what is left of mostSteps.
	steps  int
	trying []string

	// format and values are the first way that was found.
	format *nginxFormat
	values []string
	// differs is a role to which another way gives another value, or noRole.
	differs role
}

// A leeway says how far a line's values may be from the ordinary.
type leeway int

const (
	// strict wants each value to be one word or list, unless something other than a space ends it.
	strict leeway = iota
	// loose lets a variable that a visitor may fill hold anything but a quotation mark or a tab.
	loose
	// odd also lets a host or a cache status look like none.
	odd
)

// mostSteps bounds the search in a line whose headers were made to fit in countless ways.
const mostSteps = 20_000

// fit finds each way in which the variables from the ith on fit the line from an offset.
func (m *fitting) fit(f *nginxFormat, i, from int) {
	if i == len(f.variables) {
		if from == len(m.line) {
			m.found(f)
		}
		return
	}
	v, next, rest := &f.variables[i], f.literals[i+1], m.line[from:]
	// No value has a quotation mark or a tab that is not escaped.
	limit := len(rest)
	if end := closingQuote(m.line, from-1); end >= 0 {
		limit = end - from
	}
	if end := strings.IndexByte(rest[:limit], '\t'); end >= 0 {
		limit = end
	}
	skip := len(next)
	if next == atSlash {
		next, skip = "/", 0
	}
	isFree := v.isOfKind == nil && (m.leeway >= loose || v.enclosed) || m.leeway == odd && v.mayBeOdd && v.enclosed
	for end := 0; m.steps > 0; end++ {
		m.steps--
		n := len(rest) - end
		if next != "" {
			n = strings.Index(rest[end:min(len(rest), limit+len(next))], next)
		}
		end += n
		if n < 0 || end > limit {
			return
		}
		text := rest[:end]
		if isFree || v.isOfKind == nil && isWordList(text) || v.isOfKind != nil && v.isOfKind(text) || m.leeway == odd && v.mayBeOdd && isWord(text) {
			m.trying = append(m.trying[:i], text)
			m.fit(f, i+1, from+end+skip)
		}
		// A list, a time and an IPv6 address hold separators of their own.
		goesOn := end < len(rest) && (rest[end] == ',' || rest[end] == ':' || strings.HasPrefix(rest[end:], " : ") || strings.HasSuffix(text, ",") ||
			strings.HasSuffix(text, " :") || strings.HasPrefix(v.name, "time_") && end < longestTime)
		if end >= limit || !goesOn && !(m.leeway >= loose && isFree) {
			return
		}
	}
}

func (m *fitting) found(f *nginxFormat) {
	if m.format == nil {
		m.format, m.values = f, append(m.values[:0], m.trying...)
		return
	}
	for r := range roles {
		a, b := m.format.value(r, m.values), f.value(r, m.trying)
		if a.text != b.text && (a.given && b.given || r == hostRole && !isEmpty(a.text+b.text)) && m.differs != statusRole {
			m.differs = r
		}
	}
}

func (f *nginxFormat) value(r role, values []string) optional {
	if f.at[r] < 0 {
		return optional{}
	}
	return some(values[f.at[r]])
}

// readByFormats reads a line by the formats that it fits with the least leeway. The operator's come
// before nginx's.
func (p *Parser) readByFormats(formats []*nginxFormat, line string) (fits bool, _ error) {
	m := &p.fitting
	*m = fitting{leeway: strict, steps: mostSteps, trying: m.trying, values: m.values}
	// Blanks at the end are the line's own only if its last value is empty.
	lines := slices.Compact([]string{strings.TrimRight(line, blanks), line})
	for ; m.leeway <= odd; m.leeway++ {
		for _, m.line = range lines {
			for _, f := range formats {
				if m.format != nil && m.format.source != f.source {
					break
				} else if strings.HasPrefix(m.line, f.literals[0]) {
					m.fit(f, 0, len(f.literals[0]))
				}
			}
			if m.format != nil {
				return true, p.readDeclared(m)
			}
		}
	}
	return false, nil
}

// readDeclared fills p.entry from the values of a line that fits a format.
func (p *Parser) readDeclared(m *fitting) error {
	f, e := m.format, &p.entry
	*e = entry{times: e.times, ended: e.ended, escaped: true}
	shape := hashText(uint32(len(f.text)), f.literals[len(f.literals)/2])
	p.line = layoutReading{form: declaredForm, format: f, shape: shape, outline: shape}
	get := func(r role) optional { return f.value(r, m.values) }
	text := func(r role) string {
		if value := get(r).text; value != "-" {
			return value
		}
		return ""
	}

	if ended := p.lastTime.parse(text(endRole)); !ended.IsZero() {
		e.ended = ended
	} else {
		e.noteTime(text(endRole))
	}
	e.method, e.url = splitRequest(text(requestRole))
	e.method, e.url = cmp.Or(text(methodRole), e.method), cmp.Or(text(targetRole), e.url)
	if path := text(pathRole); e.url == "" && f.isDecoded && path != "" {
		e.url = withQuery(strings.ReplaceAll(path, "%", "%25"), text(queryRole))
	} else if e.url == "" {
		e.url = path
	}
	e.key, e.status, e.size, e.host = text(keyRole), get(statusRole), get(sizeRole), text(hostRole)
	if server := text(serverRole); e.host == "" && isDomain(server) {
		e.host = server
	}
	cache := cmp.Or(get(cacheRole), get(headerRole))
	if f.source == fromSettings {
		cache = p.lookAtCustom(m, cache)
	}
	if cache.given {
		e.outcome = outcomeInLog(cache.text)
	}
	e.noteCacheWord(cache.text)
	byName := func(name string) optional {
		if at := slices.IndexFunc(f.variables, func(v nginxVariable) bool { return cmp.Or(v.label, v.name) == name }); at >= 0 {
			return some(m.values[at])
		}
		return optional{}
	}
	p.findOwn(byName)
	for d, at := range f.detailsAt {
		if name := p.detailFields[d]; name.given {
			e.details[d] = byName(name.text)
		} else if at >= 0 {
			e.details[d] = some(m.values[at])
		}
	}
	if m.leeway == odd && !isLikeHost(e.host) {
		p.doubtField(hostRole, usual) // if most lines are so, they are of another format
	}
	if p.trait(owesCredit) != 0 {
		e.whyOtherKey = errLateLayout // what passed for a visitor's doing may have been this layout
	}
	if m.steps == 0 {
		m.differs = statusRole
	}
	status, _ := statusCode(e.status.text)
	switch {
	case text(sideRole) == "b":
		return errNoTraffic
	case m.differs == statusRole:
		p.doubtField(statusRole, marked)
		return errWhichStatus
	case m.differs != noRole:
		p.doubtField(fieldRoles[cmp.Or(fieldWord(m.differs), "url")][0], marked)
	}
	if e.url == "" && e.key == "" && (isSuccess(status) || !e.status.given) {
		return errNoScheme
	} else if f.source != fromFlag {
		return nil
	}
	p.checkQueryIfSquids(cache.text)
	return p.allowForVarnish(p.rules.Format == "varnish" || isHandling(cache.text) && p.rules.Format != "nginx", false)
}

// lookAtCustom is for a format from nginx's settings, which its operator has not chosen for us. A
// variable of the site's own may be the cache status or the host, if no known one is.
func (p *Parser) lookAtCustom(m *fitting, cache optional) optional {
	f, e := m.format, &p.entry
	lacksHost := f.at[hostRole] < 0 && isPath(e.url) && !p.absent[hostRole]
	mayHaveHost, words := f.hasSiteLiteral && p.rules.Host == "" && e.host == "", 0
	for i, v := range f.variables {
		if text := m.values[i]; v.isCustom && !slices.Contains(f.at[:], i) {
			if (words > 0 || !cache.given) && isCacheWord(text) {
				cache, words = some(text), words+1
			}
			mayHaveHost = mayHaveHost || lacksHost && e.host == "" && isDomain(text) && !p.isGivenHost(text)
		}
	}
	if lacksHost && mayHaveHost {
		p.doubtField(hostRole, marked)
	}
	if words > 1 {
		p.doubtField(cacheRole, marked)
		return optional{}
	}
	return cache
}
