package engine

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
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
