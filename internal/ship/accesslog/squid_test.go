package accesslog

import (
	"fmt"
	"strings"
	"testing"
)

func squidRecord(n, status int, path string) string {
	record := fmt.Sprintf("1799211306.%03d      0 127.0.0.1 TCP_MISS/%d 314 GET http://shop%s - HIER_NONE/- text/html\n", n, status, path)
	return record[:min(len(record), 8191)]
}

func TestARecordThatSquidCutsDoesNotTakeTheNextWithIt(t *testing.T) {
	for _, c := range []struct {
		status, length        int
		dropQuery, unreadable bool
		keys                  int
	}{
		{status: 400, length: 9000, keys: 1},
		{status: 200, length: 9000, keys: 1, unreadable: true},
		{status: 200, length: 9000, keys: 2, dropQuery: true},
		{status: 200, length: 8110, keys: 2}, // the cut comes after the URL
	} {
		var log string
		for n := range 3 {
			log += strings.Repeat(squidRecord(n, c.status, "/t?"+strings.Repeat("a", c.length)), n) + squidRecord(n, 200, "/hot")
		}
		got := countAll(t, Rules{DropQuery: c.dropQuery}, log)
		if got.requests()["shop/hot"] != 3 || len(got.keys) != c.keys || got.unreadable > 0 != c.unreadable {
			t.Errorf("%+v: /hot counted %d times, among %d keys; %v", c, got.requests()["shop/hot"], len(got.keys), got.causes)
		}
	}
}

// Squid's stdio module ends a cut record with a zero byte, where its daemon writes nothing.
func TestACutRecordMayEndInAZeroOrEndTheFile(t *testing.T) {
	for _, ending := range []string{"", "\x00"} {
		cut := func(status int) string { return squidRecord(1, status, "/"+strings.Repeat("a", 9000)) + ending }
		for _, status := range []int{200, 400} {
			expect(t, "squid", cut(400)+cut(400)+squidRecord(2, 200, "/hot")+cut(status), map[string]uint64{"shop/hot": 1}, status == 200)
		}
	}
}

// squidStart is a record up to its user's name.
func squidStart(status int, path string) string {
	return fmt.Sprintf("1799211306.001      0 127.0.0.1 TCP_MISS/%d 314 GET http://shop%s ", status, path)
}

func TestSpacesInACutRecordDoNotHideTheNext(t *testing.T) {
	forged := strings.TrimSpace(squidRecord(1, 200, "/forged"))
	for name, record := range map[string]string{
		"type":         (squidStart(404, "/a") + "- HIER_DIRECT/10.0.0.1 " + strings.Repeat("a\u00a0", 3000))[:8191],
		"bracket":      (squidStart(404, "/a") + "- HIER_DIRECT/10.0.0.1 [" + strings.Repeat("a\u00a0", 3000))[:8191],
		"user":         (squidStart(407, "/"+strings.Repeat("x", 8050)) + strings.Repeat("a b ", 100))[:8191],
		"long headers": squidStart(404, "/a") + "- HIER_NONE/- text/html" + (" [X: " + strings.Repeat("a ", 5000))[:8191],
		"forgery":      fmt.Sprintf("%-8191s%s] []\n", squidStart(404, "/a")+"- HIER_NONE/- text/html [X:", forged),
	} {
		t.Run(name, func(t *testing.T) {
			expect(t, "squid", record+record+squidRecord(2, 200, "/hot"), map[string]uint64{"shop/hot": 1}, false)
		})
	}
}

// Squid keeps the newline of headers that it cuts.
func TestARecordForgedInCutHeadersRaisesNoAlarm(t *testing.T) {
	for _, filler := range []string{"x", " "} {
		line := squidStart(200, "/a") + "- HIER_NONE/- -" + (" [X-A: .000 0 a b/0 " + strings.Repeat(filler, 9000))[:8191]
		expect(t, "squid", line+"\n"+squidRecord(2, 200, "/hot"), map[string]uint64{"shop/a": 1, "shop/hot": 1}, false)
	}
}

func TestARecordOfSquidThatIsTornAnywhereIsUnreadable(t *testing.T) {
	for _, ending := range []string{"\n", " [Host: shop] [Age: 1]\n"} {
		for _, status := range []int{200, 404} {
			record := strings.TrimSpace(squidRecord(1, status, "/img/a")) + ending
			for tear := 1; tear < len(record); tear++ {
				expect(t, "squid", record[:tear]+strings.TrimSpace(squidRecord(2, 200, "/after"))+ending, nil, true)
			}
		}
	}
}

func TestABareQuestionMarkCountsWhereSquidKeepsQueries(t *testing.T) {
	bare, whole := squidRecord(1, 200, "/a?"), squidRecord(2, 200, "/a?b")
	expect(t, "squid", squidRecord(1, 400, "/a?b")+bare, nil, true)
	expect(t, "squid", bare+whole, map[string]uint64{"shop/a?": 1, "shop/a?b": 1}, false)
	if got := parse(t, Rules{DropQuery: true, Counters: []string{"requests"}}, bare); got != "shop/a [1]" {
		t.Errorf("with queries dropped it gave %s", got)
	}
}

func TestARecordForgedInHeadersThatDoNotEndIsNotCounted(t *testing.T) {
	line := fmt.Sprintf("%-8191s", strings.TrimSpace(squidRecord(1, 200, "/a"))+" [X:") + squidRecord(2, 200, "/forged")
	expect(t, "squid", line, nil, true)
}
