package ship

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/ship/spool"

	"github.com/fernway/treetop/internal/core/window"
)

func TestAPieceOfALineIsAGapOnlyIfAWholeLineFollowsIt(t *testing.T) {
	w := newWorld(t)
	w.serve("/a", 1)
	whole := w.content("")
	for cut := 1; cut < len(whole); cut++ {
		line := w.lines("/a", 1)
		w.write(line[:cut])
		w.must(w.poll())
		w.write(line[cut:])
		w.expectExact()
	}
	// After one byte, the joined line starts with another valid address.
	for cut := 2; cut < len(whole); cut++ {
		before := len(w.gaps())
		w.write(whole[:cut])
		w.must(w.poll())
		if cut%10 == 0 {
			w.kill()
		}
		w.serve("/a", 2)
		w.must(w.poll())
		if len(w.gaps()) == before {
			t.Errorf("a line after %q is no gap", whole[:cut])
		}
	}
}

func TestAWholeLineOfASpoolThatDoesNotFitIsAGap(t *testing.T) {
	w := newWorld(t)
	w.useSpool()
	w.expectExact()
	w.write(spool.LineStart + "nginx1 other fields .\n")
	w.expectGap("could not be understood")
}

func TestAPowerCutUnderAFollowedLogIsAGap(t *testing.T) {
	play(t, map[string]func(w *world){
		"it leaves zeros": func(w *world) {
			w.write(strings.Repeat("\x00", 500))
			w.serve("/b", 5)
			w.expectGap("zeros")
			w.expectCounted()
		},
		"it leaves nothing": func(w *world) {
			w.reboot()
			w.expectGap("machine went down")
		},
		"an orderly reboot is none": func(w *world) {
			w.ship.reader.stopping.Store(true)
			w.must(w.read())
			w.reboot()
			w.expectExact()
		},
	})
}

func TestABadLineOfAnOldLogSpoilsOnlyTheTimeBetweenItsNeighbours(t *testing.T) {
	for name, story := range map[string]func(w *world){
		"before an older line": func(w *world) {
			older := w.lines("/a", 1)
			w.write(w.lines("/a", 9) + "10.0.0.17 - - [06/Ja\n" + older)
		},
		"at the end of a reading": func(w *world) {
			w.put(".1", w.lines("/a", 1)+"10.0.0.17 - - [06/Ja\n")
			w.clock = w.clock.Add(8 * time.Second)
			w.serve("/a", 1)
		},
	} {
		w := newWorld(t)
		story(w)
		w.expectGap("could not be understood")
		var span window.Period
		for _, gap := range w.gaps() {
			span = span.Join(window.Period{gap.Since, cmp.Or(gap.Until, time.Now().Unix())})
		}
		if want := (window.Period{w.clock.Unix() - 9, w.clock.Unix()}); span != want {
			t.Errorf("%s: the gaps span %v, want %v", name, span, want)
		}
	}
}

func TestZerosThatStartAFileOfTheFirstRunAreNoGap(t *testing.T) {
	w := newWorld(t)
	w.put(".1", string(make([]byte, 100))+w.lines("/a", 3))
	w.write(string(make([]byte, chunkBytes+100)) + w.lines("/a", 3))
	w.expectExact()
}

func TestALineThatIsCutAfterItsTimeIsAGapWhateverFollows(t *testing.T) {
	t.Parallel()
	for cut := 44; cut < 85; cut++ {
		for _, rotates := range []bool{false, true} {
			w := newWorld(t)
			w.serve("/a", 1)
			w.expectExact()
			piece := w.lines("/b", 2)[:cut]
			w.write(piece)
			if rotates {
				w.rotate(".1")
			}
			w.serve("/c", 1)
			w.must(w.poll())
			if len(w.gaps()) == 0 {
				t.Errorf("%q is no gap; rotated: %t", piece, rotates)
			}
			w.kill()
		}
	}
}

func TestAWrongTimeBoundsNoGap(t *testing.T) {
	w := newWorld(t)
	w.serve("/a", 1)
	since := w.clock.Unix()
	w.clock = time.Now().Add(time.Hour)
	w.write(w.lines("/a", 1) + "\x00" + w.lines("/a", 1))
	w.expectGap("zeros")
	if gap := w.gaps()[0]; gap.Since != since || gap.Until > time.Now().Unix() {
		t.Errorf("the gap is %v", gap)
	}
}

func TestANewOutboxSkipsNoLineAfterASpoolsZeros(t *testing.T) {
	w := newWorld(t)
	w.useSpool()
	w.serve("/a", 1)
	w.expectExact()
	w.loseOutbox()
	w.write("\x00")
	w.expectGap("outbox")
	w.serve("/b", 2)
	w.must(w.poll())
	w.expectCounted()
}

// fillPage returns a line after which so many bytes are left of the log's page.
func (w *world) fillPage(line string, left int) string {
	padding := (2*4096 - (len(w.content(""))+len(line))%4096 - left) % 4096
	return strings.Replace(line, "curl", "curl"+strings.Repeat("x", padding), 1)
}

func TestALineThatAFullDiskCutsWhileNoShipperRunsIsAGap(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.serve("/a", 1)
	w.expectExact()
	// After one byte, the joined line starts with another valid address.
	for cut := 2; cut < 85; cut++ {
		w.kill()
		w.write(w.fillPage(w.lines("/a", 1), cut))
		before, since := len(w.gaps()), w.clock.Unix()
		w.write(w.lines("/refused", 9)[:cut])
		w.serve("/a", 2)
		w.must(w.poll())
		if gaps := w.gaps()[before:]; len(gaps) != 1 || gaps[0].Since > since+1 || gaps[0].Until < since+9 {
			t.Errorf("a cut after %d bytes at %d gives the gaps %v", cut, since, gaps)
		}
	}
}

func TestTheFirstLineOfASpoolCountsAfterZeros(t *testing.T) {
	w := newWorld(t)
	w.useSpool()
	w.write("\x00")
	w.expectGap("damaged")
	w.serve("/a", 2)
	w.must(w.poll())
	w.expectCounted()
}

func TestTwoLinesThatAreCutInsideTheirRequestsAreAGap(t *testing.T) {
	w := newWorld(t)
	w.write(w.lines("/a", 1) + w.lines("/b", 1)[:50] + w.lines("/c", 1)[:52] + w.lines("/a", 1))
	w.expectGap("torn")
}

func TestAFileThatEndsInsideALineAtAPagesEndIsAGap(t *testing.T) {
	for _, isOnce := range []bool{false, true} {
		w := newWorld(t)
		whole, piece := w.lines("/a", 3), strings.TrimSuffix(w.lines("/cut", 1), " cache=HIT\n")
		w.write(strings.Replace(whole, "curl", "curl"+strings.Repeat("x", 4096-len(whole+piece)), 1) + piece)
		delete(w.want, "/cut")
		lost := w.clock.Add(time.Hour)
		w.clock = lost.Add(time.Hour)
		w.rotate(".1")
		w.serve("/b", 3)
		if isOnce {
			w.must(w.once())
		}
		w.expectGapOver("unfinished", lost)
		w.expectCounted()
	}
}
