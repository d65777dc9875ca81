package link

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// All links meet at the coordinator's own port, and a queue there that overflows
// looks to each of them like chance. But the cures are opposite: chance calls for
// more copies, and an overflow for fewer packets. What tells them apart is that an
// overflow strikes many links in the same milliseconds. So packets are counted in
// slots of time, each way. A slot in which far more links lost a packet than usual
// has overflowed: its losses are not held against the links, and what did get
// through in it measures the port.
//
// A port with a long queue, or a coordinator that reads too slowly, delays packets instead
// of losing them. To each link that looks like a fall in its rate. So a delay that strikes
// many links within a second counts as an overflow too, if their own packets cannot explain
// it: a roster can be wrong about every link, and then they all queue in the same wave.
const (
	portSlot = 20 * time.Millisecond
	// A slot is remembered until every link has asked after its losses.
	portSlots = int64(12 * time.Second / portSlot)
	// A lost packet is found out when a later one is acknowledged, which may take a probe.
	fateKnownAfter = 1800 * time.Millisecond
	// portNews is how long it can take for news of an overflow to reach every link.
	portNews    = 3 * beatEvery
	reviewEvery = 10 * portSlot

	// An overflow strikes at least so many links, plus twice the usual part of the
	// packets, plus a margin. The margin is narrow near a capacity that has been measured.
	overflowLinks            = 6
	wideMargin, narrowMargin = 0.05, 0.01
	usualHorizon             = 20_000 // packets
	// Until an overflow has been found out the sender goes on too fast, and the port drops a few packets more.
	uncutSlots = int64((fateKnownAfter + reviewEvery) / portSlot)

	// A delay must strike one link in delayedPart. It measures the port only if it has lasted for half of delaySlots.
	delayedPart = 5
	delaySlots  = int64(time.Second / portSlot)

	// The capacity becomes this part of what got through. Unless that was steady it
	// says little, as when the port has stalled, so the capacity keeps at least gentlestCut.
	headroom, gentlestCut = 0.85, 0.6
	// Packets larger than this on average fill a port by their bytes, smaller ones by their number.
	largePacket = 250

	// After a cut the capacity holds, for longer each time that growth only led to
	// another. Then it grows in each second that it is used, by ever larger steps.
	firstHold, longestHold = 15 * time.Second, 2 * time.Minute
	growthStep, mostGrowth = 0.02, 0.2

	// portBurst is how far the sender may run ahead: 500 packets at first, half of an interface's usual queue.
	portBurst = 5 * time.Millisecond
	// A link's acknowledgements may bunch up by skipBurst, and still be charged for.
	skipBurst = 100 * time.Millisecond
)

// A port is taken to carry this much each second until it has been measured.
const FirstPacketRate, FirstByteRate = 100_000, 125e6

// A volume is an amount of traffic, or a rate of it, indexed by its unit.
type volume [2]float64

const inPackets, inBytes = 0, 1

var (
	leastCapacity = volume{2_000, 500e3}
	firstCapacity = volume{FirstPacketRate, FirstByteRate}
	mostCapacity  = volume{1_000_000, 1250e6}
)

// A port paces what a coordinator sends, and learns its capacity, which it takes
// to be the same each way. It reads no clock. A branch has a nil one, which counts nothing.
type port struct {
	origin time.Time

	mu      sync.Mutex
	limit   volume
	freeAt  time.Time // when all that has been given a turn will have left
	out, in portWay
	links   int

	reviewAt, cutAt, grownAt, overflowAt time.Time
	hold                                 time.Duration
	growth                               float64 // the last step; 0 since a cut
	overflows                            prometheus.Counter
}

type portWay struct {
	slots  [portSlots]slot
	judged int64  // the first slot that has not been
	usual  tally  // lost counts links
	busy   [2]int // slots since grownAt that were near the limit, by unit
}

type slot struct {
	number int64
	all    volume
	// Watched packets are those whose loss would show. Going out, acked of them are known to have arrived.
	watched, acked float64
	struck         float64 // links that lost one
	overflowed     bool
	// Coming in, so many packets had met a long queue, and so many links met their first within delaySlots that was not of their own making.
	delayed, delayedLinks float64
	// confirmed is what they acknowledged.
	confirmed volume
}

