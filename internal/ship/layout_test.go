package ship

import (
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/ship/accesslog"
)

const unlabelledFormat = `$remote_addr - $remote_user [$time_local] "$request" $status $body_bytes_sent "$http_referer" "$http_user_agent" $host cache=$upstream_cache_status`

// serveUnlabelled writes lines in unlabelledFormat.
func (w *world) serveUnlabelled(path string, n int) {
	w.write(strings.NewReplacer("GET shop.example", "GET ", " cache=", " shop.example cache=").Replace(w.lines("shop.example"+path, n)))
}

func (w *world) expectWait(counted int) {
	w.t.Helper()
	err := w.poll()
	w.expectError(err, "--log-format '"+unlabelledFormat+"'")
	if !isWait(err) || len(w.counted()) != counted || len(w.gaps()) > 0 {
		w.t.Fatalf("with %v it has counted %v, with the gaps %v", err, w.counted(), w.gaps())
	}
}

func (w *world) declare() {
	w.kill()
	w.config.Rules.LogFormats = []string{unlabelledFormat}
}

func TestUnclearLinesWaitForTheFlagAndThenCount(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*world){
		"nothing":       func(*world) {},
		"a kill":        (*world).kill,
		"a compression": func(w *world) { w.rotate(".1"); w.expectWait(1); w.expectWait(1); w.compress(".1") },
		"a rotation":    func(w *world) { w.rotate(".1") },
		"two rotations": func(w *world) {
			w.rotate(".1")
			w.serveUnlabelled("/between", 3)
			w.expectWait(1)
			w.rename(".1", ".2")
			w.compress(".2")
			w.rotate(".1")
		},
		"more lines than are judged at once": func(w *world) {
			w.tick = 0
			w.serveUnlabelled("/many", judgedBytes/90)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			w.expectExact() // the log is empty
			w.serve("/before", 30)
			w.expectExact()
			w.serveUnlabelled("/a", 1)
			w.expectWait(1)
			meanwhile(w)
			w.serveUnlabelled("/b", 5)
			w.expectWait(1)
			w.expectNotInOutbox("10.0.0.17", "curl")
			w.declare()
			w.expectExact()
			w.kill()
			w.expectExact()
			if !strings.Contains(w.said.String(), `layout="--log-format: $remote_addr`) {
				t.Errorf("the layout is not in %s", &w.said)
			}
		})
	}
}

func TestWaitingLinesThatAreDamagedAreAGap(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.serveUnlabelled("/a", 5)
	w.expectWait(0)
	w.declare()
	w.must(writeAt(w.config.Log, []byte("9"), 70))
	w.expectGap("lines that waited")
}

func TestARunWithOnceCountsNothingUntilTheLayoutIsDeclared(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.serveUnlabelled("/old", 5)
	w.rotate(".1")
	w.serve("/new", 50)
	w.expectError(w.once(), accesslog.ErrUnclear.Error())
	if len(w.counted()) > 0 {
		t.Errorf("counted %v", w.counted())
	}
	w.declare()
	w.must(w.once())
	w.expectCounted()
}

func TestAWaitEndsWhenNginxsSettingsComeIntoSight(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var formats []string
	w.config.NginxFormats = func(string) func() []string { return func() []string { return formats } }
	w.serveUnlabelled("/a", 5)
	w.expectWait(0)
	formats = []string{unlabelledFormat}
	w.expectExact()
}

func TestAVisitorsFirstLineHoldsUpNoOthers(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.serveForwarded("evil.example", 1)
	w.expectError(w.poll(), "--log-format")
	w.serveForwarded("-", 10)
	w.expectExact()
	w.serveForwarded("evil.example", 1)
	w.expectExact()
}

func TestASplitLineWaitsForItsLastPiece(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	const stamp = "2026-12-10T10:53:20Z stdout "
	w.write(stamp + "F " + w.lines("/a", 1))
	line := w.lines("/b", 1)
	w.write(stamp + "P " + line[:50] + "\n")
	w.must(w.poll())
	w.kill()
	w.write(stamp + "F " + line[50:])
	w.expectExact()
}

