package link

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/link/stream"
	"github.com/fernway/treetop/internal/transport/link/udp"
)

// A packet travels by one of three transports, and its route says which: whole in a UDP datagram,
// split over two of them for a path whose MTU is too small, or on a stream. A coordinator answers
// by the transport that it was sent to. Nothing above the carrier differs but the count of bytes.
//
// On a split route every datagram begins with a type and a number, which both halves share.
const (
	// A coordinator sends an echo back as it came, but for its type. See echo.go.
	typeEcho = typeEnvelope + 1 + iota
	typeEchoReply
	typeUnsplit
	typeFirstHalf
	typeSecondHalf

	// A half waits for the other until between one and two times keptHalves more have come, or halfLasts has
	// passed once or twice. One that stayed for longer would be joined to a new half when its number recurs.
	keptHalves, halfLasts = 4096, 3 * time.Second
	// A fleet that connects at once is answered within a few seconds. A flood draws 25 Mb/s.
	echoesPerSecond = 2500
)

// A carrier is a node's socket with the transports on top.
type carrier struct {
	udp.Socket
	// A coordinator limits its echoes. A branch is told the id and wire bytes of each that comes back.
	echoes *rate.Limiter
	echoed func(id uint64, wire int)

	splits atomic.Uint32
	// mu guards the halves that wait for their others.
	mu           sync.Mutex
	newer, older map[halfID][]byte
	newerSince   time.Time
}

type halfID struct {
	from   udp.Route
	number uint16
	kind   byte
}

func coordinatorsCarrier(socket udp.Socket) *carrier {
	return &carrier{Socket: socket, echoes: rate.NewLimiter(echoesPerSecond, echoesPerSecond)}
}

func (c *carrier) Send(packet []byte, to udp.Route) {
	switch {
	case to.Stream != nil:
		to.Stream.Send(packet)
	case !to.Split:
		c.Socket.Send(packet, to)
	case len(packet) <= protocol.LongestHalf:
		c.sendPart(typeUnsplit, 0, packet, to)
	default:
		number := uint16(c.splits.Add(1))
		c.sendPart(typeFirstHalf, number, packet[:len(packet)/2], to)
		c.sendPart(typeSecondHalf, number, packet[len(packet)/2:], to)
	}
}

func (c *carrier) sendPart(kind byte, number uint16, part []byte, to udp.Route) {
	header := binary.BigEndian.AppendUint16(append(make([]byte, 0, protocol.SplitBytes+len(part)), kind), number)
	c.Socket.Send(append(header, part...), to)
}

func (c *carrier) Receive(take udp.Taker) error {
	return c.Socket.Receive(func(packet []byte, from udp.Route, waited time.Duration) {
		if len(packet) > protocol.SplitBytes && packet[0] >= typeUnsplit && packet[0] <= typeSecondHalf {
			from.Split = true
			packet = c.join(halfID{from, binary.BigEndian.Uint16(packet[1:]), packet[0]}, packet[protocol.SplitBytes:])
		}
		switch {
		case len(packet) < leastEcho || packet[0] != typeEcho && packet[0] != typeEchoReply:
			take(packet, from, waited)
		case packet[0] == typeEchoReply && c.echoed != nil:
			c.echoed(binary.BigEndian.Uint64(packet[1:]), len(packet)+from.HeaderBytes())
		case packet[0] == typeEcho && c.echoes != nil && c.echoes.Allow():
			// The reply is no longer and draws none, so it can neither amplify nor loop.
			packet[0] = typeEchoReply
			c.Send(packet, from)
		}
	})
}

// join returns the packet that a part completes, or nil.
func (c *carrier) join(id halfID, part []byte) []byte {
	if len(part) > protocol.LongestHalf {
		return nil
	}
	if id.kind == typeUnsplit {
		return part
	}
	other := halfID{id.from, id.number, typeFirstHalf + typeSecondHalf - id.kind}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ageHalves()
	for _, halves := range []map[halfID][]byte{c.newer, c.older} {
		if half, ok := halves[other]; ok {
			delete(halves, other)
			if id.kind == typeFirstHalf {
				return slices.Concat(part, half)
			}
			return append(half, part...)
		}
	}
	c.newer[id] = slices.Clone(part)
	return nil
}

// ageHalves drops the halves that have waited for too long. It is called with mu.
func (c *carrier) ageHalves() {
	age := time.Since(c.newerSince)
	if age >= 2*halfLasts {
		c.newer = nil
	}
	if age >= halfLasts || len(c.newer) >= keptHalves {
		c.newer, c.older, c.newerSince = map[halfID][]byte{}, c.newer, time.Now()
	}
}

// streamRoute returns the route of the packets on a stream.
func streamRoute(s *stream.Conn) udp.Route { return udp.Route{Remote: s.Remote(), Stream: s} }

// readStream gives a stream's packets to the mux, until the stream ends.
//
// It drops envelopes. No stranger sees a hello on a stream, so no branch needs one there. And a copy
// of one from UDP would begin that handshake on a stream, from which a connection cannot move.
func (m *mux) readStream(s *stream.Conn) {
	from := streamRoute(s)
	s.Receive(func(packet []byte) {
		if len(packet) > 0 && packet[0] != typeEnvelope {
			m.take(packet, from, 0)
		}
	})
}