func newPort(now time.Time, registerer prometheus.Registerer) *port {
	// Slot 0 is left unused, so that it can stand for none.
	p, with := &port{origin: now.Add(-portSlot), limit: firstCapacity, hold: firstHold, grownAt: now}, promauto.With(registerer)
	p.overflows = with.NewCounter(prometheus.CounterOpts{
		Name: "treetop_link_port_overflow_seconds_total", Help: "Time for which the coordinator's own port or socket dropped packets, or held them up for long.",
	})
	for unit, name := range [...]string{inPackets: "packets", inBytes: "bytes"} {
		with.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "treetop_link_port_" + name + "_per_second", Help: "What the coordinator's own port is thought to carry each way.",
		}, func() float64 {
			p.mu.Lock()
			defer p.mu.Unlock()
			return p.limit[unit]
		})
	}
	return p
}

func (p *port) number(at time.Time) int64 { return max(int64(at.Sub(p.origin)/portSlot), 0) }

// slot returns the counts of a slot, or blank ones if it is forgotten.
func (w *portWay) slot(number int64) *slot {
	s := &w.slots[number%portSlots]
	if s.number > number {
		return new(slot)
	} else if s.number < number {
		*s = slot{number: number}
	}
	return s
}

// strike counts a link that has lost a packet, once in each slot. Last is the link's own.
func (s *slot) strike(last *int64) {
	if s.number > *last {
		s.struck, *last = s.struck+1, s.number
	}
}

// A portTurn is a connection's place in the port's queue. It holds at most
// one, so the connections that have packets waiting take turns.
type portTurn struct {
	port *port
	at   time.Time
	// skippedUntil is when the link will have called for all that has gone out of turn.
	skippedUntil time.Time
}

// take reports whether a frame may go now. If not, it may at t.at.
func (t *portTurn) take(now time.Time, size int) bool {
	if t.port != nil && t.at.IsZero() {
		t.port.mu.Lock()
		t.at = t.port.freeAt.Add(-portBurst)
		t.port.charge(now, size+packetOverhead)
		t.port.mu.Unlock()
	}
	if t.at.After(now) {
		return false
	}
	t.at = time.Time{}
	return true
}

func (p *port) charge(now time.Time, wireSize int) {
	p.review(now)
	p.freeAt = later(p.freeAt, now).Add(max(airtime(1, p.limit[inPackets]), airtime(wireSize, p.limit[inBytes])))
}

func (s *slot) count(wireSize int) {
	s.all[inPackets], s.all[inBytes] = s.all[inPackets]+1, s.all[inBytes]+float64(wireSize)
}

// sent counts a packet that has had its turn.
func (p *port) sent(now time.Time, wireSize int, awaited bool) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.out.slot(p.number(now))
	if s.count(wireSize); awaited {
		s.watched++
	}
}

// skip counts an untracked packet, which has not waited for a turn. The others wait longer for it, but only
// for as many as a link of that nominal rate calls for: a branch can draw any number of acknowledgements.
func (t *portTurn) skip(now time.Time, wireSize int, nominal float64) {
	p := t.port
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.out.slot(p.number(now)).count(wireSize)
	if t.skippedUntil.Sub(now) < skipBurst && p.freeAt.Sub(now) < time.Second {
		t.skippedUntil = later(t.skippedUntil, now).Add(airtime(maxPacket/2, nominal))
		p.charge(now, wireSize)
	}
}

// settled takes the fate of a packet that was sent at some time. That of one
// which was not awaited may come too late, so it is watched only if it does not.
func (p *port) settled(sentAt time.Time, awaited, acked bool, lastStruck *int64) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.out.slot(p.number(sentAt))
	if !awaited {
		s.watched++
	}
	if acked {
		s.acked++
	} else {
		s.strike(lastStruck)
	}
}

// received counts a packet that has come in.
func (p *port) received(now time.Time, wireSize int) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.in.slot(p.number(now)).count(wireSize)
}

