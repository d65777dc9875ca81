package coordinator

// An answer rests on the roster, the revocations and the marks. roster/barrier.go says when those
// make it exact. This file has each route keep to that.

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

const (
	// A 429 must come within a second, so a question waits only holdAfter for the store to be read before it is
	// admitted or refused. It then waits in the queue.
	holdAfter  = 100 * time.Millisecond
	checkEvery = 50 * time.Millisecond
	// refusalTime is how long before a question is due its refusal leaves.
	refusalTime = time.Second
)

// outdated explains roster.ErrOutdated and roster.ErrOvertaken, and returns nil for nil.
func outdated(err error) error {
	advice := "See that it reaches etcd, if it has one. In a move to etcd, start the former coordinator there. If the fleet's store was lost or put back, put back the newest, or run 'treetop accept-roster'"
	switch {
	case err == nil:
		return nil
	case !errors.Is(err, roster.ErrOutdated):
		return httpapi.Laterf(http.StatusServiceUnavailable, "%v", err)
	case errors.Is(err, roster.ErrOvertaken):
		advice = "Nothing needs mending"
	case errors.Is(err, roster.ErrNotBegun):
		advice = "If the fleet has had a coordinator, start that one on its own folder with the same --etcd. If not, run 'treetop accept-roster' once"
	case errors.Is(err, roster.ErrMissedRotation):
		advice = "Give it the newest coordinator.pem, which needs no restart"
	case errors.Is(err, roster.ErrOnlyACopy):
		advice = "Start it with --etcd again. To leave etcd for good, stop the other coordinators and run 'treetop accept-roster'"
	}
	return httpapi.Laterf(http.StatusServiceUnavailable, "outdated: %v. %s", err, advice)
}

// begin has the store read for a request that has just arrived, and puts its rules in force, also for the answers that were kept.
func (n *Node) begin(ctx context.Context) (*roster.Footing, error) {
	footing := n.ledger.Begin(ctx)
	n.enforce()
	return footing, outdated(n.ledger.Outdated())
}

func (n *Node) rules() roster.Rules { return n.ledger.Rules(n.config.Identity.Authority()) }

func (n *Node) enforce() {
	n.enforcing.Lock()
	defer n.enforcing.Unlock()
	if rules := n.rules(); rules != n.enforced {
		n.fleet.Enforce()
		n.engine.Outdate()
		n.enforced = rules
	}
}

// verified returns what ask answers, and why that must leave as unverified, or nil. No part of it has become void meanwhile.
//
// A question that a revocation overtakes is refused. But a branch can claim accepted losses at will, and must not stop all answers.
// So the question is then asked again: once with that branch, and if its part is void once more, without it.
// All its askings share the time that the first was promised.
func verified[A any](ctx context.Context, n *Node, q schedule.Question, ask func(context.Context, *schedule.Question) (A, error),
	parts func(A) []proof.Part) (none A, _ *client.Unverified, _ error) {
	var askedFor []string
	due := time.Now().Add(q.TimeLeft() - refusalTime)
	for {
		began, rules, voidings := time.Now(), n.rules(), n.ledger.Voidings()
		var got A
		var doubt *client.Unverified
		var err error
		if askedFor == nil {
			got, doubt, err = verifiedOnce(ctx, n, q, ask)
		} else {
			got, doubt, err = verifiedAgain(ctx, n, q, ask, due)
		}
		if err != nil || n.rules().TrustAlike(rules) && n.ledger.Voidings() == voidings {
			return got, doubt, err
		}
		n.enforce()
		barred, forgiven := n.fleet.Void(parts(got))
		if barred {
			return none, nil, outdated(roster.ErrRevokedMeanwhile)
		}
		if len(forgiven) == 0 {
			return got, doubt, nil
		}
		for _, name := range forgiven {
			if slices.Contains(askedFor, name) {
				q.Without = append(slices.Clip(q.Without), name)
			}
		}
		askedFor = append(askedFor, forgiven...)
		q.Repeat(time.Since(began))
	}
}

// verifiedAgain repeats a question whose answer an accepted loss has made void. It gives up when that is due.
func verifiedAgain[A any](ctx context.Context, n *Node, q schedule.Question, ask func(context.Context, *schedule.Question) (A, error),
	due time.Time) (A, *client.Unverified, error) {
	q.Due = due // so that a slow branch is left out, and does not cost the whole answer
	inTime, cancel := context.WithDeadline(ctx, due)
	defer cancel()
	got, doubt, err := verifiedOnce(inTime, n, q, ask)
	if err == nil && doubt == nil {
		doubt, err = n.confirm(inTime) // the store may have a further acceptance, from another coordinator
	}
	if errors.Is(err, schedule.ErrBusy) || inTime.Err() != nil && ctx.Err() == nil {
		err = httpapi.Laterf(http.StatusServiceUnavailable, "a loss was accepted during this question: ask again")
	}
	return got, doubt, err
}

