package coordinator

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// periods gives, for each period, the default number of points and how many such periods a branch keeps.
var periods = map[client.Period]struct{ usual, most uint64 }{
	client.FiveMinutes: {12, 12 * window.StepHours},
	client.Hour:        {24, window.KeptHours},
	client.Day:         {7, window.KeptDays},
	client.Month:       {window.KeptMonths, window.KeptMonths + 1},
}

// periodAgo returns the period that lies so many before the one that has now.
func periodAgo(c window.Calendar, period client.Period, now, ago int64) item.Window {
	seconds := c.Hour
	switch today := c.DateOf(now); period {
	case client.Month:
		first := today.Month().AddMonths(-int(ago))
		return item.Window{Since: c.Start(first), Until: c.Start(first.AddMonths(1))}
	case client.Day:
		return item.Window{Since: c.Start(today - window.Date(ago)), Until: c.Start(today - window.Date(ago) + 1)}
	case client.FiveMinutes:
		seconds = window.Step(c.Hour)
	}
	return item.Window{Since: (now/seconds - ago) * seconds, Until: (now/seconds - ago + 1) * seconds}
}

// serveHistory asks about one key or path, or all under a prefix, in each of some windows. The questions leave together, so they share their calls to each branch.
func (n *Node) serveHistory(w http.ResponseWriter, r *http.Request) error {
	query := httpapi.ParseQuery(r)
	q := n.readBranches(query)
	key, prefix := query.Text("key"), readPrefix(query)
	q.Key, q.Selection.Prefix, q.Asker, q.fromNow = item.AllKeys, prefix, n.http.Asker(r), true
	q.Selection.Filter = readFilter(query)
	if query.Has("key") {
		q.readKey(query)
		key = q.Key
		if prefix != "" || q.Selection.Filter != (item.Filter{}) {
			query.Failf("give key or prefix and filters, not both")
		}
	} else if readByPath(query) {
		query.Failf("group=path needs a key: a prefix has all of its paths' keys already")
	}
	by := query.Text("by")
	if query.Has("by") {
		counter := n.findCounter(query, "by", by)
		if key == "" {
			q.Key, q.Selection.Counter = item.AllKeysInOneCounter, counter
		}
	}
	needed := cmp.Or(n.readNeeded(query), by)
	name := cmp.Or(client.Period(query.Text("period")), client.Hour)
	period, known := periods[name]
	if !known {
		query.Failf("period must be %s, %s, %s or %s, not %q", client.FiveMinutes, client.Hour, client.Day, client.Month, name)
	}
	count := query.Uint("points", period.usual, 1, period.most)
	withSnapshots := query.Bool("snapshots") || !query.Has("snapshots")
	if err := query.Err(); err != nil {
		return err
	}
	if err := n.holdUntilReady(r.Context(), &q.Question); err != nil {
		n.engine.CountFailure(err)
		return err
	}

	history := client.History{Status: client.Exact, Key: key, ByPath: q.Selection.Paths(), Prefix: prefix, Period: name, Zone: n.ledger.Settings().Zone, Points: make([]client.Point, count)}
	lookups := make([]answer.Lookup, count)
	err := n.itemInPeriods(r.Context(), q, name, int64(count), func(i int64, found answer.Lookup) {
		a := found.ItemAnswer
		lookups[i] = found
		for _, counts := range []map[string]client.Count{a.Lower, a.Totals} {
			maps.DeleteFunc(counts, func(counter string, _ client.Count) bool { return by != "" && counter != by })
		}
		history.Points[i] = client.Point{Status: a.Status, Since: *a.Since, Until: *a.Until, Lower: a.Lower, Totals: a.Totals, Missing: a.Missing, Unverified: a.Unverified, Coverage: a.Coverage}
		if withSnapshots {
			history.Points[i].Snapshots = a.Snapshots
		}
		if i == int64(count)-1 {
			history.Branches = a.Branches()
		}
	})
	if err != nil {
		n.engine.CountFailure(err)
		return err
	}
	for _, counter := range unusedCounters(needed, lookups...) {
		for _, p := range history.Points {
			leaveOut(counter, &p.Coverage, p.Lower, p.Totals)
		}
	}
	history.Points = slices.DeleteFunc(history.Points, func(p client.Point) bool { return p.Status == "" })
	if slices.ContainsFunc(history.Points, func(p client.Point) bool { return p.Status != client.Exact }) {
		history.Status = client.Incomplete
	}
	n.engine.CountAnswer(history.Status)
	return httpapi.WriteJSON(w, history)
}

// itemInPeriods asks about each of the last count periods that the fleet keeps, which the present one must be.
// It hands on each answer as it comes, on any goroutine, since together their holders would take tens of megabytes in a large fleet.
func (n *Node) itemInPeriods(ctx context.Context, q *question, period client.Period, count int64, take func(i int64, found answer.Lookup)) error {
	calendar, now := n.calendar(), n.config.Now().Unix()
	var points []pointAsker
	for i := range count {
		one := *q
		one.Selection = one.Selection.In(periodAgo(calendar, period, now, count-1-i))
		present := i == count-1
		if one.Selection.Since < n.oldestKept() && !present {
			continue
		}
		one.Selection.Since = max(one.Selection.Since, n.oldestKept())
		points = append(points, func(ctx context.Context, waited time.Duration) error {
			one := one
			one.Sequel, one.Waited, one.Wait = waited > 0, one.Waited+waited, max(0, one.Wait-waited)
			found, err := n.lookUp(ctx, &one)
			if err == nil {
				take(i, found)
			} else if errors.Is(err, schedule.ErrWindow) && !present {
				return nil
			}
			return err
		})
	}
	return askInTurns(ctx, points, q.Wait+turnsPatience)
}

// A request's later turns start within turnsPatience, beyond its wait. One that gets nowhere is followed by a turnPause.
const turnsPatience, turnPause = 40 * time.Second, 50 * time.Millisecond

// A pointAsker asks one of a request's questions. Waited is what the earlier turns have taken.
type pointAsker func(ctx context.Context, waited time.Duration) error

// askInTurns asks all of a request's questions at once. If some are admitted, so is the request: those that found no pin take the
// pins that the others give back. A busy coordinator may never have enough for all at once.
func askInTurns(ctx context.Context, points []pointAsker, patience time.Duration) error {
	began := time.Now()
	for waited := time.Duration(0); waited < patience; waited = max(1, time.Since(began)) {
		group, turn := errgroup.WithContext(ctx)
		for i, ask := range points {
			group.Go(func() error {
				err := ask(turn, waited)
				if errors.Is(err, schedule.ErrBusy) {
					return nil
				}
				points[i] = nil
				return err
			})
		}
		err, asked := group.Wait(), len(points)
		points = slices.DeleteFunc(points, func(ask pointAsker) bool { return ask == nil })
		switch {
		case err != nil || len(points) == 0:
			return err
		case len(points) < asked:
		case waited == 0:
			return schedule.ErrBusy
		default:
			time.Sleep(turnPause)
		}
	}
	return httpapi.Laterf(http.StatusServiceUnavailable, "other questions left too little room for all the points: ask for fewer, or again in a moment")
}
