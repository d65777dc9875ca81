package accesslog

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
)

// stockLine returns a line of nginx's stock format with X-Forwarded-For, after some replacements.
func stockLine(oldAndNew ...string) string {
	return strings.NewReplacer(oldAndNew...).Replace(plainRequest + ` "-"`)
}

var oddVisits = []string{
	stockLine(`- - [`, `- evil.example [`), stockLine(`10 "-"`, `10 "evil.example"`), stockLine(`"curl"`, `"evil.example"`),
	stockLine(`"curl" "-"`, `"curl" "evil.example"`), stockLine(`"curl"`, `"HIT"`), stockLine(`"curl" "-"`, `"curl" "HIT"`),
}

func TestOneOrdinaryLineEndsAnyRunOfOddHeaders(t *testing.T) {
	for _, odd := range oddVisits {
		s, ordinary := newTrickle(t, Rules{Counters: []string{"requests"}}), stockLine("curl", "curl/8")
		s.add(30, ordinary)
		for range 3 {
			s.add(60, odd)
			s.add(1, ordinary)
			if s.waiting != "" {
				t.Errorf("%s has stopped the shipper", odd)
			}
		}
		if !maps.Equal(s.keys, map[string]uint64{"/a": 213}) || s.marked > 0 {
			t.Errorf("%s gives %v, with %d marked", odd, s.keys, s.marked)
		}
	}
}

// A visitor can give its lines another shape, by asking for whole URLs.
func TestAVisitorsShapeDoesNotOutlastIt(t *testing.T) {
	s, ordinary := newTrickle(t, Rules{Counters: []string{"requests"}}), stockLine("curl", "curl/8")
	s.add(30, ordinary)
	s.add(26, stockLine("curl", "curl/8", " /a", " http://shop.example/a"))
	s.add(3, stockLine("curl", "HIT", " /a", " http://shop.example/a"))
	s.add(1, ordinary)
	if !maps.Equal(s.keys, map[string]uint64{"/a": 31, "shop.example/a": 29}) || s.marked > 0 {
		t.Errorf("got %v, with %d marked", s.keys, s.marked)
	}
}

func TestHealthChecksShowNoPlaceToBeAHeaders(t *testing.T) {
	for _, end := range []string{`"-" "curl/8" "@"`, `"@" "-" "curl/8"`, `"-" "@" "curl/8"`} {
		for _, check := range []*strings.Replacer{
			strings.NewReplacer("@", "-", "1.1", "1.0"), strings.NewReplacer("@", "-", "1.1", "3.0"), strings.NewReplacer("@", "10.0.0.7"),
		} {
			s, line := newTrickle(t, Rules{}), strings.Replace(plainRequest, `"-" "curl"`, end, 1)+" cache=HIT"
			for range 3 {
				s.add(40, check.Replace(line))
				s.add(2, strings.Replace(line, "@", "shop.example", 1))
			}
			if s.marked+strings.Count(s.waiting, "shop.example") < 6 {
				t.Errorf("among %s, got %v, with %d marked", check.Replace(line), s.keys, s.marked)
			}
		}
	}
}

func TestAHeadersNameGivesItNoRole(t *testing.T) {
	const caddy = `{"request":{"method":"GET","host":"shop.example","uri":"/a","headers":{"Accept":["*/*"]@}},"size":10,"status":200}`
	const traefik = `{"DownstreamStatus":200,"RequestHost":"shop.example","RequestMethod":"GET","RequestPath":"/a"@}`
	for format, header := range map[string]string{caddy: `,"NAME":["TEXT"]`, traefik: `,"request_NAME":"TEXT"`} {
		for name, text := range map[string]string{
			"H-Ost": "evil.example", "Host.": "evil.example", "Uri": "/evil", "_uri": "/evil", "U-Rl": "/evil", "Path": "/evil",
			"Line": "GET /evil HTTP/1.1", "Query": "a=b", "Method": "PURGE", "Time": "2020-01-01T00:00:00Z", "X-A": "?a=b",
		} {
			odd := strings.Replace(format, "@", strings.NewReplacer("NAME", name, "TEXT", text).Replace(header), 1)
			got := countAll(t, Rules{Counters: []string{"requests"}}, strings.Repeat(odd+"\n", 3))
			if !maps.Equal(got.requests(), map[string]uint64{"shop.example/a": 3}) || got.waits != nil || got.causes != nil {
				t.Errorf("%s gives %+v", odd, got)
			}
		}
	}
}

func TestNoMixOfVisitorsChangesOrHoldsUpAStockLog(t *testing.T) {
	texts := []string{
		"evil.example", "localhost", "HIT", "hit", "TCP_HIT", "MISS from x", "host=evil.example", "cache=HIT", "a, evil.example", "(evil.example)",
		"-", "", "200", "10.0.0.7", "evil.example:80", "a: b", "a |", "b", "http://evil.example/", `a\x22 200 9`, recordTime, "a - b", "{",
	}
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		pick := func(from ...string) string { return from[r.IntN(len(from))] }
		start, end := pick("", "shop.example:80 "), pick("", ` "FORWARDED"`, ` "FORWARDED" host=shop.example cache=MISS`, ` "FORWARDED" MISS`)
		line := func(text func(string) string, target, version, status string) string {
			return start + `192.0.2.1 - ` + cmp.Or(text("-"), `""`) + ` ` + recordTime + ` "GET ` + target + ` HTTP/` + version + `" ` + status + ` 10 "` +
				text("-") + `" "` + text("curl/8") + `"` + strings.Replace(end, "FORWARDED", text("-"), 1)
		}
		ordinary, key := line(func(text string) string { return text }, "/a", "1.1", "200"), "/a"
		if start != "" || strings.Contains(end, "host=") {
			key = "shop.example/a"
		}
		s, want := newTrickle(t, Rules{Counters: []string{"requests", "errors_4xx"}}), map[string]uint64{key: 6}
		s.add(5, ordinary)
		for range 8 {
			n, target, status := 1+r.IntN(12), pick("/a", "http://blog.example/a"), pick("200", "200", "404")
			s.add(n, line(func(text string) string { return pick(text, text, pick(texts...)) }, target, pick("1.0", "1.1"), status))
			if status == "200" {
				want[map[bool]string{true: key, false: "blog.example/a"}[target == "/a"]] += uint64(n)
			}
		}
		s.add(1, ordinary)
		if !maps.Equal(s.keys, want) || s.marked > 0 {
			t.Errorf("seed %d: got %v, want %v, with %d marked; waiting: %.200s", seed, s.keys, want, s.marked, s.waiting)
		}
	}
}
