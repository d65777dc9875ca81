package link

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"
)

// together returns a line that has carried the packets of two.
func together(a, b *line) *line {
	both := new(line)
	for _, l := range []*line{a, b} {
		l.mu.Lock()
		both.log = append(both.log, l.log...)
		l.mu.Unlock()
	}
	slices.SortFunc(both.log, func(p, q passage) int { return p.at.Compare(q.at) })
	return both
}

// UDP comes and goes, while every connection is asked for far more than the share.
func TestTheShareHoldsWhileABusyLinkChangesItsTransport(t *testing.T) {
	t.Parallel()
	for _, every := range []time.Duration{25 * time.Second, 70 * time.Second} {
		t.Run(fmt.Sprint(every), func(t *testing.T) {
			behindFirewall(t, slowest, func(t *testing.T, f *firewalled) {
				ctx, cancel := context.WithCancel(t.Context())
				var calling sync.WaitGroup
				began, used := time.Now(), map[string]int{}
				f.start()
				calling.Go(func() {
					for c, err := f.listener.Load().Accept(ctx); err == nil; c, err = f.listener.Load().Accept(ctx) {
						used[c.Transport()]++
						for _, sizes := range [][2]int{{30e3, 10}, {80, 30e3}, {900, 900}, {900, 900}} {
							calling.Go(func() {
								for ctx.Err() == nil && c.Err() == nil {
									_, _ = c.Call(ctx, Request{Body: order(sizes[0], 1, sizes[1])}).Next(ctx)
								}
							})
						}
					}
				})
				for i := range 8 {
					time.Sleep(every)
					f.limit(1500*(i%2), 1500*(i%2))
				}
				cancel()
				calling.Wait()
				all := float64(slowest.kbps) * bytesPerKbit * shareWindow.Seconds()
				up, down := together(&f.up, &f.tcpUp).busiest(began, shareWindow), together(&f.down, &f.tcpDown).busiest(began, shareWindow)
				t.Logf("%v carried %.1f%% up and %.1f%% down", used, 100*float64(up)/all, 100*float64(down)/all)
				if float64(max(up, down)) > all/2 || len(used) < 2 {
					t.Error("want at most half, and both transports")
				}
			})
		})
	}
}
