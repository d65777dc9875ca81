package link

import (
	"crypto/cipher"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// handshakeQueue is how many of QUIC's packets may wait for it, while handshakes keep all cores busy.
	handshakeQueue = 4 * maxHandshakes
	// A large fleet is reset within a few seconds, and a flood draws no more than that.
	resetsPerSecond, resetsAtOnce = 10_000, 2_000
)

// A mux reads a socket, and gives each packet to its connection or to QUIC. A
// connection handles its packets on the socket's readers, and has none of its own.
type mux struct {
	socket udpSocket
	alarms alarms
	// A coordinator has a resetKey, which makes a token of a connection's id.
	resetKey cipher.Block
	resets   *rate.Limiter

	handshakes chan handshakePacket
	stopped    chan struct{} // closed when reading has ended, because of err
	err        error

	mu        sync.Mutex // comes after an endpoint's
	endpoints map[connectionID]*endpoint
}

type handshakePacket struct {
	data []byte
	from route
}

func newMux(socket udpSocket, resetKey cipher.Block) *mux {
	m := &mux{
		socket: socket, resetKey: resetKey, resets: rate.NewLimiter(resetsPerSecond, resetsAtOnce),
		alarms:  alarms{origin: time.Now(), groups: map[time.Duration]*alarmGroup{}},
		stopped: make(chan struct{}), endpoints: map[connectionID]*endpoint{},
	}
	if m.handshakes = make(chan handshakePacket, handshakeQueue); resetKey == nil {
		m.handshakes = make(chan handshakePacket, maxCoordinators)
	}
	go func() {
		defer close(m.stopped)
		m.err = socket.read(m.take)
	}()
	return m
}

func (m *mux) take(packet []byte, from route) {
	if len(packet) < idBytes+tokenBytes {
		return
	}
	if packet[0] < typeUntracked || packet[0] > typeReset {
		select {
		case m.handshakes <- handshakePacket{slices.Clone(packet), from}:
		default:
		}
		return
	}
	id := readID(packet)
	m.mu.Lock()
	e := m.endpoints[id]
	m.mu.Unlock()
	if e != nil {
		e.take(packet, from)
	} else if m.resetKey != nil && len(packet) > headerBytes+tagBytes && m.resets.Allow() {
		// A stateless reset (RFC 9000, section 10.3). It is shorter than any
		// packet that draws one, so it can neither amplify nor loop.
		m.socket.write(append(appendID(nil, typeReset, id), m.resetToken(id)...), from)
	}
}

// resetToken is a secret of the two ends for as long as the connection lasts.
func (m *mux) resetToken(id connectionID) []byte {
	token := append(appendID(nil, typeReset, id), make([]byte, tokenBytes-idBytes)...)
	m.resetKey.Encrypt(token, token)
	return token
}

func (m *mux) add(e *endpoint) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.endpoints[e.codec.id] != nil {
		return errors.New("another connection has the same id")
	}
	m.endpoints[e.codec.id] = e
	return nil
}

func (m *mux) remove(e *endpoint) {
	m.alarms.set(e, time.Time{}, time.Time{})
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.endpoints, e.codec.id)
}

// close ends all connections, at a pace that a port can carry, and then closes the socket.
func (m *mux) close(reason string) error {
	m.mu.Lock()
	endpoints := slices.Collect(maps.Values(m.endpoints))
	m.mu.Unlock()
	for i, e := range endpoints {
		if e.close(codeClosed, reason); i%32 == 31 {
			time.Sleep(airtime(32*closeCopies, FirstPacketRate))
		}
	}
	err := m.socket.Close()
	<-m.stopped
	return err
}

// A handshakeSocket is a mux as QUIC sees it. Its addresses are routes.
type handshakeSocket struct{ mux *mux }

func (s handshakeSocket) ReadFrom(b []byte) (int, net.Addr, error) {
	select {
	case p := <-s.mux.handshakes:
		return copy(b, p.data), p.from, nil
	case <-s.mux.stopped:
		return 0, nil, s.mux.err
	}
}

func (s handshakeSocket) WriteTo(b []byte, to net.Addr) (int, error) {
	s.mux.socket.write(b, to.(route))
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
