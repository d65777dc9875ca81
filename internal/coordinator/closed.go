package coordinator

// A question leaves out a branch that was closed for all of its window, unless something suggests
// that the branch has counted then. Journal 3321 has the rule and its reasons.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// These are the two sides of client.OpenNow.
const openLabel, openValue = "open", "now"

// An openScope is a question's branches once closures are taken into account.
type openScope struct {
	where   map[string][]string
	leftOut []client.ClosedBranch
	// isEmpty means that client.OpenNow leaves no branch.
	isEmpty bool
}

func (s openScope) equal(other openScope) bool {
	return maps.EqualFunc(s.where, other.where, slices.Equal)
}

// span returns the first and the last instant that a question covers, in both of its windows.
// The first is zero for all time.
func (q *question) span(asked time.Time) (first, last time.Time) {
	if since := q.Selection.Since; since != 0 {
		first = time.Unix(since, 0)
	}
	if since := q.Before.Since; since != 0 {
		first = time.Unix(since, 0)
	}
	if until := time.Unix(q.Selection.Until, 0); q.Selection.Until != 0 && !until.After(asked) {
		return first, until.Add(-time.Nanosecond)
	}
	return first, asked
}

// openScope returns the branches to ask. Unless byWindow is set, only client.OpenNow leaves any out.
func (n *Node) openScope(q *question, asked time.Time, byWindow bool) openScope {
	current, scope := n.ledger.Roster(), openScope{where: q.Where}
	labels := &answer.Roster{Labels: current.Labels}
	closedNow, closedThroughout := map[string]client.Closure{}, map[string]client.Closure{}
	if _, isLabel := labels.Label(openLabel); !isLabel && slices.Equal(q.Where[openLabel], []string{openValue}) {
		scope.where, closedNow = maps.Clone(q.Where), current.ClosedThroughout(asked, asked)
		delete(scope.where, openLabel)
	}
	first, last := q.span(asked)
	if byWindow {
		closedThroughout = current.ClosedThroughout(first, last)
	}
	if len(closedNow)+len(closedThroughout) == 0 {
		return scope
	}
	for _, entry := range current.Entries {
		labels.Entries = append(labels.Entries, answer.Entry{Name: entry.Name, Labels: entry.Labels})
	}
	places, _ := labels.Select(scope.where) // the engine refuses what is wrong with it
	// A branch's clock may be ahead, and put into the window what it took just before.
	quietSince := first.Add(-window.ClockTolerance(time.Duration(n.hourSeconds()) * time.Second))
	var names []string
	for _, place := range places {
		name := current.Entries[place].Name
		closure, isChosen := closedNow[name]
		throughout, isClosed := closedThroughout[name]
		if !isChosen && !isClosed {
			continue
		}
		connected, heard := n.fleet.Contact(name)
		if !isChosen {
			if connected || !heard.IsZero() && !heard.Before(quietSince) {
				continue
			}
			closure = throughout
		}
		names = append(names, name)
		scope.leftOut = append(scope.leftOut, client.ClosedBranch{Branch: name, Closure: closure, Connected: connected})
	}
	switch {
	case len(names) == len(places) && byWindow:
		// No answer can be over no branch, so they are asked and found missing.
		return n.openScope(q, asked, false)
	case len(names) > 0:
		where := map[string][]string{}
		maps.Copy(where, scope.where)
		where[nameLabel+"!"] = slices.Concat(where[nameLabel+"!"], names)
		scope.where, scope.isEmpty = where, len(names) == len(places)
	}
	return scope
}

// verifiedAmongOpen is verified for the branches that closures leave, and also returns the others.
// The store is read only once a question has begun, and may show that a branch has been reopened or
// heard from. So the choice is made again at the end, and the question repeated if that differs.
func verifiedAmongOpen[A any](ctx context.Context, n *Node, q *question, ask func(context.Context, *schedule.Question) (A, error),
	parts func(A) []proof.Part) (none A, _ []client.ClosedBranch, _ *client.Unverified, _ error) {
	sent, asked := q.Question, n.config.Now()
	// The last asking does not depend on who is connected, so that branches cannot hold it up.
	for _, byWindow := range []bool{true, true, false} {
		began, scope := time.Now(), n.openScope(q, asked, byWindow)
		sent.Where = scope.where
		got, doubt, err := verified(ctx, n, sent, ask, parts)
		isRefused := errors.Is(err, answer.ErrWhere)
		switch {
		case (err == nil || isRefused) && !scope.equal(n.openScope(q, asked, byWindow)):
			sent.Repeat(time.Since(began))
		case isRefused && scope.isEmpty:
			return none, nil, nil, fmt.Errorf("%w: every branch that was asked for is closed", answer.ErrWhere)
		default:
			return got, scope.leftOut, doubt, err
		}
	}
	return none, nil, nil, httpapi.Laterf(http.StatusServiceUnavailable, "branches were closed or reopened during this question: ask again")
}

// noteClosures marks an answer's missing branches that are closed now. It returns those of the
// branches with counts that were closed for all of the window.
func (n *Node) noteClosures(q *question, asked time.Time, missing []client.Missing, hasCounts func(branch string) bool) (counting []string) {
	current := n.ledger.Roster()
	closedNow := current.ClosedThroughout(asked, asked)
	for i, m := range missing {
		_, missing[i].Closed = closedNow[m.Branch]
	}
	for name := range current.ClosedThroughout(q.span(asked)) {
		if hasCounts(name) {
			counting = append(counting, name)
		}
	}
	slices.Sort(counting)
	return counting
}

// branches describes every branch, with the closure that it is in.
func (n *Node) branches() client.Branches {
	list, now := n.fleet.Branches(), n.config.Now()
	closed := n.ledger.Roster().ClosedThroughout(now, now)
	for i, b := range list.Branches {
		if closure, isClosed := closed[b.Name]; isClosed {
			list.Branches[i].Closed = &closure
		}
	}
	return list
}

func (n *Node) changeClosures(w http.ResponseWriter, r *http.Request) error {
	var request client.ClosureChange
	if err := readJSON(r, &request); err != nil {
		return err
	}
	change, err := n.ledger.ChangeClosures(r.Context(), request, n.config.Now())
	switch {
	case errors.Is(err, roster.ErrClosure):
		return httpapi.Problemf(http.StatusBadRequest, "%v", err)
	case errors.Is(err, roster.ErrTooLarge):
		return httpapi.Problemf(http.StatusRequestEntityTooLarge, "%v; nothing was stored: forget old closures with 'treetop reopen'", err)
	case err != nil:
		return n.unsaved(err)
	}
	n.recordRoster(change, n.http.Caller(r), r.RemoteAddr)
	change.Unwitnessed = n.publish(r.Context())
	return httpapi.WriteJSON(w, change)
}
