package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/repair"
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

// The job has gone back with the disk, and runs again before a coordinator is met.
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
	if !errors.As(err, new(*SkipError)) {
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

// The producer has sent five batches, and starts its replay at the first that the backup lacks.
func TestAReplayThatLeavesNoGapIsNotCountedBeforeItsEnd(t *testing.T) {
	s := restoredJob(t)
	replayJob(t, s, 3, 3)
	wantBehind(t, s, true)
}

// This is what 'treetop restore' tells producers to do.
func TestAReplayThatOpensWithTheNewestBatchIsCountedAtItsEnd(t *testing.T) {
	s := restoredJob(t)
	if _, err := send(s, "job", 5, one("/a", 1)); !errors.As(err, new(*SkipError)) {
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

// replayUpTo shows a gap with batch 5 of the job, and replays 3 and 4.
func replayUpTo(t *testing.T, s *Store, how repair.Numbering, isNew bool) *Store {
	t.Helper()
	if _, err := sendNumbered(t, s, how, isNew, "job", 5, 1); err == nil {
		t.Fatal("a gap was taken")
	}
	s = reopen(t, s)
	runJob(t, s, false, 3, 4)
	return s
}

// The lost disk had acknowledged the batch with which the producer opens.
func TestTheBatchThatShowedAGapIsWaitedForToo(t *testing.T) {
	s := replayUpTo(t, restoredJob(t), repair.Newest, false)
	wantBehind(t, s, true)
	s = reopen(t, s)
	wantBehind(t, s, true)
	runJob(t, s, false, 5, 5)
	wantBehind(t, s, false)
}

// The store sees just this if the producer has skipped numbers by mistake, and then has no batch 5.
func TestAPlainProducersNewestBatchIsWaitedFor(t *testing.T) {
	wantBehind(t, replayUpTo(t, restoredJob(t), repair.Unstated, false), true)
}

func TestANewBatchThatShowedAGapIsNotOwed(t *testing.T) {
	s := replayUpTo(t, restoredJob(t), repair.Newest, true)
	wantBehind(t, s, false)
	runJob(t, s, true, 5, 5)
}

// sendOther sends another batch than runJob does, and wants it to be refused.
func sendOther(t *testing.T, s *Store, how repair.Numbering, producer string, number uint64) {
	t.Helper()
	if _, err := sendNumbered(t, s, how, false, producer, number, 9); !errors.As(err, new(*TakenError)) {
		t.Fatalf("got %v, want to hear that the number is taken", err)
	}
}

// The job's own batch 2 was acknowledged by a disk that no coordinator saw, and the backup has an earlier one.
func TestAnotherBatchUnderANumberOfAnOldDiskIsALoss(t *testing.T) {
	for number := uint64(1); number <= 2; number++ {
		s := restoredJob(t)
		sendOther(t, s, repair.Unstated, "job", number)
		s = reopen(t, s)
		runJob(t, s, true, 3, 3)
		wantBehind(t, s, true)
		wantError(t, s.AcceptLoss(), nil)
		sendOther(t, s, repair.Unstated, "job", number)
		wantBehind(t, s, false)
	}
}

// The Go client reads the receipt, and sends its batch under the next number or reports it as lost.
func TestAProducerThatGivesWayNeedsNoPerson(t *testing.T) {
	s := restoredJob(t)
	sendOther(t, s, repair.Newest, "job", 2)
	runJob(t, s, true, 3, 3)
	wantBehind(t, s, false)
}

// The job has lost a reply, and has made its batch again with later counts. This process has the first.
func TestAChangedRetryNeedsNoPerson(t *testing.T) {
	s, _ := forkedJob(t)
	sendOther(t, s, repair.Unstated, "job", 5)
	wantBehind(t, s, false)
}

// The disk goes back to a snapshot that has another batch 5 than the one that was last acknowledged.
func TestAnotherBatchUnderANumberOfASnapshotIsALoss(t *testing.T) {
	snapshot, s := forkedJob(t)
	runJob(t, s, true, 3, 4)
	must(sendNumbered(t, s, repair.Unstated, true, "job", 5, 9))
	snapshot = reopen(t, snapshot)
	sendOther(t, snapshot, repair.Unstated, "job", 5)
	wantBehind(t, snapshot, true)
}

// beforeTheNumberWasUsedAgain returns a copy that lacks a batch 2, which came after the loss of another batch 2 was accepted.
func beforeTheNumberWasUsedAgain(t *testing.T) *Store {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	mustSend(t, s, "p", 1, one("/a", 1))
	s = reopen(t, s)
	wantGap(t, s, "p", 3, 2)
	wantError(t, s.AcceptLoss(), nil)
	old := copyOf(t, s)
	mustSend(t, s, "p", 2, one("/b", 100))
	return old
}

func TestAnAcceptedLossExcusesNoGapAtADiskThatMayBeOld(t *testing.T) {
	for _, repeats := range []bool{false, true} {
		old := beforeTheNumberWasUsedAgain(t)
		wantError(t, markCopied(old), nil)
		if repeats {
			mustSend(t, old, "p", 1, one("/a", 1))
		}
		wantGap(t, old, "p", 3, 2)
		wantBehind(t, old, true)
		replayed := copyOf(t, old)
		mustSend(t, replayed, "p", 2, one("/b", 100))
		wantBehind(t, replayed, false)
		wantError(t, old.AcceptLoss(), nil)
		wantGap(t, old, "p", 3, 2)
		wantBehind(t, old, false)
	}
}

func TestAnAcceptedLossExcusesNoGapAtASnapshotOfTheDisk(t *testing.T) {
	old := beforeTheNumberWasUsedAgain(t)
	wantGap(t, old, "p", 3, 2)
	wantBehind(t, old, true)
}

func TestARestartAfterARepeatedBatchExcusesNoGap(t *testing.T) {
	old := beforeTheNumberWasUsedAgain(t)
	wantError(t, markCopied(old), nil)
	mustSend(t, old, "p", 1, one("/a", 1))
	old = reopen(t, old)
	wantBehind(t, old, false)
	wantGap(t, old, "p", 3, 2)
	wantBehind(t, old, true)
	wantError(t, old.AcceptLoss(), nil)
	wantGap(t, old, "p", 3, 2)
	wantBehind(t, old, false)
}

// The folder of a later process may be a copy from before the numbers were used again.
func TestAnAcceptanceExcusesAGapOnlyUntilTheProcessEnds(t *testing.T) {
	for _, how := range []repair.Numbering{repair.Unstated, repair.Newest} {
		s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
		mustSend(t, s, "p", 1, one("/a", 1))
		for range 2 {
			s = reopen(t, s)
			leaveGap(t, s, how, 7)
			wantBehind(t, s, true)
			wantError(t, s.AcceptLoss(), nil)
			leaveGap(t, s, how, 7)
			wantBehind(t, s, false)
		}
	}
}

// The producer has used number 1 again, and says that number 2 was acknowledged after that.
func TestAnAcceptanceExcusesNoGapAfterItsNumbersWereUsedAgain(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	wantGap(t, s, "p", 9, 1)
	wantError(t, s.AcceptLoss(), nil)
	must(sendNumbered(t, s, repair.Newest, true, "p", 1, 1))
	leaveGap(t, s, repair.Newest, 7)
	wantBehind(t, s, true)
}

func leaveGap(t *testing.T, s *Store, how repair.Numbering, value uint64) {
	t.Helper()
	if _, err := sendNumbered(t, s, how, false, "p", 3, value); !errors.As(err, new(*SkipError)) {
		t.Fatalf("got %v, want a gap", err)
	}
}

// markCopied tells a store that its folder is a copy, and that there is no note.
func markCopied(s *Store) error { return s.KeepNote(Finding{Copied: true}, nil) }

func TestACopyWaitsForItsProducersAcrossRestarts(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	wantError(t, markCopied(s), nil)
	wantBehind(t, s, false) // it knows nobody to wait for
	mustSend(t, s, "p", 1)
	mustSend(t, s, "q", 1)
	s = reopen(t, s)
	wantError(t, markCopied(s), nil)
	mustSend(t, s, "p", 1)
	s = reopen(t, s)
	wantBehind(t, s, true)
	mustSend(t, s, "q", 2)
	wantBehind(t, s, false)
}

// The producer q took its number from the branch after the point to which the disk turns out to have gone back.
func TestThatAFolderIsACopyExplainsNoLossAway(t *testing.T) {
	for _, copied := range []bool{false, true} {
		s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
		mustSend(t, s, "p", 1)
		asked := s.NewBatch("q", 1)
		asked.Numbered(repair.Asked, false)
		must(s.Apply(t.Context(), asked))
		s = reopen(t, s)
		if copied {
			wantError(t, markCopied(s), nil)
		}
		wantError(t, s.Owe(map[string]uint64{"p": 2}), nil)
		if unheard := s.Health().Unheard; !slices.Contains(unheard, repair.Forgetful) {
			t.Errorf("copied is %t, and it waits only for %q", copied, unheard)
		}
	}
}

func TestACopyOnAFullDiskIsBehindAndNotesThatOnceThereIsRoom(t *testing.T) {
	fs := &brimmingFS{FS: vfs.Default}
	fs.room.Store(1 << 40)
	opts := testOptions(fs, newClock())
	opts.Dir = t.TempDir()
	s := mustOpen(t, opts)
	mustSend(t, s, "p", 1)
	mustSend(t, s, "q", 1)
	fs.room.Store(0)
	s = reopen(t, s)
	wantError(t, markCopied(s), ErrDisk)
	wantBehind(t, s, true)
	_, err := send(s, "p", 2)
	wantError(t, err, ErrDisk)
	wantBehind(t, s, true)

	fs.room.Store(1 << 40)
	mustSend(t, s, "p", 2)
	s = reopen(t, s)
	wantBehind(t, s, true)
	mustSend(t, s, "q", 2)
	wantBehind(t, s, false)
}
