package protocol

import (
	"math"
	"time"
)

// Parity spares a question a round trip, but only if a packet is lost, and its bytes may be missing for other questions
// in the next 20 s. So it is sent while the link is lightly used, and the likelier a round is to lose a packet on
// some link of the fleet, the longer it goes on. After that only short messages get any, the shortest first.

// Parity is sent while parityQuota has room, or up to mostParity times that where every round loses a packet.
var parityQuota = quota{0.25, 0.17}

const mostParity = 2.4

// Copies may then take up to copiesPart of the share, over copiesBurst. They always have leastCopies,
// which covers a brief message every few seconds beside a long transfer.
const copiesPart, leastCopies, copiesBurst = 0.2, 0.05, 3 * time.Second

// A fleet counts as at least fewestLinks, so that a lossy link has copies in a small one too.
const fewestLinks = 40

// A copy may wait copyWait for a ride even on the farthest link.
const copyWait = 150 * time.Millisecond

// Longer waits end on instants that are copyGrid apart, so that one waking serves many links.
const copyGrid = 8 * time.Millisecond

// copyAt returns when a new message's copies may take packets of their own, if no later message has given them a ride. A round waits for
// its farthest link, so a nearer one loses nothing by using its leeway. But coming back for a copy costs a coordinator twice as much
// as sending it now, so it waits only if the last message would have had a ride. A link that has lately lost two packets keeps its leeway for repairs.
func (e *End) copyAt(now time.Duration, m *outgoing) time.Duration {
	at := max((now + e.leeway).Truncate(copyGrid), now+copyWait)
	if !m.mayRide() || now-e.lastQueued >= at-now || e.path.recentLosses >= 2 {
		return now
	}
	return at
}

// weighLosses brings loss and risk up to date. The risk assumes that all links lose as many packets as this one.
func (e *End) weighLosses() {
	e.path.countLosses(e.congested)
	e.loss = e.way.loss()
	e.risk = 1 - math.Exp(-2*float64(max(e.links, fewestLinks))*e.loss)
}

func (e *End) hasRoomForParity(now time.Duration) bool {
	times := 1 + (mostParity-1)*e.risk
	room, _ := e.account.room(now, quota{times * parityQuota.limit, times * parityQuota.keep})
	return room > 0
}

// affordsParity reports whether a message's next piece of parity is worth its bytes.
func (e *End) affordsParity(now time.Duration, m *outgoing) bool {
	switch {
	case m.flags.priority() == Exempt || e.hasRoomForParity(now):
		return true
	case m.mayRide():
		return e.copiesUntil < now+copiesBurst
	}
	return m.quota() == briefQuota && e.copiesUntil < now+copiesBurst/3
}

// spendOnParity counts a piece of parity that takes so many wire bytes.
func (e *End) spendOnParity(now time.Duration, wire int) {
	if !e.hasRoomForParity(now) {
		e.copiesUntil = max(e.copiesUntil, now) + airtime(wire, max(e.risk*copiesPart, leastCopies)*e.refill())
	}
}
