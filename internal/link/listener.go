package link

import (
	"context"
	"crypto/x509"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/quic-go/quic-go"

	"github.com/fernway/treetop/internal/pki"
)

// ListenConfig sets up a coordinator's end of its links.
type ListenConfig struct {
	Identity *pki.Identity
	// Admit decides whether a branch with a valid certificate may connect, and
	// gives its link's nominal rate. The branch is told the error.
	Admit func(name string, cert *x509.Certificate) (kbps int, err error)
	// Share is the part of each link to take over time; 0 means DefaultShare.
	Share      float64
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// A Listener accepts the connections of branches.
type Listener struct {
	config    ListenConfig
	transport *quic.Transport
	quic      *quic.Listener
	conns     sync.Map
}

// Listen opens a UDP address to branches.
func Listen(addr string, config ListenConfig) (*Listener, error) {
	tls, err := config.Identity.ServerTLS()
	if err != nil {
		return nil, err
	}
	tls.NextProtos = []string{protocol}
	if config.Share == 0 {
		config.Share = DefaultShare
	}
	socket, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, err
	}
	key, err := config.Identity.DeriveKey("stateless reset")
	if err != nil {
		return nil, err
	}
	l := &Listener{config: config, transport: &quic.Transport{Conn: socket, StatelessResetKey: (*quic.StatelessResetKey)(&key)}}
	if l.quic, err = l.transport.Listen(tls, quicConfig()); err != nil {
		socket.Close()
		return nil, err
	}
	return l, nil
}

// Accept returns the next admitted connection.
func (l *Listener) Accept(ctx context.Context) (*Conn, error) {
	for {
		q, err := l.quic.Accept(ctx)
		if err != nil {
			return nil, err
		}
		c := &Conn{quic: q, cert: q.ConnectionState().TLS.PeerCertificates[0], share: l.config.Share}
		kbps, err := l.config.Admit(c.Name(), c.cert)
		if err != nil {
			go c.Close(err.Error())
			continue
		}
		c.rate = float64(kbps) * 125
		c.heard.Store(time.Now().UnixNano())
		l.conns.Store(c, nil)
		go func() {
			defer l.conns.Delete(c)
			for {
				if _, err := q.ReceiveDatagram(context.Background()); err != nil {
					return
				}
				c.heard.Store(time.Now().UnixNano())
			}
		}()
		return c, nil
	}
}

// Addr returns the address that the listener is bound to.
func (l *Listener) Addr() net.Addr { return l.quic.Addr() }

// Close ends the listener and all its connections.
func (l *Listener) Close() error {
	for c := range l.conns.Range {
		c.(*Conn).Close("the coordinator is stopping")
	}
	l.transport.Close()
	return l.transport.Conn.Close()
}

// A Conn is a coordinator's connection to one branch.
type Conn struct {
	quic        *quic.Conn
	cert        *x509.Certificate
	rate, share float64
	heard       atomic.Int64
}

// Name returns the name in the branch's certificate.
func (c *Conn) Name() string { return c.cert.Subject.CommonName }

// Certificate returns the certificate that the branch connected with.
func (c *Conn) Certificate() *x509.Certificate { return c.cert }

// RemoteAddr returns where the branch's packets come from.
func (c *Conn) RemoteAddr() net.Addr { return c.quic.RemoteAddr() }

// Done is closed when the connection has ended.
func (c *Conn) Done() <-chan struct{} { return c.quic.Context().Done() }

// Err says why the connection ended, or returns nil.
func (c *Conn) Err() error { return context.Cause(c.quic.Context()) }

// Close ends the connection, and tells the branch why.
func (c *Conn) Close(reason string) { c.quic.CloseWithError(0, reason) }

// Stats returns what is known of the link now.
func (c *Conn) Stats() Stats {
	s, heard := c.quic.ConnectionStats(), time.Unix(0, c.heard.Load())
	goodput := 0.9 * c.rate
	return Stats{
		RTT: s.MinRTT, Up: goodput, Down: goodput, UpCredit: 5 * goodput, DownCredit: 5 * goodput, Share: c.share,
		LastHeard: heard, Silent: time.Since(heard) > silentAfter,
		Sent: int64(s.BytesSent + 28*s.PacketsSent), Received: int64(s.BytesReceived + 28*s.PacketsReceived),
	}
}
