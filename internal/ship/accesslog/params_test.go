package accesslog

import (
	"strings"
	"testing"
)

func TestSignedURLsCountAsOneObject(t *testing.T) {
	drop, keep := Rules{DropParams: []string{"token", "utm_*"}}, Rules{KeepParams: []string{"id", "v"}}
	for _, c := range []struct {
		rules     Rules
		url, want string
	}{
		{drop, "/a?token=1", "/a"},
		{drop, "/a?token=" + strings.Repeat("x", 3000) + "&id=2", "/a?id=2"},
		{drop, "/a?utm_source=x&tokens=1&token&b=token", "/a?tokens=1&b=token"},
		{drop, "/token=1", "/token=1"},
		{keep, "/a?v=1&sig=x&id=2", "/a?v=1&id=2"},
		{keep, "/a?ids=1", "/a"},
		{Rules{}, "/a?token=1&", "/a?token=1&"},
	} {
		c.rules.Counters = []string{"requests"}
		if got := parse(t, c.rules, `192.0.2.1 - - `+recordTime+` "GET `+c.url+` HTTP/1.1" 200 1`); got != c.want+" [1]" {
			t.Errorf("%.40s gave %.60s, want %s", c.url, got, c.want)
		}
	}
	for _, rules := range []Rules{{DropParams: []string{"a*b"}}, {KeepParams: []string{"id=1"}}, {DropQuery: true, KeepParams: []string{"id"}}} {
		rules.Counters = []string{"requests"}
		if rules.Check() == nil {
			t.Errorf("%+v passes", rules)
		}
	}
}

func TestAParameterIsDroppedInAnySpelling(t *testing.T) {
	for name, logged := range map[string]string{"f%5Bx%5D": "f[x]", "f[x]": "f%5bx%5d", "é": `\xC3\xA9`, "s|g": "s%7Cg", "é*": "%C3%A9t"} {
		p, err := NewParser(Rules{Counters: []string{"requests"}, DropParams: []string{name}})
		if err != nil {
			t.Fatal(err)
		}
		for r := range p.Records([]byte(`10.0.0.1 - - [06/Jan/2027:10:00:00 +0000] "GET /a?` + logged + `=secret HTTP/1.1" 200 1`)) {
			if r.Key != "/a" {
				t.Errorf("without %s the key is %q", name, r.Key)
			}
		}
	}
}
