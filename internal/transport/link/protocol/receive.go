package protocol

import (
	"cmp"
	"math/bits"
	"slices"
	"time"
)

// This file is what an End does with a packet that arrives. Its acknowledgement settles the packets in
// flight, as arrived or lost, and its frame goes to the Caller or the Server.

// severalLosses within one acknowledgement are more than chance.
const severalLosses = 3

// Receive takes a packet from the other end, and reports whether it is new. It does not keep the body.
func (e *End) Receive(now time.Duration, p Packet) bool {
	e.prefetchOpen()
	expected := e.received.newest + 1
	switch {
	case e.err != nil:
		return false
	case p.Type == Untracked && p.Number > e.untrackedReceived:
		e.untrackedReceived, e.untrackedSeen = p.Number, e.untrackedSeen<<(p.Number-e.untrackedReceived)|1
	case p.Type == Untracked:
		e.receiveLate(now, p)
		return false
	case !e.received.add(p.Number):
		return false
	case p.Number >= expected:
		e.arrivedAt, e.receivedAt = max(now-p.Waited, e.arrivedAt), now
		e.noteLosses(now, e.received, p.Number > expected)
	}
	r, wire := reader{rest: p.Body}, e.wire(p)
	e.lastHeard, e.receivedBytes = now, e.receivedBytes+int64(wire)
	e.past.add(now, 0, wire)
	if p.Halved {
		e.peerHalvesUntil = now + troubleLasts
	}
	a := r.ack()
	f, err := decode(r.rest)
	if a.newest > e.tracked {
		err = errMalformed
	}
	err = cmp.Or(r.err, err)
	delay := time.Duration(0)
	if err == nil {
		e.peerSlowed = a.slowed
		e.acknowledged(now, now-p.Waited, a, wire)
		if e.overtaken(p, f) {
			f = nil
		}
		delay, err = e.take(now, f, wire)
	}
	switch {
	case err != nil:
		e.Close(now, CodeMalformed, err.Error())
	case e.received.newest-e.acked >= ackEvery || p.Type != Untracked && p.Number > expected:
		e.ackAt = now
	case p.Type == Awaited:
		e.ackAt = min(e.ackAt, now+delay)
	}
	return true
}

// IsNewest reports whether a packet is later than all of its series that have been received.
func (e *End) IsNewest(p Packet) bool {
	if p.Type == Untracked {
		return p.Number > e.untrackedReceived
	}
	return p.Number > e.received.newest
}

// receiveLate takes a challenge from an untracked packet that a later one has overtaken, as all that come by a stranger's shorter way do.
func (e *End) receiveLate(now time.Duration, p Packet) {
	if own := uint64(1) << (e.untrackedReceived - p.Number); own&^e.untrackedSeen != 0 {
		e.untrackedSeen |= own
		if challenge, ok := p.frame().(Challenge); ok {
			_ = e.role.receive(now, challenge, e.wire(p)) // it cannot fail
		}
	}
}

// frame returns a packet's frame, or nil.
func (p Packet) frame() frame {
	r := reader{rest: p.Body}
	r.ack()
	f, _ := decode(r.rest)
	return f
}

// Response returns the challenge that a packet answers, if any.
func (p Packet) Response() (Challenge, bool) {
	r, ok := p.frame().(response)
	return Challenge(r), ok
}

// overtaken reports whether a frame says how things stood before one that has already been taken.
func (e *End) overtaken(p Packet, f frame) bool {
	switch f.(type) {
	case beat, report:
		if p.Type != Untracked {
			e.newestState = max(e.newestState, p.Number)
			return p.Number < e.newestState
		}
	}
	return false
}

// take handles a frame, and returns how long its acknowledgement may wait.
func (e *End) take(now time.Duration, f frame, wire int) (time.Duration, error) {
	switch f := f.(type) {
	case Closed:
		e.Stop(f)
	case padding:
		if f > 1 {
			e.noteBulk(now)
		}
	case piece:
		return ackDelay, e.takePiece(now, f, wire)
	case bundle:
		// The first piece pays for the packet. Any of them may end the connection, through its Deliver.
		for i := 0; i < len(f) && e.err == nil; i++ {
			if err := e.takePiece(now, f[i], wire*bit(i == 0)); err != nil {
				return 0, err
			}
		}
		return ackDelay, nil
	}
	return 0, e.role.receive(now, f, wire)
}

func (e *End) takePiece(now time.Duration, p piece, wire int) error {
	if p.size > len(p.data) {
		e.noteBulk(now)
	}
	return e.role.gather(now, p, wire)
}

// noteBulk notes that part of a long transfer has come. The answers to our probes may be queued behind the rest of it, so their count starts again.
func (e *End) noteBulk(now time.Duration) { e.lastBulk, e.probes = now, min(e.probes, 1) }

// noteLosses sets manyLostAt if an acknowledgement, ours or theirs, shows a new loss that is one of several.
func (e *End) noteLosses(now time.Duration, a ack, lost bool) {
	if lost && bits.OnesCount64(a.missing) >= severalLosses {
		e.manyLostAt = now
	}
}

