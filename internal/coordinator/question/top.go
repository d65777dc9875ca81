package question

import (
	"context"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/engine"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

const (
	defaultK      = 100
	longestMaxAge = 366 * 24 * time.Hour
	maxTagBytes   = 128
)

func (svc *Service) readTop(query *httpapi.Query, q *Request) {
	counter, k, prefix := svc.readCounter(query), query.Uint("k", defaultK, 1, plan.MaxK), readPrefix(query)
	svc.readScope(query, q)
	q.K, q.Selection.Counter, q.Selection.Prefix = int(k), counter, prefix
	// client.Question says why max_age, explain and cold are off unless asked for, and when to ask.
	q.MaxAge, q.Explain, q.Tag = query.Duration("max_age", longestMaxAge), query.Bool("explain"), query.Text("tag")
	for _, name := range query.All("also") {
		q.Also = q.Also.With(svc.findCounter(query, "also", name))
	}
	q.Selection.Filter, q.Selection.Depth = readFilter(query), int(query.Uint("depth", 0, 1, item.MaxDepth))
	if readByPath(query) {
		q.Selection.Depth += item.ByPath
	}
	q.Sources = svc.readSources(query)
	svc.readComparison(query, q)
	q.Plan, q.Alpha, q.Cold = query.Text("plan"), query.Fraction("alpha"), query.Bool("cold")
	switch {
	case q.Tag != "" && (len(q.Tag) > maxTagBytes || item.CheckKey([]byte(q.Tag)) != nil):
		query.Failf("tag must be at most %d bytes of UTF-8 with no control characters", maxTagBytes)
	case query.Has("plan") && q.Plan != engine.Adaptive && q.Plan != engine.TPUT:
		query.Failf("plan must be %s or %s, not %q", engine.Adaptive, engine.TPUT, q.Plan)
	}
}

func (svc *Service) answerTop(ctx context.Context, q *Request) (*Reply, error) {
	a, err := svc.top(ctx, q)
	return &Reply{Top: a}, err
}

// top has the engine rank a selection, and adds what the answer's batches have really counted.
func (svc *Service) top(ctx context.Context, q *Request) (*engine.Answer, error) {
	asked := svc.Now()
	svc.suspensions.look(svc.Uptime, svc.Engine.Outdate)
	if q.Rises > 0 {
		q = new(*q)
		svc.keepPace(q)
	}
	rounds := q.rounds
	a, closed, doubt, err := verifiedAmongOpen(ctx, svc, q, func(ctx context.Context, sent *schedule.Question) (*engine.Answer, error) {
		a, err := svc.Engine.Top(ctx, sent, q.Plan)
		if err == nil {
			a.Rounds, a.EarlierRounds = a.Rounds+rounds, a.EarlierRounds+rounds
			rounds = a.Rounds
		}
		return a, err
	}, func(a *engine.Answer) []proof.Part { return a.Parts })
	if err != nil {
		return nil, err
	}
	covered := partsOf(a.Snapshots(), absent(a.Missing))
	asked = asked.Add(-time.Duration(a.AgeSeconds * float64(time.Second)))
	if err := svc.checkClocks(q, asked, covered); err != nil {
		return nil, err
	}
	a.Since, a.Until = windowEnd(q.Selection.Since), windowEnd(q.Selection.Until)
	a.Missing, a.Coverage = svc.describe(q, asked, a.Roster, closed, q.Also.Counters().With(q.Selection.Counter), covered, a.Missing, func(branch string) bool {
		p := partOf(covered, branch)
		return p != nil && p.traffic > 0
	})
	a.Seconds = lengthSoFar(q.Selection, covered, asked)
	if q.Also.Has(item.Before) {
		a.Before = svc.comparison(q, a.Snapshots(), a.Missing, a.Seconds)
		a.WrittenOff = oneForEachBranch(slices.Concat(a.WrittenOff, a.Before.WrittenOff))
	}
	addRatios(a.Answer)
	a.Sources = map[string][]client.Source{}
	for _, label := range q.Sources {
		a.Sources[label] = sources(a.Roster, label, covered, absent(a.Missing))
	}
	if a.Unsaved != nil && doubt == nil {
		doubt = &client.Unverified{Since: asked.UTC(), Reason: "this coordinator cannot save what it has counted"}
	}
	return (&Reply{Top: a}).WithDoubt(doubt).Top, nil
}
