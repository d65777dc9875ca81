package accesslog

import (
	"fmt"
	"strings"
	"testing"
)

func TestTheAdviceDoesNotChooseAmongFieldsThatMayBeTheHost(t *testing.T) {
	const haproxy = `192.0.2.1 - - ` + recordTime + ` "GET /a HTTP/1.1" 200 10 "" "" 41234 123 NAMES 0 0 0 1 1 ---- 1 1 0 0 0 0 0 "" ""`
	for names, want := range map[string]struct {
		open int
		key  string // once the last of them is $host
	}{
		`"front" "back" "web1"`:             {3, "web1/a"},
		`"front~" "back" "<CACHE>"`:         {1, "back/a"},
		`"-" "gate.example" "shop.example"`: {2, "shop.example/a"},
	} {
		line := strings.Replace(haproxy, "NAMES", names, 1)
		waits := countAll(t, Rules{}, line).waits
		if waits == nil {
			t.Fatalf("%s does not wait", names)
		}
		format := flagInAdvice.FindStringSubmatch(waits.Error())[2]
		rules := Rules{LogFormats: []string{format}, Counters: []string{"requests"}}
		if strings.Count(format, undecidedHost) != want.open || strings.Count(format, "$host") != want.open || rules.Check() == nil {
			t.Errorf("%s has the advice %v", names, waits)
			continue
		}
		rules.LogFormats[0] = strings.Replace(strings.Replace(format, undecidedHost, "$other", want.open-1), undecidedHost, "$host", 1)
		if got := countAll(t, rules, line); got.requests()[want.key] != 1 || got.waits != nil {
			t.Errorf("%s gives %+v", rules.LogFormats, got)
		}
	}
}

func TestAPrintedFormatGuessesNoField(t *testing.T) {
	const start = `192.0.2.1 - - [10/Dec/2026:10:53:20 +0000] "GET http://h/a HTTP/1.1" `
	for _, line := range []string{
		`[2026-12-10T10:53:20.100Z] "GET /a HTTP/1.1" 200 - via_upstream - "-" 0 1000 4 3 "-" "Till/9" "5f0c" "shop.example" "10.0.0.5:80" outbound|80||web`,
		start + `200 1000 200 1000 0 0 90 250 120 230 2 DIRECT FIN FIN TCP_MISS`, start + `412 200 1000`, start + `200 1000 MISS HIT`,
	} {
		for _, fields := range [][]string{nil, {"host="}} {
			m := flagInAdvice.FindStringSubmatch(fmt.Sprint(countAll(t, Rules{Fields: fields}, line).waits))
			if m == nil || m[1] == "" || (Rules{Counters: Measures, LogFormats: m[2:3]}).Check() == nil {
				t.Errorf("%s\nwith %v has the flag %q", line, fields, m)
			}
		}
	}
}

func TestAPrintedFormatKeepsTheTimeAndTheDetails(t *testing.T) {
	const line = `10.9.0.1 - - "GET /a HTTP/1.1" 200 9 "-" "Till/2" shop.example 1799388000.500 client_ip=192.0.2.1 upstream=10.0.0.4:80, 10.0.0.5:80 mime_type=text/css`
	m := flagInAdvice.FindStringSubmatch(fmt.Sprint(countAll(t, Rules{}, line).waits))
	rules := Rules{LogFormats: m[2:3]}
	got := fmt.Sprintln(keyIn(t, rules, "client", line), keyIn(t, rules, "origin", line), keyIn(t, rules, "type", line), keyIn(t, rules, "agent", line),
		newParser(t, rules).parse(line).Ended.Unix())
	if got != "192.0.2.1/shop.example 10.0.0.5:80/200/shop.example text/css Till/2 1799388000\n" {
		t.Errorf("%s gives %s", m[2], got)
	}
}
