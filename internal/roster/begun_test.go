package roster

import (
	"maps"
	"testing"
)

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

// Bug 546.
func TestAnEtcdThatLacksTheFoldersLastRenewalIsJustBegun(t *testing.T) {
	etcd, folder := newMemoryStore(), newMemoryStore()
	check(t, etcd.ledger().Begin(t.Context()))
	first := started(t, folder, etcd)
	setRosters(t, first, "a b")
	check(t, first.TakeSeat(t.Context()))
	first.NoteWitnessed()
	first.flush(t.Context())
	snapshot := maps.Clone(etcd.records)
	check(t, first.renewSeat(t.Context(), ""))
	first.flush(t.Context())
	if started(t, folder, etcd).IsJustBegun() {
		t.Error("a plain restart awaits witnesses")
	}
	etcd.records = snapshot
	for _, start := range []string{"the first start", "the next, after etcd was mended"} {
		if !started(t, folder, etcd).IsJustBegun() {
			t.Errorf("%s believes the snapshot", start)
		}
	}
	if !started(t, newMemoryStore(), etcd).IsJustBegun() {
		t.Error("another coordinator believes the snapshot")
	}
}

// The copy names no seat, and mends the renewal that the other folder would have missed.
func TestAnEtcdThatLacksARenewalOfACopiedFolderIsJustBegun(t *testing.T) {
	etcd, folder := newMemoryStore(), newMemoryStore()
	first := started(t, folder, etcd)
	setRosters(t, first, "a b")
	check(t, first.TakeSeat(t.Context()))
	first.flush(t.Context())
	snapshot := maps.Clone(etcd.records)
	check(t, first.renewSeat(t.Context(), ""))
	first.flush(t.Context())
	copied := func() *memoryStore {
		backup := newMemoryStore()
		backup.records = maps.Clone(folder.records)
		disown(backup.records)
		return backup
	}
	if started(t, copied(), etcd).IsJustBegun() {
		t.Error("a copy makes a sound etcd await witnesses")
	}
	etcd.records = snapshot
	started(t, copied(), etcd)
	if !started(t, folder, etcd).IsJustBegun() {
		t.Error("the snapshot is believed")
	}
}
