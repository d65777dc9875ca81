package question

// A question leaves out a branch that was closed for all of its window, unless something suggests
// that the branch has counted then. Journal 3321 has the rule and its reasons.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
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

var errScopeChanged = errors.New("the store's read has changed which branches are left out as closed")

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
func (q *Request) span(asked time.Time) (first, last time.Time) {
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

// withoutOpenNow returns a question's conditions on labels, and whether it has client.OpenNow beside those.
func withoutOpenNow(r *answer.Roster, where map[string][]string) (_ map[string][]string, onlyOpen bool) {
	if _, isLabel := r.Label(openLabel); isLabel || !slices.Equal(where[openLabel], []string{openValue}) {
		return where, false
	}
	where = maps.Clone(where)
	delete(where, openLabel)
	return where, true
}

// A labelledRoster keeps the ledger's roster in the form that selects branches.
type labelledRoster struct {
	mu   sync.Mutex
	from *roster.Roster
	made *answer.Roster
}

func (l *labelledRoster) of(current *roster.Roster) *answer.Roster {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.from != current {
		l.from, l.made = current, &answer.Roster{Version: current.Version, Labels: current.Labels}
		for _, entry := range current.Entries {
			l.made.Entries = append(l.made.Entries, answer.Entry{Name: entry.Name, Labels: entry.Labels})
		}
	}
	return l.made
}

func (svc *Service) roster() *answer.Roster { return svc.labels.of(svc.Ledger.Roster()) }

// chosenOnRoster returns the names of the roster's branches that a request chooses, in order, with any that are closed.
func (svc *Service) chosenOnRoster(q *Request) (names []string) {
	current := svc.roster()
	where, _ := withoutOpenNow(current, q.Where)
	places, _ := current.Select(where) // what is wrong with it is refused when it is asked
	for _, place := range places {
		names = append(names, current.Entries[place].Name)
	}
	return names
}

// openScope returns the branches to ask. Unless byWindow is set, only client.OpenNow leaves any out.
func (svc *Service) openScope(q *Request, asked time.Time, byWindow bool) openScope {
	current := svc.Ledger.Roster()
	labels := svc.labels.of(current)
	where, onlyOpen := withoutOpenNow(labels, q.Where)
	scope, closedNow, closedThroughout := openScope{where: where}, map[string]client.Closure{}, map[string]client.Closure{}
	if onlyOpen {
		closedNow = current.ClosedThroughout(asked, asked)
	}
	first, last := q.span(asked)
	if byWindow {
		closedThroughout = current.ClosedThroughout(first, last)
	}
	if len(closedNow)+len(closedThroughout) == 0 {
		return scope
	}
	places, _ := labels.Select(scope.where) // the engine refuses what is wrong with it
	// A branch's clock may be ahead, and put into the window what it took just before.
	quietSince := first.Add(-window.ClockTolerance(time.Duration(svc.hourSeconds()) * time.Second))
	var names []string
	for _, place := range places {
		name := current.Entries[place].Name
		closure, isChosen := closedNow[name]
		throughout, isClosed := closedThroughout[name]
		if !isChosen && !isClosed {
			continue
		}
		connected, heard := svc.Fleet.Contact(name)
		heard = slices.MaxFunc([]time.Time{heard, q.heard[name], svc.Restored}, time.Time.Compare)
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
		return svc.openScope(q, asked, false)
	case len(names) > 0:
		where := map[string][]string{}
		maps.Copy(where, scope.where)
		where[NameLabel+"!"] = slices.Concat(where[NameLabel+"!"], names)
		scope.where, scope.isEmpty = where, len(names) == len(places)
	}
	return scope
}

// heardClosed returns when this coordinator last heard each branch that a request might leave out as closed.
// The active coordinator learns that from the store too, but later.
func (svc *Service) heardClosed(q *Request) map[string]time.Time {
	now, heard := svc.Now(), map[string]time.Time{}
	firstEnd := now
	for _, w := range q.Windows {
		if w.Until != 0 && w.Until <= firstEnd.Unix() {
			firstEnd = time.Unix(w.Until-1, 0)
		}
	}
	for _, name := range svc.Ledger.Roster().ClosedAfter(firstEnd) {
		if connected, last := svc.Fleet.Contact(name); connected {
			heard[name] = now
		} else if !last.IsZero() {
			heard[name] = last
		}
	}
	return heard
}

// verifiedAmongOpen is verified for the branches that closures leave, and also returns the others.
// The store is read only once a question has begun, and may show that a branch has been reopened or
// heard from. So the choice is made again after the read and at the end, and the question begins again if that differs.
func verifiedAmongOpen[A any](ctx context.Context, svc *Service, q *Request, ask func(context.Context, *schedule.Question) (A, error),
	parts func(A) []proof.Part) (none A, _ []client.ClosedBranch, _ *client.Unverified, _ error) {
	sent, asked := *q, svc.Now()
	// The last asking does not depend on who is connected, so that branches cannot hold it up.
	for _, byWindow := range []bool{true, true, false} {
		scope := svc.openScope(q, asked, byWindow)
		sent.Where = scope.where
		sent.scopeHasChanged = func() bool { return !scope.equal(svc.openScope(q, asked, byWindow)) }
		got, doubt, err := verified(ctx, svc, sent, ask, parts)
		isRefused := errors.Is(err, answer.ErrWhere)
		switch {
		case errors.Is(err, errScopeChanged), (err == nil || isRefused) && sent.scopeHasChanged():
			sent.Sequel = true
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
func (svc *Service) noteClosures(q *Request, asked time.Time, missing []client.Missing, hasCounts func(branch string) bool) (counting []string) {
	current := svc.Ledger.Roster()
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
