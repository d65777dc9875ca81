package coordinator

import (
	"context"
	"net/http"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/console"
	"github.com/fernway/treetop/internal/coordinator/engine"
	"github.com/fernway/treetop/internal/coordinator/fleet"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// A coordinator that has just started holds questions for a while, until its branches have connected. /readyz says
// no meanwhile, so a client that has another coordinator goes there. For one that has not, a late answer is better
// than a refusal.
const (
	probePatience = 100 * time.Millisecond
	// questionPatience outlasts the longest wait for branches.
	questionPatience = fleet.SettleLimit + time.Second
	joinPatience     = 5 * time.Second
	// mostHeld questions may wait for that. It is too late for a 429 afterwards, so any more get that at once.
	mostHeld = 64
)

func (n *Node) addRoutes() {
	s := n.http
	s.Handle("GET /readyz", httpapi.Public, httpapi.NoParameters(n.serveReady))
	s.Mount("GET /{$}", httpapi.Public, console.Handler())
	s.Mount("GET /static/", httpapi.Public, console.Handler())

	s.HandleQuestion("GET /v1/top", n.guardPersonal(n.routed(n.serveTop)))
	s.HandleQuestion("GET /v1/item", n.guardPersonal(n.routed(n.serveItem)))
	s.HandleQuestion("GET /v1/traffic", n.guardPersonal(n.routed(n.serveTraffic)))
	s.HandleQuestion("GET /v1/history", n.guardPersonal(n.routed(n.serveHistory)))
	s.HandleQuestion("GET /v1/report", n.routed(n.serveReport))
	s.HandleForwarded("GET "+totalsHeadsPath, n.serveTotalsHeads)
	s.HandleForwarded("GET "+totalsRecordPath, n.serveTotalsRecord)
	s.HandleForwarded("GET "+standingPath, n.serveForwardedStanding)
	s.Handle("GET /v1/standing", httpapi.Ask, n.plain(n.serveStandingQuestions))
	s.Handle("GET /v1/standing/{name}", httpapi.Ask, n.attended(n.plain(n.serveStandingAnswer)))
	s.Handle("GET /metrics/standing", httpapi.Ask, n.attended(n.serveStandingMetrics))
	s.Handle("GET /metrics/branches", httpapi.Ask, n.attended(httpapi.NoParameters(n.serveBranchMetrics)))
	s.Handle("GET /v1/fleet", httpapi.Ask, n.plain(n.listing(n.serveFleet)))
	s.Handle("GET /v1/branches", httpapi.Ask, n.plain(n.listing(n.serveBranches)))
	s.HandleQuestion("GET /v1/questions", n.plain(n.serveQuestions))
	s.Handle("GET /v1/coordinators", httpapi.Ask, n.plain(n.serveCoordinators))
	s.Handle("GET /v1/roster", httpapi.Ask, n.current(n.listing(n.serveRoster)))
	s.Handle("GET /v1/settings", httpapi.Ask, n.current(n.serveSettings))

	s.Handle("PUT /v1/settings", httpapi.Admin, n.current(n.changeSettings))
	s.Handle("PUT /v1/roster", httpapi.Admin, httpapi.FewAtOnce(n.changeRoster))
	s.Handle("POST /v1/closures", httpapi.Admin, n.current(n.changeClosures))
	s.Handle("GET /v1/fleet/backup", httpapi.Admin, n.current(n.serveBackup))
	s.Handle("GET /v1/totals/backup", httpapi.Admin, httpapi.NoParameters(n.serveTotalsBackup))
	s.Handle("GET /v1/roster/accept", httpapi.Admin, n.plain(n.acceptRoster))
	s.Handle("POST /v1/roster/accept", httpapi.Admin, n.plain(n.acceptRoster))
	s.Handle("POST /v1/branches/{name}/accept-loss", httpapi.Admin, n.plain(n.acceptLoss))
	s.Handle("GET /v1/invitations", httpapi.Admin, n.current(n.serveInvitations))
	s.Handle("POST /v1/invitations", httpapi.Admin, n.plain(n.invite))
	s.Handle("GET /v1/revocations", httpapi.Admin, n.current(n.serveRevocations))
	s.Handle("POST /v1/revocations", httpapi.Admin, n.plain(n.revoke))

	s.Debug("marks", "how far each branch is known to have got", func() any { return n.ledger.Marks() })
}

// listing wraps a route whose reply grows with the roster, and so counts like an answer until it has been read.
func (n *Node) listing(handler httpapi.Handler) httpapi.Handler {
	return n.attended(func(w http.ResponseWriter, r *http.Request) error {
		if err := engine.ReserveListing(r.Context(), n.ledger.Roster()); err != nil {
			return err
		}
		return handler(w, r)
	})
}

// plain wraps a route that takes no parameters and needs only the ledger.
func (n *Node) plain(handler httpapi.Handler) httpapi.Handler {
	return httpapi.NoParameters(func(w http.ResponseWriter, r *http.Request) error {
		if !n.caughtUp.Load() {
			return errNotCaughtUp
		}
		return handler(w, r)
	})
}

var (
	errNotCaughtUp = httpapi.Laterf(http.StatusServiceUnavailable, "this coordinator has not caught up with its store: ask another, or see that etcd is up")
	errUnsettled   = httpapi.Laterf(http.StatusServiceUnavailable, "branches are still connecting to this coordinator: ask another, or again in a moment")
)

// awaitReady waits up to patience for the coordinator to be ready. If it is not, the error says why.
func (n *Node) awaitReady(ctx context.Context, patience time.Duration) error {
	if !n.caughtUp.Load() {
		return errNotCaughtUp
	}
	limit := time.After(patience)
	for next := n.awaited(); next != nil; next = n.awaited() {
		select {
		case <-next:
		case <-ctx.Done():
			return ctx.Err()
		case <-limit:
			return errUnsettled
		}
	}
	return nil
}

// awaited returns a channel that must close before questions are answered, or nil if the coordinator is ready.
func (n *Node) awaited() <-chan struct{} {
	for _, done := range []<-chan struct{}{n.loaded, n.fleet.Settled()} {
		select {
		case <-done:
		default:
			return done
		}
	}
	return nil
}

// holdUntilReady makes a question wait until the coordinator is ready. A question that has waited is not refused for its cost.
func (n *Node) holdUntilReady(ctx context.Context, q *schedule.Question) error {
	if !n.caughtUp.Load() {
		return errNotCaughtUp
	}
	if waited := waitedElsewhere(ctx); waited > 0 {
		q.Admitted, q.Waited = true, max(q.Waited, waited)
	}
	if n.awaited() == nil {
		return nil
	}
	defer n.held.Add(-1)
	q.Admitted = n.held.Add(1) <= mostHeld
	if !q.Admitted {
		return schedule.ErrBusy
	}
	defer func(began time.Time) { q.Waited += time.Since(began) }(time.Now())
	return n.awaitReady(ctx, questionPatience)
}

func (n *Node) serveReady(w http.ResponseWriter, r *http.Request) error {
	if err := n.awaitReady(r.Context(), probePatience); err != nil {
		return err
	}
	if err := n.ledger.Outdated(); err != nil {
		return outdated(err)
	}
	if err := n.awaitMirror(); err != nil {
		return err
	}
	ready := map[string]any{"status": "ready"}
	// It still takes questions. If etcd is down for all coordinators, a failing probe would hide every one of them.
	if doubt := n.ledger.Unverified(); doubt != nil {
		ready["status"], ready["unverified"] = "unverified", doubt
	}
	if n.config.Identity.InTrouble() {
		ready["identity_trouble"] = true
	}
	if limits := n.engine.Limits(); limits != nil {
		ready["limited_by"] = limits
	}
	return httpapi.WriteJSON(w, ready)
}

func (n *Node) serveFleet(w http.ResponseWriter, _ *http.Request) error {
	personal := n.ledger.Settings().PersonalSeconds
	return httpapi.WriteJSON(w, client.Fleet{
		Spaces:           item.SpaceNames(personal > 0),
		PersonalSeconds:  personal,
		Counters:         n.config.Counters,
		HourSeconds:      n.hourSeconds(),
		StepSeconds:      window.Step(n.hourSeconds()),
		Zones:            n.ledger.Settings().Zones,
		RetentionSeconds: int64(n.config.Retention / time.Second),
		Labels:           n.ledger.Roster().Values(),
		Version:          n.config.Build,
	})
}

func (n *Node) serveBranches(w http.ResponseWriter, _ *http.Request) error {
	branches := n.branches()
	branches.Unverified = n.ledger.Unverified()
	return httpapi.WriteJSON(w, branches)
}

func (n *Node) serveQuestions(w http.ResponseWriter, r *http.Request) error {
	return httpapi.WriteJSON(w, underway{append(append([]client.Progress{}, n.engine.Underway()...), n.underwayElsewhere(r)...)})
}
