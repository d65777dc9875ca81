package accesslog

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

const plainRequest = `192.0.2.1 - - [10/Dec/2026:10:53:20 +0000] "GET /a HTTP/1.1" 200 10 "-" "curl"`

func TestNoHostOrRequestIsGuessed(t *testing.T) {
	for _, c := range []struct {
		host, log string
		want      map[string]uint64
	}{
		{"", "\x1b[0;36;1mweb.1 | \x1b[0mshop.example " + plainRequest, map[string]uint64{"shop.example/a": 1}},
		{"HTTPS://shop.example/", plainRequest, map[string]uint64{"shop.example/a": 1}},
		{"", plainRequest + ` "-" "cdn.example" sn="shop.example"` + "\n" + plainRequest + ` "-" "shop.example" sn="shop.example"`, map[string]uint64{"cdn.example/a": 1, "shop.example/a": 1}},
		{"", plainRequest + ` "odd.example" sn="shop.example"` + "\n" + plainRequest + ` "-" sn="shop.example"`, map[string]uint64{"shop.example/a": 2}},
		{"", `{"request":{"uri":"/a","query":"id=1"}}` + "\n" + `{"request_uri":"/a","query":"rewritten"}`, map[string]uint64{"/a?id=1": 1, "/a": 1}},
		{"shop.example", plainRequest + ` "-" "origin.example" sn="shop.example"`, map[string]uint64{"shop.example/a": 1}},
		{"", `{"host":"192.0.2.1","path":"/a","code":"200"}`, map[string]uint64{"/a": 1}},
		{"", `{"host":"192.0.2.1","remote_addr":"192.0.2.2","path":"/a"}`, map[string]uint64{"192.0.2.1/a": 1}},
		{"", `{"side":"b","url":"/a"}` + "\n" + `{"side":"c","url":"/a"}` + "\n" + `{"side":"b","key":"k"}`, map[string]uint64{"/a": 1, "k": 1}},
		{"", plainRequest + " side=b\n" + plainRequest + " side=c", map[string]uint64{"/a": 1}},
		{"", strings.ReplaceAll("b "+plainRequest+"\n"+plainRequest+" b -\n"+plainRequest+" c miss\n"+strings.Replace(plainRequest, "- -", "- b", 1), " /a", " http://s/a"), map[string]uint64{"s/a": 2}},
		{"", "Dec 10 10:53:20 gate nginx: message repeated 1500 times: [ " + plainRequest + "]", map[string]uint64{"/a": 1500}},
	} {
		if got := countAll(t, Rules{Host: c.host}, c.log+"\n"); !maps.Equal(got.requests(), c.want) || got.unreadable > 0 {
			t.Errorf("%q gives %+v, want %v", c.log, got, c.want)
		}
	}
	for _, host := range []string{"shop.example/img", "a b", "a.example,b.example", "$host", "jo@shop.example"} {
		if (Rules{Counters: Measures, Host: host}).Check() == nil {
			t.Errorf("%q passes for a host", host)
		}
	}
}

func TestAHostsPlaceThatIsEmptyWasAHeaders(t *testing.T) {
	p := newParser(t, Rules{})
	for range p.Records([]byte(strings.Repeat(plainRequest+` "proxy.example" "192.0.2.7" cache=HIT`+"\n", 25))) {
	}
	for _, forwarded := range []string{"-", "192.0.2.9", "proxy.example"} {
		for r := range p.Records([]byte(plainRequest + ` "` + forwarded + `" "shop.example" cache=HIT`)) {
			if r.Key != "shop.example/a" {
				t.Errorf("beside %s the key is %q (%v)", forwarded, r.Key, r.Cause)
			}
		}
	}
}

func TestATimeIsReadWhereverItIsOrElseDoubted(t *testing.T) {
	want := time.Date(2026, 12, 10, 10, 53, 20, 0, time.UTC)
	const rest = `"url":"/a","status":200,"bytes":1,"cache":"HIT"}`
	for _, start := range []string{
		`{"access_time":"10/Dec/2026:10:53:20 +0000","http_if_modified_since":"Mon, 02 Jan 2006 15:04:05 GMT",`,
		`{"created_at":1796900000000,"request_time":0.004,`, `{"when":"2026-12-10 10:53:20 UTC",`,
		"2026-12-10T10:53:20+00:00\tcache.access\t{", "2026-12-10T10:53:20Z stdout F {", "2026-12-10 11:53:20 +0100 cache: {",
		"<190>1 2026-12-10T10:53:20Z gate nginx - - - {", `2027-01-01T00:00:00Z stdout F {"time":1796900000,`,
	} {
		for r := range newParser(t, Rules{}).Records([]byte(start + rest)) {
			if !r.Ended.Equal(want) || r.Cause != nil {
				t.Errorf("%s ended at %v (%v)", start, r.Ended, r.Cause)
			}
		}
	}
	for _, text := range []string{"10.12.26 10:53:20", "Thu, 10 Dec 2026 10:53:20 XYZ"} {
		if got := countAll(t, Rules{}, `{"time":"`+text+`",`+rest); got.total()[requests] != 1 || !slices.Contains(got.causes, errBadTime) {
			t.Errorf("%s gives %+v", text, got)
		}
	}
}

