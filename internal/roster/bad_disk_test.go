package roster

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
)

// wantNoOtherSeat checks that a change at l needs no witness.
func wantNoOtherSeat(t *testing.T, l *Ledger) {
	t.Helper()
	call, err := l.CallSeats(t.Context())
	check(t, err)
	if n := l.Unaware(call, nil); n != 0 {
		t.Errorf("%d seats of stopped coordinators hold up a change", n)
	}
}

// stoppedWhenFull stops the only coordinator on a full disk, and returns that disk with room.
func stoppedWhenFull(t *testing.T, shared Store) *memoryStore {
	l := seated(t, shared, "abc")
	l.flush(t.Context())
	disk := l.own.store.(*memoryStore)
	l.own.store = fullStore{disk}
	leave(t, l)
	return disk
}

func TestASeatThatNoFolderHasEndsWithItsProcess(t *testing.T) {
	store := newMemoryStore()
	disk := stoppedWhenFull(t, store)
	middle := restarted(t, store, fullStore{disk})
	check(t, middle.TakeSeat(t.Context()))
	leave(t, middle)
	last := restarted(t, store, disk)
	check(t, last.TakeSeat(t.Context()))
	wantNoOtherSeat(t, last)
}

func TestAStopOnAFullDiskAndAMoveLeaveNoSeat(t *testing.T) {
	if knownbug.Open(t, 417) {
		return
	}
	store := newMemoryStore()
	disk := stoppedWhenFull(t, store)
	disown(disk.records)
	moved := restarted(t, store, disk)
	check(t, moved.TakeSeat(t.Context()))
	wantNoOtherSeat(t, moved)
}

// A punctualStore, like etcd, writes nothing once the context has ended.
type punctualStore struct{ Store }

func (s punctualStore) Update(ctx context.Context, keys []string, change func(string, []byte) ([]byte, error)) error {
	return s.Store.Update(ctx, keys, func(key string, old []byte) ([]byte, error) {
		value, err := change(key, old)
		if err == nil {
			err = ctx.Err()
		}
		return value, err
	})
}

func TestAStopOnASlowDiskEndsTheSeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMemoryStore()
		near, far := seated(t, store, "abc"), seated(t, punctualStore{store}, "abc")
		far.own.store = watchedStore{far.own.store, func() { time.Sleep(4 * time.Second) }}
		leave(t, far)
		wantNoOtherSeat(t, near)
	})
}

func TestACoordinatorWithAFullDiskIsWrittenOffOnlyWhenSilent(t *testing.T) {
	store, ctx := newMemoryStore(), t.Context()
	near, far := seated(t, store, "abc"), seated(t, store, "abc")
	far.flush(ctx)
	far.own.store = fullStore{far.own.store}
	call, err := near.CallSeats(ctx)
	check(t, err)
	check(t, far.load(ctx, store))
	_ = far.renewSeat(ctx, "")
	if ended, err := near.EndSeats(ctx, call); ended != 0 || err != nil || near.Unaware(call, nil) != 1 {
		t.Errorf("while it runs, %d seats are ended, with %v, and %d hold up a change", ended, err, near.Unaware(call, nil))
	}
	call, err = near.CallSeats(ctx)
	check(t, err)
	if ended, err := near.EndSeats(ctx, call); ended != 1 || err != nil {
		t.Errorf("once it is silent, %d seats are ended, with %v", ended, err)
	}
}

func TestACoordinatorWhoseDiskHangsIsNotWrittenOff(t *testing.T) {
	if knownbug.Open(t, 418) {
		return
	}
	var ended int
	synctest.Test(t, func(t *testing.T) {
		store, ctx := newMemoryStore(), t.Context()
		near, far := seated(t, store, "abc"), seated(t, store, "abc")
		far.flush(ctx)
		call, err := near.CallSeats(ctx)
		check(t, err)
		check(t, far.load(ctx, store))
		// near gives its verdict while far is still in its write.
		far.own.store = watchedStore{far.own.store, func() {
			time.Sleep(6 * time.Second)
			ended, _ = near.EndSeats(ctx, call)
		}}
		_ = far.renewSeat(ctx, "")
	})
	if ended != 0 {
		t.Error("a coordinator that runs and reads etcd is written off")
	}
}
