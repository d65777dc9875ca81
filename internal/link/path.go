package link

import (
	"slices"
	"time"
)

const (
	// The round trip is the least seen in the last three periods, so it follows a
	// fall at once and a lasting rise within seconds.
	rttPeriod = 1500 * time.Millisecond
	// maxAckDelay is how long the peer may sit on the acknowledgement of an awaited packet, unless that has part of a message.
	maxAckDelay = 25 * time.Millisecond
	// More bytes than this coming the other way may have held up an acknowledgement.
	crossBytes = 200
	// A packet is awaited in any case after so many bytes that were not.
	mostUnawaited = 8 << 10
	// An empty flight keeps its memory if that is for at most so many packets.
	keptFlight = 8
	// A round trip longer by queueSeen means that the link's queue is filling.
	queueSeen = 40 * time.Millisecond
	// A sender that has a link to itself builds no queue as long as this.
	longQueue = 250 * time.Millisecond
)

// A path is what a sender knows of its way of a link, all of it from the fate
// of its own packets. It does no I/O and reads no clock.
type path struct {
	gauge

	rtt, latestRTT time.Duration
	floor          time.Duration    // the least round trip ever, with nothing taken off for the packets' lengths
	least          [3]time.Duration // newest period first
	periodEnd      time.Time
	queueing       bool
	queuedAt       time.Time // when a packet last met a long queue

	own, unpooled tally // unpooled has yet to be added to the fleet's
	alone         tally // of packets that had the link to themselves
	fleet         odds
	links         int       // the coordinator's
	lastLost      time.Time // when the newest lost packet was sent
	burst         int       // losses since the last arrival
	unblamed      []burst   // not yet in the tallies
	// These are for the port.
	lastLostSlot, lastDelayedSlot int64
	// newestAcked is the last packet that was the newest in an acknowledgement.
	newestAcked sentPacket

	busyUntil time.Time    // a packet sent after this is alone
	flight    []sentPacket // numbered in a row; all that were sent after the newest one acknowledged
	// delivered ≤ settled ≤ sent count the wire bytes that arrived, that have
	// left the flight, and that entered it.
	delivered, settled, sent int64
	awaited                  int64 // sent, as of the last awaited packet
	crossed                  int64 // bytes that have come the other way
	beside                   int64 // bytes that other connections have sent this way
}

// A burst is packets lost in a row, the last of which was sent at some time.
type burst struct {
	at     time.Time
	length int
}

type sentPacket struct {
	number  uint32
	awaited bool
	lost    func()
	size    int
	at      time.Time
	crossed int64
	beside  int64
	alone   bool
	// fits means that our own packets cannot have queued on the link ahead of it, as far as that has been measured.
	fits bool
}

func newPath(nominal float64, rtt time.Duration) path {
	p := path{gauge: newGauge(nominal), floor: idleTimeout, fleet: odds{assumedLoss, assumedLoss}}
	p.setRTT(rtt)
	return p
}

func (p *path) setRTT(rtt time.Duration) {
	p.rtt, p.latestRTT, p.least = rtt, rtt, [3]time.Duration{rtt, rtt, rtt}
}

func (p *path) odds() odds { return p.own.odds(p.fleet) }

// slack is how much longer to wait for a peer that has lately been slow to answer.
func (p *path) slack() time.Duration { return min(p.jitter, 500*time.Millisecond) }

// inFlight returns the bytes that are on their way, if an acknowledgement of them is due.
func (p *path) inFlight() int64 {
	if p.awaited <= p.settled {
		return 0
	}
	return p.sent - p.settled
}

// needsAck reports whether so much has gone unacknowledged that the next packet must ask.
func (p *path) needsAck() bool {
	return p.sent-max(p.awaited, p.settled) > mostUnawaited
}

// full reports whether the flight is so large that the link must have slowed or stopped.
func (p *path) full() bool {
	return float64(p.inFlight()) > 1.5*p.rate*(p.rtt+2*maxAckDelay).Seconds()+4*maxShard
}

// doubts reports whether any packet sent since a time is lost or should have been acknowledged by now.
func (p *path) doubts(since, now time.Time) bool {
	i, _ := slices.BinarySearchFunc(p.flight, since, func(s sentPacket, t time.Time) int { return s.at.Compare(t) })
	return !p.lastLost.Before(since) || i < len(p.flight) && now.Sub(p.flight[i].at) > p.rtt+maxAckDelay+airtime(p.flight[i].size, p.rate)
}

func (p *path) send(now time.Time, s sentPacket) {
	s.at, s.crossed, s.beside = now, p.crossed, p.beside
	s.alone = now.After(p.busyUntil) && p.inFlight() < 2*maxShard
	s.fits = p.confirmed || s.alone && p.timed
	p.flight = append(p.flight, s)
	p.busyUntil = later(p.busyUntil, now.Add(queueSeen+2*airtime(s.size, p.rate)))
	if p.sent += int64(s.size); s.awaited {
		p.awaited = p.sent
	}
}

