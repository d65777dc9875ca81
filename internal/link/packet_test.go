package link

import (
	"bytes"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestTheWindowAgainstASetOfArrivals(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		var a ack
		arrived, newest, reach := map[uint32]bool{0: true}, uint32(0), 1+random.IntN(200)
		for range 300 {
			number := uint32(max(int(newest)+random.IntN(2*reach+1)-reach, 0))
			fresh := !arrived[number] && number+windowPackets >= newest
			if a.add(number) != fresh {
				t.Fatalf("%+v: packet %d is fresh: %v", a, number, fresh)
			}
			arrived[number], newest = arrived[number] || fresh, max(newest, number)
			for n := uint32(max(int(newest)-80, 1)); n < newest+3; n++ {
				if a.has(n) != (arrived[n] && n+windowPackets >= newest) {
					t.Fatalf("%+v is wrong about packet %d", a, n)
				}
			}
		}
	}
}

func codecs() (sender, receiver *codec) {
	there, back := newAEAD(noise(1, 32)), newAEAD(noise(2, 32))
	return &codec{id: 7, ours: there, theirs: back}, &codec{id: 7, ours: back, theirs: there}
}

func TestOnlyAGenuinePacketOpensAndOnlyOnce(t *testing.T) {
	sender, receiver := codecs()
	for _, packetType := range []byte{typeUntracked, typeTracked, typeAwaited} {
		packet := sender.seal(nil, time.Now(), packetType, nil, []byte("frame"))
		opens := func(c *codec, packet []byte) bool { _, ok := c.open(time.Now(), bytes.Clone(packet)); return ok }
		for bit := range 8 * len(packet) {
			changed := bytes.Clone(packet)
			if changed[bit/8] ^= 1 << (bit % 8); opens(receiver, changed) || opens(receiver, packet[:bit/8]) {
				t.Fatalf("type %d opened with bit %d changed, or cut there", packetType, bit)
			}
		}
		if opens(sender, packet) || !opens(receiver, packet) || opens(receiver, packet) {
			t.Errorf("type %d must open once, and not when reflected", packetType)
		}
	}
}

func TestTheLongestPacketsFit(t *testing.T) {
	const call = maxPackets - 1
	open, spans := make([]uint64, MaxCalls), make([]span, maxSpans)
	for i := range open {
		open[i] = call / MaxCalls * uint64(i)
	}
	for i := range spans {
		spans[i] = span{i * maxShards / maxSpans, (2*i + 1) * maxShards / maxSpans / 2}
	}
	longest := beat{ledger{call, open}, maxRate, 1, idleTimeout, odds{1, 1}, report{64000, maxCoordinators, math.MaxInt32}, true, make([]byte, tokenBytes), maxLinks}
	if len(longest.encode()) > beatBytes+callBytes*MaxCalls {
		t.Errorf("a beat takes %d bytes", len(longest.encode()))
	}
	for _, frame := range []interface{ encode() []byte }{
		piece{header{call, 0, maxSlack}, MaxMessage, maxShards / blockShards, blockShards + maxParity - 1, make([]byte, maxShard)},
		chunk{call, 0, maxPackets - 1, MaxMessage, make([]byte, maxShard)},
		need{call, spans}, working(open[:maxWorking]), longest, closeFrame{reason: strings.Repeat("x", 5000)},
	} {
		sender, _ := codecs()
		sender.received = ack{newest: maxPackets - 1, missing: 1<<windowPackets - 1}
		if size := len(sender.seal(nil, time.Now(), typeAwaited, frame.encode())); size > maxPacket {
			t.Errorf("a packet of a %T takes %d bytes", frame, size)
		}
	}
}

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
	for _, delay := range []time.Duration{0, time.Second} {
		simulate(t, fastest, func(t *testing.T, bed *testbed) {
			c, victim := bed.connect(supply), bed.victim()
			var copied atomic.Int64
			bed.branch.watch(func(packet []byte) {
				copied.Add(int64(len(packet)))
				time.AfterFunc(delay, func() { must(victim.WriteTo(packet, c.listener.Addr())) })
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
			now := rogue.enter()
			packet := rogue.codec.seal(nil, now, typeUntracked, response{byte(i)}.encode())
			rogue.leave(now)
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

func TestOnlyTheRightTokenResetsAConnection(t *testing.T) {
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		l, stranger := bed.listen(1), bed.victim()
		s, c := bed.dialRogue(bed.open(branchPort, &bed.up)), bed.accept(l)
		// ask sends a packet with some id, and returns what that draws.
		ask := func(to net.Addr, packet []byte) []byte {
			must(stranger.WriteTo(packet, to))
			if time.Sleep(time.Second); len(stranger.inbox) == 0 {
				return nil
			}
			return (<-stranger.inbox).data
		}
		forged := func(id connectionID) []byte {
			return append(appendID(nil, typeAwaited, id), make([]byte, 4+tagBytes+5)...)
		}
		if ask(l.Addr(), forged(c.codec.id)) != nil {
			t.Error("a packet with the id of a live connection drew an answer")
		}
		reset := ask(l.Addr(), forged(c.codec.id+1))
		if reset == nil || len(reset) >= len(forged(0)) || ask(l.Addr(), reset) != nil {
			t.Fatalf("a reset must be short and draw no other, and is %x", reset)
		}
		branch := &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: branchPort}
		for _, to := range []net.Addr{branch, l.Addr()} {
			ask(to, append(appendID(nil, typeReset, c.codec.id), reset[idBytes:]...))
			ask(to, appendID(nil, typeReset, c.codec.id))
		}
		if s.ctx.Err() != nil || c.Err() != nil {
			t.Fatal("another connection's token ended this one")
		}
		bed.down.set(lan.losing(1))
		c.Close("the branch does not hear this")
		bed.down.set(lan)
		if time.Sleep(lonelyAfter + time.Second); !errors.Is(context.Cause(s.ctx), errReset) {
			t.Errorf("the branch's connection has ended with %v", context.Cause(s.ctx))
		}
	})
}

func TestAConnectionIsRenewedBeforeItsKeysAreUsedUp(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		l := bed.listen(1)
		bed.dial(1, func() Handler { return serveFunc(supply) })
		skipTo := func(c *Conn, number uint32) {
			now := c.enter()
			defer c.leave(now)
			c.codec.untracked = number
			c.transmitUntracked(now, c.route, nil)
		}
		old := bed.accept(l)
		skipTo(old, maxPackets/2)
		renewed := bed.accept(l)
		if old.Err() != nil {
			t.Errorf("the old connection ended first: %v", old.Err())
		}
		skipTo(renewed, maxPackets)
		if time.Sleep(beatEvery); renewed.Err() == nil {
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
			ends[i].close(codeClosed, "good night")
			if time.Sleep(time.Second); !strings.Contains(context.Cause(ends[1-i].ctx).Error(), "other end: good night") {
				t.Errorf("the cause is %v", context.Cause(ends[1-i].ctx))
			}
		}
	})
}
