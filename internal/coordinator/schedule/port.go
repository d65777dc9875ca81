package schedule

import (
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/core/wire"
)

// All links meet at the coordinator's port. A round that left at once would overflow the port's
// queue. So calls leave one after another, in the queue's order, and each is followed by a pause
// for as long as it takes the way out. Their replies book the way in (replyslots.go), and a read
// whose reply finds no room lets others pass.
const (
	// A round whose reads have found no room tries again after leastRetry, and retryEach for each
	// of those. So looking at them takes only a small part of the scheduler's time.
	leastRetry, retryEach = replySlot / 4, 2 * time.Microsecond
	// ackPart is what the acknowledgements of a reply take of the way out, for each of its bytes.
	ackPart = 1.0 / 8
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
	send := func(p part) {
		if pins == nil {
			pins = s.openPins()
			s.measureStretch(now)
		}
		s.sendCall(now, s.board(now, p), pins)
	}
	behindPassed := false
	for _, j := range s.portOrder(now) {
		r := j.round
		if r == nil || len(r.unsent) == 0 {
			continue
		}
		if !r.awaitsRoom(now) {
			s.sendRound(now, r, roomFor(j, behindPassed), send)
		}
		if len(r.unsent) > 0 && s.portFree.Sub(now) > portBurst {
			s.wakeBy(later(s.portFree.Add(-portBurst/2), now.Add(portBurst/2)))
			return
		}
		if r.awaitsRoom(now) {
			s.wakeBy(r.passed.Add(r.retry))
			behindPassed = true
		}
	}
}

// sendRound sends a round's reads that are due and whose replies fit some room, until the way out is busy.
func (s *Scheduler) sendRound(now time.Time, r *round, room float64, send func(part)) {
	// Those that are passed over gather at the front of the line.
	line, passed := r.unsent, r.unsent[:0]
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
		case s.hasRoomFor(now, p, room):
			send(p)
		default:
			passed = append(passed, member)
		}
	}
	if len(passed) == 0 {
		return
	}
	r.unsent = line[len(line)-len(r.unsent)-len(passed):]
	copy(r.unsent, passed)
	if s.portFree.Sub(now) <= portBurst {
		r.passed, r.retry = now, leastRetry+time.Duration(len(passed))*retryEach
	}
}

// awaitsRoom reports whether some of the round's reads have just found no room for their replies.
func (r *round) awaitsRoom(now time.Time) bool {
	return !now.Before(r.passed) && now.Sub(r.passed) < r.retry
}

// chargedUp returns the bytes that the port expects of a read's reply.
func (s *Scheduler) chargedUp(p part) float64 {
	if p.round.job.isUpkeep() {
		return p.read.Up
	}
	return s.fillOf(p.round).part() * p.read.Up
}

// isUnsent reports whether the read is wanted, and has not left.
func (p part) isUnsent() bool {
	r := p.round
	return r.awaited[p.member] && r.calls[p.member] == nil && r.reads[p.member] == p.read
}

// chargePort pauses after a call, books its reply, and divides its time among its reads. Busy cores stretch the pause of an empty call, and
// not that of its bytes: the stretch is there to make reads share calls, so it must not hold up the calls that they do share.
func (s *Scheduler) chargePort(now time.Time, c *Call) {
	var down, up float64
	for _, p := range c.parts {
		down, up = down+p.read.Down, up+s.chargedUp(p)
	}
	takes := s.Port.seconds(down, up)
	for _, p := range c.parts {
		p.round.port += takes / float64(len(c.parts))
	}
	s.used.PortSeconds += takes
	// Busy cores wake the scheduler late. That time counts towards the pauses, up to a burst that the port can take.
	since := now.Add(-seconds(portBurst.Seconds() * (s.stretch - 1)))
	s.portFree = later(s.portFree, since).Add(seconds(s.Port.seconds(down, ackPart*up) + (s.stretch-1)*s.wave(1)))
	s.bookReply(now, c.branch, c.parts[0].round.job.priority, down, up)
}
