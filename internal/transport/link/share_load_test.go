package link

import (
	"context"
	"crypto/x509"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Familiar questions take all that they can of a link, while a connection is replaced or a second one comes or goes.
// All coordinators together must still keep to half of it in every 20 s.
func TestTheShareHoldsInARushOfFamiliarQuestionsAsConnectionsChange(t *testing.T) {
	t.Parallel()
	const (
		restarts = "the only coordinator restarts"
		joins    = "a second coordinator joins"
		stops    = "a second coordinator stops"
	)
	for _, change := range []string{restarts, joins, stops} {
		t.Run(change, func(t *testing.T) {
			var most float64
			for _, after := range []time.Duration{5 * time.Second, 9 * time.Second, 13 * time.Second, 17 * time.Second} {
				simulate(t, slowest, func(t *testing.T, bed *testbed) {
					var calling sync.WaitGroup
					ctx, cancel := context.WithCancel(t.Context())
					rush := func(c *Conn) {
						for range 8 {
							calling.Go(func() {
								for ctx.Err() == nil && c.Err() == nil {
									_, _ = c.Call(ctx, Request{Body: order(80, 1, 3000), Priority: Urgent}).Next(ctx)
								}
							})
						}
					}
					var secondAdmits atomic.Bool
					secondAdmits.Store(change != joins)
					admitAll, first := bed.admit, bed.listen(1)
					bed.admit = func(string, *x509.Certificate) (int, error) {
						if !secondAdmits.Load() {
							return 0, errors.New("not yet")
						}
						return slowest.kbps, nil
					}
					second := bed.listen(2)
					bed.admit = admitAll
					bed.dial(map[bool]int{true: 1, false: 2}[change == restarts], func() Handler { return serveFunc(supply) })
					c := bed.accept(first)
					time.Sleep(40 * time.Second)

					start := time.Now()
					rush(c)
					if change == stops {
						rush(bed.accept(second))
					}
					time.Sleep(after)
					switch change {
					case restarts:
						first.Close()
						rush(bed.accept(bed.listen(1)))
					case joins:
						secondAdmits.Store(true)
						rush(bed.accept(second))
					case stops:
						second.Close()
					}
					time.Sleep(time.Minute)
					cancel()
					calling.Wait()
					most = max(most, float64(bed.up.busiest(start, shareWindow))/(float64(slowest.kbps)*bytesPerKbit*shareWindow.Seconds()))
				})
			}
			if most > DefaultShare {
				t.Errorf("%.1f%% of the way up was used in 20 s", 100*most)
			}
		})
	}
}
