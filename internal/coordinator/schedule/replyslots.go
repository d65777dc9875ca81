package schedule

import "time"

// A reply does not reach the port at once. It begins a round trip after its call, comes at its
// link's rate, and follows the long replies that its link is already carrying. So the way in is
// divided into slots, and a reply books its part of each that it spans. Thousands of slow links
// can then send together, and only the fast ones take turns.
//
// Links let more urgent replies pass the others, so a read minds only the bookings of its own
// priority and of the more urgent ones.
const (
	replySlot = 10 * time.Millisecond
	// slotsAhead is how far the bookings reach.
	slotsAhead = 1024
	// A reply books at most longestBooked seconds of its link, and begins at most that long after its
	// round trip. The rest of it follows slowly, at its link's share.
	longestBooked = 3.0
	// A long reply's slots may have been filled up to longRoom, which leaves some for the urgent ones.
	longRoom = 0.9
)

// replySlots has the seconds of the port that are booked in each slot. The zero value has none.
type replySlots [slotsAhead]struct {
	slot    int64
	seconds float64
}

func (r *replySlots) booked(slot int64) float64 {
	if at := &r[uint64(slot)%slotsAhead]; at.slot == slot {
		return at.seconds
	}
	return 0
}

// book adds a reply. What a slot has no room for goes into later ones, as in the port's own queue.
func (r *replySlots) book(reply span) {
	waiting := 0.0
	for i := int64(0); i < reply.slots || waiting > 0 && i < slotsAhead/2; i++ {
		slot := reply.first + i
		if i < reply.slots {
			waiting += reply.each
		}
		had := r.booked(slot)
		taken := min(waiting, replySlot.Seconds()-had)
		at := &r[uint64(slot)%slotsAhead]
		at.slot, at.seconds, waiting = slot, had+taken, waiting-taken
	}
}

// A span is the slots in which a reply comes, and the seconds that it takes of each.
type span struct {
	first, slots int64
	each         float64
	// queues means that it waits for its link's earlier long replies, and later ones for it.
	queues bool
}

// spanOf returns that of the reply to a call that leaves now.
func (s *Scheduler) spanOf(now time.Time, b *branch, priority Priority, down, up float64) span {
	const slotsPerSecond = float64(time.Second / replySlot)
	link := s.usualLink(b)
	begins := now.Add(seconds(link.RTT + min(max(down-packetBytes, 0)/max(link.Down, 1), longestBooked)))
	up = min(up, mostCharged, max(longestBooked*link.Up, packetBytes))
	reply := span{first: begins.UnixNano() / int64(replySlot), slots: 1, queues: up > packetBytes && priority != Background}
	if up > packetBytes {
		reply.slots += int64(up / link.Up * slotsPerSecond)
	}
	reply.each = s.Port.seconds(0, up) / float64(reply.slots)
	if reply.queues {
		reply.first += min(max(b.bookedUntil-reply.first, 0), int64(longestBooked*slotsPerSecond))
	}
	return reply
}

// roomFor returns how full a job's replies may find their slots, in seconds. Upkeep leaves half to the questions that have yet
// to come. So does any job to an earlier one that awaits room, or its far branches would take every slot before that one's near ones could.
func roomFor(j *job, behindPassed bool) float64 {
	if behindPassed || j.isUpkeep() && j.priority == Background {
		return replySlot.Seconds() / 2
	}
	return replySlot.Seconds()
}

// hasRoomFor reports whether a read's reply would fit. That of a link which is so slow that all branches
// could send like it always does, or the fast ones, whose spans are short, would keep it waiting for good.
func (s *Scheduler) hasRoomFor(now time.Time, p part, room float64) bool {
	j := p.round.job
	reply := s.spanOf(now, j.members[p.member], j.priority, p.read.Down, s.chargedUp(p))
	if reply.each*float64(len(s.roster)) <= room {
		return true
	}
	if reply.queues && j.priority != Urgent {
		room *= longRoom
	}
	for i := range reply.slots {
		if s.repliesDue[j.priority].booked(reply.first+i) >= room {
			return false
		}
	}
	return true
}

// bookReply books the reply to a call that leaves now, for its own priority and all that yield to it.
func (s *Scheduler) bookReply(now time.Time, b *branch, priority Priority, down, up float64) {
	reply := s.spanOf(now, b, priority, down, up)
	for ; priority < priorities; priority++ {
		s.repliesDue[priority].book(reply)
	}
	if reply.queues {
		b.bookedUntil = reply.first + reply.slots
	}
}