// acknowledged takes an acknowledgement that arrived at some time, in a packet of so many wire bytes.
func (e *End) acknowledged(now, arrived time.Duration, a ack, wire int) {
	p := &e.path
	e.creditOvertaken(a)
	if len(p.flight) > 0 && a.newest >= p.flight[0].number {
		settled := p.flight[:a.newest-p.flight[0].number+1]
		newest := &settled[len(settled)-1]
		lengths := airtime(newest.wire, e.way.rate) + airtime(wire, e.peerRate)
		traffic := newest.held + airtime(int(newest.ahead+e.receivedBytes), min(e.way.rate, e.peerRate, delayRate))
		p.timeTrip(now, max(arrived-newest.at-a.delay, 0), lengths, traffic, e.streamPatience())
		e.settle(now, a, settled)
		p.forget(len(settled))
		e.lastAnswered, e.waitingSince, e.probes = now, Never, 0
		if i := slices.IndexFunc(p.flight, func(s sentPacket) bool { return s.awaited }); i >= 0 {
			e.waitingSince = p.flight[i].at
		}
		if e.way.tester == e && e.test.settled >= max(e.test.size, e.test.sent) {
			e.endTest(now)
		}
	}
	p.closeFates(now, a)
	// A long delay means that nothing new has reached the other end. The packets that should have by now are lost.
	// If such packets have lately come after all, a host or the network is stalling, and their repairs would only use up the share.
	if a.delay < ackDelay+airtime(2*maxWire, e.way.rate) || e.onStream() || now-e.misledAt < ShareWindow {
		return
	}
	for i := 0; i < len(p.flight) && arrived-p.flight[i].at > p.latestRTT+jitter+airtime(maxWire, e.way.rate); i++ {
		e.lose(&p.flight[i])
		p.flight[i].presumedLost = true
	}
}

// settle takes the packets that an acknowledgement shows to have arrived or to be missing.
// It repairs the missing ones at once, though they may yet come (fate.go), and takes a sample of the link's rate.
func (e *End) settle(now time.Duration, a ack, settled []sentPacket) {
	pace := settled[len(settled)-1].pace
	// There are two samples. In timed, the receiver's clock says how long the packets took, which shows the rate only if
	// they left without a pause. In offered, they took as long as they took to send, so only a loss can lower the rate.
	timed := sample{took: time.Duration(a.arrived-e.path.lastArrival) * timeUnit}
	var offered sample
	follow, tooLong := true, e.weighLengths(now, a, settled)
	for i := range settled {
		s := &settled[i]
		arrived := a.has(s.number)
		e.path.inFlight -= s.wire
		e.path.learn(now, fate{
			number: s.number, wire: s.wire, at: s.at, arrived: arrived, bulk: s.bulk, tested: s.tested,
			tooFast: s.tested || s.pace > e.pace() || e.lag.strikes >= 1 || tooLong,
		})
		delivered := bit(arrived) * s.wire
		timed, follow = timed.plus(sample{delivered, 0, s.idle}), follow && s.follows && s.pace == pace
		if s.bulk && s.pace == pace {
			offered = offered.plus(sample{delivered, airtime(s.wire, pace), 0})
		}
		if s.tested {
			e.test.settle(s, a)
		}
		if arrived && s.presumedLost {
			e.misledAt = now
		}
		e.noteLosses(now, a, !arrived)
		if !arrived {
			e.lose(s)
		} else if s.bulk || len(s.pieces) > 0 {
			e.lastDelivered = now
		}
		for _, p := range s.pieces {
			p.message.arrived = true
			if arrived && p.message.shards() == 1 {
				p.message.stopped = true
			}
		}
	}
	e.path.lastArrival = a.arrived
	switch newest := &settled[len(settled)-1]; {
	case newest.tested && e.test.long && newest.wire < testPadding:
		// A policer passes a small packet while it saves up for a long one, which would then seem to have taken no time.
	case newest.tested:
		e.test.time(newest.at, a.arrived, now-a.delay)
	case tooLong:
		// The path has narrowed, which says nothing about its rate.
	case newest.at <= e.way.fellAt && pace > e.pace():
		e.observeAfterFall(now, timed)
	case pace != e.pace(), e.way.tester != nil:
		// The packets left at another rate, or shared the link with a test.
	case follow && offered.took > 0, e.path.delay > longDelay && timed.idle < e.path.delay && (e.path.delayed || !e.onStream()):
		// Behind a long queue even small packets keep the link busy.
		e.observe(now, timed)
	case offered.took > 0 && e.lag.strikes >= 2 && offered.shortfall(pace) < 0 && e.path.latestRTT > e.path.usual.get()+jitter:
		// That packets which queued have all arrived does not show that the link kept up with them.
	case offered.took > 0:
		e.observe(now, offered)
	}
}

// lose sends again what a lost packet carried, if that is still needed.
func (e *End) lose(s *sentPacket) {
	for _, p := range s.pieces {
		if m := p.message; m.lose(p.index) {
			m.awaited, m.aloneAt, e.Repairs = true, longAgo, e.Repairs+1
			m.parity += bit(m.shards() == 1 && m.parity > 0) // losses come together, so the repair has a copy too
			e.enqueue(m)
		}
	}
	if s.lost != nil {
		s.lost()
	}
	clear(s.pieces)
	s.pieces, s.lost = nil, nil
}
