package engine

import (
	"context"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/coordinator/fleet"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/sys/prefetch"
	"github.com/fernway/treetop/internal/transport/link"
)

// Calls are started, and replies of up to smallReply bytes read, so many at a time.
// Larger replies have a queue of their own, so that small ones do not wait for them.
const callBatch, smallReply = 64, 4 << 10

// Replies are taken through each step stepReplies at a time, while that step's code is in the processor's cache.
const stepReplies = 16

// A call carries out one of the scheduler's. It has no goroutine: it passes through
// the queue of starts, and each page of its reply through a queue of replies.
type call struct {
	*schedule.Call
	member *fleet.Member

	mu        sync.Mutex // comes after the engine's
	sent      *fleet.Call
	cancelled bool
}

type reply struct {
	call *call
	fleet.Reply
}

type callQueues struct {
	starts                     *queue[*call]
	smallReplies, largeReplies *queue[reply]
	untold                     *readDesks
}

// readDesks has the replies that have been read, and that the scheduler is yet to be told of.
type readDesks struct {
	mu    sync.Mutex // comes after the engine's
	desks []*desk
}

func newCallQueues() callQueues {
	return callQueues{newQueue[*call](callBatch), newQueue[reply](callBatch), newQueue[reply](1), new(readDesks)}
}

// serveCalls carries out calls until ctx ends.
func (e *Engine) serveCalls(ctx context.Context) {
	e.starts.serve(ctx, &e.workers, e.start)
	for _, q := range []*queue[reply]{e.smallReplies, e.largeReplies} {
		q.serve(ctx, &e.workers, func(replies []reply) { e.read(ctx, replies) })
	}
}

// backlog returns how long a call and its reply now wait in this process and its host.
func (e *Engine) backlog() time.Duration {
	waits := e.starts.wait() + e.smallReplies.wait()
	if e.config.Fleet != nil {
		waits += e.config.Fleet.Backlog()
	}
	return waits
}

// send is called under the engine's lock.
func (e *Engine) send(scheduled *schedule.Call) {
	c := &call{Call: scheduled, member: &e.members[scheduled.Place]}
	scheduled.Carrier = c
	e.unsent = append(e.unsent, c)
}

// advanceAndUnlock advances the scheduler, and then has its calls started. A few take less than it would to wake a worker.
func (e *Engine) advanceAndUnlock(ctx context.Context) {
	few := make([]*call, 0, callBatch/2)
	e.unlockAfter(func(now time.Time) {
		e.advance(ctx, now)
		if len(e.unsent) <= cap(few) {
			few = append(few, e.unsent...)
		} else {
			e.starts.push(e.unsent...)
		}
		clear(e.unsent)
		e.unsent = e.unsent[:0]
	})
	e.start(few)
}

// carrierOf returns what carries out a call, or nil if the call is over or was never sent. It is called under the engine's lock.
func carrierOf(scheduled *schedule.Call) *call {
	c, _ := scheduled.Carrier.(*call)
	return c
}

func (e *Engine) start(calls []*call) {
	for i, c := range calls {
		if i+2 < len(calls) {
			calls[i+2].member.Expect(calls[i+2].Reads)
		}
		if i+1 < len(calls) {
			calls[i+1].member.ExpectNext()
		}
		c.mu.Lock()
		if !c.cancelled {
			request := link.Request{Priority: c.Priority, Paged: c.Paged, MoreReply: c.MostBytes}
			c.sent = c.member.Call(c.Reads, request, func(r fleet.Reply) {
				if r.Len() <= smallReply {
					e.smallReplies.push(reply{c, r})
				} else {
					e.largeReplies.push(reply{c, r})
				}
			})
		}
		c.mu.Unlock()
	}
}

// ifSent and cancel do nothing to a nil call.
func (c *call) ifSent(f func(*fleet.Call)) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sent != nil {
		f(c.sent)
	}
}

// cancel is called under the engine's lock.
func (c *call) cancel() {
	if c == nil {
		return
	}
	c.Carrier = nil
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cancelled = true
	if c.sent != nil {
		c.sent.Cancel()
	}
}

