package engine

import (
	"context"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/fleet"
	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/schedule"
)

const (
	// progressEvery is how often the calls that are overdue are looked at.
	progressEvery = 50 * time.Millisecond
	// Calls are started, and replies of up to smallReply bytes read, so many at a time.
	// Larger replies have a queue of their own, so that small ones do not wait for them.
	callBatch, smallReply = 64, 4 << 10
)

var classes = [...]link.Class{
	schedule.Urgent: link.Urgent, schedule.Ordinary: link.Ordinary, schedule.Background: link.Background, schedule.Exempt: link.Exempt,
}

// A call carries out one of the scheduler's. It has no goroutine: it passes through
// the queue of starts, and each page of its reply through a queue of replies.
type call struct {
	*schedule.Call
	member *fleet.Member

	mu        sync.Mutex // comes after the engine's
	sent      *fleet.Call
	cancelled bool
}

// An openCall has a copy of the call's Due, so that finding the few that are overdue need not visit thousands under the lock.
type openCall struct {
	call *call
	due  time.Time
}

type reply struct {
	call *call
	fleet.Reply
}

type callQueues struct {
	starts                     *queue[*call]
	smallReplies, largeReplies *queue[reply]
}

func newCallQueues() callQueues {
	return callQueues{newQueue[*call](callBatch), newQueue[reply](callBatch), newQueue[reply](1)}
}

// serveCalls carries out calls until ctx ends.
func (e *Engine) serveCalls(ctx context.Context) {
	e.starts.serve(ctx, &e.workers, e.start)
	for _, q := range []*queue[reply]{e.smallReplies, e.largeReplies} {
		q.serve(ctx, &e.workers, func(replies []reply) { e.read(ctx, replies) })
	}
}

// send is called under the engine's lock.
func (e *Engine) send(scheduled *schedule.Call) {
	c := &call{Call: scheduled, member: &e.members[scheduled.Place]}
	e.calls[scheduled] = openCall{c, c.Due}
	e.starts.push(c)
}

func (e *Engine) start(calls []*call) {
	for _, c := range calls {
		c.mu.Lock()
		if !c.cancelled {
			request := link.Request{Class: classes[c.Class], Paged: c.Paged, MaxReply: c.MostBytes}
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

func (c *call) ifSent(f func(*fleet.Call)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sent != nil {
		f(c.sent)
	}
}

// cancel is called under the engine's lock.
func (e *Engine) cancel(c *call) {
	delete(e.calls, c.Call)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cancelled = true; c.sent != nil {
		c.sent.Cancel()
	}
}

// read decodes replies, and then tells the scheduler of them all at once.
func (e *Engine) read(ctx context.Context, replies []reply) {
	decoded := make([][]schedule.Part, len(replies))
	for i, r := range replies {
		told, absence := r.Parts()
		decoded[i] = r.call.Failed(absence)
		for j, p := range told {
			if decoded[i][j].Absence = p.Absence; p.Absence == nil {
				decoded[i][j] = r.call.Read(j, p.Snapshot, p.Tell, r.Len()/len(told))
			}
		}
	}
	e.locked(func(now time.Time) {
		// Shutting down says nothing about the branch.
		if ctx.Err() != nil {
			return
		}
		e.pace.halves += len(replies)
		for i, r := range replies {
			if e.calls[r.call.Call].call == nil {
				continue
			}
			first := decoded[i][0].Reply
			more := first != nil && first.More
			e.scheduler.Replied(now, r.call.Call, decoded[i])
			if !r.call.Paged && !more {
				delete(e.calls, r.call.Call)
			} else if !more {
				e.cancel(r.call) // in case the branch has more to send even so
			}
		}
		// Waking Run would cost more than a batch of small replies.
		e.advance(time.Now())
	})
}

// reportProgress tells the scheduler of new signs from the calls that are overdue.
// When the coordinator is overloaded those are many, and it must not add to that.
func (e *Engine) reportProgress(began time.Time) {
	var overdue []*call
	e.locked(func(now time.Time) {
		for _, c := range e.calls {
			if now.After(c.due) {
				overdue = append(overdue, c.call)
			}
		}
	})
	heard := make([]time.Time, len(overdue))
	for i, c := range overdue {
		heard[i] = time.Now()
		c.ifSent(func(sent *fleet.Call) { heard[i] = heard[i].Add(-sent.Progress().Silence) })
	}
	e.locked(func(time.Time) {
		for i, c := range overdue {
			e.scheduler.Progressed(heard[i], heard[i], c.Call, 0, 0)
		}
	})
	time.Sleep(min(4*time.Since(began), 4*progressEvery))
}
