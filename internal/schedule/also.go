package schedule

import (
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/item"
)

// others returns the counters that the branches must send beside the one that the question ranks by.
func (q *Question) others() item.CounterSet {
	return q.Also &^ item.CounterSet(0).With(q.Selection.Counter)
}

// AddCounters completes the Ranking of a question with its other counters, their ratios and their ages. Names are the fleet's.
func (o *Outcome) AddCounters(a *client.Answer, q *Question, names []string) {
	by := q.Selection.Counter
	if a.CountedSince = o.countedSince(names, q.Also.With(by)); q.Also == 0 {
		return
	}
	named := o.namesAll()
	for i := range a.Items {
		it, paired := &a.Items[i], map[string]uint64{}
		it.Also = map[string]client.Bounds{}
		for _, counter := range q.Also.With(by).All() {
			bounds := client.Bounds{Lower: it.Lower, Upper: it.Upper}
			if counter != by {
				amount := o.also[counter][i]
				if bounds = (client.Bounds{Lower: client.Count(amount.Lower)}); amount.Exact && named {
					bounds.Upper = new(bounds.Lower)
				}
			}
			if q.Also.Has(counter) {
				it.Also[names[counter]] = bounds
			}
			if bounds.Upper != nil && *bounds.Upper == bounds.Lower && !o.unpaired.Has(counter) {
				paired[names[counter]] = uint64(bounds.Lower)
			}
		}
		it.HitRatio, it.ByteHitRatio = item.HitRatio.Of(paired), item.ByteHitRatio.Of(paired)
	}
}

// countedSince returns, by name, when those of some counters were added that are younger than the window.
func (o *Outcome) countedSince(names []string, counters item.CounterSet) (since map[string]time.Time) {
	for counter, name := range names {
		if added := o.added[counter]; counters.Has(counter) && added > o.selection.Since {
			if since == nil {
				since = map[string]time.Time{}
			}
			since[name] = time.Unix(added, 0).UTC()
		}
	}
	return since
}
