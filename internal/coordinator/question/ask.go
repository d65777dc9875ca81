package question

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/engine"
	"github.com/fernway/treetop/internal/coordinator/engine/replybudget"
	"github.com/fernway/treetop/internal/coordinator/mirror"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

const (
	// mostRoutes is how many coordinators a request is taken from before this one keeps it.
	mostRoutes = 3
	// refusalTime is how long before the end of a request's time its refusal leaves.
	refusalTime = 200 * time.Millisecond
)

var (
	errOutOfTime   = httpapi.Laterf(http.StatusServiceUnavailable, "the question has had all of its time: ask again, for fewer keys or branches, or with a longer wait")
	errPersonalOff = httpapi.Problemf(http.StatusBadRequest,
		"clients and agents are personal data, which this fleet does not count: 'treetop settings personal=48h' turns that on, and says for how long they are kept")
	errTooLateToRefuse = httpapi.Laterf(http.StatusServiceUnavailable,
		"the question had to wait or be repeated, and this coordinator now has more than it can answer: ask another, or again in a moment")
)

// A course is what has happened to a request so far. Its parts only read it.
type course struct {
	// arrived is when the request came to the first coordinator.
	arrived time.Time
	// admitted means that it has waited for a start or for another coordinator, so it is too late for a 429.
	admitted bool
	// stays means that it may not be forwarded: it has been already, or is this coordinator's own work.
	stays bool
	// rounds counts those of other coordinators' replies that could not be used.
	rounds int
	// relays means that another coordinator's reply is only passed on, and need not be decoded.
	relays bool
	// For a forwarded request, heard has when the first coordinator last heard some closed
	// branches, and ahead is by how much that one's clock is ahead of this one's.
	heard map[string]time.Time
	ahead time.Duration
}

// EveryRight is for a request that the coordinator has made itself, or that another has let in.
func EveryRight(httpapi.Right) error { return nil }

// Ask answers a request, if may grants the rights that it needs. An error that the asker can act on is a *client.Problem.
func (svc *Service) Ask(ctx context.Context, q *Request, may func(httpapi.Right) error) (*Reply, error) {
	reply, err := svc.serve(ctx, q, may, course{arrived: time.Now()})
	return reply, explain(err)
}

// serve is the one way from a request to its reply. It leaves the engine's errors as they are.
func (svc *Service) serve(ctx context.Context, q *Request, may func(httpapi.Right) error, so course) (*Reply, error) {
	for _, right := range q.rights() {
		if err := may(right); err != nil {
			return nil, err
		}
	}
	q = new(*q)
	q.course = &so
	limit := (&schedule.Question{Wait: q.Wait, TPUT: cmp.Or(q.Plan, svc.Plan) == engine.TPUT}).Limit()
	inTime, cancel := context.WithDeadline(ctx, q.arrived.Add(limit-refusalTime))
	defer cancel()
	defer context.AfterFunc(svc.stopped, cancel)()
	switch reply, err := svc.route(inTime, q); {
	case err == nil:
		if err := svc.checkRead(q); err != nil {
			return nil, err
		}
		return reply, nil
	case ctx.Err() != nil:
		return nil, err
	case svc.stopped.Err() != nil:
		return nil, engine.ErrStopping
	case inTime.Err() != nil:
		return nil, errOutOfTime
	default:
		return nil, q.inItsTime(err)
	}
}

// inItsTime returns the error that the asker gets. A 429 comes at once or not at all.
func (c *course) inItsTime(err error) error {
	if c.admitted && errors.Is(err, schedule.ErrBusy) {
		return errTooLateToRefuse
	}
	return err
}

// checkRead refuses a request that the fleet's settings or labels no longer allow.
// It was read by what the ledger had before the store was read for it.
func (svc *Service) checkRead(q *Request) error {
	if q.Selection.Space.Personal() && svc.Ledger.Settings().PersonalSeconds == 0 {
		return errPersonalOff
	}
	for _, label := range append([]string{q.Label}, q.Sources...) {
		if label != "" && label != NameLabel && !slices.Contains(svc.Ledger.Roster().Labels, label) {
			return httpapi.Laterf(http.StatusServiceUnavailable, "the roster's label %q was changed during this question: ask again", label)
		}
	}
	return nil
}

// route has the active coordinator answer. If that one fails, falls silent or is cut off, the request goes to the next, and at last is answered here.
func (svc *Service) route(ctx context.Context, q *Request) (*Reply, error) {
	if svc.Peers == nil || q.stays {
		return svc.answerHere(ctx, q)
	}
	for range mostRoutes {
		route := svc.Peers.Route()
		reply, err := svc.tryRoute(ctx, q, route)
		if !errors.Is(err, errNoReply) {
			return reply, err
		} else if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		q.admitted = q.admitted || time.Since(q.arrived) >= holdAfter
		if route.Lease.Err() == nil {
			break
		}
	}
	svc.Peers.Route() // the other may have gone by now, and this one is then to be active
	return svc.answerHere(ctx, q)
}

