package accesslog

// A line's keys in the other key spaces. Their parts go from the general to the particular, so that a
// question's prefix and depth lead from a status to its hosts and paths. Only errors have a path, since
// every object would otherwise be kept again in each space.

import (
	"encoding/binary"
	"strconv"
	"strings"
	"unicode"

	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
)

// Others is what a line adds to the spaces other than that of objects.
type Others struct {
	// keys has its key in each space that it is counted in: noKey if it belongs in none, as a hit has
	// no origin, or unknownKey if it does not say.
	keys [item.Spaces]string
	// ofOrigin, if not nil, takes the place of the line's values in the space of origins.
	ofOrigin []uint64
	// lacksReply leaves that space partly counted, though the line adds its time there.
	lacksReply bool
}

const (
	noKey, unknownKey = "-", "?"
	// noValue stands for a header that a request or a reply did not have.
	noValue = "(none)"
	// A visitor chooses these, and the room of a space is small.
	mostPathBytes, mostAgentBytes, mostWordBytes = 512, 200, 100
)

// A Batch takes the rows of the other spaces. client.Batch is one.
type Batch interface {
	AddOf(of, key string, values ...uint64) error
	MarkPartialOf(of string)
}

// MostOthersBytes is more room than a line's other keys take in a batch.
const MostOthersBytes = 8 << 10

var noValues [item.MaxCounters]uint64

// AddTo adds a line with some values to a batch, unless o is nil. The batch says so of each space that it could not be added to.
func (o *Others) AddTo(b Batch, values []uint64) {
	if o == nil {
		return
	}
	for of, key := range &o.keys {
		added, name := values, item.Space(of).Name()
		switch {
		case key == "":
			continue
		case key == noKey: // zeros show that the batch counts in the space
			added = noValues[:len(values)]
		case item.Space(of) == item.Origins && o.ofOrigin != nil:
			added = o.ofOrigin
		}
		if key == unknownKey || b.AddOf(name, key, added...) != nil || item.Space(of) == item.Origins && o.lacksReply {
			b.MarkPartialOf(name)
		}
	}
}

// Append appends o in a form that is only for ReadOthers, in the same build.
func (o *Others) Append(b []byte) []byte {
	for _, key := range o.keys[item.Objects+1:] {
		b = append(binary.AppendUvarint(b, uint64(len(key))), key...)
	}
	b = append(b, 0)
	if o.lacksReply {
		b[len(b)-1] = 1
	}
	for _, value := range o.ofOrigin {
		b = binary.AppendUvarint(b, value)
	}
	return b
}

// ReadOthers returns what Append wrote.
func ReadOthers(b []byte) *Others {
	o, d := new(Others), coding.Decoder{Rest: b}
	for of := item.Objects + 1; of < item.Spaces; of++ {
		o.keys[of] = string(d.Bytes())
	}
	o.lacksReply = d.Uvarint() == 1
	for len(d.Rest) > 0 {
		o.ofOrigin = append(o.ofOrigin, d.Uvarint())
	}
	return o
}

// others returns the other keys of p.entry, which counts under an object's key.
func (p *Parser) others(object string) (o Others) {
	e := &p.entry
	if !p.CountsOthers || e.whyMoreFetched == errCutOff {
		return o
	}
	status, hasStatus := statusCode(e.status.text)
	host := object[:strings.IndexByte(object, '/')+1]
	// under returns the end of a key: the host, and for an error or the like the path too.
	under := func(withPath bool) string {
		if !withPath {
			return strings.TrimPrefix(host, "/")
		}
		path, _, _ := strings.Cut(object, "?")
		return shortenTo(strings.TrimPrefix(path, "/"), mostPathBytes)
	}
	code := func(status int) string { return strconv.Itoa(1000 + status)[1:] + "/" }
	for of := item.Objects + 1; of < item.Spaces; of++ {
		if p.CountsPersonal || !of.Personal() {
			o.keys[of] = unknownKey
		}
	}
	if hasStatus {
		o.keys[item.Statuses] = code(status) + under(status >= 400)
	}
	if hasStatus && status < 400 && e.isHitOfAnotherMethod() {
		o.keys[item.Statuses] = code(status) + under(true) + item.NotGET
	}
	if d := e.details[typeDetail]; d.given {
		media, _, _ := strings.Cut(d.text, ";")
		o.keys[item.Types] = strings.ToLower(e.plainText(media, mostWordBytes))
	}
	if e.fetch.status.given {
		status, hasStatus = statusCode(e.fetch.status.text)
	}
	if d := e.details[originDetail]; d.given && isEmpty(d.text) && e.fetched == 0 {
		o.keys[item.Origins] = noKey
	} else if d.given && !isEmpty(d.text) && hasStatus && !e.fetch.hasOthers {
		last := d.text[strings.LastIndexByte(d.text, ' ')+1:] // nginx lists each server that it tried
		o.keys[item.Origins], o.ofOrigin = e.directory(last)+code(status)+under(status >= 500), p.valuesOfFetch(status)
		o.lacksReply = e.fetch.isAbandoned
	}
	if d := e.details[clientDetail]; d.given && p.CountsPersonal {
		o.keys[item.Clients] = e.directory(withoutPort(d.text)) + under(false)
	}
	if d := e.details[agentDetail]; d.given && p.CountsPersonal {
		o.keys[item.Agents] = e.plainText(d.text, mostAgentBytes)
	}
	return o
}

// isHitOfAnotherMethod reports whether the cache served a stored reply to what a GET would not ask for, such as a POST.
func (e *entry) isHitOfAnotherMethod() bool {
	return (e.outcome == hit || e.saved > 0) && e.method != "" && !strings.EqualFold(e.method, "GET") && !strings.EqualFold(e.method, "HEAD")
}

// withoutPort returns an address that may be followed by a port, which is new with each connection.
func withoutPort(address string) string {
	if inner, _, bracketed := strings.Cut(address, "]"); bracketed {
		return strings.TrimPrefix(inner, "[")
	} else if host, port, _ := strings.Cut(address, ":"); isDigits(port) {
		return host
	}
	return address
}

// directory returns a field as the first part of a key.
func (e *entry) directory(text string) string {
	text = e.plainText(text, mostWordBytes)
	if strings.ContainsAny(text, "/?") {
		text = strings.NewReplacer("/", "%2F", "?", "%3F").Replace(text)
	}
	return text + "/"
}

// plainText returns a field without its escapes, in at most so many bytes that a key may have.
func (e *entry) plainText(text string, most int) string {
	if e.escaped && strings.IndexByte(text, '\\') >= 0 {
		text = unescape(text)
	}
	text = trimBlanks(text[:min(len(text), most)])
	if isEmpty(text) || text == unknownKey {
		return noValue
	} else if item.CheckKey([]byte(text)) == nil {
		return text
	}
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return unicode.ReplacementChar
		}
		return r
	}, text)
}

// unescape undoes the escapes of nginx and of Varnish.
func unescape(text string) string {
	out := make([]byte, 0, len(text))
	for i := 0; i < len(text); i++ {
		b, rest := text[i], text[i+1:]
		if b == '\\' && strings.HasPrefix(rest, "x") && isHex(rest[1:]) {
			b, i = unhex(rest[1:]), i+3
		} else if b == '\\' && rest != "" && (rest[0] == '"' || rest[0] == '\\') {
			b, i = rest[0], i+1
		}
		out = append(out, b)
	}
	return string(out)
}
