package accesslog

import (
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// moduleLine ends a line as the module does.
func moduleLine(text string) string {
	return fmt.Sprintf("%s%s %08x .\n", spoolMark, text, crc32.ChecksumIEEE([]byte(spoolMark+text)))
}

const moduleRequest = ` 1799067602.123 "GET" "shop" "/a=\x22" `

func TestWhatTheModulesLinesCountFor(t *testing.T) {
	for line, want := range map[string]string{
		"nginx2" + moduleRequest + `0 0 200 512 hit 512 cache=HIT`:                  "shop/a=%22 [1 1 0 512 512 0]",
		"nginx2" + moduleRequest + `0 0 206 12 hit 512`:                             "shop/a=%22 [1 1 0 12 12 0]",
		"nginx2" + moduleRequest + `0 0 200 900 hit 512`:                            "shop/a=%22 [1 1 0 900 512 0]",
		"nginx2" + moduleRequest + `100 300 200 900 miss 600`:                       "shop/a=%22 [1 0 1 900 500 100]",
		"nginx2" + moduleRequest + `0 0 200 512 own 0`:                              "shop/a=%22 [1 0 0 512 0 0]",
		"nginx2" + moduleRequest + `70 0 503 70 miss 0`:                             "shop/a=%22 [0 0 0 0 0 70]",
		"nginx2" + moduleRequest + `0 0 404 70 hit 70`:                              "ignored",
		"nginx2" + moduleRequest + `0 0 200 5 hit 5 agent="a b=\x22 7" type= new=1`: "shop/a=%22 [1 1 0 5 5 0]",
		"nginx2part" + moduleRequest + `300`:                                        "shop/a=%22 [0 0 0 0 0 300]",
		"nginx2part" + moduleRequest + `300 client=192.0.2.1`:                       "shop/a=%22 [0 0 0 0 0 300]",
		"nginx2lost 1799067602.123 7":                                               "bad",
		"nginx2" + moduleRequest + `0 0 200 512 hit`:                                "bad",
		"nginx2" + moduleRequest + `0 -1 200 512 hit 512`:                           "bad",
		"nginx2new" + moduleRequest + `0 0 200 512 hit 512`:                         "bad",
	} {
		if got := parse(t, Rules{}, moduleLine(line)); got != want {
			t.Errorf("%s gives %s, want %s", line, got, want)
		}
	}
}

func TestNoChangedBitOfTheModulesLineGoesUnseen(t *testing.T) {
	line := moduleLine("nginx2" + moduleRequest + "100 300 200 900 miss 600 cache=MISS")
	want := countAll(t, Rules{}, line).keys["shop/a=%22"]
	for i := range 8 * len(line) {
		changed := []byte(line)
		changed[i/8] ^= 1 << (i % 8)
		if got := countAll(t, Rules{}, string(changed)); got.unreadable == 0 && got.keys["shop/a=%22"] != want {
			t.Errorf("%q counts as %v, with no mark", changed, got.keys)
		}
	}
}

func TestTheMapsLinesArePartlyCountedOnlyAfterTheUpgrade(t *testing.T) {
	for upgraded, want := range map[int64][]string{1799067603: nil, 1799067602: newParser(t, Rules{}).rules.Counters} {
		p := newParser(t, Rules{})
		p.Upgraded = time.Unix(upgraded, 0)
		for r := range p.Records([]byte(nginxHit)) {
			if !slices.Equal(r.Values, []uint64{1, 1, 0, 512, 512, 0}) || !slices.Equal(r.Unknown, want) || (r.Cause == ErrNoModule) != (want != nil) {
				t.Errorf("with an upgrade at %d: %+v", upgraded, r)
			}
		}
	}
}

// Each fixture has what nginx wrote with that release's settings, and what that release made of it.
func TestTheSpoolsOfEarlierReleasesCountAsTheyDid(t *testing.T) {
	for _, release := range []string{"4b159d91", "e805e1da"} {
		lines, err1 := os.ReadFile("testdata/nginx1-" + release + ".lines")
		want, err2 := os.ReadFile("testdata/nginx1-" + release + ".counts")
		if err1 != nil || err2 != nil {
			t.Fatal(err1, err2)
		}
		p := newParser(t, Rules{})
		p.Upgraded = time.Unix(1<<32, 0)
		counts := countWith(p, string(lines))
		var got []string
		for key, values := range counts.keys {
			got = append(got, fmt.Sprintln(key, values))
		}
		slices.Sort(got)
		if strings.Join(got, "") != string(want) || counts.causes != nil {
			t.Errorf("%s's spool counts as\n%s%v", release, strings.Join(got, ""), counts.causes)
		}
	}
}
