package oracle

import (
	"maps"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/workload"
)

// A History is a question for one key's counters in each of the last Points periods, and the answer that it got.
type History struct {
	// Without a Key it is about all the keys under Prefix.
	Key, Prefix    string
	Period         time.Duration
	Points         int
	Branches       []int
	Sent, Answered time.Time
	Answer         *client.History
}

// A Point is what a Case has in place of rows, if it stands for one period of a history, or for traffic.
type Point struct {
	Key           string
	Lower, Totals map[string]client.Count
	// Groups are those of traffic, and GroupOf has the name of each branch's.
	Groups  []client.Group
	GroupOf []string
}

// Cases returns a compact case for each period of a history. The history is right if all of them are.
func (o Oracle) Cases(h History) (cases []Case) {
	points := h.Answer.Points
	var given *time.Time
	if len(points) > 0 {
		given = &points[len(points)-1].Since
	}
	present := Sliding{Step: h.Period, Sent: h.Sent, Answered: h.Answered}.start(given)
	exact := !slices.ContainsFunc(points, func(p client.Point) bool { return p.Status != client.Exact })
	for i := range h.Points {
		var p client.Point
		if i < len(points) {
			p = points[i]
		}
		since := present.Add(time.Duration(i+1-h.Points) * h.Period)
		c := o.Compact(Case{
			Branches: h.Branches, Since: since, Until: since.Add(h.Period), Fresh: h.Sent, Selection: Selection{Prefix: h.Prefix},
			Point:  &Point{Key: h.Key, Lower: p.Lower, Totals: p.Totals},
			Answer: &client.Answer{Status: p.Status, Since: &p.Since, Until: &p.Until, Snapshots: p.Snapshots, Missing: p.Missing},
		})
		if len(points) != h.Points || exact != (h.Answer.Status == client.Exact) {
			c.Snapshots.Verdict = Verdict{Faults: []string{"the history has too few points or too many, or its status is not theirs"}}
		}
		cases = append(cases, c)
	}
	return cases
}

// sortPoints returns a docket for each counter of each point that has a key, and the points that have none.
func (o Oracle) sortPoints(trials []*trial) (dockets []*docket, sums []*trial) {
	for _, t := range trials {
		if exact := t.Answer.Status == client.Exact; exact && !maps.Equal(t.Point.Totals, t.Point.Lower) || !exact && t.Point.Totals != nil {
			t.faultf("a point has totals just when it is exact, and they equal its lower bounds")
		}
		if t.Point.Key == "" {
			sums = append(sums, t)
			continue
		}
		var items []workload.Item
		if it, ok := o.Workload.Item(t.Point.Key); ok {
			items = append(items, it)
		}
		for counter := range workload.CounterNames {
			dockets = append(dockets, &docket{trials: []*trial{t}, counter: counter, items: items})
		}
	}
	return dockets, sums
}

// checkPoints holds each point against the sums of the snapshots that it names.
func checkPoints(dockets []*docket, totals []Totals) {
	for i, d := range dockets {
		t, counter := d.trials[0], workload.CounterNames[d.counter]
		var total uint64
		if len(d.items) > 0 {
			total = totals[i][0][0]
		}
		if got := t.Point.Lower[counter]; uint64(got) != total {
			t.faultf("from %v, %q has %d %s, not %d", t.Since, t.Point.Key, total, counter, got)
		}
	}
}
