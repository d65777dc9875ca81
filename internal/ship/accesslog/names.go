package accesslog

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/core/item"
)

// A role is what a field of a line is for.
type role int

const (
	noRole role = iota
	keyRole
	targetRole  // the target as it came, with its query
	urlRole     // a URL or a path, whose query may be in another field
	requestRole // a request line, or its target
	pathRole
	queryRole
	hostRole
	serverRole // the name that the server has for the site
	methodRole
	statusRole
	sizeRole
	cacheRole
	headerRole // a cache status in a header, which may be another cache's
	endRole
	startRole
	durationRole
	messageRole // a whole line that a collector has wrapped, or a server's own message
	levelRole
	loggerRole
	sideRole // Varnish's "c" for a request, or "b" for a fetch
	roles
)

// names lists the usual names for each role: those of nginx, Varnish, Apache, Caddy, Traefik, Envoy,
// ECS, OpenTelemetry, W3C logs, LTSV, Logstash, Fluentd and the large CDNs. A dot leads into a
// nested object. Case and punctuation do not matter.
//
// Bars part the tiers. A name of an earlier tier is known to be the better one. If two names of one
// tier disagree, the line is unclear.
var names = [roles]string{
	keyRole: "key",
	targetRole: `request_uri | url.original url.full http.target http.url request_url client_request_uri
		http_request.request_url full_url original_url original_uri`,
	urlRole:     "url uri req.url req.uri http.uri http.request.uri http.request.url cs_uri",
	requestRole: "request request_line http_request first_line req",
	pathRole:    "path request_path url.path uri_path http.path req.path http.request.path cs_uri_stem uri_stem",
	queryRole: `args query_string query url.query uri_query cs_uri_query request_query request_args
		request_query_string http.query http.query_string req.query query_params query_args qs arguments params q`,
	hostRole: `http_host request_host url.domain host_header req.host authority cs_host client_request_host
		http.request.host request.headers.host req.headers.host headers.host http.request.headers.host url.host
		| vhost virtual_host domain site host`,
	serverRole: "server_name sn server.domain destination.domain server.address site_name server",
	methodRole: `method request_method http.method http.request.method req.method verb cs_method
		client_request_method http_request.request_method`,
	statusRole: `status status_code response_status response_code response_status_code http.status
		http.status_code http.response.status_code http.response.status http_code downstream_status
		edge_response_status http_request.status sc_status res.status_code res.status resp.status
		resp_code | code response resp res reply sc rc st s result`,
	sizeRole: `body_bytes_sent http.response.body.bytes http.response.body.size downstream_content_size body_bytes
		response_body_size response_body_bytes resp_body_size body_size
		| bytes bytes_sent size response_bytes response_size response_length resp_bytes resp_size http.response.bytes
		http_request.response_size edge_response_bytes sc_bytes bytes_out sent_bytes http.bytes | sent`,
	cacheRole: `cache upstream_cache_status cache_status upstream_cache proxy_cache proxy_cache_status handling
		varnish_handling cache_result cache_state nginx.cache nginx.cache_status varnish.cache
		nginx.upstream_cache_status http.cache_status squid_status squid_request_status local_cache
		| hitmiss varnish_hitmiss ucs cs`,
	headerRole: `x_cache x_cache_status resp_headers.cache_status resp_headers.x_cache resp_headers.x_cache_status
		downstream_cache_status downstream_x_cache downstream_x_cache_status response.headers.x_cache
		response.cache_status response.cache sent_http_x_cache cache_cache_status x_edge_result_type`,
	endRole: `event.end end_time msec time_iso8601 time_local edge_end_timestamp
		| ts time timestamp datetime date_time_utc date t realtime_timestamp`,
	startRole:    "start_utc start_time start_local",
	durationRole: "duration",
	messageRole:  "log message msg line raw event.original text_payload body",
	levelRole:    "level severity log.level",
	loggerRole:   "logger",
	sideRole:     "varnish_side side",
}

// A meaning is what a field's name says of it.
type meaning struct {
	role role
	// tier and rank order the names of a role. Lower is better.
	tier, rank int
	// name is as the log spells it, and folded as fold returns it.
	name, folded string
	signs        sign
	// counter is 1 more than the index of the counter that has this name, or 0.
	counter int
	// inWholes has the counters that take the field in their own units, and detail is 1 more than its detail, or 0.
	inWholes item.CounterSet
	detail   detail
	// detailTier orders the names of a detail, as tier does those of a role.
	detailTier int
	// named has the pairs of Rules.Fields that name it.
	named namedSet
}

// declared is the tier of a name that the operator has given its role.
const declared = -1

