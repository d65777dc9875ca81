package link

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
	"github.com/fernway/treetop/internal/pki"
)

// crashLoop returns the most of either way that was used in a window, handshakes included. The branch is killed after each life, while questions fill its link.
func crashLoop(t *testing.T, coordinators int, life time.Duration) (used float64) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		config := DialConfig{Identity: must(pki.Load(must(bed.authority.Issue("b0", pki.DefaultLifetime)))), NewHandler: func() Handler { return serveFunc(supply) }}
		for port := range coordinators {
			l := bed.listen(port + 1)
			config.Coordinators = append(config.Coordinators, l.Addr().String())
			running.Go(func() {
				for c, err := l.Accept(ctx); err == nil; c, err = l.Accept(ctx) {
					for range 8 {
						running.Go(func() {
							for ctx.Err() == nil && c.Err() == nil {
								_, _ = c.Call(ctx, Request{Body: order(80, 1, 3000), Priority: Urgent}).Next(ctx)
							}
						})
					}
				}
			})
		}
		var port atomic.Int32
		start := time.Now()
		for time.Since(start) < 45*time.Second {
			process, kill := context.WithCancel(ctx)
			running.Go(func() {
				must(0, dial(process, func() (net.PacketConn, error) { return bed.open(branchPort+int(port.Add(1)), &bed.up), nil }, config))
			})
			time.Sleep(life)
			bed.mu.Lock()
			for port := range bed.sockets {
				if port > branchPort {
					delete(bed.sockets, port)
				}
			}
			bed.mu.Unlock()
			kill()
		}
		used = float64(max(bed.up.busiest(start, shareWindow), bed.down.busiest(start, shareWindow))) / (128 * bytesPerKbit * shareWindow.Seconds())
	})
	return used
}

// A new process must dial before anyone can tell it what its link has carried.
func TestTheHandshakesOfACrashLoopKeepToTheShare(t *testing.T) {
	for _, test := range []struct {
		coordinators int
		life         time.Duration
		open         bool
	}{{1, 3 * time.Second, false}, {2, 8 * time.Second, false}, {3, 21 * time.Second, false}, {1, time.Second, true}, {3, 5 * time.Second, true}} {
		t.Run(fmt.Sprintf("%d coordinators, every %v", test.coordinators, test.life), func(t *testing.T) {
			if test.open && knownbug.Open(t, 122) {
				return
			}
			if used := crashLoop(t, test.coordinators, test.life); used > DefaultShare {
				t.Errorf("%.1f%% of a way was used in 20 s", 100*used)
			}
		})
	}
}
