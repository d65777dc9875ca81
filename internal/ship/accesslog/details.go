package accesslog

import (
	"maps"
	"slices"
	"strings"
)

// A detail is a field that only the other key spaces, or the counters of misses, need. A line that
// leaves one in doubt does not give it, so that its space is partly counted.
type detail int

const (
	typeDetail detail = iota
	originDetail
	clientDetail
	agentDetail
	// cacheableDetail is 0 if the cache would not keep the reply, and fetchDetail the seconds that the fetch took.
	cacheableDetail
	fetchDetail
	details
)

// detailWords has the word for each in --fields and among the groups of --pattern.
var detailWords = [details]string{"type", "origin", "client", "agent", "cacheable", "fetch_time"}

// detailNames lists the usual names of each in tiers, as names does those of the roles. Behind a proxy,
// the names of a client come before those of the connection's other end. The last tier of the type, the
// origin and the agent has a name that is also used for other things.
var detailNames = [details]string{
	typeDetail: `sent_http_content_type response_content_type resp_headers.content_type downstream_content_type
		http.response.mime_type sc_content_type | upstream_http_content_type | mime_type | content_type`,
	originDetail: "upstream_addr upstream_address service_addr | upstream_host | upstream backend | origin",
	clientDetail: `request.client_ip | client_ip client_host client.address
		| remote_addr client client_addr remote_ip remote_address request.remote_ip source.ip c_ip http_request.remote_ip`,
	agentDetail: `http_user_agent user_agent user_agent.original request.headers.user_agent
		request_user_agent cs_user_agent http_request.user_agent http.user_agent | agent`,
	cacheableDetail: "cacheable",
	fetchDetail:     "upstream_response_time | urt | fetch_time",
}

type detailName struct {
	detail detail
	tier   int
}

var detailsByName = func() map[string]detailName {
	all := map[string]detailName{}
	for d, list := range detailNames {
		for tier, part := range strings.Split(list, "|") {
			for _, name := range strings.Fields(part) {
				all[fold(name)] = detailName{detail(d), tier}
			}
		}
	}
	return all
}()

// detailOf returns 1 more than the detail that a field's name stands for under the rules, or 0, and the name's tier.
func (p *Parser) detailOf(name string) (_ detail, tier int) {
	if d := slices.Index(p.detailFields[:], some(name)); d >= 0 {
		return detail(d) + 1, declared
	}
	if n, known := detailsByName[fold(envelope.ReplaceAllString(name, ""))]; known && !p.detailFields[n.detail].given {
		return n.detail + 1, n.tier
	}
	return 0, 0
}

// offerDetail makes a field a candidate for the detail of its name.
func (l *labelledLine) offerDetail(m *meaning, text string) {
	d, place := m.detail-1, m.detailTier
	if d == clientDetail && place != declared && (isEmpty(text) || m.folded == "client" && !isAddress(withoutPort(text))) {
		place += unsuited
	}
	switch c := &l.details[d]; {
	case !c.given || place < c.place:
		*c = candidate{optional: some(text), meaning: m, place: place}
	case place > c.place, place >= unsuited, text == c.text, isEmpty(text) && isEmpty(c.text):
	case d != clientDetail || withoutPort(text) != withoutPort(c.text):
		c.rival = m
	}
}

// chooseDetails gives p.entry the details that its labelled fields leave in no doubt. The rest of it must be filled in.
func (p *Parser) chooseDetails() {
	for d := range details {
		switch c := &p.labelled.details[d]; {
		case !c.given:
		case c.rival != nil:
			p.doubtDetail(d, c)
		case c.place == declared || !p.isSomethingElse(d, c):
			p.entry.details[d] = c.optional
		}
	}
}

// doubtDetail has lines wait for --fields if most have two fields for a detail that is counted.
func (p *Parser) doubtDetail(d detail, c *candidate) {
	isCounted := p.CountsOthers && (d <= originDetail || d <= agentDetail && p.CountsPersonal)
	if isCounted && p.entry.key == "" && p.line.doubt.strength == none {
		p.line.doubt, p.line.isOwnDoubt = doubt{strength: marked, detail: d + 1, fields: [2]*meaning{c.meaning, c.rival}}, true
	}
}

