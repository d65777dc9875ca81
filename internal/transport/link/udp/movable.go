package udp

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A Movable is a net.PacketConn that can move to a new port while it is in use. Deadlines do not move with it.
type Movable struct {
	open    func() (net.PacketConn, error)
	current atomic.Pointer[net.PacketConn]
	// mu keeps Move and Close apart.
	mu     sync.Mutex
	closed bool
}

// OpenMovable returns a socket whose ports come from open.
func OpenMovable(open func() (net.PacketConn, error)) (*Movable, error) {
	socket, err := open()
	if err != nil {
		return nil, err
	}
	m := &Movable{open: open}
	m.current.Store(&socket)
	return m, nil
}

// Move takes a new port, and closes the old. If none opens, the old one stays.
func (m *Movable) Move() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		return
	}
	if socket, err := m.open(); err == nil {
		_ = (*m.current.Swap(&socket)).Close() // nothing more is wanted of it
	}
}

func (m *Movable) ReadFrom(packet []byte) (int, net.Addr, error) {
	for {
		socket := m.current.Load()
		n, from, err := (*socket).ReadFrom(packet)
		if err == nil || socket == m.current.Load() {
			return n, from, err
		}
	}
}

func (m *Movable) Close() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closed = true
	return m.socket().Close()
}

func (m *Movable) socket() net.PacketConn { return *m.current.Load() }

func (m *Movable) WriteTo(packet []byte, to net.Addr) (int, error) {
	return m.socket().WriteTo(packet, to)
}

func (m *Movable) LocalAddr() net.Addr                { return m.socket().LocalAddr() }
func (m *Movable) SetDeadline(t time.Time) error      { return m.socket().SetDeadline(t) }
func (m *Movable) SetReadDeadline(t time.Time) error  { return m.socket().SetReadDeadline(t) }
func (m *Movable) SetWriteDeadline(t time.Time) error { return m.socket().SetWriteDeadline(t) }
