package check

import (
	"fmt"
	"strings"

	"github.com/fernway/treetop/client"
)

// asItem puts traffic by branch in the terms of a question about one item, whose holders are its groups.
func asItem(t *client.Traffic) *client.ItemAnswer {
	lowers := func(g client.Group) map[string]client.Count {
		values := map[string]client.Count{}
		for counter, b := range g.Counters {
			values[counter] = b.Lower
		}
		return values
	}
	a := &client.ItemAnswer{
		Status: t.Status, Lower: lowers(t.Total), HitRatio: t.Total.HitRatio, ByteHitRatio: t.Total.ByteHitRatio,
		Snapshots: t.Snapshots, Missing: t.Missing, Unverified: t.Unverified, Since: t.Since, Until: t.Until, Coverage: t.Coverage,
	}
	if t.Status == client.Exact {
		a.Totals = a.Lower
	}
	for _, g := range t.Groups {
		a.Holders = append(a.Holders, client.Holder{Branch: g.Name, Values: lowers(g)})
	}
	return a
}

// held returns what a span has of one counter, in the key, the path or the selected keys that an exchange asks about.
func (j *judge) held(x *Exchange, s span, counter int) (value uint64) {
	totals := make([]uint64, len(j.traffic.keys))
	q := x.Question
	q.ByPath = false // traffic is not asked by path
	// All traffic includes that for which a branch had no names.
	if !x.Sums || x.Question.Prefix != "" || filtered(q) {
		s = s.named()
	}
	j.count(totals, s, counter)
	if !x.Sums && !x.Question.ByPath {
		return totals[j.keys[x.Key]]
	}
	path, _, _ := strings.Cut(x.Key, "?")
	for i, key := range j.traffic.keys {
		_, selected := itemOf(q, key)
		if own, _, _ := strings.Cut(key, "?"); x.Sums && selected || !x.Sums && own == path {
			value += totals[i]
		}
	}
	return value
}

// upperFlaw says what is wrong with the upper bounds of traffic by branch. Each is its lower bound, unless the branch lacks something unknown.
func upperFlaw(t *client.Traffic) string {
	open := map[string]bool{}
	for _, m := range t.Missing {
		if !m.Answered() || m.Gap || m.Full {
			open[m.Branch], open[t.Total.Name] = true, true
		}
	}
	for _, g := range append([]client.Group{t.Total}, t.Groups...) {
		for counter, b := range g.Counters {
			if open[g.Name] != (b.Upper == nil) || b.Upper != nil && *b.Upper != b.Lower {
				return fmt.Sprintf("%s of %q is given as %d to %s", counter, g.Name, b.Lower, show(b.Upper))
			}
		}
	}
	return ""
}
