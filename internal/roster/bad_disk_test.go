package roster

import (
	"bytes"
	"context"
	"sync"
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

// A serialStore lets one update run at a time, and counts those that change a record.
type serialStore struct {
	Store
	mu     sync.Mutex
	writes int
}

func (s *serialStore) Update(ctx context.Context, keys []string, change func(string, []byte) ([]byte, error)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Store.Update(ctx, keys, func(key string, old []byte) ([]byte, error) {
		value, err := change(key, old)
		if !bytes.Equal(value, old) {
			s.writes++
		}
		return value, err
	})
}

func (s *serialStore) written() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.writes
}

func TestACoordinatorWhoseDiskHangsIsNotWrittenOff(t *testing.T) {
	var ended int
	synctest.Test(t, func(t *testing.T) {
		store, ctx := &serialStore{Store: newMemoryStore()}, t.Context()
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

func TestACallThatComesDuringAHungWriteIsAnswered(t *testing.T) {
	for name, wait := range map[string]func(context.Context, *Ledger) error{
		"a renewal":                   func(ctx context.Context, l *Ledger) error { return l.renewSeat(ctx, "") },
		"a read that learns a change": func(ctx context.Context, l *Ledger) error { return l.Reread(ctx) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store, ctx := &serialStore{Store: newMemoryStore()}, t.Context()
				near, far := seated(t, store, "abc"), seated(t, store, "abc")
				far.flush(ctx)
				hang, done := make(chan struct{}), make(chan error)
				far.own.store = watchedStore{far.own.store, func() { <-hang }}
				setNames(t, near, "abcd")
				go func() { done <- wait(ctx, far) }()
				time.Sleep(2500 * time.Millisecond)
				call, err := near.CallSeats(ctx)
				check(t, err)
				before := store.written()
				time.Sleep(5 * time.Second)
				if n := store.written() - before; n != 1 {
					t.Errorf("it answers the call with %d writes", n)
				}
				// A renewal that began before the call must not take the answer back.
				close(hang)
				check(t, <-done)
				if ended, err := near.EndSeats(ctx, call); ended != 0 || err != nil || near.Unaware(call, nil) != 1 {
					t.Errorf("%d seats are ended, with %v, and %d hold up a change", ended, err, near.Unaware(call, nil))
				}
			})
		})
	}
}

func TestAHealthyDiskAnswersACallWithOneWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, ctx := &serialStore{Store: newMemoryStore()}, t.Context()
		near, far := seated(t, store, "abc"), seated(t, store, "abc")
		_, err := near.CallSeats(ctx)
		check(t, err)
		before := store.written()
		check(t, far.load(ctx, store))
		check(t, far.renewSeat(ctx, far.takeFolder(ctx)))
		// Nothing that the renewal began may answer this one.
		_, err = near.CallSeats(ctx)
		check(t, err)
		time.Sleep(time.Minute)
		if n := store.written() - before; n != 2 {
			t.Errorf("a renewal and a call take %d writes", n)
		}
	})
}

func TestACoordinatorThatComesBackWithAFullDiskHoldsUpAChange(t *testing.T) {
	if knownbug.Open(t, 418) {
		return
	}
	store, ctx := newMemoryStore(), t.Context()
	near, far := seated(t, store, "abc"), seated(t, store, "abc")
	far.flush(ctx)
	call, err := near.CallSeats(ctx)
	check(t, err)
	_, err = near.EndSeats(ctx, call)
	check(t, err)
	far.own.store = fullStore{far.own.store}
	check(t, far.load(ctx, store))
	_ = far.renewSeat(ctx, "")
	call, err = near.CallSeats(ctx)
	check(t, err)
	if near.Unaware(call, nil) != 1 {
		t.Error("a change is confirmed without a coordinator that reads etcd, and whose folder still has its seat")
	}
}
