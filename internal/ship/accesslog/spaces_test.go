package accesslog

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
)

// otherCounts is a Batch. Its rows are named "SPACE KEY", and it has none that is all zeros.
type otherCounts struct {
	rows             map[string][]uint64
	partial, unknown map[string]bool
	unreadable       []error
}

func (c *otherCounts) AddOf(of, key string, values ...uint64) error {
	if err := item.CheckKey([]byte(key)); err != nil || slices.Max(values) == 0 {
		return err
	}
	row := of + " " + key
	c.rows[row] = append(c.rows[row], make([]uint64, len(values)-len(c.rows[row]))...)
	for i, value := range values {
		c.rows[row][i] += value
	}
	return nil
}

func (c *otherCounts) MarkPartialOf(of string) { c.partial[of] = true }

func countOthers(t *testing.T, rules Rules, text string) *otherCounts {
	t.Helper()
	p, err := NewParser(rules)
	if err != nil {
		t.Fatal(err)
	}
	p.CountsOthers, p.CountsPersonal = true, true
	c := &otherCounts{rows: map[string][]uint64{}, partial: map[string]bool{}, unknown: map[string]bool{}}
	for r := range p.Records([]byte(text)) {
		if r.Kind == Unreadable {
			c.unreadable = append(c.unreadable, r.Cause)
		} else if r.Kind == Traffic {
			_ = c.AddOf("", r.Key, r.Values...) // the parser's keys are sound
			r.Others.AddTo(c, r.Values)
		}
		for _, counter := range r.Unknown {
			c.unknown[counter] = true
		}
	}
	return c
}

func TestWhichKeysALineHasInTheOtherSpaces(t *testing.T) {
	const front = `10.0.0.7 - - [10/Jan/2027:12:00:00 +0000] `
	for _, c := range []struct {
		rules      Rules
		line, want string
	}{
		{Rules{}, front + `"GET /a?x=1 HTTP/1.1" 502 5 "-" "Till \x22two\x22"`,
			`agent Till "two"|client 10.0.0.7/|status 502/a; lacks [origin type]`},
		{Rules{}, front + `"POST /search?x=1 HTTP/1.1" 200 5 "-" "-" host=h cache=HIT`, `agent (none)|client 10.0.0.7/h/|status 200/h/search (not GET); lacks [origin type]`},
		{Rules{}, front + `"POST /search?x=1 HTTP/1.1" 200 5 "-" "-" host=h cache=MISS`, `agent (none)|client 10.0.0.7/h/|status 200/h/; lacks [origin type]`},
		{Rules{}, `shop.example:443 ` + front + `"GET /a HTTP/1.1" 200 5 "-" "-" content_type="Image/PNG; q=1" upstream="10.1.1.1:80, unix:/run/a.sock"`,
			`agent (none)|client 10.0.0.7/shop.example/|origin unix:%2Frun%2Fa.sock/200/shop.example/|status 200/shop.example/|type image/png; lacks []`},
		{Rules{}, front + `"GET /a HTTP/1.1" 404 5 "-" "` + strings.Repeat("é", 99) + `aé\x00" host=h upstream=-`,
			`agent ` + strings.Repeat("é", 99) + "a\ufffd" + `|client 10.0.0.7/h/|status 404/h/a; lacks [type]`},
		{Rules{}, `1799582400.000 12 10.0.0.7 TCP_MISS/503 900 GET http://shop.example/a - HIER_DIRECT/10.1.1.1 text/html`,
			`client 10.0.0.7/shop.example/|origin 10.1.1.1/503/shop.example/a|status 503/shop.example/a|type text/html; lacks [agent]`},
		{Rules{}, `1799582400.000 12 10.0.0.7 TCP_TUNNEL/200 900 CONNECT bank.example:443 - HIER_DIRECT/10.1.1.1 -`,
			`client 10.0.0.7/bank.example/|origin 10.1.1.1/200/bank.example/|status 200/bank.example/|type (none); lacks [agent]`},
		{Rules{}, `{"request":{"remote_ip":"::1","host":"h","uri":"/a","headers":{"User-Agent":["curl/8"]}},"status":200,"size":5,"resp_headers":{"Content-Type":["text/css"]}}`,
			`agent curl/8|client ::1/h/|status 200/h/|type text/css; lacks [origin]`},
		{Rules{Fields: []string{"client=who", "agent="}}, `{"url":"/a","status":200,"remote_addr":"10.9.9.9","who":"[fe80::1]:5000","user_agent":"a"}`,
			`client fe80::1/|status 200/; lacks [agent origin type]`},
		{Rules{LogFormats: []string{`$remote_addr|$host|$request_uri|$status|$upstream_addr|$content_type|$sent_http_content_type|$http_user_agent`}},
			`10.0.0.7|h|/a|500|10.1.1.1:80|text/asked|text/sent|a b`,
			`agent a b|client 10.0.0.7/h/|origin 10.1.1.1:80/500/h/a|status 500/h/a|type text/sent; lacks []`},
		{Rules{Pattern: `^(?P<client>\S+) (?P<url>\S+)`}, `10.0.0.7:4000 /a`, `client 10.0.0.7/; lacks [agent origin status type]`},
	} {
		c.rules.Counters = []string{"requests", "errors_4xx", "errors_5xx"}
		counts := countOthers(t, c.rules, c.line)
		rows := slices.DeleteFunc(slices.Sorted(maps.Keys(counts.rows)), func(row string) bool { return row[0] == ' ' })
		if got := fmt.Sprint(strings.Join(rows, "|"), "; lacks ", slices.Sorted(maps.Keys(counts.partial))); got != c.want {
			t.Errorf("%s\n got %s %v\nwant %s", c.line, got, counts.unreadable, c.want)
		}
	}
}

