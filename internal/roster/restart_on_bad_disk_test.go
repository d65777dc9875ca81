package roster

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Bug 501. The call costs the stop a second write. On a slow disk it has no time for a third.
func TestASignOfLifeCostsAStopNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, ctx := &racingStore{memoryStore: newMemoryStore()}, t.Context()
		near, far := seated(t, store, "abc"), seated(t, store, "abc")
		far.flush(ctx)
		disk, tries := &serialStore{Store: far.own.store}, 0
		far.own.store = watchedStore{disk, func() {
			tries++
			switch tries {
			case 1:
				_, err := near.CallSeats(ctx)
				check(t, err)
			case 2:
				far.showLife(ctx)
			}
		}}
		leave(t, far)
		if n := disk.written(); n != 2 {
			t.Errorf("a stop that meets one call writes to its folder %d times", n)
		}
		wantNoOtherSeat(t, near)
	})
}

// restartedWhenFull starts a coordinator on a folder that takes no write.
func restartedWhenFull(t *testing.T, shared, disk Store) *Ledger {
	l := restarted(t, shared, fullStore{disk})
	check(t, l.TakeSeat(t.Context()))
	return l
}

// answered makes a call, which far answers as keepSeat would.
func answered(t *testing.T, near, far *Ledger) (call int64) {
	call, err := near.CallSeats(t.Context())
	check(t, err)
	check(t, far.load(t.Context(), far.shared))
	_ = far.renewSeat(t.Context(), far.takeFolder(t.Context()))
	return call
}

// Bug 502. The folder still names the seat of the process before.
func TestACoordinatorThatWasRestartedOnAFullDiskIsNotWrittenOff(t *testing.T) {
	store, ctx := newMemoryStore(), t.Context()
	near, first := seated(t, store, "abc"), seated(t, store, "abc")
	first.flush(ctx)
	far := restartedWhenFull(t, store, first.own.store)
	call := answered(t, near, far)
	if ended, err := near.EndSeats(ctx, call); ended != 0 || err != nil || near.Unaware(call, nil) != 1 {
		t.Errorf("after a renewal, %d seats are ended, with %v, and %d hold up a change", ended, err, near.Unaware(call, nil))
	}
	call, err := near.CallSeats(ctx)
	check(t, err)
	far.showLife(ctx)
	if ended, err := near.EndSeats(ctx, call); ended != 0 || err != nil {
		t.Errorf("during a hung write, %d seats are ended, with %v", ended, err)
	}
	far.own.store = first.own.store
	call = answered(t, near, far)
	check(t, near.load(ctx, near.shared))
	if n := near.Unaware(call, nil); n != 0 {
		t.Errorf("the disk has room again, and %d seats hold up a change", n)
	}
}

func TestARestartOnAFullDiskTakesTheFoldersSeatBack(t *testing.T) {
	store, ctx := newMemoryStore(), t.Context()
	near, first := seated(t, store, "abc"), seated(t, store, "abcd")
	first.flush(ctx)
	// No other seat has the folder's voters, so the write-off drops their list.
	setNames(t, near, "abcdefgh")
	check(t, near.renewSeat(ctx, ""))
	call, err := near.CallSeats(ctx)
	check(t, err)
	_, err = near.EndSeats(ctx, call)
	check(t, err)
	far := restartedWhenFull(t, store, first.own.store)
	call = answered(t, near, far)
	check(t, near.load(ctx, near.shared))
	if few, most := near.Unaware(call, subset("abcd", 3)), near.Unaware(call, subset("abcd", 7)); few != 1 || most != 0 {
		t.Errorf("%d seats hold up a change with two witnesses of four, and %d with three", few, most)
	}
	far.own.store = first.own.store
	answered(t, near, far)
	leave(t, far)
	wantNoOtherSeat(t, near)
}

func TestARestartOnAFullDiskTakesBackNoSeatThatWasLeft(t *testing.T) {
	store := newMemoryStore()
	near, first := seated(t, store, "abc"), seated(t, store, "abc")
	leave(t, first)
	far := restartedWhenFull(t, store, first.own.store)
	answered(t, near, far)
	leave(t, far)
	wantNoOtherSeat(t, near)
}

// An unwatchableStore gives each watch a damaged record, and ends it.
type unwatchableStore struct {
	Store
	watches chan struct{}
}

func (s unwatchableStore) Follow(_ context.Context, learn func(string, []byte)) error {
	s.watches <- struct{}{}
	learn(seatsKey, []byte("damaged"))
	return errors.New("etcd has restarted")
}

// Without the watch, a coordinator would not hear the call of a write-off.
func TestALogThatHangsDoesNotStopTheWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := unwatchableStore{newMemoryStore(), make(chan struct{}, 8)}
		log := hungLog{make(chan struct{}, 1), make(chan struct{})}
		l := NewLedger(store, slog.New(hungHandler{slog.DiscardHandler, log}))
		ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
		defer cancel()
		var following sync.WaitGroup
		following.Go(func() { l.follow(ctx) })
		<-ctx.Done()
		if n := len(store.watches); n != 3 {
			t.Errorf("it has begun %d watches in 2.5 s", n)
		}
		close(log.released)
		following.Wait()
	})
}

// A hungHandler logs at every level. It has no lock, on which the virtual clock would stand still.
type hungHandler struct {
	slog.Handler
	log hungLog
}

func (hungHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h hungHandler) Handle(context.Context, slog.Record) error {
	_, err := h.log.Write(nil)
	return err
}
