package roster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lineage"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// Bug 568.
func TestVoidedReportsUndoNoAcceptance(t *testing.T) {
	store := newMemoryStore()
	l, seen := store.ledger(), Mark{}.Observe(1, Mark{Progress: Progress{"p": 7}})
	l.RaiseBy("b1", "5", seen)
	for range 2 {
		l.voidReports(t.Context(), Heard{"b1": {"5"}})
	}
	l.flush(t.Context())
	l = store.ledger()
	check(t, l.Load(t.Context()))
	accepted := seen.Accept([]uint64{1, 2})
	if !accepted.Covers(l.Mark("b1")) {
		t.Errorf("%+v must be accepted again", l.Mark("b1"))
	}
	if again := l.Mark("b1").Merge(l.Mark("b1").Observe(1, seen)); accepted.Covers(again) {
		t.Errorf("%+v is forgiven, though its process has answered in a later generation", again)
	}
}

func TestNoHistoryWithVoidedReportsHidesALoss(t *testing.T) {
	t.Parallel()
	for range 1000 {
		h := newHistory(t, rand.Uint64())
		for range h.rng.IntN(150) {
			h.step()
			if c := h.rng.IntN(24); c < len(h.memories)-1 {
				h.tell("coordinator %d voids its reports", c)
				h.memories[c].mark = h.memories[c].mark.voided()
			}
		}
		h.settle()
		h.accept(0)
		for c := range len(h.memories) - 1 {
			if !h.receive(h.ask(c)) {
				h.fail("the loss was accepted in vain")
			}
		}
	}
}

// The two marks have one generation, and yet one forgives the other.
func TestAVoidedMarkDoesNotStandForTheTipsOfAnAcceptance(t *testing.T) {
	tip := tipOfDisk(1, true)
	seen := Mark{}.Observe(tip.Run, Mark{Tips: []lineage.Tip{tip}})
	voided, accepted := seen.voided(), seen.Accept([]uint64{tip.Run})
	accepted.Tips, accepted.Epochs = seen.Tips, seen.Epochs
	held := heldMark{mark: voided, met: map[place]metTips{{}: tipsOf(voided)}}
	stored := record{Marks: map[string]Mark{"b1": accepted}}
	read := voided.Merge(held.unmet(place{}, accepted))
	stored.dropMetTips(&record{Marks: map[string]Mark{"b1": voided}, met: map[string][]lineage.Tip{"b1": {tip}}})
	if !slices.ContainsFunc(read.Tips, tip.Same) || !slices.ContainsFunc(stored.Marks["b1"].Tips, tip.Same) {
		t.Error("the tip is lost")
	}
}

// Bug 566.
func TestOnlyLostRevocationsThatNoStampNamesVoidEveryReport(t *testing.T) {
	for _, c := range []struct {
		kept, lost, own int
		all             bool
	}{{0, 8, 0, false}, {20, 7, 0, false}, {0, 9, 0, true}, {20, 9, 5, true}} {
		newest, old := newMemoryStore().ledger(), newMemoryStore().ledger()
		setRosters(t, newest, "a")
		setRosters(t, old, "a")
		revoke := func(l *Ledger, from, to int) {
			for i := from; i < to; i++ {
				_, err := l.Revoke(t.Context(), client.Revocation{Serial: fmt.Sprint(i), At: time.Unix(int64(i), 0)})
				check(t, err)
			}
		}
		revoke(newest, 0, c.kept+c.lost)
		revoke(old, 0, c.kept)
		revoke(old, 100, 100+c.own)
		old.RaiseBy("a", "honest", Mark{}.Observe(1, Mark{Progress: Progress{"p": 1}}))
		stamp, _ := newest.Stamp()
		old.Witness(Evidence{Stamp: stamp}, "a")
		for batch := range uint64(2) {
			old.voidLostReports(t.Context(), old.Doubts())
			old.RaiseBy("a", "honest", old.Mark("a").Observe(1, Mark{Progress: Progress{"p": 2 + batch}}))
		}
		if since := old.Mark("a").Since; old.LacksUnnamed() != c.all || (since == 1) != c.all || since > 1 {
			t.Errorf("%+v: the mark is %+v", c, old.Mark("a"))
		}
		revoke(old, c.kept, c.kept+c.lost)
		if old.LacksUnnamed() {
			t.Errorf("%+v: it has every revocation again, and counts nothing", c)
		}
	}
}

