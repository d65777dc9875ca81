package link

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/qlog"
	"github.com/quic-go/quic-go/qlogwriter"

	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/link/udp"
)

// QUIC and TLS hold what a peer sends until they can use it, and a stranger can cut it up so that each byte takes a hundred.
// So each handshake has a meter, which QUIC tells of every frame, and one that overdraws is ended.
const (
	// handshakeBudget is several times what a branch's handshake or application draws, to allow for packets that are sent again.
	handshakeBudget = 40 << 10
	// frameCost is about what QUIC spends to keep a frame, beside its bytes.
	frameCost = 128
	// maxFlight bounds a hello, and a chain of certificates with its proof, since TLS unpacks them to many times their size.
	maxFlight = 4 << 10
)

var errOverdrawn = errors.New("the peer has sent more than a handshake needs")

// A meteredRoute is where one of QUIC's packets came from. A handshake sends to the very one of its first packet, so that serves
// as its meter. QUIC offers no other way to end a handshake than to fail its next write, which the acknowledgement soon makes.
type meteredRoute struct {
	udp.Route
	// keys have opened the packet's envelope, or are nil if it had none. Its header names dial.
	keys  *envelopeKeys
	dial  dialID
	drawn atomic.Int64
	// kept means that the handshake is one of the few whose replies are kept. It is set before QUIC tells of any packet.
	kept bool
	// conn is set when the handshake is complete. The peer may then move to an address whose writes would not fail.
	conn atomic.Pointer[quic.Conn]
	// The handshake began at began.
	began time.Time
	repeats
}

// unmetered returns the route of one of QUIC's addresses.
func unmetered(addr net.Addr) udp.Route {
	if m, ok := addr.(*meteredRoute); ok {
		return m.Route
	}
	return addr.(udp.Route)
}

func (m *meteredRoute) overdrawn() bool { return m.drawn.Load() > handshakeBudget }

// meterOf is QUIC's Tracer.
func meterOf(ctx context.Context, _ bool, _ qlogwriter.ConnectionID) qlogwriter.Trace {
	return slotIn(ctx).peer.(*meteredRoute)
}

func (m *meteredRoute) AddProducer() qlogwriter.Recorder { return m }
func (*meteredRoute) Close() error                       { return nil }

func (m *meteredRoute) RecordEvent(event qlogwriter.Event) {
	m.repeats.RecordEvent(event)
	switch event := event.(type) {
	case qlog.PacketBuffered:
		// Each of a stranger's copies of one envelope would count. QUIC itself holds no more than 32 such packets.
		if !m.kept {
			m.drawn.Add(udp.MaxReceived)
		}
	case qlog.PacketReceived:
		for _, f := range event.Frames {
			m.drawn.Add(frameCost + held(f))
		}
	}
	m.enforce()
}

// guard has a connection whose handshake is complete closed if it overdraws.
func guard(q *quic.Conn) {
	m := slotOf(q).peer.(*meteredRoute)
	m.conn.Store(q)
	m.enforce()
}

func (m *meteredRoute) enforce() {
	if !m.overdrawn() {
		return
	}
	if q := m.conn.Swap(nil); q != nil {
		go q.CloseWithError(protocol.CodeRefused, errOverdrawn.Error()) // it waits for the goroutine that records events
	}
}

// held returns the bytes that a frame may keep in memory.
func held(f qlog.Frame) int64 {
	switch f := f.Frame.(type) {
	case *qlog.CryptoFrame:
		if f.Offset+f.Length > maxFlight {
			return handshakeBudget
		}
		return f.Length
	case *qlog.StreamFrame:
		return udp.MaxReceived // it may keep a whole packet's buffer
	}
	return 0
}
