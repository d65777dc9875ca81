package accesslog

import (
	"cmp"
	"strconv"
	"strings"
	"time"
)

// A labelledLine collects the fields of a line that have names, in JSON, logfmt or LTSV alike.
type labelledLine struct {
	found   [roles]candidate
	details [details]candidate
	signs   sign
	// shape is a hash of the names that have a role.
	shape uint32
	// day and clock are the halves of a time that is in two fields.
	day, clock string
	// date is the Date of the reply.
	date string
	// suspects has, for some roles, the first field of no known role whose value would suit it.
	suspects [roles]*meaning
}

// A candidate is the best field so far for a role.
type candidate struct {
	optional
	*meaning
	// place orders the candidates. It is the tier of the name, if the value suits the role.
	place int
	// rival is a field that is just as good, and disagrees.
	rival *meaning
	// hasTwin says that such a field agrees, in this line.
	hasTwin bool
}

func (c *candidate) isDeclared() bool { return c.given && c.tier == declared }

func (c *candidate) isCalled(folded string) bool { return c.given && c.folded == folded }

// unsuited is added to the place of a value that does not suit its role, so that "status": "info"
// does not hide "code": 404.
const unsuited = 10

// offer makes a field a candidate for the role of its name.
func (p *Parser) offer(m *meaning, text string) {
	l := &p.labelled
	l.signs |= m.signs
	p.namedInLine |= m.named
	if m.detail > 0 {
		l.offerDetail(m, text)
	} else if m.signs&isDate != 0 {
		l.date = text
	}
	for _, counter := range m.inWholes.All() {
		p.entry.ownInWholes[counter] = some(text)
	}
	if m.name == "fetch_ms" {
		p.entry.fetchTime = some(text)
	}
	if m.counter > 0 {
		p.entry.own[m.counter-1] = some(text)
		return
	} else if m.role == noRole {
		if p.rules.Host == "" || !isDomain(text) || !p.isGivenHost(text) {
			l.noteUnknown(m, text)
		}
		return
	}
	place := m.tier
	if m.tier != declared && !suits(m, text) {
		l.noteHalfOfTime(m, text)
		if m.role == statusRole && m.tier > 0 || m.rank == otherTime {
			l.noteUnknown(m, text)
			return // "result" or "created" can be anything
		}
		place += unsuited
	}
	l.shape = hashText(l.shape, m.name)
	c := &l.found[m.role]
	switch {
	case !c.given || place < c.place:
		*c = candidate{optional: some(text), meaning: m, place: place}
	case place == c.place:
		rival := c.rival
		better := m.rank < c.rank
		if place < unsuited && disagree(m.role, c.text, text) {
			rival = m
			if better {
				rival = c.meaning
			}
		} else if statusRole <= m.role && m.role <= cacheRole && place < unsuited && m.name != c.name {
			c.hasTwin = true
		} else if targetRole <= m.role && m.role <= pathRole && len(text) != len(c.text) {
			better = len(text) > len(c.text) // it has the query, or the host
		}
		if better {
			c.text, c.meaning = text, m
		}
		c.rival = rival
	}
}

func suits(m *meaning, text string) (ok bool) {
	switch m.role {
	case statusRole:
		status, ok := statusCode(text)
		return ok && (m.tier == 0 || 100 <= status && status < 600)
	case sizeRole:
		_, ok = number(text)
		return ok
	case cacheRole, headerRole:
		return outcomeOf(text) != unknown
	case endRole:
		return hasExponent(text) && !parseTime(text).IsZero() || len(text) >= secondsDigits && (isDigits(text[:secondsDigits]) || len(text) > len("1/1/06 0:00:00") && strings.Count(text, ":") > 1)
	case hostRole:
		// Beside a domain name, an address or a word under "host" is the client's or the machine's.
		return !isEmpty(text) && (m.tier == 0 || m.folded != "host" || isDomain(text))
	}
	return !isEmpty(text)
}

