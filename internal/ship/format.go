package ship

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/item"
)

// Rules say how lines become increments. The outbox keeps each batch's rules,
// so that a change of settings does not change what is replayed. For the same reason, a change
// to what the parser makes of a line needs a field here that keeps the earlier way.
type Rules struct {
	// Format is one of Formats. It is ignored when there is a Pattern.
	Format string
	// Pattern is a regular expression with the named groups url or key, and perhaps host, method, status, bytes and cache.
	Pattern string
	// Counters are the fleet's counters to add to. One that is not in Measures
	// takes its increment from the group or JSON field of its own name.
	Counters []string
	// DropQuery cuts each key at its first question mark.
	DropQuery bool
	// Host is the host of each URL that the log gives none for.
	Host string `json:",omitempty"`
	// Verbatim takes every line, and its URL as it is spelt. Only batches from an outbox of version 1 have it.
	Verbatim bool `json:",omitempty"`
	// Lenient takes any cache status that is not a hit for a miss, and any host as it is. Only batches from an outbox of version 3 or less have it.
	Lenient bool `json:",omitempty"`
	// Shortens counts a key that is too long under its start and its sum. The shipper sets it; earlier batches left such lines out.
	Shortens bool `json:",omitempty"`
	// Attentive parts the records that Squid has joined, allows for a Host that VCL has changed, decodes only the escapes
	// that the format has, and takes a URL with no scheme for a bad line. The shipper sets it; earlier batches did none of these.
	Attentive bool `json:",omitempty"`
	// Wary parts Squid's records whatever spaces they have, and marks a batch in which a line may still hide one, or lacks
	// the field of a counter that is not in Measures. The shipper sets it; earlier batches did none of these.
	Wary bool `json:",omitempty"`
	// Careful leaves out and marks a line of nginx or Varnish in which a second record starts. It also takes an odd protocol off a URL,
	// and a dash for no status. The shipper sets it; earlier batches did none of these.
	Careful bool `json:",omitempty"`
}

// current returns the rules with all that the shipper sets for new batches.
func (r Rules) current() Rules {
	r.Shortens, r.Attentive, r.Wary, r.Careful = true, true, true, true
	return r
}

// Formats are the log formats known by name.
var Formats = []string{"nginx", "varnish", "squid", "json"}

// Measures are the counters whose increments follow from a line's size and cache status.
var Measures = []string{"requests", "hits", "misses", "bytes", "bytes_saved", "bytes_missed"}

const (
	quoted = `"(?:[^"\\]|\\.)*"`
	// cacheWords are the cache statuses of nginx, Varnish and Squid.
	cacheWords = `(?i:HIT|STALE|UPDATING|REVALIDATED|MISS|EXPIRED|BYPASS|PASS|PIPE|SYNTH|HITMISS|HITPASS|TCP_\w+)`
	// cacheDash may be the status of a request that the cache had no part in, such as a redirect: see checkDash. A dash alone in
	// quotes is not one: that is how nginx logs a header that was not sent, as in the last field of its stock format.
	cacheDash = `(?:(?i:\w*cache\w*|u?cs)="?)?(?P<cache>-)"?`
	// cacheBeforeDash is a status that bare fields follow, so that their last dash does not pass for it. On a hit, $upstream_response_time is a dash.
	cacheBeforeDash = `(?:\w+=)?(?P<cache>` + cacheWords + `)(?: [^ "]+)* -`
	// ncsaStart ends with the time. Before that comes a user name, which is the client's to choose.
	ncsaStart = `^\S+ \S+ (?:[^"\\]|\\.)*\] `
	// ncsaFields is the common or combined format, then any other fields. The last of those may be the cache status.
	ncsaFields = ncsaStart + `"(?P<method>\S+) (?P<url>(?:[^"\\]|\\.)+?)(?: HTTP/[\d.]+)?" (?P<status>\d{3}) (?P<bytes>\d+|-)` +
		`(?: ` + quoted + ` ` + quoted + `)?(?: (?:` + quoted + `|[^ "]+(?:` + quoted + `)?))*?`
	cacheWord   = `(?:\w+=)?"?(?P<cache>` + cacheWords + `)"?`
	ncsa        = ncsaFields + `(?: ` + cacheWord + `| ` + cacheBeforeDash + `| ` + cacheDash + `)?$`
	lenientNCSA = ncsaFields + `(?: ` + cacheWord + `| ` + cacheDash + `)?$`
	squid       = `^[\d.]+ +\d+ \S+ (?P<cache>\w+)/(?P<status>\d+) (?P<bytes>\d+) (?P<method>\S+) (?P<url>\S+) `

	// maxLineValue refuses a size that only a damaged line could have, before it fills a counter for good.
	maxLineValue = 1 << 40
)

