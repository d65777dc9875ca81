package roster

import "testing"

func TestOneWriteOffEndsAllThatAThiefsStampsCanDo(t *testing.T) {
	store := newMemoryStore()
	l, other := store.ledger(), store.ledger()
	setRosters(t, l, "a")
	check(t, other.Load(t.Context()))
	before, _ := l.Stamp()
	forge := func(version int64, authority string) Evidence {
		return Evidence{Stamp: Stamp{Version: version, Roster: before.Roster, LastClosed: 1 << 60}, Authority: authority, Stolen: true}
	}
	for version := range int64(1000) {
		l.Witness(forge(2+version, "first"), "a thief")
	}
	if stamp, current := l.Stamp(); current || stamp != before || len(l.Doubts()) > maxStolenDoubts {
		t.Fatalf("got the stamp %+v, current=%t, and %d doubts", stamp, current, len(l.Doubts()))
	}
	other.Witness(Evidence{Stamp: Stamp{Version: 5000}, Authority: "first"}, "a thief, before the rotation")

	_, err := l.WriteOff(t.Context(), "first", "second")
	check(t, err)
	for name, l := range map[string]*Ledger{"the same": l, "another": other, "a restarted": store.ledger()} {
		check(t, l.Load(t.Context()))
		l.Witness(forge(9000, "first"), "a thief")
		l.Witness(forge(9000, "second"), "a thief")
		if err := l.Outdated(); err != nil {
			t.Errorf("%s ledger: %v", name, err)
		}
	}
	l.Witness(forge(9000, "third"), "a branch")
	if l.Outdated() == nil {
		t.Error("the stamps from before a later theft are ignored")
	}
}

func TestAWriteOffThatNoStolenStampCalledForVoidsNone(t *testing.T) {
	l := newMemoryStore().ledger()
	setRosters(t, l, "a")
	l.Witness(Evidence{Stamp: Stamp{Version: 2, Roster: 2}, Authority: "second"}, "a branch")
	_, err := l.WriteOff(t.Context(), "first")
	check(t, err)
	l.Witness(Evidence{Stamp: Stamp{Version: 9, Roster: 9}, Authority: "first", Stolen: true}, "a branch that was off")
	if l.Outdated() == nil {
		t.Error("a later roster from before the theft goes unnoticed")
	}
}
