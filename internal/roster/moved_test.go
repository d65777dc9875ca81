package roster

import (
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"testing"
)

func producers(prefix string, n int) Progress {
	p := Progress{}
	for i := range n {
		p[fmt.Sprint(prefix, i)] = 1
	}
	return p
}

// loseAndAccept has the mark of b1 change its size, outlive six restarts, and be forgiven. It calls save after each step.
func loseAndAccept(l *Ledger, sizes [3]int, save func()) {
	var seen int64
	see := func(epoch uint64, snapshot Mark) {
		seen++
		snapshot.Seen = seen
		l.Raise("b1", l.Mark("b1").Observe(epoch, snapshot))
		save()
	}
	see(1, Mark{Progress: producers("old", sizes[0])})
	// A mark shrinks by an acceptance, and enough later ones make it forget that.
	for i := uint64(0); sizes[1] < sizes[0] && i <= MaxForgiven; i++ {
		see(100+i, Mark{})
		see(100+i, l.Mark("b1").Accept(l.Mark("b1").EpochIDs()))
	}
	for epoch := range uint64(6) {
		see(epoch+2, Mark{Progress: producers("old", sizes[1])})
	}
	accepted := l.Mark("b1").Accept(l.Mark("b1").EpochIDs())
	see(7, accepted)
	accepted.Progress = producers("new", sizes[2])
	see(7, accepted)
}

func wantProgress(t *testing.T, l *Ledger, want Progress) {
	t.Helper()
	check(t, l.Load(t.Context()))
	if got := l.Mark("b1").Progress; !maps.Equal(got, want) {
		t.Errorf("the mark has %d producers, want %d", len(got), len(want))
	}
}

func withCopy(shared *memoryStore) *Ledger {
	l := shared.ledger()
	l.KeepCopy(newMemoryStore())
	return l
}

func TestAnAcceptedLossStaysAcceptedWhenTheMarkHasMoved(t *testing.T) {
	for _, sizes := range [][3]int{{1, 200, 200}, {1, 200, 2}, {200, 1, 2}, {200, 1, 200}, {200, 200, 2}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			shared := newMemoryStore()
			l := withCopy(shared)
			loseAndAccept(l, sizes, func() { l.flush(t.Context()) })
			wantProgress(t, withCopy(shared), producers("new", sizes[2]))
			wantProgress(t, l.own.store.(*memoryStore).ledger(), producers("new", sizes[2]))
		})
	}
}

// saveAsBefore writes a mark as earlier builds did, only to the record in which it now belongs.
func saveAsBefore(t *testing.T, store Store, mark Mark) {
	check(t, update(t.Context(), store, []string{markKey("b1", mark)}, func(_ string, stored *record) error {
		stored.merge(record{Marks: map[string]Mark{"b1": mark}})
		return nil
	}))
}

func TestAFolderWithACopyThatStoodStillHeals(t *testing.T) {
	store := newMemoryStore()
	l := store.ledger()
	loseAndAccept(l, [3]int{1, 200, 200}, func() { saveAsBefore(t, store, l.Mark("b1")) })
	wantProgress(t, store.ledger(), producers("new", 200))
}

// Bug 588. The start's write that drops the copy fails.
func TestAFolderWithACopyThatStoodStillStartsOnAFullDisk(t *testing.T) {
	path := filepath.Join(t.TempDir(), BoltFile)
	store, err := OpenBolt(path)
	check(t, err)
	defer store.Close()
	l := newMemoryStore().ledger()
	loseAndAccept(l, [3]int{1, 200, 200}, func() { saveAsBefore(t, store, l.Mark("b1")) })
	check(t, os.MkdirAll(filepath.Join(path+temporarySuffix, "in the way"), 0o700))
	l = NewLedger(store, slog.New(slog.DiscardHandler))
	check(t, l.Load(t.Context()))
	check(t, l.ResumeSeat(t.Context()))
}

// In etcd the copy may be all that is left of what another coordinator saw. It binds until a loss is accepted, and never again.
func TestACopyInEtcdBindsUntilItIsForgiven(t *testing.T) {
	shared := newMemoryStore()
	l := shared.ledger()
	loseAndAccept(l, [3]int{1, 200, 200}, func() { saveAsBefore(t, shared, l.Mark("b1")) })
	l = withCopy(shared)
	wantProgress(t, l, producers("new", 200).Join(producers("old", 1)))
	for epoch := range uint64(2 * MaxForgiven) {
		l.Raise("b1", l.Mark("b1").Observe(10+epoch, Mark{}))
		accepted := l.Mark("b1").Accept(l.Mark("b1").EpochIDs())
		accepted.Progress = producers("new", 200)
		l.Raise("b1", l.Mark("b1").Observe(10+epoch, accepted))
		l.flush(t.Context())
	}
	wantProgress(t, withCopy(shared), producers("new", 200))
}
