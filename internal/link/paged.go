package link

import (
	"context"
	"io"
	"math"
	"slices"
	"time"
)

// A paged reply is a run of numbered chunks, each of one packet. They have no
// parity: one that is lost is sent again when an acknowledgement shows so. The
// coordinator grants a window of chunks beyond those that it has made pages of,
// so a caller that does not read holds up only its own call.

// The window starts at about 64 KB, and grows as the reply is read, up to twice
// what 2 Mb/s holds in 600 ms and a little more.
const firstWindow, maxWindow = 54, 320

// A pageReader makes pages of a reply's chunks.
type pageReader struct {
	// next ≤ seen ≤ granted are the first chunks that are not in a page, that
	// are beyond all that have arrived, and that the branch may not send.
	next, seen, granted int
	chunks              map[int]chunk // those from next on
	// quiet means that no chunk has come since the branch last said that it was working.
	quiet bool

	page []byte
	left int // bytes that page lacks
	// whole means that page waits for the caller, who still has one of delivered bytes.
	whole     bool
	delivered int
}

func (call *Call) receiveChunk(now time.Time, k chunk) error {
	c := call.conn
	if call.paged && call.pages == nil {
		call.pages = &pageReader{granted: firstWindow, chunks: map[int]chunk{}}
		call.request.stop()
	}
	r := call.pages
	if r == nil || k.index >= r.granted {
		return errMalformed
	}
	c.port.arrived(now, k.index > r.seen, &c.lastGap)
	call.heard, r.seen, r.quiet = now, max(r.seen, k.index+1), false
	if _, repeated := r.chunks[k.index]; repeated || k.index < r.next {
		return nil
	}
	k.data = slices.Clone(k.data)
	r.chunks[k.index] = k
	if err := call.hold(len(k.data)); err != nil {
		c.cancel(call, err)
	} else {
		call.assemble()
	}
	return nil
}

// Resume lets a paged call deliver what follows the page that it last delivered.
func (call *Call) Resume() {
	now := call.conn.enter()
	defer call.conn.leave(now)
	if !call.awaitsResume {
		return
	}
	if call.awaitsResume = false; call.err != nil {
		call.deliver(nil, call.err)
		return
	}
	_ = call.hold(-call.pages.delivered) // giving back cannot fail
	call.assemble()
}

// assemble delivers a page if it may, reads at most one ahead, and grants the room that this makes.
func (call *Call) assemble() {
	c, r := call.conn, call.pages
	for {
		if r.whole && !call.awaitsResume {
			call.deliver(r.page, nil)
			r.page, r.whole, r.delivered, call.awaitsResume = nil, false, len(r.page), true
		}
		k, ok := r.chunks[r.next]
		if !ok || r.whole {
			break
		}
		if err := call.append(k); err != nil && k.flags&flagLast != 0 {
			c.finish(call, err)
			return
		} else if err != nil {
			c.cancel(call, err)
			return
		}
	}
	needed := int(2.5 * c.peerRate() * c.path.rtt.Seconds() / maxShard)
	if window := max(min(firstWindow+r.next, needed, maxWindow), firstWindow); r.next+window >= r.granted+window/4 {
		r.granted = r.next + window
		c.signal(grant{call.id, r.granted}.encode(), 1)
	}
}

// append adds the next chunk to the page, or returns why the reply has ended.
func (call *Call) append(k chunk) error {
	r, size := call.pages, len(k.data)+k.left
	switch {
	case r.left > 0 && (size != r.left || k.flags&flagLast != 0):
		return errMalformed
	case r.left > 0:
	case k.flags&flagFailed != 0:
		return failure(k.data)
	case k.flags&flagLast != 0:
		return io.EOF
	case call.checkSize(size) != nil:
		return call.checkSize(size)
	default:
		call.announced += size
	}
	delete(r.chunks, r.next)
	// Memory follows what has arrived, not what was announced.
	if len(r.page)+len(k.data) > cap(r.page) {
		r.page = slices.Grow(r.page, min(size, max(len(r.page), firstWindow*maxShard)))
	}
	r.next, r.page, r.left, r.whole = r.next+1, append(r.page, k.data...), k.left, k.left == 0
	call.received += len(k.data)
	return nil
}

// repeatGrant takes a sign that the branch is working. If it has room but sends nothing, the grant may be lost.
func (call *Call) repeatGrant(now time.Time) {
	r := call.pages
	if r == nil {
		return
	}
	if r.quiet && r.seen >= firstWindow && r.seen < r.granted && call.conn.mayAnswer(now) {
		call.conn.signal(grant{call.id, r.granted}.encode(), 1)
	}
	r.quiet = true
}

// A pageWriter sends a paged reply, a chunk in each turn that the pacer gives it.
type pageWriter struct {
	endpoint *endpoint
	ctx      context.Context // ends with the call
	call     uint64
	class    Class
	// written says that all of a page has been sent once.
	written chan struct{}

	// The rest is guarded by endpoint.mu.
	next, limit int
	writing     bool
	page        []byte // what is left of it
	flags       flags
	ended       bool     // the last chunk has been sent once
	lost        [][]byte // frames to send again
}

func newPageWriter(ctx context.Context, e *endpoint, h header) *pageWriter {
	return &pageWriter{endpoint: e, ctx: ctx, call: h.call, class: h.flags.class(), written: make(chan struct{}, 1), limit: firstWindow}
}

// write returns when a page has been sent, or the call has ended.
func (w *pageWriter) write(page []byte, f flags) error {
	now := w.endpoint.enter()
	w.writing, w.page, w.flags = true, page, f|flags(w.class)<<classShift
	w.endpoint.start(now, w)
	w.endpoint.leave(now)
	select {
	case <-w.written:
		return nil
	case <-w.ctx.Done():
		return w.ctx.Err()
	}
}

func (w *pageWriter) pending() bool {
	return (len(w.lost) > 0 || w.writing && w.next < w.limit) && w.ctx.Err() == nil
}

func (w *pageWriter) claim() claim {
	c := claim{rank: rankPaged, size: math.MaxInt, class: w.class, tier: tierOf(w.class, math.MaxInt)}
	if w.class == Background {
		c.rank += rankBackground
	}
	return c
}

func (w *pageWriter) take(time.Time) parcel {
	var frame []byte
	if len(w.lost) > 0 {
		frame, w.lost = w.lost[0], w.lost[1:]
	} else {
		size := min(len(w.page), maxShard)
		frame = chunk{w.call, w.flags, w.next, len(w.page) - size, w.page[:size]}.encode()
		if w.next, w.page = w.next+1, w.page[size:]; len(w.page) == 0 {
			w.writing, w.page, w.ended = false, nil, w.flags&flagLast != 0
			select {
			case w.written <- struct{}{}:
			default: // only a handler that sends two pages at once gets here
			}
		}
	}
	return parcel{frame: frame, awaited: true, lost: func() {
		w.lost = append(w.lost, frame)
		w.endpoint.pacer.add(w)
	}}
}
