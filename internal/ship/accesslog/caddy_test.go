package accesslog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

const caddyRequest = `"request": {"remote_ip": "192.0.2.1", "method": "GET", "host": "h", "uri": "/a"}`

func TestCaddysConsoleCountsOnlyItsAccessLines(t *testing.T) {
	rules := Rules{Counters: []string{"requests", "errors_5xx"}}
	for _, stamp := range []string{"2027/01/08 06:00:02.500\t", "2027-01-08T06:00:02.500Z\t", "1.7993880025e+09\t", "1799388002500000000\t",
		"08/Jan/2027:06:00:02 +0000\t", "Fri, 08 Jan 2027 06:00:02 UTC\t", ""} {
		for _, spell := range []func(string) string{strings.ToUpper, strings.ToLower} {
			var log string
			for _, line := range [][2]string{
				{"info", "serving initial configuration"},
				{"info", "autosaved config\t" + `{"file": "/var/lib/caddy/autosave.json"}`},
				{"info", "tls\tfinished cleaning storage units"},
				{"info", "admin.api\treceived request\t" + `{"method": "POST", "host": "localhost:2019", "uri": "/load"}`},
				{"debug", "http.handlers.reverse_proxy\tupstream roundtrip\t{" + caddyRequest + `, "status": 200}`},
				{"info", "http.log.access.log0\thandled request\t{" + caddyRequest + `, "size": 1, "status": 200}`},
				{"error", "http.log.error\tdial tcp: refused\t{" + caddyRequest + `, "status": 502}`},
				{"error", "dial tcp: refused\t{" + caddyRequest + `, "status": 502, "err_trace": "reverseproxy.statusError"}`},
				{"error", "http.log.access\thandled request\t{" + caddyRequest + `, "size": 0, "status": 502}`},
			} {
				log += stamp + spell(line[0]) + "\t" + line[1] + "\n"
			}
			if got := countAll(t, rules, log); fmt.Sprint(got.keys, got.causes, got.waits) != "map[h/a:[1 1 0 0 0 0]] [] <nil>" {
				t.Errorf("%s\ngives %+v", log, got)
			}
		}
	}
}

func TestAnotherProgramsLoggerCalledHTTPCounts(t *testing.T) {
	for _, line := range []string{
		`{"level":"info","logger":"http.access","msg":"served","url":"/a","status":200}`,
		"2027-01-08T06:00:02.500Z\tINFO\thttp\tserved\t" + `{"url": "/a", "status": 200}`,
	} {
		if got := parse(t, Rules{Counters: []string{"requests"}}, line); got != "/a [1]" {
			t.Errorf("%s gives %s", line, got)
		}
	}
}

func TestCaddysStatusZero(t *testing.T) {
	const counted, marked, none = "map[h/a:1] []", "map[h/a:1] [a line of Caddy's has the status 0", "map[] []"
	for fields, want := range map[string]string{
		`"duration":0.000012881`: counted, `"duration":12881`: counted, `"duration":"12.8µs"`: counted, `"msg":"NOP","duration":0`: counted,
		`"duration":0`: none, `"duration":"0s"`: none, `"duration":1.0069`: none, `"duration":1006947216`: none,
		`"duration":0.002,"resp_headers":{"Upgrade":["websocket"]}`: none,
		`"duration":0.05`: marked, `"duration":50`: marked, `"user_id":""`: marked,
	} {
		got := countAll(t, Rules{Counters: []string{"requests"}}, `{`+caddyRequest+`,"size":0,"status":0,`+fields+`}`)
		if text := fmt.Sprint(got.requests(), got.causes); !strings.HasPrefix(text, want) {
			t.Errorf("%s gives %s, want %s", fields, text, want)
		}
	}
}

func TestCaddysSlowEmptyReplyIsCountedOrMarked(t *testing.T) {
	if knownbug.Open(t, 4507, "is neither counted nor marked") {
		return
	}
	got := countAll(t, Rules{Counters: []string{"requests"}}, `{`+caddyRequest+`,"size":0,"status":0,"duration":0.2}`)
	if len(got.requests())+len(got.causes) == 0 {
		t.Error("an empty 200 that took 0.2 s is neither counted nor marked")
	}
}
