package link

import (
	"context"
	"crypto/subtle"
	"errors"
	"sync"
	"time"
)

// Why a connection was closed, in a close frame. A refusal is the code of a QUIC application error.
const (
	codeClosed = iota
	codeRefused
	codeMalformed
	codeReplaced
)

const (
	// maxSignals bounds what a flood of frames can make an endpoint queue in answer.
	maxSignals = 2 * MaxCalls
	// idleTimeout ends a connection whose other end has stopped answering.
	idleTimeout = 20 * time.Second
	closeCopies = 2
	// An acknowledgement goes at least every so many packets, so that the next makes up for the loss of two.
	ackEvery = windowPackets / 3
	// askBurst is how many bytes of needs and answers may go at once: the copies of two needs.
	askBurst = 1500
)

var (
	errIdle  = errors.New("the other end has not answered for " + idleTimeout.String())
	errReset = errors.New("the coordinator no longer knows the connection")
)

// A role is a coordinator's or a branch's part in calls. Its methods run under
// the endpoint's lock.
type role interface {
	// receive handles a frame. An error ends the connection.
	receive(now time.Time, frame any) error
	// tick does what is due, and returns when something next will be.
	tick(now time.Time) time.Time
	// probe sends a frame whose acknowledgement will show that the peer is there.
	// It reports whether the next may follow fast.
	probe(now time.Time) (hurried bool)
	// piggyback may return a frame to go in the room that another leaves in its packet.
	piggyback(now time.Time, room int) []byte
	// moved is told of a genuine packet that came by another route than the usual one.
	moved(now time.Time, from route)
	// mayAnswer reports whether a signal of the peer's may draw one more of ours.
	mayAnswer(now time.Time) bool
	// peerRate is the rate of the link from the peer.
	peerRate() float64
	// timedPeer is told that rate as a steady train has shown it.
	timedPeer(now time.Time, rate float64)
	// end runs once, when the connection has ended.
	end()
}

// An endpoint is one end of a connection. Whoever gives it work, be that the
// mux, a caller or its alarm, also sends whatever falls due.
type endpoint struct {
	mux     *mux
	role    role
	metrics *metrics
	// A branch has an uplink and a user, and a coordinator a port.
	uplink *uplink
	user   *user
	port   *port
	// ctx ends with the connection, under mu.
	ctx    context.Context
	cancel context.CancelCauseFunc

	// mu also guards the role.
	mu         sync.Mutex
	ended      bool // as ctx says, but without a visit to other memory
	route      route
	codec      codec
	resetToken []byte // at a branch, once it has been told
	path       path
	pacer      pacer
	pulse      pulse
	stopwatch  stopwatch
	signals    []parcel  // small frames that skip the pacer's queue
	askedUntil time.Time // when the link will have afforded all needs and answers so far
	turn       portTurn
	// Since packet acked, owed awaited ones have come. They must be acknowledged by ackAt.
	acked uint32
	owed  int
	ackAt time.Time

	traffic        traffic
	counted        traffic // what the metrics and the uplink have been told of
	ownSent        int64   // this connection's part of uplink.sent
	exemptReceived int64   // bytes outside the share, of those not yet counted

	// The next step is due at alarm. The mux has been asked to wake the endpoint at armed.
	alarm, armed time.Time
	group        *alarmGroup // guarded by mux.alarms.mu
}

// A parcel is a frame that is ready to go.
type parcel struct {
	frame []byte
	// awaited asks the peer to acknowledge it soon. That may cost a packet.
	awaited bool
	// lost, if set, runs if the frame is lost.
	lost func()
}

// open puts an endpoint to work on the keys of a handshake that began at some time. The caller holds mu.
func (e *endpoint) open(m *mux, q *quicConn, r role, began time.Time, nominal, share float64) (err error) {
	if e.codec, err = newCodec(q.ConnectionState().TLS, e.port != nil); err != nil {
		return err
	}
	e.init(m, q.RemoteAddr().(route), r, newPath(nominal, firstRTT(q.ConnectionStats(), time.Since(began))), share)
	if err = m.add(e); err != nil {
		e.ended = true
		e.cancel(err)
	}
	return err
}

func (e *endpoint) init(m *mux, to route, r role, p path, share float64) {
	now := time.Now()
	e.mux, e.route, e.role, e.path, e.pacer = m, to, r, p, newPacer(now, share)
	e.ctx, e.cancel = context.WithCancelCause(context.Background())
	e.pulse.lastHeard, e.turn.port, e.alarm = now, e.port, now
	e.codec.origin, e.codec.receivedAt = now, now
}

// enter takes the lock and returns the time.
func (e *endpoint) enter() time.Time {
	e.mu.Lock()
	return time.Now()
}

