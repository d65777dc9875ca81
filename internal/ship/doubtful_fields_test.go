package ship

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// Each line is a batch of its own, and the shipper restarts between them.
func TestADashIsAMissOnlyInThePlaceOfAStatus(t *testing.T) {
	w := newWorld(t)
	w.config.Rules = Rules{Format: "nginx", Counters: []string{"requests", "misses"}}
	for i, c := range []struct{ ending, misses string }{
		{` -`, "?"}, {` HIT`, "0"}, {` -`, "1"},
		{` "-" -`, "?"}, {` "a b" MISS`, "1"}, {` "-" -`, "1"},
		{` 192.0.2.7`, "?"}, {` -`, "?"}, // the format has changed
	} {
		w.write(strings.Replace(combined, "/a.png?v=1", fmt.Sprint("/", i), 1) + c.ending + "\n")
		w.must(w.poll())
		w.stop()
		want := fmt.Sprintf("key\trequests\tmisses\n/%d\t1\t%s\n", i, c.misses)
		if c.misses == "?" {
			want = fmt.Sprintf("key\trequests\n/%d\t1\n", i)
		}
		if got := w.applied[len(w.applied)-1].body; got != want {
			t.Errorf("line %d, which ends in %q, gave %q", i, c.ending, got)
		}
	}
	w.expectTheSameAgain()
}

// expectTheSameAgain empties the branch, and demands that a new process replays just what was sent before.
func (w *world) expectTheSameAgain() {
	w.t.Helper()
	before := slices.Clone(w.applied)
	w.stop()
	w.restore(0)
	w.must(w.poll())
	if !slices.Equal(w.applied[:min(len(before), len(w.applied))], before) {
		w.t.Errorf("the branch had\n%q\nand was then sent\n%q", before, w.applied)
	}
}

func TestWhatVarnishMakesOfAHostAndAURL(t *testing.T) {
	cut := "/" + strings.Repeat("a", stockVarnishURL-1)
	for _, c := range []struct{ url, host, want string }{
		{"http://Shop:80/p", "Shop:80", "shop/p [1]"},
		{"http://shop/img/p", "shop/img", "shop%2Fimg/p [1]"},
		{"http://shop:80/img/p", "shop:80/img", "shop%3A80%2Fimg/p [1]"},
		{"http://shop?x=/p", "shop?x=", "shop%3Fx=/p [1]"},
		{"http://a@shop/p", "a@shop", "a%40shop/p [1]"},
		{"http://shop/img/p", "http://shop/img", "http%3A%2F%2Fshop%2Fimg/p [1]"},
		{"http://shop.example/p", "shop", "bad, once ignored"},
		{"http://localhost/p", "-", "localhost/p [1]"},
		{"http://shop" + cut, "shop", "shop" + cut + " [1]"},
		// The rest are from a Varnish with its stock settings.
		{"http://shop" + cut, "", "bad"},
		{"http://shop" + cut[:len(cut)-2] + `\"\xe9`, "", "bad"},
		{"http://shop" + cut + "a", "", "shop" + cut + "a [1]"},
	} {
		line := `::1 - - [04/Jan/2027:13:00:02 +0000] "GET ` + c.url + ` HTTP/1.1" 200 1 "-" "x\" host=\"\" vsl_reclen=1 hit"`
		if c.host != "" {
			line += ` host="` + c.host + `" vsl_reclen=8192`
		}
		if got := parse(t, Rules{Format: "varnish", Counters: []string{"requests"}}, line+" hit"); got != c.want {
			t.Errorf("%s\ngave %s, want %s", line, got, c.want)
		}
	}
	if got := parse(t, Rules{Format: "json", Counters: []string{"requests"}}, `{"http_host":"shop/img","uri":"/p"}`); got != "shop%2Fimg/p [1]" {
		t.Errorf("a host in JSON gave %s", got)
	}

	w := newWorld(t)
	w.config.Rules = Rules{Format: "varnish", Counters: []string{"requests"}}
	w.write(`::1 - - [04/Jan/2027:13:00:02 +0000] "GET http://shop` + cut + ` HTTP/1.1" 200 1 "-" "-" hit` + "\n")
	w.expectAll()
	if got := w.applied[len(w.applied)-1]; got.partial != "requests" {
		t.Errorf("a URL that was cut is left out, and the branch is told only %+v", got)
	}
	w.expectTheSameAgain()
}

// Version 3 took any last dash, and any status that it did not know, for a miss.
func TestTheBatchesOfAnOutboxOfVersion3AreReplayedAsTheyWere(t *testing.T) {
	w := newWorld(t)
	w.config.Rules = Rules{Format: "nginx", Counters: []string{"misses"}, Lenient: true}
	w.write(combined + " HIT 0.001 -\n" + combined + " -\n" + combined + " HIT\n")
	w.want["/a.png?v=1"] = 2
	w.expectAll()
	l := w.ship.outbox
	l.Version, l.Sampled, l.Rules[0].Lenient, w.config.Rules.Lenient = 3, false, false, false
	w.must(l.commit(nil))
	w.expectTheSameAgain()

	// The lines that it has kept show where the status is.
	w.write(combined + " -\n")
	w.want["/a.png?v=1"]++
	w.expectAll()
}
