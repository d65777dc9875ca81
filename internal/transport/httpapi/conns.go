package httpapi

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fernway/treetop/internal/sys/cores"
	"github.com/fernway/treetop/internal/transport/peeraddr"
)

const (
	// anonymousLimit is the memory that anonymous connections may take together.
	anonymousLimit = 64 << 20
	// Each is charged connCost for its goroutines, buffers and TLS, and byteCost for
	// each byte of its present request: parsed, short header lines grow that much.
	connCost, byteCost = 64 << 10, 24
	// knownLimit is the same for the connections of known callers. Each is charged
	// knownCost, and for its present request what that takes: lineCost for each header line, and its text.
	knownLimit          = 256 << 20
	knownCost, lineCost = 32 << 10, 128

	// In a node with a limit on its memory, the two take at most one in so many parts of that.
	anonymousPart, knownPart = 16, 8

	// A peer must take writeChunk bytes of a reply in each writeTimeout.
	writeChunk   = 32 << 10
	writeTimeout = time.Minute
)

// A listener bounds what peers without credentials can take from a node.
//
// A connection is anonymous until a request on it shows a valid token. Anonymous
// connections share a limit on memory. When it is spent, the source that holds most of it
// loses its oldest connection. Refusing new ones instead would let a flood lock
// honest callers out; this way they need only send their request before their own
// source has opened a thousand more connections.
//
// Known callers share a second limit, of which each may hold as much as it leaves free. A connection beyond that stays anonymous.
type listener struct {
	net.Listener
	// anonymousLimit and knownLimit are the constants, or less in a node with little memory.
	anonymousLimit, knownLimit int
	// connCost is raised if that keeps anonymous connections to half of the process's files.
	connCost int
	// cores limits how many TLS handshakes compute at once. It is nil without TLS.
	cores   chan struct{}
	evicted prometheus.Counter
	// streams, if set, takes the connections that are not HTTP's.
	streams *streams

	// mu also guards the accounts in each conn and source.
	mu        sync.Mutex
	anonymous []*conn // oldest first
	sources   map[netip.Prefix]*source
	spent     int // the sum of the sources' costs
	// callers has the cost of each known caller's connections, and knownSpent the sum.
	callers    map[string]int
	knownSpent int
}

// A source is the anonymous connections of one sender.
type source struct {
	cost int
	// queue admits one connection at a time to the wait for a core, so that sources take turns.
	queue chan struct{}
}

func newListener(inner net.Listener, withTLS bool, memory int, registry prometheus.Registerer) *listener {
	l := &listener{Listener: inner, connCost: connCost, sources: map[netip.Prefix]*source{}, callers: map[string]int{}}
	l.anonymousLimit, l.knownLimit = anonymousLimit, knownLimit
	if memory > 0 {
		l.anonymousLimit, l.knownLimit = min(anonymousLimit, memory/anonymousPart), min(knownLimit, memory/knownPart)
	}
	l.setAnonymousLimit(l.anonymousLimit, 2)
	if withTLS {
		l.cores = make(chan struct{}, max(cores.Count()/2, 1))
	}
	l.evicted = promauto.With(registry).NewCounter(prometheus.CounterOpts{
		Name: "treetop_http_connections_evicted_total", Help: "Connections that had shown no token, closed to make room for others.",
	})
	return l
}

// setAnonymousLimit keeps anonymous connections to so many bytes, and to one in so many of the process's files.
func (l *listener) setAnonymousLimit(bytes int, filesPart uint64) {
	l.anonymousLimit, l.connCost = bytes, connCost
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil && files.Cur/filesPart < uint64(bytes/connCost) {
		l.connCost = bytes / int(files.Cur/filesPart)
	}
}

func (l *listener) Accept() (net.Conn, error) {
	inner, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := l.newConn(inner)
	c.from = peeraddr.Source(inner.RemoteAddr())
	c.setAnonymous()
	return c, nil
}

func (l *listener) newConn(inner net.Conn) *conn {
	life, end := context.WithCancel(context.Background())
	return &conn{Conn: inner, listener: l, life: life, end: end}
}

