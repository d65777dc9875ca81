package protocol

import (
	"cmp"
	"slices"
	"time"
)

// This file decides which of an End's messages sends the next packet. Of the questions' messages, that
// with the fewest bytes left goes first, and a long one leaves room in the share for shorter ones.
// So when a link nears its allowance, its few long messages slow down and its many short ones do not.

// A message is starved once it has waited for starvedAfter or, if it is no question's, has sent nothing for so long.
const starvedAfter = 3 * time.Second

// briefRun is the wire bytes of a brief message, such as those of a familiar question.
const briefRun = 4 * maxWire

// A packet's headers cost as much as a small message, so a message of up to longestRider rides in another's packet if it can.
const longestRider = 400

// Packets that the share spaces out cannot show that the link has slowed. So a message that has over trainPackets
// left, and has had to pause, goes on only when there is room for a train of trainPart of the allowance.
const trainPackets, trainPart = 4, 0.025

func (e *End) trainGap() time.Duration { return airtime(2*maxWire, e.pace()) + timerGrain }

// send makes m a new message, and queues it.
func (e *End) send(now time.Duration, m *outgoing, h header, body []byte, paged bool) {
	m.reset(h, body, e.loss)
	if paged || h.flags.priority() == Background || e.onStream() {
		m.parity = 0 // nobody would notice a repair, or the stream makes it
	}
	m.queuedAt, m.paged, m.awaited = now, paged, m.awaited || paged
	m.aloneAt, m.shareBefore = e.copyAt(now, m), e.shareWait.read(now)
	if m.rank() == questionRank && m.size <= briefRun {
		m.rare, e.lastBrief = now-e.lastBrief >= airtime(m.wire(), leastParity*e.refill()), now
	}
	e.lastQueued = now
	e.enqueue(m)
}

func (e *End) enqueue(m *outgoing) {
	if !slices.Contains(e.queue, m) {
		e.queue = append(e.queue, m)
	}
}

// choose returns the message whose turn it is and now, or else when the share will allow one. It also says whether the turn is one of a starved message.
func (e *End) choose(now time.Duration) (m *outgoing, at time.Duration, starved bool) {
	e.queue = slices.DeleteFunc(e.queue, func(m *outgoing) bool {
		if m.pending() && m.dataSent() && now >= m.aloneAt && !e.affordsParity(now, m) {
			m.next = m.shards() + m.parity
		}
		return !m.pending()
	})
	if len(e.queue) == 0 || e.windowIsFull() {
		return nil, Never, false
	}
	// While the first message waits for room in the share, the others wait too. Only an Exempt one needs no room.
	var first *outgoing
	aloneAt := Never
	for _, other := range e.queue {
		if other.dataSent() && now < other.aloneAt {
			aloneAt = min(aloneAt, other.aloneAt)
		} else if first == nil || compare(other, first) < 0 {
			first = other
		}
	}
	if first == nil {
		return nil, aloneAt, false
	}
	firstAt := e.roomAt(now, first, e.quotaAhead(first))
	oldest, oldestAt := e.starved(now)
	switch {
	case firstAt <= now && first.isSingle() && e.singleBytes < briefRun && now < e.way.pacer.readyAt(maxWire, e.pace()):
		return first, now, false // a starved message's long packet may wait long for the pacer, which a branch's connections share
	case oldestAt <= now && (oldest != first || firstAt > now):
		return oldest, now, true
	case firstAt <= now:
		return first, now, false
	}
	for _, other := range e.queue {
		if other.flags.priority() == Exempt && (m == nil || compare(other, m) < 0) {
			m = other
		}
	}
	if m != nil {
		return m, now, false
	}
	return nil, min(firstAt, oldestAt, aloneAt), false
}

// quotaAhead returns the quota of the message that is first. The end of a long question may be ahead
// of a shorter one, and then has that one's quota, or it would hold it up.
func (e *End) quotaAhead(first *outgoing) quota {
	shortest := first
	for _, m := range e.queue {
		if m.rank() == questionRank && !m.dataSent() && m.size < shortest.size {
			shortest = m
		}
	}
	return shortest.quota()
}

// dataWaits reports whether the queue has more than parity.
func (e *End) dataWaits() bool {
	return slices.ContainsFunc(e.queue, func(m *outgoing) bool { return !m.dataSent() })
}

// questionWaits reports whether someone waits for any of that.
func (e *End) questionWaits() bool {
	return slices.ContainsFunc(e.queue, func(m *outgoing) bool { return m.rank() <= pageRank && !m.dataSent() })
}

// quotaAt returns when a quota has room.
func (e *End) quotaAt(now time.Duration, q quota) time.Duration {
	_, at := e.room(now, q)
	return at
}

// roomAt returns when a quota has room for a message's next packet, or that may go without any.
func (e *End) roomAt(now time.Duration, m *outgoing, q quota) time.Duration {
	at := e.quotaAt(now, q)
	if at <= now && q == m.quota() && m.shards()-m.next > trainPackets && now-m.servedAt > e.trainGap() {
		return min(e.quotaAt(now, quota{q.limit - trainPart, q.keep}), m.stillSince()+starvedAfter)
	}
	if e.probes > slowProbes {
		return at // the other end may have died, and the leastParts of a crash loop's connections would add up
	}
	return min(at, e.lastPiece+airtime(m.wire(), leastPart*e.refill()))
}