// leave sends what is due, and releases the lock. It does not block.
func (e *endpoint) leave(now time.Time) {
	defer e.mu.Unlock()
	if !e.ended && due(e.alarm, now) {
		e.step(now)
	}
	if e.count(now); !e.ended && e.armed != e.alarm {
		e.armed = e.alarm
		e.mux.alarms.set(e, now, e.alarm)
	}
}

// close ends the connection, and tells the peer why.
func (e *endpoint) close(code int, reason string) {
	now := e.enter()
	defer e.leave(now)
	e.closeLocked(now, closeFrame{code: code, reason: reason})
}

func (e *endpoint) closeLocked(now time.Time, f closeFrame) {
	if e.ended {
		return
	}
	for range closeCopies {
		e.transmitUntracked(now, e.route, f.encode())
	}
	e.stop(f)
}

// stop ends the connection without a word.
func (e *endpoint) stop(why error) {
	e.ended = true
	e.cancel(why)
	e.mux.remove(e)
	e.role.end()
}

// take handles a packet that bears the connection's id.
func (e *endpoint) take(packet []byte, from route) {
	now := e.enter()
	defer e.leave(now)
	if e.ended {
		return
	}
	if packet[0] == typeReset {
		if subtle.ConstantTimeCompare(packet[idBytes:], e.resetToken) == 1 {
			e.stop(errReset)
		}
		return
	}
	body, ok := e.codec.open(now, packet)
	if !ok {
		return
	}
	e.traffic.received += int64(len(packet) + udpOverhead)
	e.port.received(now, len(packet)+udpOverhead)
	if err := e.read(now, body, packet[0] == typeAwaited); err != nil {
		e.closeLocked(now, closeFrame{code: codeMalformed, reason: err.Error()})
	} else if from != e.route && !e.ended {
		e.role.moved(now, from)
	}
}

// read handles the body of a genuine packet.
func (e *endpoint) read(now time.Time, body []byte, awaited bool) error {
	a, frames, err := split(body)
	if err != nil || a.newest > e.codec.tracked {
		return errMalformed
	}
	size, hold := len(frames[0])+len(frames[1]), maxAckDelay
	heldUp, delivered, inFlight := airtime(size, e.role.peerRate()), e.path.delivered, len(e.path.flight)
	e.acknowledged(now, a, heldUp)
	confirmed := volume{float64(inFlight - len(e.path.flight)), float64(e.path.delivered - delivered)}
	e.port.timed(now, e.path.metQueue(now, a, heldUp), confirmed, &e.path.lastDelayedSlot)
	e.pulse.lastHeard, e.path.crossed = now, e.path.crossed+int64(size)
	for _, encoded := range frames {
		if encoded == nil {
			break
		}
		frame, err := decode(encoded)
		switch f := frame.(type) {
		case closeFrame:
			e.stop(f)
			return nil
		case trainPart:
			e.timePart(now, f, len(encoded)+packetOverhead)
		case timing:
			e.path.timeTrain(now, f, e.port != nil)
			e.wakeBy(now)
		case piece, chunk:
			hold = workingAfter // by when the next one may have come, or the reply have gone
		}
		if err == nil {
			err = e.role.receive(now, frame)
		}
		if err != nil {
			return err
		}
	}
	e.planAck(now, awaited, hold)
	return nil
}

// planAck has an awaited packet acknowledged within some time, or at once if it is the second.
// While the share is spent, it waits as long as it can without drawing a probe.
func (e *endpoint) planAck(now time.Time, awaited bool, hold time.Duration) {
	switch e.owed += bit(awaited); {
	case e.codec.received.newest-e.acked >= ackEvery:
		hold = 0
	case !awaited:
		return
	case e.pacer.exhausted:
		hold = overdueAfter - 2*maxAckDelay
	case e.owed >= 2:
		hold = 0
	}
	e.ackAt = sooner(e.ackAt, now.Add(hold))
	e.wakeBy(e.ackAt)
}

// acknowledged takes in an acknowledgement that was held up for some time by the frames beside it.
func (e *endpoint) acknowledged(now time.Time, a ack, heldUp time.Duration) {
	if len(e.path.flight) == 0 || a.newest < e.path.flight[0].number {
		return
	}
	if e.path.inFlight() > longMessage {
		e.pulse.lastFlow = now
	}
	e.path.settle(now, a, heldUp, e.port)
	e.pulse.answered(now, &e.path)
	e.wakeBy(now) // there may be room for more, and there is no need to probe
}

