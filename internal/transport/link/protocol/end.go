package protocol

import (
	"errors"
	"slices"
	"sync"
	"time"
)

// closeCopies is how often the packet that ends a connection is sent, since nobody will repair it.
const closeCopies = 2

var errIdle = errors.New("the other end has not answered for " + IdleTimeout.String())

// Config sets up either end.
type Config struct {
	// RTT is the round trip as far as the handshake has shown it.
	RTT time.Duration
	// HeaderBytes is IPv4Bytes or IPv6Bytes, or more with another transport.
	HeaderBytes int
	// CanHalve means that packets travel whole, unless Send is given one that is Halved.
	CanHalve bool
	// Stream, if not nil, is what carries the packets.
	Stream Stream
	// At a coordinator, the handshake has taken so many wire bytes.
	HandshakeSent, HandshakeReceived int
	// Send puts a packet on the link. It must not keep the body.
	Send func(Packet)
	// Backlog, if not nil, returns how long packets now wait in this end's own host.
	Backlog func() time.Duration
}

// A role is a Caller's or a Server's part in calls.
type role interface {
	// gather handles a piece, and receive any other frame, that came in a packet of so many wire bytes. An error ends the connection.
	gather(now time.Duration, p piece, wire int) error
	receive(now time.Duration, f frame, wire int) error
	// tick brings the role up to date, and returns when its next signal is due.
	tick(now time.Duration) time.Duration
	// signal returns the frame that is due, other than a piece, and what to do if it is lost. If that is nil, the frame asks for no acknowledgement.
	signal(now time.Duration) (f frame, lost func())
	// mayHurry reports whether probes may go fast.
	mayHurry() bool
	// escort goes before a packet that may help to fill a router's queue, since a full one would drop what follows it. It returns the wire bytes that it has sent. They count as the packet's.
	escort(now time.Duration, wire int) int
	// stop runs once, when the connection has ended.
	stop()
}

// An End is what a Caller and a Server have in common. After any method that is given the time, its owner calls Advance.
type End struct {
	config Config
	role   role
	err    error

	// share is the part of the link that all coordinators together may use. This connection has part of that,
	// and is due so much as soon as it asks (parts.go).
	share, part, due float64
	// paced is the part of its way's rate at which this end sends. A branch's connections have one pacer, and all of the rate.
	paced float64
	// takingOver means that a coordinator which has stood by is asking, and has yet to be told of its new part.
	takingOver bool
	// draining means that a branch has replaced the connection.
	draining bool
	// askedAt is when a branch last heard the coordinator while it had a question's call from it.
	askedAt time.Duration
	// displacedAt is when another connection last began to ask.
	displacedAt time.Duration
	// way is the direction in which this end sends. The other direction has peerRate, and may be peerSlowed.
	way        *way
	peerRate   float64
	peerSlowed bool
	// The other end is taken to halve its long packets before peerHalvesUntil.
	peerHalvesUntil time.Duration
	// congested means that the coordinator's own port is in trouble, which is then no fault of this link.
	congested bool
	// links is how many the coordinator has.
	links int
	// loss is the way's, and risk the chance that a round loses some packet, as of the last beat (parity.go).
	loss, risk float64
	// leeway is how long a call could be held up here, and still be no later than on the coordinator's farthest link.
	leeway time.Duration

	path    path
	halving halving
	lag     lag
	test    test
	account account
	// linkPast is nil at a branch.
	past  *linkPast
	queue []*outgoing
	// cargo is that of the last packet of pieces. The next packet has what is left of its array.
	cargo cargo
	// passed is the bytes that have passed an older question, and that a starved one has yet to match. The last had passedQuota.
	passed      int
	passedQuota quota
	// singleBytes is how much single packets have sent in a row. Until that is briefRun, none waits while a starved message waits for the pacer.
	singleBytes int
	// shareWait runs while messages wait for room in the share.
	shareWait stopwatch
	// trackedUntil is when the link should have finished sending the last tracked packet.
	trackedUntil time.Duration

	// tracked and untracked are the numbers last sent.
	tracked, untracked uint32
	// received has the tracked packets that have arrived. The newest did so at arrivedAt, and was read at receivedAt.
	received              ack
	arrivedAt, receivedAt time.Duration
	untrackedReceived     uint32
	// untrackedSeen has a bit for each of the last untracked numbers that has come, the newest lowest.
	untrackedSeen uint64
	receivedBytes int64
	// newestState is the number of the newest packet that had a beat or a report.
	newestState uint32
	// acked is the newest packet that this end has acknowledged. The next acknowledgement is due at ackAt.
	acked uint32
	ackAt time.Duration

	lastSent      time.Duration // an awaited packet left
	lastQueued    time.Duration // a message was queued
	lastBrief     time.Duration // a question's brief message was
	lastPiece     time.Duration // a piece of a message left
	lastGathered  time.Duration // a piece of a message came
	lastStarved   time.Duration // a piece of a starved message left that is no question's
	lastHeard     time.Duration // any packet came
	lastAnswered  time.Duration // a packet of ours was acknowledged
	lastDelivered time.Duration // a piece of a message, or of a test, was acknowledged
	lastBulk      time.Duration // part of a long message or of a test came
	behindAt      time.Duration // an acknowledgement showed the link behind its pace
	misledAt      time.Duration // a packet that was presumed lost proved to have arrived
	manyLostAt    time.Duration // several packets were missed at once, either way

	// waitingSince is when the oldest packet that is owed an acknowledgement left, or Never.
	waitingSince, lastProbe time.Duration
	probes                  int // since lastAnswered
	// probeLeaves is when the last probe will have got out of this host, and lastHeld is as in the last sentPacket.
	probeLeaves, lastHeld time.Duration

	// Repairs counts the pieces that were sent again. The owner may clear it.
	Repairs int
}

