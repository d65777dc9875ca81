package link

import (
	"context"
	"net"
	"sync"
	"time"
)

// Why a connection was closed, as QUIC application error codes.
const (
	codeClosed quicApplicationErrorCode = iota
	codeRefused
	codeMalformed
	codeReplaced
)

// maxSignals bounds what a flood of frames can make an endpoint queue in answer.
const maxSignals = 2 * MaxCalls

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
}

// An endpoint is one end of a connection.
type endpoint struct {
	quic    *quicConn
	role    role
	metrics *metrics
	// A branch has an uplink and a user, and a coordinator a port.
	uplink *uplink
	user   *user
	port   *port

	// mu also guards the role. QUIC's own goroutine takes it in the sensor, so
	// nothing that waits for QUIC may be called under it.
	mu             sync.Mutex
	path           path
	pacer          pacer
	pulse          pulse
	ownSent        int64    // this connection's part of uplink.sent
	signals        [][]byte // small frames that skip the pacer's queue
	turn           portTurn
	counted        traffic // what the metrics and the uplink have been told of
	exemptReceived int64   // bytes outside the share, of those not yet counted
	// unlocked, if receive sets it, runs as soon as mu is released.
	unlocked func()

	// The next step is due at alarm. The timer, which is nil unless the connection runs, is set for armed.
	alarm, armed time.Time
	timer        *time.Timer
	entered      bool
	// One goroutine at a time is sending, and it alone uses out and remote.
	sending bool
	out     [][]byte
	remote  net.Addr
	queued  int // about how many datagrams QUIC has yet to send
}

func (e *endpoint) init(q *quicConn, r role, m *metrics, nominal, share float64) {
	now := time.Now()
	e.quic, e.role, e.metrics = q, r, m
	e.path = newPath(nominal, q.ConnectionStats().MinRTT)
	e.pacer = newPacer(now, share)
	e.pulse.lastHeard, e.turn.port = now, e.port
}

// run sends and receives until the connection ends.
func (e *endpoint) run() {
	e.mu.Lock()
	e.timer = time.AfterFunc(beatEvery, func() {
		e.mu.Lock()
		e.flush(time.Now())
	})
	e.flush(time.Now())
	defer func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.timer.Stop()
		e.timer = nil
		e.count(time.Now())
	}()
	for {
		datagram, err := e.quic.ReceiveDatagram(context.Background())
		if err != nil {
			return
		}
		if err := e.take(datagram); err != nil {
			e.quic.CloseWithError(codeMalformed, err.Error())
			return
		}
	}
}

func (e *endpoint) take(datagram []byte) error {
	frame, err := decode(datagram)
	if err != nil {
		return err
	}
	now := e.enter()
	e.heard(now, len(datagram))
	e.port.received(now, 1, len(datagram))
	err = e.role.receive(now, frame)
	if e.uplink != nil {
		e.count(now)
	}
	then := e.unlocked
	e.unlocked = nil
	if e.leave(now); then != nil {
		then()
	}
	return err
}

// enter takes the lock, for a caller that will itself send whatever falls due.
// That is much cheaper than waking another goroutine. It returns the time.
func (e *endpoint) enter() time.Time {
	e.mu.Lock()
	e.entered = true
	return time.Now()
}

// leave ends what enter began. It does not block.
func (e *endpoint) leave(now time.Time) {
	if e.entered = false; due(e.alarm, now) {
		e.flush(now)
		return
	}
	e.arm()
	e.mu.Unlock()
}

// arm sets the timer for the alarm, unless some goroutine is about to.
func (e *endpoint) arm() {
	if e.timer != nil && !e.entered && !e.sending && e.armed != e.alarm {
		e.armed = e.alarm
		e.timer.Reset(time.Until(e.alarm))
	}
}

// flush sends what is due. It is called with the lock, releases it, and does not block.
func (e *endpoint) flush(now time.Time) {
	if e.armed = (time.Time{}); e.timer == nil || e.sending {
		e.mu.Unlock()
		return
	}
	out, _ := e.step(now, e.out[:0])
	e.out, e.sending, e.queued = out, true, e.queued+len(out)
	mayBlock := e.queued > datagramQueue/2
	if e.mu.Unlock(); mayBlock {
		go e.hand(now, out)
	} else {
		e.hand(now, out)
	}
}

