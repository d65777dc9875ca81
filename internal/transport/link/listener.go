package link

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/quic-go/quic-go"

	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

// ListenConfig sets up a coordinator's end of its links.
type ListenConfig struct {
	Identity *pki.Identity
	// Admit decides whether a branch with a valid certificate may connect, and
	// gives its link's nominal rate. The branch is told the error. Calls of
	// Admit may be concurrent.
	Admit func(name string, cert *x509.Certificate) (kbps int, err error)
	// Witness, if set, is shown the stamp in each dial, and the address that it came from. It
	// returns any that should replace it if the branch is refused. It must not block.
	Witness func(stamp []byte, from string) (newer []byte)
	// RefusalStamp, if set, returns what to send in place of that newer stamp to a branch that Admit has refused.
	RefusalStamp func(newer []byte, cert *x509.Certificate) []byte
	// Share is the part of each link that all coordinators together may take
	// over any 20 s, each way; 0 means DefaultShare.
	Share float64
	// PortPackets and PortKbps are what the coordinator's own line carries
	// each way in a second; 0 means 100,000 packets and 1 Gb/s.
	PortPackets, PortKbps int
	// Memory is the coordinator's limit, of which handshakes take a part; 0 means the default, which has room for all.
	Memory int
	// Outdated, if set, is told of a branch that Admit took but that speaks an older protocol.
	Outdated func(name string, why error)
	// Applications, if set, answers the requests of branches for certificates.
	Applications ApplicationHandler
	// Invitations, if set, returns the SHA-256 of the secret of each invitation, for ApplyToJoin.
	Invitations func() [][]byte
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// A Listener accepts the connections of branches.
type Listener struct {
	config     ListenConfig
	mux        *mux
	transport  *quic.Transport
	quic       *quic.Listener
	metrics    *metrics
	handshakes *handshakeLimit
	fleet      *protocol.Fleet
	// dropped is the socket's count, as last seen.
	dropped atomic.Int64
	serial  atomic.Uint64

	admitted chan *Conn
	ctx      context.Context // ends when the listener closes
	cancel   context.CancelFunc
	running  sync.WaitGroup
}

// Listen opens a UDP address to branches.
func Listen(addr string, config ListenConfig) (*Listener, error) {
	socket, err := udp.Open(addr)
	if err != nil {
		return nil, err
	}
	l, err := listen(socket, config)
	if err != nil {
		socket.Close()
	}
	return l, err
}

func listen(socket udp.Socket, config ListenConfig) (*Listener, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Share = cmp.Or(config.Share, DefaultShare)
	if !(config.Share >= 0.01 && config.Share <= 1) {
		return nil, fmt.Errorf("the share of a link must be from 0.01 to 1, not %v", config.Share)
	}
	server, err := config.Identity.ServerTLS()
	if err != nil {
		return nil, err
	}
	server.NextProtos = protocols

	l := &Listener{config: config, metrics: newMetrics(config.Registerer), admitted: make(chan *Conn)}
	applications := applicationTLS(config.Identity)
	server.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if config.Applications != nil && slices.Contains(hello.SupportedProtos, applicationProtocol) {
			return applications, nil
		}
		l.hearStamp(hello)
		return nil, nil
	}
	slots := mostHandshakes(config.Memory)
	l.mux = newMux(socket, newEnvelopes(fleetKeys(config.Identity), config.Invitations), handshakeQueue*slots, time.Now(), nil, nil)
	l.fleet = protocol.NewFleet(config.Share, config.PortPackets, config.PortKbps)
	l.transport = newTransport(l.mux)
	l.registerMetrics()
	l.handshakes = newHandshakeLimit(config.Registerer)
	l.handshakes.envelopes, l.handshakes.most = l.mux.envelopes, slots
	l.transport.VerifySourceAddress, l.transport.ConnContext = l.handshakes.needsProof, l.handshakes.begin
	metered := withApplicationStream(quicConfig())
	metered.Tracer = meterOf
	l.quic, err = l.transport.Listen(server, metered)
	if err != nil {
		return nil, err
	}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.running.Go(func() {
		defer l.cancel()
		// QUIC refuses connections once a few are waiting, so none waits for Admit.
		for {
			q, err := l.quic.Accept(l.ctx)
			if err != nil {
				return
			}
			l.running.Go(func() { l.admit(q) })
		}
	})
	return l, nil
}

func (l *Listener) admit(q *quic.Conn) {
	guard(q)
	if q.ConnectionState().TLS.NegotiatedProtocol == applicationProtocol {
		l.answerApplication(q)
		return
	}
	cert := q.ConnectionState().TLS.PeerCertificates[0]
	kbps, err := l.config.Admit(cert.Subject.CommonName, cert)
	if err == nil {
		err = checkProtocol(q, "branch")
		if err != nil && l.config.Outdated != nil {
			l.config.Outdated(cert.Subject.CommonName, err)
		}
	}
	var c *Conn
	if err == nil {
		c, err = newConn(l, q, cert, kbps)
	}
	if err != nil {
		l.metrics.failures.Inc()
		l.config.Logger.Debug("refused a branch", "branch", cert.Subject.CommonName, "address", q.RemoteAddr(), "error", err)
		l.refuse(q, cert, err)
		return
	}
	slotOf(q).free()
	// The branch closes the QUIC connection once it has had a beat.
	ctx, cancel := context.WithTimeout(l.ctx, protocol.IdleTimeout)
	defer cancel()
	defer func() { q.CloseWithError(protocol.CodeClosed, fmt.Sprint(cmp.Or(c.Err(), ctx.Err()))) }()
	select {
	case l.admitted <- c:
	case <-c.Done():
	case <-l.ctx.Done():
	}
	select {
	case <-q.Context().Done():
	case <-c.Done():
	case <-ctx.Done():
	}
}

// Port returns how much the coordinator's own port carries each way, with acknowledgements and IP and UDP
// headers. It is for the caller to spread its calls so that they and their replies fit. The figures are
// the configured ones, lowered for a while if the host has dropped packets since they were last asked for.
func (l *Listener) Port() (packetsPerSecond, bytesPerSecond float64) {
	now, dropped := time.Since(l.mux.origin), l.mux.socket.Dropped()
	if l.dropped.Swap(dropped) < dropped {
		l.fleet.Dropped(now)
	}
	return l.fleet.Port(now)
}

// Troubled returns how many links are overdue, delayed or losing packets.
func (l *Listener) Troubled() int { return l.fleet.Troubled() }

// Backlog returns how long a packet and its answer now wait in this host.
func (l *Listener) Backlog() time.Duration { return l.mux.socket.Behind() }

// Accept returns the next admitted connection, or net.ErrClosed after Close.
func (l *Listener) Accept(ctx context.Context) (*Conn, error) {
	select {
	case c := <-l.admitted:
		return c, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Addr returns the address that the listener is bound to.
func (l *Listener) Addr() net.Addr { return l.quic.Addr() }

// Close ends the listener and all its connections, and tells the branches.
func (l *Listener) Close() error {
	l.cancel()
	l.running.Wait()
	return errors.Join(l.mux.close("the coordinator is stopping"), l.transport.Close())
}