func (e *End) init(now time.Duration, config Config, r role, w *way, share float64) {
	*e = End{
		config: config, role: r, share: share, part: 1, due: 1, paced: 1, way: w, peerRate: w.rate,
		path: newPath(config.RTT), account: account{end: now}, ackAt: Never, waitingSince: Never,
		arrivedAt: now, receivedAt: now, lastSent: now, lastPiece: now, lastHeard: now, lastAnswered: now,
		askedAt: longAgo, displacedAt: longAgo, lastQueued: longAgo, lastBrief: longAgo, lastStarved: longAgo, lastDelivered: longAgo, lastBulk: longAgo, manyLostAt: longAgo,
		misledAt: longAgo,
	}
	w.ends = append(w.ends, e)
	e.weighLosses()
}

// Err says why the connection ended, or returns nil.
func (e *End) Err() error { return e.err }

// LastHeard returns when the other end last sent anything.
func (e *End) LastHeard() time.Duration { return e.lastHeard }

// LastCarried returns when a piece of a message last came or left.
func (e *End) LastCarried() time.Duration { return max(e.lastPiece, e.lastGathered) }

// slowed reports whether this end's way delivers far less than usual.
func (e *End) slowed(now time.Duration) bool { return e.way.slowed() || e.path.lossy(now) }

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
			e.way.tester, e.way.orphan = nil, &e.test
		}
		e.role.stop()
	}
}

