package accesslog

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
)

// keyIn returns the first part of a line's key in a space, "?" if it is not known, or "-" if it has none.
func keyIn(t *testing.T, rules Rules, of, line string) string {
	rules.Counters = []string{"requests"}
	counts := countOthers(t, rules, line)
	for _, row := range slices.Sorted(maps.Keys(counts.rows)) {
		if key, ok := strings.CutPrefix(row, of+" "); ok {
			return strings.TrimSuffix(strings.TrimSuffix(key, "/"), "/200")
		}
	}
	return map[bool]string{true: "?", false: "-"}[counts.partial[of]]
}

func TestTheOrderOfFieldsChoosesNoDetail(t *testing.T) {
	for _, c := range []struct{ of, a, b, cache, want string }{
		{"origin", "origin=https://shop.example", "upstream_addr=10.0.0.5:80", "MISS", "10.0.0.5:80"},
		{"origin", "origin=https://shop.example", "upstream_addr=-", "HIT", "-"},
		{"origin", "backend=pool", "upstream_host=10.0.0.5:80", "MISS", "10.0.0.5:80"},
		{"origin", "backend=pool", "upstream=10.0.0.5:80", "MISS", "?"},
		{"origin", "origin=https://shop.example", "x=1", "MISS", "?"},
		{"origin", "origin=-", "x=1", "MISS", "?"},
		{"origin", "origin=till-04", "x=1", "HIT", "?"},
		{"origin", "origin=10.0.0.5", "x=1", "MISS", "10.0.0.5"},
		{"type", "content_type=text/asked", "sent_http_content_type=text/sent", "MISS", "text/sent"},
		{"type", "content_type=text/asked", "response_content_type=-", "MISS", "(none)"},
		{"type", "content_type=-", "x=1", "MISS", "?"},
		{"client", "remote_ip=10.9.0.1", "client_ip=192.0.2.10", "MISS", "192.0.2.10"},
		{"client", "ClientAddr=10.9.0.1:4000", "ClientHost=192.0.2.10", "MISS", "192.0.2.10"},
		{"client", "remote_addr=192.0.2.10", "client_ip=-", "MISS", "192.0.2.10"},
		{"client", "remote_addr=192.0.2.10", "client=acme", "MISS", "192.0.2.10"},
		{"client", "remote_addr=192.0.2.10", "client=192.0.2.10:4000", "MISS", "192.0.2.10"},
		{"client", "remote_addr=10.9.0.1", "client=192.0.2.10", "MISS", "?"},
		{"agent", "agent=filebeat", "user_agent=Till/2", "MISS", "Till/2"},
	} {
		for _, pairs := range [][]string{{c.a, c.b}, {c.b, c.a}} {
			pairs = append(pairs, "cache="+c.cache)
			all := slices.Concat(pairs, []string{"url=/a", "status=200", "bytes=9"})
			for _, line := range []string{
				strings.Join(all, " "), strings.ReplaceAll(strings.Join(all, "\t"), "=", ":"),
				`{"` + strings.ReplaceAll(strings.Join(all, `","`), "=", `":"`) + `"}`,
				`192.0.2.99 - - [10/Dec/2026:10:53:20 +0000] "GET /a HTTP/1.1" 200 9 ` + strings.Join(pairs, " "),
			} {
				if got := keyIn(t, Rules{}, c.of, line); got != c.want {
					t.Errorf("%s\nhas the %s %s, want %s", line, c.of, got, c.want)
				}
			}
		}
	}
}

func TestADetailIsWholeOrNotKnown(t *testing.T) {
	const request = ` - - [10/Dec/2026:10:53:20 +0000] "GET /a HTTP/1.1" 200 9 `
	const line = `192.0.2.1` + request
	for _, c := range [][3]string{
		{"origin", line + `upstream=10.0.0.4:80, 10.0.0.5:80 cache=MISS`, "10.0.0.5:80"},
		{"origin", line + `upstream=10.0.0.3:80, 10.0.0.4:80 : 10.0.0.5:80 MISS`, "10.0.0.5:80"},
		{"origin", line + `upstream=10.0.0.5:80, 0.003, MISS`, "10.0.0.5:80"},
		{"origin", `url=/a upstream=10.0.0.4:80, 10.0.0.5:80 status=200`, "10.0.0.5:80"},
		{"origin", `{"url":"/a","status":200,"upstream_addr":["10.0.0.4:80","10.0.0.5:80"]}`, "10.0.0.5:80"},
		{"origin", `{"url":"/a","status":200,"upstream_addr":[]}`, "-"},
		{"origin", `{"origin":"till-04","message":` + asJSON(line+"upstream=10.0.0.5:80") + `}`, "10.0.0.5:80"},
		{"origin", `{"origin":"till-04","message":` + asJSON(line) + `}`, "?"},
		{"client", `{"client":"10.9.0.1","message":` + asJSON(line) + `}`, "192.0.2.1"},
		{"client", line + `client=acme`, "192.0.2.1"},
		{"client", `192.0.2.1, 10.9.0.1` + request, "?"},
		{"client", `10.9.0.1 192.0.2.1` + request, "?"},
		{"client", `{"url":"/a","status":200,"ClientHost":"192.0.2.1, 10.9.0.2"}`, "?"},
		{"type", `{"url":"/a","status":200,"resp_headers":{"Content-Type":[]}}`, "(none)"},
		{"agent", line + `user_agent=Mozilla/5.0 (X11)`, "?"},
		{"agent", line + `"Till/2" "-"`, "?"},
	} {
		if got := keyIn(t, Rules{}, c[0], c[1]); got != c[2] {
			t.Errorf("%s\nhas the %s %s, want %s", c[1], c[0], got, c[2])
		}
	}
	if got := parse(t, Rules{Counters: []string{"fetch_ms"}}, line+"urt=1.000, 0.020 : 0.003 MISS"); got != "/a [1023]" {
		t.Errorf("three fetches give %s", got)
	}
	format := Rules{LogFormats: []string{`$request_uri $status $origin $upstream_addr $upstream_http_content_type $sent_http_content_type`}}
	const declared = `/a 200 https://shop.example 10.0.0.5:80 text/fetched text/sent`
	if got := fmt.Sprintln(keyIn(t, format, "origin", declared), keyIn(t, format, "type", declared)); got != "10.0.0.5:80 text/sent\n" {
		t.Errorf("a format gives %s", got)
	}
}

func TestTwoFieldsForACountedDetailWaitForTheFlag(t *testing.T) {
	const line = `{"url":"/a","status":200,"backend":"pool","upstream":"10.0.0.5:80","client":"192.0.2.1","remote_addr":"10.9.0.1"}`
	for _, c := range []struct {
		fields           []string
		others, personal bool
		want             string
	}{
		{nil, false, false, "<nil>"},
		{nil, true, false, "--fields origin=backend or --fields origin=upstream"},
		{[]string{"origin=upstream"}, true, false, "<nil>"},
		{[]string{"origin=upstream"}, true, true, "--fields client=client or --fields client=remote_addr"},
	} {
		p := newParser(t, Rules{Fields: c.fields})
		p.CountsOthers, p.CountsPersonal = c.others, c.personal
		if got := fmt.Sprint(countWith(p, line).waits); !strings.Contains(got, c.want) {
			t.Errorf("%+v gives %s", c, got)
		}
	}
}
