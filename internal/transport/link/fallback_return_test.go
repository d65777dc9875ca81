package link

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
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

// The reply was planned with the whole share, and small questions on the new connection need little of it.
func TestAReplacedConnectionKeepsMostOfTheShareForItsReply(t *testing.T) { renewDuringReply(t, 1.5) }

func TestARenewalDoesNotDelayALongReply(t *testing.T) {
	if knownbug.Open(t, 4461, "without a renewal") {
		return
	}
	renewDuringReply(t, 1.1)
}

// renewDuringReply has a branch return to UDP during a long reply, which may then take so many times as long.
func renewDuringReply(t *testing.T, most float64) {
	behindFirewall(t, slowest, func(t *testing.T, f *firewalled) {
		f.limit(0, 0)
		f.start()
		old, request := f.expect(udp.TransportTCP, fallsBackWithin), Request{Body: order(80, 1, 2<<20), Priority: Ordinary}
		alone, done := fetch(t, old, request), make(chan time.Duration, 1)
		go func() { done <- fetch(t, old, request) }()
		f.limit(1500, 1500)
		c := f.expect(udp.TransportUDP, 2*mostReturnWait)
		old.Retire()
		for len(done) == 0 {
			if took := fetch(t, c, familiar()); took > 3*time.Second {
				t.Errorf("a small call took %v", took)
			}
			time.Sleep(time.Second)
		}
		if took := <-done; took.Seconds() > most*alone.Seconds() {
			t.Errorf("the reply took %v, and %v without a renewal", took, alone)
		}
	})
}