// timed takes a packet that has come in, whether it or the one that it acknowledges met a long
// queue, and what it shows to have been delivered. LastDelayed is the link's own.
func (p *port) timed(now time.Time, sign queueSign, confirmed volume, lastDelayed *int64) {
	if p == nil || sign == notQueued {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.in.slot(p.number(now))
	s.delayed, s.confirmed = s.delayed+1, volume{s.confirmed[inPackets] + confirmed[inPackets], s.confirmed[inBytes] + confirmed[inBytes]}
	if sign == queuedElsewhere && (*lastDelayed == 0 || s.number >= *lastDelayed+delaySlots) {
		s.delayedLinks, *lastDelayed = s.delayedLinks+1, s.number
	}
}

func (p *port) resize(links int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.links = links
}

// arrived takes a piece of a reply, and whether one before it was lost.
func (p *port) arrived(now time.Time, gap bool, lastStruck *int64) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.in.slot(p.number(now))
	if s.watched++; gap {
		s.strike(lastStruck)
	}
}

func (p *port) capacity(now time.Time) (packets, bytes float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.review(now)
	return p.limit[inPackets], p.limit[inBytes]
}

// judged returns the time before which overflowedAt knows.
func (p *port) judged(now time.Time) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.review(now)
	return p.origin.Add(time.Duration(p.out.judged) * portSlot)
}

// overflowedAt reports whether a packet that was sent then met an overflow, or left before the cut that follows one.
func (p *port) overflowedAt(sentAt time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for n := max(p.number(sentAt)-uncutSlots, 0); n <= p.number(sentAt)+1; n++ {
		if p.out.slot(n).overflowed {
			return true
		}
	}
	return false
}

// overflowedLately reports whether any loss that a branch has yet to blame may be the port's.
func (p *port) overflowedLately(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return now.Sub(p.overflowAt) < portNews
}

// review judges the slots whose losses are known, and moves the limit.
func (p *port) review(now time.Time) {
	if now.Before(p.reviewAt) {
		return
	}
	p.reviewAt = now.Add(reviewEvery)

	var carried []volume
	overflowed := p.judge(now, &p.out, p.number(now.Add(-fateKnownAfter)))
	for _, s := range overflowed {
		carried = append(carried, volume{s.all[inPackets] * s.acked / s.watched, s.all[inBytes] * s.acked / s.watched})
	}
	p.cut(now, overflowed, carried)

	// A gap in a reply shows only with its next piece, so the port was full a little earlier.
	const earlier = int64(reviewEvery / portSlot)
	carried, overflowed = nil, nil
	for _, s := range p.judge(now, &p.in, p.number(now)) {
		var peak, sum volume
		for n := max(s.number-earlier+1, 0); n <= s.number; n++ {
			for unit, x := range p.in.slot(n).all {
				sum[unit], peak[unit] = sum[unit]+x, max(peak[unit], x)
			}
		}
		// We cannot hold replies back. If more than the limit got through, the limit was not at fault.
		if unit := p.unit(peak); sum[unit] < p.limit[unit]*reviewEvery.Seconds() {
			carried, overflowed = append(carried, peak), append(overflowed, s)
		}
	}
	p.cut(now, overflowed, carried)
	p.judgeDelays(now)
	p.grow(now)
}

// judgeDelays looks for a long queue in the last second.
func (p *port) judgeDelays(now time.Time) {
	var queued []*slot
	var carried []volume
	var links float64
	var sum volume
	for n := max(p.number(now)-delaySlots, 0); n < p.number(now); n++ {
		s := p.in.slot(n)
		if links += s.delayedLinks; s.delayed > s.all[inPackets]/2 {
			// The queue is on the way that carries more.
			v := volume{max(s.all[inPackets], s.confirmed[inPackets]), max(s.all[inBytes], s.confirmed[inBytes])}
			queued, carried, sum = append(queued, s), append(carried, v), volume{sum[inPackets] + v[inPackets], sum[inBytes] + v[inBytes]}
		}
	}
	if links < float64(max(overflowLinks, p.links/delayedPart)) {
		return
	}
	p.overflowAt = now
	p.overflows.Add(reviewEvery.Seconds())
	if n := float64(len(queued)); n >= float64(delaySlots/2) {
		// Less than any port carries has not filled this one.
		unit := p.unit(volume{sum[inPackets] / n, sum[inBytes] / n})
		if rate := sum[unit] / n / portSlot.Seconds(); rate > leastCapacity[unit] && rate < p.limit[unit] {
			p.cut(now, queued, carried)
		}
	}
}

