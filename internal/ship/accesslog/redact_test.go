package accesslog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var dropsOfToken = []Rules{{DropParams: []string{"tok*"}}, {KeepParams: []string{"v"}}, {DropQuery: true}}

func redacted(t *testing.T, rules Rules, log string) string {
	text := []byte(log)
	newParser(t, rules).Redact(text)
	return string(text)
}

// countsOf returns what each line of a log counts, and whether it is marked.
func countsOf(t *testing.T, rules Rules, log string, isRedacted bool) (counts []string, marked []bool) {
	p := newParser(t, rules)
	p.Redacted = isRedacted
	for r := range p.Records([]byte(log)) {
		counts = append(counts, fmt.Sprint(r.Kind, r.Key, r.Values, r.Ended.Unix(), r.Cause))
		marked = append(marked, r.Kind == Unreadable || slices.Contains(r.Unknown, "requests"))
	}
	return counts, marked
}

func TestRedactionTakesATokenFromAnyFieldAndChangesNoCount(t *testing.T) {
	for _, c := range []struct{ format, line string }{
		{"", stockLine(" /a", " /a?v=1,2&token=secret,secret:secret")},
		{"", stockLine(" /a", " /a?tok%65n=secret\\x22secret&v=1")},
		{"", stockLine(`10 "-"`, `10 "http://shop.example/b?token=secret;secret"`)},
		{"", stockLine(" /a", " /a&token=path?token=secret")},
		{"", `1796900000.123 5 192.0.2.1 TCP_HIT/200 10 GET http://shop.example/a?v=http://b/?c&token=secret - HIER_NONE/- -`},
		{"", `{"url":"\/a?v=1\u0026token=secret\/secret==","status":200}`},
		{"", `{"path":"/a","args":"token=secret==","status":200}`},
		{"", `{"path":"/a","args":"next=/b&token=secret","status":200}`},
		{"", `{"path":"/a","args":"debug&a[]=1&token=secret","status":200}`},
		{"", `{"log":"192.0.2.1 - - ` + recordTime + ` \"GET /a?v=1\u0026token=secret HTTP/1.1\" 200 10\n"}`},
		{"", `uri=/a args=token=secret status=200 host=shop cache=HIT`},
		{"", `uri=/a args=v=1&token=secret status=200 host=shop cache=HIT`},
		{"", "uri:/a\targs:token=secret\tstatus:200"},
		{`$uri $args $status`, `/a token=secret&v=1 200`},
		{`$host|$request_uri|$status|$http_referer|$http_user_agent`, `shop|/a?v=1&token=secret|200|/b?token=secret|a HTTP/1.1`},
		{`$request_uri,$status,$upstream_cache_status`, `/a?token=secret,200,HIT`},
	} {
		for _, rules := range dropsOfToken {
			if c.format != "" {
				rules.LogFormats = []string{c.format}
			}
			text := redacted(t, rules, c.line)
			want, marked := countsOf(t, rules, c.line, false)
			if got, _ := countsOf(t, rules, text, true); strings.Contains(text, "secret") || !slices.Equal(got, want) || marked[0] {
				t.Errorf("by %+v, %q counts %v and not %v", rules, text, got, want)
			}
		}
	}
}

func TestRedactionChangesNoCountInAKnownLayout(t *testing.T) {
	roles := Rules{DropParams: strings.Fields("host status time method uri url cache bytes size")}
	for _, layout := range layouts(t, "readable.txt") {
		log, _, _ := writeLog(layout)
		for _, rules := range append(dropsOfToken, roles) {
			want, _ := countsOf(t, rules, log, false)
			if got, _ := countsOf(t, rules, redacted(t, rules, log), true); !slices.Equal(got, want) {
				t.Errorf("by %+v, %s counts %.300v and not %.300v", rules, layout, fmt.Sprint(got), fmt.Sprint(want))
			}
		}
	}
}

func TestARedactedLineCountsAsItWouldHaveOrIsMarked(t *testing.T) {
	forms := []struct {
		Rules
		line string
	}{
		{Rules{}, stockLine(" /a", " /PATH?QUERY")},
		{Rules{}, `{"path":"/PATH","args":"QUERY","status":200}`},
		{Rules{}, `{"key":"PATH?QUERY"}`},
		{Rules{}, `uri=/PATH args=QUERY status=200`},
		{Rules{Fields: []string{"query=x", "host=token"}}, `uri=/PATH x=QUERY status=200 token=intranet`},
		{Rules{LogFormats: []string{`$uri $args $status`}}, `/PATH QUERY 200`},
		{Rules{LogFormats: []string{`$host|$request_uri|$status`}}, `shop|/PATH?QUERY|200`},
		{Rules{Pattern: `^(?P<url>[\w/?&=]+)`}, `/PATH?QUERY`},
	}
	pieces := []string{"v", "v=", "token", "token=", "=", "&", "&", "?", "a", "1", "/", ",", ":", "%76=", "args="}
	all := append(dropsOfToken, Rules{}, Rules{KeepParams: []string{"a", "token"}}, Rules{DropParams: []string{"v"}})
	r := rand.New(rand.NewPCG(1, 2))
	text := func(most int) (s string) {
		for range r.IntN(most) {
			s += pieces[r.IntN(len(pieces))]
		}
		return s
	}
	for range 10_000 {
		form := forms[r.IntN(len(forms))]
		under := func(params Rules) Rules {
			rules := form.Rules
			rules.DropParams, rules.KeepParams, rules.DropQuery, rules.Counters = params.DropParams, params.KeepParams, params.DropQuery, []string{"requests"}
			return rules
		}
		line := strings.NewReplacer("PATH", text(3), "QUERY", text(9)).Replace(form.line)
		then, now := under(all[r.IntN(len(all))]), under(all[r.IntN(len(all))])
		stored := redacted(t, then, line)
		want, _ := countsOf(t, now, line, false)
		if got, marked := countsOf(t, now, stored, true); !slices.Equal(got, want) && !marked[0] {
			t.Fatalf("%q was stored as %q, and by %+v counts %v and not %v", line, stored, now, got, want)
		}
	}
}

