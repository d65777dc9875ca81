package accesslog

import "strings"

// A role is what a named field of a line is for.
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
	messageRole // a whole line that a collector has wrapped
	levelRole
	sideRole // Varnish's "c" for a request, or "b" for a fetch
	roles
)

// names lists the usual names for each role, best first: those of nginx, Varnish, Apache, Caddy,
// Traefik, Envoy, ECS, OpenTelemetry, W3C logs, Logstash, Fluentd and the large CDNs. A dot leads
// into a nested object. Case and punctuation do not matter.
var names = [roles]string{
	keyRole: "key",
	targetRole: `request_uri url.original url.full http.target http.url request_url client_request_uri
		http_request.request_url full_url original_url original_uri`,
	urlRole:     "url uri req.url req.uri http.uri http.request.uri http.request.url cs_uri",
	requestRole: "request request_line http_request first_line req",
	pathRole:    "path request_path url.path uri_path http.path req.path http.request.path cs_uri_stem uri_stem",
	queryRole: `args query_string query url.query uri_query cs_uri_query request_query request_args
		request_query_string http.query http.query_string req.query query_params query_args qs arguments params q`,
	hostRole: `http_host request_host url.domain vhost virtual_host host_header req.host authority cs_host
		client_request_host http.request.host request.headers.host req.headers.host headers.host
		http.request.headers.host url.host host`,
	serverRole: "domain site server_name server.domain destination.domain server.address site_name server sn",
	methodRole: `method request_method http.method http.request.method req.method verb cs_method
		client_request_method http_request.request_method`,
	statusRole: `status status_code response_status response_code response_status_code http.status
		http.status_code http.response.status_code http.response.status http_code downstream_status
		edge_response_status http_request.status sc_status res.status_code res.status resp.status
		resp_code code response resp res reply sc rc st s result`,
	sizeRole: `bytes body_bytes_sent bytes_sent size http.response.body.bytes http.response.body.size
		downstream_content_size body_bytes response_bytes response_size response_body_size response_body_bytes
		response_length resp_bytes resp_size resp_body_size http.response.bytes http_request.response_size
		edge_response_bytes sc_bytes bytes_out sent_bytes body_size http.bytes sent`,
	cacheRole: `cache upstream_cache_status cache_status upstream_cache proxy_cache proxy_cache_status handling
		varnish_handling hitmiss varnish_hitmiss cache_result cache_state nginx.cache nginx.cache_status
		nginx.upstream_cache_status http.cache_status squid_status squid_request_status local_cache ucs cs`,
	headerRole: `x_cache x_cache_status resp_headers.cache_status resp_headers.x_cache resp_headers.x_cache_status
		downstream_cache_status downstream_x_cache downstream_x_cache_status response.headers.x_cache
		response.cache_status response.cache sent_http_x_cache cache_cache_status x_edge_result_type`,
	endRole: `event.end end_time msec time_iso8601 time_local ts time timestamp edge_end_timestamp datetime
		date_time_utc date t realtime_timestamp`,
	startRole:    "start_utc start_time start_local",
	durationRole: "duration",
	messageRole:  "log message msg line raw event.original text_payload body",
	levelRole:    "level severity log.level",
	sideRole:     "varnish_side side",
}

// A meaning is a name's role, and its rank among that role's names. Lower is better.
type meaning struct {
	role role
	rank int
}

var meanings = func() map[string]meaning {
	all := map[string]meaning{}
	for r, list := range names {
		for rank, name := range strings.Fields(list) {
			all[string(appendFolded(nil, name))] = meaning{role(r), rank}
		}
	}
	return all
}()

// appendFolded appends a name's letters, in lower case, and its digits.
func appendFolded[T string | []byte](to []byte, name T) []byte {
	for i := range len(name) {
		if b := name[i]; isLetter(b) || isDigit(b) {
			to = append(to, b|0x20)
		}
	}
	return to
}

func meaningOf(name string) meaning {
	var buffer [64]byte
	return meanings[string(appendFolded(buffer[:0], name))]
}

func isOwnCacheLabel(label string) bool { return meaningOf(label).role == cacheRole }

// A candidate is the best field so far for a role.
type candidate struct {
	optional
	rank int
}

// offer keeps a field if it is the best so far. A value that suits the role beats any that does
// not, so that "status": "info" does not hide "status_code": 404.
func (c *candidate) offer(m meaning, text string) {
	suits := !isEmpty(text)
	switch m.role {
	case statusRole:
		_, suits = statusCode(text)
	case sizeRole:
		_, suits = number(text)
	case cacheRole:
		suits = outcomeOf(text) != unknown
	case endRole:
		suits = len(text) > len("2006-01-02") || len(text) == secondsDigits && isDigits(text)
	}
	if !suits {
		m.rank += len(meanings)
	}
	if !c.given || m.rank <= c.rank {
		*c = candidate{some(text), m.rank}
	}
}
