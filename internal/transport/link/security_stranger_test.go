package link

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// A thief sees a branch's packets and has a shorter way to the coordinator, but can drop nothing and forges no address.
type thief struct {
	*socket
	// While these are set it sends copies of the branch's packets from its own address, and passes on what comes back.
	copies, relays atomic.Bool
}

// newThief returns one that holds each packet for a while before it passes it on.
func (bed *testbed) newThief(c *Conn, holds time.Duration) *thief {
	th, branch, coordinator := &thief{socket: bed.victim()}, bed.branch.LocalAddr(), c.mux.socket.LocalAddr()
	send := func(packet []byte, to net.Addr, delay time.Duration) {
		after(delay, func() { must(th.WriteTo(packet, to)) })
	}
	bed.mu.Lock()
	bed.sockets[1].line = func(to int) *line {
		if to == th.addr.Port {
			return th.line(to)
		}
		return &bed.down
	}
	bed.mu.Unlock()
	th.copies.Store(true)
	th.relays.Store(true)
	bed.branch.watch(func(packet []byte) {
		if th.copies.Load() {
			send(packet, coordinator, 0)
		}
	})
	go func() {
		for {
			select {
			case p := <-th.inbox:
				if th.relays.Load() {
					send(p.data, branch, holds)
				}
			case <-bed.t.Context().Done():
				return
			}
		}
	}()
	return th
}

// When a packet is lost, only the thief's copy arrives. It can then hold the challenge back until the branch seems to have left.
func TestALostPacketDoesNotGiveAStrangerTheConnection(t *testing.T) {
	t.Parallel()
	for _, holds := range []time.Duration{0, 500 * time.Millisecond, time.Second} {
		simulate(t, fastest, func(t *testing.T, bed *testbed) {
			c := bed.connect(supply)
			th := bed.newThief(c, holds)
			bed.up.set(fastest.losing(0.05))
			for range time.Hour / (100 * time.Millisecond) {
				time.Sleep(100 * time.Millisecond)
				if c.RemoteAddr().String() == th.LocalAddr().String() {
					t.Fatalf("a stranger who holds challenges for %v has taken the connection", holds)
				}
			}
		})
	}
}

// While the link is cut the thief's way is the only one, so the connection moves there. The thief then passes nothing on.
func TestAStrangerCannotKeepAConnectionThatItTookDuringACut(t *testing.T) {
	for _, keepsCopying := range []bool{false, true} {
		simulate(t, fastest, func(t *testing.T, bed *testbed) {
			c := bed.connect(supply)
			th := bed.newThief(c, 0)
			bed.set(fastest.losing(1))
			until(t, func() bool { return c.RemoteAddr().String() == th.LocalAddr().String() })
			bed.set(fastest)
			th.relays.Store(false)
			th.copies.Store(keepsCopying)
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if _, err := c.Call(ctx, familiar()).Next(ctx); err != nil {
				t.Errorf("the thief keeps copying: %v. The link is sound again, but a call ends with: %v", keepsCopying, err)
			}
		})
	}
}

// Someone has recorded one packet, and sends it again and again in the name of the address that the branch has left.
func TestAReplayedPacketDoesNotHoldAConnectionAtAnOldAddress(t *testing.T) {
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		c, recorded := bed.connect(supply), make(chan []byte, 100)
		bed.branch.watch(func(packet []byte) { recorded <- packet })
		packet := <-recorded
		bed.branch.watch(nil)
		time.Sleep(time.Second)
		bed.move(bed.branch, branchPort+1)
		forger := bed.open(branchPort, &bed.up)
		call := c.Call(t.Context(), familiar())
		for range 100 {
			must(forger.WriteTo(packet, c.mux.socket.LocalAddr()))
			time.Sleep(100 * time.Millisecond)
		}
		if len(call.inbox) == 0 {
			t.Errorf("after 10 s a call is still open, and the coordinator sends to %v", c.RemoteAddr())
		}
	})
}

// During a cut, a stranger says that the coordinator has forgotten the connection. The branch's dial may be the first to get through afterwards.
func TestAStrangerCannotEndCallsThatWouldOutlastACut(t *testing.T) {
	t.Parallel()
	for cut := 4 * time.Second; cut < 8*time.Second; cut += 130 * time.Millisecond {
		simulate(t, lan, func(t *testing.T, bed *testbed) {
			c, stranger := bed.connect(supply), bed.victim()
			bed.down.set(lan.losing(1))
			call := c.Call(t.Context(), familiar())
			for end := time.Now().Add(cut); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				must(stranger.WriteTo(appendID(nil, typeUnknown, c.keys.id), bed.branch.LocalAddr()))
			}
			bed.set(lan)
			if _, err := call.Next(t.Context()); err != nil {
				t.Errorf("after a cut of %v a call ends with: %v", cut, err)
			}
		})
	}
}
