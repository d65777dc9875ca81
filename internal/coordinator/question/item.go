package question

import (
	"context"
	"slices"
	"strings"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

func (svc *Service) readItem(query *httpapi.Query, q *Request) {
	svc.readScope(query, q)
	q.readKey(query)
	q.Needed = svc.readNeeded(query)
}

func (svc *Service) answerItem(ctx context.Context, q *Request) (*Reply, error) {
	found, err := svc.lookUp(ctx, q)
	if err != nil {
		return nil, err
	}
	for _, counter := range unusedCounters(q.Needed, usesOf(found)) {
		leaveOut(counter, &found.Coverage, found.Lower, found.Totals)
		for _, holder := range found.Holders {
			delete(holder.Values, counter)
		}
	}
	return &Reply{Item: found.ItemAnswer}, nil
}

// lookUp has the engine answer a question with a Key.
func (svc *Service) lookUp(ctx context.Context, q *Request) (none answer.Lookup, _ error) {
	asked := svc.Now()
	found, closed, doubt, err := verifiedAmongOpen(ctx, svc, q, func(ctx context.Context, sent *schedule.Question) (answer.Lookup, error) {
		q.lookups++
		return svc.Engine.Item(ctx, sent)
	}, func(l answer.Lookup) []proof.Part { return l.Parts })
	if err != nil {
		return none, err
	}
	a, covered := found.ItemAnswer, partsOf(found.Named, absent(found.Missing))
	if err := svc.checkClocks(q, asked, covered); err != nil {
		return none, err
	}
	a.Since, a.Until, a.ByPath = windowEnd(q.Selection.Since), windowEnd(q.Selection.Until), q.Selection.Paths()
	a.Missing, a.Coverage = svc.describe(q, asked, found.Roster, closed, everyCounter, covered, a.Missing, func(branch string) bool {
		_, holds := slices.BinarySearchFunc(a.Holders, branch, func(h client.Holder, name string) int { return strings.Compare(h.Branch, name) })
		return holds
	})
	a.HitRatio, a.ByteHitRatio = ratios(a.Lower, a.Coverage)
	found.ItemAnswer = (&Reply{Item: a}).WithDoubt(doubt).Item
	return found, nil
}
