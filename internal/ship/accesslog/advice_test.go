package accesslog

import (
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
