package link

import (
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/link/udp"
)

const (
	// handshakeQueue is how many of QUIC's packets may wait for it for each slot, while handshakes keep all cores busy.
	handshakeQueue = 4
	// A restarted coordinator disowns a large fleet's connections within a few seconds, and a flood draws no more than that.
	disownsPerSecond, disownsAtOnce = 10_000, 2_000
	// A branch's handshake has only a few packets.
	branchQueue = 64
)

// A mux reads a socket, and gives each packet to its connection or to QUIC. A
// connection handles its packets on the socket's readers, and has none of its own.
type mux struct {
	socket udp.Socket
	// Its connections count time from origin.
	origin time.Time
	// A coordinator limits how often it disowns connections. A branch is asked whether its handshakes may send so many wire bytes.
	disowns *rate.Limiter
	dialled func(wire int, isAnswered bool) bool
	// drew, if set, is told of the wire bytes that a branch's handshakes receive.
	drew func(wire int)

	// flights is about a branch's present dial.
	flights flights

	// pongs is told when the id of a branch's pings is disowned.
	pinged atomic.Uint64
	pongs  chan struct{}

	envelopes  *envelopes
	handshakes chan handshakeDatagram
	stopped    chan struct{} // closed when reading has ended, because of err
	err        error

	alarms *alarms

	mu        sync.Mutex // comes after an endpoint's
	endpoints map[connectionID]footprint
}

// newMux returns a coordinator's mux or, if dialled is set, a branch's. Up to queue packets wait for QUIC.
func newMux(socket udp.Socket, envelopes *envelopes, queue int, origin time.Time, dialled func(wire int, isAnswered bool) bool, drew func(wire int)) *mux {
	m := &mux{
		socket: socket, dialled: dialled, drew: drew, envelopes: envelopes, handshakes: make(chan handshakeDatagram, queue),
		origin: origin, alarms: newAlarms(origin), stopped: make(chan struct{}), pongs: make(chan struct{}, 1), endpoints: map[connectionID]footprint{},
	}
	if dialled == nil {
		m.disowns = rate.NewLimiter(disownsPerSecond, disownsAtOnce)
	}
	socket.Preview(m.preview)
	go func() {
		defer close(m.stopped)
		m.err = socket.Receive(m.take)
	}()
	return m
}

func (m *mux) find(id connectionID) footprint {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.endpoints[id]
}

func (m *mux) preview(packet []byte) {
	if len(packet) >= idBytes {
		m.find(readID(packet)).prefetchToReceive()
	}
}

func (m *mux) take(packet []byte, from udp.Route, waited time.Duration) {
	if len(packet) < idBytes {
		return
	}
	if packet[0] < protocol.Untracked || packet[0] > typeUnknown {
		m.takeHandshake(packet, from)
		return
	}
	id := readID(packet)
	if e := m.find(id).endpoint; e != nil {
		e.take(packet, from, waited)
	} else if m.disowns != nil && len(packet) > protocol.SealBytes && m.disowns.Allow() {
		// The answer is shorter than any packet that draws one, so it can neither amplify nor loop.
		m.socket.Send(appendID(nil, typeUnknown, id), from)
	} else if id != 0 && uint64(id) == m.pinged.Load() {
		select {
		case m.pongs <- struct{}{}:
		default:
		}
	}
}

// A handshakeDatagram is one of QUIC's.
type handshakeDatagram struct {
	udp.Datagram
	// At a coordinator, keys have opened its envelope, if it had one.
	keys *envelopeKeys
}

