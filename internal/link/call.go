package link

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"
)

// firstSignMargin is how much longer than a round trip a caller waits for the
// first sign of a call before it asks: the branch's workingAfter, and a little.
const firstSignMargin = workingAfter + 40*time.Millisecond

// A Call is one request and its reply.
type Call struct {
	conn     *Conn
	id       uint64
	maxReply int
	paged    bool
	deliver  func([]byte, error)

	// Without a Deliver of the caller's, deliveries wait in inbox. Next keeps the error that ends them in last.
	inbox chan delivery
	last  error

	// The rest is guarded by conn.mu.
	err                    error // why the call has left conn.calls; io.EOF after a whole reply
	awaitsResume           bool  // a page has been delivered, and nothing more is until Resume
	unwatch                func() bool
	request                *outgoing
	reply                  incoming
	pages                  *pageReader // set once a paged reply has begun
	started, heard, worked time.Time
	received, announced    int
	nextPiece              int       // the position of the piece that should come next
	unread                 int       // this call's part of conn.unread
	askAt                  time.Time // when to send a need; zero until the request has gone
}

type delivery struct {
	message []byte
	err     error
}

// Call starts a call and does not block. Ending ctx cancels the call at both ends.
func (c *Conn) Call(ctx context.Context, request Request) *Call {
	call := &Call{conn: c, maxReply: cmp.Or(request.MaxReply, MaxMessage), paged: request.Paged, deliver: request.Deliver}
	if call.deliver == nil {
		call.inbox = make(chan delivery, 1)
		call.deliver = func(message []byte, err error) { call.inbox <- delivery{message, err} }
	}
	now := c.enter()
	defer c.leave(now)
	switch {
	case ctx.Err() != nil:
		call.err = ctx.Err()
	case c.ended:
		call.err = c.closedError()
	case len(request.Body) > MaxMessage:
		call.err = fmt.Errorf("a request may have at most %d bytes, not %d", MaxMessage, len(request.Body))
	case len(c.calls) >= MaxCalls:
		call.err = fmt.Errorf("%d calls to this branch are open already: ask fewer questions at once", MaxCalls)
	}
	if call.err != nil {
		call.deliver(nil, call.err)
		return call
	}
	f := flags(min(request.Class, Exempt)) << classShift
	if request.Paged {
		f |= flagPaged
	}
	call.id, call.started = c.nextCall, now
	c.calls = append(c.calls, call)
	c.nextCall++
	call.request = c.send(call.started, header{call.id, f, min(max(request.Slack, 0), maxSlack)}, request.Body)
	if ctx.Done() != nil {
		call.unwatch = context.AfterFunc(ctx, func() { call.abort(ctx.Err()) })
	}
	return call
}

// Cancel ends the call at both ends, as if its context had been cancelled.
func (call *Call) Cancel() { call.abort(context.Canceled) }

func (call *Call) abort(err error) {
	now := call.conn.enter()
	defer call.conn.leave(now)
	call.conn.cancel(call, err)
}

// cancel ends a call that the branch is not done with, and tells it so.
func (c *Conn) cancel(call *Call, err error) {
	if c.finish(call, err) {
		c.owesBeat = true
		c.wakeBy(call.started)
	}
}

// finish ends a call, and reports whether it was still open.
func (c *Conn) finish(call *Call, err error) bool {
	if call.err != nil {
		return false
	}
	c.calls = slices.DeleteFunc(c.calls, func(open *Call) bool { return open == call })
	c.unread, call.unread = c.unread-call.unread, 0
	if call.unwatch != nil {
		call.unwatch()
	}
	call.request.stop()
	call.err, call.request, call.reply, call.pages = err, nil, incoming{}, nil
	if !call.awaitsResume && (call.paged || err != io.EOF) {
		call.deliver(nil, err)
	}
	c.finishedCalls, c.finishedBytes = c.finishedCalls+1, c.finishedBytes+call.received
	if c.finishedCalls >= forgetCalls || c.finishedBytes >= forgetBytes {
		c.wakeBy(call.started)
	}
	return true
}