// unit guesses in which unit a slot that carried so much was full.
func (p *port) unit(v volume) int {
	if v[inBytes] > largePacket*v[inPackets] || v[inBytes] > gentlestCut*p.limit[inBytes]*portSlot.Seconds() {
		return inBytes
	}
	return inPackets
}

// judge returns the slots that have overflowed, of those before an end.
func (p *port) judge(now time.Time, w *portWay, end int64) (overflowed []*slot) {
	for w.judged = max(w.judged, end-portSlots); w.judged < end; w.judged++ {
		s, margin := w.slot(w.judged), wideMargin
		for unit, limit := range p.limit {
			if s.all[unit] < limit*portSlot.Seconds()/2 {
				continue
			}
			if w.busy[unit]++; limit < firstCapacity[unit] {
				margin = narrowMargin
			}
		}
		usual := (w.usual.lost + assumedLoss*assumedPackets) / (w.usual.packets + assumedPackets)
		if s.overflowed = s.watched > 0 && s.struck >= overflowLinks+(2*usual+margin)*s.watched; s.overflowed {
			overflowed, p.overflowAt = append(overflowed, s), now
			p.overflows.Add(portSlot.Seconds())
		} else {
			w.usual.add(tally{packets: s.watched, lost: s.struck}, usualHorizon)
		}
	}
	return overflowed
}

// cut lowers the limit, given what some slots that overflowed have carried.
func (p *port) cut(now time.Time, overflowed []*slot, carried []volume) {
	if len(overflowed) == 0 {
		return
	}
	middle := overflowed[len(overflowed)/2]
	unit, n := p.unit(carried[len(carried)/2]), len(carried)
	slices.SortFunc(carried, func(a, b volume) int { return cmp.Compare(a[unit], b[unit]) })
	limit, measured := p.limit[unit], headroom*carried[n/2][unit]/portSlot.Seconds()
	steady := n >= 4 && carried[n/4][unit] > carried[n-1-n/4][unit]/2
	// Calls that left before the last cut are still being answered a second later.
	switch news := middle.number > p.number(p.cutAt.Add(time.Second)); {
	case news && steady:
		limit = min(measured, headroom*limit)
	case news:
		limit = min(max(measured, gentlestCut*limit), headroom*limit)
	case steady && measured < gentlestCut*limit:
		limit = measured
	default:
		return
	}
	if p.growth > 0 {
		p.hold = min(2*p.hold, longestHold)
	}
	p.limit[unit], p.cutAt, p.growth = max(limit, leastCapacity[unit]), now, 0
}

// grow raises a limit that is in use. Beyond the first guess one way must be in use
// for a quarter of the time, since finding the true capacity costs an overflow.
func (p *port) grow(now time.Time) {
	elapsed, in, out := now.Sub(p.grownAt), p.in.busy, p.out.busy
	if elapsed < time.Second {
		return
	}
	if p.grownAt, p.in.busy, p.out.busy = now, [2]int{}, [2]int{}; now.Sub(p.cutAt) < p.hold {
		return
	}
	step := min(p.growth+growthStep, mostGrowth)
	for unit, limit := range p.limit {
		ceiling, busy := firstCapacity[unit], max(in[unit], out[unit])
		if time.Duration(busy)*portSlot > elapsed/4 {
			ceiling = mostCapacity[unit]
		}
		if busy > 0 && limit < ceiling {
			p.limit[unit], p.growth = min(limit*(1+step), ceiling), step
		}
	}
	if p.growth == mostGrowth {
		p.hold = firstHold
	}
}