func (m *mux) takeHandshake(packet []byte, from udp.Route) {
	d := handshakeDatagram{Datagram: udp.Datagram{Peer: from}}
	switch {
	case m.dialled != nil:
		d.Data = m.envelopes.atBranch(packet, from)
	case packet[0] != typeEnvelope:
		d.Data = slices.Clone(packet)
	default:
		var lacks int
		lacks, d.Data, d.keys = m.envelopes.atCoordinator(packet)
		for _, reply := range m.envelopes.repeats(dialOf(d.Data), from, lacks, packet) {
			m.socket.Send(reply, from)
		}
	}
	if m.drew != nil {
		m.drew(len(packet) + from.HeaderBytes())
	}
	if d.Data != nil {
		m.flights.heard(packet[0] == typeEnvelope)
		select {
		case m.handshakes <- d:
		default:
		}
	}
}

func (m *mux) add(e *endpoint) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.endpoints[e.keys.id].endpoint != nil {
		return errors.New("another connection has the same id")
	}
	m.endpoints[e.keys.id] = e.footprint()
	m.fit()
	return nil
}

func (m *mux) remove(e *endpoint) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.endpoints[e.keys.id].endpoint == e {
		delete(m.endpoints, e.keys.id)
		m.fit()
	}
}

// Waking up for each packet costs several times the packet's own work, so a
// large fleet's packets are left to gather in the socket for a moment.
const gatherPerLink, maxGather = 2 * time.Microsecond, 4 * time.Millisecond

// GatherFor returns how long work may be left to gather at a coordinator of so many links.
func GatherFor(links int) time.Duration { return min(time.Duration(links)*gatherPerLink, maxGather) }

func (m *mux) fit() { m.socket.Gather(GatherFor(len(m.endpoints))) }

// close ends all connections, at a pace that a port can carry, and then closes the socket.
func (m *mux) close(reason string) error {
	m.mu.Lock()
	endpoints := slices.Collect(maps.Values(m.endpoints))
	m.mu.Unlock()
	for i, e := range endpoints {
		e.endpoint.close(protocol.CodeClosed, reason)
		if i%50 == 49 {
			time.Sleep(time.Millisecond)
		}
	}
	err := m.socket.Close()
	<-m.stopped
	return err
}

// A handshakeSocket is a mux as QUIC sees it. Its addresses are routes, with or without a meter.
type handshakeSocket struct{ mux *mux }

func (s handshakeSocket) ReadFrom(b []byte) (int, net.Addr, error) {
	select {
	case p := <-s.mux.handshakes:
		return copy(b, p.Data), &meteredRoute{Route: p.Peer, keys: p.keys, dial: dialOf(p.Data), began: time.Now()}, nil
	case <-s.mux.stopped:
		return 0, nil, s.mux.err
	}
}

func (s handshakeSocket) WriteTo(b []byte, to net.Addr) (int, error) {
	packet := b
	switch peer, metered := to.(*meteredRoute); {
	case s.mux.dialled != nil:
		packet = s.mux.envelopes.fromBranch(b)
		if s.mux.flights.repeatsTooSoon(b) || !s.mux.dialled(len(packet)+unmetered(to).HeaderBytes(), s.mux.flights.wasAnswered()) {
			return len(b), nil // QUIC takes it for lost
		}
	case metered && peer.overdrawn():
		return 0, errOverdrawn
	case metered && peer.keys != nil:
		packet = s.mux.envelopes.fromCoordinator(b, peer)
		if packet == nil {
			return len(b), nil
		}
	case metered && peer.repeatsTooSoon():
		return len(b), nil
	}
	s.mux.socket.Send(packet, unmetered(to))
	return len(b), nil
}

func (s handshakeSocket) LocalAddr() net.Addr { return s.mux.socket.LocalAddr() }

// The mux owns the socket, and is closed first, so QUIC needs none of these.

func (handshakeSocket) Close() error                     { return nil }
func (handshakeSocket) SetDeadline(time.Time) error      { return nil }
func (handshakeSocket) SetReadDeadline(time.Time) error  { return nil }
func (handshakeSocket) SetWriteDeadline(time.Time) error { return nil }
func (handshakeSocket) SetReadBuffer(int) error          { return nil }
func (handshakeSocket) SetWriteBuffer(int) error         { return nil }