// A desk has what one batch of replies is read with. The parts of the i-th are from ends[i] to ends[i+1].
type desk struct {
	rooms [stepReplies]fleet.Room
	calls []*schedule.Call
	parts []schedule.Part
	ends  []int
}

var desks = sync.Pool{New: func() any { return new(desk) }}

// decode adds the parts of up to stepReplies replies.
func (d *desk) decode(replies []reply, log *slog.Logger) {
	var told [stepReplies][]fleet.Part
	var absences [stepReplies]*fleet.Absence
	for _, r := range replies {
		r.Expect()
		prefetch.Of(r.call)
	}
	for i, r := range replies {
		if i+1 < len(replies) {
			replies[i+1].ExpectNext()
		}
		prefetch.Of(r.call.Call)
		told[i], absences[i] = r.Parts(&d.rooms[i])
	}
	replies[0].call.Expect()
	for i, r := range replies {
		if i+1 < len(replies) {
			replies[i+1].call.Expect()
		}
		if absences[i] != nil {
			d.parts = append(d.parts, r.call.Failed(absences[i])...)
		}
		for j := range told[i] {
			part := schedule.Part{Absence: told[i][j].Absence}
			if part.Absence == nil {
				part = r.call.readPart(j, told[i][j].Page, r.Len()/len(told[i]), log)
			}
			d.parts = append(d.parts, part)
		}
		d.calls, d.ends = append(d.calls, r.call.Call), append(d.ends, len(d.parts))
	}
}

// readPart reads one part of a reply. That changes nothing that questions share, so a panic need cost no more than its job.
func (c *call) readPart(i int, page report.Page, bytes int, log *slog.Logger) (part schedule.Part) {
	defer func() {
		if cause := recover(); cause != nil {
			log.Error("the reader of a reply has a defect, so its questions have failed", "panic", cause, "stack", string(debug.Stack()))
			part = schedule.Part{Defect: true}
		}
	}()
	return c.Read(i, page, bytes)
}

// read decodes replies, and leaves them for the scheduler. It never waits for that, since there may be more to decode.
func (e *Engine) read(ctx context.Context, replies []reply) {
	d := desks.Get().(*desk)
	d.calls, d.parts, d.ends = d.calls[:0], d.parts[:0], append(d.ends[:0], 0)
	for some := range slices.Chunk(replies, stepReplies) {
		d.decode(some, e.config.Logger)
	}
	e.untold.mu.Lock()
	e.untold.desks = append(e.untold.desks, d)
	e.untold.mu.Unlock()
	// Waking Run would cost more than a batch of small replies.
	if e.mu.TryLock() {
		e.advanceAndUnlock(ctx)
	} else {
		e.nudge()
	}
}

// tellOfReplies tells the scheduler of all that have been read, and reports whether there were any. It is called under the engine's lock.
func (e *Engine) tellOfReplies(now time.Time) bool {
	e.untold.mu.Lock()
	read := e.untold.desks
	e.untold.desks = nil
	e.untold.mu.Unlock()
	for _, d := range read {
		e.scheduler.Expect(d.calls, d.parts)
		for i, scheduled := range d.calls {
			c, parts := carrierOf(scheduled), d.parts[d.ends[i]:d.ends[i+1]]
			if c == nil {
				continue
			}
			more := parts[0].Reply != nil && parts[0].Reply.More
			e.scheduler.Replied(now, scheduled, parts)
			if !c.Paged && !more {
				c.Carrier = nil
			} else if !more {
				c.cancel() // in case the branch has more to send even so
			}
		}
		clear(d.calls)
		clear(d.parts)
		desks.Put(d)
	}
	return len(read) > 0
}

// progress is called under the engine's lock. A call that has not started, or whose reply is being read, waits for this end alone.
func (e *Engine) progress(scheduled *schedule.Call) (p schedule.Progress) {
	carrierOf(scheduled).ifSent(func(sent *fleet.Call) { p = sent.Progress() })
	return p
}
