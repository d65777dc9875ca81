package link

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/transport/link/udp"
)

// Lost replies take the link's rate to its floor, which leaves the share little room for echoes.
// So the branch must look at once, even if a look has just confirmed whole UDP.
func TestABranchThatIsBeingAskedFallsBackToEachCoordinatorSoon(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{0, 4 * time.Second, time.Minute} {
		t.Run(age.String(), func(t *testing.T) {
			behindFirewall(t, shape{kbps: 20_000, delay: 20 * time.Millisecond}, func(t *testing.T, f *firewalled) {
				listeners := []*Listener{f.listener.Load(), f.listen(2)}
				f.start("127.0.0.1:2")
				conns := []*Conn{f.accept(listeners[0]), f.accept(listeners[1])}
				time.Sleep(age)
				f.limit(1200, 1200)
				began := time.Now()
				ctx, stop := context.WithCancel(t.Context())
				var asking sync.WaitGroup
				defer asking.Wait()
				defer stop()
				for _, c := range conns {
					asking.Go(func() {
						for ; ctx.Err() == nil; time.Sleep(5 * time.Second) {
							defer c.Call(ctx, Request{Body: order(80, 1, 8*maxShard)}).Cancel()
						}
					})
				}
				for i, l := range listeners {
					c := f.accept(l)
					if took := time.Since(began); c.Transport() != udp.TransportSplit || took > fallsBackWithin {
						t.Errorf("coordinator %d has %s after %v", i, c.Transport(), took)
					}
				}
			})
		})
	}
}
