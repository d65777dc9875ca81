package protocol

import (
	"math"
	"time"
)

// Parity spares a question a round trip, but only if a packet is lost, and its bytes may be missing
// for other questions in the next 20 s. So it comes only from what is spare: the room in parityQuota
// that no queued question needs. As that shrinks, the pieces that take most bytes for each packet that
// they protect go without first, and the copies of short messages last. Journal 3020 has the trials.

// parityQuota keeps so much back that steady traffic leaves all of its room, and only a rush uses it up.
var parityQuota = quota{0.98, 0.6}

// With all of that room, in a fleet where every round loses a packet, parity may take parityPart of the allowance
// for each packet that it protects. That falls with the cube of the room: at 128 Kb/s, from 2,000 bytes to 250 at half.
// It protects at most mostProtected packets, since earlier ones are repaired while the message is still being sent.
const parityPart, mostProtected = 0.013, 8

// Where rounds seldom lose a packet, parity is worth only leastWorth of that.
const leastWorth = 0.1

// However little is spare, a brief message has parity if a piece of that is within leastParity of
// the share since the last brief message. That covers one every few seconds beside a long transfer.
const leastParity = 0.05

// A piece of parity waits for the link as if its message had parityTurn such pieces left.
const parityTurn = 4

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

// affordsParity reports whether a message's next piece of parity is worth its bytes.
func (e *End) affordsParity(now time.Duration, m *outgoing) bool {
	switch {
	case m.flags.priority() == Exempt:
		return true
	case now > max(m.leftAt, m.aloneAt)+e.path.rtt():
		return false // a repair would be no later
	case m.rare:
		return true
	case e.takingOver && m.size <= briefRun:
		return true // what is spare of a standby's tenth says nothing of the part that it is about to have
	}
	allowance := e.allowance(e.way.rate)
	room, _ := e.account.room(now, parityQuota)
	for _, other := range e.queue {
		if other.rank() == questionRank {
			room -= float64(other.left()) / allowance
		}
	}
	spare, worth := max(room, 0)/(parityQuota.limit-parityQuota.keep), leastWorth+(1-leastWorth)*e.risk
	each := float64(m.shard+riderOverhead) / float64(min(m.shards(), mostProtected))
	return each <= parityPart*allowance*worth*spare*spare*spare
}
