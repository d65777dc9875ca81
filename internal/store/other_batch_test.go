package store

import (
	"errors"
	"testing"

	"github.com/fernway/treetop/internal/repair"
)

// sendOther sends another batch than runJob does, and wants it to be refused.
func sendOther(t *testing.T, s *Store, how repair.Numbering, producer string, number uint64) {
	t.Helper()
	if _, err := sendNumbered(t, s, how, false, producer, number, 9); !errors.As(err, new(*TakenError)) {
		t.Fatalf("got %v, want to hear that the number is taken", err)
	}
}

// Bug 530. The job's own batch 2 was acknowledged by a disk that no coordinator saw, and the backup has an earlier one.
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
