package link

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/transport/link/protocol"
)

// A victim is an address that has asked for nothing.
func (bed *testbed) victim() *socket {
	return bed.open(2000, &line{shape: lan, random: rand.New(rand.NewPCG(1, 1))})
}

func (s *socket) watch(tap func(packet []byte)) {
	s.bed.mu.Lock()
	defer s.bed.mu.Unlock()
	s.tap = tap
}

func (s *socket) bytesReceived() (n int) {
	for len(s.inbox) > 0 {
		n += len((<-s.inbox).data)
	}
	return n
}

// Someone who sees the branch's packets sends copies from a victim's address, ahead of them or behind.
func TestCopiedPacketsDoNotMoveAConnection(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, time.Second} {
		simulate(t, fastest, func(t *testing.T, bed *testbed) {
			c, victim := bed.connect(supply), bed.victim()
			var copied atomic.Int64
			bed.branch.watch(func(packet []byte) {
				copied.Add(int64(len(packet)))
				after(delay, func() { must(victim.WriteTo(packet, c.mux.socket.LocalAddr())) })
			})
			for range 10 {
				if took := fetch(t, c, Request{Body: order(50e3, 1, 100)}); took > time.Second {
					t.Errorf("a call took %v", took)
				}
				time.Sleep(2 * time.Second)
			}
			bed.branch.watch(nil)
			got := victim.bytesReceived()
			if c.RemoteAddr().String() != bed.branch.LocalAddr().String() || got > int(copied.Load()) || (got > 0) != (delay == 0) {
				t.Errorf("copies of %d bytes, %v later, drew %d bytes, and the branch is at %v", copied.Load(), delay, got, c.RemoteAddr())
			}
		})
	}
}

// A branch has the keys, but cannot respond to a challenge that it does not see.
func TestABranchCannotTurnItsConnectionOnAVictim(t *testing.T) {
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		l, victim := bed.listen(1), bed.victim()
		rogue, c := bed.dialRogue(bed.open(branchPort, &bed.up)), bed.accept(l)
		sent := 0
		for i := range 100 {
			c.Call(t.Context(), Request{Body: make([]byte, 5000)})
			packet := rogue.craft(uint32(1e6+i), []byte{9, byte(i), 0, 0, 0, 0, 0, 0, 0}) // a response
			sent += must(victim.WriteTo(packet, l.Addr()))
			time.Sleep(200 * time.Millisecond)
		}
		if got := victim.bytesReceived(); got == 0 || got > 2*sent {
			t.Errorf("%d forged bytes drew %d", sent, got)
		}
	})
}

func TestCallsGoOnWhileANATKeepsMovingTheBranch(t *testing.T) {
	simulate(t, slowest.losing(0.01), func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		for i := range 20 {
			bed.move(bed.branch, branchPort+1+i)
			if took := fetch(t, c, Request{Body: order(80, 1, 3000), Paged: i%2 == 0}); took > 7*time.Second {
				t.Errorf("a call after a move took %v", took)
			}
			time.Sleep(time.Duration(i) * 300 * time.Millisecond)
		}
	})
}

func TestAConnectionIsRenewedBeforeItsKeysAreUsedUp(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		l := bed.listen(1)
		bed.dial(1, func() Handler { return serveFunc(supply) })
		skipTo := func(c *Conn, number uint32) { c.mux.socket.Send(c.craft(number, nil), c.route) }
		old := bed.accept(l)
		skipTo(old, protocol.MaxPackets/2+1)
		renewed := bed.accept(l)
		if old.Err() != nil {
			t.Errorf("the old connection ended first: %v", old.Err())
		}
		skipTo(renewed, protocol.MaxPackets)
		time.Sleep(beatEvery)
		if renewed.Err() == nil {
			t.Error("a connection has outlived its keys")
		}
	})
}

func TestEitherEndLearnsWhyTheOtherClosed(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		l := bed.listen(1)
		for i := range 2 {
			s, c := bed.dialRogue(bed.open(branchPort+i, &bed.up)), bed.accept(l)
			ends := []*endpoint{&s.endpoint, &c.endpoint}
			ends[i].close(protocol.CodeClosed, "good night")
			time.Sleep(time.Second)
			if !strings.Contains(context.Cause(ends[1-i].ctx).Error(), "other end: good night") {
				t.Errorf("the cause is %v", context.Cause(ends[1-i].ctx))
			}
		}
	})
}

func TestOnlyAGenuinePacketOpens(t *testing.T) {
	there, back := newAEAD(noise(1, 32)), newAEAD(noise(2, 32))
	sender, receiver := &keys{7, there, back}, &keys{7, back, there}
	for _, packetType := range []byte{protocol.Untracked, protocol.Tracked, protocol.Awaited} {
		packet := sender.seal(nil, protocol.Packet{Type: packetType, Number: 1, Body: []byte("frame")})
		opens := func(k *keys, packet []byte) bool { _, ok := k.open(bytes.Clone(packet)); return ok }
		for bit := range 8 * len(packet) {
			changed := bytes.Clone(packet)
			changed[bit/8] ^= 1 << (bit % 8)
			if opens(receiver, changed) || opens(receiver, packet[:bit/8]) {
				t.Fatalf("type %d opened with bit %d changed, or cut there", packetType, bit)
			}
		}
		if opens(sender, packet) || !opens(receiver, packet) {
			t.Errorf("type %d must open, and not when reflected", packetType)
		}
	}
}

