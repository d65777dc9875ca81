package mirror

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/sys/uptime"
)

const (
	// Of the connections that have not shown a coordinator's certificate, the newest mostStrangers are kept, each for handshakePatience.
	mostStrangers, handshakePatience = 64, 2 * time.Second
	// acceptPause follows a failure to accept, such as for lack of files.
	acceptPause = 100 * time.Millisecond
)

// A listener hands on only the connections of coordinators. It also tracks those that were dialled, so that it can end all at once.
type listener struct {
	net.Listener
	tls      *tls.Config
	verified chan net.Conn
	closed   context.Context
	close    context.CancelFunc
	start    sync.Once

	mu sync.Mutex
	// strangers has the oldest first.
	strangers []net.Conn
	open      map[net.Conn]bool
}

func newListener(tcp net.Listener, config *tls.Config) *listener {
	l := &listener{Listener: tcp, tls: config, verified: make(chan net.Conn), open: map[net.Conn]bool{}}
	l.closed, l.close = context.WithCancel(context.Background())
	return l
}

func (l *listener) Accept() (net.Conn, error) {
	l.start.Do(func() { go l.acceptAll() })
	select {
	case conn := <-l.verified:
		return conn, nil
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) acceptAll() {
	for l.closed.Err() == nil {
		tcp, err := l.Listener.Accept()
		if err != nil {
			uptime.Sleep(l.closed, acceptPause)
			continue
		}
		l.mu.Lock()
		l.strangers = append(l.strangers, tcp)
		if len(l.strangers) > mostStrangers {
			_ = l.strangers[0].Close()
			l.strangers = l.strangers[1:]
		}
		l.mu.Unlock()
		go func() {
			conn, err := l.shakeHands(l.closed, tcp, tls.Server)
			l.mu.Lock()
			l.strangers = slices.DeleteFunc(l.strangers, func(c net.Conn) bool { return c == tcp })
			l.mu.Unlock()
			if err != nil {
				return
			}
			select {
			case l.verified <- conn:
			case <-l.closed.Done():
				_ = conn.Close()
			}
		}()
	}
}

// A tracked connection is among the listener's open ones until it is closed.
type tracked struct {
	net.Conn
	l *listener
}

func (c tracked) Close() error {
	c.l.mu.Lock()
	delete(c.l.open, c.Conn)
	c.l.mu.Unlock()
	return c.Conn.Close()
}

// shakeHands takes over a connection, as its server or its client.
func (l *listener) shakeHands(ctx context.Context, tcp net.Conn, side func(net.Conn, *tls.Config) *tls.Conn) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakePatience)
	defer cancel()
	l.mu.Lock()
	l.open[tcp] = true
	l.mu.Unlock()
	conn := side(tracked{tcp, l}, l.tls)
	if err := conn.HandshakeContext(ctx); err != nil {
		return nil, errors.Join(err, conn.NetConn().Close())
	}
	return conn, nil
}

// hangUp ends every connection.
func (l *listener) hangUp() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for tcp := range l.open {
		_ = tcp.Close()
	}
}

func (l *listener) Close() error {
	l.close()
	l.hangUp()
	return l.Listener.Close()
}

// dial takes a coordinator's ID for the host's name. It tries all its addresses at once, and keeps the first that shows a coordinator's certificate.
func (g *Group) dial(ctx context.Context, _, host string) (net.Conn, error) {
	id, _, _ := net.SplitHostPort(host)
	var addresses []string
	g.locked(func(time.Time) {
		if p := g.peers[id]; p != nil {
			addresses = p.entry.Addresses[:min(len(p.entry.Addresses), mostAddresses)]
		}
	})
	ctx, cancel := context.WithTimeout(ctx, handshakePatience)
	defer cancel()
	won, failures := make(chan net.Conn), make(chan error, len(addresses))
	for _, address := range addresses {
		go func() {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err == nil {
				conn, err = g.listener.shakeHands(ctx, conn, tls.Client)
			}
			if err == nil {
				select {
				case won <- conn:
					return
				case <-ctx.Done():
					err = errors.Join(ctx.Err(), conn.Close())
				}
			}
			failures <- err
		}()
	}
	failure := errors.New("no address of the coordinator answers")
	for range addresses {
		select {
		case conn := <-won:
			return conn, nil
		case err := <-failures:
			failure = errors.Join(failure, err)
		}
	}
	return nil, failure
}
