package question

// An answer rests on the roster, the revocations and the marks. roster/barrier.go says when those
// make it exact. This file has each question keep to that.

import (
	"cmp"
	"context"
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

// A 429 must come within a second, so a question waits only holdAfter for the store to be read before it is
// admitted or refused. Its rounds wait for the rest of the read, unless goAhead lets them begin.
const holdAfter = 100 * time.Millisecond

// Outdated explains roster.ErrOutdated and roster.ErrOvertaken, and returns nil for nil.
func Outdated(err error) error {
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
func (svc *Service) begin(ctx context.Context) (*roster.Footing, error) {
	footing := svc.Ledger.Begin(ctx)
	svc.Enforce()
	svc.enforcing.Lock()
	defer svc.enforcing.Unlock()
	// What was asked while the store could not be read was held against old marks, and must serve no verified answer.
	if svc.unread && footing.IsRead() {
		svc.Engine.Outdate()
	}
	svc.unread = !footing.IsRead()
	return footing, Outdated(svc.Ledger.Outdated())
}

// Rules returns those that the ledger has.
func (svc *Service) Rules() roster.Rules { return svc.Ledger.Rules(svc.Authority()) }

// Enforce puts them in force.
func (svc *Service) Enforce() {
	svc.enforcing.Lock()
	defer svc.enforcing.Unlock()
	if rules := svc.Rules(); rules != svc.enforced {
		svc.Fleet.Enforce()
		svc.Engine.Outdate()
		svc.enforced = rules
	}
	// Rounds that are ahead of their read may have been held against old marks, and must then serve no other question.
	if breaks := svc.Ledger.Breaks(); breaks != svc.breaks {
		if svc.ahead > 0 {
			svc.Engine.Outdate()
		}
		svc.breaks = breaks
	}
}

// goAhead returns what a question's rounds rest on if they begin now, or nil if they are to wait until its read has ended.
//
// Rounds that go ahead may have to be repeated, and a question whose branches are all reachable is promised three.
// So one of its branches must be away, and no change may be known to be coming: that could remove or close this very branch.
func (svc *Service) goAhead(q *Request, readEnded <-chan struct{}) *roster.Outset {
	outset := svc.Ledger.Outset()
	if outset == nil || svc.Peers != nil && svc.Peers.MostChanges() > svc.Ledger.Changes() ||
		!slices.ContainsFunc(svc.chosenOnRoster(q), svc.Fleet.IsAway) {
		return nil
	}
	svc.Enforce()
	svc.enforcing.Lock()
	defer svc.enforcing.Unlock()
	if svc.unread {
		svc.Engine.Outdate()
	}
	svc.ahead++
	go func() {
		<-readEnded
		svc.enforcing.Lock()
		defer svc.enforcing.Unlock()
		svc.ahead--
	}()
	return outset
}

// verified returns what ask answers, and why that must leave as unverified, or nil. No part of it has become void meanwhile.
//
// A question that a revocation overtakes is refused. But a branch can claim accepted losses at will, and must not stop all answers.
// So the question is then asked again: once with that branch, and if its part is void once more, without it.
// All its askings share the time that the first could have taken.
func verified[A any](ctx context.Context, svc *Service, q Request, ask func(context.Context, *schedule.Question) (A, error),
	parts func(A) []proof.Part) (none A, _ *client.Unverified, _ error) {
	var askedFor []string
	due := time.Now().Add(q.TimeLeft() - time.Second)
	for {
		rules, voidings := svc.Rules(), svc.Ledger.Voidings()
		asking := verifiedOnce[A]
		if askedFor != nil {
			asking = verifiedAgain[A]
		}
		got, doubt, err := asking(ctx, svc, q, ask, parts)
		if err != nil || svc.Rules().TrustAlike(rules) && svc.Ledger.Voidings() == voidings {
			return got, doubt, err
		}
		svc.Enforce()
		barred, forgiven := svc.Fleet.Void(parts(got))
		if barred {
			return none, nil, Outdated(roster.ErrRevokedMeanwhile)
		}
		if len(forgiven) == 0 {
			return got, doubt, nil
		}
		for _, name := range forgiven {
			if slices.Contains(askedFor, name) {
				q.Without = append(slices.Clip(q.Without), name)
			}
		}
		askedFor, q.Sequel, q.Due = append(askedFor, forgiven...), true, due
	}
}

// verifiedAgain repeats a question whose answer an accepted loss has made void. It gives up when that is due.
func verifiedAgain[A any](ctx context.Context, svc *Service, q Request, ask func(context.Context, *schedule.Question) (A, error),
	parts func(A) []proof.Part) (A, *client.Unverified, error) {
	inTime, cancel := context.WithDeadline(ctx, q.Due)
	defer cancel()
	got, doubt, err := verifiedOnce(inTime, svc, q, ask, parts)
	if err == nil && doubt == nil {
		doubt, err = svc.Confirm(inTime) // the store may have a further acceptance, from another coordinator
	}
	if errors.Is(err, errTooLateToRefuse) || inTime.Err() != nil && ctx.Err() == nil {
		err = httpapi.Laterf(http.StatusServiceUnavailable, "a loss was accepted during this question: ask again")
	}
	return got, doubt, err
}

// verifiedOnce has the store read, a question asked, and its marks stored. It repeats only rounds that went ahead of the read, and do not stand.
func verifiedOnce[A any](ctx context.Context, svc *Service, q Request, ask func(context.Context, *schedule.Question) (A, error),
	parts func(A) []proof.Part) (none A, _ *client.Unverified, _ error) {
	asking, refuse := context.WithCancelCause(ctx)
	defer refuse(nil)
	var footing *roster.Footing
	begun, readEnded := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(readEnded)
		var err error
		footing, err = svc.begin(asking)
		if err == nil && q.scopeHasChanged() {
			err = errScopeChanged
		}
		if err != nil {
			refuse(err)
			return
		}
		close(begun)
	}()
	var outset *roster.Outset
	select {
	case <-begun:
	case <-time.After(holdAfter):
		outset = svc.goAhead(&q, readEnded)
		if outset == nil {
			q.Hold = begun
		}
	case <-asking.Done():
		return none, nil, context.Cause(asking)
	}
	rules, sent := svc.Rules(), q.toSend()
	got, err := ask(asking, sent)
	if outset != nil && (err == nil || errors.Is(err, schedule.ErrWindow)) {
		<-readEnded
		var taken []proof.Part
		if err == nil {
			taken = parts(got)
		}
		if asking.Err() != nil {
			err = asking.Err()
		} else if !svc.upholds(footing, outset, taken) {
			svc.Engine.Outdate()
			sent = q.toSend()
			sent.Sequel = true
			got, err = ask(asking, sent)
		}
	}
	if errors.Is(err, answer.ErrWhere) {
		switch doubt, failure := svc.Confirm(asking); {
		case failure != nil:
			err = failure
		case doubt != nil:
			err = unverifiedRefusal(err)
		case svc.Rules() != rules:
			q.Hold = nil
			return verifiedOnce(ctx, svc, q, ask, parts)
		}
	}
	if (sent.Admitted || sent.Sequel) && errors.Is(err, schedule.ErrBusy) {
		err = errTooLateToRefuse
	}
	if err != nil {
		return none, nil, cmp.Or(context.Cause(asking), err)
	}
	doubt, err := footing.Verify(ctx)
	return got, doubt, cmp.Or(Outdated(err), ctx.Err())
}

// toSend returns the request's question for the engine, with the time that it has left.
func (q *Request) toSend() *schedule.Question {
	sent := q.Question
	sent.Admitted = q.admitted
	sent.Spend(time.Now(), time.Since(q.arrived))
	return &sent
}

// upholds reports whether a question's read leaves valid the parts that were taken ahead of it.
func (svc *Service) upholds(footing *roster.Footing, outset *roster.Outset, parts []proof.Part) bool {
	var counted []string
	for _, p := range parts {
		if p.Missing || p.Source == nil {
			continue
		} else if hello := svc.Fleet.LastHello(p.Source.Branch); hello.After(p.Source.Asked) && hello.After(outset.At) {
			return false
		}
		counted = append(counted, p.Source.Branch)
	}
	return footing.Upholds(outset, counted)
}

// unverifiedRefusal is that of a question by a roster which may be old. Another coordinator may take it.
func unverifiedRefusal(err error) error {
	problem := httpapi.Problemf(http.StatusBadRequest, "%v. But this coordinator's roster may be old: ask another, or see that etcd is up", err)
	problem.Unverified = true
	return problem
}

// Confirm is for a request that asks no branch. It returns nil, nil if the ledger has every change that was confirmed before the call.
// Until the coordinator is ready, the branches have not had their chance to show that it lacks one.
func (svc *Service) Confirm(ctx context.Context) (*client.Unverified, error) {
	if err := svc.AwaitReady(ctx, StartPatience); err != nil {
		return nil, err
	}
	for {
		footing, err := svc.begin(ctx)
		if err != nil {
			return nil, err
		}
		// No round has been spent, so a request that is overtaken can begin again.
		if doubt, err := footing.Confirm(ctx); !errors.Is(err, roster.ErrOvertaken) {
			return doubt, Outdated(err)
		}
	}
}