var meanings = func() map[string]meaning {
	all := map[string]meaning{}
	for r, list := range names {
		for tier, part := range strings.Split(list, "|") {
			for rank, name := range strings.Fields(part) {
				all[fold(name)] = meaning{role: role(r), tier: tier, rank: rank}
			}
		}
	}
	return all
}()

// fold returns a name's letters, in lower case, and its digits.
func fold(name string) string {
	folded := make([]byte, 0, len(name))
	for i := range len(name) {
		if b := name[i]; isLetter(b) || isDigit(b) {
			folded = append(folded, b|0x20)
		}
	}
	return string(folded)
}

// A sign is what a name shows of its line, or of its value, apart from a role.
type sign uint32

const (
	ofClient sign = 1 << iota
	ofNginx
	ofVarnish
	ofCollector
	// ofOther marks a value that is about the visitor, the origin or the log, and not the request.
	ofOther
	// ofVisitor marks a name that a visitor has chosen.
	ofVisitor
	// ofReply marks a header of the reply, and mayBeQuery a name that hints at the query.
	ofReply
	mayBeQuery
	ofCaddy
	// ofCaddysError marks the message that Caddy writes beside the line of a request that failed.
	ofCaddysError
	// These mark the headers Date, Upgrade and Age of a reply.
	isDate
	isUpgrade
	hasAge
	// ofSource marks a name that says where a wrapped line comes from.
	ofSource
	// ofPromptCarrier marks a wrapper whose time was taken as the line was written.
	ofPromptCarrier
	// inPattern marks a name that Rules.Pattern spells out.
	inPattern
)

var signs = map[sign]*regexp.Regexp{
	ofClient:        regexp.MustCompile(`^(?:remote(?:addr.*|host)?$|client|src|peer)|ip$`),
	ofNginx:         regexp.MustCompile(`^(?:upstream(?:cache|addr|status|response)|bodybytessent|remoteaddr$|sn$)`),
	ofVarnish:       regexp.MustCompile(`^(?:varnish|handling$|hitmiss$)`),
	ofCollector:     regexp.MustCompile(`^(?:sourcetype|logfilepath|logoffset|agenttype|inputtype|@version|shortmessage|pri|facility|procid)$`),
	ofCaddy:         regexp.MustCompile(`^(?:request\.remote_ip$|resp_headers\.)`),
	ofCaddysError:   regexp.MustCompile(`^err_trace$`),
	isDate:          regexp.MustCompile(`^resp_headers\.Date$`),
	isUpgrade:       regexp.MustCompile(`^resp_headers\.Upgrade$`),
	hasAge:          regexp.MustCompile(`^resp_headers\.Age$`),
	ofSource:        regexp.MustCompile(`^(?:(?:log)?file(?:name|path)?|path|source|stream|tag|container(?:id|name)|treetop.*|realtimetimestamp)$`),
	ofPromptCarrier: regexp.MustCompile(`^(?:stream|realtimetimestamp|pri|facility|procid)$`),
	ofReply:         regexp.MustCompile(`^(?:res(?:p|ponse)?headers|downstream|senthttp)`),
	mayBeQuery:      regexp.MustCompile(`q(?:ue)?ry|args|params|parameters|search`),
	ofOther:         regexp.MustCompile(`forward|xff|agent|^ua$|refer|user|cookie|upstream|origin|proxy|backend|client|remote|file|tag$|type$|^kubernetes|^container`),
}

var (
	// envelope starts the names of objects in which collectors put a line's own fields.
	envelope = regexp.MustCompile(`^(?i:@?(?:fields|attributes|json|json_?payload|data|record|nginx|access|varnish|message|parsed|payload)\.)+`)
	// statusName and timeName have only words for their role, a request or its line. With any
	// other word, as in upstream_status or build_date, a name is of something else.
	statusName = regexp.MustCompile(`^(?:http|resp(?:onse)?|res|reply|req(?:uest)?|client|edge|server|downstream|final|return|sent|nginx|varnish|squid)*(?:status|code)+$`)
	timeWord   = regexp.MustCompile(`time|date|stamp|epoch|iso8601|when|(?:at|ts)$`)
	timeName   = regexp.MustCompile(`^(?:time|date|stamp|epoch|when|at|ts|iso|rfc|unix|utc|gmt|local|[mun]s|(?:m|milli|micro|nano)?(?:s|secs?|seconds)?|` +
		`access(?:ed)?|req(?:uest(?:ed)?)?|resp(?:onse)?|visit|hit|log(?:ged)?|line|entry|event|record(?:ed)?|msg|message|meta|` +
		`created?|generated|received?|recv|served?|sent|occurred|start(?:ed)?|begin|end(?:ed)?|finish(?:ed)?|completed?|` +
		`server|edge|proxy|nginx|varnish|squid|of|[^a-z])+$`)
	// headerName matches the names under which Caddy, Traefik and others log every header of a request.
	headerName   = regexp.MustCompile(`^request_(?:[^a-zA-Z]|[A-Z][^A-Z])|(?i:^(?:(?:http\.)?req(?:uest)?[._])?headers\.)`)
	hostHeader   = regexp.MustCompile(`^request_Host$|(?i:^[a-z._]*headers\.host$)`)
	durationName = regexp.MustCompile(`(?:request|response)time(?:[mnu]s)?$`)
)

