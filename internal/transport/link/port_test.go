package link

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

// bookedWave calls every link, spreading the calls as the scheduler does so that their replies fit the port.
func bookedWave(t *testing.T, links []waveLink, requestSize, replySize int) {
	var calls sync.WaitGroup
	for _, l := range links {
		calls.Add(1)
		l.conn.Call(t.Context(), Request{Body: order(requestSize, 1, replySize), Priority: Ordinary, Deliver: func(reply []byte, err error) {
			defer calls.Done()
			if len(reply) != replySize {
				t.Errorf("got %d bytes and error %v", len(reply), err)
			}
		}})
		packets, bytes := l.listener.Port()
		time.Sleep(max(airtime(2+3*replySize/2/maxShard, packets), airtime(3*replySize/2, bytes)))
	}
	calls.Wait()
}

// The links lose nothing, so whatever they come to believe of loss is the port's doing.
func TestAFullPortGetsNoMoreCopiesAndSlowsNoLink(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const kbps = 20_000
	for name, size := range map[string]struct{ request, reply int }{"out": {15_000, 100}, "in": {100, 15_000}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, lan, func(t *testing.T, bed *testbed) {
				links, random := make([]waveLink, 120), rand.New(rand.NewPCG(1, 1))
				for i := range links {
					links[i].shape = netmodel.Shape{Kbps: 512, RTT: time.Duration(200+random.IntN(20)) * time.Millisecond}
				}
				socket := bed.openFleet(links, random)
				defer connectFleet(t, udp.Plain{PacketConn: socket}, links)()
				time.Sleep(10 * time.Second)
				// wave returns the bytes that it put on the median link, in the way of its large messages. A few carry trains too.
				wave := func() float64 {
					costs := make([]float64, len(links))
					count := func(sign float64) {
						for i, l := range links {
							flow := l.counts().Down
							if name == "in" {
								flow = l.counts().Up
							}
							costs[i] += sign * float64(flow.Bytes)
						}
					}
					count(-1)
					bookedWave(t, links, size.request, size.reply)
					time.Sleep(3 * time.Second)
					count(1)
					slices.Sort(costs)
					return costs[len(costs)/2]
				}
				cost := wave()

				socket.limit(netmodel.PortShape{Kbps: kbps, Queue: 150})
				wave()
				if socket.dropped() < 0.2 {
					t.Fatal("the port did not overflow")
				}
				wave()
				for _, link := range links {
					if s := link.conn.Stats(); min(s.Up, s.Down) < 0.7*512*bytesPerKbit {
						t.Errorf("the port's overflow has left a link with %+v", s)
					}
				}
				socket.limit(netmodel.PortShape{})
				if now := wave(); now > 1.05*cost {
					t.Errorf("a call went from %.0f to %.0f bytes", cost, now)
				}
			})
		})
	}
}

// This port loses nothing. Its queue grows to seconds, and spaces out every link's packets.
func TestAPortWithALongQueueSlowsNoLink(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const kbps = 8_000
	for name, size := range map[string]struct{ request, reply int }{"out": {20_000, 100}, "in": {100, 20_000}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, lan, func(t *testing.T, bed *testbed) {
				links, random := make([]waveLink, 120), rand.New(rand.NewPCG(1, 1))
				for i := range links {
					links[i].shape = netmodel.Shape{Kbps: 512, RTT: time.Duration(200+random.IntN(400)) * time.Millisecond}
				}
				socket := bed.openFleet(links, random)
				defer connectFleet(t, udp.Plain{PacketConn: socket}, links)()
				time.Sleep(10 * time.Second)
				socket.limit(netmodel.PortShape{Kbps: kbps, Queue: 1_000_000})
				for range 2 {
					bookedWave(t, links, size.request, size.reply)
					time.Sleep(3 * time.Second)
					for _, link := range links {
						if s := link.conn.Stats(); min(s.Up, s.Down) < 0.7*512*bytesPerKbit {
							t.Fatalf("the port's queue has left a link with %+v", s)
						}
					}
				}
			})
		})
	}
}

// Every link queues, and at the same moment, though the port is all but idle.
func TestManySlowLinksAreNotTakenForAFullPort(t *testing.T) {
	t.Parallel()
	const nominal, slow = 512, 128
	for _, way := range []string{"up", "down"} {
		for _, when := range []string{"from the start", "later"} {
			t.Run(way+" "+when, func(t *testing.T) {
				simulate(t, lan, func(t *testing.T, bed *testbed) {
					links, random := make([]waveLink, 16), rand.New(rand.NewPCG(1, 1))
					for i := range links {
						links[i].shape = netmodel.Shape{Kbps: nominal, RTT: time.Duration(200+random.IntN(400)) * time.Millisecond}
					}
					socket := bed.openFleet(links, random)
					slowed := func(l waveLink) *line { return map[string]*line{"up": l.up, "down": l.down}[way] }
					slowDown := func() {
						for _, l := range links {
							slowed(l).set(shape{kbps: slow, delay: l.shape.RTT / 2})
						}
					}
					if when != "later" {
						slowDown()
					}
					defer connectFleet(t, udp.Plain{PacketConn: socket}, links)()
					time.Sleep(2 * time.Second)
					if when == "later" {
						time.Sleep(shareWindow)
						slowDown()
					}
					start, request, reply := time.Now(), 20_000, 100
					if way == "up" {
						request, reply = reply, request
					}
					for time.Since(start) < time.Minute {
						bookedWave(t, links, request, reply)
					}
					for _, l := range links {
						s, used := l.conn.Stats(), float64(slowed(l).busiest(start, shareWindow))/(slow*bytesPerKbit*shareWindow.Seconds())
						if map[string]float64{"up": s.Up, "down": s.Down}[way] > slow*bytesPerKbit || used > 0.5 {
							t.Fatalf("%.1f%% of a link was used, and its stats are %+v", 100*used, s)
						}
					}
					checkPort(t, links[0].listener)
				})
			})
		}
	}
}

