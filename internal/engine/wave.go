package engine

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/fleet"
	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/wire"
)

// judgeEvery is how often a wave looks for calls to give up.
const judgeEvery = 25 * time.Millisecond

// A listener takes the replies of a wave. *topk.Question is one. Its methods
// are called concurrently for different branches.
type listener interface {
	Receive(b int, reply *wire.Reply) error
	Lose(b int)
	Paused(b int) <-chan struct{}
}

// A wave is one round on the network: a request to many branches at once, and
// then for each either its reply or the reason why there is none.
type wave struct {
	purpose string
	members []*fleet.Member
	// order is the order in which members are called.
	order []int
	// requests has one entry for each member, nil for those not asked.
	requests []*wire.Request
	class    link.Class
	paged    bool
	limits   limits
	listener listener
	// stragglers are the members that the wave does not wait for.
	stragglers map[int]bool
	// cutoffs is nil, or has one entry for each member.
	cutoffs []time.Duration
	// absences has one entry for each member. The wave fills in those that it loses.
	absences []*fleet.Absence

	asked, answered, sent, received atomic.Int64
	waitedFor                       string
}

// An exchange is one branch's part in a wave.
type exchange struct {
	b      int
	cancel context.CancelCauseFunc
	call   atomic.Pointer[fleet.Call]
	// due is when the reply or its next page became due, as time since the
	// wave's start. It is negative while the listener holds the branch back.
	due atomic.Int64
}

// run returns once every branch that was asked has answered or is lost.
func (w *wave) run(ctx context.Context) {
	start := time.Now()
	open, awaited := map[*exchange]bool{}, 0
	done := make(chan *exchange, len(w.members))
	for _, b := range w.order {
		if w.requests[b] == nil {
			continue
		}
		callCtx, cancel := context.WithCancelCause(ctx)
		x := &exchange{b: b, cancel: cancel}
		if open[x] = true; !w.stragglers[b] {
			awaited++
		}
		go func() {
			if err := w.converse(callCtx, x, start); err != nil {
				w.absences[b] = absenceOf(err)
				w.listener.Lose(b)
			} else {
				w.answered.Add(1)
			}
			cancel(nil)
			done <- x
		}()
	}
	w.asked.Store(int64(len(open)))
	ticker := time.NewTicker(judgeEvery)
	defer ticker.Stop()
	var lastCall <-chan time.Time
	var thinned time.Duration // when the wave was last seen to be thick
	for lastTick := start; len(open) > 0; {
		select {
		case x := <-done:
			delete(open, x)
			if w.stragglers[x.b] && awaited > 0 || lastCall != nil {
				continue
			}
			w.waitedFor = w.members[x.b].Name
			if awaited--; awaited == 0 {
				lastCall = time.After(stragglerGrace)
			}
		case <-lastCall:
			for x := range open {
				x.cancel(&fleet.Absence{Reason: client.Late, Detail: "its link is far slower than it should be; ask with a wait to include it"})
			}
		case <-ticker.C:
			// A late tick means that this process stood still, with replies waiting unread.
			now := time.Now()
			if !isThin(len(open), int(w.asked.Load())) {
				thinned = now.Sub(start)
			}
			if now.Sub(start) > leastPatience && now.Sub(lastTick) < 4*judgeEvery {
				w.giveUp(open, start, now, now.Sub(start) > 2*thinned)
			}
			lastTick = now
		}
	}
}

// converse sends one request and hands each page of the reply to the listener.
func (w *wave) converse(ctx context.Context, x *exchange, start time.Time) error {
	call := w.members[x.b].Call(ctx, w.requests[x.b], w.class, w.paged)
	x.due.Store(int64(time.Since(start)))
	x.call.Store(call)
	w.sent.Add(int64(call.Sent()))
	for counted := 0; ; {
		reply, err := call.Next(ctx)
		if err != nil && ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil {
			return err
		}
		x.due.Store(-1)
		w.received.Add(int64(call.Received() - counted))
		counted = call.Received()
		if err := w.listener.Receive(x.b, reply); err != nil {
			return call.Reject(err)
		} else if !reply.GetTell().GetMore() {
			return nil
		}
		for moved := w.listener.Paused(x.b); moved != nil; moved = w.listener.Paused(x.b) {
			select {
			case <-moved:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		x.due.Store(int64(time.Since(start)))
	}
}

// giveUp cancels the calls that are no longer worth waiting for.
func (w *wave) giveUp(open map[*exchange]bool, start, now time.Time, overdueToo bool) {
	for x := range open {
		call, due := x.call.Load(), time.Duration(x.due.Load())
		if call == nil || due < 0 {
			continue
		}
		member := w.members[x.b]
		c := watched{
			roundStart: start, since: start.Add(due), requestBytes: call.Sent(), nominalKbps: member.Kbps, paged: w.paged,
			stats: member.Stats(), progress: call.Progress(),
		}
		if w.cutoffs != nil && isFew(len(open), int(w.asked.Load())) {
			c.cutoff = w.cutoffs[x.b]
		}
		switch verdict := w.limits.judge(now, c); {
		case verdict == keepWaiting, verdict == overdue && !overdueToo:
		case c.stats.Silent:
			x.cancel(&fleet.Absence{Reason: client.Unreachable, Detail: "it fell silent during the question"})
		default:
			x.cancel(&fleet.Absence{Reason: client.Late, Detail: "it did not answer in the time that its link warrants"})
		}
	}
}

func absenceOf(err error) *fleet.Absence {
	if absence, ok := errors.AsType[*fleet.Absence](err); ok {
		return absence
	}
	return &fleet.Absence{Reason: client.Unreachable, Detail: err.Error()}
}
