package emulator

import (
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// A branch that runs in the emulator's own process need not reach its link through the kernel. That
// halves the system calls of each packet, and changes nothing in how the link delays or loses it.

// An innerSocket holds innerPackets unread, as a kernel's does. A relay leaves up to lentPackets for such sockets to fill.
const innerPackets, lentPackets = 256, 256

// OpenSocket returns a socket that reaches the link's Addrs, and nothing else. It has no deadlines.
func (l *Link) OpenSocket() (net.PacketConn, error) {
	return &innerSocket{link: l, inbox: make(chan *packet, innerPackets), closed: make(chan struct{})}, nil
}

type innerSocket struct {
	link    *Link
	inbox   chan *packet
	closed  chan struct{}
	closing sync.Once
}

// A mailbox passes packets between a relay's loop and its inner sockets.
type mailbox struct {
	mu            sync.Mutex
	posted, spare []*packet
	stopped       bool
}

func (s *innerSocket) WriteTo(data []byte, to net.Addr) (int, error) {
	if s.isClosed() {
		return 0, net.ErrClosed
	}
	r, m := s.link.relay, &s.link.relay.mail
	at := slices.IndexFunc(s.link.routes, func(route *route) bool {
		addr, ok := to.(*net.UDPAddr)
		return ok && addr.Port == route.addr.Port && addr.IP.Equal(route.addr.IP)
	})
	m.mu.Lock()
	defer m.mu.Unlock()
	if at < 0 || m.stopped {
		return len(data), nil
	}
	p, route := takePacket(&m.spare), s.link.routes[at]
	*p = packet{due: time.Since(r.start), route: route, way: up, onLink: true, to: route.target, inner: s, data: append(p.data[:0], data...)}
	m.posted = append(m.posted, p)
	if len(m.posted) == 1 {
		r.poller.interrupt()
	}
	return len(data), nil
}

// collect puts the packets that inner sockets have sent on their links.
func (r *relay) collect() {
	m := &r.mail
	m.mu.Lock()
	r.collected, m.posted = m.posted, r.collected[:0]
	r.spare = append(r.spare, m.spare...)
	kept := max(len(r.spare)-lentPackets, len(r.spare)/2)
	r.spare, m.spare = r.spare[:kept], append(m.spare[:0], r.spare[kept:]...)
	m.mu.Unlock()
	for _, p := range r.collected {
		p.route.inner, p.inner = p.inner, nil
		r.enter(p)
	}
}

// pass gives the socket a packet to keep, and reports whether it had room.
func (s *innerSocket) pass(p *packet) bool {
	select {
	case s.inbox <- p:
		return true
	default:
		return false
	}
}

func (s *innerSocket) ReadFrom(into []byte) (int, net.Addr, error) {
	select {
	case <-s.closed:
		return 0, nil, net.ErrClosed
	case p := <-s.inbox:
		n, from, m := copy(into, p.data), p.route.addr, &s.link.relay.mail
		m.mu.Lock()
		defer m.mu.Unlock()
		m.spare = append(m.spare, p)
		return n, from, nil
	}
}

func (s *innerSocket) isClosed() bool {
	select {
	case <-s.closed:
		return true
	default:
		return false
	}
}

func (s *innerSocket) Close() error {
	s.closing.Do(func() { close(s.closed) })
	return nil
}

func (*innerSocket) LocalAddr() net.Addr              { return &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)} }
func (*innerSocket) SetDeadline(time.Time) error      { return errors.ErrUnsupported }
func (*innerSocket) SetReadDeadline(time.Time) error  { return errors.ErrUnsupported }
func (*innerSocket) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }

// takePacket takes one from some spare ones, or makes one.
func takePacket(spare *[]*packet) *packet {
	if len(*spare) == 0 {
		return &packet{data: make([]byte, 0, netmodel.MaxPayload)}
	}
	p := (*spare)[len(*spare)-1]
	*spare = (*spare)[:len(*spare)-1]
	return p
}
