package accesslog

import (
	"maps"
	"slices"
	"strings"
)

// A detail is a field that only the other key spaces, or the counters of misses, need. Unlike
// a role it is never in doubt: a line gives it under a known name, or does not give it.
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

// detailNames lists the usual names of each, as names does those of the roles. The first are nginx's variables.
var detailNames = [details]string{
	typeDetail: `sent_http_content_type upstream_http_content_type content_type mime_type response_content_type
		resp_headers.content_type downstream_content_type http.response.mime_type sc_content_type`,
	originDetail: "upstream_addr upstream_host upstream_address upstream origin backend service_addr",
	clientDetail: `remote_addr client client_ip client_addr client_host client.address remote_ip remote_address
		request.client_ip request.remote_ip source.ip c_ip http_request.remote_ip`,
	agentDetail: `http_user_agent user_agent agent user_agent.original request.headers.user_agent
		request_user_agent cs_user_agent http_request.user_agent http.user_agent`,
	cacheableDetail: "cacheable",
	fetchDetail:     "upstream_response_time urt fetch_time",
}

var detailsByName = func() map[string]detail {
	all := map[string]detail{}
	for d, list := range detailNames {
		for _, name := range strings.Fields(list) {
			all[fold(name)] = detail(d)
		}
	}
	return all
}()

// detailOf returns 1 more than the detail that a field's name stands for under the rules, or 0.
func (p *Parser) detailOf(name string) detail {
	if d := slices.Index(p.detailFields[:], some(name)); d >= 0 {
		return detail(d) + 1
	}
	if d, known := detailsByName[fold(envelope.ReplaceAllString(name, ""))]; known && !p.detailFields[d].given {
		return d + 1
	}
	return 0
}

// findDetails returns the index of a format's variable for each detail, or -1. A label counts only for
// a variable of the site's own. nginx's $content_type is that of the request, and not of the reply.
func (f *nginxFormat) findDetails() (at [details]int) {
	for d := range details {
		at[d] = slices.IndexFunc(f.variables, func(v nginxVariable) bool {
			found, known := detailsByName[fold(v.name)]
			if !known && v.isCustom {
				found, known = detailsByName[fold(v.label)]
			}
			return known && found == d && v.name != "content_type"
		})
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