var (
	patterns = map[string]string{"nginx": ncsa, "varnish": ncsa, "squid": squid}
	// unserved is a line of ncsa with an error or no status. Its request may be anything, as a port scan's is.
	unserved = regexp.MustCompile(ncsaStart + quoted + ` (?:[045]\d\d|-) `)
	// oddProtocol ends a request that is served though it breaks the rules: nginx allows spaces after the protocol, and Varnish lower case.
	oddProtocol = regexp.MustCompile(` (?i:HTTP)/[\d.]+ *$`)
	// labelledDash ends a line whose format says that the dash is a cache status.
	labelledDash = regexp.MustCompile(`^ (?i:\w*cache(?:_?status)?|u?cs)="?-"?$`)
	// jsonAliases are nginx's and other usual names for some fields, in order of preference.
	jsonAliases = map[string][]string{
		"url":    {"request_uri", "url", "uri"},
		"host":   {"host", "http_host"},
		"method": {"method", "request_method"},
		"bytes":  {"bytes", "body_bytes_sent", "bytes_sent"},
		"cache":  {"cache", "upstream_cache_status", "cache_status"},
	}
)

// The positions in a parser's fields. Counters that are not Measures follow.
const (
	keyField = iota
	urlField
	hostField
	methodField
	statusField
	bytesField
	cacheField
)

// A parser applies Rules. It is not safe for concurrent use.
type parser struct {
	Rules
	pattern *regexp.Regexp // nil for JSON
	names   []string       // of the fields
	isNCSA  bool
	isSquid bool
	// statusAt says where the lines so far have had a cache status.
	statusAt places
	// hostInDoubt means that the last line does not show where its host ends.
	hostInDoubt bool
	// joined means that another record seems to start within the last line.
	joined bool
	// fields, given and values are those of the last line. A field that is given may be empty.
	fields []string
	given  []bool
	values []uint64
}

// Check says what is wrong with the rules, or returns nil.
func (r Rules) Check() error {
	_, err := r.compile()
	return err
}

func (r Rules) compile() (*parser, error) {
	if n := len(r.Counters); n == 0 || n > item.MaxCounters {
		return nil, fmt.Errorf("name 1 to %d counters, not %d", item.MaxCounters, n)
	}
	p := &parser{Rules: r, names: []string{"key", "url", "host", "method", "status", "bytes", "cache"}, values: make([]uint64, len(r.Counters))}
	var needed []string
	for _, counter := range r.Counters {
		if !slices.Contains(Measures, counter) {
			p.names = append(p.names, counter)
			needed = append(needed, counter)
		} else if strings.HasPrefix(counter, "bytes") {
			needed = append(needed, "bytes")
		}
	}
	p.fields, p.given = make([]string, len(p.names)), make([]bool, len(p.names))
	pattern := r.Pattern
	if pattern == "" {
		if !slices.Contains(Formats, r.Format) {
			return nil, fmt.Errorf("the format must be one of %s, not %q", strings.Join(Formats, ", "), r.Format)
		}
		pattern = patterns[r.Format]
		if pattern == "" {
			return p, nil
		}
		p.isNCSA, p.isSquid = pattern == ncsa, pattern == squid
		if p.isNCSA && r.Lenient {
			pattern = lenientNCSA
		}
	}
	var err error
	p.pattern, err = regexp.Compile(pattern)
	if err != nil {
		return nil, err
	}
	if p.pattern.SubexpIndex("key") < 0 && p.pattern.SubexpIndex("url") < 0 {
		return nil, errors.New("the pattern needs a group (?P<url>...), or (?P<key>...) for keys that are not URLs")
	}
	for _, name := range needed {
		if p.pattern.SubexpIndex(name) < 0 {
			return nil, fmt.Errorf("nothing in a line gives %q: give a pattern with a group (?P<%[1]s>...), or count only %s",
				name, strings.Join(Measures, ", "))
		}
	}
	return p, nil
}