// Advance sends what is due, and returns when it must next be called.
func (e *End) Advance(now time.Duration) time.Duration {
	e.payForStream(now)
	idleAt := e.idleAt()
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

// idleAt returns when the connection ends unless the other end does something. That end must be heard within
// IdleTimeout, and must also acknowledge, or the packets in flight would pile up without limit. Its acknowledgements
// may be in a long queue, so while older ones or a long transfer are still arriving it gets twice the time.
func (e *End) idleAt() time.Duration {
	progress := max(e.waitingSince, e.lastAnswered, e.lastBulk)
	return min(e.lastHeard, progress, e.waitingSince+IdleTimeout) + IdleTimeout
}

// sendOne sends a packet and returns now, or else returns when one may be sent.
// A probe goes first, then a signal, a piece of a message, a test's padding, and last a bare acknowledgement.
func (e *End) sendOne(now time.Duration) time.Duration {
	signalAt, probeAt := e.role.tick(now), e.probeAt(now)
	e.startTest(now)
	e.test.giveUpIfLate(now)
	m, messageAt, starved := e.choose(now)
	e.shareWait.set(now, m == nil && messageAt != Never && e.dataWaits())
	if e.shareWait.running && e.questionWaits() {
		e.way.noteHeld(now)
	}
	wire := maxWire
	if m != nil {
		wire = m.wire()
	}
	smallAt := e.way.pacer.readyAt(smallWire, e.pace())
	messageAt = max(messageAt, e.way.pacer.readyAt(wire, e.pace()))
	if at := e.test.nextAt(); at != Never {
		smallAt, messageAt = at, at
		if !e.mayTestWith(wire) {
			m = nil
		}
	}
	switch {
	case now >= max(probeAt, smallAt):
		e.probe(now)
	case now >= max(signalAt, smallAt):
		f, lost := e.role.signal(now)
		e.transmit(now, sentPacket{awaited: lost != nil, lost: lost}, f)
	case now >= messageAt && m != nil:
		e.sendPieces(now, m, starved)
	case now >= messageAt:
		e.transmit(now, sentPacket{}, padding(testPadding))
	case now >= max(e.ackAt, smallAt):
		wire, _ := e.write(now, Untracked, nil)
		e.spend(now, wire)
	default:
		next := min(messageAt, max(min(probeAt, signalAt, e.ackAt), smallAt))
		if testAt := min(e.way.shortTestAt, e.way.longTestAt); testAt > now {
			next = min(next, testAt)
		}
		return next
	}
	return now
}

// transmit sends a tracked packet.
func (e *End) transmit(now time.Duration, s sentPacket, f frame) {
	if e.test.nextAt() != Never {
		s.tested, s.bulk, s.awaited = true, true, true // whatever is sent during a test is part of it
	}
	s.pace, s.ahead = e.pace(), int64(e.path.inFlight)-e.receivedBytes
	s.idle = max(now-e.trackedUntil, 0)
	// A packet follows the one before unless the pause was longer than the share forces on a long transfer.
	s.follows = s.idle < min(airtime(maxWire, quotas[pageQuota].keep*e.refill())+timerGrain, time.Second)
	// If this host holds the packet up for longer than the one before, the link has nothing to do meanwhile.
	s.held = e.backlog()
	s.idle, e.lastHeld = s.idle+max(s.held-e.lastHeld, 0), s.held
	packetType := byte(Tracked)
	if s.awaited {
		packetType, e.lastSent, e.waitingSince = Awaited, now, min(e.waitingSince, now)
	}
	switch {
	case s.bulk && !s.tested && e.seemsToQueue():
		s.wire = e.role.escort(now, escortEvery) // a full queue may take only one packet in several, and none must go without
	case s.tested || s.bulk && !e.way.tested:
		s.wire = e.role.escort(now, e.test.escortWeight())
	}
	wire, halved := e.write(now, packetType, f)
	s.wire, s.halved = s.wire+wire, halved
	s.number, s.at, e.trackedUntil = e.tracked, now, max(e.trackedUntil, now)+airtime(s.wire, paceGain*s.pace)
	if s.tested {
		e.test.sent, e.trackedUntil = e.test.sent+s.wire, now
	} else if len(s.pieces) == 0 || s.pieces[0].message.flags.priority() != Exempt {
		e.spend(now, s.wire)
	}
	e.path.flight, e.path.inFlight = append(e.path.flight, s), e.path.inFlight+s.wire
}

var bodies = sync.Pool{New: func() any { return new([MaxBody]byte) }}

// write sends a packet, and returns its wire bytes. Every packet acknowledges.
func (e *End) write(now time.Duration, packetType byte, f frame) (wire int, halved bool) {
	buffer := bodies.Get().(*[MaxBody]byte)
	defer bodies.Put(buffer)
	p := e.build(now, buffer[:0], packetType, f)
	wire = e.wire(p)
	e.config.Send(p)
	e.past.add(now, wire, 0)
	if e.test.nextAt() == Never {
		e.way.pacer.spend(now, wire, e.pace()) // startTest has already paced all of a test's packets
	}
	e.acked, e.ackAt = e.received.newest, Never
	return wire, p.Halved
}

func (e *End) build(now time.Duration, body []byte, packetType byte, f frame) Packet {
	number := &e.tracked
	if packetType == Untracked {
		number = &e.untracked
	}
	*number++
	a := e.received
	a.arrived, a.delay, a.slowed = uint16(e.arrivedAt/timeUnit), now-e.receivedAt, e.slowed(now)
	body = a.appendTo(body)
	if f != nil {
		body = f.appendTo(body)
	}
	return Packet{Type: packetType, Number: *number, Body: body, Halved: e.halves(now, body)}
}
