package ship

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func (w *world) expectRefusal(text string) {
	w.t.Helper()
	if err := w.poll(); !errors.As(err, new(refusal)) || !strings.Contains(err.Error(), text) {
		w.t.Fatalf("poll = %v, want a refusal that says %q", err, text)
	}
	w.stop()
}

func TestBadLinesAreSkippedAndSampled(t *testing.T) {
	w := newWorld(t)
	w.write(w.line("/a", 1, 0) + "\x1b[2Jnonsense\n\n7 /huge 9999999999999999\n8 /\xff 1\n")
	// What follows the cut in a line that is too long must not pass for a line.
	w.write(strings.Repeat("y", chunkBytes) + "9 /forged 1\n")
	w.write(strings.Repeat("\x00", chunkBytes+5) + w.line("/after-a-hole", 1, 0))
	w.expectAll()
	if w.ship.total.bad != 4 || w.ship.total.counted != 2 {
		t.Errorf("%d good lines and %d bad, want 2 and 4", w.ship.total.counted, w.ship.total.bad)
	}
	w.expectLogged(`sample="\x1b[2Jnonsense"`)
	w.restore(0)
	w.expectAll()
}

func TestLongCompressedLogsAreReadFromTheMiddle(t *testing.T) {
	for _, ending := range []string{".gz", ".zst", ".xz"} {
		w := newWorld(t)
		for i := range 300 {
			w.write(w.line("/a", uint64(i), 10_000))
			if i == 150 {
				w.expectAll()
			}
		}
		w.put(".1"+ending, pack(ending, w.content("")))
		w.must(w.writer.Truncate(0))
		w.expectAll()
		w.restore(3)
		w.expectAll()
	}
}

func TestFilesWithTheSameContentAreToldApart(t *testing.T) {
	w := newWorld(t)
	for _, suffix := range []string{"-20270101", "-20270102", "-20270103"} {
		w.write("1 /same 1\n")
		w.want["/same"]++
		w.expectAll()
		w.rename("", suffix)
		w.reopen()
	}
}

func TestLinesReadBetweenTheCopyAndTheTruncation(t *testing.T) {
	w := newWorld(t)
	w.write(w.line("/copied", 1, 0))
	w.expectAll()
	w.put(".1", w.content(""))
	w.write(w.line("/only-in-memory", 1, 0))
	w.expectAll()
	w.must(w.writer.Truncate(0))
	w.write(w.line("/new", 1, 0))
	w.expectAll()

	w.restore(0)
	w.must(w.poll())
	if got := w.counted(); !w.confessed || len(got) != 2 {
		t.Errorf("counted %v; a loss was reported: %t", got, w.confessed)
	}
	w.expectLogged("accept-loss")
}

func TestAnUnreadableFileIsNotTakenForALostOne(t *testing.T) {
	w := newWorld(t)
	w.write(w.line("/old", 1, 0))
	w.expectAll()
	old := w.content("")
	w.put(".1.lz4", []byte("\x04\x22\x4d\x18packed"))
	w.must(w.writer.Truncate(0))
	w.write(w.line("/new", 1, 0))
	w.stop()
	if err := w.poll(); err == nil || w.counted()["/new"] != 1 {
		t.Fatalf("poll = %v with %v counted; want an error that holds nothing up", err, w.counted())
	}
	w.restore(0)
	if err := w.poll(); err == nil || !strings.Contains(err.Error(), "access.log.1.lz4") || w.confessed {
		t.Fatalf("poll = %v; a loss was reported: %t", err, w.confessed)
	}
	w.put(".1", old)
	w.expectAll()
}

func TestReplayKeepsTheRulesOfItsTime(t *testing.T) {
	w := newWorld(t)
	w.write(w.line("/a?x", 1, 0))
	w.expectAll()
	w.stop()
	w.config.Rules.DropQuery = true
	w.write("2 /a?x 1\n")
	w.want["/a"] = 1
	w.restore(0)
	w.expectAll()
}

