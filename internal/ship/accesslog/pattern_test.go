package accesslog

import (
	"fmt"
	"testing"
)

func TestAPatternIsForTheLineInAWrapper(t *testing.T) {
	const line = "1799388000.500 HIT 10 /a"
	for _, wrapped := range []string{
		line, "Jan  8 06:00:02 gate cache[29]: " + line, "2027-01-08T06:00:02Z stdout F " + line,
		`{"file":"/var/log/cache.log","treetop_offset":25,"log":"` + line + `"}`,
		`{"attributes":{"log.file.name":"a.log"},"message":"` + line + `"}`,
		`{"log":"` + line + `\n","stream":"stdout","time":"2027-01-08T06:00:02Z"}`,
		`{"path":"/var/log/syslog","message":"Jan  8 06:00:02 gate cache[29]: ` + line + `"}`,
		`{"file":"/a.log","message":` + asJSON(`{"log":"`+line+`\n","stream":"stdout"}`) + `}`,
	} {
		for _, pattern := range []string{`^\S+ (?P<cache>\w+) (?P<bytes>\d+) (?P<url>\S+)`, `(?P<bytes>\d+) (?P<url>/\S+)$`, `(?P<bytes>\d+) (?P<key>/\S+)`} {
			if got := parse(t, Rules{Pattern: pattern, Counters: []string{"bytes"}}, wrapped); got != "/a [10]" {
				t.Errorf("%s gives %s by %s", wrapped, got, pattern)
			}
		}
	}
}

func TestAPatternMayDescribeTheWrapperToo(t *testing.T) {
	for _, c := range [][3]string{
		{`^\{"log":"sold (?P<key>\w+)`, `{"log":"sold A1\n","stream":"stdout"}`, "A1 [1]"},
		{`"sku":"(?P<key>[^"]+)"`, `{"msg":"sold","source":"till","sku":"A1"}`, "A1 [1]"},
		{`(?P<key>SKU-\d+)`, `{"msg":"sold","id":"SKU-1"}`, "SKU-1 [1]"},
		{`^\w+ +\d+ \S+ (?P<host>\S+) \S+ (?P<url>\S+)`, "Jan  8 06:00:02 h cache[29]: /a", "h/a [1]"},
		{`^(?P<key>\S+)`, "Jan  8 06:00:02 gate till[29]: A1", "A1 [1]"},
		{`^\S+ \S+ \S+ (?P<key>\S+)`, "2027-01-08T06:00:02Z gate till[29]: A1 sold for 5", "bad"},
		{`(?P<url>/[^\s"]+)`, `{"file":"/var/log/cache.log","log":"started"}`, "ignored"},
	} {
		if got := fmt.Sprint(parse(t, Rules{Pattern: c[0], Counters: []string{"requests"}}, c[1])); got != c[2] {
			t.Errorf("%s gives %s by %s, want %s", c[1], got, c[0], c[2])
		}
	}
}