// hand gives datagrams to QUIC.
func (e *endpoint) hand(now time.Time, out [][]byte) {
	e.keepSensor()
	for _, datagram := range out {
		if err := e.quic.SendDatagram(datagram); err != nil {
			go e.quic.CloseWithError(codeMalformed, err.Error())
			break
		}
	}
	clear(out)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.sending = false
	e.count(now)
	e.arm()
}

// step returns the datagrams to send now, and when to run again. The caller holds mu.
func (e *endpoint) step(now time.Time, out [][]byte) ([][]byte, time.Time) {
	e.alarm = time.Time{} // what happens from here on is part of this step

	if due(e.probeAt(now), now) {
		e.pulse.probes, e.pulse.lastProbe = e.pulse.probes+1, now
		e.pulse.hurried = e.role.probe(now)
	}
	alarm := e.role.tick(now)
	if len(e.pacer.transfers) == 0 && e.pulse.waitingSince.IsZero() {
		if due(e.path.trainAt, now) && e.pacer.all.spent(now, e.pacer.share) > float64(tierOrdinary) {
			e.path.trainAt = e.pacer.all.nextSlot()
		} else if due(e.path.trainAt, now) {
			e.path.startTrain(now, e.path.rtt)
			e.signal(make([]byte, e.path.trainPacket()-packetOverhead), trainPackets)
		}
		alarm = sooner(alarm, e.path.trainAt)
	}
	for len(e.signals) > 0 && e.turn.take(now, len(e.signals[0])) {
		e.pacer.charge(now, &e.path, len(e.signals[0]), Urgent)
		out, e.signals = append(out, e.signals[0]), e.signals[1:]
	}
	out, next := e.pacer.release(now, &e.path, &e.turn, out)
	if len(out) > 0 {
		e.pulse.sent(now)
	}
	if e.turn.at.After(now) {
		next = sooner(next, e.turn.at)
	}
	e.alarm = sooner(sooner(alarm, next), e.probeAt(now))
	return out, e.alarm
}

// probeAt returns when to probe the peer. It is not to blame for a wait at our port.
func (e *endpoint) probeAt(now time.Time) time.Time {
	if e.turn.at.After(now) {
		return time.Time{}
	}
	return e.pulse.probeAt(&e.path)
}

func (e *endpoint) heard(now time.Time, bytes int) {
	e.pulse.lastHeard = now
	e.path.crossed += int64(bytes)
}

func due(at, now time.Time) bool { return !at.IsZero() && !at.After(now) }

// wakeBy has the next step come no later than a deadline, if there is one.
func (e *endpoint) wakeBy(deadline time.Time) {
	if !deadline.IsZero() && deadline.Before(e.alarm) {
		e.alarm = deadline
		e.arm()
	}
}

// signal sends copies of a small frame ahead of all transfers.
func (e *endpoint) signal(frame []byte, copies int) {
	for range min(copies, maxSignals-len(e.signals)) {
		e.signals = append(e.signals, frame)
	}
	e.wakeBy(e.pacer.all.origin)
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
	stake := stakePerRoundTrip * (e.path.rtt + maxAckDelay).Seconds() * late * spare * spare * spare * spare
	return chooseCode(size, e.path.odds(), e.path.rate, stake)
}

// repair answers a need. One that may have crossed the message's last pieces on
// their way is believed only if QUIC's acknowledgements bear it out.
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
	return max(wait, e.afford(2*calls*shardOverhead))
}

// afford returns how often so many bytes of signals may be sent. Signals skip
// the queue, so unless they slow down with the link they starve the messages
// that they ask for.
func (e *endpoint) afford(bytes int) time.Duration {
	return airtime(bytes, 0.15*e.pacer.share*e.path.rate)
}

// count tells the metrics and the uplink of new traffic.
func (e *endpoint) count(now time.Time) {
	total := e.traffic()
	sent, received := total.sent-e.counted.sent, total.received-e.counted.received
	e.counted = total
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

func (e *endpoint) traffic() traffic {
	s := e.quic.ConnectionStats()
	return traffic{int64(s.BytesSent + udpOverhead*s.PacketsSent), int64(s.BytesReceived + udpOverhead*s.PacketsReceived)}
}
