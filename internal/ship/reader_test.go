package ship

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/ship/spool"
)

func TestBatchesAreCutAtStepsAndCarryTheirTimes(t *testing.T) {
	w := newWorld(t)
	step := time.Now().Add(-30 * time.Minute).Truncate(5 * time.Minute)
	w.clock = step.Add(-11 * time.Second)
	w.serve("/a", 20)
	w.expectExact()
	var got [][2]int64
	for _, a := range w.applied {
		if ended := a.described().Ended; ended[0] != 0 {
			got = append(got, [2]int64{ended[0] - step.Unix(), ended[1] - step.Unix()})
		}
	}
	if len(got) != 2 || got[0] != [2]int64{-10, -1} || got[1] != [2]int64{0, 9} {
		t.Errorf("the batches span these seconds from the step: %v", got)
	}
}

func TestALineThatCannotBeUnderstoodIsAGapBetweenItsNeighbours(t *testing.T) {
	w := newWorld(t)
	w.serve("/a", 5)
	before := w.clock.Unix()
	w.write("GET /in/another/format 200\n")
	w.serve("/a", 5)
	w.expectGap("could not be understood")
	w.expectCounted()
	if w.gaps()[0].Since != before || w.gaps()[0].Until != before+1 {
		t.Errorf("the gap is %+v, after a line at %d", w.gaps(), before)
	}
}

func TestABatchNamesOnlyWhatItsLinesCounted(t *testing.T) {
	w := newWorld(t)
	w.tick = 0
	silent := func() { w.write(strings.Replace(w.lines("/a", 1), " cache=HIT", "", 1)) }
	silent()
	w.expectExact()
	if a := w.applied[len(w.applied)-1]; a.body != "key\trequests\n/a\t1\n" {
		t.Errorf("a line with no cache status gave %+v", a)
	}
	silent()
	w.serve("/a", 1)
	w.expectExact()
	if a := w.applied[len(w.applied)-1]; !strings.HasSuffix(a.body, "/a\t2\t100\n") || a.partial != "bytes_saved" || !a.described().BytesServed {
		t.Errorf("lines with and without one gave %+v", a)
	}
}

func TestOnceFailsIfItCountsNothingAndLeavesTheLinesUnread(t *testing.T) {
	w := newWorld(t)
	w.must(w.once())
	w.loseOutbox()
	w.restore(nil)
	w.write("HIT;100;/a\nHIT;100;/a\n")
	w.expectError(w.once(), "could be counted")
	if len(w.gaps()) == 0 {
		t.Error("the branch was not told")
	}
	w.config.Rules.Pattern, w.want["/a"] = `^(?P<cache>\w+);(?P<bytes>\d+);(?P<url>.+)`, 2
	w.must(w.once())
	w.must(w.once())
	w.expectCounted()
}

func TestOnceTakesALastLineWithNoNewlineOnlyIfItIsWhole(t *testing.T) {
	for _, unwritten := range []int{len("\n"), len(" cache=HIT\n"), 40} {
		w := newWorld(t)
		text := w.lines("/a", 3)
		w.write(text[:len(text)-unwritten])
		w.closeWriter()
		w.must(w.once())
		if (w.counted()["/a"] == 3) != (unwritten == 1) {
			t.Errorf("with %d bytes unwritten, it counted %v", unwritten, w.counted())
		}
		w.reopen()
		w.write(text[len(text)-unwritten:])
		w.serve("/b", 1)
		w.expectExact()
	}
}

// useSpool makes a spool, and turns the cache and the shipper to it.
func (w *world) useSpool() {
	w.kill()
	w.config.Log = filepath.Join(filepath.Dir(w.config.Log), "cache"+spool.Suffix)
	s, err := spool.Open(w.config.Log)
	w.must(err)
	w.must(s.Close())
	w.reopen()
}

