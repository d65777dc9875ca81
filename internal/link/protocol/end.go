package protocol

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"sync"
	"time"
)

const (
	// An end that is owed an acknowledgement sends probes: slowProbes in case a host is only busy, and then,
	// if it may hurry, so many more that no burst of loss passes for silence. It counts probes and not
	// seconds, so an end that has itself been paused blames no one on waking.
	slowProbes, slowProbeEvery = 2, 200 * time.Millisecond
	allProbes, fastProbeEvery  = 26, 40 * time.Millisecond
	unhurriedProbeEvery        = 500 * time.Millisecond

	// signalPart is how much of the share a repeated signal may take.
	signalPart = 0.11
	// severalLosses within an acknowledgement's window are more than chance.
	severalLosses = 3
	closeCopies   = 2
)

var errIdle = errors.New("the other end has not answered for " + IdleTimeout.String())

// Config sets up either end.
type Config struct {
	// RTT is the round trip as far as the handshake has shown it.
	RTT time.Duration
	// HeaderBytes is IPv4Bytes or IPv6Bytes.
	HeaderBytes int
	// Send puts a packet on the link. It must not keep the body.
	Send func(Packet)
}

// A role is a Caller's or a Server's part in calls.
type role interface {
	// receive handles a frame that came in a packet of so many wire bytes. An error ends the connection.
	receive(now time.Duration, f frame, wire int) error
	// tick brings the role up to date, and returns when its next signal is due.
	tick(now time.Duration) time.Duration
	// signal returns the frame that is due, and what to do if it is lost. A frame with nothing to do then is not awaited.
	signal(now time.Duration) (f frame, lost func())
	// mayHurry reports whether probes may go fast.
	mayHurry() bool
	// stop runs once, when the connection has ended.
	stop()
}

// An End is what a Caller and a Server have in common. After any method that is given the time, its owner calls Advance.
type End struct {
	config Config
	role   role
	err    error

	// share is the part of the link that so many coordinators divide evenly. The way from the other end has peerRate.
	share        float64
	coordinators int
	peerRate     float64
	// senders pace themselves by this way of the link without knowing of each other.
	senders   int
	congested bool // the coordinator's own port is in trouble

	path    path
	way     *way
	lag     lag
	test    test
	account account
	queue   []*outgoing
	// The last tracked packet takes the link until trackedUntil.
	trackedUntil time.Duration
	// Parity that the share could hardly spare is paid for until parityUntil.
	parityUntil time.Duration

	// tracked and untracked are the numbers last sent.
	tracked, untracked uint32
	received           ack
	receivedAt         time.Duration // of received.newest
	untrackedReceived  uint32
	receivedBytes      int64
	// Packet acked was the last to be acknowledged, and the next acknowledgement is due at ackAt.
	acked uint32
	ackAt time.Duration

	// lastSent is of an awaited packet. lastDelivered is when a piece was last known to have arrived.
	lastSent, lastPiece, lastHeard, lastAnswered, lastDelivered time.Duration
	// lastBulk is when part of a long transfer last came, behind which an answer may be queued. manyLostAt is when several packets were last missed, either way.
	lastBulk, manyLostAt time.Duration
	// waitingSince is when the oldest packet that is owed an acknowledgement left, or Never.
	waitingSince, lastProbe time.Duration
	probes                  int // since the last answer

	// Repairs counts the pieces that were sent again. The owner may clear it.
	Repairs int
}

func (e *End) init(now time.Duration, config Config, r role, w *way, share float64) {
	*e = End{
		config: config, role: r, share: share, coordinators: 1, senders: 1, peerRate: w.rate, path: newPath(config.RTT), way: w, account: newAccount(now),
		receivedAt: now, ackAt: Never, lastSent: now, lastPiece: now, lastHeard: now, lastAnswered: now, lastDelivered: longAgo, lastBulk: longAgo, manyLostAt: longAgo, waitingSince: Never,
	}
	w.ends = append(w.ends, e)
}

// budget returns the bytes that this connection may take in a window, of a way that has some
// rate. A packet may go as long as there is any room, so the last ones must be allowed for.
func (e *End) budget(rate float64) float64 {
	return max(e.part()*rate*ShareWindow.Seconds()-2*maxWire, maxWire)
}

func (e *End) spend(now time.Duration, wire int) {
	e.account.at(now).spent += float64(wire) / e.budget(e.way.rate)
}

