package link

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/transport/link/udp"
)

// A router whose address has changed keeps the old one for a flow that it already has.
func TestABranchReturnsToUDPThoughItsOldPortLeadsNowhere(t *testing.T) {
	behindFirewall(t, slowest, func(t *testing.T, f *firewalled) {
		f.start()
		first := f.expect(udp.TransportUDP, 3*time.Second)
		f.expectNoOther(time.Minute)
		f.mu.Lock()
		delete(f.sockets, branchPort+1)
		f.mu.Unlock()
		f.expect(udp.TransportTCP, fallsBackWithin)
		first.Retire()
		fetch(t, f.expect(udp.TransportUDP, mostReturnWait), familiar())
		f.expectNoOther(5 * time.Minute)
	})
}

func TestAReplacedConnectionLastsForAsLongAsItsCallsMove(t *testing.T) {
	behindFirewall(t, slowest, func(t *testing.T, f *firewalled) {
		f.limit(0, 0)
		f.start()
		c := f.expect(udp.TransportTCP, fallsBackWithin)
		var long sync.WaitGroup
		var took time.Duration
		long.Go(func() { took = fetch(t, c, Request{Body: order(80, 1, 3<<20), Priority: Ordinary}) })
		unread := c.Call(t.Context(), Request{Body: order(80, 80, 10_000), Paged: true, Priority: Background})
		f.limit(1500, 1500)
		f.expect(udp.TransportUDP, mostReturnWait)
		c.Retire()
		long.Wait()
		if took < drainLimit+mostReturnWait {
			t.Fatalf("the reply took only %v", took)
		}
		time.Sleep(2 * drainLimit)
		var err error
		for err == nil {
			_, err = unread.Next(t.Context())
		}
		if !errors.Is(err, ErrClosed) {
			t.Errorf("a call that nobody read has ended with %v", err)
		}
	})
}

func TestALineThatSlowedBeforeItDiedIsDialledAsSoonAsAnyOther(t *testing.T) {
	for _, firewall := range firewalls[:5] {
		t.Run(firewall.name, func(t *testing.T) {
			behindFirewall(t, slowest, func(t *testing.T, f *firewalled) {
				f.start()
				c := f.expect(udp.TransportUDP, 3*time.Second)
				f.expectNoOther(time.Minute)
				f.set(shape{kbps: 12, delay: slowest.delay, queue: 1500 * time.Millisecond})
				f.noTCP.Store(true)
				c.Call(t.Context(), Request{Body: order(80, 1, 1<<20), Priority: Ordinary})
				for kbps, _ := c.Measured(); kbps > 13; kbps, _ = c.Measured() {
					time.Sleep(time.Second)
					if c.Err() != nil {
						t.Fatalf("the link was taken to have %v Kb/s until: %v", kbps, c.Err())
					}
				}
				f.limit(0, 0)
				time.Sleep(25 * time.Second)
				f.limit(firewall.up, firewall.down)
				f.noTCP.Store(false)
				f.expect(firewall.transport, fallsBackWithin)
			})
		})
	}
}