// disagree reports whether two values for a role would count differently.
func disagree(r role, a, b string) bool {
	if a == b {
		return false
	}
	switch r {
	case targetRole, urlRole, pathRole:
		path := func(url string) string {
			key, _, _ := strings.Cut(objectKey(url, ""), "?")
			return key[max(0, strings.IndexByte(key, '/')):]
		}
		return path(a) != path(b)
	case hostRole:
		return !isSameHost(a, b)
	case statusRole:
		x, _ := statusCode(a)
		y, _ := statusCode(b)
		return x != y
	case sizeRole:
		x, _ := number(a)
		y, _ := number(b)
		return x != y
	case cacheRole, headerRole:
		return outcomeOf(a) != outcomeOf(b)
	case endRole:
		x, y := parseTime(a), parseTime(b)
		return x.Sub(y).Abs() > sameMoment
	}
	return r == requestRole
}

func (l *labelledLine) noteHalfOfTime(m *meaning, text string) {
	if m.role == endRole && len(text) == len(time.DateOnly) && text[4] == text[7] {
		l.day = text
	} else if m.role == endRole && len(text) >= len(time.TimeOnly) && text[2] == ':' {
		l.clock = text
	}
}

// noteUnknown remembers a value that may have a role, though its name says nothing.
func (l *labelledLine) noteUnknown(m *meaning, text string) {
	r := noRole
	switch {
	case m.signs&ofVisitor != 0:
	case m.signs&ofOther == 0 && looksLikeQuery(m, text):
		r = queryRole
	case m.signs&(ofOther|ofSource|ofReply) == 0 && strings.HasPrefix(text, "/"):
		r = urlRole
	case len(text) < len("200") || len(text) > longestHost:
	case isStatus(text) && isKnownStatus(text):
		r = statusRole
	case m.signs&ofOther != 0:
	case isTime(field{text: text}):
		r = endRole
	case isCacheWord(text):
		r = cacheRole
	case isDomain(text):
		r = hostRole
	}
	if r != noRole && l.suspects[r] == nil {
		l.suspects[r] = m
	}
}

// looksLikeQuery reports whether a field may be a query, or a parameter in an object of them.
func looksLikeQuery(m *meaning, text string) bool {
	if m.signs&ofReply != 0 {
		return false
	} else if m.signs&mayBeQuery == 0 {
		return strings.HasPrefix(text, "?") && strings.Contains(text, "=")
	}
	dot := strings.LastIndexByte(m.name, '.')
	return strings.Contains(text, "=") || dot > 0 && usualMeaning(m.name[:dot]).role == queryRole
}

// readLabelled fills p.entry from a line all of whose fields have names.
func (p *Parser) readLabelled() error {
	l, e := &p.labelled, &p.entry
	found := &l.found
	p.line.shape, p.line.outline = l.shape, l.shape
	e.key = found[keyRole].text
	if e.key != "" && found[endRole].given && found[endRole].rank == otherTime {
		found[endRole] = candidate{} // it may be an order's
	}
	timeIsClear := p.takeTime()
	if e.key == "" && found[sideRole].text == "b" && !isHandling(found[cacheRole].text) {
		return errNoTraffic
	}
	p.takeRequest()
	if e.key == "" && (e.url == "" || l.isWrapper(e.url)) {
		return p.readWithoutURL()
	} else if e.key == "" && l.isMessage() {
		if isCacheWord(found[cacheRole].text) && strings.EqualFold(found[levelRole].text, "info") {
			return errNoStatus // it may be the request's only line
		}
		return errNoTraffic
	}
	if e.key != "" {
		l.forgetWordsOfOrders()
	}
	if !timeIsClear {
		p.doubtName(endRole, marked, found[endRole].meaning, cmp.Or(found[endRole].rival, found[startRole].meaning))
	}
	p.takeSize()
	p.takeCache()
	p.takeHost()
	if e.key == "" {
		p.doubtSuspects(statusRole, cacheRole, hostRole)
	}
	word := found[cacheRole].text
	e.queued = p.ByVarnish || p.rules.Format == "varnish" ||
		e.key == "" && (l.signs&ofNginx == 0 || isHandling(word)) && (l.signs&ofVarnish != 0 || found[sideRole].text == "c")
	if err := p.takeStatus(); err != nil {
		return err
	}
	if l.isCaddys() {
		p.allowForCaddy()
	}
	e.noteCacheWord(word)
	p.checkQueryIfSquids(word)
	p.chooseDetails()
	_, err := p.partOddHost()
	return err
}

