package store

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/repair"
)

// runJob sends batches that are all alike.
func runJob(t *testing.T, s *Store, isNew bool, first, last uint64) {
	t.Helper()
	for n := first; n <= last; n++ {
		must(sendNumbered(t, s, repair.Newest, isNew, "job", n, 1))
	}
}

// replayJob sends them again, as a producer that sends no header does.
func replayJob(t *testing.T, s *Store, first, last uint64) {
	t.Helper()
	for n := first; n <= last; n++ {
		must(sendNumbered(t, s, repair.Unstated, false, "job", n, 1))
	}
}

// forkedJob returns a store with five batches of a job, and a copy with two.
func forkedJob(t *testing.T) (s, old *Store) {
	s = mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	runJob(t, s, true, 1, 2)
	old = copyOf(t, s)
	runJob(t, s, true, 3, 5)
	return s, old
}

// Bug 494. The job has gone back with the disk, and runs again before a coordinator is met.
func TestNewBatchesDoNotPassForAReplayWithTheSameContents(t *testing.T) {
	for last := uint64(3); last <= 6; last++ {
		s, old := forkedJob(t)
		runJob(t, old, true, 3, last)
		wantError(t, old.Owe(nil, tipOf(s)), nil)
		runJob(t, old, false, last+1, 7)
		old = reopen(t, old)
		wantBehind(t, old, true)
		wantError(t, old.AcceptLoss(), nil)
		wantError(t, old.Owe(nil, tipOf(s)), nil)
		wantHeld(t, old, tipOf(s), true)
	}
}

// The copy stands for a process that was reverted with its memory. The lost batches came in a later run.
func TestAReplayAfterAGapIsNoRetry(t *testing.T) {
	old := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	runJob(t, old, true, 1, 2)
	s := copyOf(t, old)
	runJob(t, s, true, 3, 4)
	_, err := sendNumbered(t, old, repair.Unstated, true, "job", 5, 1)
	if !errors.As(err, new(*GapError)) {
		t.Fatal(err)
	}
	runJob(t, old, false, 3, 4)
	old = reopen(t, old)
	wantError(t, old.Owe(nil, tipOf(s)), nil)
	runJob(t, old, true, 5, 5)
	wantBehind(t, old, false)
}

func TestNewBatchesThatWereReplayedFaithfullyAreNotDoubted(t *testing.T) {
	for _, restarted := range []bool{true, false} {
		s, old := forkedJob(t)
		runJob(t, old, false, 3, 5)
		runJob(t, old, true, 6, 6)
		wantError(t, old.Owe(nil, tipOf(s)), nil)
		wantBehind(t, old, false)

		// The first disk returns.
		if restarted {
			s = reopen(t, s)
		}
		wantError(t, s.Owe(nil, tipOf(old)), nil)
		runJob(t, s, false, 6, 6)
		wantBehind(t, s, false)
	}
}

// An empty batch is like any other, so nothing is lost if a new one takes its number.
func TestANewEmptyBatchMayStandForALostOne(t *testing.T) {
	s, _ := forkedJob(t)
	old := copyOf(t, s)
	for _, disk := range []*Store{s, old} {
		b := disk.NewBatch("job", 6)
		b.Numbered(repair.Newest, true)
		must(disk.Apply(t.Context(), b))
	}
	wantError(t, old.Owe(nil, tipOf(s)), nil)
	wantBehind(t, old, false)
}

// Bug 493. The producer has sent five batches, and starts its replay at the first that the backup lacks.
func TestAReplayThatLeavesNoGapIsNotCountedBeforeItsEnd(t *testing.T) {
	s := restoredJob(t)
	replayJob(t, s, 3, 3)
	wantBehind(t, s, true)
}

// This is what 'treetop restore' tells producers to do.
func TestAReplayThatOpensWithTheNewestBatchIsCountedAtItsEnd(t *testing.T) {
	s := restoredJob(t)
	if _, err := send(s, "job", 5, one("/a", 1)); !errors.As(err, new(*GapError)) {
		t.Fatal(err)
	}
	for n := uint64(3); n <= 5; n++ {
		wantBehind(t, s, true)
		replayJob(t, s, n, n)
	}
	wantBehind(t, s, false)
}

// restoredJob returns a restored store that has two batches of a job, and waits only for that.
func restoredJob(t *testing.T) *Store {
	s, old := forkedJob(t)
	opts := s.opts
	opts.FS = vfs.NewMem()
	must(Restore(opts.FS, testDir, bytes.NewReader(backupOf(t, old))))
	restored := mustOpen(t, opts)
	wantError(t, restored.Vouch(nil), nil)
	wantBehind(t, restored, true)
	return restored
}
