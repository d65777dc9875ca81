package engine

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAQueueHandsOverEachItemOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batch, pushers, each = 8, 4, 1000
		var handled [pushers * each]atomic.Int32
		var workers sync.WaitGroup
		ctx, stop := context.WithCancel(t.Context())
		q := newQueue[int](batch)
		q.serve(ctx, &workers, func(items []int) {
			if len(items) > batch {
				t.Errorf("a batch has %d items", len(items))
			}
			for _, i := range items {
				handled[i].Add(1)
			}
		})
		for p := range pushers {
			workers.Go(func() {
				for i := range each {
					q.push(p*each + i)
				}
			})
		}
		synctest.Wait()
		for i := range handled {
			if n := handled[i].Load(); n != 1 {
				t.Fatalf("item %d was handled %d times", i, n)
			}
		}
		stop()
		workers.Wait()
	})
}

func TestItemsGatherAfterABatch(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const pause = 4 * time.Millisecond
		var workers sync.WaitGroup
		ctx, stop := context.WithCancel(t.Context())
		q, batches := newQueue[int](8), make(chan []int, 8)
		q.pause.Store(int64(pause))
		q.serve(ctx, &workers, func(items []int) { batches <- slices.Clone(items) })
		start := time.Now()
		expect := func(at time.Duration, want ...int) {
			t.Helper()
			if got := <-batches; !slices.Equal(got, want) || time.Since(start) != at {
				t.Errorf("%v came after %v, not %v after %v", got, time.Since(start), want, at)
			}
		}
		q.push(1)
		expect(0, 1)
		for item := 2; item <= 3; item++ {
			time.Sleep(pause / 4)
			q.push(item)
		}
		if wait := q.wait(); wait != 0 {
			t.Errorf("gathering counts as a wait of %v for a core", wait)
		}
		expect(pause, 2, 3)
		time.Sleep(2 * pause)
		q.push(4)
		expect(3*pause, 4)
		stop()
		workers.Wait()
	})
}
