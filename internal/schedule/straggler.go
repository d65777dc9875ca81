package schedule

import "time"

// An answer that is incomplete anyway does not wait long for its last few branches, since a link that has just
// slowed still gives signs of life. Only an estimate can tell that one from a healthy link, so the estimate is generous.
// It allows for all that we have lately asked of the link, at its share, and for the round trips that it is known to need.
// A branch that it leaves out all the same is spared after a while, until there is evidence against it.
const (
	// An incomplete answer may lack one healthy branch in expendable.
	expendable = 1000
	// An estimate leaves a branch out for at most leftOutFor in every leftOutEvery.
	leftOutFor, leftOutEvery = 10 * time.Second, 2 * time.Minute
)

// A pace is what a healthy link should need for the work that it has been given.
type pace struct {
	// booked is the seconds of its share that all reads so far have cost. It should be through with them at freeAt.
	booked float64
	freeAt time.Time
	// bestTrip is the shortest round trip that any of its connections has had, in seconds.
	bestTrip float64
	// leftOut is when an estimate last began to leave it out.
	leftOut time.Time
}

// book returns how much work the link should have been through by now. It adds a read, if that is one which others must wait for.
func (p *pace) book(now time.Time, cost float64, counts bool) (done float64) {
	p.freeAt = later(p.freeAt, now)
	done = p.booked - p.freeAt.Sub(now).Seconds()
	if !counts {
		return done - cost
	}
	p.booked, p.freeAt = p.booked+cost, p.freeAt.Add(seconds(cost))
	return done
}

// hasHadItsTime reports whether a member has had a grace beyond the time for its read, for those that were ahead
// of that or may have passed it, and for a round trip. With repair it has had a second round trip.
func (r *round) hasHadItsTime(now time.Time, member int, repair bool) bool {
	b := r.job.members[member]
	trips := min(b.Link.RTT, max(b.pace.bestTrip, longestTrip))
	if repair {
		trips *= 2
	}
	return now.Sub(r.calls[member].sent) >= seconds(b.pace.booked-r.before[member]+trips)+leastGrace
}

// isSpared reports whether an estimate has lately left the branch out for long enough. That does not cover one whose round trip has grown far too long.
func (b *branch) isSpared(now time.Time) bool {
	since := now.Sub(b.pace.leftOut)
	return since > leftOutFor && since < leftOutEvery && b.Link.RTT < b.pace.bestTrip+longestTrip
}

func (b *branch) noteLeftOut(now time.Time) {
	if now.Sub(b.pace.leftOut) >= leftOutEvery {
		b.pace.leftOut = now
	}
}
