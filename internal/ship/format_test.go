package ship

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

const combined = `192.0.2.1 - jo ann [04/Jan/2027:13:00:02 +0000] "GET /a.png?v=1 HTTP/1.1" 200 512 "http://example.com/" "Mozilla/5.0 (X11; Linux x86_64)"`

func TestFormats(t *testing.T) {
	const hit, miss, unknown, bad = "/a.png?v=1 [1 512 0]", "/a.png?v=1 [1 0 512]", "/a.png?v=1 [1 ? ?]", "bad"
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
		{"nginx", combined + ` "HIT" -`, unknown},
		{"nginx", combined + ` hit MISS`, miss},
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
		{"squid", `1799067602.123 0 192.0.2.1 NONE_NONE/200 512 GET /a.png?v=1 - HIER_NONE/- -`, miss},
		{"squid", `1799067602.123 0 192.0.2.1 TCP_REDIRECT/302 512 GET /a.png?v=1 - HIER_NONE/- -`, miss},
		{"json", `{"key":"/a\tb","bytes":512}`, bad},
		{"json", `{"key":"/a","bytes":-1}`, bad},
		{"json", `{"bytes":1}`, bad},
		{"json", `[`, bad},
		{"json", `{"host":"Shop.Example","request_uri":"/a","bytes":1,"status":200}`, "shop.example/a [1 ? ?]"},
		{"json", `{"key":"http://Shop/as it is","bytes":1}`, "http://Shop/as it is [1 ? ?]"},
		{"json", `{"key":"/a.png?v=1","cache":"HIT"}`, unknown},
		{"json", `{"url":"/a","bytes":1,"status":"502"}`, "ignored"},
		{"nginx", strings.Replace(combined, " 200 ", " 404 ", 1), "ignored"},
		{"nginx", `::1 - - [04/Jan/2027:13:00:02 +0000] "OPTIONS * HTTP/1.1" 200 0 "-" "-" -`, "ignored"},
		{"squid", `1799067602.123 9 192.0.2.1 TCP_TUNNEL/200 512 CONNECT shop.example:443 - HIER_DIRECT/192.0.2.2 -`, "ignored"},
		{"squid", `1799067602.123 0 192.0.2.1 NONE_NONE/000 0 - error:transaction-end-before-headers - HIER_NONE/- -`, "ignored"},
		{"squid", `1799067602.123 0 192.0.2.1 TCP_MISS/200 512 GET cache_object://localhost/info - HIER_NONE/- -`, "ignored"},
	} {
		if got := parse(t, Rules{Format: c.format, Counters: []string{"requests", "bytes_saved", "bytes_missed"}}, c.line); got != c.want {
			t.Errorf("%s line %s\ngave %s, want %s", c.format, c.line, got, c.want)
		}
	}
	own := Rules{Pattern: `(?P<cache>\w+) (?P<key>\S+) (?P<millis>\d+)`, Counters: []string{"millis", "hits", "misses"}}
	if got := parse(t, own, "hit /a 17"); got != "/a [17 1 0]" {
		t.Errorf("a counter from a group gave %s", got)
	}
}

func TestObjectKeys(t *testing.T) {
	for target, want := range map[string]string{
		"/a":                                   "default/a",
		"http:///a":                            "default/a",
		"HTTPS://jo:pw@Shop.Example.:8443/A?B": "shop.example/A?B",
		"http://[::1]:80":                      "[::1]/",
		"http://[::1]?a=/":                     "[::1]/?a=/",
		`http://h/\xC3\xa9%c3%A9é`:             "h/%C3%A9%C3%A9%C3%A9",
		`http://h/\x22\"%22\\\x5C%5c`:          "h/%22%22%22%5C%5C%5C",
		"http://h/%7e%41%5B%27":                "h/~A['",
		"http://h/a%2fb/%3F%25%41%zz%":         "h/a%2Fb/%3F%25A%zz%",
		"shop.example:443":                     "",
		"error:invalid-request":                "",
	} {
		if got := objectKey(target, "default"); got != want {
			t.Errorf("%s has the key %q, want %q", target, got, want)
		}
	}
}

// parse returns what a line gives now, followed by anything else that it gives in a replay of an earlier build's batch.
func parse(t *testing.T, rules Rules, line string) string {
	earlier := parseBy(t, rules, line)
	rules.Shortens = true
	return strings.Join(slices.Compact([]string{parseBy(t, rules.current(), line), parseBy(t, rules, line), earlier}), ", once ")
}

func parseBy(t *testing.T, rules Rules, line string) string {
	p, err := rules.compile()
	if err != nil {
		t.Fatal(err)
	}
	if err := p.add(client.NewBatch(rules.Counters...), []byte(line)); errors.Is(err, errNoObject) {
		return "ignored"
	} else if err != nil {
		return "bad"
	}
	key, _ := p.key()
	var values []any
	for i, counter := range p.Counters {
		if p.tells(counter) || p.values[i] != 0 {
			values = append(values, p.values[i])
		} else {
			values = append(values, "?")
		}
	}
	return fmt.Sprint(key, " ", values)
}

func TestRulesThatCannotWork(t *testing.T) {
	for want, rules := range map[string]Rules{
		"one of nginx":   {Format: "apache", Counters: []string{"requests"}},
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

func BenchmarkParse(b *testing.B) {
	for format, line := range map[string]string{
		"nginx": combined + " HIT",
		"squid": `1799067602.123      4 192.0.2.1 TCP_MEM_HIT/200 512 GET http://example.com/a.png - HIER_NONE/- image/png`,
		"json":  `{"time":"2027-01-04T13:00:02Z","request_uri":"/a.png?v=1","status":200,"body_bytes_sent":512,"upstream_cache_status":"HIT"}`,
	} {
		b.Run(format, func(b *testing.B) {
			p, _ := Rules{Format: format, Counters: []string{"requests", "bytes_saved"}}.compile()
			batch, line := client.NewBatch(p.Counters...), []byte(line)
			for b.Loop() {
				if err := p.add(batch, line); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestABatchNamesOnlyWhatItsLinesCounted(t *testing.T) {
	all := []string{"requests", "bytes_saved", "misses"}
	for _, c := range []struct {
		counters, endings []string
		body, partial     string
	}{
		{all, []string{" HIT", " MISS", " -"}, "key requests bytes_saved misses /a.png?v=1 3 512 2", ""},
		{all, []string{"", ` "-"`}, "key requests /a.png?v=1 2", "bytes_saved,misses"},
		{all, []string{"", " HIT", " MISS"}, "key requests bytes_saved misses /a.png?v=1 3 512 1", "bytes_saved,misses"},
		{[]string{"misses"}, []string{""}, "key misses /a.png?v=1 0", "misses"},
	} {
		w := newWorld(t)
		w.config.Rules = Rules{Format: "nginx", Counters: c.counters}
		for _, ending := range c.endings {
			w.write(combined + ending + "\n")
		}
		for _, when := range []string{"at first", "in a replay"} {
			w.must(w.poll())
			i := slices.IndexFunc(w.applied, func(a applied) bool { return strings.Contains(a.body, "/a.png") })
			if got := w.applied[i]; strings.Join(strings.Fields(got.body), " ") != c.body || got.partial != c.partial {
				t.Errorf("%s, lines that end in %q gave %+v", when, c.endings, got)
			}
			w.restore(0)
		}
	}
}
