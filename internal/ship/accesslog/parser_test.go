package accesslog

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
)

// A tally is what a log adds up to.
type tally struct {
	keys        map[string][6]uint64 // in the order of Measures
	causes      []error
	unreadable  int
	bytesServed bool
	// waits is why a shipper would count none of it yet, or nil.
	waits error
}

func newParser(t testing.TB, rules Rules) *Parser {
	t.Helper()
	if rules.Counters == nil {
		rules.Counters = Measures
	}
	p, err := NewParser(rules)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func countAll(t testing.TB, rules Rules, log string) tally {
	t.Helper()
	return countWith(newParser(t, rules), log)
}

func countWith(parser *Parser, log string) tally {
	sum := tally{keys: map[string][6]uint64{}}
	for r := range parser.Records([]byte(log)) {
		if r.Kind == Traffic {
			values := sum.keys[r.Key]
			for i, n := range r.Values {
				values[i] += n
			}
			sum.keys[r.Key] = values
		} else if r.Kind == Unreadable {
			sum.unreadable++
		}
		if r.Cause != nil {
			sum.causes = append(sum.causes, r.Cause)
		}
		sum.bytesServed = sum.bytesServed || r.BytesServed
	}
	sum.waits = parser.Settle()
	return sum
}

func (t tally) total() (sum [6]uint64) {
	for _, values := range t.keys {
		for i, n := range values {
			sum[i] += n
		}
	}
	return sum
}

func (t tally) requests() map[string]uint64 {
	all := map[string]uint64{}
	for key, values := range t.keys {
		if values[requests] > 0 {
			all[key] = values[requests]
		}
	}
	return all
}

// parse returns "ignored", "bad", or the key and the increments of a log's last line. A question
// mark stands for a counter that it says nothing of.
func parse(t *testing.T, rules Rules, log string) (result string) {
	t.Helper()
	p := newParser(t, rules)
	for r := range p.Records([]byte(log)) {
		result = describe(r, p.rules.Counters)
	}
	return result
}

func describe(r Record, counters []string) string {
	if r.Kind != Traffic {
		return map[Kind]string{NoTraffic: "ignored", Unreadable: "bad"}[r.Kind]
	}
	var values []any
	for i, n := range r.Values {
		if n == 0 && slices.Contains(r.Unknown, counters[i]) {
			values = append(values, "?")
		} else {
			values = append(values, n)
		}
	}
	return fmt.Sprint(r.Key, " ", values)
}

// expect demands the requests of each key, and whether some line is unreadable, both with the
// format named and with it detected.
func expect(t *testing.T, format, log string, want map[string]uint64, unreadable bool) {
	t.Helper()
	for _, format := range []string{format, ""} {
		got := countAll(t, Rules{Format: format, Counters: []string{"requests"}}, log)
		if !maps.Equal(got.requests(), want) || got.unreadable > 0 != unreadable {
			t.Errorf("with the format %q, %.400q\ngave %v and %v, want %v", format, log, got.requests(), got.causes, want)
		}
	}
}

const combined = `192.0.2.1 - jo ann [04/Jan/2027:13:00:02 +0000] "GET /a.png?v=1 HTTP/1.1" 200 512 "http://example.com/" "Mozilla/5.0 (X11; Linux x86_64)"`

func TestFormats(t *testing.T) {
	const hit, miss, unknown, bad = "/a.png?v=1 [1 512 0]", "/a.png?v=1 [1 0 512]", "/a.png?v=1 [1 ? ?]", "bad"
	const own = "/a.png?v=1 [1 0 0]" // the cache made the reply itself
	for _, c := range []struct{ format, line, want string }{
		{"nginx", combined + ` HIT`, hit},
		{"nginx", combined + ` REVALIDATED`, hit},
		{"nginx", combined + ` "198.51.100.7, 192.0.2.9" rt=0.002 ua="a b" cache="STALE"`, hit},
		{"nginx", combined + ` EXPIRED`, miss},
		{"nginx", combined + ` -`, unknown}, // see TestADashIsAMissOnlyInThePlaceOfAStatus
		{"nginx", combined + ` "-" -`, unknown},
		{"nginx", combined + ` cache=-`, miss},
		{"nginx", combined + ` cache_control="-"`, unknown},
		{"nginx", combined + ` cache="-"`, miss},
		{"nginx", combined + ` "MISS"`, miss},
		{"nginx", combined + ` 0.002`, unknown},
		{"nginx", combined + ` HIT -`, hit}, // $upstream_response_time after the status
		{"nginx", combined + ` cs=HIT 0.000 - -`, hit},
		{"nginx", combined + ` "HIT" -`, hit},
		{"nginx", combined + ` hit MISS`, unknown},
		{"nginx", combined, unknown},
		{"nginx", combined + ` "-"`, unknown},
		{"nginx", combined + ` "unknown"`, unknown},
		{"nginx", combined + ` https`, unknown},
		{"nginx", combined + ` rt=0.000 urt="-"`, unknown},
		{"nginx", combined[:len(combined)-9], bad},
		{"nginx", `::1 - - [04/Jan/2027:13:00:02 +0000] "GET /a.png?v=1 HTTP/2.0" 200 512 "-" "HIT"`, unknown},
		{"nginx", `::1 - - [04/Jan/2027:13:00:02 +0000] "GET /a b HTTP/1.1" 304 - HIT`, "/a%20b [1 0 0]"},
		{"nginx", `::1 - - [04/Jan/2027:13:00:02 +0000] "\x16\x03\x01" 400 157 "-" "-" -`, "ignored"},
		{"nginx", `::1 - - [04/Jan/2027:13:00:02 +0000] "" 400 0 "-" "-" -`, "ignored"},
		{"nginx", `::1 - - [04/Jan/2027:13:00:02 +0000] "\x16\x03\x01" 200 157 "-" "-" -`, bad},
		{"varnish", `::1 - - [04/Jan/2027:13:00:02 +0000] "FOO http://h/a HTTP/1.1" - - "-" "-" pipe`, "ignored"},
		{"varnish", `::1 - a\"b\nc] \"GET [04/Jan/2027:13:00:02 +0000] "GET http://h/a HTTP/1.1" 200 512 "-" "-" pass`, "h/a [1 0 512]"},
		{"varnish", `::1 - - [04/Jan/2027:13:00:02 +0000] "GET http://h/a HTTP/1.1" 200 512 "-" "x\" hit" pass`, "h/a [1 0 512]"},
		{"varnish", `::1 - - [04/Jan/2027:13:00:02 +0000] "GET http://h/a HTTP/1.1" 200 512 "-" "x" hit`, "h/a [1 512 0]"},
		{"squid", `1799067602.123      4 192.0.2.1 TCP_MEM_HIT/200 512 GET /a.png?v=1 - HIER_NONE/- image/png`, hit},
		{"squid", `1799067602.123    140 192.0.2.1 TCP_REFRESH_UNMODIFIED/200 512 GET /a.png?v=1 - HIER_DIRECT/192.0.2.2 -`, hit},
		{"squid", `1799067602.123 123456 192.0.2.1 TCP_REFRESH_MODIFIED/200 512 GET /a.png?v=1 - HIER_DIRECT/192.0.2.2 -`, miss},
		{"json", `{"uri":"/a.png","request_uri":"\/a.png?v=1","body_bytes_sent":"512","upstream_cache_status":"HIT"}`, hit},
		{"json", `{"key":"/a.png?v=1","bytes":512,"cache":null}`, miss},
		{"json", `{"key":"/a.png?v=1","bytes":512,"cache":""}`, miss},
		{"json", `{"key":"/a.png?v=1","bytes":512,"cache":"Miss"}`, miss},
		{"json", `{"key":"/a.png?v=1","bytes":512,"cache":true}`, unknown},
		{"json", `{"key":"/a.png?v=1","bytes":512,"cache":"RefreshHit"}`, unknown},
		{"json", `{"key":"/a.png?v=1","bytes":512,"cache":"MISS, HIT"}`, unknown},
		{"squid", `1799067602.123 0 192.0.2.1 NONE_NONE/200 512 GET /a.png?v=1 - HIER_NONE/- -`, own},
		{"squid", `1799067602.123 0 192.0.2.1 TCP_REDIRECT/302 512 GET /a.png?v=1 - HIER_NONE/- -`, own},
		{"squid", `1799067602.123 0 192.0.2.1 TCP_DENIED_REPLY/302 512 GET /a.png?v=1 - HIER_DIRECT/- -`, miss},
		{"squid", combined + ` TCP_DENIED:HIER_NONE`, own},
		{"json", `{"url":"/a.png?v=1","bytes":512,"cache":"TCP_DENIED"}`, own},
		{"varnish", combined + ` synth`, own},
		{"json", `{"key":"/a\tb","bytes":512}`, bad},
		{"json", `{"key":"/a","bytes":-1}`, bad},
		{"json", `{"bytes":1}`, bad},
		{"json", `[`, "ignored"},
		{"json", `{"url":`, bad},
		{"json", `{"host":"Shop.Example","request_uri":"/a","bytes":1,"status":200}`, "shop.example/a [1 ? ?]"},
		{"json", `{"key":"http://Shop/as it is","bytes":1}`, "http://Shop/as it is [1 ? ?]"},
		{"json", `{"key":"/a.png?v=1","cache":"HIT"}`, unknown},
		{"json", `{"url":"/a","bytes":1,"status":"502"}`, "ignored"},
		{"nginx", strings.Replace(combined, " 200 ", " 404 ", 1), "ignored"},
		{"nginx", strings.Replace(combined, " 200 ", " 009 ", 1), "ignored"},
		{"nginx", `::1 - - [04/Jan/2027:13:00:02 +0000] "OPTIONS * HTTP/1.1" 200 0 "-" "-" -`, "ignored"},
		{"squid", `1799067602.123 9 192.0.2.1 TCP_TUNNEL/200 512 CONNECT shop.example:443 - HIER_DIRECT/192.0.2.2 -`, "shop.example/ (tunnel) [1 0 512]"},
		{"squid", `1799067602.123 0 192.0.2.1 NONE_NONE/000 0 - error:transaction-end-before-headers - HIER_NONE/- -`, "ignored"},
		{"squid", `1799067602.123 0 192.0.2.1 TCP_MISS/200 512 GET cache_object://localhost/info - HIER_NONE/- -`, "ignored"},
	} {
		for _, format := range []string{c.format, ""} {
			if got := parse(t, Rules{Format: format, Counters: []string{"requests", "bytes_saved", "bytes_missed"}}, c.line); got != c.want {
				t.Errorf("%s line %s\ngave %s, want %s", format, c.line, got, c.want)
			}
		}
	}
	rules := Rules{Pattern: `(?P<cache>\w+) (?P<key>\S+) (?P<millis>\d+)`, Counters: []string{"millis", "hits", "misses"}}
	if got := parse(t, rules, "hit /a 17"); got != "/a [17 1 0]" {
		t.Errorf("a counter from a group gave %s", got)
	}
}

func TestRulesThatCannotWork(t *testing.T) {
	for want, rules := range map[string]Rules{
		"one of auto":    {Format: "apache", Counters: []string{"requests"}},
		"(?P<millis>":    {Format: "nginx", Counters: []string{"millis"}},
		"(?P<bytes>":     {Pattern: `(?P<key>.*)`, Counters: []string{"bytes_saved"}},
		"(?P<key>":       {Pattern: `.*`, Counters: []string{"requests"}},
		"missing":        {Pattern: `(`, Counters: []string{"requests"}},
		"1 to 8 counter": {Format: "json"},
	} {
		if err := rules.Check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: %v, want %q", rules, err, want)
		}
	}
}

