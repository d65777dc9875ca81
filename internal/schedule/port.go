package schedule

import (
	"maps"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/wire"
)

// All links meet at the coordinator's port. A round that left at once would overflow
// the port's queue. So calls leave one after another, in the queue's order, and each is followed by a pause
// for as long as it and its reply take the port. The farthest branches are asked first, so their replies would still
// overlap. Each therefore books the slot in which it is due, and a read whose slot is full lets the round's others pass.
const (
	replySlot = 10 * time.Millisecond
	// portBurst is how far the calls that leave together may run ahead of the port.
	portBurst = 5 * time.Millisecond
	// packetBytes is the size of a full packet's part of a message, and headerBytes is the rest of it.
	packetBytes, headerBytes = 1200, 80
	// A message is charged for at most mostCharged bytes. The rest of a longer one follows slowly, at its link's share.
	mostCharged = 256 << 10
	// Reads that share a call may always have briefBytes, which a link sends before longer messages. While
	// calls queue they may take its link for turnWaves waves, but for at most mostShared seconds.
	briefBytes, turnWaves, mostShared = 4 * packetBytes, 2, 0.5
	// mostBacklog is the longest wait for a core that lengthens the pauses.
	mostBacklog = 100 * time.Millisecond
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

// sendCalls sends as many of the reads that have not left as the port has room for.
func (s *Scheduler) sendCalls(now time.Time) {
	var pins *wire.Reads
	for _, j := range s.jobs {
		r := j.round
		if r == nil {
			continue
		}
		var passed []int
		for len(r.unsent) > 0 && s.portFree.Sub(now) <= portBurst {
			member := r.unsent[0]
			r.unsent = r.unsent[1:]
			p := part{r, member, r.reads[member]}
			switch {
			case !p.isUnsent():
			case s.repliesDue[s.slotOf(now, j.members[member])] >= replySlot.Seconds():
				passed = append(passed, member)
			default:
				if pins == nil {
					pins, s.stretch = s.openPins(), s.measureStretch()
				}
				s.sendCall(now, s.board(p), pins)
			}
		}
		if passed != nil {
			r.unsent = append(passed, r.unsent...)
		}
		// Later jobs wait too, or their far branches would take every slot before this one's near ones could.
		if len(r.unsent) > 0 {
			s.wakeBy(later(s.portFree.Add(-portBurst/2), now.Add(portBurst/2)))
			return
		}
	}
}

// measureStretch returns the factor on the pauses between calls. Calls that wait for a core can no longer share, so each burst is followed by
// a pause as long as that wait, and the reads wait here instead. The limit keeps a flood at the port from stopping them.
func (s *Scheduler) measureStretch() float64 {
	if s.config.Backlog == nil {
		return 1
	}
	return 1 + float64(min(s.config.Backlog(), mostBacklog))/float64(portBurst)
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

// callRoom returns how many bytes, both ways together, may share a call to a branch. A reply is of no use until it
// is whole, so the call may take its link for as long as a read would wait for the branch's next turn.
func (s *Scheduler) callRoom(b *branch) float64 {
	return max(briefBytes, min(s.wave(len(s.roster))*s.stretch*turnWaves, mostShared)*min(b.Link.Up, b.Link.Down))
}

// mayShare reports whether a read may travel with others, if there is room. A branch passes
// over the text of its keys for a filter or a depth that is new to it, which would hold them up.
func (p part) mayShare() bool {
	j := p.round.job
	isSlow := p.isFirst() && !j.familiar && (j.selection.Filter != item.Filter{} || j.selection.Depth > 0)
	return !p.round.paged && (j.brief || !isSlow)
}

func (p part) bytes() float64 { return p.read.Down + p.read.Up }

// board returns a read, with the other jobs' reads of its branch that can travel with it. Those of
// questions ride together, at the first one's priority, since a second call would cost more than they do.
func (s *Scheduler) board(first part) []part {
	parts, j := []part{first}, first.round.job
	b := j.members[first.member]
	shares, room := first.mayShare(), s.callRoom(b)-first.bytes()
	b.sharing = slices.DeleteFunc(b.sharing, func(p part) bool {
		if p == first || !p.isUnsent() {
			return true
		}
		alike := max(p.round.job.priority, Ordinary) == max(j.priority, Ordinary)
		boards := shares && alike && (p.bytes() <= room || j.brief && p.round.job.brief) && len(parts) < wire.MaxReads
		if boards {
			parts, room = append(parts, p), room-p.bytes()
		}
		return boards
	})
	return parts
}

// chargePort pauses after a call, and divides that time among its reads.
func (s *Scheduler) chargePort(now time.Time, c *Call) {
	var down, up float64
	for _, p := range c.parts {
		down, up = down+p.read.Down, up+p.read.Up
	}
	pause := s.Port.seconds(down, up) * s.stretch
	for _, p := range c.parts {
		p.round.port += pause / float64(len(c.parts))
	}
	s.portFree = later(s.portFree, now).Add(seconds(pause))
	s.repliesDue[s.slotOf(now, c.branch)] += pause / s.stretch
}