func TestAZoneMayBeARule(t *testing.T) {
	for tz, want := range map[string][2]int{"EST5": {-5, -5}, "CET-1CEST,M3.5.0,M10.5.0/3": {1, 2}, "<+03>-3": {3, 3}} {
		for i, month := range []time.Month{time.January, time.July} {
			if _, got := time.Date(2027, month, 9, 0, 0, 0, 0, zoneOf(tz)).Zone(); got != 3600*want[i] {
				t.Errorf("%s is %d s ahead in %v", tz, got, month)
			}
		}
	}
}

// Each line comes alone, so that no later one helps to read it.
func TestAFieldThatOnlyLooksLikeAHostOrASideIsNone(t *testing.T) {
	after := func(start string, ends ...string) (lines []string) {
		for _, end := range ends {
			lines = append(lines, start+" "+end)
		}
		return lines
	}
	probed := func(beside, name string) []string {
		usual := `"shop.example" "` + beside + `"`
		return after(plainRequest, append(slices.Repeat([]string{usual}, 25), `"-" "`+name+`"`, usual)...)
	}
	ncsa := strings.Replace(plainRequest, " /a", " http://shop.example/a", 1)
	for want, logs := range map[string][][]string{
		"shop.example/a": {
			probed("-", "proxy.example"), probed("192.0.2.7", "proxy.example"),
			append(probed("_", "_"), probed("www.example", "www.example")...),
			after(plainRequest, `"-" "shop.example" sn="www.example" rt=0.004 ua="-"`),
			after(plainRequest, `"www.example" sn="www.example"`, `"10.0.0.5" sn="www.example"`, `"shop.example" sn="www.example"`),
			after(plainRequest, `"-" "www.example" sn="www.example"`, `"-" "-" sn="www.example"`, `"-" "shop.example" sn="www.example"`),
			after(plainRequest, `"-" "-" sn="shop.example"`, `"-" "shop.example" sn="shop.example"`, `"-" "odd.example" sn="shop.example"`),
			after(plainRequest, `"-" sn="shop.example"`, `"shop.example" sn="shop.example"`, `"odd.example" sn="shop.example"`),
			after(plainRequest, `"-" "origin.example" "www.example" sn="www.example"`, `"-" "origin.example" "shop.example" sn="www.example"`),
			after(ncsa, "b"), after(ncsa, "c hit", "b hit"), after(ncsa, "a", "c", "b"),
			{`{"side":"b","url":"http://shop.example/a","handling":"hit"}`},
		},
		"10.0.0.5/a": {{`{"src":"192.0.2.1","host":"10.0.0.5","path":"/a"}`}, {`{"host":"10.0.0.5","request":"GET /a HTTP/1.1"}`}},
		"/a":         {{`{"host":"192.0.2.1","path":"/a","agent":"192.0.2.2","forwarded_for":"192.0.2.3"}`}},
	} {
		for _, log := range logs {
			p, got := newParser(t, Rules{}), ""
			for _, line := range log {
				for r := range p.Records([]byte(line)) {
					got = r.Key
				}
			}
			if got != want {
				t.Errorf("%s has the key %q, want %s", log[len(log)-1], got, want)
			}
		}
	}
}

func TestANameThatMayBeAnOriginsOrASitesIsNotGuessed(t *testing.T) {
	got := slices.Collect(newParser(t, Rules{}).Records([]byte(plainRequest + ` "-" "origin.example" sn="shop.example" rt=0.004`)))
	if len(got) != 1 || got[0].Key != "" || got[0].Cause != errWhichHost {
		t.Errorf("got %+v", got)
	}
}

func TestTheDateOfSomethingElseIsNotTheLines(t *testing.T) {
	for _, name := range []string{"build_date", "deployed_at", "cert_end_date", "session_start_time", "format"} {
		for r := range newParser(t, Rules{}).Records([]byte(`{"` + name + `":"2026-01-01T00:00:00Z","url":"/a","status":200}`)) {
			if !r.Ended.IsZero() {
				t.Errorf("%s dates the line", name)
			}
		}
	}
}