func TestNoLineGivesPersonalKeysUnlessTheyAreTurnedOn(t *testing.T) {
	p, _ := NewParser(Rules{Counters: []string{"requests"}})
	p.CountsOthers = true
	c := &otherCounts{rows: map[string][]uint64{}, partial: map[string]bool{}}
	for r := range p.Records([]byte(`10.0.0.7 - - [10/Jan/2027:12:00:00 +0000] "GET /a HTTP/1.1" 200 5 "-" "Till"`)) {
		r.Others.AddTo(c, r.Values)
	}
	if got := fmt.Sprint(c.rows, c.partial); got != "map[status 200/:[1]] map[origin:true type:true]" {
		t.Errorf("got %s", got)
	}
}

func TestReasonsForMissesAndDecimals(t *testing.T) {
	const front = `10.0.0.7 - - [10/Jan/2027:12:00:00 +0000] "GET /a HTTP/1.1" 200 5 "-" "-" `
	for _, c := range []struct{ counters, fields, want string }{
		{"misses expired uncacheable", "cache=EXPIRED", "[1 1 0] []"},
		{"misses expired uncacheable", "cache=BYPASS", "[1 0 1] []"},
		{"misses expired uncacheable", "cache=MISS", "[1 0 0] [uncacheable]"},
		{"misses expired uncacheable", "cache=EXPIRED cacheable=0", "[1 0 1] []"},
		{"requests expired uncacheable", "cache=HIT", "[1 0 0] []"},
		{"requests expired uncacheable", "", "[1 0 0] [expired uncacheable]"},
		{"requests fetch_ms", `urt="0.081, 1.5 : -"`, "[1 1581] []"},
		{"requests fetch_ms", "fetch_ms=12", "[1 12] []"},
		{"requests fetch_ms", "", "[1 0] [fetch_ms]"},
		{"rt_ms price_cents", "rt=0.081 price=12.99", "[81 1299] []"},
		{"rt_ms rt_us", "rt=0.081 rt_ms=80.6", "[81 81000] []"},
		{"requests rt_ms", "rt=-", "[1 0] []"},
		{"requests rt_ms", "", "[1 0] [rt_ms]"},
	} {
		counts := countOthers(t, Rules{Counters: strings.Fields(c.counters)}, front+c.fields)
		if got := fmt.Sprint(counts.rows[" /a"], slices.Sorted(maps.Keys(counts.unknown))); got != c.want {
			t.Errorf("%s of %s: got %s %v, want %s", c.counters, c.fields, got, counts.unreadable, c.want)
		}
	}
	for counter, field := range map[string]string{"rt": "rt=0.081", "rt_ms": "rt=-1", "rt_us": "rt=NaN"} {
		if counts := countOthers(t, Rules{Counters: []string{counter}}, front+field); !slices.Equal(counts.unreadable, []error{errBadNumber}) {
			t.Errorf("%s of %s: got %v, %v", counter, field, counts.rows, counts.unreadable)
		}
	}
}