// credit returns how many bytes a tier may send at once.
func (e *End) credit(now time.Duration, tier int) float64 {
	room, _ := e.account.room(now, tiers[tier])
	return room * e.budget(e.way.rate)
}

// part returns this connection's part of the link.
func (e *End) part() float64 { return e.share / float64(e.coordinators) }

// Err says why the connection ended, or returns nil.
func (e *End) Err() error { return e.err }

// LastHeard returns when the other end last sent anything.
func (e *End) LastHeard() time.Duration { return e.lastHeard }

// Silent reports whether all probes have gone unanswered.
func (e *End) Silent() bool { return e.probes >= allProbes }

// Packets returns how many packets the busier way has carried.
func (e *End) Packets() uint32 {
	return max(e.tracked+e.untracked, e.received.newest+e.untrackedReceived)
}

// Close ends the connection, and tells the other end why.
func (e *End) Close(now time.Duration, code int, reason string) {
	f := Closed{Code: code, Reason: reason}
	for i := 0; i < closeCopies && e.err == nil; i++ {
		e.write(now, Untracked, f)
	}
	e.Stop(f)
}

// Stop ends the connection without a word.
func (e *End) Stop(why error) {
	if e.err == nil {
		e.err = why
		e.way.ends = slices.DeleteFunc(e.way.ends, func(other *End) bool { return other == e })
		if e.way.tester == e {
			e.way.tester = nil
		}
		e.role.stop()
	}
}

