package oracle

import (
	"context"
	"slices"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/workload"
)

// TrafficCase returns the case of an answer about traffic. c has the question's prefix, branches and times,
// and groupOf has the value of its label at every branch of the workload.
func (o Oracle) TrafficCase(c Case, groupOf []string, t *client.Traffic) Case {
	c.Answer = &client.Answer{Status: t.Status, Since: t.Since, Until: t.Until, Snapshots: t.Snapshots, Missing: t.Missing}
	c.Point = &Point{Groups: t.Groups, GroupOf: groupOf, Lower: map[string]client.Count{}}
	for counter, b := range t.Total.Counters {
		c.Point.Lower[counter] = b.Lower
	}
	if t.Status == client.Exact {
		c.Point.Totals = c.Point.Lower
	}
	return o.Compact(c)
}

// checkSums holds points that have no key against all the traffic under their prefixes, in the snapshots that they name.
func (o Oracle) checkSums(ctx context.Context, trials []*trial) error {
	if len(trials) == 0 {
		return nil
	}
	var censuses []Census
	for _, t := range trials {
		for counter := range workload.CounterNames {
			censuses = append(censuses, Census{counter, t.Selection, [][]Span{t.Snapshots.Spans}})
		}
	}
	_, counts, err := o.sweep(ctx, nil, censuses)
	if err != nil {
		return err
	}
	for i, t := range trials {
		for c, counter := range workload.CounterNames {
			t.checkTraffic(counter, counts[i*len(workload.CounterNames)+c][0].Traffic)
		}
	}
	return nil
}

// checkTraffic takes one counter's true sum at each branch.
func (t *trial) checkTraffic(counter string, traffic []uint64) {
	var all uint64
	sums, lacking := map[string]uint64{}, map[string]bool{}
	for _, b := range t.Branches {
		all += traffic[b]
		if t.Point.GroupOf != nil {
			name := t.Point.GroupOf[b]
			sums[name], lacking[name] = sums[name]+traffic[b], lacking[name] || t.Snapshots.Missing[b]
		}
	}
	if got := t.Point.Lower[counter]; uint64(got) != all {
		t.faultf("from %v, the keys under %q have %d %s, not %d", t.Since, t.Prefix, all, counter, got)
	}
	if len(t.Point.Groups) != len(sums) {
		t.faultf("it has %d groups of %d", len(t.Point.Groups), len(sums))
		return
	}
	for name, sum := range sums {
		var got client.Bounds
		i := slices.IndexFunc(t.Point.Groups, func(g client.Group) bool { return g.Name == name })
		if i >= 0 {
			got = t.Point.Groups[i].Counters[counter]
		}
		if i < 0 || uint64(got.Lower) != sum || lacking[name] != (got.Upper == nil) || got.Upper != nil && *got.Upper != got.Lower {
			t.faultf("the group %q has %d %s (and a missing branch: %t), not %+v", name, sum, counter, lacking[name], got)
		}
	}
}
