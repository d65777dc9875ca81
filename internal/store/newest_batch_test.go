package store

import (
	"testing"

	"github.com/fernway/treetop/internal/repair"
)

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

// Bug 572. The lost disk had acknowledged the batch with which the producer opens.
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
