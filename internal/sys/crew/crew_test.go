package crew

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestEachWantedMemberHasOneGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		var c Crew[int]
		var atWork [3]atomic.Bool
		var starts atomic.Int32
		for _, wanted := range [][]int{{0, 1, 1}, {1, 2}, nil, {0}} {
			c.Keep(ctx, wanted, func(ctx context.Context, m int) {
				starts.Add(1)
				atWork[m].Store(true)
				<-ctx.Done()
				atWork[m].Store(false)
			})
			synctest.Wait()
			for m := range atWork {
				if got := atWork[m].Load(); got != slices.Contains(wanted, m) {
					t.Errorf("with %v wanted, %d is at work: %t", wanted, m, got)
				}
			}
		}
		stop()
		c.Wait()
		if starts.Load() != 4 || atWork[0].Load() {
			t.Errorf("%d goroutines were started, and one outlived Wait: %t", starts.Load(), atWork[0].Load())
		}
	})
}
