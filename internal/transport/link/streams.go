package link

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/link/stream"
	"github.com/fernway/treetop/internal/transport/link/udp"
)

// StreamProtocol is the name in ALPN of the connections that ServeStream takes.
const StreamProtocol = stream.Protocol

// strangersStreamLasts leaves time for a branch's last echoes, and then a handshake or an application.
const strangersStreamLasts = 2 * applicationTimeout

// ServeStream takes a branch's TCP connection, and returns when that has ended. The caller limits
// how many strangers hold one. It is told when TLS has been set up, and when a branch is admitted.
// The handshakes on a stream have the same limits as those over UDP.
func (l *Listener) ServeStream(tcp net.Conn, secured, admitted func()) {
	s, err := l.streams.Accept(l.ctx, tcp, admitted)
	if err != nil {
		return
	}
	secured()
	defer time.AfterFunc(strangersStreamLasts, func() {
		if !s.Admitted() {
			s.Close()
		}
	}).Stop()
	// The mux stops once it has told every branch why.
	go func() {
		select {
		case <-l.mux.stopped:
			s.Close()
		case <-s.Context().Done():
		}
	}()
	l.mux.readStream(s)
}

// dialStream returns the route of a new stream, whose dial it tells pay of. The dialer and the book may be nil.
func dialStream(ctx context.Context, dialer *stream.Dialer, book *addressBook, pay func(wire int), addr string, addrs []netip.AddrPort) (udp.Route, error) {
	if dialer == nil {
		return udp.Route{}, errors.ErrUnsupported
	}
	paying := *dialer
	paying.Pay = pay
	if book != nil {
		paying.Proxies = book
	}
	s, _, err := paying.Dial(ctx, addr, addrs)
	if err != nil {
		return udp.Route{}, err
	}
	return streamRoute(s), nil
}

// Transport returns how the connection's packets travel: "udp", "udp-split" or "tcp".
func (c *Conn) Transport() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.route.Transport()
}

// protocolStream returns the connection's stream as the protocol sees it, or nil.
func (e *endpoint) protocolStream() protocol.Stream {
	if e.route.Stream == nil {
		return nil
	}
	return e.route.Stream
}

// followTransport counts the connection under its transport. If that is a stream, the two end together.
func (e *endpoint) followTransport() {
	count := e.metrics.transports.WithLabelValues(e.route.Transport())
	count.Inc()
	context.AfterFunc(e.ctx, count.Dec)
	s := e.route.Stream
	if s == nil {
		return
	}
	s.Admit()
	context.AfterFunc(e.ctx, s.Close)
	context.AfterFunc(s.Context(), func() {
		now := e.enter()
		defer e.leave(now)
		e.end.Stop(context.Cause(s.Context()))
	})
}