// usualMeaning returns what a name means if the operator says nothing of it.
func usualMeaning(name string) meaning {
	inner := envelope.ReplaceAllString(name, "")
	folded := fold(inner)
	m, known := meanings[folded]
	switch {
	case headerName.MatchString(inner) && !hostHeader.MatchString(inner):
		return meaning{name: name, signs: ofOther | ofVisitor}
	case m.role == targetRole && strings.HasSuffix(strings.ToLower(name), "request.uri"):
		m.tier++ // it is spelled like $request_uri, but may be $uri
	case !known && statusName.MatchString(folded):
		m = meaning{role: statusRole, tier: 1}
	case !known && timeWord.MatchString(folded) && timeName.MatchString(folded) && !durationName.MatchString(folded):
		m = meaning{role: endRole, tier: 1, rank: otherTime}
	}
	m.name, m.folded = name, folded
	for s, pattern := range signs {
		if pattern.MatchString(folded) || pattern.MatchString(name) {
			m.signs |= s
		}
	}
	return m
}

// otherTime is the rank of a name for a time that is not in the list.
const otherTime = 100

// fieldRoles has the roles that Rules.Fields can name. The first of each is given to the field.
var fieldRoles = map[string][]role{
	"key": {keyRole}, "url": {urlRole, targetRole, requestRole, pathRole}, "query": {queryRole},
	"host": {hostRole, serverRole}, "method": {methodRole}, "status": {statusRole}, "bytes": {sizeRole},
	"cache": {cacheRole, headerRole}, "time": {endRole, startRole},
}

// readFields takes in Rules.Fields.
func (p *Parser) readFields() error {
	p.roleOf = map[string]role{}
	seen := map[string]bool{}
	for _, pair := range p.rules.Fields {
		word, name, ok := strings.Cut(pair, "=")
		word, name = strings.TrimSpace(word), strings.TrimSpace(name)
		if name != "" {
			p.named = append(p.named, namedField{word: word, name: name})
		}
		if d := slices.Index(detailWords[:], word); ok && d >= 0 && !p.detailFields[d].given {
			p.detailFields[d] = some(name)
			continue
		}
		all := fieldRoles[word]
		if !ok || all == nil || seen[word] || p.roleOf[name] != noRole {
			return fmt.Errorf("--fields takes pairs such as host=vhost, one for each field and each of %s, and not %q",
				strings.Join(fieldWords(), ", "), pair)
		}
		seen[word] = true
		if name != "" {
			p.roleOf[name], p.named[len(p.named)-1].role = all[0], all[0]
			continue
		}
		for _, r := range all {
			p.absent[r] = true
		}
	}
	return nil
}

// mostMeanings bounds what a parser remembers, since a visitor can choose the names of headers.
const mostMeanings = 4096

// meaningOf returns what a name means under the rules.
func (p *Parser) meaningOf(name string) *meaning {
	if m := p.meanings[name]; m != nil {
		return m
	}
	m := usualMeaning(strings.Clone(name))
	if i := slices.Index(p.rules.Counters, name); i >= 0 && !IsMeasure(name) {
		m.role, m.counter = noRole, i+1
	} else if r := p.roleOf[name]; r != noRole {
		m.role, m.tier = r, declared
	} else if p.absent[m.role] {
		m.role = noRole
	}
	m.detail, m.detailTier = p.detailOf(name)
	if last := name[strings.LastIndexByte(name, '.')+1:]; p.pattern != nil && strings.Contains(strings.ReplaceAll(p.rules.Pattern, `\"`, `"`), `"`+last+`"`) {
		m.signs |= inPattern
	}
	m.named = p.namedWhere(func(f namedField) bool { return f.name == name })
	for i, counter := range p.rules.Counters {
		if field, _ := unitOf(counter); field == name && !IsMeasure(counter) {
			m.inWholes = m.inWholes.With(i)
		}
	}
	if p.meanings == nil || len(p.meanings) >= mostMeanings {
		p.meanings = map[string]*meaning{}
	}
	p.meanings[m.name] = &m
	return &m
}
