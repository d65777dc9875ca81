package link

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

// A meddler sees all that a branch sends, and has a short way to both ends. It can drop nothing.
type meddler struct {
	// It sends each packet that it copies to that port, from so many of its own.
	to, ports int
	copies    func(packet []byte) bool
	// It passes on what it gets, if passes says so. If it forges, that is in the name of the coordinator at port 1.
	passes func(packet []byte) bool
	forges bool
}

func always([]byte) bool { return true }
func never([]byte) bool  { return false }

// dialPast starts a branch that dials port 1 while a meddler is at work. It returns the listeners at ports 1 and 2, and the branch's socket.
func (bed *testbed) dialPast(m meddler) (dialled, other *Listener, own *socket) {
	const firstPort = 2000
	short := &line{shape: lan, random: rand.New(rand.NewPCG(4, 4))}
	dialled, other = bed.listen(1), bed.listen(2)
	bed.mu.Lock()
	for _, s := range bed.sockets {
		s.line = func(to int) *line { return map[bool]*line{true: short, false: &bed.down}[to >= firstPort] }
	}
	bed.mu.Unlock()
	own = bed.open(branchPort, &bed.up)
	var running sync.WaitGroup
	bed.t.Cleanup(running.Wait)
	var sockets []*socket
	for i := range m.ports {
		s := bed.open(firstPort+i, short)
		sockets = append(sockets, s)
		from := map[bool]net.Addr{true: dialled.mux.socket.LocalAddr(), false: s.addr}[m.forges]
		running.Go(func() {
			for {
				select {
				case p := <-s.inbox:
					if m.passes(p.data) && len(own.inbox) < cap(own.inbox)/2 {
						own.inbox <- packet{p.data, from}
					}
				case <-bed.t.Context().Done():
					return
				}
			}
		})
	}
	own.watch(func(packet []byte) {
		if m.copies(packet) {
			after(0, func() {
				for _, s := range sockets {
					must(s.WriteTo(packet, &net.UDPAddr{Port: m.to}))
				}
			})
		}
	})
	config := DialConfig{
		Identity: must(pki.Load(must(bed.authority.Issue("b0", pki.DefaultLifetime)))), Coordinators: []string{"127.0.0.1:1"},
		NewHandler: func() Handler { return serveFunc(supply) },
	}
	running.Go(func() { must(0, dial(bed.t.Context(), fixed(own), config)) })
	return dialled, other, own
}

// serves reports whether, within some time, a connection of the listener has served ten long calls in a row, each in good time.
func serves(t *testing.T, l *Listener, within time.Duration) bool {
	ctx, cancel := context.WithTimeout(t.Context(), within)
	defer cancel()
	for {
		c, err := l.Accept(ctx)
		if err != nil {
			return false
		}
		for good := 0; c.Err() == nil && ctx.Err() == nil; time.Sleep(time.Second) {
			patience, giveUp := context.WithTimeout(ctx, 3*time.Second)
			_, err := c.Call(patience, Request{Body: order(5000, 1, 5000)}).Next(patience)
			giveUp()
			good++
			if err != nil {
				good = 0
			} else if good == 10 {
				return true
			}
		}
	}
}

func isHandshake(packet []byte) bool {
	return packet[0] < protocol.Untracked || packet[0] > typeUnknown && packet[0] < typeFirstHalf
}

func shortOnes(packet []byte) bool { return isHandshake(packet) || len(packet) < 200 }

func TestAMeddlerCannotKeepABranchOut(t *testing.T) {
	t.Parallel()
	trickle := func() func([]byte) bool {
		var mu sync.Mutex
		var last time.Time
		return func(packet []byte) bool {
			mu.Lock()
			defer mu.Unlock()
			if !shortOnes(packet) && time.Since(last) > time.Second {
				last = time.Now()
				return true
			}
			return shortOnes(packet)
		}
	}
	for name, m := range map[string]meddler{
		"passing nothing on, from many ports":              {to: 1, ports: 50, copies: always, passes: never},
		"copying only handshakes":                          {to: 1, ports: 1, copies: isHandshake, passes: never},
		"passing on only handshakes":                       {to: 1, ports: 1, copies: isHandshake, passes: isHandshake, forges: true},
		"passing on only the start of a handshake":         {to: 1, ports: 1, copies: always, passes: func(p []byte) bool { return len(p) >= leastPacket }, forges: true},
		"passing on short packets, and copying none":       {to: 1, ports: 1, copies: isHandshake, passes: shortOnes, forges: true},
		"passing on a trickle of long packets":             {to: 1, ports: 1, copies: always, passes: trickle(), forges: true},
		"passing on short packets, from many ports":        {to: 1, ports: 20, copies: always, passes: shortOnes},
		"carrying the connection to the other coordinator": {to: 2, ports: 1, copies: always, passes: always},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, fastest, func(t *testing.T, bed *testbed) {
				if l, _, _ := bed.dialPast(m); !serves(t, l, time.Minute) {
					t.Error("the link is sound, and the branch serves no calls")
				}
			})
		})
	}
}

// The packets of a plain handshake are open to anyone, so a stranger can answer each with a refusal or with nonsense.
func TestAStrangerCannotEndEveryHandshake(t *testing.T) {
	t.Parallel()
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		// This one has no coordinator's certificate, and the branch hears it first.
		l, other, _ := bed.dialPast(meddler{to: 2, ports: 1, copies: always, passes: always, forges: true})
		other.Close()
		impostor := must(listen(udp.Plain{PacketConn: bed.open(2, &line{shape: lan, random: rand.New(rand.NewPCG(5, 5))})}, ListenConfig{
			Identity: must(pki.Load(must(pki.Init(t.TempDir())).Path(pki.Coordinator))), Admit: bed.admit,
		}))
		defer impostor.Close()
		if !serves(t, l, time.Minute) {
			t.Error("the link is sound, and the branch serves no calls")
		}
	})
}