// A stranger sees a branch's packets and has a shorter way to the coordinator, but can drop nothing and
// forges no address. It sends copies from its own address, and passes on only what comes back before it has won.
func TestAStrangerWhoPassesAChallengeOnDoesNotTakeTheConnection(t *testing.T) {
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		c, stranger := bed.connect(supply), bed.victim()
		branch, coordinator := bed.branch.LocalAddr(), c.mux.socket.LocalAddr()
		bed.branch.watch(func(packet []byte) { after(0, func() { must(stranger.WriteTo(packet, coordinator)) }) })
		defer bed.branch.watch(nil)
		var passed atomic.Int32
		go func() {
			for {
				select {
				case p := <-stranger.inbox:
					if passed.CompareAndSwap(0, 1) {
						must(stranger.WriteTo(p.data, branch))
					}
				case <-t.Context().Done():
					return
				}
			}
		}()
		time.Sleep(10 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := c.Call(ctx, familiar()).Next(ctx); err != nil || c.RemoteAddr().String() != branch.String() {
			t.Errorf("the branch is at %v and its link is sound, but the coordinator sends to %v, and a call ends with: %v", branch, c.RemoteAddr(), err)
		}
	})
}

// A stranger has seen one packet of a connection, and so knows its id. It can send all that any coordinator would.
func TestAStrangerCannotEndAConnection(t *testing.T) {
	t.Parallel()
	simulate(t, slowest.losing(0.02), func(t *testing.T, bed *testbed) {
		c, other, stranger := bed.connect(supply), bed.listen(2), bed.victim()
		// ask sends a packet, and returns what that draws.
		ask := func(to net.Addr, packet []byte) []byte {
			must(stranger.WriteTo(packet, to))
			time.Sleep(time.Second)
			if len(stranger.inbox) == 0 {
				return nil
			}
			return (<-stranger.inbox).data
		}
		forged := append(appendID(nil, protocol.Awaited, c.keys.id), make([]byte, 40)...)
		if ask(c.mux.socket.LocalAddr(), forged) != nil {
			t.Error("a packet with the id of a live connection drew an answer")
		}
		disowning := ask(other.Addr(), forged)
		if disowning == nil || len(disowning) >= len(forged) || ask(other.Addr(), disowning) != nil {
			t.Fatalf("an answer to an unknown id must be short and draw no other, and is %x", disowning)
		}
		for range time.Hour / (100 * time.Millisecond) {
			must(stranger.WriteTo(disowning, bed.branch.LocalAddr()))
			must(stranger.WriteTo(disowning, c.mux.socket.LocalAddr()))
			time.Sleep(100 * time.Millisecond)
		}
		fetch(t, c, familiar())
	})
}

func TestABranchDialsAgainIfItsCoordinatorHasForgottenIt(t *testing.T) {
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		l := bed.listen(1)
		bed.dial(1, func() Handler { return serveFunc(supply) })
		c := bed.accept(l)
		time.Sleep(time.Second)
		bed.down.set(lan.losing(1))
		c.Close("the branch does not hear this")
		bed.down.set(lan)
		closed := time.Now()
		bed.accept(l)
		if time.Since(closed) > protocol.LonelyAfter+time.Second {
			t.Errorf("the branch was back after %v", time.Since(closed))
		}
	})
}

// narrow returns a tunnel that drops longer packets without a word. Sizes count the IPv4 and UDP headers.
func narrow(mtu int) shape {
	s := fastest
	s.drop = func(size int) bool { return size > mtu }
	return s
}

// 1,280 bytes are the least that IPv6 allows, and what several VPNs give. QUIC needs only 1,228.
func TestABranchWorksThroughATunnelOf1280Bytes(t *testing.T) {
	t.Parallel()
	// IPv6's header is 20 bytes longer than the one that the testbed counts.
	for name, mtu := range map[string]int{"IPv4": 1280, "IPv6": 1280 - 20} {
		t.Run(name, func(t *testing.T) {
			simulate(t, narrow(mtu), func(t *testing.T, bed *testbed) {
				c := bed.connect(supply)
				fetch(t, c, Request{Body: order(100e3, 1, 100e3)})
				fetch(t, c, Request{Body: order(80, 3, 30e3), Paged: true})
			})
		})
	}
}

// A branch fails over to such a tunnel while it is connected.
func TestLongRepliesGetThroughATunnelThatComesLater(t *testing.T) {
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		bed.set(narrow(1280))
		fetch(t, c, Request{Body: order(80, 1, 100e3)})
		fetch(t, c, Request{Body: order(80, 1, 100e3), Paged: true})
	})
}