func verifiedOnce[A any](ctx context.Context, n *Node, q schedule.Question, ask func(context.Context, *schedule.Question) (A, error)) (none A, _ *client.Unverified, _ error) {
	asking, refuse := context.WithCancelCause(ctx)
	defer refuse(nil)
	var footing *roster.Footing
	arrived, begun := time.Now(), make(chan struct{})
	go func() {
		var err error
		footing, err = n.begin(asking)
		if err != nil {
			refuse(err)
			return
		}
		close(begun)
	}()
	select {
	case <-begun:
	case <-time.After(holdAfter):
		q.Hold = begun
	case <-asking.Done():
		return none, nil, context.Cause(asking)
	}
	if n.shared != nil {
		q.Waited += time.Since(arrived)
	}
	rules := n.rules()
	got, err := ask(asking, &q)
	if errors.Is(err, answer.ErrWhere) {
		switch doubt, failure := n.confirm(asking); {
		case failure != nil:
			err = failure
		case doubt != nil:
			err = unverifiedRefusal(err)
		case n.rules() != rules:
			q.Hold = nil
			return verifiedOnce(ctx, n, q, ask)
		}
	}
	if q.Admitted && errors.Is(err, schedule.ErrBusy) {
		// It has waited, and a 429 comes at once.
		err = httpapi.Laterf(http.StatusServiceUnavailable,
			"more questions waited for this coordinator to start, or for etcd, than it can answer: ask another, or again in a moment")
	}
	if err != nil {
		return none, nil, cmp.Or(context.Cause(asking), err)
	}
	doubt, err := footing.Verify(ctx)
	return got, doubt, cmp.Or(outdated(err), ctx.Err())
}

// unverifiedRefusal is that of a question by a roster which may be old. Another coordinator may take it.
func unverifiedRefusal(err error) error {
	problem := httpapi.Problemf(http.StatusBadRequest, "%v. But this coordinator's roster may be old: ask another, or see that etcd is up", err)
	problem.Unverified = true
	return problem
}

// markUnverified takes from an answer all that says exact or certain, unless doubt is nil. Its items may be shared, so they are copied.
func markUnverified(a *client.Answer, doubt *client.Unverified) {
	if doubt == nil {
		return
	}
	a.Status, a.Unverified, a.Items = client.Incomplete, doubt, slices.Clone(a.Items)
	for i := range a.Items {
		a.Items[i].Total, a.Items[i].Certain, a.Items[i].CertainAmongAnswered = nil, false, false
	}
}

// confirm is for a request that asks no branch. It returns nil, nil if the ledger has every change that was confirmed before the call.
// Until the coordinator is ready, the branches have not had their chance to show that it lacks one.
func (n *Node) confirm(ctx context.Context) (*client.Unverified, error) {
	if err := n.awaitReady(ctx, questionPatience); err != nil {
		return nil, err
	}
	for {
		footing, err := n.begin(ctx)
		if err != nil {
			return nil, err
		}
		// No round has been spent, so a request that is overtaken can begin again.
		if doubt, err := footing.Confirm(ctx); !errors.Is(err, roster.ErrOvertaken) {
			return doubt, outdated(err)
		}
	}
}

// current wraps a route that shows the roster, the revocations or the invitations. Its reply has no way to say that it is unverified.
func (n *Node) current(handler httpapi.Handler) httpapi.Handler {
	return n.plain(func(w http.ResponseWriter, r *http.Request) error {
		if err := n.awaitReady(r.Context(), questionPatience); err != nil {
			return err
		}
		unread := n.ledger.Refresh(r.Context())
		if err := n.ledger.Outdated(); err != nil {
			return outdated(err)
		} else if unread != nil {
			return httpapi.Laterf(http.StatusServiceUnavailable, "this coordinator cannot read the fleet's store: ask another, or see that etcd is up")
		}
		return handler(w, r)
	})
}

// publish puts a change that this coordinator has stored in force, and leaves its stamp with the branches. It reports whether none has taken that.
func (n *Node) publish(ctx context.Context) (unwitnessed bool) {
	n.enforce()
	return !n.fleet.Publish(ctx)
}

// answerApplication has the branches witness a join, and any revocation that it makes, before it is confirmed.
func (n *Node) answerApplication(ctx context.Context, from string, chain []*x509.Certificate, body []byte) (reply []byte, granted bool) {
	before := n.rules()
	reply, granted = n.desk.Answer(ctx, from, chain, body)
	if granted && n.rules() != before {
		n.publish(ctx)
	}
	return reply, granted
}
