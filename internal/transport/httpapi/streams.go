package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/transport/peeraddr"
)

// A branch without UDP dials the same port number by TCP, and that is commonly the one for HTTP.
// So a connection whose TLS hello names the branches' protocol is taken from the HTTP server at its
// first read. Until its branch is admitted, it has the limits of an anonymous HTTP connection.
const (
	// A whole fleet may reconnect through one proxy, so streams get so many times HTTP's anonymous memory.
	streamsGain = 4
	// A TLS record begins with its type, a version, and its length. A branch's hello takes under longestHello.
	handshakeRecord, recordHeader, longestHello = 22, 5, 4 << 10
)

// A StreamHandler serves a connection and closes it. It says when TLS has been set up, and when the peer has proved itself.
type StreamHandler func(conn net.Conn, secured, admitted func())

// streams are the connections of a protocol other than HTTP.
type streams struct {
	// accounts bounds strangers, apart from those of HTTP. It has no socket.
	accounts *listener
	// offer is the protocol's name as ALPN has it.
	offer  []byte
	handle StreamHandler
	// port is nil if all come by HTTP's.
	port net.Listener
}

// AcceptStreams passes the TLS connections that offer a protocol at an address to a handler.
// The address may be HTTP's, or overlap it. It must be called before Run.
func (s *Server) AcceptStreams(addr netip.AddrPort, protocol string, handle StreamHandler) (err error) {
	own := addrPort(s.listener.Addr())
	t := &streams{accounts: newListener(nil, true, s.memory, nil), offer: append([]byte{byte(len(protocol))}, protocol...), handle: handle}
	t.accounts.evicted = s.listener.evicted
	t.accounts.setAnonymousLimit(min(streamsGain*anonymousLimit, cmp.Or(s.memory/anonymousPart, streamsGain*anonymousLimit)), 4)
	s.streams = t
	var config net.ListenConfig
	if own.Port() == addr.Port() {
		s.listener.streams = t
		if own.Addr().IsUnspecified() || own.Addr() == addr.Addr().Unmap() {
			return nil
		}
		// Linux lets a socket for all addresses stand beside one for a single address only if both agree
		// to it. Each agrees for just this moment, so another process still finds the port taken.
		http := s.listener.Listener.(syscall.Conn)
		if err := sharePort(http, 1); err != nil {
			return err
		}
		defer func() {
			err = cmp.Or(err, sharePort(http, 0))
			if t.port != nil {
				err = cmp.Or(err, sharePort(t.port.(syscall.Conn), 0))
			}
		}()
		config.Control = func(_, _ string, raw syscall.RawConn) error { return setReusePort(raw, 1) }
	}
	t.port, err = config.Listen(context.Background(), "tcp", addr.String())
	if err == nil {
		go t.accept()
	}
	return err
}

func sharePort(socket syscall.Conn, on int) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return setReusePort(raw, on)
}

func setReusePort(raw syscall.RawConn, on int) (err error) {
	failure := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, on) })
	return cmp.Or(failure, err)
}

func (t *streams) accept() {
	for {
		tcp, err := t.port.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(100 * time.Millisecond) // the process is out of files
		default:
			t.serve(tcp, nil)
		}
	}
}

// serve starts the handler on a connection, from which some bytes have been read already.
func (t *streams) serve(tcp net.Conn, read []byte) {
	c := t.accounts.newConn(tcp)
	c.from, c.unread = peeraddr.Source(tcp.RemoteAddr()), read
	c.heard.Store(true)
	c.setAnonymous()
	secured := func() {
		c.secured.Store(true)
		c.releaseCore()
		// The handler bounds what it reads from now on.
		c.account(func(*listener) { c.inBody = true })
	}
	go t.handle(c, secured, func() { c.account(func(l *listener) { l.charge(c, 0) }) })
}

// SyscallConn lets a stream's handler ask the kernel about the socket.
func (c *conn) SyscallConn() (syscall.RawConn, error) {
	if socket, ok := c.Conn.(syscall.Conn); ok {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// readInner is the socket's Read. At the first call it hands a stream over, and the HTTP server sees the connection end.
func (c *conn) readInner(p []byte) (int, error) {
	if t := c.listener.streams; t != nil && !c.heard.Load() && c.unread == nil {
		c.unread = readHello(c.Conn)
		if len(c.unread) > recordHeader && c.unread[0] == handshakeRecord && bytes.Contains(c.unread, t.offer) && !c.released.Swap(true) {
			_ = c.Conn.SetDeadline(time.Time{}) // if it is closed, the handler's read says so
			t.serve(c.Conn, c.unread)
			c.unread, c.isStream = []byte{}, true
		}
	}
	switch {
	case c.isStream:
		return 0, errStream
	case len(c.unread) == 0:
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// errStream is a failed read, which the HTTP server does not answer.
var errStream = &net.OpError{Op: "read", Net: "stream", Err: net.ErrClosed}

// readHello returns a connection's first bytes, which are the whole record if they begin a TLS
// handshake. A failure is left for the next read to meet.
func readHello(tcp net.Conn) []byte {
	first := make([]byte, longestHello)
	n, _ := tcp.Read(first)
	fill := func(to int) {
		if n < to && to <= len(first) {
			more, _ := io.ReadFull(tcp, first[n:to])
			n += more
		}
	}
	if n > 0 && first[0] == handshakeRecord {
		fill(recordHeader)
		fill(recordHeader + int(binary.BigEndian.Uint16(first[3:])))
	}
	return bytes.Clone(first[:n])
}
