package ship

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// The outbox has an acknowledged batch, and one that waits for the branch.
func TestAFlippedBitCountsNothingTwiceAndHidesNoLoss(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.serve("/sent", 20)
	w.expectExact()
	w.serve("/unsent", 20)
	w.must(w.read())
	w.kill()
	w.serve("/unread", 20)
	backup, putBack := w.backup(), w.saveOutbox()
	files, _ := filepath.Glob(w.config.Dir + "/*")
	var losses int
	for _, path := range files {
		putBack()
		data, err := os.ReadFile(path)
		w.must(err)
		for bit := 0; bit < 8*len(data); bit += tier.Size(197, 29) {
			putBack()
			w.restore(backup)
			w.confessed = false
			data[bit/8] ^= 1 << (bit % 8)
			w.must(os.WriteFile(path, data, 0o600))
			data[bit/8] ^= 1 << (bit % 8)
			if filepath.Ext(path) != segmentSuffix {
				w.expectExact()
				continue
			}
			w.must(w.poll())
			want := maps.Clone(w.want)
			if w.confessed {
				losses++
				delete(want, "/unsent")
			}
			w.expectNoneTwice()
			if w.counted()["/sent"]+w.counted()["/unread"] != 40 || !w.confessed && !maps.Equal(w.counted(), want) {
				t.Fatalf("after a flip of bit %d the branch has %v; a loss was reported: %t", bit, w.counted(), w.confessed)
			}
		}
	}
	if losses == 0 {
		t.Error("no flip met the batch that was not sent")
	}
}

func TestAnOutboxWithNoWholeStateIsReplacedWithAGap(t *testing.T) {
	w := newWorld(t)
	w.serve("/a", 20)
	w.expectExact()
	w.kill()
	for _, name := range stateFiles {
		w.must(os.WriteFile(filepath.Join(w.config.Dir, name), []byte("noise"), 0o600))
	}
	w.expectGap("outbox was lost")
	w.serve("/b", 5)
	w.must(w.poll())
	w.expectCounted()
}

// A power cut can leave each write of a commit undone, torn or done, in their order.
func TestACommitIsWholeOrAbsentAfterAPowerCut(t *testing.T) {
	w := newWorld(t)
	w.serve("/a", 20)
	w.expectExact()
	backup, putBack := w.backup(), w.saveOutbox()
	w.serve("/b", 20)
	w.must(w.read())
	paths, _ := filepath.Glob(w.config.Dir + "/*") // the segments sort first
	var after [][]byte
	for _, path := range paths {
		data, err := os.ReadFile(path)
		w.must(err)
		after = append(after, data)
	}
	w.serve("/c", 20)
	for step := range 2 * len(paths) {
		putBack()
		w.restore(backup)
		for i, data := range after[:step/2+1] {
			if i == step/2 && step%2 == 0 {
				data = data[:len(data)-60]
			}
			w.must(writeAt(paths[i], data, 0))
		}
		w.expectExact()
		w.restore(nil)
		w.expectExact()
	}
}

func TestAFirstStartThatWasCutShortIsNoGap(t *testing.T) {
	w := newWorld(t)
	w.serve("/a", 5)
	w.must(errors.Join(os.Mkdir(w.config.Dir, 0o700), os.WriteFile(filepath.Join(w.config.Dir, stateFiles[0]), nil, 0o600)))
	w.expectExact()
}

func TestAFullDiskLosesNothing(t *testing.T) {
	w := newWorld(t)
	w.config.OutboxBytes = 16 << 10
	w.serve("/a", 5)
	w.must(w.read())
	segment := w.ship.outbox.segments[0].path(w.config.Dir)
	w.must(errors.Join(os.Rename(segment, segment+"~"), os.Mkdir(segment, 0o700)))
	for range 2 {
		w.serve("/b", 5)
		w.expectError(w.read(), "writing the outbox")
	}
	w.must(errors.Join(os.Remove(segment), os.Rename(segment+"~", segment)))
	w.expectExact()
}

