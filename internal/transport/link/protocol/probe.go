package protocol

import (
	"slices"
	"time"
)

// An end whose acknowledgement is overdue sends probes: small packets that ask for one. Silence is
// a count of probes and not of seconds, so an end that has itself been paused blames no one when it wakes.
const (
	// The first few go slowly, in case the other host is only busy.
	slowProbes, slowProbeEvery = 2, 200 * time.Millisecond
	// The rest go fast if the end may hurry. There are so many that no burst of loss passes for silence.
	allProbes, fastProbeEvery = 26, 40 * time.Millisecond
	unhurriedProbeEvery       = 500 * time.Millisecond
	// Fast probes take one part in probePart of the slower way. All of them then outlast a queue of 15 KB.
	probePart = 8

	// An escort goes with every so many bytes, which take 0.7 s at 32 Kb/s.
	escortEvery = 2700
	// After a long test's burst one goes only so often. A slow link drops most of those bytes, but
	// would let all the escorts in, and have no room left to show its rate.
	testEscortEvery = 100 * time.Millisecond

	// signalPart is how much of the share any other repeated signal may take.
	signalPart = 0.11
)

// probeAt returns when the next probe is due.
// No acknowledgement is overdue while it may be waiting in this end's own host.
func (e *End) probeAt(now time.Duration) time.Duration {
	at := e.usualProbeAt()
	switch {
	case e.probes > 0:
		return max(at, e.probeLeaves)
	case now >= at:
		return at + 2*e.backlog()
	}
	return at
}

// backlog returns how long packets wait in this end's own host. That time is no evidence against the other end.
func (e *End) backlog() time.Duration {
	if e.config.Backlog == nil {
		return 0
	}
	return e.config.Backlog()
}

func (e *End) usualProbeAt() time.Duration {
	switch {
	case e.waitingSince == Never:
		return Never
	case e.probes == 0:
		// A long latest round trip may mean a queue, or a pause that is over. So it adds at most a second.
		rtt := min(max(e.path.rtt(), e.path.latestRTT), e.path.rtt()+time.Second)
		return max(e.waitingSince+rtt, e.lastAnswered, e.lastBulk) + ackDelay + jitter + airtime(maxWire, e.way.rate) + airtime(maxWire, e.peerRate)
	case e.probes <= slowProbes:
		return e.lastProbe + max(slowProbeEvery, e.signalEvery()/2)
	case e.role.mayHurry() && e.probes < allProbes:
		return e.lastProbe + max(fastProbeEvery, airtime(probePart*smallWire, min(e.way.rate, e.peerRate)))
	}
	return e.lastProbe + max(unhurriedProbeEvery, e.signalEvery())
}

// signTakes returns how long after a packet the other end has had time to answer it twice.
func (e *End) signTakes() time.Duration {
	return max(e.path.rtt(), e.path.latestRTT) + 2*ackDelay + jitter + airtime(maxWire, e.way.rate) + airtime(maxWire, e.peerRate) + e.streamStall()
}

// unanswered counts the packets whose answer is overdue, from the oldest that is owed one.
func (e *End) unanswered(now time.Duration) (count int) {
	due := now - e.signTakes()
	for i := 0; i < len(e.path.flight) && e.path.flight[i].at <= due; i++ {
		count += bit(e.path.flight[i].at >= e.waitingSince)
	}
	return count
}

// probe asks for an acknowledgement, which will show what was lost. The first probe
// repeats the newest packet of pieces in flight, which saves a round trip if only that was.
func (e *End) probe(now time.Duration) {
	var f frame = padding(1)
	for i := 0; i < len(e.path.flight) && e.probes == 0 && !e.onStream(); i++ {
		if slices.ContainsFunc(e.path.flight[i].pieces, func(p sentPiece) bool { return !p.message.stopped }) {
			f = &e.path.flight[i].pieces
		}
	}
	if again, ok := f.(*cargo); ok {
		for _, p := range *again {
			p.message.delay.repaired = p.message.next >= p.message.shards()
		}
	}
	e.probes, e.lastProbe = e.probes+1, now
	e.probeLeaves = now + e.backlog()
	e.transmit(now, sentPacket{awaited: true}, f)
}

// seemsToQueue reports whether there are signs that the way is slower than the rate at which this end sends.
func (e *End) seemsToQueue() bool {
	tester := e.way.tester
	return tester != nil && tester.test.lag.strikes >= 1 || e.lag.strikes >= 1 || e.path.delay > longDelay
}

// escort sends a word to the branch's other coordinators, whose answers will wait behind bytes that they
// do not see. One that has gone quiet gets none, since its way down may be cut. The sender is nil for a handshake.
func (s *Site) escort(now time.Duration, wire int, sender *Server) (sent int) {
	s.unescorted += wire
	if s.unescorted < escortEvery {
		return 0
	}
	s.unescorted = 0
	for _, other := range s.servers {
		if other != sender && now-other.lastHeard < LonelyAfter {
			p := other.build(now, nil, Untracked, padding(2))
			other.config.Send(p)
			sent += len(p.Body) + SealBytes + other.config.HeaderBytes
		}
	}
	return sent
}

// escortWeight returns how many bytes the next packet counts for, towards an escort.
func (t *test) escortWeight() int {
	if !t.long || t.sent < t.burst || t.sent >= t.size {
		return maxWire
	}
	return int(escortEvery * airtime(maxWire, t.pace) / testEscortEvery)
}

func (s *Server) escort(now time.Duration, wire int) int {
	sent := s.site.escort(now, wire, s)
	if sent > 0 && s.test.nextAt() == Never {
		s.way.pacer.spend(now, sent, s.pace())
	}
	return sent
}

func (*Caller) escort(time.Duration, int) int { return 0 }

// signalEvery returns how often the share lets a signal be repeated.
func (e *End) signalEvery() time.Duration {
	return airtime(smallWire, signalPart*e.share*e.due*min(e.way.rate, e.peerRate))
}

// statusEvery returns how often a branch says that it is busy with some call.
func (e *End) statusEvery() time.Duration { return max(e.path.rtt()/2, 2*ackDelay, e.signalEvery()) }
