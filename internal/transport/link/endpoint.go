package link

import (
	"context"
	"sync"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/link/udp"
)

// A role is what a coordinator or a branch adds to an endpoint. Its methods run under the endpoint's lock.
type role interface {
	// takes reports whether a genuine packet from some address is to be used.
	takes(now time.Duration, from udp.Route) bool
	// arrived is told of a genuine packet, and whether it was new.
	arrived(now time.Duration, from udp.Route, p protocol.Packet, fresh bool)
	// sent is told of each packet that has gone to the route.
	sent(p protocol.Packet)
	// disowned is told of a packet that claims that the other end does not know the connection. Anyone could have sent it.
	disowned(now time.Duration, from udp.Route)
	// settle runs before each step of the protocol, and stepped after it.
	settle(now time.Duration)
	stepped()
}

// An endpoint runs one end of the protocol. It has no goroutine: whoever gives
// it work, be that the mux, a caller or its alarm, also sends whatever falls due.
type endpoint struct {
	mux     *mux
	role    role
	metrics *metrics
	keys    keys
	// ctx ends with the connection.
	ctx    context.Context
	cancel context.CancelCauseFunc

	// mu guards the rest, and the role. A branch's connections share theirs.
	mu    *sync.Mutex
	end   *protocol.End
	ended bool
	route udp.Route

	// The alarm wakes the endpoint at armed.
	alarm *alarm
	armed time.Duration
}

// open takes the keys of a handshake that lasted so long, and returns the protocol's configuration.
func (e *endpoint) open(q *quic.Conn, took time.Duration, coordinator bool) (config protocol.Config, err error) {
	e.route, e.armed = unmetered(q.RemoteAddr()), protocol.Never
	e.ctx, e.cancel = context.WithCancelCause(context.Background())
	e.keys, err = newKeys(q.ConnectionState().TLS, coordinator)
	s, header := q.ConnectionStats(), uint64(e.route.HeaderBytes())
	sent, received := int(s.BytesSent+header*s.PacketsSent), int(s.BytesReceived+header*s.PacketsReceived)
	e.metrics.sent.Add(float64(sent))
	e.metrics.received.Add(float64(received))
	send := func(p protocol.Packet) {
		e.write(p, e.route)
		e.role.sent(p)
	}
	return protocol.Config{
		RTT: firstRTT(s, took), HeaderBytes: e.route.HeaderBytes(), CanHalve: e.route.Transport() == udp.TransportUDP, Stream: e.protocolStream(),
		HandshakeSent: sent, HandshakeReceived: received, Send: send, Backlog: e.mux.socket.Backlog,
	}, err
}

// start puts an end to work. The caller has entered.
func (e *endpoint) start(end *protocol.End) error {
	e.end = end
	e.alarm = e.mux.alarms.add(func() {
		now := e.enter()
		e.armed = protocol.Never
		e.leave(now)
	}, e.footprint())
	e.metrics.connections.Inc()
	e.followTransport()
	err := e.mux.add(e)
	if err != nil {
		end.Stop(err)
	}
	return err
}

// enter takes the lock and returns the time.
func (e *endpoint) enter() time.Duration {
	e.mu.Lock()
	return time.Since(e.mux.origin)
}

// leave sends what is due, and releases the lock. It does not block.
func (e *endpoint) leave(now time.Duration) {
	defer e.mu.Unlock()
	if e.ended {
		return
	}
	e.role.settle(now)
	if next := roundUp(now, e.end.Advance(now)); next != e.armed {
		e.armed = next
		e.mux.alarms.set(e.alarm, next)
	}
	e.role.stepped()
	if e.end.Repairs > 0 {
		e.metrics.repairs.Add(float64(e.end.Repairs))
		e.end.Repairs = 0
	}
	if err := e.end.Err(); err != nil {
		e.ended = true
		e.mux.alarms.remove(e.alarm)
		e.mux.remove(e)
		e.metrics.connections.Dec()
		e.cancel(err)
	}
}

// roundUp lets an alarm go off a little late, since waking up costs more than a small call's work
// and alarms that go off together share that. Only a short wait, as between packets, must be exact.
func roundUp(now, at time.Duration) time.Duration {
	const granularity = 8 * time.Millisecond
	if at-now < 32*granularity {
		return at
	}
	return (at + granularity - 1).Truncate(granularity)
}

// close ends the connection, and tells the other end why.
func (e *endpoint) close(code int, reason string) {
	now := e.enter()
	defer e.leave(now)
	e.end.Close(now, code, reason)
}

// take handles a packet that bears the connection's id.
func (e *endpoint) take(packet []byte, from udp.Route, waited time.Duration) {
	p, genuine := e.keys.open(packet)
	if !genuine && packet[0] != typeUnknown {
		return
	}
	now := e.enter()
	defer e.leave(now)
	if !genuine {
		e.role.disowned(now, from)
		return
	}
	wire := len(packet) + from.HeaderBytes()
	if from.Split && !e.route.Split {
		p.Halved, from.Split = true, false
	}
	if !e.role.takes(now, from) {
		e.role.arrived(now, from, p, e.end.IsNewest(p))
		return
	}
	p.Waited = waited
	fresh := e.end.Receive(now, p)
	if fresh {
		e.metrics.received.Add(float64(wire))
	}
	e.role.arrived(now, from, p, fresh)
}

var packetBuffers = sync.Pool{New: func() any { return new([maxPacket]byte) }}

func (e *endpoint) write(p protocol.Packet, to udp.Route) {
	buffer := packetBuffers.Get().(*[maxPacket]byte)
	defer packetBuffers.Put(buffer)
	packet := e.keys.seal(buffer[:0], p)
	to.Split = to.Split || p.Halved
	e.mux.socket.Send(packet, to)
	e.metrics.sent.Add(float64(len(packet) + to.HeaderBytes()))
}

// drain closes a connection that has been replaced, once its calls have stood still for drainLimit.
func (e *endpoint) drain(code int, reason string) {
	for wait := drainLimit; wait > 0; {
		select {
		case <-e.ctx.Done():
			return
		case <-time.After(wait):
		}
		now := e.enter()
		wait = e.end.LastCarried() + drainLimit - now
		e.mu.Unlock()
	}
	e.close(code, reason)
}
