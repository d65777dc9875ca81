package ship

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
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
		"nothing":    func(*world) {},
		"a kill":     (*world).kill,
		"a deletion": func(w *world) { w.rotate(".1"); w.expectWait(1); w.expectWait(1); w.remove(".1") },
		"a rotation": func(w *world) { w.rotate(".1") },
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
			w.declare()
			w.expectExact()
			w.kill()
			w.expectExact()
			if _, err := os.Stat(filepath.Join(w.config.Dir, heldFile)); err == nil {
				t.Error("the outbox still has the lines")
			}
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
	w.must(writeAt(filepath.Join(w.config.Dir, heldFile), []byte("9"), 70))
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

func TestLinesThatAreDamagedDuringAWaitAreAGap(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.serveForwarded("evil.example", 1)
	w.expectError(w.poll(), "--log-format")
	w.must(writeAt(filepath.Join(w.config.Dir, heldFile), []byte("9"), 0))
	w.serveForwarded("-", 10)
	w.expectGap("lines that waited")
}

func TestARunWithOnceLeavesNoCopyOfTheLines(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.serveUnlabelled("/a", 5)
	w.expectError(w.once(), accesslog.ErrUnclear.Error())
	if _, err := os.Stat(filepath.Join(w.config.Dir, heldFile)); err == nil {
		t.Error("the outbox has the lines")
	}
}

func TestWaitingLinesKeepNoDroppedParameterLongerThanTheLog(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 2826, "the outbox has the token") {
		return
	}
	w := newWorld(t)
	w.config.Rules.DropParams = []string{"token"}
	w.serveUnlabelled("/a?token=secret", 5)
	w.expectWait(0)
	w.rotate(".1")
	w.remove(".1")
	w.expectWait(0)
	if text, _ := os.ReadFile(filepath.Join(w.config.Dir, heldFile)); strings.Contains(string(text), "secret") {
		t.Error("the log is deleted, but the outbox has the token")
	}
}
