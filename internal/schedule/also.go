package schedule

import (
	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/item"
)

// others returns the counters that the branches must send beside the one that the question ranks by.
func (q *Question) others() item.CounterSet {
	return q.Also &^ item.CounterSet(0).With(q.Selection.Counter)
}

// AddCounters completes the Ranking of a question with its other counters. Names are the fleet's.
func (o *Outcome) AddCounters(a *client.Answer, q *Question, names []string) {
	if q.Also == 0 {
		return
	}
	named := o.namesAll()
	for i := range a.Items {
		it := &a.Items[i]
		it.Also = map[string]client.Bounds{}
		for _, counter := range q.Also.All() {
			bounds := client.Bounds{Lower: it.Lower, Upper: it.Upper}
			if counter != q.Selection.Counter {
				amount := o.also[counter][i]
				bounds = client.Bounds{Lower: client.Count(amount.Lower)}
				if amount.Exact && named {
					bounds.Upper = new(bounds.Lower)
				}
			}
			it.Also[names[counter]] = bounds
		}
	}
}