// step sends what is due, and sets the alarm.
func (e *endpoint) step(now time.Time) {
	// A peer that talks but acknowledges nothing would make the flight grow without end.
	idleAt := sooner(e.pulse.lastHeard, e.pulse.waitingSince).Add(idleTimeout)
	if due(idleAt, now) {
		e.stop(errIdle)
		return
	} else if e.codec.tracked+e.codec.untracked >= maxPackets {
		e.closeLocked(now, closeFrame{code: codeClosed, reason: "the connection's keys are used up"})
		return
	}
	e.pacer.follow(now, &e.path)
	if due(e.probeAt(now), now) {
		e.pulse.probes, e.pulse.lastProbe = e.pulse.probes+1, now
		e.pulse.hurried = e.role.probe(now)
	}
	alarm := sooner(idleAt, e.role.tick(now))
	for len(e.signals) > 0 && e.turn.take(now, len(e.signals[0].frame)) {
		e.pacer.charge(now, &e.path, e.transmit(now, nil, e.signals[0]), Urgent)
		e.signals = e.signals[1:]
	}
	alarm = sooner(alarm, e.tickTrain(now))
	for {
		t, class, retry := e.pacer.next(now, &e.path, &e.turn)
		if t == nil {
			alarm = sooner(alarm, retry)
			break
		}
		p := t.take(now)
		e.pacer.chargeTransfer(now, &e.path, e.transmit(now, e.role.piggyback(now, maxFrames-len(p.frame)-4), p), class)
	}
	if due(e.ackAt, now) {
		e.transmitUntracked(now, e.route, nil)
	}
	if e.turn.at.After(now) {
		alarm = sooner(alarm, e.turn.at)
	}
	e.alarm = sooner(sooner(alarm, e.ackAt), e.probeAt(now))
}

// transmit sends a parcel, after a leading frame if there is one, and returns the bytes on the wire.
func (e *endpoint) transmit(now time.Time, leading []byte, p parcel) int {
	packetType := byte(typeTracked)
	if p.awaited = p.awaited || e.path.needsAck(); p.awaited {
		packetType = typeAwaited
		e.pulse.sent(now)
	}
	size := e.write(now, e.route, packetType, leading, p.frame)
	e.path.send(now, sentPacket{number: e.codec.tracked, size: size, awaited: p.awaited, lost: p.lost})
	e.port.sent(now, size, p.awaited)
	return size
}

// transmitUntracked sends an acknowledgement and perhaps a frame, without waiting for a turn.
func (e *endpoint) transmitUntracked(now time.Time, to route, frame []byte) {
	size := e.write(now, to, typeUntracked, nil, frame)
	e.pacer.all.add(now, size, e.path.rate)
	e.turn.skip(now, size, e.path.nominal)
}

var packetBuffers = sync.Pool{New: func() any { return new([maxPacket]byte) }}

func (e *endpoint) write(now time.Time, to route, packetType byte, first, second []byte) (wireSize int) {
	buffer := packetBuffers.Get().(*[maxPacket]byte)
	defer packetBuffers.Put(buffer)
	packet := e.codec.seal(buffer[:0], now, packetType, first, second)
	if e.mux.socket.write(packet, to); to == e.route {
		e.acked, e.owed, e.ackAt = e.codec.received.newest, 0, time.Time{}
	}
	wireSize = len(packet) + udpOverhead
	e.traffic.sent += int64(wireSize)
	if e.uplink != nil {
		e.ownSent += int64(wireSize)
		e.path.beside = e.uplink.sent.Add(int64(wireSize)) - e.ownSent
	}
	return wireSize
}

// probeAt returns when to probe the peer. It is not to blame for a wait at our port.
func (e *endpoint) probeAt(now time.Time) time.Time {
	if e.turn.at.After(now) {
		return time.Time{}
	}
	return e.pulse.probeAt(&e.path)
}

func due(at, now time.Time) bool { return !at.IsZero() && !at.After(now) }

// wakeBy has the next step come no later than a deadline, if there is one. It is for use between enter and leave.
func (e *endpoint) wakeBy(deadline time.Time) { e.alarm = sooner(e.alarm, deadline) }

// signal sends copies of a small frame ahead of all transfers.
func (e *endpoint) signal(frame []byte, copies int) {
	// These are many, and are repeated until they have had their effect.
	p := parcel{frame: frame, awaited: frame[0] != kindWorking && frame[0] != kindQueued && frame[0] != kindNeed}
	for range min(copies, maxSignals-len(e.signals)) {
		e.signals = append(e.signals, p)
	}
	e.wakeBy(e.pacer.all.origin)
}

// ask is signal for a need or the answer to one. It leaves out the copies that the link cannot afford.
func (e *endpoint) ask(now time.Time, frame []byte, copies int) {
	for ; copies > 0 && e.askedUntil.Sub(now) < e.afford(askBurst); copies-- {
		e.askedUntil = later(e.askedUntil, now).Add(e.afford(len(frame) + packetOverhead))
		e.signal(frame, 1)
	}
}

