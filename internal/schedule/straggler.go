package schedule

import "time"

// An answer that is incomplete anyway does not wait long for its last few branches, since a link that has just
// slowed still gives signs of life. Only an estimate can tell that one from a healthy link, so the estimate is generous.
// It allows for all that we have lately asked of the link, and holds against none whose share we have used up.
// It can still be wrong, so it leaves out only a branch that has mostly been in time. One that is always slow is waited for,
// unless there has lately been evidence against it. Most faults show only now and then.
const (
	// An incomplete answer may lack one healthy branch in expendable.
	expendable = 1000
	// A link is delayed if its round trip is longDelay seconds over the usual one. That rises by tripDrift with each look at the fleet, so a lasting change becomes usual.
	longDelay, tripDrift = 0.75, 0.001
	// An estimate may leave a branch out once at first, and once more for each answersPerLapse of its answers. Up to mostLapses can be saved up.
	answersPerLapse, mostLapses = 12, 20
	// A branch is suspect for suspectFor after there was evidence against it.
	suspectFor = 2 * time.Minute
	// A branch may work on a first-time question for usualWork before an estimate can leave it out.
	usualWork = 1500 * time.Millisecond
)

// A pace is what a healthy link should need for the work that it has been given.
type pace struct {
	// booked is the seconds that all reads so far should have taken it. It should be through with them at freeAt.
	booked float64
	freeAt time.Time
	// usualTrip is about the shortest round trip that its connections have lately had, in seconds.
	usualTrip float64
	// answers counts those that it has given to questions, less answersPerLapse for each time that an estimate has left it out.
	answers int
	// failed is when there was last evidence against it.
	failed time.Time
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
	trips := b.Link.RTT
	if repair {
		trips *= 2
	}
	return now.Sub(r.calls[member].sent) >= seconds(b.pace.booked-r.before[member]+trips)+leastGrace
}

// isSpared reports whether no estimate may leave the branch out: that has happened too often, or its link is waiting for its share.
func (b *branch) isSpared(now time.Time) bool {
	return b.pace.answers < 0 || min(b.Link.UpCredit, b.Link.DownCredit) < b.pace.freeAt.Sub(now).Seconds()*b.Link.Up+packetBytes
}

// isDelayed reports whether the branch's round trip has grown far too long. A link says that it has slowed only while it has nothing of ours to blame.
func (b *branch) isDelayed() bool { return b.Link.RTT > b.pace.usualTrip+longDelay }

func (p *pace) noteAnswer()  { p.answers = min(p.answers+1, mostLapses*answersPerLapse) }
func (p *pace) noteLeftOut() { p.answers -= answersPerLapse }

// noteSuspects remembers the evidence that there is now.
func (s *Scheduler) noteSuspects(now time.Time) {
	for _, b := range s.roster {
		if b.Slowed || s.hasStalled(now, b) {
			b.pace.failed = now
		}
	}
}

func (b *branch) isSuspect(now time.Time) bool { return now.Sub(b.pace.failed).Abs() < suspectFor }
