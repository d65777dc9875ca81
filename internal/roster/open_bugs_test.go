package roster

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/fleetstate"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

func TestAStrayCoordinatorsStampStopsNoAnswers(t *testing.T) {
	if knownbug.Open(t, 576, "is outdated") {
		return
	}
	fleet, trial := live(t, newMemoryStore(), "a"), live(t, newMemoryStore(), "b")
	show(fleet, trial)
	if err := fleet.Outdated(); err != nil {
		t.Errorf("a store that has lost nothing is outdated: %v", err)
	}
}

func TestAThiefsStampStopsNoAnswers(t *testing.T) {
	if knownbug.Open(t, 576, "is outdated") {
		return
	}
	l := live(t, newMemoryStore(), "a")
	forge(l, 1, "first", true)
	if err := l.Outdated(); err != nil {
		t.Errorf("a store that has lost nothing is outdated: %v", err)
	}
}

// A sluggishStore takes 0.8 s for each call.
type sluggishStore struct{ Store }

func (s sluggishStore) Read(ctx context.Context, prefixes ...string) (fleetstate.Records, error) {
	time.Sleep(800 * time.Millisecond)
	return s.Store.Read(ctx, prefixes...)
}

func (s sluggishStore) Commit(ctx context.Context, txn fleetstate.Txn) (bool, error) {
	time.Sleep(800 * time.Millisecond)
	return s.Store.Commit(ctx, txn)
}

func TestACoordinatorWithASlowEtcdSavesInTimeBesideABusyOne(t *testing.T) {
	if knownbug.Open(t, 1369, "a question gives it 5 s") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		etcd := newMemoryStore()
		near, far := started(t, newMemoryStore(), etcd), started(t, newMemoryStore(), sluggishStore{etcd})
		busy, stop := context.WithTimeout(t.Context(), time.Minute)
		defer time.Sleep(time.Minute)
		defer stop()
		go func() {
			for batch := uint64(1); sleep(busy, 100*time.Millisecond); batch++ {
				near.Raise("a", Mark{Progress: Progress{"p": batch}})
				_, _ = near.Refresh(busy), near.Save(busy)
			}
		}()
		began := time.Now()
		far.Raise("b", Mark{Progress: Progress{"p": 1}})
		check(t, far.Save(t.Context()))
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("a save took %v, and a question gives it 5 s", took)
		}
	})
}
