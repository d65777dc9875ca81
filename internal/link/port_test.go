package link

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// bookedWave calls every link, spreading the calls as the scheduler does so that their replies fit the port.
func bookedWave(t *testing.T, links []waveLink, requestSize, replySize int) {
	var calls sync.WaitGroup
	for _, l := range links {
		calls.Add(1)
		l.conn.Call(t.Context(), Request{Body: order(requestSize, 1, replySize), Class: Ordinary, Deliver: func(reply []byte, err error) {
			defer calls.Done()
			if len(reply) != replySize {
				t.Errorf("got %d bytes and error %v", len(reply), err)
			}
		}})
		packets, bytes := l.conn.listener.Port()
		time.Sleep(max(airtime(2+3*replySize/2/maxShard, packets), airtime(3*replySize/2, bytes)))
	}
	calls.Wait()
}

// The links lose nothing, so whatever they come to believe of loss is the port's doing.
func TestAFullPortIsMeasuredAndGetsNoMoreCopies(t *testing.T) {
	const kbps = 20_000
	for name, size := range map[string]struct{ request, reply int }{"out": {15_000, 100}, "in": {100, 15_000}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, lan, func(t *testing.T, bed *testbed) {
				links, random := make([]waveLink, 120), rand.New(rand.NewPCG(1, 1))
				for i := range links {
					links[i].shape = netmodel.Shape{Kbps: 512, RTT: time.Duration(200+random.IntN(20)) * time.Millisecond}
				}
				socket := bed.openFleet(links, random)
				defer connectFleet(t, plainSocket{socket}, links)()
				time.Sleep(10 * time.Second)
				l := links[0].conn.listener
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
				if wave(); socket.dropped() < 0.2 {
					t.Fatal("the port did not overflow")
				}
				wave()
				if _, bytes := l.Port(); bytes > kbps*bytesPerKbit || bytes < kbps*bytesPerKbit/2 {
					t.Errorf("after two waves, a port of %d Kb/s is thought to have %.0f", kbps, bytes/bytesPerKbit)
				}
				for _, link := range links {
					if s := link.conn.Stats(); min(s.Up, s.Down) < 0.7*512*bytesPerKbit {
						t.Errorf("the port's overflow has left a link with %+v", s)
					}
				}
				socket.limit(netmodel.PortShape{Kbps: kbps, Queue: 150})
				if now := wave(); now > 1.05*cost || l.loss.odds().loss > 0.003 || socket.dropped() > 0.01 {
					t.Errorf("a call went from %.0f to %.0f bytes, and the links are thought to lose %.4f; the port drops %.3f",
						cost, now, l.loss.odds().loss, socket.dropped())
				}
			})
		})
	}
}

// This port loses nothing. Its queue grows to seconds, and spaces out every link's packets.
func TestAPortWithALongQueueIsMeasuredAndSlowsNoLink(t *testing.T) {
	const kbps = 8_000
	for name, size := range map[string]struct{ request, reply int }{"out": {20_000, 100}, "in": {100, 20_000}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, lan, func(t *testing.T, bed *testbed) {
				links, random := make([]waveLink, 120), rand.New(rand.NewPCG(1, 1))
				for i := range links {
					links[i].shape = netmodel.Shape{Kbps: 512, RTT: time.Duration(200+random.IntN(400)) * time.Millisecond}
				}
				socket := bed.openFleet(links, random)
				defer connectFleet(t, plainSocket{socket}, links)()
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
				if _, bytes := links[0].conn.listener.Port(); bytes > kbps*bytesPerKbit || bytes < kbps*bytesPerKbit/2 {
					t.Errorf("after two waves, a port of %d Kb/s is thought to have %.0f", kbps, bytes/bytesPerKbit)
				}
			})
		})
	}
}