func TestAServedLineThatGivesNoKeyIsUnreadable(t *testing.T) {
	for _, c := range []struct {
		format, line string
		unreadable   bool
	}{
		{"nginx", nginxLine("GET shop.example/hot HTTP/1.1"), true},
		{"json", `{"url":"shop.example:8080/hot","status":200}`, true},
		{"json", `{"thing":"/hot","status":200}`, true},
		{"json", `{"url":"shop.example/hot"}`, true},
		{"varnish", varnishLine("http://shop.local/hot", "shop"), true},
		// A web client can bring about the rest.
		{"json", `{"url":"abc","status":400}`, false},
		{"nginx", nginxLine("OPTIONS * HTTP/1.1"), false},
		{"nginx", nginxLine("GET ftp://shop/a HTTP/1.1"), false},
		{"varnish", varnishLine("http://shopabc", "shop"), false},
		{"varnish", varnishLine("http://shopftp://x/y", "shop"), false},
		{"varnish", sentLine("http://shopftp://x/y", "shop"), false},
		{"varnish", sentLine("http://shopa/b", "shop"), false},
	} {
		expect(t, c.format, c.line, nil, c.unreadable)
	}
}

func TestALineWithoutACountersFieldSaysNothingOfIt(t *testing.T) {
	for _, rules := range []Rules{{Format: "json"}, {Pattern: `"key":"(?P<key>[^"]+)"(?:,"length":(?P<length>\d+))?`}} {
		rules.Counters = []string{"requests", "length"}
		for line, want := range map[string]string{
			`{"key":"/a","length":0}`: "/a [1 0]", `{"key":"/a"}`: "/a [1 ?]", `{"key":"/a","length":7}`: "/a [1 7]",
		} {
			if got := parse(t, rules, line); got != want {
				t.Errorf("%s gave %s, want %s", line, got, want)
			}
		}
	}
}

