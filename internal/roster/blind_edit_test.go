package roster

import (
	"errors"
	"testing"
)

func TestAnEditBeforeAnyBranchIsHeardDoesNotCoverAnotherFirstRoster(t *testing.T) {
	lost := newMemoryStore().ledger()
	setRosters(t, lost, "a b c")
	stamp, _ := lost.Stamp()

	l := newMemoryStore().ledger()
	setRosters(t, l, "a b")
	own, _ := l.Stamp()
	setRosters(t, l, "a b d", "a b d e")
	l.Witness(Evidence{Stamp: own}, "a new branch")
	check(t, l.Outdated())
	l.Witness(Evidence{Stamp: stamp}, "c")
	if l.Outdated() == nil {
		t.Fatal("c is left out, and nothing says so")
	}
	setRosters(t, l, "a b c", "a b c d")
	check(t, l.Outdated())
}

// Several coordinators begin a fleet with different files, and edit its roster before any branch has dialled.
func TestANewFleetThatIsEditedEarlyNeedsNoPerson(t *testing.T) {
	store := newMemoryStore()
	var ledgers []*Ledger
	var stamps []Stamp
	note := func() {
		for _, l := range ledgers {
			stamp, _ := l.Stamp()
			stamps = append(stamps, stamp)
		}
	}
	for _, file := range []string{"a b", "a c"} {
		l := store.ledger()
		l.KeepCopy(newMemoryStore())
		check(t, l.Load(t.Context()))
		if _, err := l.ApplyFile(t.Context(), File{Roster: rosterOf(t, file)}); !errors.Is(err, ErrNotEdited) {
			check(t, err)
		}
		ledgers = append(ledgers, l)
		note()
	}
	for i, edit := range []string{"a b d", "a b d e", "a"} {
		setRosters(t, ledgers[i%2], edit)
		note()
	}
	for _, l := range ledgers {
		check(t, l.Reread(t.Context()))
		for _, stamp := range stamps {
			l.Witness(Evidence{Stamp: stamp}, "a branch")
		}
		check(t, l.Outdated())
	}
}

// The branch that is heard first is new, or has lost its disk too, so it has no stamp.
func TestAnEditAfterOnlyANewBranchWasHeardDoesNotCoverAnotherFirstRoster(t *testing.T) {
	lost := newMemoryStore().ledger()
	setRosters(t, lost, "a b c")
	stamp, _ := lost.Stamp()

	l := newMemoryStore().ledger()
	setRosters(t, l, "a b")
	l.Raise("a", Mark{Seen: 1})
	setRosters(t, l, "a b d")
	l.Witness(Evidence{Stamp: stamp}, "c")
	if l.Outdated() == nil {
		t.Error("c is left out, and nothing says so")
	}
}
