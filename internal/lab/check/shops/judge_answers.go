package shops

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
)

// top holds a ranking to what was acknowledged.
func (j *judge) top(x *Reply) {
	var a client.Answer
	err := json.Unmarshal([]byte(x.Body), &a)
	counter := slices.Index(counters[:], a.By)
	if !j.ofReply(x, Acknowledged, err == nil && counter >= 0, "it is no answer: %.200s", x.Body) {
		return
	}
	if x.query().Get("sort") == client.ByRise {
		j.rise(x, &a)
		return
	}
	p := period{*cmp.Or(a.Since, new(time.Time)), *cmp.Or(a.Until, new(time.Time))}
	var t truth
	for _, shop := range j.chosen(x) {
		_, counted := a.Snapshots[shop]
		switch {
		case slices.ContainsFunc(a.WrittenOff, func(w client.WriteOff) bool { return w.Branch == shop }) && j.did(loseDisk, shop, x.Received):
			j.add(&t, x, shop, p, time.Time{})
		case counted || slices.ContainsFunc(a.Missing, func(m client.Missing) bool { return m.Branch == shop }):
			j.add(&t, x, shop, p, x.Sent)
		default:
			named := slices.ContainsFunc(a.Closed, func(c client.ClosedBranch) bool { return c.Branch == shop }) ||
				slices.ContainsFunc(a.Removed, func(r client.RemovedBranch) bool { return r.Branch == shop })
			j.leftOut(x, shop, p, named)
		}
	}
	exact := a.Status == client.Exact
	// Only a question without a window gets over a gap, once that is accepted.
	j.ofReply(x, Acknowledged, !exact || !t.gap || p == period{}, "it is exact, though a log has a gap in its window")
	listed := map[string]uint64{}
	for _, it := range a.Items {
		listed[it.Key] = uint64(it.Lower)
	}
	j.objects(x, Acknowledged, listed, a.K, counter, t, exact)
}

// objects checks a list of up to k, whose values are lower bounds unless it is said to be whole.
func (j *judge) objects(x *Reply, promise string, listed map[string]uint64, k, counter int, t truth, whole bool) {
	var lowest uint64
	for key, value := range listed {
		is := t.objects[key]
		j.ofReply(x, promise, value <= is.most[counter] && (!whole || value >= is.least[counter]),
			"it gives %s %d %s (whole: %t), of which %d were acknowledged and %d sent", key, value, counters[counter], whole, is.least[counter], is.most[counter])
		if len(listed) == k && (lowest == 0 || value < lowest) {
			lowest = value
		}
	}
	for key, is := range t.objects {
		if _, isListed := listed[key]; whole && !isListed {
			j.ofReply(x, promise, is.least[counter] <= lowest, "it lacks %s, of which %d %s were acknowledged", key, is.least[counter], counters[counter])
		}
	}
}

// rise checks the figures of the present window. That slides, so only the answer's snapshots say which batches are in it.
func (j *judge) rise(x *Reply, a *client.Answer) {
	if slices.ContainsFunc(a.Missing, func(m client.Missing) bool { return !m.Answered() }) {
		return
	}
	totals := map[string]Counts{}
	for shop, snapshot := range a.Snapshots {
		for _, b := range j.batches[shop] {
			if !b.Acked.IsZero() && b.Acked.Before(x.Sent) && b.Seq > snapshot.Seq {
				j.ofReply(x, Acknowledged, false, "its snapshot of %s ends at %d, but %d had been acknowledged", shop, snapshot.Seq, b.Seq)
			}
			for _, it := range a.Items {
				if *cmp.Or(snapshot.SinceSeq, new(uint64)) < b.Seq && b.Seq <= snapshot.Seq {
					totals[it.Key] = totals[it.Key].plus(b.Objects[it.Key])
				}
			}
		}
	}
	for _, it := range a.Items {
		for counter, name := range counters {
			total := client.Count(totals[it.Key][counter])
			bounds, given := it.Also[name]
			if name == a.By {
				bounds, given = it.Count(), true
			}
			if given {
				holds := bounds.Lower <= total && (bounds.Upper == nil || total <= *bounds.Upper) && (a.Status != client.Exact || bounds.Lower == total)
				j.ofReply(x, Repeated, holds, "%s has %d %s, and is given at least %d", it.Key, total, name, bounds.Lower)
			}
			if value, given := cmp.Or(it.Answered, new(client.Answered)).Values[name]; given {
				j.ofReply(x, Repeated, value == total, "%s has %d %s at the shops that answered, and is given %d", it.Key, total, name, value)
			}
		}
	}
}
