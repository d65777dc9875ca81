package accesslog

import (
	"fmt"
	"strings"
	"testing"
)

const recordTime = "[06/Jan/2027:10:00:00 +0000]"

var endings = map[string]string{"nginx": "cache=HIT", "varnish": `id=7 as_sent host="shop" vsl_reclen=8192 hit`}

// record has text in each field that a web client chooses freely.
func record(format string, status int, path, text string) string {
	return fmt.Sprintf(`10.0.0.1 - %[1]s %[2]s "GET http://shop%[3]s HTTP/1.1" %[4]d 10 "%[1]s" "%[1]s" %[5]s`+"\n", text, recordTime, path, status, endings[format])
}

func TestATornRecordOfNginxOrVarnishHidesNoOther(t *testing.T) {
	for format := range endings {
		for _, status := range []int{200, 404} {
			first := record(format, status, "/a", "-")
			for tear := 1; tear < len(first); tear++ {
				line := first[:tear] + record(format, 200, "/hot", "-")
				if got := parse(t, Rules{Format: format}, line); got != "bad" && got != "shop/hot [1 1 0 10 10 0]" {
					t.Errorf("%q gives %s", line, got)
				}
			}
		}
	}
}

func TestAVisitorCannotMakeARecordLookTorn(t *testing.T) {
	t.Parallel()
	for format, quote := range map[string]string{"nginx": `\x22`, "varnish": `\"`} {
		forged := strings.ReplaceAll(strings.TrimSpace(record(format, 200, "/forged", "-")), `"`, quote)
		for from := range len(forged) {
			for _, text := range []string{forged[from:], forged[:from], forged[from:] + " " + recordTime + " "} {
				text = strings.TrimSuffix(text, `\`)
				if strings.HasPrefix(text, `"`) {
					continue
				}
				lines := record(format, 200, "/a", text) + `10.0.0.1 - - ` + recordTime + ` "` + text + `" 400 0 "-" "-"` + "\n"
				expect(t, format, lines, map[string]uint64{"shop/a": 1}, false)
			}
		}
	}
}

// Each line gets a new parser, with the layout of the last.
func TestADashIsAMissOnlyInThePlaceOfAStatus(t *testing.T) {
	var layout uint64
	for i, c := range []struct{ ending, misses string }{
		{` -`, "?"}, {` HIT`, "0"}, {` -`, "1"},
		{` "-" -`, "?"}, {` "a b" MISS`, "1"}, {` "-" -`, "1"},
		{` 192.0.2.7`, "?"}, {` -`, "?"}, // the format has changed
	} {
		p := newParser(t, Rules{Counters: []string{"misses"}})
		p.Layout = layout
		for r := range p.Records([]byte(combined + c.ending)) {
			if got := describe(r, p.rules.Counters); got != "/a.png?v=1 ["+c.misses+"]" {
				t.Errorf("line %d, which ends in %q, gave %q", i, c.ending, got)
			}
		}
		layout = p.Layout
	}
	if got := countAll(t, Rules{}, combined+" -\n"+combined+" HIT\n"); got.total()[misses] != 1 || got.causes != nil {
		t.Errorf("a dash before the first status gave %+v", got)
	}
}

func TestAVisitorChoosesNeitherHostNorCacheStatus(t *testing.T) {
	for _, text := range []string{"HIT", "cache=HIT", "host=evil.example", "evil.example", "a evil.example b", "bytes=9", "x: {", "a: 1799067602.123"} {
		line := fmt.Sprintf(`10.0.0.1 - %[1]s %[2]s "GET /a HTTP/1.1" 200 10 "%[1]s" "%[1]s"`, text, recordTime)
		for _, ending := range []string{" MISS", ` "` + text + `" MISS`} {
			ordinary := strings.ReplaceAll(line+ending+"\n", text, "-")
			if got := parse(t, Rules{}, ordinary+ordinary+line+ending); got != "/a [1 0 1 10 0 10]" {
				t.Errorf("%s gave %s", line+ending, got)
			}
		}
	}
	if got := parse(t, Rules{}, combined+" 192.0.2.7 HIT\n"+combined+" hit MISS"); got != "/a.png?v=1 [1 ? ? 512 ? ?]" {
		t.Errorf("a header that is not quoted gave %s", got)
	}
}

func TestAUserCalledHITMakesNoOtherRequestAMiss(t *testing.T) {
	for _, user := range []string{"HIT", "HIT a", "HIT a b"} {
		log := "shop.example:80 " + strings.Replace(combined, "jo ann", user, 1) + "\nshop.example:80 " + strings.Replace(combined, "jo ann", "-", 1)
		if got := parse(t, Rules{Counters: []string{"misses"}}, log); got != "shop.example/a.png?v=1 [?]" {
			t.Errorf("after the user %q, a line with no cache status gave %s", user, got)
		}
	}
}

func TestAnOddProtocolLeavesEveryCounterWhole(t *testing.T) {
	for format, protocol := range map[string]string{"nginx": "HTTP/1.1 ", "varnish": "http/1.1"} {
		line := strings.Replace(record(format, 200, "/a", "-"), "HTTP/1.1", protocol, 1)
		if got := parse(t, Rules{Format: format}, line); got != "shop/a [1 1 0 10 10 0]" {
			t.Errorf("%q gave %s", line, got)
		}
	}
}

// Apache's %b is a dash for an empty body, and its %D may follow.
func TestANumberAfterADashIsNotTakenForTheSize(t *testing.T) {
	if got := countAll(t, Rules{}, `192.0.2.1 - - `+recordTime+` "GET /a HTTP/1.1" 304 - 1234 cache=HIT`+"\n"); got.waits == nil {
		t.Errorf("got %+v", got)
	}
}