// starved returns a message that has waited for long, and when it may pass all others for one packet. Without that, shorter
// or more urgent ones could hold it up for ever. The oldest question may send as much as those that have passed it,
// and has their quota for that, so it gets up to half of the link. All other messages together get leastPart of the share.
func (e *End) starved(now time.Duration) (*outgoing, time.Duration) {
	var question, other *outgoing
	for _, m := range e.queue {
		switch {
		case m.dataSent() || m.rank() == exemptRank:
		case m.rank() == questionRank:
			if question == nil || m.queuedAt < question.queuedAt {
				question = m
			}
		case other == nil || m.stillSince() < other.stillSince():
			other = m
		}
	}
	questionAt, otherAt := Never, Never
	if question != nil && e.passed >= question.wire() {
		questionAt = e.starvedAt(now, question, question.queuedAt+starvedAfter, e.passedQuota)
	}
	if other != nil {
		due := max(other.stillSince()+starvedAfter, e.lastStarved+airtime(other.wire(), leastPart*e.refill()))
		q := quotas[briefQuota]
		if question != nil && e.passed < question.wire() {
			q = question.quota() // it is that question which has the link, so the reserve is not needed
		}
		otherAt = e.starvedAt(now, other, due, q)
	}
	if otherAt <= max(questionAt, now) {
		return other, otherAt
	}
	return question, questionAt
}

// starvedAt returns when a starved message is due, and a quota has room for it.
func (e *End) starvedAt(now time.Duration, m *outgoing, due time.Duration, q quota) time.Duration {
	if due > now {
		return due
	}
	return e.roomAt(now, m, q)
}

// passes reports whether another is an older question that waits.
func (m *outgoing) passes(other *outgoing) bool {
	return other.queuedAt <= m.queuedAt && other != m && other.rank() == questionRank && !other.dataSent()
}

// compare orders messages by rank, and then by turn.
func compare(a, b *outgoing) int {
	return cmp.Or(cmp.Compare(a.rank(), b.rank()), cmp.Compare(a.turn(), b.turn()))
}

// turn returns a message's place among those of its rank, lowest first.
func (m *outgoing) turn() int64 {
	switch rank := m.rank(); {
	case rank == exemptRank:
		return int64(m.stillSince()) // a packet for each call in turn, since nothing limits how much they ask for
	case m.paged:
		return -int64(bit(len(m.repairs) > 0)) // pages go in order, after repairs
	case rank == backgroundRank:
		return int64(longAgo + max(m.queuedAt, m.leftAt)) // a packet each in turn, since there may never be room for all
	case m.dataSent():
		return int64(parityTurn * m.shard)
	}
	return int64(m.left())
}

// windowIsFull reports whether so much is in flight that the link must have slowed or stopped.
func (e *End) windowIsFull() bool {
	return e.waitingSince != Never && (float64(e.path.inFlight) > e.window(e.pace()) || e.onStream() && e.config.Stream.Backlogged())
}

// window returns how many bytes may be in flight at some pace.
func (e *End) window(pace float64) float64 {
	return 1.25*pace*(e.path.rtt()+ackDelay).Seconds() + 4*maxWire
}

// sendPieces sends a message's next piece, and those of the small messages that may ride with it.
func (e *End) sendPieces(now time.Duration, m *outgoing, starved bool) {
	s, wire := sentPacket{bulk: m.shards() > 1, pieces: e.cargo[len(e.cargo):]}, m.wire()
	if cap(s.pieces) < 2 {
		s.pieces = make(cargo, 0, 32)
	}
	e.load(now, &s, m, wire, starved)
	for _, rider := range e.queue {
		if m.flags.priority() == Exempt || rider == m || !rider.pending() || !rider.mayRide() {
			continue
		}
		more := rider.size + riderOverhead
		fits := wire+more <= maxShard+usualOverhead-riderOverhead && now >= e.way.pacer.readyAt(wire+more, e.pace())
		if fits && now >= e.quotaAt(now, rider.quota()) && (!rider.dataSent() || e.affordsParity(now, rider)) {
			e.load(now, &s, rider, more, false)
			wire += more
		}
	}
	e.lastPiece, e.cargo = now, s.pieces
	e.transmit(now, s, &e.cargo)
}

// load adds a message's next piece to a packet, in which it takes so many wire bytes.
func (e *End) load(now time.Duration, s *sentPacket, m *outgoing, wire int, starved bool) {
	if !m.dataSent() {
		m.delay.share = e.shareWait.read(now) - m.shareBefore
	}
	// The copies of a short message need no acknowledgement of their own.
	s.awaited = s.awaited || m.awaited && (m.shards() > 1 || !m.dataSent())
	// A call's silence counts from leftAt. Repairs to an end that does not answer must not keep putting that off.
	if !m.dataSent() && (e.probes == 0 || len(m.repairs) == 0) {
		m.leftAt = now
	}
	switch {
	case starved && m.rank() == questionRank:
		e.passed -= wire
	case starved:
		e.lastStarved = now
	case m.rank() == questionRank && slices.ContainsFunc(e.queue, m.passes):
		e.passed, e.passedQuota = min(e.passed+wire, 2*maxWire), m.quota()
	case m.rank() == questionRank && !m.dataSent():
		e.passed = 0 // the oldest question has had a turn of its own
	}
	m.servedAt, e.singleBytes = now, (e.singleBytes+wire)*bit(m.isSingle())
	if m.flags.priority() == Exempt {
		for _, other := range e.queue {
			if other.call == m.call {
				other.servedAt = now
			}
		}
	}
	s.pieces = append(s.pieces, sentPiece{m, m.take()})
}