// forgetWordsOfOrders is for a line with a key, which need not be of HTTP. Its "status", "code" or
// "size" may be an order's.
func (l *labelledLine) forgetWordsOfOrders() {
	if status := &l.found[statusRole]; status.place > 0 {
		*status = candidate{}
	}
	size := &l.found[sizeRole]
	if size.place >= unsuited && (size.isCalled("size") || size.isCalled("sent")) {
		*size = candidate{}
	} else if size.isCalled("bytes") {
		size.rival = nil
	}
}

// takeRequest finds the method and the target, with its query.
func (p *Parser) takeRequest() {
	found, e := &p.labelled.found, &p.entry
	if found[urlRole].isDeclared() {
		found[targetRole], found[requestRole], found[pathRole] = candidate{}, candidate{}, candidate{}
		if !isTarget(found[urlRole].text) {
			found[requestRole], found[urlRole] = found[urlRole], candidate{}
		}
	}
	text := func(r role) string {
		if isEmpty(found[r].text) {
			return ""
		}
		return found[r].text
	}
	requested := text(requestRole)
	if !isTarget(requested) {
		e.method, requested = splitRequest(requested)
	}
	from := pathRole
	switch {
	case text(targetRole) != "":
		from = targetRole
	case requested != "" && (text(urlRole) == "" || e.method != "" && text(urlRole)[0] == '/'): // nginx's $uri may be from a rewrite
		from = requestRole
	case text(urlRole) != "":
		from = urlRole
	}
	e.url = text(from)
	// Beside $request_uri or $request, $args may be from a rewrite.
	asSent := from == targetRole && found[from].tier == 0 || from == requestRole && e.method != ""
	if from == requestRole {
		e.url = requested
	}
	e.method = cmp.Or(text(methodRole), e.method)
	if rival := found[from].rival; rival != nil {
		p.doubtName(urlRole, marked, found[from].meaning, rival)
	}
	if e.url == "" || asSent && !found[queryRole].isDeclared() {
		return
	}
	query := strings.TrimPrefix(text(queryRole), "?")
	_, own, hasOwn := strings.Cut(e.url, "?")
	switch {
	case hasOwn && found[queryRole].isDeclared():
		e.url = withQuery(e.url, query)
	case !hasOwn:
		_, other, _ := strings.Cut(cmp.Or(requested, text(urlRole)), "?")
		e.url = withQuery(e.url, cmp.Or(other, query))
		if m := p.labelled.suspects[queryRole]; m != nil && other == "" && !found[queryRole].given && !p.absent[queryRole] {
			p.doubtName(queryRole, marked, m, nil)
		}
	case found[queryRole].given && own != query && e.url[0] == '/' && !found[from].isDeclared():
		// Either nginx has decoded a %3F in the path, or the query's field is from a rewrite.
		e.whyOtherKey = errDecodedPath
		p.doubtName(urlRole, usual, found[from].meaning, nil)
	}
}

func isTarget(text string) bool {
	return strings.HasPrefix(text, "/") || strings.HasPrefix(text, "http")
}

// withQuery joins a path and its query. A question mark in the path is one that nginx has decoded.
func withQuery(path, query string) string {
	path = strings.ReplaceAll(path, "?", "%3F")
	if isEmpty(query) {
		return path
	}
	return path + "?" + query
}

func (p *Parser) takeStatus() error {
	status := &p.labelled.found[statusRole]
	p.entry.status, p.line.abstains = status.optional, p.line.abstains || status.hasTwin
	if status.rival != nil {
		p.doubtName(statusRole, marked, status.meaning, status.rival)
		return errWhichStatus
	}
	return nil
}

func (p *Parser) takeSize() {
	size := &p.labelled.found[sizeRole]
	p.entry.size, p.line.abstains = size.optional, p.line.abstains || size.hasTwin
	if size.rival != nil {
		p.doubtName(sizeRole, marked, size.meaning, size.rival)
	}
}

