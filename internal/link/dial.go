package link

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fernway/treetop/internal/pki"
)

const (
	// A branch waits about a quarter of the outage so far before it dials again,
	// within these limits.
	minBackoff, maxBackoff = 200 * time.Millisecond, 10 * time.Second
	// A connection that ends sooner than this does not end an outage.
	settledAfter = 5 * time.Second
	// renewalEvery is how often a branch looks for a renewed certificate.
	renewalEvery = time.Minute

	// alertNoProtocol is TLS's no_application_protocol, as a QUIC error.
	alertNoProtocol = 0x100 + 120
	// connectionRefused is QUIC's CONNECTION_REFUSED.
	connectionRefused = 2
)

// DialConfig sets up a branch's end of its link.
type DialConfig struct {
	Identity *pki.Identity
	// Coordinators are UDP addresses, as HOST:PORT.
	Coordinators []string
	// NewHandler is called once for each connection.
	NewHandler func() Handler
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Dial keeps one connection to each coordinator until ctx ends, and returns nil
// once every handler is closed. It fails only at the start.
func Dial(ctx context.Context, config DialConfig) error {
	socket, err := net.ListenPacket("udp", ":0")
	if err != nil {
		return err
	}
	return dial(ctx, socket, config)
}

type dialer struct {
	config    DialConfig
	tls       *tls.Config
	mux       *mux
	transport *quicTransport
	metrics   *metrics
	uplink    uplink
	running   sync.WaitGroup

	mu sync.Mutex
	// held counts the addresses that have a connection.
	held int
	// spares wait for one of those to be lost.
	spares []chan struct{}
}

// dial closes the socket when it returns.
func dial(ctx context.Context, socket net.PacketConn, config DialConfig) error {
	d := &dialer{mux: newMux(plainSocket{socket}, nil)}
	d.transport = newTransport(d.mux)
	defer d.transport.Close()
	defer d.mux.close("the branch is stopping")
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	for _, addr := range config.Coordinators {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return fmt.Errorf("a coordinator's address must be HOST:PORT: %w", err)
		}
	}
	tls, err := config.Identity.ClientTLS()
	if err != nil {
		return err
	}
	tls.NextProtos = protocols
	d.config, d.tls, d.metrics = config, tls, newMetrics(config.Registerer)
	for _, addr := range config.Coordinators {
		d.running.Go(func() { d.maintain(ctx, addr) })
	}
	<-ctx.Done()
	d.running.Wait()
	return nil
}

// maintain keeps a connection to one coordinator.
func (d *dialer) maintain(ctx context.Context, addr string) {
	log := d.config.Logger.With("coordinator", addr)
	outage, complaint := time.Now(), ""
	for {
		s, err := d.connect(ctx, addr)
		if err == nil {
			log.Info("connected")
			began := time.Now()
			d.gained()
			err, complaint = d.hold(ctx, addr, s, log), ""
			if needed := d.lost(err); needed != nil {
				log.Warn("another address leads to the same coordinator; keeping this one in reserve")
				select {
				case <-needed:
				case <-ctx.Done():
				}
			}
			if time.Since(began) > settledAfter {
				outage = time.Now()
			}
		} else {
			d.metrics.failures.Inc()
		}
		if ctx.Err() != nil {
			return
		}
		if text := err.Error(); text != complaint {
			complaint = text
			log.Warn("not connected; will keep dialling", "error", err)
		}
		select {
		case <-time.After(backoff(time.Since(outage), err)):
		case <-ctx.Done():
			return
		}
	}
}

// backoff returns how long to wait after a connection or a dial has ended with err. A coordinator that has no room
// for a handshake refuses the same branch again for a while, and a few such dials would use up a slow link's share.
func backoff(outage time.Duration, err error) time.Duration {
	mean := min(max(outage/4, minBackoff), maxBackoff)
	if e, ok := errors.AsType[*quicTransportError](err); ok && e.ErrorCode == connectionRefused {
		mean = max(mean, 2*refusalStands)
	}
	return mean/2 + rand.N(mean)
}