// With so many handshakes under way a hello must prove its address, and the stranger's copy would be the one that is asked.
func TestARacedHelloGetsThroughAFloodOfOthers(t *testing.T) {
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		l, _, _ := bed.dialPast(meddler{to: 1, ports: 1, copies: always, passes: func(p []byte) bool { return len(p) < 200 }, forges: true})
		l.handshakes.mu.Lock()
		l.handshakes.total += maxUnproven
		l.handshakes.mu.Unlock()
		if !serves(t, l, time.Minute) {
			t.Error("the link is sound, and the branch serves no calls")
		}
	})
}

// Rubbish uses up the coordinator's limit on answers, while a stranger has the connection and the branch's own packets all come second.
func TestAFloodOfRubbishDoesNotLeaveAStrangerTheConnection(t *testing.T) {
	t.Parallel()
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		l, _, _ := bed.dialPast(meddler{to: 1, ports: 1, copies: always, passes: shortOnes})
		l.mux.disowns.SetLimit(rate.Every(time.Hour)) // what the flood leaves
		for l.mux.disowns.Allow() {
		}
		if !serves(t, l, time.Minute) {
			t.Error("the link is sound, and the branch serves no calls")
		}
	})
}

// Envelopes can be recorded, and sent again from any address.
func TestRecordedEnvelopesCostLittle(t *testing.T) {
	t.Parallel()
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		own, recorded := bed.open(branchPort, &bed.up), make(chan []byte, 10_000)
		own.watch(func(packet []byte) { recorded <- packet })
		target := bed.newTarget(must(pki.Load(must(bed.authority.Issue("b0", time.Hour)))), own, supply)
		for range 2 * maxEnveloped {
			target.spoilt = envelopeEvery - 1
			_, _ = target.connect(t.Context(), nil) // nobody listens yet
		}
		close(recorded)
		own.watch(nil)
		var packets [][]byte
		for packet := range recorded {
			packets = append(packets, packet)
		}
		l, first, victim := bed.listen(1), bed.open(2001, &bed.up), bed.victim()
		for _, want := range []int{maxEnveloped, maxEnveloped, 0} {
			for _, packet := range packets {
				must(first.WriteTo(packet, l.Addr()))
				time.Sleep(100 * time.Microsecond)
			}
			l.handshakes.mu.Lock()
			kept := l.handshakes.enveloped
			l.handshakes.mu.Unlock()
			if kept != want {
				t.Errorf("the replies of %d handshakes are kept, want %d", kept, want)
			}
			for _, packet := range packets[:20] {
				must(victim.WriteTo(packet, l.Addr()))
				time.Sleep(time.Millisecond)
				if got := victim.bytesReceived(); got > amplification*len(packet) {
					t.Errorf("a copy of %d bytes drew %d", len(packet), got)
				}
			}
			until(t, func() bool { return l.handshakes.taken() == 0 })
			if len(l.mux.envelopes.replies) > 0 {
				t.Error("replies outlast their handshakes")
			}
		}
	})
}

// A NAT has moved the branch, and still passes on what comes to the old port. Sending to both would take twice the share.
func TestAnOldAddressThatStillWorksDoublesNothing(t *testing.T) {
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		c, start := bed.connect(supply), time.Now()
		old := bed.branch.LocalAddr().(*net.UDPAddr).Port
		bed.move(bed.branch, branchPort+1)
		bed.mu.Lock()
		bed.sockets[old] = bed.branch
		bed.mu.Unlock()
		fetch(t, c, Request{Body: order(400e3, 1, 100)})
		if used := float64(bed.down.busiest(start, shareWindow)) / (128 * bytesPerKbit * shareWindow.Seconds()); used > DefaultShare {
			t.Errorf("%.1f%% of the way down was used in 20 s", 100*used)
		}
		if c.RemoteAddr().String() != bed.branch.LocalAddr().String() {
			t.Errorf("the coordinator still sends to %v", c.RemoteAddr())
		}
	})
}

// Some packets take the stranger's short way, and all those that they overtake would seem lost.
func TestAStrangerWhoHastensSomePacketsDoesNotSlowALink(t *testing.T) {
	t.Parallel()
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		c, thief, n := bed.connect(supply), bed.victim(), 0
		bed.branch.watch(func(packet []byte) {
			n++
			if n%8 == 0 {
				after(0, func() { must(thief.WriteTo(packet, c.mux.socket.LocalAddr())) })
			}
		})
		defer bed.branch.watch(nil)
		for range 10 {
			time.Sleep(5 * time.Second)
			if took := fetch(t, c, Request{Body: order(80, 1, 200e3)}); took > 3*time.Second || c.Stats().Slowed {
				t.Fatalf("a reply of 0.8 s of the link took %v, and the stats are %+v", took, c.Stats())
			}
		}
	})
}

// To the branch, the way of a stranger who forges the coordinator's address is the true one.
func TestAForgerCannotKeepABranchOut(t *testing.T) {
	t.Parallel()
	for name, m := range map[string]meddler{
		"carrying every dial to the other coordinator": {to: 2, ports: 1, copies: always, passes: always, forges: true},
		"passing on short packets, from many ports":    {to: 1, ports: 3, copies: always, passes: shortOnes, forges: true},
	} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Open(t, 120, "the branch serves no calls") {
				return
			}
			simulate(t, fastest, func(t *testing.T, bed *testbed) {
				if l, _, _ := bed.dialPast(m); !serves(t, l, time.Minute) {
					t.Error("the link is sound, and the branch serves no calls")
				}
			})
		})
	}
}