// lineCounts says what became of the lines of one batch.
type lineCounts struct {
	counted, ignored, bad int
	// unfit is how many of the last lines do not fit the format at all, which with one of the Formats no web client can bring about.
	// spell means that there have been mostBadInARow of those.
	unfit int
	spell bool
	// skippedRequest means that some bad line may have been a request.
	skippedRequest bool
	// cut are those of the bad lines that were requests for some object, which the server did not name in full or whose sum was too large.
	// A line that may hide another record adds to it too, and is one of joined.
	cut, joined int
	// hostInDoubt means that some counted line may be of another object than its key says.
	hostInDoubt bool
	statusAt    places // after the last line
	// uncounted are the counters that some counted line says nothing of.
	uncounted []string
	firstBad  []byte
	whyBad    error
}

// batch turns a chunk into increments. The same chunk always gives the same batch.
//
// The batch names only the counters that its lines say something of. If only some lines do, that counter is marked as partial.
func (p *parser) batch(c chunk) (*client.Batch, lineCounts) {
	batch, t, skip := client.NewBatch(p.Counters...), lineCounts{unfit: c.unfit}, c.midLine
	silent := make([]int, len(p.Counters)) // for each counter, the lines that say nothing of it
	p.statusAt = c.statusAt
	for line := range p.lines(c.data) {
		whole := line[len(line)-1] == '\n'
		// A writer that does not append leaves a run of zeros after a truncation.
		line = bytes.TrimRight(bytes.TrimLeft(line, "\x00"), "\r\n")
		if skip || len(line) == 0 {
			skip = false
			continue
		}
		err := errLongLine
		if whole {
			err = p.add(batch, line)
		}
		if whole && p.joined {
			t.cut, t.joined = t.cut+1, t.joined+1
		}
		if errors.Is(err, errUnfit) {
			t.unfit++
		}
		t.spell = t.spell || t.unfit >= mostBadInARow
		if !errors.Is(err, errUnfit) && !errors.Is(err, errUnserved) {
			t.unfit = 0
		}
		switch {
		case errors.Is(err, errNoObject):
			t.ignored++
		case err != nil:
			t.bad++
			if errors.Is(err, errCutURL) {
				t.cut++
			} else if errors.Is(err, client.ErrSumTooLarge) {
				t.cut++
				batch.MarkKeysLeftOut()
			} else if p.mayBeRequest(line, err) {
				t.skippedRequest = true
			}
			if t.bad == 1 {
				t.firstBad, t.whyBad = line, err
			}
		default:
			t.counted++
			t.hostInDoubt = t.hostInDoubt || p.hostInDoubt
			for i, counter := range p.Counters {
				if !p.tells(counter) {
					silent[i]++
				}
			}
		}
	}
	var told []string
	for i, counter := range p.Counters {
		if silent[i] > 0 {
			t.uncounted = append(t.uncounted, counter)
		}
		if silent[i] < t.counted {
			told = append(told, counter)
		}
	}
	t.statusAt = p.statusAt
	if t.cut > 0 {
		batch.MarkPartial(p.Counters...)
	} else {
		batch.MarkPartial(t.uncounted...)
	}
	batch.AllowOverflow() // web clients choose the keys, and must not be able to hold up the log
	// A batch needs a column, so one that tells nothing keeps its zeros.
	if 0 < len(told) && len(told) < len(p.Counters) {
		batch = batch.Only(told...)
	}
	return batch, t
}

var errLongLine, errUnfit = errors.New("the line is too long"), errors.New("the line does not fit the format")

// serverMessage starts a line that is about no request that was served: a remark, a message of nginx, Squid or Varnish, or one of a container's script.
var serverMessage = regexp.MustCompile(`^(?:#|\d{4}/\d\d/\d\d \d\d:\d\d:\d\d(?: \[[a-z]+\] |[.\d]*(?: kid\d+)?\| )|(?:nginx|Debug|Info|Warning|Error|[\w./-]+\.(?:env)?sh): )`)