// Every link queues, and at the same moment, though the port is all but idle.
func TestManySlowLinksAreNotTakenForAFullPort(t *testing.T) {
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
					defer connectFleet(t, plainSocket{socket}, links)()
					if time.Sleep(2 * time.Second); when == "later" {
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
					// Packets that fill the links' queues on the way down are lost together, which does pass for an overflow
					// until each link's next train. That may cost three of the gentlest cuts, which leave 21.6%, but not a fourth.
					leastPackets := float64(FirstPacketRate)
					if way == "down" && when == "later" {
						leastPackets /= 5
					}
					if packets, bytes := links[0].conn.listener.Port(); packets < leastPackets || bytes < FirstByteRate {
						t.Errorf("the port is thought to carry %.0f packets and %.0f bytes a second", packets, bytes)
					}
				})
			})
		}
	}
}

// A longer route delays even the heartbeats of idle links, but they are too few to have filled any port.
func TestALongerRouteDoesNotLowerThePortsCapacity(t *testing.T) {
	p := newPort(time.Now(), nil)
	const links = 2400
	p.resize(links)
	for i := range links {
		now := p.origin.Add(portSlot + beatEvery*time.Duration(i)/links)
		p.received(now, packetOverhead)
		p.timed(now, queuedElsewhere, volume{1, 100}, new(int64))
		if packets, _ := p.capacity(now); packets < FirstPacketRate {
			t.Fatalf("the port is thought to carry %.0f packets a second", packets)
		}
	}
}

// A portModel offers a port waves of small packets, each to a link of its own, at the pace that the port allows.
type portModel struct {
	*port
	now    time.Time
	queue  *netmodel.PortQueue
	loss   float64 // on the links
	random *rand.Rand
}

func newPortModel(shape netmodel.PortShape) *portModel {
	m := &portModel{now: time.Unix(1e9, 0), loss: 0.001, random: rand.New(rand.NewPCG(1, 1))}
	m.port, m.queue = newPort(m.now, nil), &netmodel.NewPort(shape, 1, 0).Out
	return m
}

// run sends a wave each second, with some heartbeats after it, and returns the capacity in packets.
func (m *portModel) run(seconds, wave int) float64 {
	const size, beats = 100, 200
	for end := m.now.Add(time.Duration(seconds) * time.Second); m.now.Before(end); {
		next, turn := m.now.Add(time.Second), portTurn{port: m.port}
		for i := range wave + beats {
			if i >= wave {
				m.now = m.now.Add(2 * time.Millisecond)
			}
			for !turn.take(m.now, size) {
				m.now = turn.at
			}
			m.sent(m.now, size+packetOverhead, true)
			_, passed := m.queue.Enter(m.now.Sub(m.origin), size)
			m.settled(m.now, true, passed && m.random.Float64() > m.loss, new(int64))
		}
		m.now = later(m.now, next)
	}
	packets, _ := m.capacity(m.now)
	return packets
}

func TestThePortsCapacityFallsFastAndRecovers(t *testing.T) {
	m := newPortModel(netmodel.PortShape{PacketsPerSecond: 20_000, Queue: 1000})
	if got := m.run(4, 10_000); got > 20_000 || got < 12_000 {
		t.Errorf("after 4 s, 20,000 packets a second are thought to be %.0f", got)
	}
	before := m.queue.Flow
	m.run(180, 10_000)
	if part := float64(m.queue.Flow.Overflowed-before.Overflowed) / float64(m.queue.Flow.Packets-before.Packets); part > 0.01 {
		t.Errorf("looking for more capacity lost %.3f of the packets", part)
	}
	m.queue = &netmodel.NewPort(netmodel.PortShape{}, 1, 0).Out
	if got := m.run(150, 10_000); got != firstCapacity[inPackets] {
		t.Errorf("150 s after the limit was lifted, the capacity is %.0f", got)
	}
	if got := m.run(8, 50_000); got < 1.5*firstCapacity[inPackets] {
		t.Errorf("under a heavy load, the capacity has grown only to %.0f", got)
	}
}

