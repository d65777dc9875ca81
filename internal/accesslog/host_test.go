package accesslog

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// A run is some lines with the same text in the fields that vary, and the key that each must have.
type run struct {
	lines     int
	text, key string
}

// Each line gets a new parser with the layout of the last, as from a shipper that keeps restarting.
func TestNoRunOfRequestsMovesTheHost(t *testing.T) {
	const served = recordTime + ` "GET /a HTTP/1.1" 200 10 `
	const usual = `10.0.0.1 - - ` + served + `"-" "curl" `
	for name, c := range map[string]struct {
		format string
		runs   []run
	}{
		"a night of health checks": {usual + `%s HIT`, []run{
			{3, "shop.example", "shop.example/a"}, {300, "localhost", "localhost/a"}, {300, "10.0.0.7", "10.0.0.7/a"}, {3, "shop.example", "shop.example/a"}}},
		"requests with no host": {usual + `"%s" HIT`, []run{
			{30, "shop.example", "shop.example/a"}, {300, "-", "/a"}, {3, "shop.example", "shop.example/a"}}},
		"a log that starts with health checks": {usual + `%s HIT`, []run{
			{300, "10.0.0.7", "/a"}, {3, "shop.example", "shop.example/a"}}},
		"a forwarded name": {usual + `"%s" HIT`, []run{
			{30, "-", "/a"}, {300, "other.example", "/a"}, {3, "unknown", "/a"}}},
		"a forwarded name behind a proxy": {usual + `"%s" HIT`, []run{
			{30, "192.0.2.1, 10.0.0.2", "/a"}, {300, "other.example", "/a"}}},
		"a forwarded name that is not quoted": {usual + `%s HIT`, []run{
			{30, "- https", "/a"}, {1, "a other.example https", "other.example/a"}, {3, "- https", "/a"}}},
		"a forwarded name beside the host": {usual + `"%s" shop.example HIT`, []run{
			{3, "-", "shop.example/a"}, {300, "other.example", "shop.example/a"}, {3, "-", "shop.example/a"}}},
		"a user's name": {`10.0.0.1 - %s ` + served + `"-" "curl" HIT`, []run{
			{30, "-", "/a"}, {300, "a other.example", "/a"}, {3, "jo", "/a"}}},
		"a user's name beside the host": {`10.0.0.1 - %s ` + served + `"-" "curl" shop.example HIT`, []run{
			{3, "-", "shop.example/a"}, {300, "a other.example", "shop.example/a"}, {3, "-", "shop.example/a"}}},
		"a referrer": {`10.0.0.1 - - ` + served + `%s HIT`, []run{
			{30, `"-" "curl" "-"`, "/a"}, {300, `"other.example" "-" "curl/8"`, "/a"}}},
		"a host before the referrer": {`10.0.0.1 - - ` + served + `"shop.example" %s HIT`, []run{
			{3, `"-" "curl"`, "shop.example/a"}, {300, `"app://x" "-"`, "shop.example/a"}}},
		"a second upstream": {usual + `%s shop.example HIT`, []run{
			{30, "10.0.0.8:80", "shop.example/a"}, {3, "10.0.0.8:80, 10.0.0.9:80", "shop.example/a"}, {3, "-", "shop.example/a"}}},
		"a host added to the format, and moved": {usual + `"-" %s`, []run{
			{300, "HIT", "/a"}, {300, "shop.example HIT", "shop.example/a"}, {3, "HIT 0.1 shop.example", "shop.example/a"}, {3, "0.003 HIT", "/a"}}},
	} {
		var layout uint64
		for _, run := range c.runs {
			got := map[string]int{}
			for range run.lines {
				p := newParser(t, Rules{})
				p.Layout = layout
				for r := range p.Records(fmt.Appendf(nil, c.format, run.text)) {
					got[r.Key]++
				}
				layout = p.Layout
			}
			if !maps.Equal(got, map[string]int{run.key: run.lines}) {
				t.Errorf("%s: %+v gave %v", name, run, got)
			}
		}
	}
}

func TestAGivenHostOnlyFillsInAMissingOne(t *testing.T) {
	log := strings.Repeat(plainRequest+" - blog.example HIT\n", 25)
	for _, end := range []string{"- blog.example", "10.0.0.8:80 blog.example", "10.0.0.8:80, 10.0.0.9:80 blog.example", "10.0.0.8:80 : 10.0.0.9:80 blog.example", "- -"} {
		log += plainRequest + " " + end + " MISS\n"
	}
	if got := countAll(t, Rules{Host: "shop.example"}, log).requests(); !maps.Equal(got, map[string]uint64{"blog.example/a": 29, "shop.example/a": 1}) {
		t.Error(got)
	}
	log = strings.Repeat(plainRequest+" 10.0.0.8:80 MISS\n", 25) + strings.Repeat(plainRequest+" origin.example MISS\n", 5)
	if got := countAll(t, Rules{Host: "shop.example"}, log).requests(); got["shop.example/a"] != 30 {
		t.Errorf("a log with no host gives %v", got)
	}
}