// hold counts the memory that an open call's reply has taken, or if negative given back.
func (call *Call) hold(bytes int) error {
	call.unread, call.conn.unread = call.unread+bytes, call.conn.unread+bytes
	if bytes > 0 && call.conn.unread > maxUnread {
		return fmt.Errorf("%w: the branch's unread replies hold over %d MiB", ErrTooLong, maxUnread>>20)
	}
	return nil
}

func (call *Call) checkSize(size int) error {
	if size > call.maxReply {
		return fmt.Errorf("%w: %d bytes, where %d are allowed", ErrTooLong, size, call.maxReply)
	}
	return nil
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

// Progress returns how far the call has got.
func (call *Call) Progress() Progress {
	call.conn.mu.Lock()
	defer call.conn.mu.Unlock()
	p := Progress{call.heard, call.worked, call.received, call.announced}
	if call.request != nil {
		if c, now := call.conn, time.Now(); call.request.pending() && c.pacer.lacksCredit(now, call.request.claim(), &c.path) {
			p.Worked = now
		}
		if departed := cmp.Or(call.request.departed, time.Now()); departed.Sub(call.started) > workingAfter {
			p.Heard = later(p.Heard, departed)
		}
		if flow := call.conn.pulse.lastFlow; flow.After(call.started) {
			p.Heard = later(p.Heard, flow)
		}
	}
	return p
}

// expect says when the next sign of the call will be late.
func (call *Call) expect(at time.Time) {
	if call.pages == nil {
		call.askAt = at
		call.conn.wakeBy(at)
	}
}

// receive takes a piece of the reply. A paged call gets one only if it failed at the start.
func (call *Call) receive(now time.Time, p piece) error {
	c := call.conn
	if call.paged && (p.flags&flagFailed == 0 || call.pages != nil) {
		return errMalformed
	}
	call.request.stop()
	c.port.arrived(now, call.skipsTo(p), &c.lastGap)
	message, complete, err := call.reply.add(p)
	if tooLong := cmp.Or(call.checkSize(p.size), call.hold(call.reply.memory()-call.unread)); tooLong != nil {
		c.cancel(call, tooLong)
		return err
	}
	call.heard, call.received, call.announced = now, min(call.reply.held, p.size), p.size
	switch {
	case !complete:
		call.expect(now.Add(c.gap(p, c.peerRate())))
	case p.flags&flagFailed != 0:
		c.finish(call, failure(message))
	default:
		call.received = p.size
		call.deliver(message, nil)
		c.finish(call, io.EOF)
		c.wakeBy(now) // or the timer would go off for nothing
	}
	return err
}

// skipsTo reports whether a piece that was sent before this one has not arrived.
func (call *Call) skipsTo(p piece) bool {
	position, expected := p.block*(blockShards+maxParity)+p.index, call.nextPiece
	call.nextPiece = max(expected, position+1)
	return p.index > 0 && position > expected
}

func failure(text []byte) error { return fmt.Errorf("the branch failed: %.*q", maxFailure, text) }

// tick asks after a call that has gone quiet, and returns when it next might.
func (call *Call) tick(now time.Time) time.Time {
	c, request := call.conn, call.request
	if call.pages != nil {
		return time.Time{}
	}
	if request.pending() {
		return now.Add(c.path.rtt + firstSignMargin)
	}
	call.askAt = later(call.askAt, request.lastSent.Add(c.path.rtt+firstSignMargin+c.path.slack()))
	if due(call.askAt, now) && !(c.retries.AllowN(now, 1) && c.listener.asks.AllowN(now, 1)) {
		call.askAt = now.Add(firstSignMargin)
	} else if due(call.askAt, now) {
		call.askAt = now.Add(c.retryEvery(len(c.calls)))
		// If a small request may be lost, do not spend a round trip on asking.
		if call.heard.Before(request.firstSent) && request.size <= maxShard && c.path.doubts(request.firstSent, now) && !c.pulse.silent() {
			c.repair(now, request, nil)
		}
		c.ask(now, need{call.id, call.reply.missing()}.encode(), c.path.odds().outlast())
	}
	return call.askAt
}