// serveForwarded writes lines with a text for X-Forwarded-For.
func (w *world) serveForwarded(text string, n int) {
	w.write(strings.ReplaceAll(w.lines("/a", n), " cache=", ` "`+text+`" cache=`))
}

func TestAVisitorsRunEndsThoughItIsMoreThanIsReadAtOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.tick = 0
	w.serveForwarded("-", 30)
	w.expectExact()
	const length = 8000
	w.serveForwarded("evil.example, "+strings.Repeat("x", length), 2*judgedBytes/length)
	w.expectError(w.poll(), "--log-format")
	w.kill()
	w.serveForwarded("-", 1)
	w.expectError(w.poll(), "--log-format")
	w.ship.reader.judged = time.Time{} // as after judgeEvery
	w.expectExact()
}

func TestARunWithOnceGetsPastALongRunOfAVisitors(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.tick = 0
	w.serveForwarded("-", 30)
	w.must(w.once())
	const length = 8000
	w.serveForwarded("evil.example, "+strings.Repeat("x", length), 2*judgedBytes/length)
	w.expectError(w.once(), "--log-format")
	w.serveForwarded("-", 1)
	w.must(w.once())
	w.expectCounted()
	w.expectNotInOutbox("10.0.0.17")
}

func TestLinesThatAreDamagedDuringAWaitAreAGap(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.serveForwarded("evil.example", 1)
	w.expectError(w.poll(), "--log-format")
	w.rotate(".1")
	w.expectError(w.poll(), "--log-format")
	w.must(writeAt(w.path(".1"), []byte("9"), 0))
	w.serveForwarded("-", 10)
	w.expectGap("lines that waited")
}

func TestARunWithOnceLeavesNoCopyOfTheLines(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.serveUnlabelled("/a", 5)
	w.expectError(w.once(), accesslog.ErrUnclear.Error())
	w.expectNotInOutbox("10.0.0.17")
}

// serveSigned writes lines in unlabelledFormat, with a token that their key is not to have.
func (w *world) serveSigned() {
	lines := w.lines("shop.example/a?v=1", 5)
	w.write(strings.NewReplacer("GET shop.example/a?", "GET /a?token=secret&", " cache=", " shop.example cache=").Replace(lines))
}

func TestWaitingLinesLeaveNoDroppedParameterInTheOutbox(t *testing.T) {
	t.Parallel()
	dropsToken := func(w *world) {
		w.fleet.SettingsUnheard, w.fleet.SettingsVersion, w.fleet.Params.DropParams = false, 1, []string{"token"}
		_ = w.poll() // it reads before it hears
	}
	for name, setUp := range map[string]func(*world){
		"--drop-param": func(w *world) { w.config.Rules.DropParams = []string{"token"} },
		"--keep-param": func(w *world) { w.config.Rules.KeepParams = []string{"v"} },
		"the fleet's":  dropsToken,
		"the fleet's, which is heard during the wait": func(w *world) {
			w.fleet.SettingsUnheard = true
			w.serveUnlabelled("/b", 1)
			w.expectWait(0)
			w.serveSigned()
			w.expectError(w.poll(), errRulesUnknown.Error())
			w.kill()
			dropsToken(w)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			setUp(w)
			for range 2 {
				w.serveSigned()
				w.expectWait(0)
			}
			w.rotate(".1")
			w.expectWait(0)
			w.expectWait(0)
			w.expectNotInOutbox("secret")
			w.declare()
			w.expectExact()
		})
	}
}

func TestWaitingLinesKeepAParameterThatIsWantedAfterAll(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.config.Rules.DropParams = []string{"token"}
	w.serveUnlabelled("/a?token=1", 5)
	w.expectWait(0)
	w.declare()
	w.config.Rules.DropParams = nil
	w.expectExact()
}
