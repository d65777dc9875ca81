package accesslog

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

const (
	haproxyLine = `192.0.2.1:34884 [08/Jan/2027:06:00:00.500] web origin/web1 0/0/0/2/2000 200 1169 - - ---- 1/1/0/0/0 0/0 "GET /a HTTP/1.1"`
	envoyLine   = `[2027-01-08T06:00:00.500Z] "GET /a HTTP/1.1" 200 - 154 1169 2000 100 "10.0.35.28" "Till/2" "cc21" "shop.example" "10.0.2.1:80"`
	atsLine     = `1799388000.500 2000 192.0.2.1 TCP_MISS/200 1169 GET http://shop.example/a - DIRECT/10.0.2.1 image/png`
	caddyLine   = "2027/01/08 06:00:02.500\t\x1b[34mINFO\x1b[0m\thttp.log.access.log1\thandled request\t" +
		`{"request": {"method": "GET", "host": "shop.example", "uri": "/a"}, "size": 1169, "status": 200, "resp_headers": {"Cache-Status": ["Souin; hit"]}}`
)

func TestStockFormatsOfOtherProxies(t *testing.T) {
	const aMiss, aHit, own = "[1 0 1 1169 0 1169]", "[1 1 0 1169 1169 0]", "[1 0 0 1169 0 0]"
	with := func(line string, pairs ...string) string { return strings.NewReplacer(pairs...).Replace(line) }
	captured := with(haproxyLine, `"GET`, `{Till#7C2|shop.example:8443} {image/png} "GET`)
	for _, c := range []struct {
		line  string
		rules Rules
		want  string // the key and its counts, or "" for no traffic
		cause error
	}{
		{line: haproxyLine, want: "/a:" + aMiss},
		{line: "Jan  8 06:00:02 gate haproxy[29]: " + haproxyLine, rules: Rules{Host: "shop.example"}, want: "shop.example/a:" + aMiss},
		{line: with(haproxyLine, "192.0.2.1", "2001:db8::1", "web1", "<CACHE>") + " 0/0/0/0/0 shop.example/TLSv1.3/TLS_AES_256_GCM_SHA384", want: "/a:" + aHit},
		{line: with(haproxyLine, "origin/web1", "web/<NOSRV>"), want: "/a:" + own},
		{line: with(haproxyLine, "/a ", `/a?q=#22\x41#23 `), want: "/a?q=%22%5Cx41%23:" + aMiss},
		{line: with(haproxyLine, "/a HTTP/1.1", "https://shop.example/a HTTP/2.0"), want: "/a:" + aMiss},
		{line: with(haproxyLine, "/a HTTP/1.1", "https://cdn.example/a HTTP/2.0"), rules: Rules{Host: "shop.example"}, want: "cdn.example/a:" + aMiss},
		{line: captured, rules: Rules{Fields: []string{"host=capture2"}}, want: "shop.example/a:" + aMiss},
		{line: captured, rules: Rules{Fields: []string{"host="}}, want: "/a:" + aMiss},
		{line: captured, rules: Rules{Host: "shop.example"}, want: "shop.example/a:" + aMiss},
		{line: captured, cause: ErrUnclear},
		{line: haproxyLine + " shop.example", cause: ErrUnclear},
		{line: with(haproxyLine, "2000 200 1169", "+2000 200 +169"), want: "/a:[1 0 1 0 0 0]", cause: errLoggedEarly},
		{line: with(haproxyLine, ` HTTP/1.1"`, ""), cause: errCutURL},
		{line: with(haproxyLine, ` HTTP/1.1`, ""), cause: errCutURL},
		{line: with(haproxyLine, " 200 ", " -1 ")},
		{line: with(haproxyLine, " 200 ", " 400 ", "GET /a HTTP/1.1", "<BADREQ>")},
		{line: "192.0.2.1:34884 [08/Jan/2027:06:00:00.500] web origin/web1 0/0/5007 212 -- 0/0/0/0/3 0/0", cause: errTCPLog},
		{line: "192.0.2.1:34884 [08/Jan/2027:06:00:00.500] web/1: SSL handshake failure"},
		{line: "Jan  8 06:00:02 gate haproxy[29]: Server origin/web1 is DOWN, reason: Layer4 connection problem"},
		{line: "[NOTICE]   (29) : path to executable is /usr/sbin/haproxy"},

		{line: envoyLine, want: "shop.example/a:" + aMiss},
		{line: with(envoyLine, "200 -", "200 DC,RFCF", "10.0.2.1:80", "-"), want: "shop.example/a:" + aHit},
		{line: with(envoyLine, "10.0.2.1:80", "-"), want: "shop.example/a:" + own},
		{line: with(envoyLine, "/a ", `/a"b `, "Till/2", `Till "2`), want: "shop.example/a%22b:" + aMiss},
		{line: envoyLine + ` "10.0.0.9:4711"`, cause: ErrUnclear},
		{line: with(envoyLine, "200 - ", `200 - via_upstream - "-" `) + " outbound|80||shop 10.0.0.9:4711", cause: ErrUnclear}, // Istio's
		{line: with(envoyLine, "GET /a HTTP/1.1", "- - -", " 200 ", " 0 ")},
		{line: "[2027-01-08 06:00:00.500][1][info][main] [source/server/server.cc:978] starting main dispatch loop"},

		{line: atsLine, want: "shop.example/a:" + aMiss},
		{line: with(atsLine, "DIRECT", "PARENT_HIT"), rules: Rules{Format: "trafficserver"}, want: "shop.example/a:" + aMiss},
		{line: with(atsLine, "TCP_MISS", "TCP_REFRESH_HIT", "/a ", "/a? "), want: "shop.example/a?:" + aHit},
		{line: with(atsLine, "TCP_MISS", "ERR_CLIENT_ABORT"), want: "shop.example/a:" + own, cause: errNoCache},

		{line: caddyLine, want: "shop.example/a:" + aHit},
		{line: with(caddyLine, "log.access", "log.error")},
	} {
		got := countAll(t, c.rules, c.line)
		if c.cause == ErrUnclear {
			if !errors.Is(got.waits, ErrUnclear) {
				t.Errorf("%s\ndoes not wait, and gives %+v", c.line, got)
			}
			continue
		}
		if fmt.Sprint(got.keys) != "map["+c.want+"]" || got.waits != nil || !errors.Is(errors.Join(got.causes...), c.cause) {
			t.Errorf("%s\ngives %+v, want %s and %v", c.line, got, c.want, c.cause)
		}
		// Each request ended two seconds after the time that all but Caddy log.
		zone := time.UTC
		if strings.Contains(c.line, "/Jan/") {
			zone = localZone
		}
		for r := range newParser(t, c.rules).Records([]byte(c.line)) {
			if r.Kind == Traffic && !r.Ended.Equal(time.Date(2027, 1, 8, 6, 0, 2, 5e8, zone)) {
				t.Errorf("%s\nended at %v", c.line, r.Ended)
			}
		}
	}
	if waits := countAll(t, Rules{}, captured).waits; !strings.Contains(fmt.Sprint(waits), "--fields host=capture2") {
		t.Errorf("the advice for captured headers is %v", waits)
	}
	got := countOthers(t, Rules{Counters: []string{"requests"}, Fields: []string{"agent=capture1", "host=capture2", "type=capture3"}}, captured+"\n"+envoyLine)
	want := "map[ shop.example/a:[2] agent Till/2:[1] agent Till|2:[1] client 192.0.2.1/shop.example/:[1] origin 10.0.2.1:80/200/shop.example/:[1] " +
		"origin origin:web1/200/shop.example/:[1] status 200/shop.example/:[2] type image/png:[1]]"
	if fmt.Sprint(got.rows) != want {
		t.Errorf("the other spaces are %v", got.rows)
	}
}

func TestOldSquidIsNotTakenForTrafficServer(t *testing.T) {
	line := func(layout string, millis int) string {
		return fmt.Sprintf("1799388000.500 "+layout+" 192.0.2.1 TCP_MISS/200 1169 GET http://shop.example/a - DIRECT/10.0.2.1 image/png\n", millis)
	}
	for layout, want := range map[string]string{"%6d": "[0 0 0]", "%d": "[600 20 600]"} {
		var got []int64
		for r := range newParser(t, Rules{}).Records([]byte(line(layout, 600_000) + line(layout, 20_000) + line(layout, 600_000))) {
			got = append(got, r.Ended.Unix()-1799388000)
		}
		if fmt.Sprint(got) != want {
			t.Errorf("durations as %s add %v s to the times, want %s", layout, got, want)
		}
	}
	if got := countAll(t, Rules{}, strings.Replace(line("%6d", 20), "/a ", "/a? ", 1)); !errors.Is(errors.Join(got.causes...), errCutQuery) {
		t.Errorf("a query that Squid has cut gives %+v", got)
	}
}
