package store

import (
	"testing"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// sendOther sends another batch than runJob does, and wants it to be dropped.
func sendOther(t *testing.T, s *Store, how Numbering, producer string, number uint64) {
	t.Helper()
	if receipt := must(sendNumbered(t, s, how, false, producer, number, 9)); !receipt.Duplicate || !receipt.Differs {
		t.Fatalf("the receipt is %+v, want a duplicate that differs", receipt)
	}
}

// Bug 530. The job's own batch 2 was acknowledged by a disk that no coordinator saw, and the backup has an earlier one.
func TestAnotherBatchUnderANumberOfAnOldDiskIsALoss(t *testing.T) {
	for number := uint64(1); number <= 2; number++ {
		s := restoredJob(t)
		sendOther(t, s, Unstated, "job", number)
		s = reopen(t, s)
		runJob(t, s, true, 3, 3)
		wantBehind(t, s, true)
		wantError(t, s.AcceptLoss(), nil)
		sendOther(t, s, Unstated, "job", number)
		wantBehind(t, s, false)
	}
}

// The Go client reads the receipt, and sends its batch under the next number or reports it as lost.
func TestAProducerThatGivesWayNeedsNoPerson(t *testing.T) {
	s := restoredJob(t)
	sendOther(t, s, Remembered, "job", 2)
	runJob(t, s, true, 3, 3)
	wantBehind(t, s, false)
}

// The job has lost a reply in a plain restart of the branch, and has made its batch again with later counts.
func TestAChangedRetryNeedsNoPerson(t *testing.T) {
	s, _ := forkedJob(t)
	s = reopen(t, s)
	sendOther(t, s, Unstated, "job", 5)
	wantBehind(t, s, false)
}

// The disk goes back to a snapshot that has another batch 5 than the one that was last acknowledged. The store sees just what it does above.
func TestAnotherBatchUnderANumberOfASnapshotIsALoss(t *testing.T) {
	if knownbug.Open(t, 530) {
		return
	}
	snapshot, s := forkedJob(t)
	runJob(t, s, true, 3, 4)
	must(sendNumbered(t, s, Unstated, true, "job", 5, 9))
	snapshot = reopen(t, snapshot)
	sendOther(t, snapshot, Unstated, "job", 5)
	wantBehind(t, snapshot, true)
}
