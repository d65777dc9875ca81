package coordinator

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/httpapi"
	"github.com/fernway/treetop/internal/schedule"
	"github.com/fernway/treetop/internal/window"
)

// periods has each period's length in the fleet's hours, how many a history has unless it says, and how many branches keep.
var periods = map[client.Period]struct {
	hours       int64
	usual, most uint64
}{
	client.Hour: {1, 24, window.KeptHours},
	client.Day:  {24, 7, window.KeptDays},
}

// serveHistory asks about one key in each of some windows. The questions leave together, so they share their calls to each branch.
func (n *Node) serveHistory(w http.ResponseWriter, r *http.Request) error {
	query := httpapi.ParseQuery(r)
	q := n.readBranches(query)
	q.Key, q.Asker, q.fromNow = readKey(query), n.http.Asker(r), true
	name := cmp.Or(client.Period(query.Text("period")), client.Hour)
	period, known := periods[name]
	if !known {
		query.Failf("period must be %s or %s, not %q", client.Hour, client.Day, name)
	}
	count := query.Uint("points", period.usual, 1, period.most)
	withSnapshots := query.Bool("snapshots") || !query.Has("snapshots")
	if err := query.Err(); err != nil {
		return err
	}
	if err := n.holdUntilReady(r.Context(), &q.Question); err != nil {
		return err
	}
	answers, err := n.itemInPeriods(r.Context(), q, period.hours*n.hourSeconds(), int64(count))
	if err != nil {
		return err
	}

	history := client.History{Status: client.Exact, Key: q.Key, Period: name, Points: []client.Point{}}
	for _, a := range answers {
		if a == nil {
			continue
		}
		point := client.Point{Status: a.Status, Since: *a.Since, Until: *a.Until, Lower: a.Lower, Totals: a.Totals, Missing: a.Missing, Coverage: a.Coverage}
		if withSnapshots {
			point.Snapshots = a.Snapshots
		}
		if a.Status != client.Exact {
			history.Status = a.Status
		}
		history.Branches, history.Points = a.Branches(), append(history.Points, point)
	}
	return httpapi.WriteJSON(w, history)
}

// itemInPeriods returns the answers for the last count periods of so many seconds, with nil for one that the fleet does not keep.
func (n *Node) itemInPeriods(ctx context.Context, q *question, seconds, count int64) ([]*client.ItemAnswer, error) {
	answers := make([]*client.ItemAnswer, count)
	first := (n.config.Now().Unix()/seconds - count + 1) * seconds
	group, ctx := errgroup.WithContext(ctx)
	for i := range count {
		one := *q
		one.Selection.Since, one.Selection.Until = first+i*seconds, first+(i+1)*seconds
		present := i == count-1
		if one.Selection.Since < n.oldestKept() && !present {
			continue
		}
		one.Selection.Since = max(one.Selection.Since, n.oldestKept())
		group.Go(func() (err error) {
			answers[i], err = n.item(ctx, &one)
			if errors.Is(err, schedule.ErrWindow) && !present {
				return nil
			}
			return explain(err)
		})
	}
	return answers, group.Wait()
}