// isSomethingElse reports whether the rest of a line shows that a field is not the detail of its name.
func (p *Parser) isSomethingElse(d detail, c *candidate) bool {
	e := &p.entry
	switch {
	case d == clientDetail: // X-Forwarded-For, of which a visitor chooses the start
		return strings.Contains(c.text, ",")
	case c.folded == "contenttype": // the request's, which a GET does not have
		size, _ := number(e.size.text)
		return isEmpty(c.text) && size > 0 && e.status.text == "200"
	case c.folded == "origin" && (strings.Contains(c.text, "://") || c.text == "null" || isEmpty(c.text) && strings.EqualFold(p.labelled.found[cacheRole].text, "MISS")):
		return true // the request's header
	case c.folded == "origin", c.folded == "upstream", c.folded == "backend": // a machine or a group of servers, since a hit has no origin
		return !isEmpty(c.text) && strings.EqualFold(p.labelled.found[cacheRole].text, "HIT")
	}
	return false
}

// wholeDetail returns the value of a labelled detail that may go on in later fields, having no quotation marks.
// nginx lists a value for each server that it tried, as "a, b : c". It is false if the value's end is not known.
func wholeDetail(d detail, line string, fields []field) (text string, ok bool) {
	f, last := fields[0], 0
	goesOn := func(i int) bool {
		return !f.quoted && i < len(fields) && fields[i].bare() && !isCacheWord(fields[i].text)
	}
	if d == agentDetail {
		return labelledValue(f), !goesOn(1)
	}
	for i := 1; d != typeDetail && goesOn(i); i++ {
		value, before := strings.TrimSuffix(fields[i].text, ","), fields[i-1].text
		if value == ":" {
			continue
		} else if before != ":" && !strings.HasSuffix(before, ",") || value != "-" && isDecimal(value) != (d == fetchDetail) {
			break
		}
		last = i
	}
	if last > 0 {
		from := f.start + strings.Index(line[f.start:], f.text)
		f.text = line[from : fields[last].start+len(fields[last].text)]
	}
	return strings.TrimSuffix(labelledValue(f), ","), true
}

// offerField offers the first of some fields, which has a label and a value.
func (p *Parser) offerField(m *meaning, text, line string, fields []field) {
	if m.detail > 0 && m.role == noRole && !fields[0].quoted {
		whole, ok := wholeDetail(m.detail-1, line, fields)
		if !ok {
			p.namedInLine |= m.named
			return
		}
		text = whole
	}
	p.offer(m, text)
}

// findDetails returns the index of a format's variable for each detail, or -1. A label counts only for
// a variable of the site's own. nginx's $content_type is that of the request, and not of the reply.
func (f *nginxFormat) findDetails() (at [details]int) {
	var places [details]int
	for d := range at {
		at[d] = -1
	}
	for i, v := range f.variables {
		n, known := detailsByName[fold(v.name)]
		if !known && v.isCustom {
			n, known = detailsByName[fold(v.label)]
		}
		place := 2 * n.tier
		if v.isCustom {
			place++ // within a tier, nginx's own variable is the surer
		}
		if known && v.name != "content_type" && (at[n.detail] < 0 || place < places[n.detail]) {
			at[n.detail], places[n.detail] = i, place
		}
	}
	return at
}

// takeDetails keeps those of a spool's fields that are labelled with one of detailWords.
func (e *entry) takeDetails(fields []field) {
	for _, f := range fields {
		if d := slices.Index(detailWords[:], f.label); d >= 0 {
			e.details[d] = some(f.text)
		}
	}
}

// labelledText returns the text of the field that has a label, if there is one.
func labelledText(fields []field, label string) optional {
	if i := slices.IndexFunc(fields, func(f field) bool { return f.label == label }); i >= 0 {
		return some(fields[i].text)
	}
	return optional{}
}

// fieldWords returns all that --fields takes before an equals sign.
func fieldWords() []string { return append(slices.Sorted(maps.Keys(fieldRoles)), detailWords[:]...) }
