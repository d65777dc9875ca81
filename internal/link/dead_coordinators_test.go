package link

import (
	"context"
	"sync"
	"testing"
	"time"
)

// One coordinator fills the link, and the branch keeps dialling two that have died.
func TestTheShareHoldsBesideTwoDeadCoordinators(t *testing.T) {
	for _, after := range []time.Duration{2 * time.Second, 9 * time.Second, 17 * time.Second, 25 * time.Second} {
		simulate(t, slowest, func(t *testing.T, bed *testbed) {
			c, start := bed.connectAll(3, supply)[0], time.Now()
			ctx, cancel := context.WithCancel(t.Context())
			var calling sync.WaitGroup
			for range 8 {
				calling.Go(func() {
					for ctx.Err() == nil && c.Err() == nil {
						_, _ = c.Call(ctx, Request{Body: order(80, 1, 3000), Priority: Urgent}).Next(ctx)
					}
				})
			}
			time.Sleep(after)
			bed.open(2, &bed.down)
			bed.open(3, &bed.down)
			time.Sleep(100 * time.Second)
			cancel()
			calling.Wait()
			if used := float64(bed.up.busiest(start, shareWindow)) / (128 * bytesPerKbit * shareWindow.Seconds()); used > DefaultShare {
				t.Errorf("they died after %v, and %.1f%% of the way up was used in 20 s", after, 100*used)
			}
		})
	}
}
