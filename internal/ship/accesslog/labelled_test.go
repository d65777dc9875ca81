package accesslog

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

const plainRequest = `192.0.2.1 - - [10/Dec/2026:10:53:20 +0000] "GET /a HTTP/1.1" 200 10 "-" "curl"`

func TestWhichFieldsMakeTheKey(t *testing.T) {
	for _, c := range []struct {
		host, log string
		want      map[string]uint64
	}{
		{"", "\x1b[0;36;1mweb.1 | \x1b[0mshop.example:80 " + plainRequest, map[string]uint64{"shop.example/a": 1}},
		{"HTTPS://shop.example/", plainRequest, map[string]uint64{"shop.example/a": 1}},
		{"", plainRequest + ` "odd.example" sn="shop.example"` + "\n" + plainRequest + ` "-" sn="shop.example"`, map[string]uint64{"shop.example/a": 2}},
		{"", `{"request":{"uri":"/a","query":"id=1"}}` + "\n" + `{"request_uri":"/a","query":"rewritten"}`, map[string]uint64{"/a?id=1": 1, "/a": 1}},
		{"", "host:192.0.2.1\turi:/a\tstatus:200", map[string]uint64{"/a": 1}},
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

func TestTheDateOfSomethingElseIsNotTheLines(t *testing.T) {
	for _, name := range []string{"build_date", "deployed_at", "cert_end_date", "session_start_time", "format"} {
		for r := range newParser(t, Rules{}).Records([]byte(`{"` + name + `":"2026-01-01T00:00:00Z","url":"/a","status":200}`)) {
			if !r.Ended.IsZero() {
				t.Errorf("%s dates the line", name)
			}
		}
	}
}

func TestADecodedQuestionMarkKeepsItsQueryOrIsDoubted(t *testing.T) {
	const line = `{"path":"/why?.mp3","query":"v=1","status":200,"bytes":1,"cache":"HIT"}`
	if got := countAll(t, Rules{}, line); !slices.Contains(got.causes, errDecodedPath) {
		t.Errorf("undeclared, it gives %+v", got)
	}
	for _, rules := range []Rules{
		{Fields: []string{"url=path", "query=query"}},
		{LogFormats: []string{`{"path":"$uri","query":"$args","status":$status,"bytes":$bytes_sent,"cache":"$upstream_cache_status"}`}},
	} {
		if got := countAll(t, rules, line); got.requests()["/why%3F.mp3?v=1"] != 1 || got.causes != nil {
			t.Errorf("%+v gives %+v", rules, got)
		}
	}
}

func TestSquidsCutQueryIsNoticedInAnyFormat(t *testing.T) {
	for line, rules := range map[string]Rules{
		`{"url":"http://shop/a?","status":200,"squid_status":"TCP_HIT"}`: {},
		`url=http://shop/a? status=200 cache=TCP_MISS`:                   {},
		`url=http://shop/a? status=200`:                                  {Format: "squid"},
		`TCP_HIT http://shop/a?`:                                         {LogFormats: []string{"$upstream_cache_status $request_uri"}},
		`TCP_MISS http://shop/a?`:                                        {Pattern: `(?P<cache>\w+) (?P<url>.*)`, Counters: []string{"requests"}},
	} {
		if got := countAll(t, rules, line); !slices.Contains(got.causes, errCutQuery) {
			t.Errorf("%s gives %+v", line, got)
		}
	}
}

func TestAGivenHostGivesWayToNoMachineOrBackend(t *testing.T) {
	for _, names := range []string{
		`"host":"till-04"`, `"host":"till-04.shops.example","source_type":"file"`, `"server_name":"web1.dc.example"`,
		`"host":"till-04.shops.example","message":"\"GET /a HTTP/1.1\" 200"`,
	} {
		log := strings.Repeat(`{`+names+`,"url":"/a","status":200}`+"\n", 3) + strings.Repeat(`{"server_name":"<CACHE>","url":"/a","status":200}`+"\n", 9)
		if got := countAll(t, Rules{Host: "shop.example"}, log); got.waits == nil {
			t.Errorf("%s gives %+v", names, got)
		}
		if got := countAll(t, Rules{Host: "shop.example", Fields: []string{"host="}}, log); got.requests()["shop.example/a"] != 12 || got.waits != nil {
			t.Errorf("with no field for the host, %s gives %+v", names, got)
		}
	}
}

func TestAFieldThatMayBeTheQueryIsNotPassedOver(t *testing.T) {
	for name, field := range map[string]string{
		"search": `"search":"v=1"`, "url_params": `"url_params":"v=1"`, "x": `"x":"?v=1"`, "query.v": `"query":{"v":"1"}`,
	} {
		log := strings.Repeat(`{"path":"/a","status":200,`+field+"}\n", 3)
		if got := countAll(t, Rules{}, log); got.waits == nil || !strings.Contains(got.waits.Error(), "--fields query="+name+",") {
			t.Errorf("%s gives %+v", field, got)
		}
		if got := countAll(t, Rules{Fields: []string{"query="}}, log); got.waits != nil || got.requests()["/a"] != 3 {
			t.Errorf("with no query, %s gives %+v", field, got)
		}
	}
	for _, field := range []string{`"query_time":0.1`, `"search":""`, `"x":"?0"`, `"upstream_args":"v=1"`, `"resp_headers":{"No-Vary-Search":["params=a"]}`} {
		if got := countAll(t, Rules{}, `{"path":"/a","status":200,`+field+"}\n"); got.waits != nil {
			t.Errorf("%s gives %+v", field, got)
		}
	}
}

func TestFieldsNameTheURLAndTheQueryAfterACombinedLine(t *testing.T) {
	for fields, end := range map[string]string{"query=q": ` q="v=1"`, "url=asked": ` asked="/a?v=1"`} {
		if got := countAll(t, Rules{Fields: []string{fields}}, plainRequest+end); got.requests()["/a?v=1"] != 1 {
			t.Errorf("%s gives %+v", fields, got)
		}
	}
}

func TestACollectorsFileIsNoURL(t *testing.T) {
	line := `{"@version":"1","path":"/var/log/access.log","response":"200","message":"` + strings.ReplaceAll(plainRequest, `"`, `\"`) + `"}`
	if got := countAll(t, Rules{}, line); !maps.Equal(got.requests(), map[string]uint64{"/a": 1}) {
		t.Errorf("got %+v", got)
	}
}

// Each line comes alone, so that no later one helps to read it.
func TestAFieldThatOnlyLooksLikeASideOrAClientIsNone(t *testing.T) {
	ncsa := strings.Replace(plainRequest, " /a", " http://shop.example/a", 1)
	for want, logs := range map[string][][]string{
		"shop.example/a": {
			{ncsa + " b"}, {ncsa + " c hit", ncsa + " b hit"}, {ncsa + " a", ncsa + " c", ncsa + " b"},
			{`{"side":"b","url":"http://shop.example/a","handling":"hit"}`},
		},
		"10.0.0.5/a": {{`{"src":"192.0.2.1","host":"10.0.0.5","path":"/a"}`}},
	} {
		for _, log := range logs {
			p, got := newParser(t, Rules{}), tally{}
			for _, line := range log {
				got = countWith(p, line)
			}
			if got.requests()[want] != 1 || got.waits != nil {
				t.Errorf("%s gives %+v, want %s", log[len(log)-1], got, want)
			}
		}
	}
}

func TestASecondHostOrURLIsNotPassedOver(t *testing.T) {
	for line, waits := range map[string]bool{
		plainRequest + " h=blog.example": true, plainRequest + " h=shop.example": false, `blog.example url=/a status=200`: true,
		`{"url":"/a","status":200,"vh":"blog.example"}`: true,
		plainRequest + ` request_uri="/a?v=1"`:          true, plainRequest + ` request_uri="/a"`: false,
	} {
		if got := countAll(t, Rules{Host: "shop.example"}, line); (got.waits != nil) != waits {
			t.Errorf("%s gives %+v", line, got)
		}
	}
}

func TestALabelledLineOfARequestIsNeverDropped(t *testing.T) {
	const failed = `192.0.2.1 - - [10/Dec/2026:10:53:20 +0000] "GET /a HTTP/1.1" 404 9`
	for line, want := range map[string]string{
		`{"host":"h","request_uri":"","status":400,"body_bytes_sent":150}`:                              "(no URL) [0 1]",
		`{"host":"h","request":"\u0016\u0003","status":400}`:                                            "(no URL) [0 1]",
		`{"host":"h","status":408}`:                                                                     "(no URL) [0 1]",
		"host:h\turi:-\tstatus:400":                                                                     "(no URL) [0 1]",
		`level=info msg=served url=- status=400`:                                                        "(no URL) [0 1]",
		`{"status":404,"message":` + asJSON(failed) + `}`:                                               "/a [0 1]",
		`{"level":"error","msg":"no such order","status":404}`:                                          "ignored",
		`{"DownstreamContentSize":10,"RequestMethod":"GET","RequestPath":"/a","level":"info","msg":""}`: "/a [1 ?]",
		`{"RequestMethod":"GET","RequestPath":"/a","level":"info","msg":""}`:                            "/a [1 ?]",
		`{"level":"info","msg":"served","method":"GET","path":"/a","bytes":10}`:                         "/a [1 ?]",
		`{"level":"info","msg":"served","url":"/a","cache":"HIT"}`:                                      "bad",
		`{"thing":"/a","status":404}`:                                                                   "bad",
		`{"level":"info","msg":"started","method":"GET","path":"/a"}`:                                   "ignored",
	} {
		if got := parse(t, Rules{Counters: []string{"requests", "errors_4xx"}}, line); got != want {
			t.Errorf("%s gives %s, want %s", line, got, want)
		}
	}
}

func TestThisMachinesNameIsNotTakenForTheHost(t *testing.T) {
	defer func(was string) { machineName = was }(machineName)
	for _, machineName = range []string{"gate", "gate.fernway.example"} {
		for _, name := range []string{"gate", "GATE.fernway.example"} {
			for _, line := range []string{
				`{"host":"` + name + `","site_host":"shop.example","url":"/a","status":200}`, `host=` + name + ` url=/a status=200`,
				plainRequest + ` host=` + name + ` site_host=shop.example`,
			} {
				if waits := countAll(t, Rules{}, line).waits; !strings.Contains(fmt.Sprint(waits), "--fields host=host") {
					t.Errorf("on %s, %s gives %v", machineName, line, waits)
				}
				if waits := countAll(t, Rules{Fields: []string{"host=host"}}, line).waits; waits != nil {
					t.Errorf("with the flag, %s gives %v", line, waits)
				}
			}
		}
		if waits := countAll(t, Rules{}, `host=gateway.example url=/a status=200`).waits; waits != nil {
			t.Errorf("another name gives %v", waits)
		}
	}
}