// takeCache returns the word of the cache status.
func (p *Parser) takeCache() string {
	cache := &p.labelled.found[cacheRole]
	if !cache.given {
		cache = &p.labelled.found[headerRole]
	}
	if cache.given {
		p.entry.outcome, p.line.abstains = outcomeInLog(cache.text), p.line.abstains || cache.hasTwin
	}
	if cache.rival != nil {
		p.doubtName(cacheRole, marked, cache.meaning, cache.rival)
	}
	return cache.text
}

// takeHost finds the host of a line whose URL has none.
func (p *Parser) takeHost() {
	l, e := &p.labelled, &p.entry
	host, server := &l.found[hostRole], &l.found[serverRole]
	e.host = host.text
	if e.key != "" || !isPath(e.url) || host.isDeclared() {
		return
	}
	isNginxs := l.signs&ofNginx != 0 || p.line.form == combinedForm
	switch {
	case host.rival != nil:
		p.doubtName(hostRole, marked, host.meaning, host.rival)
	case isEmpty(e.host):
		// nginx's server_name is a site's, and HAProxy's a backend's.
		isSite := isNginxs && (server.isCalled("servername") || server.isCalled("sn")) || p.isGivenHost(server.text)
		if !isDomain(server.text) {
			p.line.abstains = p.line.abstains || server.given && !isSite
		} else if isSite {
			e.host = server.text
		} else {
			p.doubtName(hostRole, marked, server.meaning, nil)
		}
	case !host.isCalled("host") || p.isGivenHost(e.host):
	case l.signs&ofCollector != 0 || strings.Contains(l.found[messageRole].text, " HTTP/"):
		p.doubtName(hostRole, marked, host.meaning, nil) // a collector calls its machine so
	case isThisMachine(e.host) && (p.line.form != combinedForm || l.suspects[hostRole] != nil || isSameHost(e.host, machineName)):
		p.doubtName(hostRole, usual, host.meaning, cmp.Or(l.suspects[hostRole], server.meaning))
	case p.line.form == ltsvForm && l.signs&ofClient == 0 && isAddress(e.host):
		e.host = "" // LTSV's own label for the client
	case isDomain(e.host):
	case isDomain(server.text), p.rules.Host != "" && !isNginxs,
		isAddress(e.host) && l.signs&ofClient == 0 && p.line.form != combinedForm:
		// One visitor may ask by address. If most lines are so, this is the client or the machine.
		p.doubtName(hostRole, usual, host.meaning, server.meaning)
	}
}

// doubtSuspects doubts each of the roles that no name has, if some other field's value would suit it.
func (p *Parser) doubtSuspects(all ...role) {
	l, e := &p.labelled, &p.entry
	for _, r := range all {
		switch {
		case l.suspects[r] == nil || l.found[r].given || p.absent[r]:
		case r == cacheRole && e.outcome != unknown:
		case r == hostRole && (e.host != "" || !isPath(e.url)):
		default:
			p.doubtName(r, usual, l.suspects[r], nil)
		}
	}
}

// takeTime finds when the request ended, and reports whether all the line's times agree on it.
func (p *Parser) takeTime() (clear bool) {
	l, e := &p.labelled, &p.entry
	end, start := &l.found[endRole], &l.found[startRole]
	began := parseTime(start.text)
	if n, err := strconv.ParseInt(l.found[durationRole].text, 10, 64); err == nil && !began.IsZero() {
		unit := time.Nanosecond // Traefik's
		if start.isCalled("starttime") {
			unit = time.Millisecond // Envoy's
		}
		began = began.Add(time.Duration(n) * unit)
	}
	ended := p.lastTime.parse(end.text)
	e.ended = cmp.Or(ended, began, e.ended)
	if e.ended.IsZero() && l.day != "" && l.clock != "" {
		e.noteTime(l.day + " " + l.clock)
	} else if e.ended.IsZero() && (e.key == "" || end.isDeclared() || strings.Count(end.text, ":") > 1 && len(end.text) > len("1/1/06 0:00:00")) { // else it may be an order's
		e.noteTime(cmp.Or(end.text, start.text))
	}
	return end.rival == nil && (ended.IsZero() || began.IsZero() || end.tier <= 0 || ended.Sub(began).Abs() <= sameMoment)
}