// errNoReply means that a coordinator has given no reply that can be used.
var errNoReply = errors.New("no reply")

// tryRoute gives one coordinator a request, for as long as that one is worth waiting for.
func (svc *Service) tryRoute(ctx context.Context, q *Request, route mirror.Route) (*Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(route.Lease, cancel)()
	if !route.IsLocal() {
		return svc.forward(ctx, q, route)
	}
	reply, err := svc.answerHere(ctx, q)
	if err != nil && route.Lease.Err() != nil {
		return nil, errNoReply
	}
	return reply, err
}

// answerHere has this coordinator's engine answer a request.
func (svc *Service) answerHere(ctx context.Context, q *Request) (*Reply, error) {
	how := kindOf(q.Kind)
	so := q.course
	q, err := svc.admit(ctx, q, how)
	if err != nil {
		svc.Engine.CountFailure(so.inItsTime(err))
		return nil, err
	}
	if q.Parts != nil {
		defer svc.Engine.End(q.Parts)
	}
	reply, err := how.answer(svc, ctx, q)
	// The engine counts each ranking by itself, and nobody has asked for the keeper's totals.
	switch counts := q.Kind != Top && q.Kind != periodTotals; {
	case counts && err != nil:
		svc.Engine.CountFailure(err)
	case counts && reply.Status() == client.Exact:
		svc.Engine.CountAnswer(client.Exact)
	case counts:
		svc.Engine.CountAnswer(client.Incomplete)
	}
	if err != nil {
		return nil, err
	}
	return reply, nil
}

// admit returns a request with its Parts, once the coordinator is ready and has given it its memory and its pins.
// The engine admits a request of one part as that is asked.
func (svc *Service) admit(ctx context.Context, q *Request, how kind) (*Request, error) {
	if err := svc.holdUntilReady(ctx, q); err != nil {
		return nil, err
	}
	if q.Selection.Space.Personal() && svc.Ledger.Settings().PersonalSeconds == 0 {
		// Another coordinator may have turned them on a moment ago.
		if _, err := svc.Confirm(ctx); err != nil {
			return nil, err
		} else if svc.Ledger.Settings().PersonalSeconds == 0 {
			return nil, errPersonalOff
		}
	}
	if how.bytes != nil {
		if err := replybudget.ReserveWork(ctx, how.bytes(svc, q, svc.countBranches(q))); err != nil {
			return nil, err
		}
	}
	if how.parts == nil || how.parts(q) == 1 {
		return q, nil
	}
	q = new(*q)
	q.Parts = &schedule.Parts{Count: how.parts(q)}
	first := q.in(q.Windows[0]).Question
	first.Admitted = q.admitted
	first.Where, _ = withoutOpenNow(svc.roster(), q.Where)
	return q, svc.Engine.Admit(&first)
}

// countBranches returns at least how many branches a request asks.
func (svc *Service) countBranches(q *Request) int {
	if len(q.Where) == 0 {
		return len(svc.Ledger.Roster().Entries)
	}
	return len(svc.chosenOnRoster(q))
}

// holdUntilReady makes a request wait until the coordinator is ready.
func (svc *Service) holdUntilReady(ctx context.Context, q *Request) error {
	if !svc.CaughtUp() {
		return ErrNotCaughtUp
	} else if svc.IsReady() {
		return nil
	}
	defer svc.held.Add(-1)
	if svc.held.Add(1) > mostHeld {
		return schedule.ErrBusy
	}
	q.admitted = true
	return svc.AwaitReady(ctx, StartPatience)
}

// explain turns an engine error that the asker can act on into an HTTP problem.
func explain(err error) error {
	switch {
	case errors.Is(err, answer.ErrWhere), errors.Is(err, schedule.ErrWindow), errors.Is(err, engine.ErrAlsoByTPUT):
		return httpapi.Problemf(http.StatusBadRequest, "%v", err)
	case errors.Is(err, schedule.ErrBusy):
		return httpapi.Laterf(http.StatusTooManyRequests, "%v", err)
	case errors.Is(err, engine.ErrStopping), errors.Is(err, replybudget.ErrUnread), errors.Is(err, engine.ErrDisk):
		return httpapi.Laterf(http.StatusServiceUnavailable, "%v: ask another, or this one in a moment", err)
	}
	return err
}
