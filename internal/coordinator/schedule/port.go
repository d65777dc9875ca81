package schedule

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/core/wire"
)

// All links meet at the coordinator's port. A round that left at once would overflow
// the port's queue. So calls leave one after another, in the queue's order, and each is followed by a pause
// for as long as it and its reply take the port. The farthest branches are asked first, so their replies would still
// overlap. Each therefore books the slot in which it is due, and a read whose slot is full lets the round's others pass.
const (
	replySlot = 10 * time.Millisecond
	// portBurst is how far the calls that leave together may run ahead of the port.
	portBurst = 5 * time.Millisecond
	// An ordinary round that has not left after mostPassed may get half of the port: see portOrder.
	mostPassed = 100 * time.Millisecond
	// packetBytes is the size of a full packet's part of a message, and headerBytes is the rest of it.
	packetBytes, headerBytes = 1200, 80
	// A message is charged for at most mostCharged bytes. The rest of a longer one follows slowly, at its link's share.
	mostCharged = 256 << 10
	// Plans overrate replies two or three times. The port is charged for what those of about the last fillBytes
	// have really filled of their estimates, with fillMargin for parity, but for at least leastFill.
	fillBytes, fillMargin, leastFill = 32 << 20, 1.3, 0.5
)

// A Port is what the coordinator can send in a second, and as much receive. The zero Port has no limit.
type Port struct{ Packets, Bytes float64 }

// seconds estimates the time that a call takes of the port's busier way. A small message goes with a copy.
func (p Port) seconds(down, up float64) float64 {
	if p == (Port{}) {
		return 0
	}
	longer := min(max(down, up), mostCharged)
	packets := 2 + longer/packetBytes
	spare := min(longer, packetBytes/2)
	return max(packets/p.Packets, (longer+spare+(packets+1)*headerBytes)/p.Bytes)
}

// A fill holds replies against their plans' estimates. The zero fill believes the estimates.
type fill struct {
	// unused is the part of those that the replies have lately fallen short by.
	unused float64
}

// add takes a round's bytes.
func (f *fill) add(planned, got float64) {
	f.unused += (1 - math.Exp(-planned/fillBytes)) * (1 - min(got/max(planned, 1), 2) - f.unused)
}

// part returns how much of an estimate to charge.
func (f *fill) part() float64 { return min(max(fillMargin*(1-f.unused), leastFill), 1) }

// fillOf returns the fill of a round's kind. Differences are overrated far more than other replies.
func (s *Scheduler) fillOf(r *round) *fill {
	if r.job.familiar && len(r.job.rounds) == 1 {
		return &s.familiarFill
	}
	return &s.otherFill
}

// portOrder returns the jobs in the order in which their reads leave. That is the queue's, but in every other burst the
// oldest ordinary question that is being passed goes ahead. In a rush shorter jobs could keep the port from it for a second,
// though its messages take longest. They lose little, since their reads share calls the more, the longer they wait.
func (s *Scheduler) portOrder(now time.Time) []*job {
	if s.portFree.Sub(now) > portBurst {
		return s.jobs
	}
	s.oldestsTurn = !s.oldestsTurn
	oldest := -1
	for i, j := range s.jobs {
		waits := j.priority == Ordinary && !j.isUpkeep() && j.round != nil && len(j.round.unsent) > 0 && now.Sub(j.round.start) > mostPassed
		if s.oldestsTurn && waits && (oldest < 0 || j.pin < s.jobs[oldest].pin) {
			oldest = i
		}
	}
	if oldest <= 0 {
		return s.jobs
	}
	return slices.Concat(s.jobs[oldest:oldest+1], s.jobs[:oldest], s.jobs[oldest+1:])
}

// sendCalls sends as many of the reads that have not left as the port has room for.
func (s *Scheduler) sendCalls(now time.Time) {
	var pins *wire.Reads
	for _, j := range s.portOrder(now) {
		r := j.round
		if r == nil {
			continue
		}
		var passed []int
		// Upkeep leaves half of each slot to the questions that have yet to come.
		room := replySlot.Seconds()
		if j.isUpkeep() && j.priority == Background {
			room /= 2
		}
		for len(r.unsent) > 0 && s.portFree.Sub(now) <= portBurst {
			member := r.unsent[0]
			p := part{r, member, r.reads[member]}
			if leaves := r.start.Add(r.holds[member]); p.isUnsent() && leaves.After(now) && !now.Before(r.start) {
				s.wakeBy(leaves)
				break
			}
			r.unsent = r.unsent[1:]
			r.prefetchUnsent()
			switch {
			case !p.isUnsent():
			case s.repliesDue[s.slotOf(now, j.members[member])] >= room:
				passed = append(passed, member)
			default:
				if pins == nil {
					pins = s.openPins()
					s.measureStretch(now)
				}
				s.sendCall(now, s.board(now, p), pins)
			}
		}
		if passed != nil {
			r.unsent = append(passed, r.unsent...)
		}
		// Later jobs wait too, or their far branches would take every slot before this one's near ones could.
		if passed != nil || len(r.unsent) > 0 && s.portFree.Sub(now) > portBurst {
			s.wakeBy(later(s.portFree.Add(-portBurst/2), now.Add(portBurst/2)))
			return
		}
	}
}

// slotOf returns when the reply to a call that leaves now would begin to come.
func (s *Scheduler) slotOf(now time.Time, b *branch) int64 {
	return now.Add(seconds(s.usualLink(b).RTT)).UnixNano() / int64(replySlot)
}

// forgetSlots drops those that have passed, and those from before the clock was set back.
func (s *Scheduler) forgetSlots(now time.Time) {
	maps.DeleteFunc(s.repliesDue, func(slot int64, _ float64) bool {
		ahead := time.Duration(slot+1)*replySlot - time.Duration(now.UnixNano())
		return ahead < 0 || ahead > time.Minute
	})
}

// isUnsent reports whether the read is wanted, and has not left.
func (p part) isUnsent() bool { return p.round.awaited[p.member] && p.round.calls[p.member] == nil }

// chargePort pauses after a call, and divides that time among its reads. Busy cores stretch the pause of an empty call, and
// not that of its bytes: the stretch is there to make reads share calls, so it must not hold up the calls that they do share.
func (s *Scheduler) chargePort(now time.Time, c *Call) {
	var down, up float64
	for _, p := range c.parts {
		part := 1.0
		if !p.round.job.isUpkeep() {
			part = s.fillOf(p.round).part()
		}
		down, up = down+p.read.Down, up+part*p.read.Up
	}
	pause := s.Port.seconds(down, up)
	for _, p := range c.parts {
		p.round.port += pause / float64(len(c.parts))
	}
	// Busy cores wake the scheduler late. That time counts towards the pauses, up to a burst that the port can take.
	since := now.Add(-seconds(portBurst.Seconds() * (s.stretch - 1)))
	s.portFree = later(s.portFree, since).Add(seconds(pause + (s.stretch-1)*s.wave(1)))
	s.used.PortSeconds += pause
	s.repliesDue[s.slotOf(now, c.branch)] += pause
}
