package accesslog

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

const (
	nginxHit = "\ttreetop nginx1 1799067602.123 1 \"GET\" \"shop\" \"/a.png\" 200 512 \"HIT\" \"-\" \"-\" \"\" \"\" .\n"
	squidHit = "\ttreetop squid1 1799067602.123 GET 200 - TCP_MEM_HIT 779 267 - - url=http://shop/a.png .\n"
)

func varnishRequest(id int, begin, link, handling string, sent int) string {
	return fmt.Sprintf("\ttreetop varnish1 id=%d %q %q 1799067601.000000 1799067602.123000 - - - "+
		`"GET" "shop" "/a.png" "-" "-" "" "" 200 - %q %d - - - .`+"\n", id, begin, link, handling, sent)
}

func varnishFetch(id int, begin string, status, fetched int) string {
	return fmt.Sprintf("\ttreetop varnish1 id=%d %q \"-\" 1799067601.000100 - - 1799067602.000000 - "+
		`"GET" "-" "-" "shop" "/a.png" "" "" 200 %d "-" - %d - - .`+"\n", id, begin, status, fetched)
}

func TestALineOfASpoolThatIsTornAnywhereCostsOnlyItself(t *testing.T) {
	for _, line := range []string{nginxHit, squidHit, varnishRequest(2, "req 1 rxreq", "-", "hit", 512)} {
		for tear := 1; tear < len(line)-1; tear++ {
			got := countAll(t, Rules{}, line[:tear]+line)
			if got.keys["shop/a.png"] != [...]uint64{1, 1, 0, 512, 512, 0} || !slices.Equal(got.causes, []error{ErrTorn}) || got.bytesServed {
				t.Errorf("after %q: %+v", line[:tear], got)
			}
		}
	}
}

// A shipper may restart between any two lines. It then counts the same fetches, and saves no more.
func TestVarnishsSavingsThatTakeSeveralLines(t *testing.T) {
	earlier := strings.ReplaceAll(varnishFetch(1, "bereq 0 fetch", 200, 0), "17990676", "17990675")
	for name, c := range map[string]struct {
		lines          []string
		saved, fetched uint64
	}{
		"grace":             {[]string{varnishRequest(2, "req 1 rxreq", "bereq 3 bgfetch", "hit", 900), varnishFetch(3, "bereq 2 bgfetch", 200, 900)}, 0, 900},
		"grace and failure": {[]string{varnishRequest(2, "req 1 rxreq", "bereq 3 bgfetch", "hit", 900), varnishFetch(3, "bereq 2 bgfetch", 503, 100)}, 800, 100},
		"revalidation":      {[]string{varnishFetch(3, "bereq 2 fetch", 304, 0), varnishRequest(2, "req 1 rxreq", "bereq 3 fetch", "miss", 900)}, 900, 0},
		"unpacked miss":     {[]string{varnishFetch(3, "bereq 2 fetch", 200, 100), varnishRequest(2, "req 1 rxreq", "bereq 3 fetch", "miss", 900)}, 0, 100},
		"restart":           {[]string{varnishFetch(3, "bereq 2 pass", 200, 100), varnishRequest(4, "req 2 restart after 3", "-", "hit", 900)}, 800, 100},
		"restart and grace": {[]string{varnishRequest(4, "req 2 restart after 3", "-", "hit", 900), varnishFetch(3, "bereq 2 bgfetch", 200, 100)}, 800, 100},
		"page": {[]string{
			varnishFetch(4, "bereq 3 pass", 200, 500), varnishRequest(3, "req 2 esi 1", "bereq 4 pass", "pass", 500),
			varnishRequest(5, "req 2 esi 1", "-", "hit", 30), varnishRequest(2, "req 1 rxreq", "req 3 esi 1", "hit", 900),
		}, 400, 500},
	} {
		for restart := 1; restart <= len(c.lines); restart++ {
			a := countAll(t, Rules{}, earlier+strings.Join(c.lines[:restart], "")).total()
			b := countAll(t, Rules{}, strings.Join(c.lines[restart:], "")).total()
			saved := a[bytesSaved] + b[bytesSaved]
			if a[requests]+b[requests] != 1 || a[bytesMissed]+b[bytesMissed] != c.fetched || saved > c.saved || restart == len(c.lines) && saved != c.saved {
				t.Errorf("%s, with a restart after line %d: %v and %v", name, restart, a, b)
			}
		}
	}
}

func TestTheMemoryOfVarnishsTransactionsIsBounded(t *testing.T) {
	p := newParser(t, Rules{})
	for id := range 3 * rememberedTransactions {
		for range p.Records([]byte(varnishFetch(id, "bereq 1 fetch", 200, 1))) {
		}
	}
	if n := len(p.varnish.recent) + len(p.varnish.older); n > 2*rememberedTransactions {
		t.Errorf("%d are remembered", n)
	}
}

func TestNginxSavesNothingWhereItsListOfFetchesIsCut(t *testing.T) {
	line := strings.Replace(nginxHit, `"" ""`, `"`+strings.Repeat(" 0", nginxPartsBytes/2)+`" ""`, 1)
	if got := parse(t, Rules{}, line); got != "shop/a.png [1 1 0 512 ? 0]" || countAll(t, Rules{}, line).total()[bytesSaved] != 0 {
		t.Error(got)
	}
}