func TestTheOutboxKeepsWithinItsSize(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.config.OutboxBytes = 8 << 10
	const slack = 1 << 10 // one commit
	for n := range 100 {
		w.serve(fmt.Sprint("/", n), 1)
		w.expectExact()
		if w.ship.outbox.size() > w.config.OutboxBytes+slack {
			t.Fatalf("the outbox has %d bytes", w.ship.outbox.size())
		}
	}
	w.restore(w.backup()[:len(w.applied)-10])
	w.expectExact()

	var err error
	for n := 0; err == nil && n < 100; n++ {
		w.serve("/waiting", 1)
		err = w.read()
	}
	if !errors.Is(err, errFull) || w.ship.outbox.size() > w.config.OutboxBytes+slack {
		t.Fatalf("with %d bytes unsent, the reader says %v", w.ship.outbox.size(), err)
	}
	w.expectError(w.poll(), "full")
	w.expectExact()

	w.restore(nil)
	w.must(w.poll())
	if !w.confessed {
		t.Error("batches that the outbox had dropped were not reported as lost")
	}
}

// fillOutbox acknowledges batches until the first has been dropped. It returns a backup that just lacks none of those that are gone.
func (w *world) fillOutbox() []applied {
	w.config.OutboxBytes = 8 << 10
	for n := range 100 {
		w.serve(fmt.Sprint("/", n), 1)
		w.expectExact()
	}
	w.must(w.read())
	st := w.ship.outbox.current()
	return w.backup()[:len(w.applied)-int(st.Last-w.ship.outbox.segments[0].first)]
}

func TestLinesThatCanWaitPushOutNoBatchThatARestoreNeeds(t *testing.T) {
	t.Parallel()
	for name, pause := range map[string]time.Duration{"a busy shop": 0, "a long outage": 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				backup := w.fillOutbox()
				var err error
				for range 100 {
					w.serve("/waiting", 1)
					err = w.read()
					time.Sleep(pause)
				}
				if !errors.Is(err, errFull) {
					t.Fatalf("the reader says %v", err)
				}
				w.restore(backup)
				w.expectError(w.poll(), "full")
				w.expectExact()
			})
		})
	}
}

func TestAcknowledgedBatchesGiveWayToLinesOnAFillingDisk(t *testing.T) {
	w := newWorld(t)
	w.fillOutbox()
	defer func(was func(string) bool) { diskIsShort = was }(diskIsShort)
	diskIsShort = func(dir string) bool { return dir == filepath.Dir(w.config.Log) }
	for range 30 {
		w.serve("/waiting", 1)
		w.must(w.read())
	}
	w.expectExact()
}

func TestOldBatchesAreDropped(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		for range 40 {
			w.serve("/a", 1)
			w.expectExact()
			time.Sleep(24 * time.Hour)
		}
		w.must(w.read())
		if n := len(w.ship.outbox.segments); n != 30 {
			t.Errorf("the outbox has the batches of %d days", n)
		}
	})
}

func TestAnOutboxHasOneShipperAndOneName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.expectExact()
		second := w.config
		w.expectError(Run(t.Context(), second), "in use by another shipper")
		second.Dir = t.TempDir()
		w.expectError(Run(t.Context(), second), "another shipper is reading")
		second.Name, second.Dir, second.Once = "second", t.TempDir(), true
		w.expectError(Run(t.Context(), second), "another shipper is reading")
		w.config.Name = "other"
		w.expectError(w.once(), `of the log named "test"`)
	})
}

func TestAnOutboxOfALaterReleaseIsRefused(t *testing.T) {
	w := newWorld(t)
	w.expectExact()
	w.kill()
	w.must(saveState(w.config.Dir, state{Version: outboxVersion + 1}))
	w.expectError(w.once(), "reads only 1 to 5")
}

func TestAShipperStopsIfItsOutboxIsDeleted(t *testing.T) {
	w := newWorld(t)
	w.serve("/a", 5)
	w.expectExact()
	w.must(os.RemoveAll(w.config.Dir))
	w.serve("/b", 5)
	if err := w.read(); !isFinal(err) {
		t.Fatalf("it would try for ever after %v", err)
	}
	w.kill()
	w.expectGap("outbox was lost")
}

func TestAMistypedPathBindsNothing(t *testing.T) {
	w := newWorld(t)
	right := w.config
	w.config.Log, w.config.Name = right.Log+"x", "mistake"
	if err := w.poll(); err == nil || len(w.applied) > 0 {
		t.Fatalf("poll = %v, after sending %v", err, w.applied)
	}
	w.kill()
	w.config = right
	w.serve("/a", 1)
	w.expectExact()
}