// charge sets a connection's cost, where 0 takes it off the books. The caller holds mu.
func (l *listener) charge(c *conn, cost int) {
	if cost == c.cost {
		return
	}
	if c.cost == 0 {
		if l.sources[c.from] == nil {
			l.sources[c.from] = &source{queue: make(chan struct{}, 1)}
		}
		c.source, l.anonymous = l.sources[c.from], append(l.anonymous, c)
	}
	c.source.cost += cost - c.cost
	l.spent += cost - c.cost
	c.cost = cost
	if cost == 0 {
		l.anonymous = slices.DeleteFunc(l.anonymous, func(other *conn) bool { return other == c })
	}
	if c.source.cost == 0 {
		delete(l.sources, c.from)
	}
}

// evict closes anonymous connections until they fit a limit.
func (l *listener) evict(limit int) {
	var victims []*conn
	l.mu.Lock()
	for l.spent > limit {
		// MaxFunc returns the first of equals, which is the oldest.
		victim := slices.MaxFunc(l.anonymous, func(a, b *conn) int { return a.source.cost - b.source.cost })
		l.charge(victim, 0)
		victims = append(victims, victim)
	}
	l.mu.Unlock()
	for _, victim := range victims {
		l.evicted.Inc()
		_ = victim.Close() // nobody is left to tell
	}
}

// A conn is a TCP connection that keeps its listener's accounts.
type conn struct {
	net.Conn
	listener *listener
	from     netip.Prefix
	// life ends when it is closed.
	life context.Context
	end  func()
	// secured is set once the server has read a request, and so the handshake is over.
	secured                     atomic.Bool
	heard, hasCore, hasDeadline atomic.Bool
	// unread has been read from the socket, but not yet from the conn. released means that the socket is closed, or a stream's.
	unread   []byte
	released atomic.Bool
	// isStream is the reader's note of the latter.
	isStream bool
	// user is the one at the other end, once that is known not to be a proxy's.
	user atomic.Pointer[uint32]

	cost   int // 0 unless it is open and anonymous
	source *source
	// known is what it costs its caller, and 0 unless it is open and not anonymous.
	known  int
	caller string
	// inBody means that a known caller's request is under way. What it reads is then a body, which its handler bounds.
	inBody bool
}

type connKey struct{}

// withConn is http.Server's ConnContext. A closed connection is off the books, so its request must end.
// The server would not tell one that has yet to read its body.
func withConn(ctx context.Context, inner net.Conn) context.Context {
	c := unwrap(inner)
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(c.life, cancel)
	return context.WithValue(ctx, connKey{}, c)
}

func connOf(r *http.Request) *conn { return r.Context().Value(connKey{}).(*conn) }

func unwrap(c net.Conn) *conn {
	if secure, ok := c.(interface{ NetConn() net.Conn }); ok {
		c = secure.NetConn()
	}
	return c.(*conn)
}

// noteState is http.Server's ConnState. Unlike a handler, it hears of the requests that the server answers itself.
func noteState(inner net.Conn, state http.ConnState) {
	switch c := unwrap(inner); state {
	case http.StateActive:
		// From now on the server reads ahead while it writes, and a write may wait for the peer.
		c.secured.Store(true)
		c.releaseCore()
	case http.StateIdle:
		// A request that is over costs nothing more.
		c.account(func(l *listener) {
			c.inBody = false
			if c.known > 0 {
				l.chargeCaller(c, c.caller, knownCost)
			} else if c.cost > 0 {
				l.charge(c, l.connCost)
			}
		})
	}
}

// account changes the accounts of a connection. One that has closed costs nothing.
func (c *conn) account(change func(*listener)) {
	l := c.listener
	l.mu.Lock()
	change(l)
	select {
	case <-c.life.Done():
		l.release(c)
		l.charge(c, 0)
	default:
	}
	l.mu.Unlock()
	l.evict(l.anonymousLimit)
}

// chargeCaller makes a connection a known caller's, or leaves it anonymous if that has no room. The caller holds mu.
func (l *listener) chargeCaller(c *conn, caller string, cost int) {
	l.release(c)
	if l.callers[caller]+cost > l.knownLimit-l.knownSpent-cost {
		l.charge(c, max(cost, l.connCost))
		return
	}
	l.charge(c, 0)
	c.caller, c.known = caller, cost
	l.callers[caller] += cost
	l.knownSpent += cost
}