// The rest is how those releases wrote the lines.

// These are how some programs write the two signs in JSON.
const jsonAmpersand, jsonEquals = `\u0026`, `\u003d`

// mayPartFields has the bytes that a query can have, but that a format may also put between fields.
var mayPartFields = newByteSet(",;:|'#^`()[]{}<>")

// Redact overwrites, in place, the value of each parameter that the rules drop.
func (p *Parser) Redact(lines []byte) {
	if !p.rules.SettlesQueries() {
		return
	}
	for from := 0; from < len(lines); from++ {
		end := from
		for end < len(lines) && lines[end] > ' ' && lines[end] != '"' && !endsWord(lines[end:]) {
			end++
		}
		word, rest := lines[from:end], lines[end:]
		if bytes.ContainsAny(word, "?=") {
			isQuoted := from > 0 && lines[from-1] == '"' && bytes.HasPrefix(bytes.TrimPrefix(rest, []byte{'\\'}), []byte{'"'})
			p.redactWord(word, isQuoted, (isQuoted || bytes.HasPrefix(rest, []byte(" HTTP/"))) && isTarget(string(word)))
		}
		from = end
		if from+1 < len(lines) && lines[from] == '\\' {
			from++
		}
	}
}

// endsWord reports whether text starts with the escape of a quotation mark, a blank or a backslash.
func endsWord(text []byte) bool {
	return text[0] == '\\' && (len(text) == 1 || strings.IndexByte(`"nrt\`, text[1]) >= 0)
}

// redactWord is for text with no blank or quotation mark. Unless it isURL, it may be several fields.
func (p *Parser) redactWord(word []byte, isQuoted, isURL bool) {
	inQuery, isLabelled, mayRestart := false, isQuoted, true
	for at := 0; at < len(word); {
		// A piece ends at the next byte that can start a parameter or a field.
		end := at
		for end < len(word) && ampersandAt(word[end:]) == 0 && (word[end] != '?' || !mayRestart) && (isURL || !mayPartFields[word[end]]) {
			end++
		}
		piece := word[at:end]
		if inQuery && (word[at-1] == '?' || word[at-1] == '&' || bytes.HasSuffix(word[:at], []byte(jsonAmpersand))) {
			p.redactParameter(piece)
		} else if !isURL && p.redactField(piece, isLabelled, ampersandAt(word[end:]) > 0) {
			inQuery = true
		}
		if end == len(word) {
			return
		}
		switch word[end] {
		case '?':
			inQuery, mayRestart = true, false
		case ',', ';', '|':
			mayRestart = true
		}
		isLabelled, at = word[end] == ':', end+max(1, ampersandAt(word[end:]))
	}
}

// ampersandAt returns the length of an ampersand that starts a text, or 0.
func ampersandAt(text []byte) int {
	if len(text) > 0 && text[0] == '&' {
		return 1
	} else if bytes.HasPrefix(text, []byte(jsonAmpersand)) {
		return len(jsonAmpersand)
	}
	return 0
}

// redactField is for text that follows no question mark, and reports whether it starts a query in a
// field of its own. A lone NAME=VALUE may as well be a labelled field, so it stays if it could have
// a role. Where the rules do not name it, it also stays unless it has a label or quotation marks.
func (p *Parser) redactField(text []byte, isLabelled, goesOn bool) (isQuery bool) {
	label, value, ok := strings.Cut(string(text), "=")
	if !ok || strings.HasPrefix(label, "/") {
		return goesOn && !isTarget(label) // a path may have an ampersand
	}
	isNamed, m := matchesParam(p.rules.DropParams, label), p.meaningOf(label)
	hasRole := m.role != noRole && !isLabelled || m.counter > 0
	switch {
	case hasRole && isTarget(value):
		return false
	case !isNamed && !isLabelled && (m.role == queryRole || strings.Contains(strings.TrimRight(value, "="), "=")):
		return p.redactField(text[len(label)+1:], true, goesOn)
	case goesOn:
	case hasRole, !isNamed && !isLabelled:
		return false
	case isDecimal(value), isTarget(value), isCacheWord(value), isTime(field{text: value}), isDomain(value) && value == strings.ToLower(value):
		return false
	}
	p.redactParameter(text)
	return true
}

// redactParameter overwrites a parameter's value if the rules drop it. Escapes stay, for their readers.
func (p *Parser) redactParameter(parameter []byte) {
	name, value, hasValue := bytes.Cut(parameter, []byte{'='})
	if at := bytes.Index(name, []byte(jsonEquals)); at >= 0 {
		name, value, hasValue = name[:at], parameter[at+len(jsonEquals):], true
	}
	if !hasValue && p.rules.DropQuery {
		value = name
	} else if !p.rules.DropQuery && !p.rules.dropsParam(respell(string(name))) {
		return
	}
	for i := 0; i < len(value); i++ {
		switch {
		case value[i] != '\\':
			value[i] = filler
		case bytes.HasPrefix(value[i:], []byte(`\x`)):
			i += len("xFF")
		case bytes.HasPrefix(value[i:], []byte(`\u`)):
			i += len("uFFFF")
		default:
			i++
		}
	}
}
