package ship

import (
	"fmt"
	"strings"
	"testing"
)

func newSquidWorld(t *testing.T) *world {
	w := newWorld(t)
	w.config.Rules = Rules{Format: "squid", Counters: []string{"requests"}}
	return w
}

// squidStart is a record up to its user's name.
func squidStart(status int, path string) string {
	return fmt.Sprintf("1799211306.001      0 127.0.0.1 TCP_MISS/%d 314 GET http://shop%s ", status, path)
}

// Bug 470.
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
			w := newSquidWorld(t)
			w.write(record + record + squidRecord(2, 200, "/hot"))
			w.want["shop/hot"] = 1
			w.expectAll()
			w.expectAdmitted(false)
			w.expectTheSameAgain()

			p, err := Rules{Format: "squid", Counters: []string{"requests"}, Shortens: true, Attentive: true}.compile()
			w.must(err)
			if _, n := p.batch(chunk{data: w.content("")}); name != "forgery" && n.counted+n.cut > 0 {
				t.Errorf("a replay of an earlier build's batch has changed: %+v", n)
			}
		})
	}
}

// Bug 485. Squid keeps the newline of headers that it cuts.
func TestARecordForgedInCutHeadersRaisesNoAlarm(t *testing.T) {
	for _, filler := range []string{"x", " "} {
		w := newSquidWorld(t)
		w.expectAll()
		w.write(squidStart(200, "/a") + "- HIER_NONE/- -" + (" [X-A: .000 0 a b/0 " + strings.Repeat(filler, 9000))[:8191] + "\n" + squidRecord(2, 200, "/hot"))
		w.want["shop/a"], w.want["shop/hot"] = 1, 1
		w.expectAll()
		w.expectAdmitted(false)
	}
}

// Bug 471.
func TestARecordThatIsTornAnywhereIsAdmitted(t *testing.T) {
	for _, ending := range []string{"\n", " [Host: shop] [Age: 1]\n"} {
		for _, status := range []int{200, 404} {
			record := strings.TrimSpace(squidRecord(1, status, "/img/a")) + ending
			for tear := 1; tear < len(record); tear++ {
				w := newSquidWorld(t)
				w.expectAll()
				w.write(record[:tear] + strings.TrimSpace(squidRecord(2, 200, "/after")) + ending)
				w.must(w.poll())
				for key := range w.counted() {
					if key != "shop/img/a" {
						t.Errorf("after %q, %s was counted", record[:tear], key)
					}
				}
				w.expectAdmitted(true)
				w.expectTheSameAgain()
				w.stop()
			}
		}
	}
}