func checkPort(t *testing.T, l *Listener) {
	t.Helper()
	if packets, bytes := l.Port(); packets != protocol.DefaultPortPackets || bytes != protocol.DefaultPortBytes {
		t.Errorf("a port without a limit is thought to carry %.0f packets and %.0f bytes a second", packets, bytes)
	}
}

// One branch holds eight connections and answers with every other piece, and one provider's links are cut for 2 s in every 20.
func TestAFewBadLinksDoNotHoldUpTheRest(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const cut, rogues = 20, 8
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		links, quiet := make([]waveLink, 200+rogues), shape{kbps: 2000, delay: 100 * time.Millisecond}
		for i := range links {
			links[i].shape = netmodel.Shape{Kbps: quiet.kbps, RTT: 2 * quiet.delay}
		}
		port, honest := bed.openFleet(links, rand.New(rand.NewPCG(1, 1))), links[:len(links)-rogues]
		defer connectFleetUnder(t, bed.authority, udp.Plain{PacketConn: port}, honest)()
		time.Sleep(10 * time.Second)
		wave := func() (time.Duration, int64) {
			start, before := time.Now(), honest[cut].counts().Down.Bytes
			bookedWave(t, honest[cut:], 3000, 500)
			return time.Since(start), honest[cut].counts().Down.Bytes - before
		}
		took, cost := wave()
		check := func() {
			checkPort(t, honest[0].listener)
			if nowTook, nowCost := wave(); nowTook > took*11/10 || nowCost > cost*11/10 {
				t.Errorf("a wave went from %v and %d bytes on a healthy link to %v and %d", took, cost, nowTook, nowCost)
			}
		}

		var servers []*server
		for _, l := range links[len(honest):] {
			servers = append(servers, bed.dialRogue(l.socket.(*socket)))
			bed.accept(honest[0].listener).Call(t.Context(), Request{})
		}
		for i := range 20 {
			for _, s := range servers {
				s.inject(append([]byte{2, 0, 0, 0x80, 0x80, 4, byte(1 + 2*i)}, make([]byte, 1024)...)) // a piece of 64 KB
			}
			time.Sleep(20 * time.Millisecond)
		}
		check()
		if slices.ContainsFunc(servers, func(s *server) bool { return s.ctx.Err() != nil }) {
			t.Fatal("the rogue's pieces were malformed, and so tested nothing")
		}
		for second := range 120 {
			s := quiet
			if second%20 < 2 {
				s.loss = 1
			}
			for _, l := range honest[:cut] {
				l.up.set(s)
				l.down.set(s)
				l.conn.Call(t.Context(), familiar())
			}
			time.Sleep(time.Second)
			if second%10 == 1 {
				check()
			}
		}
	})
}

// A droppingSocket says that its host has dropped so many packets.
type droppingSocket struct {
	udp.Plain
	drops *int64
}

func (s droppingSocket) Dropped() int64 { return *s.drops }

func TestTheHostsDropsLowerThePortsCapacityForAWhile(t *testing.T) {
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		var drops int64
		config := ListenConfig{Identity: must(pki.Load(bed.authority.Path(pki.Coordinator))), PortPackets: 50_000, PortKbps: 80_000}
		l := must(listen(droppingSocket{udp.Plain{PacketConn: bed.open(1, &bed.down)}, &drops}, config))
		defer l.Close()
		// The drops are felt: so many links have had no answer.
		for i := range 32 {
			c := protocol.NewCaller(0, protocol.Config{Send: func(protocol.Packet) {}}, l.fleet, fmt.Sprint("b", i), 128)
			c.Advance(c.Advance(0))
		}
		// after returns the part of the configured capacity that is left after so many seconds.
		after := func(seconds int, dropsEach int64) (part float64) {
			for range seconds {
				time.Sleep(time.Second)
				drops += dropsEach
				packets, bytes := l.Port()
				part = min(packets/50_000, bytes/10e6)
			}
			return part
		}
		if parts := []float64{after(1, 0), after(1, 5), after(60, 5), after(10, 0), after(100, 0)}; parts[0] != 1 ||
			parts[1] < 0.5 || parts[1] > 0.8 || parts[2] < 0.05 || parts[2] > 0.2 || parts[3] > 0.5 || parts[4] != 1 {
			t.Errorf("at first, after one drop, after a minute of them, and 10 and 110 s later, the port has %.2f of its capacity", parts)
		}
	})
}
