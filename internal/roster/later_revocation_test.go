package roster

import "testing"

func TestAWriteOffDoesNotCoverALaterRevocation(t *testing.T) {
	lost := newMemoryStore().ledger()
	setRosters(t, lost, "a", "a b")
	revoke(t, lost, "1")
	first, _ := lost.Stamp()
	revoke(t, lost, "2")
	second, _ := lost.Stamp()

	store := newMemoryStore()
	setRosters(t, store.ledger(), "a")
	restart := func() *Ledger {
		l := store.ledger()
		check(t, l.Load(t.Context()))
		return l
	}
	for _, stamp := range []Stamp{first, second} {
		l := restart()
		l.Witness(Evidence{Stamp: stamp}, "a branch")
		if l.Outdated() == nil {
			t.Fatalf("a stamp with %d revocations goes unnoticed", stamp.Revocations)
		}
		_, err := l.WriteOff(t.Context())
		check(t, err)
		check(t, l.Outdated())

		l = restart()
		l.Witness(Evidence{Stamp: first}, "a branch")
		l.Witness(Evidence{Stamp: stamp}, "a branch")
		check(t, l.Outdated())
	}
}

func TestAnEarlierWriteOffDoesNotCoverALaterRevocation(t *testing.T) {
	lost := newMemoryStore().ledger()
	setRosters(t, lost, "a")
	revoke(t, lost, "1")
	stamp, _ := lost.Stamp()

	l := newMemoryStore().ledger()
	setRosters(t, l, "a")
	for _, s := range []Stamp{stamp, {Version: 3, Roster: 7}} {
		l.Witness(Evidence{Stamp: s}, "a branch")
		_, err := l.WriteOff(t.Context())
		check(t, err)
	}
	setRosters(t, l, "a b")
	l.Witness(Evidence{Stamp: Stamp{Version: 3, Roster: 7, Revocations: 1, Newest: [8]uint64{9}}}, "a branch")
	if l.Outdated() == nil {
		t.Error("a revocation that no write-off was shown goes unnoticed")
	}
}

// Bug 522.
func TestARosterThatIsRenumberedForgivesNoMore(t *testing.T) {
	l := newMemoryStore().ledger()
	setRosters(t, l, "a")
	l.Witness(Evidence{Stamp: Stamp{Version: 3, Roster: 7}}, "a branch")
	_, err := l.WriteOff(t.Context())
	check(t, err)
	later, _ := l.Stamp()
	later.Version += 2
	l.Witness(Evidence{Stamp: later}, "a branch")
	check(t, l.Outdated())
	l.Witness(Evidence{Stamp: Stamp{Version: 3, Roster: 7, Revocations: 1, Newest: [8]uint64{9}}}, "a branch")
	if l.Outdated() == nil {
		t.Error("a revocation that no write-off was shown goes unnoticed")
	}
}

// One was renumbered while it was cut off from etcd, and the other is the write-off itself.
func TestOfTwoRostersOfOneVersionTheOneThatForgivesLessStands(t *testing.T) {
	for _, more := range []int64{0, 2} {
		strict, lax := &storedRoster{Version: 4, Unforgiven: 1}, &storedRoster{Version: 4, Unforgiven: more}
		if !strict.after(lax) || lax.after(strict) {
			t.Errorf("1 does not prevail over %d", more)
		}
	}
}

// The coordinator is cut off from etcd, and hears of another's write-off only by a branch's stamp.
func TestARosterThatIsRenumberedWithoutItsWriteOffForgivesNoRevocation(t *testing.T) {
	l := newMemoryStore().ledger()
	setRosters(t, l, "a")
	later, _ := l.Stamp()
	later.Version = 4
	l.Witness(Evidence{Stamp: later}, "a branch")
	check(t, l.Outdated())
	if writeOff := (&storedRoster{Version: 4, CSV: l.all.Roster.CSV, Unforgiven: 9}); !writeOff.after(l.all.Roster) {
		t.Error("the write-off itself gives way to it")
	}
	l.Witness(Evidence{Stamp: Stamp{Version: 3, Roster: 7, Revocations: 1, Newest: [8]uint64{9}}}, "a branch")
	if l.Outdated() == nil {
		t.Error("a revocation that no write-off was shown goes unnoticed")
	}
}