func (d *dialer) gained() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.held++
}

// lost notes why a connection ended. A coordinator keeps one for each process,
// so two addresses that lead to it would push each other out for ever. The one
// pushed out gets a channel, and does not dial again until that is closed.
func (d *dialer) lost(why error) (needed chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.held--
	if e, ok := errors.AsType[closeFrame](why); ok && e.code == codeReplaced && d.held > 0 {
		needed = make(chan struct{})
		d.spares = append(d.spares, needed)
		return needed
	}
	for _, spare := range d.spares {
		close(spare)
	}
	d.spares = nil
	return nil
}

// A session is an admitted connection, and the certificate that made it.
type session struct {
	*server
	cert *x509.Certificate
	// renewed is closed when the branch has another.
	renewed <-chan struct{}
}

func (d *dialer) connect(ctx context.Context, addr string) (session, error) {
	remote, err := net.ResolveUDPAddr("udp", addr)
	if err != nil {
		return session{}, err
	}
	user := d.uplink.user(time.Now(), addr)
	d.uplink.makeRoom(ctx, user)
	renewed := d.config.Identity.Changed()
	cert, began := d.config.Identity.Certificate(), time.Now()
	q, err := d.transport.Dial(ctx, routeTo(remote), d.tls, quicConfig())
	if err != nil {
		d.uplink.add(time.Now(), user, handshakeBytes, 0)
	}
	if e, ok := errors.AsType[*quicTransportError](err); ok && e.ErrorCode == alertNoProtocol {
		return session{}, fmt.Errorf("the coordinator speaks none of %v, so it is newer: upgrade this branch", d.tls.NextProtos)
	} else if err != nil {
		return session{}, err
	}
	if err := checkProtocol(q, "coordinator"); err != nil {
		q.CloseWithError(codeRefused, err.Error())
		return session{}, err
	}
	defer q.CloseWithError(codeClosed, "")
	s, err := newServer(d, q, began, user)
	if err != nil {
		return session{}, err
	}
	d.running.Go(func() {
		defer context.AfterFunc(ctx, func() { s.close(codeClosed, "the branch is stopping") })()
		s.wait()
	})
	select {
	case <-s.admitted:
		return session{s, cert, renewed}, nil
	case <-s.ctx.Done():
	case <-q.Context().Done():
		now := s.enter()
		if s.ctx.Err() == nil {
			s.stop(context.Cause(q.Context()))
		}
		s.leave(now)
	}
	return session{}, context.Cause(s.ctx)
}

// hold returns why the connection ended. When the certificate is renewed, or the
// keys are half used up, it makes a new connection before it lets go of the old.
func (d *dialer) hold(ctx context.Context, addr string, s session, log *slog.Logger) error {
	for {
		select {
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		case <-time.After(renewalEvery):
		case <-s.renewed:
			s.renewed = d.config.Identity.Changed()
		}
		if d.config.Identity.Superseded(s.cert) {
			// This coordinator may be a thief's.
			s.close(codeClosed, "the branch has moved to the fleet's new authority")
			continue
		}
		s.mu.Lock()
		worn := s.codec.used() > maxPackets/2
		s.mu.Unlock()
		if !worn && d.config.Identity.Certificate().Equal(s.cert) {
			continue
		}
		renewed, err := d.connect(ctx, addr)
		if err != nil && s.ctx.Err() != nil {
			// If the old connection was replaced, that was by this attempt and not by another address.
			return err
		}
		if err != nil {
			log.Warn("could not renew the connection; keeping the old one", "error", err)
			continue
		}
		log.Info("renewed the connection", "expires", renewed.cert.NotAfter)
		s.close(codeClosed, "the branch has renewed its connection")
		s = renewed
	}
}
