package store

import (
	"testing"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// The claim has only the origin of batch 5, which reaches the old disk in a retry.
func TestNewBatchesOfAnEarlierRunDoNotPassForAReplay(t *testing.T) {
	if knownbug.Open(t, 1208, "it takes its new batches for the lost ones") {
		return
	}
	_, s := forkedJob(t)
	lost := copyOf(t, s)
	runJob(t, lost, true, 3, 4)
	lost = reopen(t, lost)
	runJob(t, lost, true, 5, 5)
	runJob(t, s, true, 3, 4)
	s = reopen(t, s)
	runJob(t, s, false, 5, 5)
	wantError(t, s.Owe(nil, tipOf(lost)), nil)
	if !s.Health().BeyondReplay() {
		t.Errorf("it takes its new batches for the lost ones: %+v", s.Health())
	}
}

// Another digest at the same point is what a revert with memory leaves in a mark.
func TestARevertIsNoticedAfterAnyNumberOfBatches(t *testing.T) {
	if knownbug.Open(t, 1208, "it holds the lost lineage") {
		return
	}
	s, _ := forkedJob(t)
	lost := tipOf(s)
	lost.Digest++
	wantHeld(t, s, lost, false)
	runJob(t, s, true, 6, 6+longestTrail)
	p := s.Pin()
	defer p.Close()
	if p.Holds(lost) {
		t.Error("it holds the lost lineage")
	}
}

// Release 4b159d91 made such claims, and so does a branch with too many producers.
func TestAClaimWithNoRoomForAHindsightHidesNoLateLines(t *testing.T) {
	if knownbug.Open(t, 1208, "the window from hour 1 is exact: true") {
		return
	}
	m := newMachine(t)
	m.Store(at(4) + 20)
	m.reboot(0)
	m.meet(0)
	shipAs(t, m.s, "p", 1, endedAt(at(4)+20), one("/a", 1))
	n := &notedStore{T: t, s: copyOf(t, m.s)}
	shipAs(t, m.s, "p", 2, endedAt(at(1)+20), one("/late", 99))
	tip := tipOf(m.s)
	claim := tip.Claims["p"]
	claim.Later = ""
	tip.Claims["p"] = claim
	wantError(t, n.s.Owe(nil, tip), nil)
	wantError(t, n.s.AcceptLoss(), nil)
	n.wantExact(at(1), at(2), false)
}