// samples has an ordinary line of each format.
var samples = map[string]string{
	"nginx":           combined + " HIT",
	"nginx with host": record("nginx", 200, "/a.png?v=1", "Mozilla/5.0"),
	"varnish":         record("varnish", 200, "/a.png?v=1", "Mozilla/5.0"),
	"syslog":          "Jan 18 06:00:00 edge1 nginx: " + combined + " HIT",
	"squid":           `1799067602.123      4 192.0.2.1 TCP_MEM_HIT/200 512 GET http://example.com/a.png - HIER_NONE/- image/png`,
	"json":            `{"time":"2027-01-04T13:00:02Z","request_uri":"/a.png?v=1","status":200,"body_bytes_sent":512,"upstream_cache_status":"HIT"}`,
	"nginx spool":     nginxHit,
	"nginx module":    moduleLine(`nginx2 1799067602.123 "GET" "shop" "/a.png" 0 0 200 512 hit 512 cache=HIT`),
	"varnish spool":   varnishRequest(2, "req 1 rxreq", "-", "hit", 512),
	"squid spool":     squidHit,
}

// Any bytes at all may come before a line, as from a server that escapes nothing.
func FuzzALineCostsOnlyItself(f *testing.F) {
	for _, line := range samples {
		f.Add(strings.Replace(line, "/a.png", `/%00\x09"\`, 1))
	}
	f.Add("\x16\x03\x01\x00\r\n\x00")
	f.Add(`{"log":"{\"url\":[\"/a\"],\"status\":2e2}"}`)
	f.Fuzz(func(t *testing.T, text string) {
		end := 0
		for r := range newParser(t, Rules{}).Records([]byte(text)) {
			if r.Kind == Traffic && item.CheckKey([]byte(r.Key)) != nil || r.Kind == Unreadable && r.Cause == nil || r.End <= end || r.End > len(text) {
				t.Errorf("%+v", r)
			}
			end = r.End
		}
		for _, line := range samples {
			if got, want := parse(t, Rules{}, text+"\n"+line), parse(t, Rules{}, line); got != want {
				t.Errorf("the next line gave %s, want %s", got, want)
			}
		}
	})
}

func BenchmarkRecords(b *testing.B) {
	for _, name := range slices.Sorted(maps.Keys(samples)) {
		b.Run(name, func(b *testing.B) {
			p, line := newParser(b, Rules{}), []byte(samples[name])
			for b.Loop() {
				for r := range p.Records(line) {
					if r.Kind != Traffic || r.Cause != nil {
						b.Fatal(r.Cause)
					}
				}
			}
		})
	}
}