// readLTSV reads labelled values that tabs part, or returns errUnfit. nginx escapes a visitor's tabs.
func (p *Parser) readLTSV(line string) error {
	if first, _, _ := strings.Cut(line, "\t"); !strings.Contains(first, ":") {
		return errUnfit
	}
	p.labelled = labelledLine{}
	for pair := range strings.SplitSeq(strings.TrimRight(line, blanks), "\t") {
		label, text, ok := strings.Cut(pair, ":")
		if !ok || !isLabel(label) {
			return errUnfit
		}
		if len(text) > 1 && text[0] == '"' && text[len(text)-1] == '"' {
			text = text[1 : len(text)-1]
		}
		p.offer(p.meaningOf(label), text)
	}
	p.line.form, p.entry.escaped = ltsvForm, true
	return p.readLabelled()
}

func isLabel(text string) bool {
	for i := range len(text) {
		if b := text[i]; !isLetter(b) && (i == 0 || !isDigit(b)) && b != '_' && b != '-' && b != '.' && b != '@' {
			return false
		}
	}
	return text != ""
}

// labelledValue returns a field's text without what a format may put around a word. A URL keeps it all.
func labelledValue(f field) string {
	if f.quoted || strings.Contains(f.text, "/") && f.text[0] != '\'' {
		return f.text
	}
	text := strings.TrimSuffix(f.text, ",")
	if n := len(text) - 1; n > 0 && (text[0] == '\'' && text[n] == '\'' || text[0] == '[' && text[n] == ']' && !isAddress(text[1:n])) {
		return text[1:n]
	}
	return text
}

// withZone returns a field that starts a $time_local, with the zone that a space parts from it.
func withZone(line string, f field) string {
	rest := line[f.start+len(f.label)+len("="):]
	if zone := rest[len(f.text):]; len(zone) >= len(" +0000") && (zone[1] == '+' || zone[1] == '-') {
		return rest[:len(f.text)+len(" +0000")]
	}
	return labelledValue(f)
}

// readLogfmt reads fields such as status=200, or returns errUnfit.
func (p *Parser) readLogfmt(line string, fields []field) error {
	p.labelled = labelledLine{}
	found, unlabelled := &p.labelled.found, ""
	partedByCommas := len(fields) > 1 && strings.HasSuffix(line[:fields[1].start], ", ")
	var words []string // cache statuses with no label
	for i, f := range fields {
		if f.label != "" {
			m, text := p.meaningOf(f.label), labelledValue(f)
			if m.role == endRole && !f.quoted && isTime(f) && strings.Contains(f.text, "/") {
				text = withZone(line, f)
			} else if partedByCommas && !f.quoted {
				text = strings.TrimSuffix(text, ",")
			}
			p.offerField(m, text, line, fields[i:])
		} else if isTime(f) {
			p.entry.ended = cmp.Or(p.entry.ended, timeAt(line, f))
		} else if isDomain(hostIn(f)) {
			unlabelled = f.text
		} else if f.bare() && isCacheWord(f.text) {
			words = append(words, f.text)
		}
	}
	if len(words) == 1 && !found[cacheRole].given {
		p.offer(p.meaningOf("cache"), words[0])
	}
	if !found[statusRole].given && !found[urlRole].isDeclared() && !(found[levelRole].given && found[messageRole].given) {
		return errUnfit
	}
	if found[targetRole].given || found[urlRole].given || found[requestRole].given || found[pathRole].given {
		if !found[keyRole].isDeclared() {
			found[keyRole] = candidate{} // beside a request, it is the cache's own
		}
	}
	p.line.form, p.entry.escaped = logfmtForm, true
	err := p.readLabelled()
	if !found[hostRole].given {
		p.doubtHostIn(unlabelled)
	}
	return err
}
