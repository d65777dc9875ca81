package accesslog

import (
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
