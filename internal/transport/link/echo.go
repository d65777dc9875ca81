package link

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/fernway/treetop/internal/transport/link/stream"
	"github.com/fernway/treetop/internal/transport/link/udp"
)

// An echo shows whether UDP carries a packet of some length to a coordinator and back. It is its
// type, an id of 8 bytes, and padding. It needs no connection, and leaves no state.
const (
	leastEcho = 9
	// Echoes of one kind are echoEvery apart, and the last has echoTakes to come back.
	echoEvery, echoTakes = 700 * time.Millisecond, 1200 * time.Millisecond
	echoTries            = 3
)

// ErrNoUDP means that no echo came back, or none of full length even in halves.
var ErrNoUDP = errors.New("UDP gets no answer")

// A prober finds out what UDP carries. It makes one search at a time.
type prober struct {
	// send reports whether the packet could go. If not, it is offered again.
	send func(packet []byte, to udp.Route) bool
	// replies has the ids of the echoes that have come back.
	replies chan uint64
}

func newProber(send func(packet []byte, to udp.Route) bool) *prober {
	return &prober{send: send, replies: make(chan uint64, 16)}
}

// echoed is for a carrier.
func (p *prober) echoed(id uint64, _ int) {
	select {
	case p.replies <- id:
	default:
	}
}

// findRoute returns a route by UDP, to one of the addresses, that carries the longest packet both ways.
func (p *prober) findRoute(ctx context.Context, addrs []netip.AddrPort) (udp.Route, error) {
	var routes []udp.Route
	for _, addr := range addrs {
		routes = append(routes, udp.Route{Remote: addr})
	}
	whole, err := p.echo(ctx, leastEcho, routes...)
	if err != nil {
		return whole, err
	}
	if _, err := p.echo(ctx, maxPacket, whole); !errors.Is(err, ErrNoUDP) {
		return whole, err
	}
	split, err := p.echo(ctx, maxPacket, udp.Route{Remote: whole.Remote, Split: true})
	if err != nil {
		return split, err
	}
	// The whole ones may only have met a full queue.
	if _, err := p.echo(ctx, maxPacket, whole); !errors.Is(err, ErrNoUDP) {
		return whole, err
	}
	return split, nil
}

// echo returns the first of the routes by which an echo of some length comes back.
func (p *prober) echo(ctx context.Context, length int, routes ...udp.Route) (udp.Route, error) {
	for len(p.replies) > 0 {
		<-p.replies
	}
	first, packet := rand.Uint64(), make([]byte, length)
	packet[0] = typeEcho
	for try := 0; try < echoTries && len(routes) > 0; try++ {
		for i, to := range routes {
			binary.BigEndian.PutUint64(packet[1:], first+uint64(i))
			for !p.send(packet, to) {
				select {
				case <-time.After(minBackoff):
				case <-ctx.Done():
					return udp.Route{}, ctx.Err()
				}
			}
		}
		wait := echoEvery
		if try == echoTries-1 {
			wait = echoTakes
		}
		for next := time.After(wait); next != nil; {
			select {
			case id := <-p.replies:
				if id-first < uint64(len(routes)) {
					return routes[id-first], nil
				}
			case <-next:
				next = nil
			case <-ctx.Done():
				return udp.Route{}, ctx.Err()
			}
		}
	}
	return udp.Route{}, ErrNoUDP
}

// ProbeUDP returns the transport by which UDP reaches the coordinator at HOST:PORT, or ErrNoUDP.
func ProbeUDP(ctx context.Context, addr string) (transport string, err error) {
	addrs, err := resolve(ctx, addr)
	if err != nil {
		return "", err
	}
	to, err := applicant{openSocket: udp.OpenAnyPort}.findRoute(ctx, addrs)
	return to.Transport(), err
}

// ProbeTCP opens and closes a stream to the coordinator at HOST:PORT, and says which way it went.
func ProbeTCP(ctx context.Context, addr string, dialer *stream.Dialer) (way string, err error) {
	addrs, _ := resolve(ctx, addr) // a proxy needs none
	s, way, err := dialer.Dial(ctx, addr, addrs)
	if err == nil {
		s.Close()
	}
	return way, err
}

// findRoute is the prober's, from a socket of its own.
func (a applicant) findRoute(ctx context.Context, addrs []netip.AddrPort) (udp.Route, error) {
	socket, err := a.openSocket()
	if err != nil {
		return udp.Route{}, err
	}
	c := &carrier{Socket: udp.Plain{PacketConn: socket}}
	p := newProber(func(packet []byte, to udp.Route) bool {
		a.pay(len(packet) + to.HeaderBytes())
		c.Send(packet, to)
		return true
	})
	c.echoed = p.echoed
	defer c.Close()
	go c.Receive(func([]byte, udp.Route, time.Duration) {})
	return p.findRoute(ctx, addrs)
}
