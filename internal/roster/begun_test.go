package roster

import "testing"

func TestEveryLedgerKnowsThatEtcdWasJustBegunUntilOneHasHeardTheWitnesses(t *testing.T) {
	etcd, folder := newMemoryStore(), newMemoryStore()
	join := func() *Ledger {
		check(t, etcd.ledger().Begin(t.Context()))
		return started(t, folder, etcd)
	}
	first := join()
	setRosters(t, first, "a b")
	first.NoteUnstamped("a")
	first.flush(t.Context())
	if l := join(); !l.IsJustBegun() || !l.CameUnstamped("a") || l.CameUnstamped("b") {
		t.Errorf("a second ledger finds %s", etcd.records[begunKey])
	}
	first.NoteWitnessed()
	first.flush(t.Context())
	if join().IsJustBegun() {
		t.Error("the wait outlasts the witnesses")
	}
	clear(etcd.records)
	if l := join(); !l.IsJustBegun() || l.CameUnstamped("a") {
		t.Errorf("the folder has brought %s to an empty etcd", etcd.records[begunKey])
	}
}
