package coordinator

import (
	"net/http"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/console"
	"github.com/fernway/treetop/internal/coordinator/engine"
	"github.com/fernway/treetop/internal/coordinator/question"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// A probe and a join wait so long for a coordinator that has just started.
const probePatience, joinPatience = 100 * time.Millisecond, 5 * time.Second

func (n *Node) addRoutes() {
	s := n.http
	s.Handle("GET /readyz", httpapi.Public, httpapi.NoParameters(n.serveReady))
	s.Mount("GET /{$}", httpapi.Public, console.Handler())
	s.Mount("GET /static/", httpapi.Public, console.Handler())

	s.Handle("GET /v1/top", httpapi.Ask, n.questions.Handler(question.Top))
	s.Handle("GET /v1/item", httpapi.Ask, n.questions.Handler(question.Item))
	s.Handle("GET /v1/traffic", httpapi.Ask, n.questions.Handler(question.Traffic))
	s.Handle("GET /v1/history", httpapi.Ask, n.questions.Handler(question.History))
	s.Handle("GET /v1/report", httpapi.Ask, n.questions.Handler(question.Report))
	s.HandleForwarded("POST "+question.ForwardPath, n.questions.ServeForwarded)
	s.HandleForwarded("GET "+totalsHeadsPath, n.serveTotalsHeads)
	s.HandleForwarded("GET "+totalsRecordPath, n.serveTotalsRecord)
	s.Handle("GET /v1/standing", httpapi.Ask, n.plain(n.serveStandingQuestions))
	s.Handle("GET /v1/standing/{name}", httpapi.Ask, n.questions.Attended(n.plain(n.serveStandingAnswer)))
	s.Handle("GET /metrics/standing", httpapi.Ask, n.questions.Attended(n.serveStandingMetrics))
	s.Handle("GET /metrics/branches", httpapi.Ask, n.questions.Attended(httpapi.NoParameters(n.serveBranchMetrics)))
	s.Handle("GET /v1/fleet", httpapi.Ask, n.plain(n.listing(n.serveFleet)))
	s.Handle("GET /v1/branches", httpapi.Ask, n.plain(n.listing(n.serveBranches)))
	s.Handle("GET /v1/questions", httpapi.Ask, n.plain(n.serveQuestions))
	s.HandleForwarded("GET /v1/questions", func(w http.ResponseWriter, _ *http.Request) error {
		return httpapi.WriteJSON(w, underway{n.engine.Underway()})
	})
	s.Handle("GET /v1/coordinators", httpapi.Ask, n.plain(n.serveCoordinators))
	s.Handle("GET /v1/roster", httpapi.Ask, n.current(n.listing(n.serveRoster)))
	s.Handle("GET /v1/settings", httpapi.Ask, n.current(n.serveSettings))

	s.Handle("PUT /v1/settings", httpapi.Admin, n.current(n.changeSettings))
	s.Handle("PUT /v1/roster", httpapi.Admin, httpapi.FewAtOnce(n.changeRoster))
	s.Handle("POST /v1/closures", httpapi.Admin, n.current(httpapi.FewAtOnce(n.changeClosures)))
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
	return n.questions.Attended(func(w http.ResponseWriter, r *http.Request) error {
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
			return question.ErrNotCaughtUp
		}
		return handler(w, r)
	})
}

func (n *Node) serveReady(w http.ResponseWriter, r *http.Request) error {
	if err := n.questions.AwaitReady(r.Context(), probePatience); err != nil {
		return err
	}
	if err := n.ledger.Outdated(); err != nil {
		return question.Outdated(err)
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
	if time.Since(time.Unix(n.totalsFailedAt.Load(), 0)) < time.Hour {
		ready["totals_trouble"] = true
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

func (n *Node) hourSeconds() int64 { return int64(n.config.Hour / time.Second) }
