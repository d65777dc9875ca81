package accesslog

import (
	"maps"
	"strings"
	"testing"
)

// A trickle reads lines one at a time, each with a new parser, as a shipper that keeps restarting.
// Lines whose layout is unclear wait, and are read again with the next.
type trickle struct {
	t       *testing.T
	rules   Rules
	layout  uint64
	waiting string
	keys    map[string]uint64
	marked  int
}

func (s *trickle) add(n int, line string) {
	for range n {
		p := newParser(s.t, s.rules)
		p.Layout, s.waiting = s.layout, s.waiting+line+"\n"
		got := countWith(p, s.waiting)
		s.layout = p.Layout
		if got.waits != nil {
			continue
		}
		s.waiting, s.marked = "", s.marked+len(got.causes)
		for key, n := range got.requests() {
			s.keys[key] += n
		}
	}
}

func newTrickle(t *testing.T, rules Rules) *trickle {
	return &trickle{t: t, rules: rules, keys: map[string]uint64{}}
}

func TestAVisitorNeitherStopsAShipperNorChoosesAField(t *testing.T) {
	const start = `192.0.2.1 - USER [10/Dec/2026:10:53:20 +0000] "GET /a HTTP/1.1" 200 10 "REFERRER" "AGENT" "FORWARDED" `
	for _, end := range []string{"MISS", "cache=MISS", `"MISS"`, "0.003 - MISS"} {
		for _, field := range []string{"USER", "REFERRER", "AGENT", "FORWARDED"} {
			for _, text := range []string{"evil.example", "a evil.example b", "host=evil.example", "HIT", "cache=HIT", "status=404 bytes=9", "a\\x22 200 9"} {
				dashes := strings.NewReplacer("USER", "-", "REFERRER", "-", "AGENT", "-", "FORWARDED", "-")
				ordinary, odd := dashes.Replace(start+end), dashes.Replace(strings.Replace(start, field, text, 1)+end)
				s := newTrickle(t, Rules{})
				s.add(30, ordinary)
				s.add(10, odd)
				if s.waiting != "" {
					t.Errorf("%s has stopped the shipper", odd)
				}
				s.add(40, odd) // a flood may, until other lines come
				s.add(40, ordinary)
				if !maps.Equal(s.keys, map[string]uint64{"/a": 120}) || s.marked > 0 {
					t.Errorf("%s gives %v, with %d marked", odd, s.keys, s.marked)
				}
				log := odd + "\n" + strings.Repeat(ordinary+"\n", 3)
				if got := countAll(t, Rules{}, log); got.keys["/a"] != [6]uint64{4, 0, 4, 40, 0, 40} || got.waits != nil || got.causes != nil {
					t.Errorf("%s as the first line gives %+v", odd, got)
				}
			}
		}
	}
}

func TestTheLinesOfANewUnclearLayoutWaitFromTheFirst(t *testing.T) {
	for before, after := range map[string]string{
		` "-" cache=HIT`: ` "-" "shop.example" cache=HIT`, " HIT": " intranet HIT", " host=shop.example HIT": " shop.example HIT",
		" MISS": " HIT MISS", ` "-" MISS`: ` "-" 10.0.0.7 MISS`,
	} {
		s := newTrickle(t, Rules{})
		s.add(50, plainRequest+before)
		s.add(50, plainRequest+after)
		if n := strings.Count(s.waiting, "\n"); n != 50 || s.marked > 0 {
			t.Errorf("after%s, %d lines with%s wait, and %d are marked", before, n, after, s.marked)
		}
	}
}

// Until they are many, such lines are just what a visitor's X-Forwarded-For would leave.
func TestAHostThatTakesAHeadersPlaceIsNeverLostInSilence(t *testing.T) {
	s := newTrickle(t, Rules{})
	s.add(50, plainRequest+` "-" HIT`)
	s.add(50, plainRequest+` "shop.example" HIT`)
	s.rules.LogFormats = []string{combinedFormat + ` "$host" $upstream_cache_status`}
	s.add(50, plainRequest+` "shop.example" HIT`)
	if want := map[string]uint64{"/a": 71, "shop.example/a": 79}; !maps.Equal(s.keys, want) || s.marked != 1 {
		t.Errorf("got %v, with %d marked", s.keys, s.marked)
	}
}

