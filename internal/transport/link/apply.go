package link

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/link/stream"
	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

// A branch that needs a certificate cannot open a link, so it applies for one: a
// request and a reply on a QUIC stream, at the same port under a protocol of its own.

const (
	applicationProtocol = "treetop-apply/1"
	// maxApplication bounds a reply, which takes under 3 KB. A request takes under 200 bytes.
	maxApplication, maxRequest = 12 << 10, 4 << 10
	applicationTimeout         = 20 * time.Second
	// An application in envelopes asks so often for the replies that may have gone to a stranger.
	remindEvery = 500 * time.Millisecond
)

// An ApplicationHandler answers a request from the holder of the key of chain's first certificate.
// Nothing else about chain has been verified. It reports whether the request was granted.
type ApplicationHandler func(ctx context.Context, from string, chain []*x509.Certificate, request []byte) (reply []byte, granted bool)

// applicationTLS returns a configuration that lets an applicant in, for that protocol alone.
func applicationTLS(identity *pki.Identity) *tls.Config {
	config := identity.ApplicationTLS()
	config.NextProtos = []string{applicationProtocol}
	// An applicant's certificates are kept though nobody vouches for them, and a URI of two bytes takes 150 once it is parsed.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if slices.ContainsFunc(state.PeerCertificates, func(cert *x509.Certificate) bool { return len(cert.URIs) > 0 }) {
			return errors.New("no branch's certificate has a URI")
		}
		return nil
	}
	return config
}

func withApplicationStream(config *quic.Config) *quic.Config {
	config.MaxIncomingStreams, config.InitialStreamReceiveWindow, config.MaxStreamReceiveWindow = 1, maxRequest, maxRequest
	return config
}

// answerApplication keeps the handshake's slot unless the request is granted, so the limits on strangers hold here too.
func (l *Listener) answerApplication(q *quic.Conn) {
	defer q.CloseWithError(protocol.CodeClosed, "")
	ctx, cancel := context.WithTimeout(l.ctx, applicationTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { q.CloseWithError(protocol.CodeClosed, "") })()
	exchange, err := q.AcceptStream(ctx)
	if err != nil {
		return
	}
	request, err := io.ReadAll(io.LimitReader(exchange, maxRequest))
	if err != nil {
		return
	}
	reply, granted := l.config.Applications(ctx, q.RemoteAddr().String(), q.ConnectionState().TLS.PeerCertificates, request)
	_, _ = exchange.Write(reply) // a branch that misses it applies again
	_ = exchange.Close()
	// The branch closes the connection once it has the reply.
	<-q.Context().Done()
	if granted {
		slotOf(q).free()
	}
}

// Apply sends one request to the coordinator at HOST:PORT, and returns its reply. It tries each of the
// host's addresses in turn and, if none answers, the other transports.
func Apply(ctx context.Context, addr string, config *tls.Config, request []byte) (reply []byte, err error) {
	return applicant{openSocket: udp.OpenAnyPort, streams: stream.FromEnvironment(os.Getenv)}.apply(ctx, addr, config, request)
}

// ApplyInEnvelopes is Apply for a branch that has the fleet's secret. A stranger who sees the packets cannot spoil it.
// It fails behind a relay that answers from another address.
func ApplyInEnvelopes(ctx context.Context, identity *pki.Identity, addr string, config *tls.Config, request []byte) (reply []byte, err error) {
	return applicant{openSocket: udp.OpenAnyPort, keys: fleetKeys(identity)}.apply(ctx, addr, config, request)
}

// ApplyToJoin is ApplyInEnvelopes for a branch that has only an invitation, whose secret has that SHA-256. It also fails at a coordinator that does not know the invitation.
func ApplyToJoin(ctx context.Context, invitation []byte, addr string, config *tls.Config, request []byte) (reply []byte, err error) {
	return applicant{openSocket: udp.OpenAnyPort, keys: joinKeys(invitation)}.apply(ctx, addr, config, request)
}

type applicant struct {
	openSocket func() (net.PacketConn, error)
	// keys, if set, seal the envelopes.
	keys *envelopeKeys
	// streams, if set, lets it use the other transports.
	streams *stream.Dialer
	// payer, if set, has the share that it keeps to.
	payer *target
	// addresses may be nil.
	addresses *addressBook
}

func (a applicant) pay(wire int) {
	if a.payer != nil {
		a.payer.pay(wire)
	}
}

func (a applicant) apply(ctx context.Context, addr string, config *tls.Config, request []byte) (reply []byte, err error) {
	if payer, ok := ctx.Value(payerKey{}).(*target); ok {
		a.payer, a.addresses = payer, payer.addresses
	}
	addrs, err := a.addresses.resolve(ctx, addr)
	for _, to := range addrs {
		reply, err = a.applyAt(ctx, udp.Route{Remote: to}, config, request)
		if err == nil || ctx.Err() != nil {
			return reply, err
		}
	}
	if a.streams == nil {
		return nil, err
	}
	// As for a branch's dials, an echo says whether UDP is at fault. The error cannot: a firewall or a missing route gives many kinds.
	to, failure := a.findFallback(ctx, addr, addrs)
	if failure != nil || to.Transport() == udp.TransportUDP {
		return nil, errors.Join(err, failure)
	}
	if to.Stream != nil {
		defer to.Stream.Close()
	}
	return a.applyAt(ctx, to, config, request)
}

