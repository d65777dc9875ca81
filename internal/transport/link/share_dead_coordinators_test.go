package link

import (
	"context"
	"sync"
	"testing"
	"time"
)

// One coordinator fills the link, and the branch keeps dialling two that have died.
func TestTheShareHoldsBesideTwoDeadCoordinators(t *testing.T) {
	t.Parallel()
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

// With no connection at all, dials are the link's only traffic.
func TestDialsAloneKeepToTheShare(t *testing.T) {
	t.Parallel()
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		start := time.Now()
		bed.dial(6, func() Handler { return serveFunc(supply) })
		time.Sleep(2 * time.Minute)
		if used := float64(bed.up.busiest(start, shareWindow)) / (128 * bytesPerKbit * shareWindow.Seconds()); used > DefaultShare {
			t.Errorf("%.1f%% of the way up was used in 20 s", 100*used)
		}
	})
}

// Neither the questions nor the dials to four dead coordinators may keep the branch from a fifth that comes back.
func TestACoordinatorIsFoundBesideDeadOnesOnAFullLink(t *testing.T) {
	t.Parallel()
	for _, dead := range []int{0, 1, 4} {
		simulate(t, slowest, func(t *testing.T, bed *testbed) {
			l, start := bed.listen(1), time.Now()
			bed.dial(2+dead, func() Handler { return serveFunc(supply) })
			c := bed.accept(l)
			ctx, cancel := context.WithCancel(t.Context())
			var calling sync.WaitGroup
			defer calling.Wait()
			defer cancel()
			for range 8 {
				calling.Go(func() {
					for ctx.Err() == nil && c.Err() == nil {
						_, _ = c.Call(ctx, Request{Body: order(80, 1, 3000), Priority: Urgent}).Next(ctx)
					}
				})
			}
			var longest time.Duration
			for range 5 {
				time.Sleep(47 * time.Second)
				returned, back := bed.listen(2), time.Now()
				bed.accept(returned)
				longest = max(longest, time.Since(back))
				returned.Close()
			}
			used := float64(bed.up.busiest(start, shareWindow)) / (128 * bytesPerKbit * shareWindow.Seconds())
			t.Logf("beside %d dead coordinators it took up to %v, and %.1f%% of the way up was used in 20 s", dead, longest.Round(time.Second), 100*used)
			if used > DefaultShare {
				t.Error("that is beyond the share")
			}
		})
	}
}
