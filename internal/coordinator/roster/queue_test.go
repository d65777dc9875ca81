package roster

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/core/branchmark"
)

// A distantStore takes 40 ms to get a write.
type distantStore struct{ Store }

func (s distantStore) Commit(ctx context.Context, txn fleetstate.Txn) (bool, error) {
	time.Sleep(40 * time.Millisecond)
	return s.Store.Commit(ctx, txn)
}

func TestABusyCoordinatorDoesNotStarveADistantOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		etcd := newMemoryStore()
		near, far := started(t, newMemoryStore(), etcd), started(t, newMemoryStore(), distantStore{etcd})
		busy, stop := context.WithTimeout(t.Context(), 5*time.Second)
		defer stop()
		batches := make(chan uint64)
		go func() {
			var batch uint64
			for sleep(busy, 7*time.Millisecond) {
				batch++
				near.Raise("a", branchmark.Mark{Progress: branchmark.Progress{"p": batch}})
				if near.Refresh(t.Context()) != nil || near.Save(t.Context()) != nil {
					t.Error("the near coordinator could not save")
				}
			}
			batches <- batch
		}()
		for batch := range uint64(3) {
			began := time.Now()
			far.Raise("b", branchmark.Mark{Progress: branchmark.Progress{"p": batch + 1}})
			if err := far.Save(t.Context()); err != nil || time.Since(began) > time.Second {
				t.Errorf("a save took %v, and gave %v", time.Since(began), err)
			}
		}
		stop()
		last := <-batches
		if got := started(t, newMemoryStore(), etcd).Marks(); got["a"].Progress["p"] != last || got["b"].Progress["p"] != 3 {
			t.Errorf("the store has %v", got)
		}
	})
}

func TestTheTicketOfADeadCoordinatorExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		etcd := newMemoryStore()
		ticket, err := started(t, newMemoryStore(), etcd).joinQueue(t.Context(), 0)
		check(t, err)
		l, began := started(t, newMemoryStore(), etcd), time.Now()
		l.Raise("a", branchmark.Mark{Progress: branchmark.Progress{"p": 1}})
		check(t, l.Save(t.Context()))
		if time.Since(began) > ticketPatience+time.Second || etcd.records[ticket] != nil {
			t.Errorf("the save took %v, and left the ticket as %q", time.Since(began), etcd.records[ticket])
		}
	})
}

func TestASaveThatNobodyAwaitsHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		etcd := newMemoryStore()
		near, far := started(t, newMemoryStore(), etcd), started(t, newMemoryStore(), distantStore{etcd})
		running, stop := context.WithCancel(t.Context())
		go far.Run(running)
		defer time.Sleep(time.Second)
		defer stop()
		for batch := uint64(1); batch <= 100 && sleep(running, 7*time.Millisecond); batch++ {
			far.Raise("b", branchmark.Mark{Progress: branchmark.Progress{"p": batch}})
			near.Raise("a", branchmark.Mark{Progress: branchmark.Progress{"p": batch}})
			began := time.Now()
			check(t, near.Refresh(running))
			check(t, near.Save(running))
			if waited := time.Since(began); waited > 0 {
				t.Fatalf("a save waited %v", waited)
			}
		}
		time.Sleep(time.Second)
		if got := started(t, newMemoryStore(), etcd).Mark("b"); got.Progress["p"] != 100 {
			t.Errorf("the store has %v", got)
		}
	})
}

// A sluggishStore takes so long for each call.
type sluggishStore struct {
	Store
	delay time.Duration
}

func (s sluggishStore) Read(ctx context.Context, prefixes ...string) (fleetstate.Records, error) {
	time.Sleep(s.delay)
	return s.Store.Read(ctx, prefixes...)
}

func (s sluggishStore) Commit(ctx context.Context, txn fleetstate.Txn) (bool, error) {
	time.Sleep(s.delay)
	return s.Store.Commit(ctx, txn)
}

func TestACoordinatorWithASlowEtcdSavesInTimeBesideABusyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		etcd := newMemoryStore()
		near, far := started(t, newMemoryStore(), etcd), started(t, newMemoryStore(), sluggishStore{etcd, 800 * time.Millisecond})
		busy, stop := context.WithTimeout(t.Context(), time.Minute)
		defer time.Sleep(time.Minute)
		defer stop()
		go func() {
			for batch := uint64(1); sleep(busy, 100*time.Millisecond); batch++ {
				near.Raise("a", branchmark.Mark{Progress: branchmark.Progress{"p": batch}})
				_, _ = near.Refresh(busy), near.Save(busy)
			}
		}()
		began := time.Now()
		far.Raise("b", branchmark.Mark{Progress: branchmark.Progress{"p": 1}})
		check(t, far.Save(t.Context()))
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("a save took %v, and a question gives it 5 s", took)
		}
	})
}

// Both also read and save by themselves, which a question may have to wait for.
func TestNeitherASlowCoordinatorNorABusyOneIsUnverified(t *testing.T) {
	for _, delay := range []time.Duration{200 * time.Millisecond, 800 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			etcd := newMemoryStore()
			setRosters(t, started(t, newMemoryStore(), etcd), "a")
			running, stop := context.WithTimeout(t.Context(), time.Minute)
			defer stop()
			var all sync.WaitGroup
			for name, store := range map[string]Store{"near": etcd, "far": sluggishStore{etcd, delay}} {
				l := started(t, newMemoryStore(), store)
				all.Go(func() { l.Run(running) })
				all.Go(func() {
					for batch := uint64(1); sleep(running, 100*time.Millisecond); batch++ {
						footing := l.Begin(t.Context())
						l.Raise(name, branchmark.Mark{Progress: branchmark.Progress{"p": batch}})
						if doubt, err := footing.Verify(t.Context()); doubt != nil || err != nil {
							t.Errorf("at %v a call, the %s one got %v, %v", delay, name, doubt, err)
							return
						}
					}
				})
			}
			all.Wait()
			time.Sleep(time.Minute)
		})
	}
}
