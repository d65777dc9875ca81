package question

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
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

// readHistory reads a question about one key or path, or all under a prefix, in each of the last periods.
// It leaves out those that the fleet no longer keeps, but never the present one.
func (svc *Service) readHistory(query *httpapi.Query, q *Request) {
	readBranches(query, q)
	q.Key, q.Selection.Prefix, q.Selection.Filter, q.FromNow = item.AllKeys, readPrefix(query), readFilter(query), true
	if query.All("key") != nil {
		if q.Selection.Prefix != "" || q.Selection.Filter != (item.Filter{}) {
			query.Failf("give key or prefix and filters, not both")
		}
		q.readKey(query)
	} else if readByPath(query) {
		query.Failf("group=path needs a key: a prefix has all of its paths' keys already")
	}
	q.Only = query.Text("by")
	if query.Has("by") {
		counter := svc.findCounter(query, "by", q.Only)
		if !query.Has("key") {
			q.Key, q.Selection.Counter = item.AllKeysInOneCounter, counter
		}
	}
	q.Needed = cmp.Or(svc.readNeeded(query), q.Only)
	q.Period = cmp.Or(client.Period(query.Text("period")), client.Hour)
	period, known := periods[q.Period]
	if !known {
		query.Failf("period must be %s, %s, %s or %s, not %q", client.FiveMinutes, client.Hour, client.Day, client.Month, q.Period)
	}
	count := int64(query.Uint("points", period.usual, 1, period.most))
	q.Points = int(count)
	q.WithSnapshots = query.Bool("snapshots") || !query.Has("snapshots")
	calendar, now, oldest := svc.Calendar(), q.Read.Unix(), svc.OldestKept()
	for i := range count {
		if w := periodAgo(calendar, q.Period, now, count-1-i); w.Since >= oldest || i == count-1 {
			q.Windows = append(q.Windows, item.Window{Since: max(w.Since, oldest), Until: w.Until})
		}
	}
}

// answerHistory asks about all points at once, so that they share their calls to each branch.
// It keeps no point's holders, which together would take tens of megabytes in a large fleet.
func (svc *Service) answerHistory(ctx context.Context, q *Request) (*Reply, error) {
	history := &client.History{Status: client.Exact, Prefix: q.Selection.Prefix, Period: q.Period, Zone: svc.Ledger.Settings().Zone, Points: make([]client.Point, len(q.Windows))}
	if q.Key != item.AllKeys && q.Key != item.AllKeysInOneCounter {
		history.Key, history.ByPath, history.Prefix = q.Key, q.Selection.Paths(), ""
	}
	uses := make([]map[string]use, len(q.Windows))
	group, ctx := errgroup.WithContext(ctx)
	for i, w := range q.Windows {
		group.Go(func() error {
			present := i == len(q.Windows)-1
			found, err := svc.lookUp(ctx, q.in(w))
			if errors.Is(err, schedule.ErrWindow) && !present {
				return nil
			} else if err != nil {
				return err
			}
			history.Points[i], uses[i] = q.pointOf(found.ItemAnswer), usesOf(found)
			if present {
				history.Branches = found.Branches()
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	history.Points = slices.DeleteFunc(history.Points, func(p client.Point) bool { return p.Status == "" })
	history.NotKept = q.Points - len(history.Points)
	for _, counter := range unusedCounters(q.Needed, uses...) {
		for _, p := range history.Points {
			leaveOut(counter, &p.Coverage, p.Lower, p.Totals)
		}
	}
	if slices.ContainsFunc(history.Points, func(p client.Point) bool { return p.Status != client.Exact }) {
		history.Status = client.Incomplete
	}
	return &Reply{History: history}, nil
}

func (q *Request) pointOf(a *client.ItemAnswer) client.Point {
	for _, counts := range []map[string]client.Count{a.Lower, a.Totals} {
		maps.DeleteFunc(counts, func(counter string, _ client.Count) bool { return q.Only != "" && counter != q.Only })
	}
	p := client.Point{Status: a.Status, Since: *a.Since, Until: *a.Until, Lower: a.Lower, Totals: a.Totals, Missing: a.Missing, Unverified: a.Unverified, Coverage: a.Coverage}
	if q.WithSnapshots {
		p.Snapshots = a.Snapshots
	}
	return p
}