func TestLossOnAllLinksIsNotTakenForThePort(t *testing.T) {
	for _, loss := range []float64{0.001, 0.01, 0.03} {
		m := newPortModel(netmodel.PortShape{})
		m.run(10, 5000)
		m.loss = loss
		if got := m.run(60, 5000); got < firstCapacity[inPackets] || !m.overflowAt.IsZero() {
			t.Errorf("at a loss of %v the capacity fell to %.0f", loss, got)
		}
	}
	// A sudden loss that is as heavy as an overflow does pass for one, but not for long.
	m := newPortModel(netmodel.PortShape{})
	m.loss = 0.15
	least := math.Inf(1)
	for range 24 {
		least = min(least, m.run(5, 5000))
	}
	if got := m.run(1, 5000); got < firstCapacity[inPackets] {
		t.Errorf("after two minutes of heavy loss the capacity is %.0f, and it was as low as %.0f", got, least)
	}
}

func TestAPortThatStallsKeepsMuchOfItsRate(t *testing.T) {
	m := newPortModel(netmodel.PortShape{PacketsPerSecond: 140_000, Queue: 2000, Stall: 100 * time.Millisecond, Every: 2 * time.Second})
	for range 30 {
		if got := m.run(10, 7200); got < 10_000 {
			t.Fatalf("the capacity fell to %.0f, but its queue would outlast a stall at 20,000", got)
		}
	}
}

func TestRepliesThatIgnoreTheCapacityDoNotWearItDown(t *testing.T) {
	const rate, size = 10_000, 1200 // what gets through, while a third more is dropped
	m := newPortModel(netmodel.PortShape{})
	for range 60 * rate {
		m.now = m.now.Add(time.Second / rate)
		m.received(m.now, size+packetOverhead)
		m.arrived(m.now, m.random.IntN(3) == 0, new(int64))
		m.capacity(m.now)
	}
	if part := m.limit[inBytes] / (rate * size); part < 0.75 || part > 1.15 {
		t.Errorf("the capacity is %.2f of what gets through", part)
	}
}

// The repairs that follow an overflow can fill the port again, for too few links in a slot to show.
func TestTheLastLossesOfAnOverflowAreNotHeldAgainstTheLinks(t *testing.T) {
	p := newPort(time.Now(), nil)
	start := p.origin.Add(time.Second)
	for range 4 * overflowLinks {
		p.sent(start, 100, true)
		p.settled(start, true, false, new(int64))
	}
	p.judged(start.Add(2 * fateKnownAfter))
	for after, want := range map[time.Duration]bool{-3 * portSlot: false, 0: true, time.Second: true, 3 * time.Second: false} {
		if p.overflowedAt(start.Add(after)) != want {
			t.Errorf("a loss %v after an overflow is put down to it: %v", after, !want)
		}
	}
}

func TestOneLinkCannotLowerThePortsCapacity(t *testing.T) {
	m, last := newPortModel(netmodel.PortShape{}), new([2]int64)
	for range 100_000 {
		m.now = m.now.Add(100 * time.Microsecond)
		m.sent(m.now, 100, true)
		m.settled(m.now, true, false, &last[0])
		m.arrived(m.now, true, &last[1])
		m.capacity(m.now)
	}
	if m.limit != firstCapacity {
		t.Errorf("the capacity is %v", m.limit)
	}
}

func TestABurstLeavesAtThePortsPace(t *testing.T) {
	const packetRate, calls = 1000, 200
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		var mu sync.Mutex
		var last time.Time
		c := bed.connect(func(_ context.Context, _ []byte, send func([]byte) error) error {
			mu.Lock()
			defer mu.Unlock()
			last = time.Now()
			return send(nil)
		})
		c.port.mu.Lock()
		c.port.limit[inPackets] = packetRate
		c.port.mu.Unlock()
		began := time.Now()
		var wg sync.WaitGroup
		for range calls {
			wg.Go(func() { must(c.Call(t.Context(), Request{Body: []byte("hello")}).Next(t.Context())) })
		}
		wg.Wait()
		if took, least := last.Sub(began), (calls-1)*time.Second/packetRate-portBurst; took < least {
			t.Errorf("the requests left in %v, under %v", took, least)
		}
	})
}
