package engine

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/fleet"
	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/schedule"
)

// progressEvery is how often the calls that are overdue are looked at.
const progressEvery = 50 * time.Millisecond

var classes = [...]link.Class{
	schedule.Urgent: link.Urgent, schedule.Ordinary: link.Ordinary, schedule.Background: link.Background, schedule.Exempt: link.Exempt,
}

// A call carries out one of the scheduler's.
type call struct {
	*schedule.Call
	engine *Engine
	member *fleet.Member
	ctx    context.Context
	cancel context.CancelFunc
	// resumed says that the next page is wanted.
	resumed chan struct{}
	sent    atomic.Pointer[fleet.Call]
	// progress is what reportProgress last saw.
	progress link.Progress
}

// newCall is called under the engine's lock.
func (e *Engine) newCall(ctx context.Context, scheduled *schedule.Call) *call {
	c := &call{Call: scheduled, engine: e, member: &e.members[scheduled.Place]}
	if c.ctx, c.cancel = context.WithCancel(ctx); c.Paged {
		c.resumed = make(chan struct{}, 1)
	}
	e.calls[scheduled] = c
	return c
}

// run sends the call, and tells the scheduler of each page of its reply.
func (c *call) run() {
	e := c.engine
	defer c.cancel()
	sent := c.member.Call(c.ctx, c.Reads, link.Request{Class: classes[c.Class], Paged: c.Paged, Slack: c.Slack, MaxReply: c.MostBytes})
	c.sent.Store(sent)
	for more := true; more; {
		told, bytes, absence := sent.Next(c.ctx)
		parts := c.Failed(absence)
		for i, p := range told {
			if parts[i].Absence = p.Absence; p.Absence == nil {
				parts[i] = c.Read(i, p.Snapshot, p.Tell, bytes/len(told))
			}
		}
		more = parts[0].Reply != nil && parts[0].Reply.More
		e.event(func(now time.Time) {
			// Shutting down says nothing about the branch.
			if e.pace.halves++; c.ctx.Err() == nil {
				e.scheduler.Replied(now, c.Call, parts)
			}
			if !more {
				delete(e.calls, c.Call)
			}
		})
		if more {
			select {
			case <-c.resumed:
			case <-c.ctx.Done():
			}
		}
	}
}

// reportProgress tells the scheduler of new signs from the calls that are overdue.
// When the coordinator is overloaded those are many, and it must not add to that.
func (e *Engine) reportProgress(began time.Time) {
	var overdue []*call
	e.locked(func(now time.Time) {
		for _, c := range e.calls {
			if now.After(c.Due) && c.sent.Load() != nil {
				overdue = append(overdue, c)
			}
		}
	})
	overdue = slices.DeleteFunc(overdue, func(c *call) bool {
		before := c.progress
		c.progress = c.sent.Load().Progress()
		return c.progress == before
	})
	e.locked(func(time.Time) {
		for _, c := range overdue {
			e.scheduler.Progressed(c.progress.Heard, c.Call, c.progress.Received, c.progress.Announced)
		}
	})
	time.Sleep(min(4*time.Since(began), 4*progressEvery))
}