func TestAnOutboxThatIsLostOrOldIsNotTrusted(t *testing.T) {
	w := newWorld(t)
	w.write(w.line("/a", 1, 0))
	w.expectAll()
	w.stop()
	path := filepath.Join(w.config.Dir, outboxFile)
	old, err := os.ReadFile(path)
	w.must(err)
	for _, damage := range []func() error{
		func() error { return os.WriteFile(path, old, 0o600) },
		func() error { return os.Remove(path) },
	} {
		w.write(w.line("/a", 1, 0))
		w.expectAll()
		w.stop()
		w.must(damage())
		w.config.FromEnd = false
		w.expectRefusal("--from-end")
		w.config.FromEnd = true
		w.expectAll()
		// With an outbox that is in order, the flag skips nothing.
		w.stop()
		w.write(w.line("/a", 1, 0))
		w.expectAll()
	}
	w.stop()
	w.config.Name = "other"
	w.expectRefusal("a folder of its own")
}

func TestTwoShippersOfOneOutboxAreNoticed(t *testing.T) {
	w := newWorld(t)
	w.expectAll()
	if _, err := newShipper(w.config); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("opening the outbox twice: %v", err)
	}
	w.applied = append(w.applied, applied{producer: w.ship.outbox.Producer})
	w.write(w.line("/a", 1, 0))
	w.expectRefusal("another shipper")
}

func TestAVanishedFileIsReportedAndInTimeForgotten(t *testing.T) {
	w := newWorld(t)
	w.write(w.line("/a", 1, 0))
	w.expectAll()
	w.rename("", ".elsewhere")
	w.reopen()
	w.write(w.line("/b", 1, 0))
	w.expectAll()
	w.expectLogged("vanished")
	w.rename(".elsewhere", ".1")
	w.expectAll()
	w.rename(".1", ".elsewhere")
	w.expectAll()
	w.ship.outbox.cursors[0].MissedSince = time.Now().Add(-2 * forgetAfter)
	w.expectAll()
	w.stop()
	w.expectAll()
	if _, found, _ := w.ship.outbox.lookUp(2); found {
		t.Error("the outbox still has the file's batch")
	}
	w.rename(".elsewhere", ".1")
	w.expectAll()
	w.must(os.Remove(w.path(".1")))
	w.ship.outbox.Cursors += keptCursors
	w.expectAll()
	w.expectAll()
	if n := len(w.ship.outbox.cursors); n != 1 {
		t.Errorf("the outbox has %d cursors for one file", n)
	}
	w.restore(2)
	w.must(w.poll())
	if got := w.counted(); !w.confessed || got["/b"] != 1 {
		t.Errorf("counted %v; a loss was reported: %t", got, w.confessed)
	}
}

func TestTruncationBetweenTwoChunks(t *testing.T) {
	w := newWorld(t)
	fill := func(key string) {
		for range 200 {
			w.write(w.line(key, 1, 10_000))
		}
	}
	w.expectAll()
	fill("/before")
	w.during = func() bool {
		if w.counted()["/before"] > 0 && w.want["/after"] == 0 {
			w.put(".1", w.content(""))
			w.must(w.writer.Truncate(0))
			fill("/after")
		}
		return false
	}
	if err := w.poll(); !errors.Is(err, errRotating) {
		t.Errorf("poll = %v, want it to notice the rotation", err)
	}
	w.expectAll()
}

func TestAMistypedPathBindsNothing(t *testing.T) {
	w := newWorld(t)
	right := w.config
	w.config.Log, w.config.Name = right.Log+"x", "mistake"
	if err := w.poll(); err == nil || len(w.applied) > 0 {
		t.Fatalf("poll = %v, after sending %v", err, w.applied)
	}
	w.stop()
	w.config = right
	w.write(w.line("/a", 1, 0))
	w.expectAll()
}
