package store

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/lineage"
)

// The last run of the lost disk has only batch 5, which reaches the old disk in a retry.
func TestNewBatchesOfAnEarlierRunDoNotPassForAReplay(t *testing.T) {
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
	s, _ := forkedJob(t)
	lost := tipOf(s)
	lost.Digest++
	wantHeld(t, s, lost, false)
	runJob(t, s, true, 6, 6+manifest.LongestTrail)
	p := s.Pin()
	defer p.Close()
	if p.Holds(lost) {
		t.Error("it holds the lost lineage")
	}
}

// Release 4b159d91 made such claims.
func TestAClaimWithNoRoomForAHindsightHidesNoLateLines(t *testing.T) {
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

func TestNewBatchesOfAMachineThatWentBackAreNoReplay(t *testing.T) {
	for name, story := range map[string]func(t *testing.T, s *Store) (lost *Store){
		"the last five come in retries": func(t *testing.T, s *Store) *Store {
			lost := copyOf(t, s)
			runJob(t, lost, true, 3, 8)
			runJob(t, s, true, 3, 3)
			runJob(t, s, false, 4, 8)
			return lost
		},
		"there are 1,500 producers": func(t *testing.T, s *Store) *Store {
			for n := range 1500 {
				must(sendNumbered(t, s, repair.Newest, true, fmt.Sprint("till-", n), 1, 1))
			}
			lost := copyOf(t, s)
			runJob(t, lost, true, 3, 4)
			runJob(t, s, true, 3, 4)
			return lost
		},
		"it is reverted with its memory, and the batches come in the same second": func(t *testing.T, s *Store) *Store {
			lost := copyOf(t, s)
			wantError(t, lost.alone(func(g *group) {
				g.committer.runs = []uint64{g.manifest.Runs.Last()}
			}), nil)
			runJob(t, lost, true, 3, 4)
			runJob(t, s, true, 3, 4)
			if tipOf(s).Point != tipOf(lost).Point {
				t.Fatal("the two are in different runs")
			}
			return lost
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, s := forkedJob(t)
			must(sendNumbered(t, s, repair.Newest, true, "other", 1, 1))
			tip := tipOf(story(t, s))
			tip.BoundLater()
			s = reopen(t, s)
			wantError(t, s.Owe(nil, tip), nil)
			if !s.published().Unheard[repair.Reused] || tip.Claims["job"].Later == lineage.LaterDropped {
				t.Errorf("it takes its new batches for those of %+v", tip.Claims["job"])
			}
		})
	}
}

func TestOnlyTipsThatWereShownAreHeldAfterALongTimeOutOfContact(t *testing.T) {
	t.Parallel()
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	var shown []lineage.Tip
	for n := uint64(1); n < 2000; n += 100 {
		runJob(t, s, true, n, n+99)
		shown = append(shown, tipOf(s))
	}
	s = reopen(t, s)
	runJob(t, s, true, 2001, 4000)
	lost := tipOf(s)
	lost.Digest++
	runJob(t, s, true, 4001, 4001+manifest.LongestTrail)
	s = reopen(t, s)
	for _, tip := range shown {
		wantHeld(t, s, tip, true)
	}
	wantHeld(t, s, lost, false)
}

// A checkpoint of 4b159d91 has the late lines, but not whose they were.
func TestAnUpgradedClaimAllowsForTheLateLinesOfBefore(t *testing.T) {
	m := newMachine(t)
	m.Store(at(4) + 20)
	m.reboot(0)
	m.meet(0)
	shipAs(t, m.s, "p", 1, endedAt(at(4)+20), one("/a", 1))
	shipAs(t, m.s, "p", 2, endedAt(at(1)+20), one("/late", 99))
	old := m.s.published().Copy()
	want := old.Producers["p"].Hindsight
	old.Producers["p"] = manifest.Progress{Batch: 2, Seq: 2}
	old.AssumeHindsight()
	if got := old.Producers["p"].Hindsight; got != want || want.Back == 0 {
		t.Errorf("its hindsight is %+v, want %+v", got, want)
	}
}

// The reverted machine meets only a coordinator that lacks the mark.
func TestARevertIsNoticedThoughAnotherCoordinatorHasSeenTheBatchesSince(t *testing.T) {
	t.Parallel()
	s, _ := forkedJob(t)
	lost := tipOf(s)
	lost.Digest++
	runJob(t, s, true, 6, 1000)
	seen := tipOf(s)
	runJob(t, s, true, 1001, 2000+manifest.LongestTrail)
	if kept := len(s.published().Digests); kept > manifest.LongestTrail {
		t.Fatalf("the manifest has %d digests", kept)
	}
	restored := s.opts
	restored.FS = vfs.NewMem()
	must(Restore(restored.FS, restored.Dir, bytes.NewReader(backupOf(t, s))))
	for _, s := range []*Store{copyOf(t, s), mustOpen(t, restored), s} {
		wantHeld(t, s, seen, true)
		wantHeld(t, s, lost, false)
	}
	wantError(t, s.Owe(nil, lost), nil)
	wantBehind(t, s, true)
}

func TestARestartForgetsNoTipThatWasShown(t *testing.T) {
	t.Parallel()
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	runJob(t, s, true, 1, 1500)
	shown := tipOf(s)
	s = reopen(t, s)
	runJob(t, s, true, 1501, 1600+manifest.LongestTrail)
	wantHeld(t, s, shown, true)
}

func TestAMarkWithNoRoomForOriginsDoubtsNoReplayThatTheNoteBearsOut(t *testing.T) {
	n := newNotedStore(t)
	runJob(t, n.s, true, 1, 2)
	restore := n.backUp()
	runJob(t, n.s, true, 3, 3)
	mark := tipOf(n.s)
	claim := mark.Claims["job"]
	claim.Later = lineage.LaterDropped
	mark.Claims["job"] = claim
	runJob(t, n.s, true, 4, 4)
	restore()
	wantError(t, n.s.Owe(nil, mark), nil)
	runJob(t, n.s, false, 3, 4)
	wantBehind(t, n.s, false)
}
