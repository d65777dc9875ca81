package roster

import "testing"

// Another coordinator began etcd, and edited its roster, before the fleet's own had moved.
func TestAMoveToABlindRosterThatHasAllTheBranchesNeedsNoPerson(t *testing.T) {
	shared, own := newMemoryStore(), newMemoryStore()
	old := own.ledger()
	setRosters(t, old, "a b")
	old.Raise("a", Mark{Seen: 1})
	check(t, old.Save(t.Context()))
	stamp, _ := old.Stamp()
	setRosters(t, shared.ledger(), "a b c", "a b c d")

	l := shared.ledger()
	l.KeepCopy(own)
	check(t, l.Load(t.Context()))
	l.Witness(Evidence{Stamp: stamp}, "a")
	check(t, l.Outdated())
}

// Bug 519. The folder is an older backup, which has not heard c.
func TestAMoveToABlindRosterThatLacksAnUnheardBranchCoversNoStamp(t *testing.T) {
	shared, own := newMemoryStore(), newMemoryStore()
	old := own.ledger()
	setRosters(t, old, "a b c")
	old.Raise("a", Mark{Seen: 1})
	check(t, old.Save(t.Context()))
	stamp, _ := old.Stamp()
	setRosters(t, shared.ledger(), "a", "a b")

	l := shared.ledger()
	l.KeepCopy(own)
	check(t, l.Load(t.Context()))
	l.Witness(Evidence{Stamp: stamp}, "c")
	if l.Outdated() == nil {
		t.Error("a roster without c covers a stamp of the one with it")
	}
}

// A new branch had dialled the other coordinator before that edit.
func TestAMoveToAnEditedRosterThatHasHeardANewBranchNeedsNoPerson(t *testing.T) {
	own := begunLately(t, "a b", "a b", 0)
	shared := begunLately(t, "a b c", "c", 60)
	edited := started(t, newMemoryStore(), shared)
	ofTheFile, _ := edited.Stamp()
	setRosters(t, edited, "a b c d")

	l := started(t, own, shared)
	l.Witness(Evidence{Stamp: Stamp{Version: 1, Roster: rosterOf(t, "a b").Digest()}}, "a")
	l.Witness(Evidence{Stamp: ofTheFile}, "c")
	check(t, l.Outdated())
}
