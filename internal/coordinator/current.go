package coordinator

// An answer rests on the roster, the revocations and the marks. roster/barrier.go says when those
// make it exact. This file has each route keep to that.

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"iter"
	"net/http"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/answer"
	"github.com/fernway/treetop/internal/httpapi"
	"github.com/fernway/treetop/internal/roster"
	"github.com/fernway/treetop/internal/schedule"
)

const (
	// A question waits up to readPatience for etcd to be read, and then goes ahead.
	readPatience = 2 * time.Second
	// A 429 must come within a second, so a question waits beyond refusalPatience only if there are at most mostPatient in all,
	// which are too few to fill the queue. A crowd of over mostHeld needs more of that second to be admitted, and waits a quarter as long.
	refusalPatience, mostPatient = 400 * time.Millisecond, 4
	checkEvery                   = 50 * time.Millisecond
)

// outdated explains roster.ErrOutdated, and returns nil for nil.
func outdated(err error) error {
	advice := "See that it reaches etcd, if it has one. If the fleet's store was lost or put back, put back the newest, or run 'treetop accept-roster'"
	if err == nil {
		return nil
	} else if errors.Is(err, roster.ErrOnlyACopy) {
		advice = "Start it with --etcd again. To leave etcd for good, stop the other coordinators and run 'treetop accept-roster'"
	}
	return httpapi.Laterf(http.StatusServiceUnavailable, "outdated: %v. %s", err, advice)
}

// begin has the store read for a request that has just arrived, and puts its rules in force, also for the answers that were kept.
func (n *Node) begin(ctx context.Context) (*roster.Footing, error) {
	ctx, goAhead := context.WithTimeout(ctx, readPatience)
	defer goAhead()
	amongOver := func(most int64) func() {
		return func() {
			if n.asking.Load() > most {
				goAhead()
			}
		}
	}
	defer time.AfterFunc(refusalPatience/4, amongOver(mostHeld)).Stop()
	defer time.AfterFunc(refusalPatience, amongOver(mostPatient)).Stop()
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

// verified returns what ask answers, and why that must leave as unverified, or nil.
// counted gives the branches whose fresh snapshots are in an answer.
func verified[A any](ctx context.Context, n *Node, q schedule.Question, ask func(context.Context, *schedule.Question) (A, error), counted func(A) iter.Seq[string]) (none A, _ *client.Unverified, _ error) {
	n.asking.Add(1)
	defer n.asking.Add(-1)
	arrived := time.Now()
	footing, err := n.begin(ctx)
	if err != nil {
		return none, nil, err
	}
	// However long that took, the question still has to be admitted. One that is let in for
	// having waited can only be refused much later, and crowds out the others meanwhile.
	if n.shared != nil {
		q.Waited += time.Since(arrived)
	}
	got, err := ask(ctx, &q)
	if err != nil {
		return none, nil, err
	}
	doubt, err := footing.Verify(ctx, counted(got))
	return got, doubt, cmp.Or(outdated(err), ctx.Err())
}

// notMissing yields the branches of the snapshots, but for those that are missing.
func notMissing(snapshots answer.Snapshots, missing []client.Missing) iter.Seq[string] {
	return func(yield func(string) bool) {
		isMissing := map[string]bool{}
		for _, m := range missing {
			isMissing[m.Branch] = true
		}
		for branch := range snapshots {
			if !isMissing[branch] && !yield(branch) {
				return
			}
		}
	}
}

// markUnverified takes from an answer all that says exact or certain, unless doubt is nil. Its items may be shared, so they are copied.
func markUnverified(a *client.Answer, doubt *client.Unverified) {
	if doubt == nil {
		return
	}
	a.Status, a.Unverified, a.Items = client.Incomplete, doubt, slices.Clone(a.Items)
	for i := range a.Items {
		a.Items[i].Total, a.Items[i].Certain = nil, false
	}
}

// confirm is for a request that asks no branch. It returns nil, nil if the ledger has every change that was confirmed before the call.
// Until the coordinator is ready, the branches have not had their chance to show that it lacks one.
func (n *Node) confirm(ctx context.Context) (*client.Unverified, error) {
	if err := n.awaitReady(ctx, questionPatience); err != nil {
		return nil, err
	}
	footing, err := n.begin(ctx)
	if err != nil {
		return nil, err
	}
	doubt, err := footing.Confirm(ctx)
	return doubt, outdated(err)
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