// Bug 566. The doubt ends before the ledger has come to read its store.
func TestAQuickRecoveryKeepsNoReportOfARevokedMachine(t *testing.T) {
	for _, writeOff := range []bool{false, true} {
		newest, old := newMemoryStore().ledger(), newMemoryStore().ledger()
		setRosters(t, newest, "a")
		setRosters(t, old, "a")
		_, err := newest.Revoke(t.Context(), client.Revocation{Serial: "5"})
		check(t, err)
		old.RaiseBy("a", "5", Mark{}.Observe(1, Mark{Progress: Progress{"p": 1}}))
		stamp, _ := newest.Stamp()
		old.Witness(Evidence{Stamp: stamp}, "b")
		if writeOff {
			_, err = old.WriteOff(t.Context())
		} else {
			_, err = old.Revoke(t.Context(), client.Revocation{Serial: "5"})
		}
		check(t, err)
		if old.Outdated() != nil || old.Mark("a").Since != 1 {
			t.Errorf("after a write-off (%t), the mark is %+v", writeOff, old.Mark("a"))
		}
	}
}

// The thief's process is one that the acceptance does not name, like an honest twin.
func TestARevokedMachineThatDialsBeforeAnyWitnessUndoesNoAcceptance(t *testing.T) {
	if knownbug.Open(t, 568) {
		return
	}
	l, old := newMemoryStore().ledger(), Mark{}.Observe(1, Mark{Progress: Progress{"p": 7}})
	l.RaiseBy("b1", "5", old.Observe(9, old))
	l.voidReports(t.Context(), Heard{"b1": {"5"}})
	if !old.Accept([]uint64{1, 2}).Covers(l.Mark("b1")) {
		t.Errorf("%+v must be accepted again", l.Mark("b1"))
	}
}

// readAfterARevocation has a coordinator hear a machine after another has revoked it by its number alone. skew is how far
// the first one's clock is behind, and cut for how long it does not reach etcd. It reports whether the reports are void then.
func readAfterARevocation(t *testing.T, skew, cut time.Duration, restart bool) (void bool) {
	synctest.Test(t, func(t *testing.T) {
		etcd, folder := newMemoryStore(), newMemoryStore()
		near, far := withCopy(etcd), started(t, folder, etcd)
		_, err := near.Revoke(t.Context(), client.Revocation{Serial: "5", At: time.Now().Add(skew)})
		check(t, err)
		time.Sleep(cut / 2)
		far.RaiseBy("b1", "5", Mark{}.Observe(1, Mark{Progress: Progress{"p": 7}, Seen: time.Now().Unix()}))
		far.flush(t.Context())
		time.Sleep(cut / 2)
		if heard := far.Heard(); restart {
			far = etcd.ledger()
			far.KeepCopy(folder)
			far.RecallHeard(heard)
		}
		check(t, far.Load(t.Context()))
		void = far.Mark("b1").Since > 0
	})
	return void
}

// Bug 566.
func TestARevocationThatNamesNoBranchVoidsWhatTheLastProcessRead(t *testing.T) {
	if !readAfterARevocation(t, 0, time.Minute, true) {
		t.Error("the reports still hold")
	}
}

func TestAShortCutOrASlowClockKeepsNoReportOfARevokedMachine(t *testing.T) {
	if knownbug.Open(t, 566) {
		return
	}
	if !readAfterARevocation(t, 0, time.Second, false) {
		t.Error("the reports hold after a short cut")
	}
	if !readAfterARevocation(t, time.Minute, time.Minute, false) {
		t.Error("the reports hold if the clock is behind")
	}
}