// start queues a transfer.
func (e *endpoint) start(now time.Time, t transfer) {
	e.pacer.add(t)
	e.wakeBy(now)
}

// send queues a message.
func (e *endpoint) send(now time.Time, h header, body []byte) *outgoing {
	c, _ := e.code(now, h, len(body))
	m := newOutgoing(h, body, c)
	m.request = e.port != nil
	e.start(now, m)
	return m
}

// code gives a message as much redundancy as the link calls for and can spare,
// and returns the chance that it needs repair even so.
func (e *endpoint) code(now time.Time, h header, size int) (code, float64) {
	// Running out of credit costs seconds, far more than a repair, so copies stop well before that.
	spent := tier(e.pacer.all.spent(now, e.pacer.share))
	spare := max(1-float64(spent/tierOrdinary), 0.1)
	if tierOf(h.flags.class(), size) == tierUrgent && spent < tierDial {
		spare = max(spare, 0.6) // others may spend all that they can, but that leaves the reserve
	}
	// What matters is the part of a repair's delay that outlasts the slack.
	late := max(1-h.slack.Seconds()/(e.path.rtt+firstSignMargin+e.path.slack()).Seconds(), unhurried)
	if h.flags.class() == Background {
		late = unhurried
	} else if size > maxShard {
		late /= 2 // large messages belong to longer questions, of which a repair is a smaller part
	}
	stake := Stake(e.path.links) * (e.path.rtt + maxAckDelay).Seconds() * late * spare * spare * spare * spare
	return chooseCode(size, e.path.odds(), e.path.rate, stake)
}

// repair answers a need. One that may have crossed the message's last pieces on
// their way is believed only if the acknowledgements bear it out.
func (e *endpoint) repair(now time.Time, m *outgoing, spans []span) bool {
	if m.pending() || now.Sub(m.lastSent) < e.path.rtt && !e.path.doubts(m.firstSent, now) {
		return false
	}
	m.again(spans, e.path.odds().outlast())
	e.start(now, m)
	e.metrics.repairs.Inc()
	return true
}

// gap returns how long after one piece of a message the next is late, on a link of that rate.
func (e *endpoint) gap(p piece, rate float64) time.Duration {
	return 200*time.Millisecond + e.path.slack() + 2*airtime(len(p.data)+shardOverhead, rate)
}

// workingEvery is how often a branch shows that a call is alive: four times in
// the two round trips and 200 ms for which a caller may be expected to wait.
func (e *endpoint) workingEvery(calls int) time.Duration {
	return max(e.path.rtt/2+50*time.Millisecond, 100*time.Millisecond, e.afford(shardOverhead+2*calls))
}

// retryEvery is how long each of so many calls waits for the answer to a need.
func (e *endpoint) retryEvery(calls int) time.Duration {
	wait := e.path.rtt + 100*time.Millisecond + airtime(maxShard, e.path.rate)
	if e.pulse.silent() {
		wait = max(wait, beatEvery)
	}
	return max(wait, min(e.afford(2*calls*shardOverhead), 2*beatEvery))
}

// afford returns how often so many bytes may be sent of signs of life, and as many
// again of needs and their answers. Signals skip the queue, so unless they slow down
// with the link they starve the messages that they ask for, and overrun the share.
func (e *endpoint) afford(bytes int) time.Duration {
	rate := e.pacer.share * min(e.path.rate, e.role.peerRate())
	if e.pacer.exhausted {
		return airtime(bytes, max(float64(1-tierUrgent)*rate, signalReserve/shareWindow.Seconds())/3)
	}
	return airtime(bytes, 0.15*rate)
}

// count tells the metrics and the uplink of new traffic.
func (e *endpoint) count(now time.Time) {
	if e.counted == e.traffic {
		return
	}
	sent, received := e.traffic.sent-e.counted.sent, e.traffic.received-e.counted.received
	e.counted = e.traffic
	e.metrics.sent.Add(float64(sent))
	e.metrics.received.Add(float64(received))
	if e.uplink != nil {
		up, down := min(sent, e.pacer.exempt), min(received, e.exemptReceived)
		e.pacer.exempt, e.exemptReceived = e.pacer.exempt-up, e.exemptReceived-down
		e.uplink.add(now, e.user, int(sent-up), int(received-down))
	}
}

// traffic counts wire bytes.
type traffic struct{ sent, received int64 }

func (t *traffic) add(more traffic) { t.sent, t.received = t.sent+more.sent, t.received+more.received }
