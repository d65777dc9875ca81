package link

import (
	"slices"
	"time"
)

const (
	// A transfer runs a little slower than the link while its queue is filling. It runs a little faster, to find out
	// whether the link has more to give, only if the roster's rate is in doubt: small calls wait in the queue that this builds.
	probeGain, drainGain = 1.1, 0.85
	// The pacer may run this far ahead of the link, or burstBytes if that is less.
	burstTime  = 15 * time.Millisecond
	burstBytes = 24 << 10

	// Transfers get this part of their budget whatever else has been sent. On a
	// wretched link the signals that ask for them could otherwise starve them.
	leastPaced = 0.4

	// leastReserve is the least bytes of a budget that are kept for urgent calls.
	// The signals and acknowledgements of a window come out of it too.
	leastReserve = 11_000
	// signalReserve is the least that urgent calls leave for those, which go on when calls must wait.
	signalReserve = 5_000

	// Ranks beyond any message's size.
	rankPaged      = 2 * MaxMessage
	rankBackground = 4 * MaxMessage
)

// A transfer is something that waits for its turns on the link, a packet each turn.
type transfer interface {
	pending() bool
	claim() claim
	// take uses a turn.
	take(now time.Time) parcel
}

// A claim is a transfer's standing for its next turn. The lowest rank goes
// first, and among equals the one that has waited longest.
type claim struct {
	rank      int
	size      int // of the whole transfer
	class     Class
	tier      tier
	notBefore time.Time
}

// A pacer decides what goes on the link and when. Keeping the queue here, and
// not in the link's router, lets a small message overtake a large one.
type pacer struct {
	share float64 // this connection's
	// rivals is how many connections of other coordinators use the same link.
	rivals int
	// all counts transfers, signals and acknowledgements; paced only transfers.
	all, paced meter
	rate       float64   // at which they have counted
	exhausted  bool      // not even urgent calls may go
	freeAt     time.Time // when the link will have sent all that it was given
	transfers  []transfer
	held       int   // bytes of credit that only urgent transfers may use for now
	exempt     int64 // bytes sent outside the share, until the endpoint has counted them
}

func (p *pacer) add(t transfer) {
	if !slices.Contains(p.transfers, t) {
		p.transfers = append(p.transfers, t)
	}
}

func newPacer(now time.Time, share float64) pacer {
	return pacer{share: share, all: meter{origin: now}, paced: meter{origin: now}}
}

// divide gives the connection its part of a share that so many coordinators have
// together. If the part shrinks, a newcomer has taken on what was spent beyond it: see uplink.
func (p *pacer) divide(now time.Time, share float64, coordinators int) {
	shrinks := coordinators-1 > p.rivals
	p.share, p.rivals = share/float64(coordinators), coordinators-1
	if shrinks {
		p.all.forgive(now, p.share, tierOrdinary)
		p.paced.forgive(now, p.share, tierOrdinary)
	}
}

// owe counts bytes that others have sent on this connection's part of the share.
func (p *pacer) owe(now time.Time, bytes int, rate float64) {
	p.all.add(now, bytes, rate)
	p.paced.add(now, bytes, rate)
}

// follow charges again for what was sent before a fall in the rate was found out.
// That may use up all credit but the reserve for urgent calls.
func (p *pacer) follow(now time.Time, path *path) {
	if path.rate < p.rate {
		for _, m := range []*meter{&p.all, &p.paced} {
			limit := max(tierOrdinary, tier(m.spent(now, p.share)))
			m.stretch(path.slowSince, p.rate/path.rate)
			m.forgive(now, p.share, limit)
		}
	}
	p.rate, p.exhausted = path.rate, p.all.spent(now, p.share) >= float64(tierUrgent-p.withheld(tierUrgent, path))
}

// withheld returns how much lower than usual a tier is.
func (p *pacer) withheld(t tier, path *path) tier {
	budget := p.share * shareWindow.Seconds() * path.rate
	if t == tierUrgent {
		return min(max(tier(signalReserve/budget)-(1-tierUrgent), 0), tierBackground/2)
	}
	short := max(leastReserve-float64(tierUrgent-tierOrdinary)*budget, 0)
	return min(tier((short+float64(p.held))/budget), tierBackground/2)
}

// outlasts reports whether a transfer is more than one window's budget, so that
// the share and not its pace decides when it ends.
func (p *pacer) outlasts(c claim, path *path) bool {
	return c.size > smallMessage && float64(c.size) > float64(tierOrdinary)*p.share*shareWindow.Seconds()*path.rate
}

// crowded reports whether such a transfer must wait for an acknowledgement. A
// sender cannot see its rivals until the link's queue has filled, so it keeps to
// its part of what the link carries in a round trip. So does any large message
// for a while after the queue has filled.
func (p *pacer) crowded(path *path) bool {
	part := path.rate * (path.rtt + maxAckDelay).Seconds() / float64(p.rivals+1)
	return p.rivals > 0 && float64(path.inFlight()) > max(part-maxShard-shardOverhead, maxShard)
}

// charge accounts for a packet that has gone out.
func (p *pacer) charge(now time.Time, path *path, wireSize int, class Class) {
	gain := 1.0
	if path.queueing {
		gain = drainGain
	} else if path.rate != path.nominal {
		gain = probeGain
	}
	p.freeAt = later(p.freeAt, now).Add(airtime(wireSize, gain*path.rate))
	if class != Exempt {
		p.all.add(now, wireSize, path.rate)
	} else {
		p.exempt += int64(wireSize)
	}
}

// chargeTransfer is charge for a packet that next has given a turn.
func (p *pacer) chargeTransfer(now time.Time, path *path, wireSize int, class Class) {
	if p.charge(now, path, wireSize, class); class != Exempt {
		p.paced.add(now, wireSize, path.rate)
	}
}

// lacksCredit reports whether a transfer must wait for the share.
func (p *pacer) lacksCredit(now time.Time, c claim, path *path) bool {
	if p.outlasts(c, path) {
		c.tier = min(c.tier, tierLong)
	}
	spent := min(p.all.spent(now, p.share), p.paced.spent(now, p.share)/leastPaced)
	return c.class != Exempt && spent >= float64(c.tier-p.withheld(c.tier, path))
}

// next returns the transfer that may send a packet now. If there is none it
// returns when to ask again: zero if only a new transfer or an acknowledgement
// can change anything, or if it is the port that has no room.
func (p *pacer) next(now time.Time, path *path, port *portTurn) (winner transfer, _ Class, retry time.Time) {
	p.transfers = slices.DeleteFunc(p.transfers, func(t transfer) bool { return !t.pending() })
	if len(p.transfers) == 0 || path.full() {
		return nil, 0, time.Time{}
	}
	if at := p.freeAt.Add(-min(burstTime, airtime(burstBytes, path.rate))); at.After(now) {
		return nil, 0, at
	}
	var best claim
	for _, t := range p.transfers {
		switch c := t.claim(); {
		case p.lacksCredit(now, c, path):
			retry = sooner(retry, p.all.nextSlot())
		case c.class != Exempt && (p.outlasts(c, path) || c.size > smallMessage && now.Sub(path.queuedAt) < shareWindow) && p.crowded(path):
		case c.notBefore.After(now):
			retry = sooner(retry, c.notBefore)
		case winner == nil || c.rank < best.rank:
			winner, best = t, c
		}
	}
	if winner != nil && !port.take(now, min(best.size, maxShard)) {
		return nil, 0, time.Time{}
	}
	return winner, best.class, retry
}

// sooner returns the earlier of two deadlines, where zero means never.
func sooner(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