func TestFetchesBeyondNginxsListAreAddedUpAcrossARestart(t *testing.T) {
	full := strings.Repeat(" 0", nginxPartsBytes/2)
	part := strings.NewReplacer(` 1 "GET"`, ` 0 "GET"`, `"HIT" "-"`, `"MISS" "100"`).Replace(nginxHit)
	first, later := strings.Replace(part, `"" ""`, `"" a1=""`, 1), strings.Replace(part, `"" ""`, `a1="" a1=""`, 1)
	rest := later + strings.Replace(nginxHit, `"" ""`, `a1="`+full+`" a1=""`, 1)
	before, after := newParser(t, Rules{}), newParser(t, Rules{})
	countWith(before, first+later+strings.ReplaceAll(first+later, "a1=", "b2="))
	after.Recall(before.Memory())
	if got := countWith(after, rest); got.total()[bytesSaved] != 312 || got.causes != nil {
		t.Errorf("counted %+v", got)
	}
	if got := countAll(t, Rules{}, rest); got.total()[bytesSaved] != 0 || !slices.Equal(got.causes, []error{errManySteps}) {
		t.Errorf("without the first lines, counted %+v", got)
	}
}

func TestARestartWhoseFetchesAreUnknownIsPartlyCounted(t *testing.T) {
	for _, lines := range []string{
		varnishRequest(4, "req 2 restart", "-", "hit", 900),
		varnishRequest(7, "req 2 esi 1 restart 3 after 4 6", "-", "hit", 900),
		varnishFetch(5, "bereq 4 fetch", 304, 0) + varnishRequest(4, "req 2 restart after 3", "bereq 5 fetch", "miss", 900),
	} {
		if got := countAll(t, Rules{}, lines); got.total()[bytesSaved] != 0 || !slices.Equal(got.causes, []error{errManySteps}) {
			t.Errorf("counted %+v of\n%s", got, lines)
		}
	}
}

func TestAURLThatASpoolHasCutIsPartlyCounted(t *testing.T) {
	for line, length := range map[string]int{squidHit: 7900, squid2Hit: squidURLBytes, varnishRequest(2, "req 1 rxreq", "-", "hit", 512): varnishURLBytes} {
		got := countAll(t, Rules{}, strings.Replace(line, "a.png", strings.Repeat("a", length), 1))
		if got.total()[bytesSaved] != 512 || got.unreadable > 0 || !slices.Equal(got.causes, []error{errCutURL}) {
			t.Errorf("counted %v, with the causes %v", got.total(), got.causes)
		}
	}
}

func TestNoContentRangeHidesALineOfSquids(t *testing.T) {
	for _, header := range []string{"url=", "url=http://other/b", "a=b", "="} {
		line := "\ttreetop squid1 1800000000.000 GET 200 200 TCP_MISS 1100 100 1000 " + header + " url=http://shop/a .\n"
		if got := countAll(t, Rules{}, line); got.causes != nil || got.keys["shop/a"][bytesMissed] != 1000 {
			t.Errorf("%s: counted %+v", header, got)
		}
	}
}

func TestSlicesThatSendMoreThanTheyFetchedAreDoubted(t *testing.T) {
	for parts, want := range map[string][]error{"": {errLastSlice}, " 500": nil} {
		line := "\ttreetop nginx1 1799067602.123 1 " + `"GET" "shop" "/a" 206 700 "MISS" "500" 700="600" "` + parts + `" "" .`
		if got := countAll(t, Rules{}, line); !slices.Equal(got.causes, want) {
			t.Errorf("%s gives %+v", line, got)
		}
	}
}

func TestALineOfNginxsThatCannotKnowItsSubrequestsSavesNothing(t *testing.T) {
	line := "\ttreetop nginx1 1799067602.123 1 " + `"GET" "shop" "/a" 200 700 "HIT" "" "" "?" "" .`
	if got := countAll(t, Rules{}, line); got.total()[requests] != 1 || got.total()[bytesSaved] != 0 || !slices.Equal(got.causes, []error{ErrNoModule}) {
		t.Errorf("%s gives %+v", line, got)
	}
}

// These are lines of 0.3.0, whose writers gave fewer facts.
func TestWhatAnEarlierLineDoesNotShowIsMarked(t *testing.T) {
	rules := Rules{Counters: []string{"requests", "bytes_missed", "uncacheable"}}
	fetch := strings.Replace(varnishFetch(3, "bereq 2 fetch", 200, 900), " .", ` ttl="VCL 120 10 0 1 uncacheable" origin="shop" .`, 1)
	if got := countOthers(t, rules, fetch); !got.unknown["uncacheable"] || fmt.Sprint(got.rows["origin shop/200/shop/"]) != "[1 900 1]" {
		t.Errorf("%s gives %+v", fetch, got)
	}
	pipe := "\ttreetop varnish1 id=2 " + `"req 1 rxreq" "bereq 3 pipe" 1799067602.0 - 1799067603.0 - - "GET" "shop" "/a" "-" "-" "-" "-" - - "pipe" - - 900 - origin="-" .`
	if got := countOthers(t, rules, pipe); !got.partial["origin"] || fmt.Sprint(got.rows[" shop/a"]) != "[0 900 0]" {
		t.Errorf("%s gives %+v", pipe, got)
	}
}

// The writers of that build made the lines, and its parser the counts.
func TestTheSpoolsOfAnEarlierBuildGiveTheSameObjects(t *testing.T) {
	for _, name := range []string{"nginx", "varnish", "squid"} {
		lines, err := os.ReadFile("testdata/" + name + "-b2086de3.lines")
		want, noCounts := os.ReadFile("testdata/" + name + "-b2086de3.counts")
		if err != nil || noCounts != nil {
			t.Fatal(err, noCounts)
		}
		if got := countAll(t, Rules{}, string(lines)); fmt.Sprintln(got.keys, got.unreadable, got.causes) != string(want) {
			t.Errorf("%s: got %+v, want %s", name, got, want)
		}
	}
}