// mayBeRequest reports whether the last line, which could not be counted, may have been a request. Every URL has a slash, but a key need not.
func (p *parser) mayBeRequest(line []byte, why error) bool {
	switch {
	case errors.Is(why, errNoKey), errors.Is(why, errNoScheme):
		_, err := strconv.Atoi(p.fields[statusField]) // a line with the status of an error does not get this far
		return err == nil
	case errors.Is(why, errUnfit):
		return !serverMessage.Match(line) && (bytes.IndexByte(line, '/') >= 0 || p.pattern != nil && p.pattern.SubexpIndex("key") >= 0)
	}
	return true
}

// errNoKey is a line of JSON with no field for a key, as a server's own messages are.
var errNoKey = fmt.Errorf("%w: it has no key and no URL", errUnfit)

// errUnserved is a line that fits only as far as its status.
var errUnserved = fmt.Errorf("%w", errNoObject)

// tells reports whether the last line has the fields that a counter is worked out from.
func (p *parser) tells(counter string) bool {
	switch counter {
	case "hits", "misses":
		return p.given[cacheField]
	case "bytes":
		return p.given[bytesField]
	case "bytes_saved", "bytes_missed":
		return p.given[cacheField] && p.given[bytesField]
	case "requests":
		return true
	}
	return !p.Wary || p.given[slices.Index(p.names, counter)]
}

func (p *parser) add(batch *client.Batch, line []byte) error {
	if err := p.split(line); err != nil {
		return err
	}
	key, err := p.key()
	if err != nil {
		return err
	} else if !p.given[keyField] && !p.given[urlField] {
		return errNoKey
	}
	size, err := p.number(bytesField)
	if err != nil {
		return err
	}
	var hit, miss uint64
	switch status := p.fields[cacheField]; {
	case hasWord(status, hitWords):
		hit = 1
	case p.given[cacheField] && (p.Lenient || hasWord(status, missWords)):
		miss = 1
	default:
		p.given[cacheField] = false // a status that is not understood says nothing
	}
	measured := [...]uint64{1, hit, miss, size, hit * size, miss * size} // in the order of Measures
	for i, counter := range p.Counters {
		if m := slices.Index(Measures, counter); m >= 0 {
			p.values[i] = measured[m]
		} else {
			p.values[i], err = p.number(slices.Index(p.names, counter))
			if err != nil {
				return err
			}
		}
	}
	if p.Shortens {
		key = shorten(key)
	}
	return batch.Add(key, p.values...)
}

func (p *parser) split(line []byte) error {
	if p.pattern == nil {
		return p.splitJSON(line)
	}
	return p.splitPattern(line)
}

// pathOf returns a line's key without its query, or "" if it has none.
func (p *parser) pathOf(line []byte) string {
	if p.split(bytes.TrimRight(line, "\r\n")) != nil {
		return ""
	}
	key, _ := p.key()
	key, _, _ = strings.Cut(key, "?")
	return key
}

func (p *parser) splitPattern(line []byte) error {
	at := p.pattern.FindSubmatchIndex(line)
	p.joined = p.isNCSA && p.Careful && hasSecondRecord(line)
	if p.joined {
		return errJoinedRecords
	} else if at == nil && p.isSquid && p.Attentive && len(line) == squidRecordBytes {
		return p.splitCutRecord(line)
	} else if at == nil && p.isNCSA && unserved.Match(line) {
		return errUnserved
	} else if at == nil {
		return errUnfit
	}
	clear(p.fields)
	clear(p.given)
	for group, name := range p.pattern.SubexpNames() {
		if i := slices.Index(p.names, name); i >= 0 && at[2*group] >= 0 && !p.given[i] {
			p.fields[i], p.given[i] = string(line[at[2*group]:at[2*group+1]]), true
		}
	}
	if !p.given[keyField] && !p.given[urlField] {
		return errNoObject // the pattern passes over such lines on purpose
	}
	if p.isSquid && p.Wary {
		return p.checkJoined(line, at[1])
	}
	if !p.isNCSA || p.Lenient {
		return nil
	}
	if p.Attentive {
		// nginx takes any number of spaces around a target. It logs a dash for the protocol of an HTTP/0.9 request.
		url := p.fields[urlField]
		if line[at[2*p.pattern.SubexpIndex("url")+1]] == '"' {
			url = strings.TrimSuffix(url, " -")
			if p.Careful {
				url = oddProtocol.ReplaceAllString(url, "")
			}
		}
		p.fields[urlField] = strings.Trim(url, " ")
	}
	p.checkDash(line[at[2*p.pattern.SubexpIndex("bytes")+1]:])
	return p.splitVarnishURL(line)
}

