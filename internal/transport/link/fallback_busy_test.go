package link

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/transport/link/udp"
)

// Lost replies must not take the link's rate to its floor, which would leave the share no room for
// echoes and handshakes. Nor may a look that has just confirmed whole UDP put off the next.
func TestABranchThatIsBeingAskedFallsBackToEachCoordinatorSoon(t *testing.T) {
	t.Parallel()
	for _, s := range []shape{{kbps: 20_000, delay: 20 * time.Millisecond}, {kbps: 512, delay: 150 * time.Millisecond}, {kbps: 128, delay: 300 * time.Millisecond}} {
		for _, age := range []time.Duration{0, 4 * time.Second, time.Minute} {
			t.Run(fmt.Sprintf("%d kbps after %v", s.kbps, age), func(t *testing.T) {
				behindFirewall(t, s, func(t *testing.T, f *firewalled) { narrowWhileAsked(t, f, age) })
			})
		}
	}
}

// narrowWhileAsked narrows the path when the connections to two coordinators have some age.
func narrowWhileAsked(t *testing.T, f *firewalled, age time.Duration) {
	listeners := []*Listener{f.listener.Load(), f.listen(2)}
	f.start("127.0.0.1:2")
	conns := []*Conn{f.accept(listeners[0]), f.accept(listeners[1])}
	time.Sleep(age)
	f.limit(1200, 1200)
	began, request := time.Now(), Request{Body: order(80, 1, 8*maxShard)}
	ctx, stop := context.WithCancel(t.Context())
	var asking sync.WaitGroup
	defer asking.Wait()
	defer stop()
	for i, c := range conns {
		asking.Go(func() {
			if took := fetch(t, c, request); took > 10*time.Second {
				t.Errorf("the first call of coordinator %d took %v", i, took)
			}
			for ; ctx.Err() == nil; time.Sleep(5 * time.Second) {
				defer c.Call(ctx, request).Cancel()
			}
		})
	}
	for i, l := range listeners {
		c := f.accept(l)
		if took := time.Since(began); c.Transport() != udp.TransportSplit || took > fallsBackWithin {
			t.Errorf("coordinator %d has %s after %v", i, c.Transport(), took)
		}
	}
}
