package accesslog

import (
	"os"
	"strings"
	"testing"
)

const squid2Hit = "\ttreetop squid2 1799067602.123 GET 200 - TCP_MEM_HIT 779 267 - - id=1/57 fetch_ms=- " +
	"cache_control=max-age=600 expires=- vary=- set_cookie=- authorization=- url=http://shop/a.png .\n"

func TestLabelledFieldsOfSquidsChangeNoCount(t *testing.T) {
	for _, field := range []string{"", "client=192.0.2.1 ", "vary=url=http://other/ ", "later= "} {
		line := strings.Replace(squid2Hit, "url=http://shop", field+"url=http://shop", 1)
		if got := parse(t, Rules{}, line); got != "shop/a.png [1 1 0 512 512 0]" {
			t.Errorf("with %q it gave %s", field, got)
		}
	}
}

func TestAQuestionToSquidsManagerIsNoTraffic(t *testing.T) {
	const url = "http://cache:3128/squid-internal-mgr/info"
	for line, want := range map[string]string{
		"\ttreetop squid1 1799067602.123 GET 200 - TCP_MISS 2600 300 - - url=" + url + " .":     "ignored",
		"\ttreetop squid1 1799067602.123 GET 403 - TCP_DENIED 2600 300 - - url=" + url + " .":   "ignored",
		"1799067602.123 0 127.0.0.1 TCP_MISS/200 2600 GET " + url + " - HIER_NONE/- text/plain": "ignored",
		"\ttreetop squid1 1799067602.123 GET 200 200 TCP_MISS 612 100 512 - url=" + url + " .":  "cache/squid-internal-mgr/info [1 0 1 512 0 512]",
		"1799067602.123 0 192.0.2.1 TCP_MISS/200 512 GET " + url + " - HIER_DIRECT/192.0.2.2 -": "cache/squid-internal-mgr/info [1 0 1 512 0 512]",
	} {
		if got := parse(t, Rules{}, line+"\n"); got != want {
			t.Errorf("%s\ngave %s, want %s", line, got, want)
		}
	}
}

func TestATextThatSquidHasCutIsNoKey(t *testing.T) {
	for _, c := range []struct{ version, field, value, lacks string }{
		{"", "type", strings.Repeat("a", 63), ""},
		{"", "type", strings.Repeat("a", 64), "type"},
		{"", "type", "a;" + strings.Repeat("b", 62), ""},
		{"v=3 ", "type", strings.Repeat("a", 64), ""},
		{"v=3 ", "type", strings.Repeat("a", 110), ""}, // a key has less
		{"", "agent", strings.Repeat("%20a", 64), "agent"},
		{"v=3 ", "agent", strings.Repeat("%20a", 95), "agent"},
		{"v=3 ", "agent", strings.Repeat("a", 380), ""},
	} {
		line := strings.NewReplacer(" id=", " "+c.version+"id=", "url=", c.field+"="+c.value+" url=").Replace(squid2Hit)
		if got := countOthers(t, Rules{Counters: Measures}, line); got.partial[c.field] != (c.lacks != "") {
			t.Errorf("%s gives %v, and lacks %v", line, got.rows, got.partial)
		}
	}
}

// A shop that goes back to 0.3.0 keeps Squid's settings. That release passes over new labels, but not new formats.
func TestSquidsSettingsWriteAFormatThatTheLastReleaseReads(t *testing.T) {
	settings, err := os.ReadFile("../../../deploy/caches/squid.conf")
	if err != nil || !strings.Contains(string(settings), "tgtreetop squid2 %ts.%03tu %.32rm %>Hs %<Hs %Ss %<st %<sh %<bs %#.64{Content-Range}<h v=3 ") {
		t.Errorf("the settings are (%v):\n%s", err, settings)
	}
}