// To label the host from now on says nothing of the lines that wait.
func TestLinesInAnotherLayoutEndNoWait(t *testing.T) {
	log := strings.Repeat(plainRequest+" shop.example HIT\n", 3) + strings.Repeat(plainRequest+" host=shop.example HIT\n", 300)
	if got := countAll(t, Rules{}, log); got.waits == nil {
		t.Errorf("got %+v", got)
	}
	rules := Rules{LogFormats: []string{combinedFormat + " $host $upstream_cache_status"}}
	second := combinedFormat + " host=$host $upstream_cache_status"
	if got := countAll(t, rules, log); got.waits == nil || !strings.Contains(got.waits.Error(), second) {
		t.Errorf("with the first layout declared, got %v", got.waits)
	}
	rules.LogFormats = append(rules.LogFormats, second)
	got := countAll(t, rules, log)
	if !maps.Equal(got.requests(), map[string]uint64{"shop.example/a": 303}) || got.waits != nil {
		t.Errorf("with both declared, got %+v", got)
	}
}

func TestOnlyARunOfLinesInNoKnownFormatWaits(t *testing.T) {
	const other = "2026-12-10T10:53:20Z|/a|200|10\n"
	for _, clear := range []string{plainRequest + "\n", samples["squid"] + "\n", samples["json"] + "\n"} {
		if got := countAll(t, Rules{}, strings.Repeat(other+other+other+strings.Repeat(clear, 5), 9)); got.waits != nil || got.unreadable != 27 {
			t.Errorf("a few among requests give %+v", got)
		}
		for _, log := range []string{strings.Repeat(clear, 30) + other, strings.Repeat(other, 30) + strings.Repeat(clear, 300)} {
			if got := countAll(t, Rules{}, log); got.waits == nil {
				t.Errorf("a change of the layout gives %+v", got)
			}
		}
	}
}

func TestHealthChecksByAddressHideNoHost(t *testing.T) {
	for _, format := range []string{` "@" cache=HIT`, ` @ cache=HIT`, ` "-" "@" HIT`} {
		s := newTrickle(t, Rules{})
		for range 3 {
			s.add(40, plainRequest+strings.Replace(format, "@", "10.0.0.7", 1))
			s.add(2, plainRequest+strings.Replace(format, "@", "shop.example", 1))
		}
		if s.marked+strings.Count(s.waiting, "shop.example") < 6 {
			t.Errorf("%s gives %v, with %d marked", format, s.keys, s.marked)
		}
	}
}

func TestRetriesMoveNoHostInAFormatWithCommas(t *testing.T) {
	log := strings.Repeat(plainRequest+" 502, 200, blog.example\n", 50) + strings.Repeat(plainRequest+" 200, blog.example\n", 50)
	if got := countAll(t, Rules{Host: "shop.example"}, log); got.waits == nil {
		t.Errorf("undeclared, got %+v", got)
	}
	rules := Rules{Host: "shop.example", LogFormats: []string{combinedFormat + " $upstream_status, $host"}}
	if got := countAll(t, rules, log); got.requests()["blog.example/a"] != 100 || got.waits != nil {
		t.Errorf("declared, got %+v", got)
	}
}

// These are the layouts that e805e1da saved after thirty such lines.
func TestTheSavedLayoutOfAnEarlierReleaseKeepsItsDashButNoHost(t *testing.T) {
	p := newParser(t, Rules{})
	p.Layout = 0x14000508
	if got := countWith(p, plainRequest+" -"); got.total()[misses] != 1 || got.waits != nil {
		t.Errorf("a dash after lines with HIT gives %+v", got)
	}
	p.Layout = 0x1405060c
	if got := countWith(p, plainRequest+" shop.example HIT\n"); got.waits == nil {
		t.Errorf("an unlabelled host gives %+v", got)
	}
}

func TestTheLayoutInUseIsDescribed(t *testing.T) {
	for line, want := range map[string]string{
		plainRequest + " 0.003 host=shop HIT":                  "recognised: " + combinedFormat + " $other host=$host $upstream_cache_status",
		`{"req":{"uri":"/a"},"vhost":"shop","code":200,"x":1}`: "JSON: url=req.uri,host=vhost,status=code",
		"/a|200":         "--log-format: $request_uri|$status",
		samples["squid"]: "recognised: one of Squid's own formats",
		"# a remark":     "",
	} {
		p := newParser(t, Rules{LogFormats: []string{"$request_uri|$status"}})
		countWith(p, line)
		if p.Describe() != want {
			t.Errorf("%s is described as %q", line, p.Describe())
		}
	}
}
