package protocol

import "time"

// A Stream delivers packets in order, and itself repairs those that the network loses, as TCP does.
// An End on one sends no parity, and repairs only what an acknowledgement shows to be missing,
// which the stream's own queue must have dropped.
type Stream interface {
	// Overhead returns the wire bytes that the stream has sent of its own since the last call.
	Overhead() int
	// Backlogged reports whether the stream is holding packets back.
	Backlogged() bool
}

// leastRepairTime is the least that TCP waits for an acknowledgement, beyond the round trip.
const leastRepairTime = 200 * time.Millisecond

func (e *End) onStream() bool { return e.config.Stream != nil }

// payForStream enters a stream's own bytes in the account.
func (e *End) payForStream(now time.Duration) {
	if !e.onStream() {
		return
	}
	if wire := e.config.Stream.Overhead(); wire > 0 {
		e.spend(now, wire)
		e.past.add(now, wire, 0)
	}
}

// countStreamsAcks enters in the way down's odometer what TCP sends to acknowledge the branch's packets.
// A coordinator whose part changes takes that odometer for its account, and would forget them.
func (s *Server) countStreamsAcks(now time.Duration) {
	if sent := s.tracked + s.untracked; s.onStream() {
		s.site.down.at(now).spent += float64(int(sent-s.acksCounted) * s.config.HeaderBytes)
		s.acksCounted = sent
	}
}

// mayTestLong reports whether this end can make the long test that is due. One on a stream cannot:
// a slow link would have to deliver all that it should drop, and TCP's slow start would pass for the
// link's rate. The way keeps the rate that is assumed or remembered, and a short test checks that.
func (e *End) mayTestLong(now time.Duration) bool {
	if e.onStream() && !e.way.tested {
		e.way.shortTestAt = min(e.way.shortTestAt, now)
	}
	return !e.onStream()
}

// streamStall returns how long one lost segment can hold up every packet behind it.
func (e *End) streamStall() time.Duration {
	if !e.onStream() {
		return 0
	}
	return 2*e.path.rtt() + leastRepairTime
}

// streamPatience returns how long a stream may stand still on a healthy link: TCP doubles its wait at each
// loss of one segment, and this covers three. Probes wait behind that segment, so their number proves nothing.
func (e *End) streamPatience() time.Duration {
	if !e.onStream() {
		return 0
	}
	return (1 + 2 + 4) * (min(e.path.rtt(), e.path.usual.get()) + leastRepairTime)
}

// Losing reports whether several packets at once are being missed, either way, for a reason other
// than the coordinator's own port, or long ones would be if they went whole.
func (e *End) Losing(now time.Duration) bool {
	return now-e.manyLostAt < time.Second+e.path.rtt() && !e.congested || now < max(e.halving.until, e.peerHalvesUntil)
}