// Receive takes a packet from the other end, and reports whether it is new. It does not keep the body.
func (e *End) Receive(now time.Duration, p Packet) bool {
	expected := e.received.newest + 1
	switch {
	case e.err != nil:
		return false
	case p.Type == Untracked && p.Number > e.untrackedReceived:
		e.untrackedReceived = p.Number
	case p.Type == Untracked || !e.received.add(p.Number):
		return false
	case p.Number >= expected:
		e.receivedAt = now
		e.noteLosses(now, e.received, p.Number > expected)
	}
	r, wire := reader{rest: p.Body}, len(p.Body)+SealBytes+e.config.HeaderBytes
	e.lastHeard, e.receivedBytes = now, e.receivedBytes+int64(wire)
	a := r.ack()
	f, err := decode(r.rest)
	if a.newest > e.tracked {
		err = errMalformed
	}
	err = cmp.Or(r.err, err)
	delay := time.Duration(0)
	if err == nil {
		e.acknowledged(now, a, wire)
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

// take handles a frame, and returns how long its acknowledgement may wait.
func (e *End) take(now time.Duration, f frame, wire int) (time.Duration, error) {
	switch f := f.(type) {
	case Closed:
		e.Stop(f)
	case padding:
		if f > 1 {
			e.lastBulk = now
			return ackDelay, nil
		}
	case piece:
		if f.size > len(f.data) {
			e.lastBulk = now
		}
		return ackDelay, e.role.receive(now, f, wire)
	}
	return 0, e.role.receive(now, f, wire)
}

// noteLosses takes an acknowledgement, ours or theirs, and whether it shows a new loss.
func (e *End) noteLosses(now time.Duration, a ack, lost bool) {
	if lost && bits.OnesCount64(a.missing) >= severalLosses {
		e.manyLostAt = now
	}
}

// acknowledged takes an acknowledgement that came in a packet of so many wire bytes.
func (e *End) acknowledged(now time.Duration, a ack, wire int) {
	p := &e.path
	if len(p.flight) > 0 && a.newest >= p.flight[0].number {
		settled := p.flight[:a.newest-p.flight[0].number+1]
		newest := &settled[len(settled)-1]
		lengths := airtime(newest.wire, e.way.rate) + airtime(wire, e.peerRate)
		traffic := airtime(int(newest.ahead+e.receivedBytes), min(e.way.rate, e.peerRate, delayRate))
		p.timeTrip(now, max(now-newest.at-a.delay, 0), lengths, traffic)
		e.settle(now, a, settled)
		clear(settled)
		if len(settled) == len(p.flight) && cap(p.flight) <= ackEvery {
			p.flight = p.flight[:0]
		} else {
			p.flight = p.flight[len(settled):]
		}
		e.lastAnswered, e.waitingSince, e.probes = now, Never, 0
		if i := slices.IndexFunc(p.flight, func(s sentPacket) bool { return s.awaited }); i >= 0 {
			e.waitingSince = p.flight[i].at
		}
		if e.way.tester == e && e.test.left <= 0 && a.newest >= e.test.last {
			e.finishTest(now)
		}
	}
	// If nothing has reached the other end for a while, the pieces that should have are lost.
	if a.delay < ackDelay+airtime(2*maxWire, e.way.rate) {
		return
	}
	for i := 0; i < len(p.flight) && now-p.flight[i].at > p.latestRTT+jitter+airtime(maxWire, e.way.rate); i++ {
		e.lose(&p.flight[i])
	}
}

// lose has what a packet carried sent again, if that is still needed.
func (e *End) lose(s *sentPacket) {
	if m := s.message; m != nil && m.lose(s.piece) {
		m.awaited, e.Repairs = true, e.Repairs+1
		e.enqueue(m)
	} else if s.lost != nil {
		s.lost()
	}
	s.message, s.lost = nil, nil
}

// settle acts on the fates of some packets. One that another has overtaken counts as lost.
func (e *End) settle(now time.Duration, a ack, settled []sentPacket) {
	pace := settled[len(settled)-1].pace
	// If the packets left without a pause, their time on the link is known. If not, only their losses tell anything.
	timed := sample{took: time.Duration(a.arrived-e.path.lastArrival) * timeUnit}
	var offered sample
	// A test's first packets follow one of another pace.
	testBegun := e.test.arrived > 0
	follow := e.way.tester != e || testBegun
	for i := range settled {
		s := &settled[i]
		arrived := a.has(s.number)
		e.path.tally(now, s, arrived, s.pace > e.pace() || e.lag.strikes >= 1)
		delivered := bit(arrived) * s.wire
		timed, follow = timed.plus(sample{delivered, 0, s.idle}), follow && s.follows && s.pace == pace
		if s.bulk && s.pace == pace {
			offered = offered.plus(sample{delivered, airtime(s.wire, pace), 0})
		}
		if s.tested && e.way.tester == e {
			e.test.arrived += delivered
		}
		e.noteLosses(now, a, !arrived)
		if !arrived {
			e.lose(s)
		} else if s.message != nil {
			s.message.arrived, e.lastDelivered = true, now
		} else if s.bulk {
			e.lastDelivered = now
		}
	}
	e.path.lastArrival = a.arrived
	if testBegun && settled[len(settled)-1].tested {
		e.test.whole = e.test.whole.plus(timed)
	}
	switch {
	case pace != e.pace(), e.way.tester != nil && e.way.tester != e:
	case follow && offered.took > 0, e.path.delay > longDelay && timed.idle < e.path.delay:
		// Behind a long queue even small packets keep the link busy.
		e.observe(now, timed)
	case offered.took > 0:
		e.observe(now, offered)
	}
}

// send queues a message.
func (e *End) send(now time.Duration, h header, body []byte, paged bool) *outgoing {
	m := newOutgoing(h, body, e.path.loss())
	if paged || h.flags.class() == Background {
		m.parity = 0 // nobody would notice a repair
	}
	m.queuedAt, m.paged, m.awaited = now, paged, m.awaited || paged
	e.enqueue(m)
	return m
}

func (e *End) enqueue(m *outgoing) {
	if !slices.Contains(e.queue, m) {
		e.queue = append(e.queue, m)
	}
}

// Advance sends what is due, and returns when it must next be called.
func (e *End) Advance(now time.Duration) time.Duration {
	// An end that talks but acknowledges nothing would make the flight grow without end.
	idleAt := min(e.lastHeard, e.waitingSince) + IdleTimeout
	if now >= idleAt {
		e.Stop(errIdle)
	} else if e.Packets() >= MaxPackets {
		e.Close(now, CodeClosed, "the connection's keys are used up")
	}
	for e.err == nil {
		if next := e.sendOne(now); next > now {
			return min(next, idleAt)
		}
	}
	return Never
}

// sendOne sends a packet and returns now, or else returns when one may be sent.
func (e *End) sendOne(now time.Duration) time.Duration {
	signalAt, probeAt := e.role.tick(now), e.probeAt()
	testWaits := e.startTest(now)
	m, messageAt := e.choose(now)
	if testWaits && m != nil && m.tier() != briefTier {
		m, messageAt = nil, now+ackDelay
	}
	if m == nil && e.test.left > 0 && !e.windowIsFull() {
		messageAt = now
	}
	wire := maxWire
	if m != nil {
		wire = m.wire()
	}
	smallAt := e.way.pacer.readyAt(smallWire, e.pace())
	messageAt = max(messageAt, e.way.pacer.readyAt(wire, e.pace()))
	switch {
	case now >= max(probeAt, smallAt):
		e.probe(now)
	case now >= max(signalAt, smallAt):
		f, lost := e.role.signal(now)
		e.transmit(now, sentPacket{awaited: lost != nil, lost: lost}, f)
	case now >= messageAt && m != nil:
		e.sendPiece(now, m)
	case now >= messageAt:
		e.transmit(now, sentPacket{awaited: true}, padding(maxShard))
	case now >= max(e.ackAt, smallAt):
		e.spend(now, e.write(now, Untracked, nil))
	default:
		next := min(messageAt, max(min(probeAt, signalAt, e.ackAt), smallAt))
		if e.way.testAt > now {
			next = min(next, e.way.testAt)
		}
		return next
	}
	return now
}

// windowIsFull reports whether so much is in flight that the link must have slowed or stopped.
func (e *End) windowIsFull() bool {
	window := 1.25*e.pace()*(e.path.rtt()+ackDelay).Seconds() + 4*maxWire
	return e.waitingSince != Never && float64(e.path.inFlight) > window
}

// choose returns the message whose turn it is and now, or else when the share will allow one.
func (e *End) choose(now time.Duration) (winner *outgoing, at time.Duration) {
	e.queue = slices.DeleteFunc(e.queue, func(m *outgoing) bool {
		if m.pending() && m.dataSent() && !e.affordsParity(now, m) {
			m.next = m.shards() + m.parity
		}
		return !m.pending()
	})
	if len(e.queue) == 0 || e.windowIsFull() {
		return nil, Never
	}
	// A later message must not take the room that the first is waiting for, but an Exempt one needs none.
	winner = slices.MinFunc(e.queue, e.compare)
	_, at = e.account.room(now, tiers[winner.tier()])
	if winner.tier() <= ordinaryTier {
		at = min(at, e.lastPiece+airtime(winner.wire(), leastPart*e.refill()))
	}
	if at <= now || e.test.left > 0 || winner.flags.class() == Exempt {
		return winner, now
	}
	if i := slices.IndexFunc(e.queue, func(m *outgoing) bool { return m.flags.class() == Exempt }); i >= 0 {
		return e.queue[i], now
	}
	return nil, at
}

// compare orders messages by tier, and then by turn.
func (e *End) compare(a, b *outgoing) int {
	return cmp.Or(cmp.Compare(a.tier(), b.tier()), cmp.Compare(a.flags.class(), b.flags.class()), cmp.Compare(e.turn(a), e.turn(b)))
}

// turn is when a message would be through if it had the share to itself. So a short
// message passes a long one, but not for ever, unless it is a single packet.
func (e *End) turn(m *outgoing) time.Duration {
	switch {
	case m.paged:
		return -time.Duration(bit(len(m.repairs) > 0)) // pages go in order, after repairs
	case m.dataSent():
		return m.leftAt + airtime(maxShard+1, e.refill()) // parity lets a message of one packet pass
	case m.shards() == 1:
		return longAgo + m.queuedAt
	}
	return m.queuedAt + airtime(m.size, usualPart*e.refill())
}

// refill returns the connection's share in bytes a second.
func (e *End) refill() float64 { return e.part() * e.way.rate }

// affordsParity reports whether the share can spare a message's parity. A repair costs a round trip, but running out costs more.
func (e *End) affordsParity(now time.Duration, m *outgoing) bool {
	return m.flags.class() == Exempt || e.credit(now, pageTier) > 0 || m.tier() == briefTier && e.parityUntil < now+parityBurst
}

func (e *End) sendPiece(now time.Duration, m *outgoing) {
	if m.dataSent() && e.credit(now, pageTier) == 0 {
		e.parityUntil = max(e.parityUntil, now) + airtime(m.wire(), parityPart*e.refill())
	}
	// The copies of a short message need no acknowledgement of their own.
	awaited := m.awaited && (m.shards() > 1 || !m.dataSent())
	if !m.dataSent() && (e.probes == 0 || len(m.repairs) == 0) {
		m.leftAt = now // but repairs to an end that cannot hear would hide its silence
	}
	p := m.take()
	e.lastPiece = now
	e.transmit(now, sentPacket{awaited: awaited, bulk: m.shards() > 1, message: m, piece: p.index}, p)
}

// probeAt returns when to probe the other end.
func (e *End) probeAt() time.Duration {
	switch {
	case e.waitingSince == Never:
		return Never
	case e.probes == 0:
		// The latest round trip allows for a queue, but may be of a pause that is over.
		rtt := min(max(e.path.rtt(), e.path.latestRTT), e.path.rtt()+time.Second)
		return max(e.waitingSince+rtt, e.lastAnswered, e.lastBulk) + ackDelay + jitter + airtime(maxWire, e.way.rate) + airtime(maxWire, e.peerRate)
	case e.probes <= slowProbes:
		return e.lastProbe + max(slowProbeEvery, e.afford()/2)
	case e.role.mayHurry() && !e.Silent():
		return e.lastProbe + max(fastProbeEvery, airtime(8*smallWire, e.way.rate))
	}
	return e.lastProbe + max(unhurriedProbeEvery, e.afford())
}

// probe asks for an acknowledgement, which will show what was lost. The first probe
// repeats the newest piece in flight, which saves a round trip if only that was.
func (e *End) probe(now time.Duration) {
	var f frame = padding(1)
	for i := 0; i < len(e.path.flight) && e.probes == 0; i++ {
		if s := &e.path.flight[i]; s.message != nil && !s.message.stopped {
			f = s.message.piece(s.piece)
		}
	}
	e.probes, e.lastProbe = e.probes+1, now
	e.transmit(now, sentPacket{awaited: true}, f)
}

// afford returns how often the share lets a signal be repeated.
func (e *End) afford() time.Duration {
	return airtime(smallWire, signalPart*e.part()*min(e.way.rate, e.peerRate))
}

// statusEvery is how often a branch shows that it is busy with some call.
func (e *End) statusEvery() time.Duration { return max(e.path.rtt()/2, 2*ackDelay, e.afford()) }

// transmit sends a tracked packet.
func (e *End) transmit(now time.Duration, s sentPacket, f frame) {
	if e.test.left > 0 {
		s.tested, s.bulk, s.awaited = true, true, true // whatever is sent during a test is part of it
	}
	s.pace, s.ahead = e.pace(), int64(e.path.inFlight)-e.receivedBytes
	s.idle = max(now-e.trackedUntil, 0)
	s.follows = s.idle < min(airtime(maxWire, tiers[pageTier].keep*e.refill())+timerGrain, time.Second)
	packetType := byte(Tracked)
	if s.awaited {
		packetType, e.lastSent, e.waitingSince = Awaited, now, min(e.waitingSince, now)
	}
	s.wire = e.write(now, packetType, f)
	s.number, s.at, e.trackedUntil = e.tracked, now, max(e.trackedUntil, now)+airtime(s.wire, paceGain*s.pace)
	if s.tested {
		e.test.left, e.test.last = e.test.left-s.wire, s.number
	} else if s.message == nil || s.message.flags.class() != Exempt {
		e.spend(now, s.wire)
	}
	e.path.flight, e.path.inFlight = append(e.path.flight, s), e.path.inFlight+s.wire
}

var bodies = sync.Pool{New: func() any { return new([MaxBody]byte) }}

// write sends a packet, and returns its wire bytes. Every packet acknowledges.
func (e *End) write(now time.Duration, packetType byte, f frame) int {
	buffer := bodies.Get().(*[MaxBody]byte)
	defer bodies.Put(buffer)
	p := e.build(now, buffer[:0], packetType, f)
	wire := len(p.Body) + SealBytes + e.config.HeaderBytes
	e.config.Send(p)
	e.way.pacer.spend(now, wire, e.pace())
	e.acked, e.ackAt = e.received.newest, Never
	return wire
}

func (e *End) build(now time.Duration, body []byte, packetType byte, f frame) Packet {
	number := &e.tracked
	if packetType == Untracked {
		number = &e.untracked
	}
	*number++
	a := e.received
	a.arrived, a.delay = uint16(e.receivedAt/timeUnit), now-e.receivedAt
	body = a.appendTo(body)
	if f != nil {
		body = f.appendTo(body)
	}
	return Packet{packetType, *number, body}
}