// findFallback returns the best route after a failure of whole UDP, which may be that again.
func (a applicant) findFallback(ctx context.Context, addr string, addrs []netip.AddrPort) (udp.Route, error) {
	to, err := a.findRoute(ctx, addrs)
	if !errors.Is(err, ErrNoUDP) {
		return to, err
	}
	return dialStream(ctx, a.streams, a.addresses, a.pay, addr, addrs)
}

// dial returns a connection, and what closes its socket.
func (a applicant) dial(ctx context.Context, to udp.Route, config *tls.Config) (q *quic.Conn, closeSocket func(), err error) {
	socket, err := a.openSocket()
	if err != nil {
		return nil, func() {}, err
	}
	if a.keys == nil && to.Transport() == udp.TransportUDP {
		q, err = quic.Dial(ctx, smallSocket{socket}, net.UDPAddrFromAddrPort(to.Remote), config, quicConfig())
		return q, func() { socket.Close() }, err
	}
	// The socket pays for datagrams, but a stream's packets do not pass it.
	dialled, drew := func(int, bool) bool { return true }, func(int) {}
	if to.Stream != nil && a.payer != nil {
		dialled, drew = func(wire int, _ bool) bool { a.pay(wire); return true }, a.payer.drew
	}
	m := newMux(&carrier{Socket: udp.Plain{PacketConn: socket}}, newEnvelopes(a.keys, nil), branchQueue, time.Now(), dialled, drew)
	kind := strictDial
	if a.keys == nil {
		kind = plainDial
	}
	m.envelopes.begin(to.Remote, kind)
	if to.Stream != nil {
		go m.readStream(to.Stream)
	}
	m.flights.begin()
	transport := newTransport(m)
	q, err = transport.Dial(ctx, to, config, m.flights.traced(quicConfig()))
	if err == nil && a.keys != nil {
		go remind(q, m)
	}
	return q, func() { _ = errors.Join(m.close(""), transport.Close()) }, err
}

func remind(q *quic.Conn, m *mux) {
	for {
		select {
		case <-time.After(remindEvery):
			m.socket.Send(m.envelopes.reminder(), unmetered(q.RemoteAddr()))
		case <-q.Context().Done():
			return
		}
	}
}

func (a applicant) applyAt(ctx context.Context, to udp.Route, config *tls.Config, request []byte) ([]byte, error) {
	if payer := a.payer; payer != nil {
		if err := payer.awaitRoom(ctx); err != nil {
			return nil, err
		}
		open := a.openSocket
		a.openSocket = func() (net.PacketConn, error) {
			socket, err := open()
			return paidSocket{socket, payer.dialer, udp.Route{Remote: to.Remote}.HeaderBytes()}, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, applicationTimeout)
	defer cancel()
	config.NextProtos = []string{applicationProtocol}
	q, closeSocket, err := a.dial(ctx, to, config)
	defer closeSocket()
	if err != nil {
		return nil, err
	}
	defer q.CloseWithError(protocol.CodeClosed, "")
	defer context.AfterFunc(ctx, func() { q.CloseWithError(protocol.CodeClosed, "") })()
	exchange, err := q.OpenStream()
	if err != nil {
		return nil, err
	}
	_, err = exchange.Write(request)
	if err := errors.Join(err, exchange.Close()); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(exchange, maxApplication))
}

// A smallSocket keeps the system's buffers. QUIC would otherwise ask for megabytes, and complain of not getting them.
type smallSocket struct{ net.PacketConn }

func (smallSocket) SetReadBuffer(int) error  { return nil }
func (smallSocket) SetWriteBuffer(int) error { return nil }

type payerKey struct{}

// WithinShare returns a context whose applications keep to the share of the slowest link. It is for a process that makes no dials.
func WithinShare(ctx context.Context) context.Context {
	return (&dialer{origin: time.Now(), addresses: unsavedAddressBook(stream.FromEnvironment(os.Getenv))}).paying(ctx)
}

func (d *dialer) paying(ctx context.Context) context.Context {
	return context.WithValue(ctx, payerKey{}, &target{dialer: d, first: true, applies: true})
}

// A paidSocket counts its packets against a branch's share.
type paidSocket struct {
	net.PacketConn
	payer       *dialer
	headerBytes int
}

func (s paidSocket) WriteTo(packet []byte, to net.Addr) (int, error) {
	s.payer.pay(len(packet) + s.headerBytes)
	return s.PacketConn.WriteTo(packet, to)
}

func (s paidSocket) ReadFrom(packet []byte) (int, net.Addr, error) {
	n, from, err := s.PacketConn.ReadFrom(packet)
	if err == nil {
		s.payer.drew(n + s.headerBytes)
	}
	return n, from, err
}