// places is a set of positions in a line, counted in fields after the size.
type places uint32

// checkDash decides whether a dash at the end of a line is its cache status. nginx writes a dash for any variable that
// has no value. So it is a status only if it is labelled as one, or the last line with a value in its place had a status there.
func (p *parser) checkDash(afterSize []byte) {
	var fields, last int
	for i, inQuotes := 0, false; i < len(afterSize); i++ {
		switch b := afterSize[i]; {
		case b == '\\':
			i++
		case b == '"':
			inQuotes = !inQuotes
		case b == ' ' && !inQuotes:
			fields, last = fields+1, i
		}
	}
	place := places(1) << fields
	switch {
	case !p.given[cacheField]:
		p.statusAt &^= place
	case p.fields[cacheField] != "-":
		p.statusAt |= place
	case p.statusAt&place == 0:
		p.given[cacheField] = labelledDash.Match(afterSize[last:])
	}
}

func (p *parser) splitJSON(line []byte) error {
	var object map[string]json.RawMessage
	if err := json.Unmarshal(line, &object); err != nil {
		return fmt.Errorf("%w: %w", errUnfit, err)
	}
	for i, name := range p.names {
		raw := object[name]
		for _, alias := range jsonAliases[name] {
			raw = object[alias]
			if raw != nil {
				break
			}
		}
		if p.Attentive {
			raw = escapeInvalid(raw)
		}
		p.fields[i], p.given[i] = "", raw != nil
		if json.Unmarshal(raw, &p.fields[i]) != nil {
			p.fields[i] = string(raw)
		}
	}
	return nil
}

// escapeInvalid percent-encodes the bytes that are not UTF-8. nginx logs them as they came, and json.Unmarshal would make them all alike.
func escapeInvalid(text []byte) []byte {
	if utf8.Valid(text) {
		return text
	}
	var out []byte
	for len(text) > 0 {
		r, size := utf8.DecodeRune(text)
		if r == utf8.RuneError && size == 1 {
			out = fmt.Appendf(out, "%%%02X", text[0])
		} else {
			out = append(out, text[:size]...)
		}
		text = text[size:]
	}
	return out
}

// number reads a field that servers leave empty, or write as a dash, when it is 0.
func (p *parser) number(field int) (uint64, error) {
	text := p.fields[field]
	if text == "" || text == "-" {
		return 0, nil
	}
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil || n > maxLineValue {
		return 0, fmt.Errorf("%s must be a whole number up to 2^40", p.names[field])
	}
	return n, nil
}

var (
	// hitWords mean that the body came from the cache. A revalidated object is a hit: only its headers crossed
	// the link. The last two are from Squid's TCP_REFRESH_UNMODIFIED and TCP_REFRESH_FAIL_OLD.
	hitWords = []string{"HIT", "STALE", "UPDATING", "REVALIDATED", "UNMODIFIED", "OLD"}
	// missWords mean that it did not, unless the status has one of hitWords too. The last two are all of Squid's other statuses.
	missWords = []string{"", "-", "MISS", "EXPIRED", "BYPASS", "PASS", "PIPE", "SYNTH", "HITMISS", "HITPASS", "TCP", "NONE"}
)

// hasWord reports whether a cache status has one of some words between its underscores.
func hasWord(status string, words []string) bool {
	for word := range strings.SplitSeq(strings.ToUpper(status), "_") {
		if slices.Contains(words, word) {
			return true
		}
	}
	return false
}
