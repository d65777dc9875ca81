package roster

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/testkit/knownbug"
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
	store := newMemoryStore()
	disk := stoppedWhenFull(t, store)
	disown(disk.records)
	moved := restarted(t, store, disk)
	check(t, moved.TakeSeat(t.Context()))
	wantNoOtherSeat(t, moved)
}

func TestAStopOnAFullDiskBesideAnotherCoordinatorAndAMoveLeaveNoSeat(t *testing.T) {
	if knownbug.Open(t, 417) {
		return
	}
	store := newMemoryStore()
	other := seated(t, store, "abc")
	disk := stoppedWhenFull(t, store)
	disown(disk.records)
	moved := restarted(t, store, disk)
	check(t, moved.TakeSeat(t.Context()))
	leave(t, moved)
	wantNoOtherSeat(t, other)
}

// An unsyncedStore takes every write, and reports that it has failed. Load shows the records from before those.
type unsyncedStore struct {
	Store
	synced map[string][]byte
}

func (s unsyncedStore) Load(context.Context) (map[string][]byte, error) { return s.synced, nil }

func (s unsyncedStore) Update(ctx context.Context, keys []string, change func(string, []byte) ([]byte, error)) error {
	return errors.Join(s.Store.Update(ctx, keys, change), errors.New("the sync has failed"))
}

func TestAStopOnAFullDiskKeepsASeatThatTheFolderMayResume(t *testing.T) {
	// Each leaves a folder that is apart, though no other coordinator runs any more.
	for name, play := range map[string]func(store, disk *memoryStore, l *Ledger){
		"it has the seat of one that has left since": func(store, _ *memoryStore, l *Ledger) {
			other := seated(t, store, "abc")
			check(t, l.Load(t.Context()))
			leave(t, other)
		},
		"a write that failed has given it such a seat": func(store, disk *memoryStore, l *Ledger) {
			l.own.store = unsyncedStore{disk, maps.Clone(disk.records)}
			other := seated(t, store, "abc")
			check(t, l.load(t.Context(), l.shared))
			l.flush(t.Context())
			leave(t, other)
		},
		"it says that it is apart": func(_, _ *memoryStore, l *Ledger) { check(t, l.noteApart(t.Context(), true)) },
	} {
		store := newMemoryStore()
		l := seated(t, store, "abc")
		l.flush(t.Context())
		disk := l.own.store.(*memoryStore)
		play(store, disk, l)
		l.own.store = fullStore{l.own.store}
		leave(t, l)
		near := seated(t, store, "abcd")
		call, err := near.CallSeats(t.Context())
		check(t, err)
		if relies, binds := afterKill(t, disk).IsMajority(subset("abc", 7)), near.Unaware(call, nil) == 1; !relies || !binds {
			t.Errorf("%s: that the folder relies on its seat is %t, and that the seat binds is %t", name, relies, binds)
		}
	}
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
	check(t, far.load(ctx, far.shared))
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
		check(t, far.load(ctx, far.shared))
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
		check(t, far.load(ctx, far.shared))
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
	store, ctx := newMemoryStore(), t.Context()
	near, far := seated(t, store, "abc"), seated(t, store, "abc")
	far.flush(ctx)
	call, err := near.CallSeats(ctx)
	check(t, err)
	_, err = near.EndSeats(ctx, call)
	check(t, err)
	far.own.store = fullStore{far.own.store}
	check(t, far.load(ctx, far.shared))
	_ = far.renewSeat(ctx, "")
	call, err = near.CallSeats(ctx)
	check(t, err)
	if near.Unaware(call, nil) != 1 {
		t.Error("a change is confirmed without a coordinator that reads etcd, and whose folder still has its seat")
	}
}

// A hungLog takes no line until it is released, like a file on a disk that hangs.
type hungLog struct{ reached, released chan struct{} }

func (h hungLog) Write(line []byte) (int, error) {
	signal(h.reached)
	<-h.released
	return len(line), nil
}

// Showing life takes the ledger's lock.
func TestALogThatHangsDoesNotHoldTheLedgersLock(t *testing.T) {
	for name, play := range map[string]func(context.Context, *Ledger){
		"a write fails": func(ctx context.Context, l *Ledger) {
			l.own.store = fullStore{l.own.store}
			l.flush(ctx)
		},
		"a write succeeds again": func(ctx context.Context, l *Ledger) {
			l.own.trouble = errors.New("the disk is full")
			l.flush(ctx)
		},
		"a branch shows a later stamp": func(_ context.Context, l *Ledger) {
			l.Witness(Evidence{Stamp: Stamp{Version: 9}}, "a branch")
		},
		"a lost join ends an invitation": func(ctx context.Context, l *Ledger) {
			l.shownClosed = l.Invitation("a").Version + 1
			_ = l.expireDoubtful(ctx)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := seated(t, newMemoryStore(), "abc")
				check(t, l.Invite(t.Context(), "a", nil, time.Now().Add(time.Hour)))
				l.mend()
				log := hungLog{make(chan struct{}, 1), make(chan struct{})}
				defer close(log.released)
				l.log = slog.New(slog.NewTextHandler(log, nil))
				go play(t.Context(), l)
				<-log.reached
				synctest.Wait()
				if !l.mu.TryLock() {
					t.Fatal("the ledger holds its lock while it waits for its log")
				}
				l.mu.Unlock()
			})
		})
	}
}

