package accesslog

import (
	"bytes"
	"testing"
)

func TestNoHonestLineIsTakenForCutAtAPage(t *testing.T) {
	const end = ` [06/Jan/2027:10:00:00 +0000] "GET /a HTTP/1.1" 200 100 "-" "curl [en]"` + "\n"
	for _, fronts := range [][]string{
		{"110.0.0.17 - -", "2001:db8::1 - -", "::ffff:10.0.0.1 - ann", "10.0.0.1 - ann lee", "dead.beef - -", "- - -", "unix: - -"},
		{"10.0.0.1 - -", "10.0.0.1, 10.0.0.2 - -", "10.0.0.1, 10.0.0.2, 10.0.0.3 - -", "10.0.0.1,10.0.0.2 - -", "- - -"},
		{"shop:80 10.0.0.1 - -", "shop:80 10.0.0.1, 10.0.0.2 - -", "shop:80 10.0.0.1 - ann lee", "shop:80 - - -"},
		{"10.0.0.9 10.0.0.1 - -", "10.0.0.9 10.0.0.1, 10.0.0.2 - -", "10.0.0.9 - - -"},
		{"Jan  6 10:00:00 shop nginx: 10.0.0.1 - -", "Jan 10 10:00:00 shop nginx: 10.0.0.1 - -"},
	} {
		for _, first := range fronts {
			for _, second := range fronts {
				lines := []byte(first + end + second + end)
				for at := range lines {
					if cuts := PageCuts(lines, int64(pageBytes-at)); cuts != nil {
						t.Errorf("%q is taken for cut before %q", lines[:at], lines[at:])
					}
				}
			}
		}
	}
}

func TestABracketInAnAgentIsNoSecondTime(t *testing.T) {
	for _, front := range []string{`shop [06/Jan/2027:10:00:00 +0000] 10.0.0.1`, `"10.0.0.1" "-" [06/Jan/2027:10:00:00 +0000] shop`} {
		lines := bytes.Repeat([]byte(front+` "GET /a HTTP/1.1" 200 100 "-" "Mobile Safari/537.36 [FB_IAB/FB4A;]"`+"\n"), 2)
		for at := range lines {
			if cuts := PageCuts(lines, int64(pageBytes-at)); cuts != nil {
				t.Errorf("%q is taken for cut before %q", lines[:at], lines[at:])
			}
		}
	}
}

func BenchmarkPageCuts(b *testing.B) {
	lines := bytes.Repeat([]byte(`10.0.0.17 - - [06/Jan/2027:10:00:00 +0000] "GET /a HTTP/1.1" 200 100 "-" "curl/8.1"`+"\n"), 50_000)
	b.SetBytes(int64(len(lines)))
	for b.Loop() {
		PageCuts(lines, 0)
	}
}