// settle learns from an acknowledgement whose newest packet is in flight, and which the
// frames beside it have held up for some time. A packet that another has overtaken counts as lost.
func (p *path) settle(now time.Time, a ack, heldUp time.Duration, port *port) {
	end := int(a.newest-p.flight[0].number) + 1
	var arrivals float64
	before, full := p.delivered, p.full()
	for _, s := range p.flight[:end] {
		acked := a.has(s.number)
		p.settled += int64(s.size)
		if s.alone && acked {
			p.alone.add(tally{packets: 1}, aloneHorizon)
		} else if s.alone && p.burst == 0 {
			p.alone.add(tally{packets: 1, lost: 1}, aloneHorizon)
		}
		port.settled(s.at, s.awaited, acked, &p.lastLostSlot)
		if !acked {
			if p.burst, p.lastLost = p.burst+1, s.at; s.lost != nil {
				s.lost()
			}
			continue
		}
		p.delivered += int64(s.size)
		if arrivals++; p.burst > 0 && p.burst <= longestBurst {
			p.unblamed = append(p.unblamed, burst{p.lastLost, p.burst})
		}
		p.burst = 0
	}
	p.count(tally{packets: arrivals})

	// The newest packet tells of the link when idle if it was alone, or just behind one that was.
	oldest, newest := p.flight[0], p.flight[end-1]
	p.newestAcked = sentPacket{number: newest.number, size: newest.size, at: newest.at, crossed: newest.crossed, fits: newest.fits}
	first, firstBytes := newest, newest.size
	if !newest.alone && end > 1 {
		first = p.flight[end-2]
		firstBytes += first.size
	}
	if clear(p.flight[:end]); end == len(p.flight) && cap(p.flight) <= keptFlight {
		p.flight = p.flight[:0]
	} else if p.flight = p.flight[end:]; len(p.flight) == 0 {
		p.flight = nil
	}

	elapsed := max(now.Sub(newest.at)-a.delay, 0)
	p.floor = min(p.floor, elapsed)
	p.latestRTT = max(elapsed-heldUp, p.floor)
	sample := max(p.latestRTT-airtime(newest.size, p.rate), p.floor)
	p.observeRTT(now, sample)
	if first.alone && p.crossed-first.crossed <= crossBytes {
		// If the link has just slowed, the packets' longer time on it must not pass
		// for jitter, which would cast doubt on good samples for a long while.
		delay := p.latestRTT - airtime(firstBytes, p.lowRate()) - p.rtt - maxAckDelay
		p.jitter = max(delay, p.jitter-p.jitter/8)
	}
	p.chance = min(max(p.alone.lost-1, 0)/(p.alone.packets+10), maxLoss)
	p.observe(now, point{sentAt: newest.at, arrived: a.arrived, sent: p.settled, delivered: p.delivered, beside: newest.beside, full: full})
	p.atLeast(now, float64(p.delivered-before)/max(now.Sub(oldest.at), time.Microsecond).Seconds())
}

// A queueSign is what a round trip shows of a long queue.
type queueSign int

const (
	notQueued queueSign = iota
	// queuedAnywhere may be behind the connection's own packets, on a link that is slower than it is thought to be.
	queuedAnywhere
	queuedElsewhere
)

// metQueue says whether a packet with this acknowledgement, or the one that it acknowledges, has
// been in a long queue. Every packet tells, since it says how long after that one it left.
func (p *path) metQueue(now time.Time, a ack, heldUp time.Duration) queueSign {
	switch s := p.newestAcked; {
	case a.newest != s.number || a.delay >= maxDelay || now.Sub(s.at)-a.delay-heldUp-airtime(s.size, p.rate) <= p.rtt+longQueue:
		return notQueued
	case s.fits && p.crossed-s.crossed <= crossBytes:
		return queuedElsewhere
	}
	return queuedAnywhere
}

func (p *path) count(news tally) {
	p.own.add(news, linkHorizon)
	p.unpooled.add(news, fleetHorizon)
}

// blame counts the losses up to some time against the link, but for those at
// the coordinator's port. More copies would only make those worse.
func (p *path) blame(until time.Time, overflowed func(time.Time) bool) {
	for len(p.unblamed) > 0 && p.unblamed[0].at.Before(until) {
		if b := p.unblamed[0]; !overflowed(b.at) {
			p.count(tally{float64(b.length), float64(b.length), float64(b.length - 1)})
		}
		p.unblamed = p.unblamed[1:]
	}
}

func (p *path) observeRTT(now time.Time, sample time.Duration) {
	if p.periodEnd.IsZero() {
		p.setRTT(sample) // the handshake may have ended before QUIC had timed anything
	}
	if now.After(p.periodEnd) {
		p.least, p.periodEnd = [3]time.Duration{sample, p.least[0], p.least[1]}, now.Add(rttPeriod)
	}
	p.least[0] = min(p.least[0], sample)
	p.rtt = slices.Min(p.least[:])
	if sample > p.rtt+longQueue+p.jitter {
		p.queuedAt = now
	}
	p.queueing = sample > p.rtt+queueSeen+p.jitter && p.inFlight() > 0
}