func TestASecondUpstreamChangesNoHost(t *testing.T) {
	one := strings.NewReplacer("ADDR", "10.0.0.8:80", "STATUS", "200", "TIME", "0.004")
	several := []*strings.Replacer{
		one,
		strings.NewReplacer("ADDR", "10.0.0.8:80, 10.0.0.9:80", "STATUS", "502, 200", "TIME", "-, 0.004"),
		strings.NewReplacer("ADDR", "[::1]:80, unix:/run/a : 10.0.0.9:80", "STATUS", "502, 404 : 200", "TIME", "0.001, - : 0.004"),
	}
	for _, format := range []string{
		"ADDR HOST MISS", `ADDR "HOST" MISS`, "ADDR MISS HOST", "ADDR STATUS TIME HOST MISS", "ADDR https HOST MISS", "STATUS HOST MISS",
		"ua=ADDR us=STATUS HOST MISS", "HOST ADDR https MISS", "0.005, 0.004, HOST https MISS", "10.0.0.8:80, HOST https MISS",
	} {
		line := func(r *strings.Replacer, host string) string {
			return plainRequest + " " + strings.Replace(r.Replace(format), "HOST", host, 1) + "\n"
		}
		log := strings.Repeat(line(one, "blog.example"), 25)
		for _, r := range several {
			log += line(r, "intranet") + line(r, "blog.example")
		}
		for _, given := range []string{"", "shop.example"} {
			if got := countAll(t, Rules{Host: given}, log).requests(); !maps.Equal(got, map[string]uint64{"blog.example/a": 28, "intranet/a": 3}) {
				t.Errorf("%s with --host %q gives %v", format, given, got)
			}
		}
	}
}

func TestADeadGroupOfUpstreamsChangesNoHost(t *testing.T) {
	hit, miss := strings.NewReplacer("ADDR", "-", "STATUS", "-"), strings.NewReplacer("ADDR", "10.0.0.8:80", "STATUS", "200")
	dead := strings.NewReplacer("ADDR", "origin.example : 10.0.0.9:80", "STATUS", "502 : 200")
	for _, format := range []string{"ADDR STATUS blog.example MISS", "ADDR blog.example MISS", "blog.example ADDR STATUS MISS", "blog.example : ADDR MISS"} {
		lines := func(r *strings.Replacer, n int) string {
			return strings.Repeat(plainRequest+" "+r.Replace(format)+"\n", n)
		}
		log := lines(miss, 1) + lines(hit, 49) + lines(dead, 40) + lines(miss, 10)
		if got := countAll(t, Rules{}, log).requests(); !maps.Equal(got, map[string]uint64{"blog.example/a": 100}) {
			t.Errorf("%s gives %v", format, got)
		}
	}
}

func TestALogThatStartsWithRetriesKeepsItsHosts(t *testing.T) {
	plain := strings.NewReplacer("ADDR", "10.0.0.8:80", "STATUS", "200", "TIME", "0.004")
	retried := strings.NewReplacer("ADDR", "10.0.0.8:80, 10.0.0.9:80", "STATUS", "502, 200", "TIME", "0.004, -")
	for _, format := range []string{`ADDR HOST "-"`, "ADDR HOST http", "ADDR STATUS HOST", "STATUS HOST http", "TIME HOST"} {
		lines := func(r *strings.Replacer, host string) string {
			return strings.Repeat(plainRequest+" "+strings.Replace(r.Replace(format), "HOST", host, 1)+"\n", 50)
		}
		log := lines(retried, "blog.example") + lines(plain, "blog.example") + lines(retried, "intranet") + lines(plain, "intranet")
		for _, given := range []string{"", "shop.example"} {
			if got := countAll(t, Rules{Host: given}, log).requests(); !maps.Equal(got, map[string]uint64{"blog.example/a": 100, "intranet/a": 100}) {
				t.Errorf("%s with --host %q gives %v", format, given, got)
			}
		}
	}
}

func TestRetriesMoveNoHostInAFormatWithCommas(t *testing.T) {
	if knownbug.Open(t, 2132, `shop.example/a:50`) {
		return
	}
	log := strings.Repeat(plainRequest+" 502, 200, blog.example\n", 50) + strings.Repeat(plainRequest+" 200, blog.example\n", 50)
	if got := countAll(t, Rules{Host: "shop.example"}, log).requests(); got["blog.example/a"] != 100 {
		t.Error(got)
	}
}

func TestANameThatIsPassedOverForTheServersIsDoubted(t *testing.T) {
	for _, c := range []struct {
		names, given, format string
		doubted              bool
	}{
		{names: "- www.example blog.example", doubted: true},
		{names: "- blog.example", doubted: true},
		{names: "10.0.0.5 blog.example", doubted: true},
		{names: "- 10.0.0.5 www.example:8080"},
		{names: "www.example - blog.example"},
		{names: "- blog.example", given: "www.example"},
		{names: "- blog.example", format: `"$http_x_forwarded_host" sn="$server_name"`},
	} {
		p, cause := newParser(t, Rules{Host: c.given, Counters: []string{"requests"}}), error(nil)
		p.NginxFormats = func() []string { return []string{plainRequest + " " + c.format} }
		for name := range strings.FieldsSeq(c.names) {
			for r := range p.Records([]byte(plainRequest + ` "` + name + `" sn="www.example"`)) {
				cause = r.Cause
				if r.Kind != Traffic {
					t.Errorf("%+v: %s does not count", c, name)
				}
			}
		}
		if (cause == errWhichHost) != c.doubted {
			t.Errorf("%+v: the last line's cause is %v", c, cause)
		}
	}
}
