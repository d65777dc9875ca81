package accesslog

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// maxDepth is how deep in nested objects fields are looked for.
const maxDepth = 6

var rankOfHost, rankOfSite = meanings["host"].rank, meanings["site"].rank

// A jsonReader collects the fields of one object.
type jsonReader struct {
	text    string
	input   bytes.Buffer
	decoder jsontext.Decoder
	path    []byte // the folded names that lead to the present value
	found   [roles]candidate
	// numbers counts the whole numbers with unknown names. The sets have a bit for each of the first 8.
	numbers                 int
	errorCodes, notStatuses int8
	// otherTime is the first time under an unknown name.
	otherTime string
	// hasClient says that some field with no role may be the client's address.
	hasClient bool
	// nested says that path has the name of an object before the field's own.
	nested bool
	// namesVarnish says that some field has a name that only Varnish's logs use, and namesNginx likewise.
	namesVarnish, namesNginx bool
}

// readJSON reads a line that is one JSON object.
func (p *Parser) readJSON(line string) error {
	j, e := &p.json, &p.entry
	j.text, j.path, j.found = mendJSON(strings.TrimRight(line, ", \t")), j.path[:0], [roles]candidate{}
	j.numbers, j.errorCodes, j.notStatuses, j.otherTime, j.hasClient, j.namesVarnish, j.namesNginx = 0, 0, 0, "", false, false, false
	j.input.Reset()
	j.input.WriteString(j.text)
	j.decoder.Reset(&j.input, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if _, err := p.readValue(0); err != nil {
		return errBadJSON
	} else if _, err := j.decoder.ReadToken(); err != io.EOF {
		return errBadJSON
	}
	found := &j.found
	e.ended = cmp.Or(j.ended(), e.ended)
	for _, text := range []string{found[endRole].text, found[startRole].text, j.otherTime} {
		if e.ended.IsZero() && (text != j.otherTime || !found[keyRole].given) { // beside a key it may be an order's
			e.noteTime(text)
		}
	}
	e.key = found[keyRole].text
	if e.key == "" && found[sideRole].text == "b" && !isHandling(found[cacheRole].text) {
		return errNoTraffic
	}
	e.method, e.url = j.request()
	// Beside a wrapped line, a path is that of the file which a collector took it from.
	wrapped := found[messageRole].given && !found[statusRole].given && e.url == found[pathRole].text
	if e.key == "" && (e.url == "" || wrapped) {
		return p.readWithoutURL()
	}
	// A line with a key need not be of HTTP, and its "status", "code" or "size" may be an order's.
	if e.key != "" {
		if found[statusRole].rank >= meanings["code"].rank {
			found[statusRole] = candidate{}
		}
		if _, ok := number(found[sizeRole].text); !ok && found[sizeRole].rank%len(meanings) >= meanings["size"].rank {
			found[sizeRole] = candidate{}
		}
	}
	e.host, e.status, e.size = found[hostRole].text, found[statusRole].optional, found[sizeRole].optional
	// Collectors put the name or the address of the machine in "host".
	server, mayBeMachine := found[serverRole], found[hostRole].rank >= rankOfHost
	// Their parsers of the combined format put the client's address there.
	if mayBeMachine && !j.hasClient && !found[targetRole].given && !found[urlRole].given && !found[requestRole].given && isAddress(e.host) {
		e.host = ""
	}
	if isDomain(server.text) && (isEmpty(e.host) || mayBeMachine && (!isDomain(e.host) || server.rank <= rankOfSite)) {
		e.host = server.text
	}
	// A number that was a status code in every line may be the status, under a name that is unknown.
	if !e.status.given && e.key == "" {
		p.setTrait(notStatuses, p.trait(notStatuses)|j.notStatuses)
		if j.errorCodes&^p.trait(notStatuses) != 0 {
			p.unsure = true
			return errStatusName
		}
	}
	if cache := cmp.Or(found[cacheRole].optional, found[headerRole].optional); cache.given {
		e.outcome = outcomeOf(cache.text)
	}
	e.queued = p.ByVarnish || p.rules.Format == "varnish" || e.key == "" && (!j.namesNginx || isHandling(found[cacheRole].text)) && (j.namesVarnish || found[sideRole].text == "c")
	_, err := p.partOddHost()
	return err
}

// readWithoutURL reads an object that names no object: a wrapped line, a server's own message, or
// a request that was refused.
func (p *Parser) readWithoutURL() error {
	found := p.json.found
	status, hasStatus := statusCode(found[statusRole].text)
	switch {
	case hasStatus && !isSuccess(status):
		return errNoTraffic
	case !found[messageRole].given:
		return errNoURL
	}
	message := strings.TrimRight(found[messageRole].text, "\r\n")
	err := p.detect(message)
	switch {
	case err == nil && strings.Contains(message, "\n"):
		return errJoined
	case err != errUnfit && err != errNoTraffic:
		return err
	case hasStatus || found[cacheRole].given && found[sizeRole].given || err == errUnfit && !found[levelRole].given:
		return errNoURL
	}
	return errNoTraffic
}

// readValue reads the next value, and offers each text or number in it under the name of its path.
// It returns the value as text.
func (p *Parser) readValue(depth int) (string, error) {
	j := &p.json
	if j.decoder.PeekKind() != '{' || depth == maxDepth {
		raw, err := j.decoder.ReadValue()
		if err != nil {
			return "", err
		}
		end := int(j.decoder.InputOffset())
		text := j.text[end-len(raw) : end]
		j.offer(text)
		return text, nil
	}
	if _, err := j.decoder.ReadToken(); err != nil {
		return "", err
	}
	if isEnvelope[string(j.path)] {
		j.path = j.path[:0]
	}
	for parent := len(j.path); j.decoder.PeekKind() != '}'; {
		name, err := j.decoder.ReadValue()
		if err != nil {
			return "", err
		}
		j.path = appendFolded(j.path[:parent], []byte(name))
		last := j.path[parent:]
		j.nested = parent > 0
		j.namesVarnish = j.namesVarnish || bytes.HasPrefix(last, []byte("varnish")) || string(last) == "handling" || string(last) == "hitmiss"
		j.namesNginx = j.namesNginx || bytes.HasPrefix(last, []byte("upstream"))
		own := -1
		for i, measure := range p.measures {
			if measure < 0 && depth == 0 && p.rules.Counters[i] == string(name[1:len(name)-1]) {
				own, j.path = i, append(j.path, '.') // a counter's field has no other role
			}
		}
		text, err := p.readValue(depth + 1)
		if err != nil {
			return "", err
		} else if own >= 0 {
			p.entry.own[own] = some(plain(text))
		}
	}
	_, err := j.decoder.ReadToken()
	return "{}", err
}

// isEnvelope holds the names of objects in which collectors put a line's own fields.
var isEnvelope = map[string]bool{
	"fields": true, "attributes": true, "json": true, "jsonpayload": true, "data": true, "record": true,
	"nginx": true, "access": true, "varnish": true, "message": true, "parsed": true, "payload": true,
}

// offer makes a value a candidate for the role that its path names.
func (j *jsonReader) offer(raw string) {
	m, known := meanings[string(j.path)]
	if m == (meaning{targetRole, 0}) && j.nested {
		m.rank++ // request.uri is spelled like $request_uri, but may be $uri
	}
	if !known {
		j.noteUnknown(strings.Trim(raw, `"`))
	}
	saysStatus := bytes.Contains(j.path, []byte("status"))
	if !known && !saysStatus && !bytes.HasSuffix(j.path, []byte("code")) {
		if text := strings.Trim(raw, `"`); isDigits(text) && !bytes.HasSuffix(j.path, []byte(".")) {
			if !isKnownStatus(text) {
				j.notStatuses |= 1 << j.numbers
			} else if text >= "400" {
				j.errorCodes |= 1 << j.numbers
			}
			j.numbers++
		}
		return
	}
	text := plain(raw)
	if !known || m.role == statusRole && !saysStatus {
		// A name such as "result" or "reply_code" is the status only if its value looks like one.
		if status, _ := statusCode(text); (status < 100 || status > 599) && !(known && text == "0" && m.rank < meanings["code"].rank) {
			return
		}
	}
	if !known {
		m = meaning{statusRole, len(meanings) - 2}
		if bytes.Contains(j.path, []byte("upstream")) || bytes.Contains(j.path, []byte("origin")) {
			m.rank++
		}
	}
	j.found[m.role].offer(m, text)
}

var (
	timeName = regexp.MustCompile(`time|date|stamp|epoch|iso8601|when|(?:at|ts)$`)
	// ownTimeName has only words for a time, a request or its line. With any other, it is the time of something else.
	ownTimeName = regexp.MustCompile(`^(?:time|date|stamp|epoch|when|at|ts|iso|rfc|unix|utc|gmt|local|[mun]s|(?:m|milli|micro|nano)?(?:s|secs?|seconds)?|` +
		`access(?:ed)?|req(?:uest(?:ed)?)?|resp(?:onse)?|visit|hit|log(?:ged)?|line|entry|event|record(?:ed)?|msg|message|meta|` +
		`created?|generated|received?|recv|served?|sent|occurred|start(?:ed)?|begin|end(?:ed)?|finish(?:ed)?|completed?|` +
		`server|edge|proxy|nginx|varnish|squid|of|[^a-z])+$`)
	// chosenName is in the name of a field that a client fills in.
	chosenName   = regexp.MustCompile(`forward|xff|agent|refer|user$`)
	durationName = regexp.MustCompile(`(?:request|response|total|elapsed)time(?:[nu]s)?$|taken`)
)

// noteUnknown looks at a value whose name has no role.
func (j *jsonReader) noteUnknown(text string) {
	j.hasClient = j.hasClient || bytes.HasPrefix(j.path, []byte("remote")) && !bytes.HasSuffix(j.path, []byte("user")) ||
		bytes.HasPrefix(j.path, []byte("client")) || bytes.HasSuffix(j.path, []byte("ip")) ||
		strings.ContainsAny(text, ".:") && isAddress(text) && !chosenName.Match(j.path)
	if j.otherTime == "" && !j.found[endRole].given && len(text) >= secondsDigits && timeName.Match(j.path) && ownTimeName.Match(j.path) &&
		(clockTime.MatchString(text) || !parseTime(text).IsZero() && !durationName.Match(j.path)) {
		j.otherTime = text
	}
}

// plain returns the text of a JSON value. Null is empty, and a list of one text is that text, which
// is how Caddy logs a header.
func plain(raw string) string {
	text := raw
	if raw[0] == '[' {
		text = strings.TrimSpace(raw[1 : len(raw)-1])
	}
	switch {
	case raw == "null":
		return ""
	case !strings.HasPrefix(text, `"`) || closingQuote(text, 0) != len(text)-1:
		return raw
	case !strings.Contains(text, `\`):
		return text[1 : len(text)-1]
	}
	unquoted, _ := jsontext.AppendUnquote(nil, text) // half a surrogate pair becomes U+FFFD
	return string(unquoted)
}

// request returns the method and the target, with its query.
func (j *jsonReader) request() (method, target string) {
	text := func(r role) string {
		if isEmpty(j.found[r].text) {
			return ""
		}
		return j.found[r].text
	}
	requested := text(requestRole)
	if !strings.HasPrefix(requested, "/") && !strings.HasPrefix(requested, "http") {
		method, requested = splitRequest(requested)
	}
	url := text(urlRole)
	if method != "" && strings.HasPrefix(url, "/") {
		url = cmp.Or(requested, url) // nginx's $uri may be from a rewrite
	}
	method = cmp.Or(text(methodRole), method)
	target = cmp.Or(text(targetRole), url, requested, text(pathRole))
	asSent := text(targetRole) != "" && j.found[targetRole].rank == 0 || target == requested && requested != text(requestRole)
	if target == "" || strings.Contains(target, "?") || asSent {
		return method, target // beside $request_uri or $request, $args may be from a rewrite
	}
	_, query, _ := strings.Cut(cmp.Or(requested, text(urlRole)), "?")
	query = cmp.Or(query, strings.TrimPrefix(text(queryRole), "?"))
	if query != "" {
		target += "?" + query
	}
	return method, target
}

// ended returns when the request ended, or zero.
func (j *jsonReader) ended() time.Time {
	if t := parseTime(j.found[endRole].text); !t.IsZero() {
		return t
	}
	start := j.found[startRole]
	t, unit := parseTime(start.text), time.Nanosecond // Traefik's
	if start.rank == meanings["starttime"].rank {
		unit = time.Millisecond // Envoy's
	}
	if n, err := strconv.ParseInt(j.found[durationRole].text, 10, 64); err == nil && !t.IsZero() {
		return t.Add(time.Duration(n) * unit)
	}
	return t
}

// mendJSON makes JSON of what nginx writes. Without escape=json it writes \xE9, which JSON does
// not have. With it, it leaves bytes that are not UTF-8 as they came. Those are percent-encoded,
// since a decoder would make them all alike.
func mendJSON(line string) string {
	if !strings.Contains(line, `\x`) && utf8.ValidString(line) {
		return line
	}
	var unescaped, out []byte
	for i := 0; i < len(line); i++ {
		switch rest := line[i+1:]; {
		case line[i] != '\\' || rest == "":
			unescaped = append(unescaped, line[i])
		case rest[0] != 'x' || !isHex(rest[1:]):
			unescaped, i = append(unescaped, '\\', rest[0]), i+1
		case unhex(rest[1:]) < utf8.RuneSelf:
			unescaped, i = append(unescaped, `\u00`+rest[1:3]...), i+3
		default:
			unescaped, i = append(unescaped, unhex(rest[1:])), i+3
		}
	}
	for len(unescaped) > 0 {
		r, size := utf8.DecodeRune(unescaped)
		if r == utf8.RuneError && size == 1 {
			out = fmt.Appendf(out, "%%%02X", unescaped[0])
		} else {
			out = append(out, unescaped[:size]...)
		}
		unescaped = unescaped[size:]
	}
	return string(out)
}
