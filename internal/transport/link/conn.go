package link

import (
	"cmp"
	"context"
	"crypto/x509"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/link/udp"
)

// A Conn is a coordinator's connection to one branch. It is safe for concurrent use.
type Conn struct {
	endpoint
	lock   sync.Mutex
	caller *protocol.Caller
	cert   *x509.Certificate
	// serial counts the listener's connections.
	serial uint64
	moves  moves
	// retired means that the connection ends with its last call.
	retired bool
	knocks  chan struct{}
	// pulse is twice the time at which the branch was last heard, and one more while it is silent.
	pulse atomic.Int64
}

func newConn(l *Listener, q *quic.Conn, cert *x509.Certificate, kbps int) (*Conn, error) {
	c := &Conn{cert: cert, serial: l.serial.Add(1), knocks: make(chan struct{}, 1)}
	c.mux, c.role, c.metrics, c.mu = l.mux, c, l.metrics, &c.lock
	config, err := c.open(q, time.Since(slotOf(q).taken), true)
	if err != nil {
		return nil, err
	}
	expiry := time.AfterFunc(time.Hour, func() { c.Close("the branch's certificate has expired: renew it") })
	context.AfterFunc(c.ctx, func() { expiry.Stop() })
	now := c.enter()
	defer c.leave(now)
	c.caller = protocol.NewCaller(now, config, l.fleet, c.Name(), kbps)
	expiry.Reset(time.Until(cert.NotAfter))
	return c, c.start(&c.caller.End)
}

// Prefetcher returns a function that asks the processor for what a call will touch. That is worth doing about a microsecond ahead.
func (c *Conn) Prefetcher() func() { return c.footprint().prefetchToSend }

// Name returns the name in the branch's certificate.
func (c *Conn) Name() string { return c.cert.Subject.CommonName }

// Certificate returns the certificate that the branch connected with.
func (c *Conn) Certificate() *x509.Certificate { return c.cert }

// Precedes reports whether c was admitted before another connection of the same listener.
func (c *Conn) Precedes(other *Conn) bool { return c.serial < other.serial }

// RemoteAddr returns where the branch's packets come from.
func (c *Conn) RemoteAddr() net.Addr {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.route
}

// Done is closed when the connection has ended.
func (c *Conn) Done() <-chan struct{} { return c.ctx.Done() }

// Knocks has an element if the branch has asked for a call since the last was taken. See Knocker.
func (c *Conn) Knocks() <-chan struct{} { return c.knocks }

// Err says why the connection ended, or returns nil.
func (c *Conn) Err() error { return context.Cause(c.ctx) }

// Close ends the connection, and tells the branch why. It does not block.
func (c *Conn) Close(reason string) { c.close(protocol.CodeClosed, reason) }

const reasonReplaced = "a newer connection has taken its place"

// Retire ends a connection whose process has made a newer one, as soon as its open calls have finished.
func (c *Conn) Retire() {
	now := c.enter()
	defer c.leave(now)
	c.retired = true
	go c.drain(protocol.CodeReplaced, reasonReplaced)
}

// Pulse returns when the branch last sent anything, and the Silent of Stats without the cost of the rest. It takes no lock.
func (c *Conn) Pulse() (lastHeard time.Time, silent bool) {
	pulse := c.pulse.Load()
	return c.mux.origin.Add(time.Duration(pulse >> 1)), pulse&1 != 0
}

func (c *Conn) stepped() {
	pulse := int64(c.caller.LastHeard()) << 1
	if c.caller.Silent() {
		pulse++
	}
	c.pulse.Store(pulse)
}

// Stats returns what is known of the link now.
func (c *Conn) Stats() Stats {
	now := c.enter()
	defer c.mu.Unlock()
	return c.caller.Stats(now)
}

// SetRoster takes the link's Kb/s in the roster, which may have changed since the branch was admitted.
func (c *Conn) SetRoster(kbps int) {
	now := c.enter()
	defer c.leave(now)
	c.caller.SetRoster(now, kbps)
}

// Measured returns the link's rate from the branch in Kb/s on the wire, and the part of
// the packets to it that were lost. Unlike Stats, it assumes nothing: both are 0 until seen.
func (c *Conn) Measured() (kbps, loss float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.caller.Measured()
}

func (*Conn) disowned(time.Duration, udp.Route) {}

func (c *Conn) settle(now time.Duration) {
	c.move(now)
	if c.caller.Knocked {
		c.caller.Knocked = false
		select {
		case c.knocks <- struct{}{}:
		default:
		}
	}
	if c.retired && c.caller.OpenCalls() == 0 {
		c.caller.Close(now, protocol.CodeReplaced, reasonReplaced)
	}
}

// A Call is one request and its reply.
type Call struct {
	conn  *Conn
	call  *protocol.Call
	paged bool
	// Without a Deliver of the caller's, deliveries wait in inbox. Next keeps the error that ends them in last.
	inbox chan delivery
	last  error
}

type delivery struct {
	message []byte
	err     error
}

// Call starts a call and does not block. Ending ctx cancels the call at both ends.
// If the request has no Deliver, the reply is read with Next.
func (c *Conn) Call(ctx context.Context, request Request) *Call {
	call := &Call{conn: c, paged: request.Paged}
	if request.Deliver == nil {
		call.inbox = make(chan delivery, 1)
		request.Deliver = func(message []byte, err error) { call.inbox <- delivery{message, err} }
	}
	now := c.enter()
	defer c.leave(now)
	if ctx.Done() != nil {
		unwatch, deliver := context.AfterFunc(ctx, func() { call.abort(ctx.Err()) }), request.Deliver
		request.Deliver = func(message []byte, err error) {
			if err != nil || !call.paged {
				unwatch()
			}
			deliver(message, err)
		}
	}
	call.call = c.caller.Call(now, request)
	if err := ctx.Err(); err != nil {
		call.call.Cancel(err)
	}
	return call
}

// Cancel ends the call at both ends, as if its context had been cancelled.
func (call *Call) Cancel() { call.abort(context.Canceled) }

func (call *Call) abort(err error) {
	now := call.conn.enter()
	defer call.conn.leave(now)
	call.call.Cancel(err)
}

// Resume lets a paged call deliver what follows the page that it last delivered.
func (call *Call) Resume() {
	now := call.conn.enter()
	defer call.conn.leave(now)
	call.call.Resume(now)
}

// Progress returns the evidence that the branch is holding the call up.
func (call *Call) Progress() Progress {
	now := call.conn.enter()
	defer call.conn.mu.Unlock()
	return call.call.Progress(now)
}

// Next returns the next message of the reply, and io.EOF after the last. It is for one
// goroutine, and a request without a Deliver. If ctx ends first the call goes on, and Next may be called again.
func (call *Call) Next(ctx context.Context) ([]byte, error) {
	if call.last != nil {
		return nil, call.last
	}
	var d delivery
	select {
	case d = <-call.inbox:
	case <-ctx.Done():
		if len(call.inbox) == 0 {
			return nil, ctx.Err()
		}
		d = <-call.inbox
	}
	if d.err == nil && call.paged {
		call.Resume()
	} else {
		call.last = cmp.Or(d.err, io.EOF)
	}
	return d.message, d.err
}
