// Package stream carries a link's packets over TLS on TCP, for a site that UDP cannot leave.
//
// The packets are the very ones that UDP would carry, each after its length in two big-endian
// bytes. They prove both identities and are sealed, so the stream's own TLS checks no certificate.
// It is there because firewalls and proxies expect it. This package knows nothing of what is in a
// packet.
package stream

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"time"
)

// Protocol is the stream's name in ALPN, by which it can share a port with HTTP.
const Protocol = "treetop-stream/1"

const (
	// MaxPacket is the longest packet that a stream carries.
	MaxPacket   = 1500
	lengthBytes = 2
	// recordBytes is what TLS adds to a packet.
	recordBytes = 22
	// These are the IP and TCP headers, with timestamps.
	ipv4Bytes, ipv6Bytes = 52, 72

	// Packets wait for TCP as they would for a router: so many at most, and for so long. The rest
	// are dropped, or a test of the link's rate would be delivered whole, however slow the link.
	queuePackets, longestWait = 256, 2 * time.Second
	// strangersPackets may wait for a peer that has not been admitted. A handshake needs fewer.
	strangersPackets = 24
	// A write that takes backlogAfter is waiting for the network.
	backlogAfter = 20 * time.Millisecond
	// linger is how long a closed stream has to deliver its last packets.
	linger = 3 * time.Second
	// mostUnsent is about how much the kernel may hold without having sent it.
	mostUnsent = 2 << 10
	// A proxy's repeats do not show in our own socket. It is taken to repeat one byte in proxyRepeats, which covers 14% of loss.
	proxyRepeats = 6
)

var errClosed = errors.New("the TCP connection was closed")

// A Conn is one stream. It is safe for concurrent use.
type Conn struct {
	tls    *tls.Conn
	kernel kernelSocket
	// segmentBytes is ipv4Bytes or ipv6Bytes.
	segmentBytes int
	remote       netip.AddrPort
	// proxied is set before the first Send.
	proxied bool
	// ctx ends with the stream.
	ctx    context.Context
	cancel context.CancelCauseFunc

	queue chan queued
	// admitted, if set, is called once for the first Admit.
	admitted   func()
	isAdmitted atomic.Bool
	// writingSince is when the write under way began, as a time since opened, or 0.
	opened       time.Time
	writingSince atomic.Int64
	// acks is the bytes of TCP's acknowledgements since the writer last looked.
	acks, overhead atomic.Int64
}

type queued struct {
	framed []byte
	at     time.Time
}

func newConn(secure *tls.Conn, tcp net.Conn, admitted func()) *Conn {
	c := &Conn{
		tls: secure, kernel: kernelSocketOf(tcp), segmentBytes: ipv4Bytes,
		queue: make(chan queued, queuePackets), admitted: admitted, opened: time.Now(),
	}
	remote := tcp.RemoteAddr().(*net.TCPAddr).AddrPort()
	c.remote = netip.AddrPortFrom(remote.Addr().Unmap(), remote.Port())
	if c.remote.Addr().Is6() {
		c.segmentBytes = ipv6Bytes
	}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.kernel.limitUnsent(mostUnsent)
	go c.write()
	return c
}

// Remote returns the address of the TCP connection's other end, which may be a proxy.
func (c *Conn) Remote() netip.AddrPort { return c.remote }

// HeaderBytes returns what IP, TCP, TLS and the length add to each packet.
func (c *Conn) HeaderBytes() int { return c.segmentBytes + recordBytes + lengthBytes }

// Context ends with the stream, and has the cause.
func (c *Conn) Context() context.Context { return c.ctx }

// Admit lifts the limits on a stranger from the stream.
func (c *Conn) Admit() {
	if !c.isAdmitted.Swap(true) && c.admitted != nil {
		c.admitted()
	}
}

// Admitted reports whether Admit has been called.
func (c *Conn) Admitted() bool { return c.isAdmitted.Load() }

// Send neither blocks nor keeps the packet. It drops one for which the queue has no room.
func (c *Conn) Send(packet []byte) {
	if len(c.queue) >= strangersPackets && !c.isAdmitted.Load() {
		return
	}
	framed := binary.BigEndian.AppendUint16(make([]byte, 0, lengthBytes+len(packet)), uint16(len(packet)))
	select {
	case c.queue <- queued{append(framed, packet...), time.Now()}:
	default:
	}
}

// Backlogged reports whether TCP is holding packets back. The sender should then keep its next
// ones, so that a more urgent message can still pass them.
func (c *Conn) Backlogged() bool {
	since := time.Duration(c.writingSince.Load())
	return since != 0 && time.Since(c.opened)-since > backlogAfter
}

// Overhead returns the bytes that TCP has sent since the last call, beyond the packets with their
// HeaderBytes: acknowledgements, repeats, and the headers of packets that took several segments.
func (c *Conn) Overhead() int { return int(c.overhead.Swap(0)) }

func (c *Conn) write() {
	// credit is what has been counted but not yet sent. It is bounded, or acknowledgements that
	// were saved long ago would hide today's repeats.
	credit, sent := 0, c.kernel.sentBytes(c.segmentBytes)
	for {
		var p queued
		select {
		case p = <-c.queue:
		case <-c.ctx.Done():
			if len(c.queue) == 0 {
				_ = c.tls.CloseWrite() // the other end then closes too, or else linger ends it
				return
			}
			p = <-c.queue
		}
		if time.Since(p.at) > longestWait {
			continue
		}
		c.writingSince.Store(int64(time.Since(c.opened)) + 1)
		_, err := c.tls.Write(p.framed)
		c.writingSince.Store(0)
		if err != nil {
			c.abort(err)
			return
		}
		before := sent
		sent = c.kernel.sentBytes(c.segmentBytes)
		wire := len(p.framed) - lengthBytes + c.HeaderBytes()
		if c.proxied {
			c.overhead.Add(int64(wire / proxyRepeats))
		}
		counted := wire + int(c.acks.Swap(0))
		credit = min(credit+counted-(sent-before), 8*mostUnsent)
		if credit < 0 {
			c.overhead.Add(int64(-credit))
			credit = 0
		}
	}
}

// Receive passes each packet to take, which may change it but not keep it, until the stream ends.
func (c *Conn) Receive(take func(packet []byte)) {
	for buffer := make([]byte, MaxPacket); ; {
		packet, err := c.read(buffer)
		if err != nil {
			c.abort(err)
			return
		}
		// Each packet is taken to draw an acknowledgement, since a proxy's would not show here.
		c.acks.Add(int64(c.segmentBytes))
		c.overhead.Add(int64(c.segmentBytes))
		take(packet)
	}
}

func (c *Conn) read(buffer []byte) ([]byte, error) {
	if _, err := io.ReadFull(c.tls, buffer[:lengthBytes]); err != nil {
		return nil, err
	}
	length := int(binary.BigEndian.Uint16(buffer))
	if length > len(buffer) {
		return nil, fmt.Errorf("a packet has %d bytes, and the limit is %d", length, len(buffer))
	}
	_, err := io.ReadFull(c.tls, buffer[:length])
	return buffer[:length], err
}

func (c *Conn) abort(why error) {
	c.cancel(fmt.Errorf("%w: %w", errClosed, why))
	_ = c.tls.NetConn().Close() // nothing is left to tell
}

// Close ends the stream once the packets that are waiting have left. It does not block.
func (c *Conn) Close() {
	if c.ctx.Err() == nil {
		c.cancel(errClosed)
		time.AfterFunc(linger, func() { c.abort(net.ErrClosed) })
	}
}