// A hungStore begins no update until it is released.
type hungStore struct {
	Store
	released chan struct{}
}

func (s hungStore) Update(ctx context.Context, keys []string, change func(string, []byte) ([]byte, error)) error {
	<-s.released
	return s.Store.Update(ctx, keys, change)
}

// A racingStore, like etcd, holds no lock during a change, and calls it again if the record has changed meanwhile.
type racingStore struct {
	*memoryStore
	mu sync.Mutex
}

func (s *racingStore) Update(_ context.Context, keys []string, change func(string, []byte) ([]byte, error)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := 0; i < len(keys); {
		old := s.records[keys[i]]
		s.mu.Unlock()
		value, err := change(keys[i], old)
		s.mu.Lock()
		if err != nil {
			return err
		} else if bytes.Equal(old, s.records[keys[i]]) {
			s.records[keys[i]] = value
			i++
		}
	}
	return nil
}

// writeOff does what 'accept-roster --dead-coordinators' does, and returns how many seats it has ended.
func writeOff(t *testing.T, l *Ledger) int {
	call, err := l.CallSeats(t.Context())
	check(t, err)
	time.Sleep(5 * time.Second)
	ended, err := l.EndSeats(t.Context(), call)
	check(t, err)
	return ended
}

func TestACoordinatorWhoseStopHangsIsNotWrittenOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &racingStore{memoryStore: newMemoryStore()}
		near, far := seated(t, store, "abc"), seated(t, store, "abc")
		far.flush(t.Context())
		disk := hungStore{&serialStore{Store: far.own.store}, make(chan struct{})}
		far.own.store = disk
		stopped, stop := context.WithCancel(t.Context())
		stop()
		var running sync.WaitGroup
		running.Go(func() { far.Run(stopped) })
		time.Sleep(time.Minute)
		if writeOff(t, near) != 0 {
			t.Error("it is written off while it runs, and its folder has its seat")
		}
		close(disk.released)
		running.Wait()
		time.Sleep(time.Minute)
		wantNoOtherSeat(t, near)
	})
}

func TestASeatThatIsTakenBackWithoutTheDiskOnlyBindsTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, ctx := &racingStore{memoryStore: newMemoryStore()}, t.Context()
		near, far := seated(t, store, "abc"), seated(t, store, "abcd")
		check(t, near.renewSeat(ctx, ""))
		far.flush(ctx)
		// No other seat has far's voters, so the write-off drops their list.
		setNames(t, near, "abcde")
		check(t, near.renewSeat(ctx, ""))
		writeOff(t, near)
		far.showLife(ctx)
		call, err := near.CallSeats(ctx)
		check(t, err)
		if few, most := near.Unaware(call, subset("abcd", 3)), near.Unaware(call, subset("abcd", 7)); few != 1 || most != 0 {
			t.Errorf("%d seats hold up a change with two witnesses of four, and %d with three", few, most)
		}
		far.flush(ctx)
		if far.IsMajority(subset("abcde", 31)) || afterKill(t, far.own.store).IsMajority(subset("abcde", 31)) {
			t.Error("it, or its folder, relies on the seat before it has read what was confirmed without it")
		}
		check(t, far.load(ctx, far.shared))
		check(t, far.renewSeat(ctx, ""))
		if !far.IsMajority(subset("abcde", 31)) {
			t.Error("it has renewed its seat, and does not rely on it")
		}
		leave(t, far)
		far.showLife(ctx)
		wantNoOtherSeat(t, near)
	})
}

// far's folder has the same bytes as if it had never been written off.
func TestAFolderThatNeverHeardOfItsWriteOffMissesNoChange(t *testing.T) {
	if knownbug.Open(t, 418) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		store := newMemoryStore()
		near, far := seated(t, store, "abc"), seated(t, store, "abc")
		far.flush(t.Context())
		writeOff(t, near)
		setNames(t, near, "abcd")
		call, err := near.CallSeats(t.Context())
		check(t, err)
		if near.Unaware(call, nil) == 0 && afterKill(t, far.own.store).IsMajority(subset("abc", 7)) {
			t.Error("the change is confirmed with no witness, and the folder answers without it")
		}
	})
}
