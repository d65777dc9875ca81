package protocol

import (
	"slices"
	"time"
)

const (
	// ackDelay is how long an acknowledgement may wait for a packet to carry it. It goes at once after ackEvery packets.
	ackDelay, ackEvery = 120 * time.Millisecond, 8
	// jitter is allowed for in every wait for the other end.
	jitter = 40 * time.Millisecond
	// The round trip is the least of the last one or two rttPeriods, and the usual one the least of one or two usualPeriods.
	rttPeriod, usualPeriod = 2 * time.Second, 10 * time.Minute

	// Parity is planned for loss of at least minLoss. More is learned from the last lossHorizon packets or so.
	minLoss, lossHorizon = 0.001, 1000

	// A link is delayed once its round trip has been longDelay above the usual one for delayedFor. Our
	// own bytes are not held against it: they are allowed the time that they would take at delayRate.
	longDelay, delayedFor, delayRate = 750 * time.Millisecond, 500 * time.Millisecond, slowestRate / 2
	// A link is lossy for troubleLasts after it has lost manyLosses among its last few dozen small packets.
	// A run of losses counts as at most longestRun, so that one outage is not enough.
	manyLosses, longestRun, lossFade = 9, 6, 0.98
	troubleLasts                     = 5 * time.Second
)

// A least is the lowest value of the current period and the one before it.
type least struct{ current, previous, until time.Duration }

func (l *least) add(now, value, period time.Duration) {
	if now >= l.until {
		l.previous, l.current, l.until = l.current, value, now+period
	}
	l.current = min(l.current, value)
}

func (l *least) get() time.Duration { return min(l.current, l.previous) }

// A sentPacket is a tracked packet whose fate is not known yet.
type sentPacket struct {
	number  uint32
	wire    int
	at      time.Duration
	awaited bool
	halved  bool
	// presumedLost means that it was repaired before any acknowledgement showed it missing.
	presumedLost bool
	// held is how long it may have waited in this end's own host.
	held time.Duration

	// It left at this pace. If follows, the link had no time to rest before it, beyond idle.
	pace    float64
	follows bool
	idle    time.Duration
	// bulk means that it is part of a test, or of a message of several packets.
	bulk bool
	// tested means that the test will pay for it.
	tested bool
	// ahead is the bytes in flight when it left, less End.receivedBytes then. Adding a later
	// receivedBytes gives all our traffic, both ways, that it or its acknowledgement may have queued behind.
	ahead int64

	// It has pieces of messages, or else a signal that may have to be sent again.
	pieces cargo
	lost   func()
}

type sentPiece struct {
	message *outgoing
	index   int
}

// A cargo is the pieces in one packet. As a frame it is a piece or a bundle.
type cargo []sentPiece

func (c *cargo) appendTo(b []byte) []byte {
	all := make(bundle, 0, 4)
	for _, p := range *c {
		all = append(all, p.message.piece(p.index))
	}
	if len(all) == 1 {
		return all[0].appendTo(b)
	}
	return all.appendTo(b)
}

// A path is what the fates of its own packets tell an end about the link.
type path struct {
	// flight is numbered in a row, and has all that were sent after the newest one acknowledged.
	flight   []sentPacket
	inFlight int
	// lastArrival is when the newest acknowledged packet arrived, by the other end's clock.
	lastArrival uint16
	// open has the fates that are not recorded yet: that of a packet which may only have been overtaken, and all after it.
	open []fate

	recent, usual least
	latestRTT     time.Duration

	// Of so many packets, so many were lost, counting each run of losses once. The new counts
	// are added at the next beat, unless the coordinator's port was congested meanwhile.
	lost, packets, newLost, newPackets float64
	run                                int

	// delay is how much longer than usual the last round trip was. It has been long since delayedAt.
	delay, delayedAt time.Duration
	delayed          bool
	recentLosses     float64
	lossyAt          time.Duration
}

func newPath(rtt time.Duration) path {
	guess := least{rtt, rtt, longAgo}
	return path{recent: guess, usual: least{Never, Never, longAgo}, latestRTT: rtt, delayedAt: Never, lossyAt: longAgo}
}

func (p *path) rtt() time.Duration { return p.recent.get() }

// loss returns the chance that a packet is lost, from what all the way's connections have seen. One loss is put down to chance.
func (w *way) loss() float64 {
	var lost, packets float64
	for _, e := range w.ends {
		lost, packets = lost+e.path.lost, packets+e.path.packets
	}
	return max((lost-1)/(packets+lossHorizon/4), minLoss)
}

// forget drops the first so many packets in flight. Unless many are left, they move up, so that a busy link keeps one array.
func (p *path) forget(settled int) {
	for i := range settled {
		clear(p.flight[i].pieces) // their array has later packets' pieces too
	}
	if len(p.flight)-settled <= ackEvery && cap(p.flight) <= 4*ackEvery {
		p.flight = slices.Delete(p.flight, 0, settled)
	} else {
		clear(p.flight[:settled])
		p.flight = p.flight[settled:]
	}
}

func (p *path) count(packets, lost int) {
	p.newPackets, p.newLost = p.newPackets+float64(packets), p.newLost+float64(lost)
}

// countLosses believes the losses since it was last called, unless something other than chance explains them.
func (p *path) countLosses(explained bool) {
	if !explained {
		keep := lossHorizon / (lossHorizon + p.newPackets)
		p.lost, p.packets = p.lost*keep+p.newLost, p.packets*keep+p.newPackets
	}
	p.newLost, p.newPackets = 0, 0
}

// record counts one packet as arrived or lost.
func (p *path) record(now time.Duration, f fate) {
	p.run = (p.run + 1) * bit(!f.arrived)
	if !f.tooFast {
		p.count(1, bit(p.run == 1))
	}
	switch {
	case f.bulk: // a policer drops these whenever the rate is too high, so they do not make a link lossy
	case f.arrived:
		p.recentLosses *= lossFade
	case p.run <= longestRun:
		p.recentLosses++
		if p.recentLosses >= manyLosses {
			p.lossyAt = now
		}
	}
}

// timeTrip takes a measured round trip. Sending the packet and its acknowledgement took lengths of it. Waiting in this host, and behind our own packets, took at most traffic.
// A stream's repairs explain long ones for as long as patience.
func (p *path) timeTrip(now, elapsed, lengths, traffic, patience time.Duration) {
	p.usual.add(now, elapsed, usualPeriod)
	p.latestRTT, p.delay = max(elapsed-lengths, p.usual.get()), elapsed-traffic-p.usual.get()
	p.recent.add(now, p.latestRTT, rttPeriod)
	p.delayedAt = min(p.delayedAt, now)
	if p.delay < longDelay {
		p.delayedAt = Never
	}
	p.delayed = now-p.delayedAt >= delayedFor+patience
}

func (p *path) lossy(now time.Duration) bool {
	return now-p.lossyAt < troubleLasts
}
