package protocol

import (
	"cmp"
	"slices"
	"time"
)

// This file decides which of an End's messages sends the next packet.

// A message is starved once it has sent nothing for starvedAfter.
const starvedAfter, briefRun = 3 * time.Second, 4 * maxWire

// A packet's headers cost as much as a small message, so a message of up to longestRider rides in another's packet if it can.
const longestRider = 400

// Packets that the share spaces out cannot show that the link has slowed. So a message that has over trainPackets
// left, and has had to pause, goes on only when there is room for a train of trainPart of the allowance.
const trainPackets, trainPart = 4, 0.025

func (e *End) trainGap() time.Duration { return airtime(2*maxWire, e.pace()) + timerGrain }

// send makes m a new message, and queues it.
func (e *End) send(now time.Duration, m *outgoing, h header, body []byte, paged bool) {
	*m = *newOutgoing(h, body, e.loss)
	if paged || h.flags.priority() == Background || e.onStream() {
		m.parity = 0 // nobody would notice a repair, or the stream makes it
	}
	m.queuedAt, m.paged, m.awaited = now, paged, m.awaited || paged
	m.aloneAt = e.copyAt(now, m)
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
		} else if first == nil || e.compare(other, first) < 0 {
			first = other
		}
	}
	if first == nil {
		return nil, aloneAt, false
	}
	firstAt := e.roomAt(now, first, first.quota())
	oldest, oldestAt := e.starved(now, first)
	switch {
	case oldestAt <= now && (oldest != first || firstAt > now):
		return oldest, now, true
	case firstAt <= now:
		return first, now, false
	}
	for _, other := range e.queue {
		if other.flags.priority() == Exempt && (m == nil || e.compare(other, m) < 0) {
			m = other
		}
	}
	if m != nil {
		return m, now, false
	}
	return nil, min(firstAt, oldestAt, aloneAt), false
}

// dataWaits reports whether the queue has more than parity.
func (e *End) dataWaits() bool {
	return slices.ContainsFunc(e.queue, func(m *outgoing) bool { return !m.dataSent() })
}

// quotaAt returns when a quota has room.
func (e *End) quotaAt(now time.Duration, kind int) time.Duration {
	q := quotas[kind]
	if kind != briefQuota {
		_, at := e.account.room(now, q)
		return at
	}
	_, sparing := e.account.room(now, quota{q.limit - min(e.part*dialReserve/e.allowance(e.way.rate), q.keep), q.keep})
	if sparing == now {
		return now
	}
	_, slowly := e.account.room(now, quota{q.limit, quotas[ordinaryQuota].keep})
	return min(slowly, sparing)
}

// roomAt returns when a quota has room for a message's next packet, or that may go without any.
func (e *End) roomAt(now time.Duration, m *outgoing, kind int) time.Duration {
	at := e.quotaAt(now, kind)
	if at <= now && kind != briefQuota && m.shards()-m.next > trainPackets && now-m.servedAt > e.trainGap() {
		q := quotas[kind]
		_, at = e.account.room(now, quota{q.limit - trainPart, q.keep})
		return min(at, m.stillSince()+starvedAfter)
	}
	if e.probes > slowProbes {
		return at // the other end may have died, and the leastParts of a crash loop's connections would add up
	}
	return min(at, e.lastPiece+airtime(m.wire(), leastPart*e.refill()))
}

// starved returns the message that has stood still for longest, and when it may pass all others for one packet.
// Such packets take at most leastPart of the share, and without them more urgent messages could hold one up for ever.
// They pass a brief message, or use its reserve, only after briefRun bytes of nothing else.
func (e *End) starved(now time.Duration, first *outgoing) (oldest *outgoing, at time.Duration) {
	for _, m := range e.queue {
		if !m.dataSent() && m.flags.priority() != Exempt && (oldest == nil || m.stillSince() < oldest.stillSince()) {
			oldest = m
		}
	}
	if oldest == nil || first.quota() == briefQuota && e.briefBytes < briefRun {
		return nil, Never
	}
	at = max(oldest.stillSince()+starvedAfter, e.lastStarved+airtime(oldest.wire(), leastPart*e.refill()))
	switch {
	case at > now:
		return oldest, at
	case e.briefBytes < briefRun:
		return oldest, e.roomAt(now, oldest, ordinaryQuota)
	}
	return oldest, e.roomAt(now, oldest, briefQuota)
}

// compare orders messages by quota, and then by turn.
func (e *End) compare(a, b *outgoing) int {
	return cmp.Or(cmp.Compare(a.quota(), b.quota()), cmp.Compare(a.flags.priority(), b.flags.priority()), cmp.Compare(e.turn(a), e.turn(b)))
}

// turn returns a message's place in the queue, earliest first. For most, that is when the message would be through if it
// had the share to itself. So a short message passes a long one that came a little earlier, but cannot starve it.
func (e *End) turn(m *outgoing) time.Duration {
	switch {
	case m.flags.priority() == Exempt:
		return m.stillSince() // a packet for each call in turn, since nothing limits how much they ask for
	case m.paged:
		return -time.Duration(bit(len(m.repairs) > 0)) // pages go in order, after repairs
	case m.dataSent():
		return m.leftAt + airtime(maxShard+1, e.refill()) // only parity is left, which a single packet may pass
	case m.quota() == backgroundQuota:
		return longAgo + max(m.queuedAt, m.leftAt) // a packet each in turn, since there may never be room for all
	case m.shards() == 1:
		return longAgo + m.queuedAt // a single packet passes all longer messages
	}
	return m.queuedAt + airtime(m.size, usualPart*e.refill())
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
	if m.dataSent() {
		e.spendOnParity(now, wire)
	}
	// The copies of a short message need no acknowledgement of their own.
	s.awaited = s.awaited || m.awaited && (m.shards() > 1 || !m.dataSent())
	// A call's silence counts from leftAt. Repairs to an end that does not answer must not keep putting that off.
	if !m.dataSent() && (e.probes == 0 || len(m.repairs) == 0) {
		m.leftAt = now
	}
	switch {
	case starved:
		e.lastStarved, e.briefBytes = now, 0
	case m.quota() == briefQuota:
		e.briefBytes += wire
	case m.flags.priority() != Exempt:
		e.briefBytes = 0
	}
	m.servedAt = now
	if m.flags.priority() == Exempt {
		for _, other := range e.queue {
			if other.call == m.call {
				other.servedAt = now
			}
		}
	}
	s.pieces = append(s.pieces, sentPiece{m, m.take()})
}