// release takes a connection off its caller's account. The caller holds mu.
func (l *listener) release(c *conn) {
	l.callers[c.caller] -= c.known
	l.knownSpent -= c.known
	if l.callers[c.caller] == 0 {
		delete(l.callers, c.caller)
	}
	c.known = 0
}

func (c *conn) setAnonymous() {
	c.account(func(l *listener) {
		c.inBody = false
		l.charge(c, max(c.cost, c.known, l.connCost))
		l.release(c)
	})
}

// setKnown charges a connection to a caller, whose present request has been read but for its body.
func (c *conn) setKnown(caller string, cost int) {
	c.account(func(l *listener) {
		c.inBody = true
		l.chargeCaller(c, caller, cost)
	})
}

// costOf returns about what a known caller's connection takes while it has a request.
func costOf(r *http.Request) int {
	// The target is kept as it came, and again without its escapes.
	cost := knownCost + 2*len(r.RequestURI) + len(r.Host)
	for name, values := range r.Header {
		for _, value := range values {
			cost += lineCost + len(name) + len(value)
		}
	}
	return cost
}

func (c *conn) Read(p []byte) (int, error) {
	c.releaseCore()
	n, err := c.readInner(p)
	if n == 0 {
		return n, err
	}
	// A TLS record never starts with a letter, and an HTTP method always does.
	first := !c.heard.Swap(true)
	if first && c.listener.cores != nil && 'A' <= p[0] && p[0] <= 'Z' {
		refusePlainHTTP(c)
		// Closing with a body unread would reset the connection, and could lose the reply.
		_ = c.CloseWrite()
		_, _ = io.Copy(io.Discard, c.Conn) // until the handshake's deadline at most
		return 0, errors.New("the client sent plain HTTP")
	}
	c.account(func(l *listener) {
		switch {
		case c.inBody:
		case c.cost > 0:
			l.charge(c, c.cost+n*byteCost)
		case c.known > 0:
			l.chargeCaller(c, c.caller, c.known+n*byteCost)
		}
	})
	if c.listener.cores != nil && !c.secured.Load() && !c.awaitCore() {
		return 0, net.ErrClosed
	}
	return n, err
}

// awaitCore waits for one of the cores that TLS handshakes may use, and returns false if the connection closes
// first. The core is held until the next read, write or close, so never while waiting for the peer.
func (c *conn) awaitCore() bool {
	l := c.listener
	l.mu.Lock()
	queue := c.source.queue
	l.mu.Unlock()
	select {
	case queue <- struct{}{}:
		defer func() { <-queue }()
	case <-c.life.Done():
		return false
	}
	select {
	case l.cores <- struct{}{}:
		c.hasCore.Store(true)
		return true
	case <-c.life.Done():
		return false
	}
}

func (c *conn) releaseCore() {
	if c.hasCore.Swap(false) {
		<-c.listener.cores
	}
}

// Write fails if the peer stops reading. A reply of any length may take as long as it needs.
func (c *conn) Write(p []byte) (written int, err error) {
	c.releaseCore()
	for chunk := range slices.Chunk(p, writeChunk) {
		if !c.hasDeadline.Load() {
			_ = c.Conn.SetWriteDeadline(time.Now().Add(writeTimeout)) // if it is closed, the write says so
		}
		n, err := c.Conn.Write(chunk)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// SetWriteDeadline takes the place of writeTimeout, for TLS's handshake and its last alert.
func (c *conn) SetWriteDeadline(t time.Time) error {
	c.hasDeadline.Store(!t.IsZero())
	return c.Conn.SetWriteDeadline(t)
}

// CloseWrite lets the server's last reply reach a peer that is still sending.
func (c *conn) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

func (c *conn) Close() error {
	c.end()
	c.releaseCore()
	c.account(func(*listener) {}) // takes it off the books
	if c.released.Swap(true) {
		return nil
	}
	return c.Conn.Close()
}
