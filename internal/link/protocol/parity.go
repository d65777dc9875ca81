package protocol

import (
	"math"
	"time"
)

// Parity spares a question a round trip, but only if a packet is lost, and its bytes may be missing for other questions
// in the next 20 s. So it is sent while the link is lightly used, and the likelier a round is to lose a packet on
// some link of the fleet, the longer it goes on. After that only short messages get any, the shortest first.

// Parity is sent while parityQuota has room. Copies may then take copiesPart of the share, over copiesBurst.
var parityQuota = quota{0.25, 0.17}

const copiesPart, copiesBurst = 0.11, 3 * time.Second

// mostStake multiplies those where every round loses a packet.
const mostStake = 2.8

// stake returns what parity is worth, from 1 to mostStake.
func (e *End) stake() float64 {
	return mostStake - (mostStake-1)*math.Exp(-2*float64(e.links)*e.way.loss())
}

func (e *End) hasRoomForParity(now time.Duration) bool {
	stake := e.stake()
	room, _ := e.account.room(now, quota{stake * parityQuota.limit, stake * parityQuota.keep})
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
		e.copiesUntil = max(e.copiesUntil, now) + airtime(wire, e.stake()*copiesPart*e.refill())
	}
}