func TestASpoolIsReadAndFreed(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.useSpool()
	w.expectExact()
	for range 3 {
		w.kill()
		w.serve("/a", 15000)
		w.expectExact()
	}
	if state, err := spool.Look(w.config.Log); err != nil || state.Held > 2<<20 {
		t.Errorf("the spool holds %d bytes: %v", state.Held, err)
	}
	w.restore(nil)
	w.expectExact()
	w.truncate()
	w.expectGap("spool")
}

func TestAFollowerMovesToASpool(t *testing.T) {
	t.Parallel()
	move := func(t *testing.T, rename bool) (w *world, old string) {
		w = newWorld(t)
		w.serve("/read", 20)
		w.expectExact()
		w.kill()
		old = w.config.Log
		if rename {
			w.serve("/unread", 20)
			w.moveToSpool()
		} else {
			w.useSpool()
		}
		both := w.lines("/both", 20)
		w.write(both)
		log, err := os.OpenFile(old, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
		w.must(err)
		_, err = log.WriteString(both)
		w.must(errors.Join(err, log.Close()))
		return w, old
	}
	followAgain := func(w *world, old string) {
		path := w.config.Log
		w.config.Log = old
		w.must(w.poll())
		w.kill()
		w.config.Log = path
	}
	t.Run("at once", func(t *testing.T) {
		w, _ := move(t, true)
		w.expectExact()
		w.kill()
		w.serve("/after", 5)
		w.expectExact()
	})
	t.Run("after a start with its old settings", func(t *testing.T) {
		w, old := move(t, true)
		followAgain(w, old)
		w.expectExact()
	})
	t.Run("with a gap, if the log was not renamed", func(t *testing.T) {
		w, old := move(t, false)
		followAgain(w, old)
		w.serve("/after", 5)
		w.expectGap("was not left as")
		w.expectCounted()
	})
}

// Otherwise a power cut could leave the outbox beyond the end of the log.
func TestLinesAreSyncedBeforeTheyAreCommitted(t *testing.T) {
	w := newWorld(t)
	w.serve("/a", 1)
	w.expectExact()
	var synced []string
	defer func(was func(*os.File) error) { syncData = was }(syncData)
	syncData = func(f *os.File) error {
		if ending := filepath.Ext(f.Name()); ending != "" {
			synced = append(synced, ending)
		}
		return nil
	}
	w.serve("/a", 1)
	w.must(w.read())
	if got := strings.Join(synced, " "); got != ".log .batches .1 .2" {
		t.Errorf("the files were synced in the order %s", got)
	}
}

func TestADeletedFileIsFreedWhileTheReaderWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.serve("/a", 1)
		w.expectExact()
		old := w.ship.reader.follower.live()
		w.rotate(".1")
		w.expectExact()
		w.remove(".1")
		wasOpen := old.file != nil
		w.ship.reader.wait(t.Context(), pollEvery)
		if !wasOpen || old.file != nil {
			t.Errorf("the file was open before the wait: %t; and after it: %t", wasOpen, old.file != nil)
		}
	})
}

func TestASpoolThatStaysGoneIsAGap(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.config.Log = filepath.Join(t.TempDir(), "log")
			w.useSpool()
			w.serve("/a", 5)
			w.expectExact()
			if restarts {
				w.kill()
			}
			w.must(os.RemoveAll(filepath.Dir(w.config.Log)))
			for minutes := range 3 {
				_, _ = w.poll(), w.poll()
				if len(w.gaps()) != minutes+1 {
					t.Fatalf("after %d minutes the gaps are %v", minutes, w.gaps())
				}
				time.Sleep(time.Minute)
			}
		})
	}
}

func TestAServersMessagesAmongItsRequestsAreNoGap(t *testing.T) {
	w := newWorld(t)
	for range 2 * mostBadInARow {
		w.write("2027/01/04 09:00:00 [error] 7#7: *1 open() failed\n" + w.lines("/a", 1))
	}
	w.expectExact()
}
