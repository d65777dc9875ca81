package shops

import (
	"cmp"
	"encoding/json"
	"slices"
	"strconv"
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
	var t truth
	exact := a.Status == client.Exact
	j.eachShop(x, a.Since, a.Until, a.Snapshots, a.Missing, a.Coverage, func(shop string, p period, known time.Time) {
		j.add(&t, x, shop, p, known)
	})
	// Only a question without a window gets over a gap, once that is accepted.
	j.ofReply(x, Acknowledged, !exact || !t.gap || a.Since == nil, "it is exact, though a log has a gap in its window")
	listed := map[string]uint64{}
	for _, it := range a.Items {
		listed[it.Key] = uint64(it.Lower)
	}
	j.objects(x, Acknowledged, listed, a.K, counter, t, exact)
}

// eachShop checks the shops that an answer leaves out, and calls count for the others. The batches that were acknowledged before known are due.
func (j *judge) eachShop(x *Reply, since, until *time.Time, snapshots map[string]client.Snapshot, missing []client.Missing, c client.Coverage,
	count func(shop string, p period, known time.Time)) {
	p := period{*cmp.Or(since, new(time.Time)), *cmp.Or(until, new(time.Time))}
	for _, shop := range j.chosen(x) {
		_, counted := snapshots[shop]
		switch {
		case slices.ContainsFunc(c.WrittenOff, func(w client.WriteOff) bool { return w.Branch == shop }) && j.did(loseDisk, shop, x.Received):
			count(shop, p, time.Time{})
		case counted || slices.ContainsFunc(missing, func(m client.Missing) bool { return m.Branch == shop }):
			count(shop, p, x.Sent)
		default:
			named := slices.ContainsFunc(c.Closed, func(c client.ClosedBranch) bool { return c.Branch == shop }) ||
				slices.ContainsFunc(c.Removed, func(r client.RemovedBranch) bool { return r.Branch == shop })
			j.leftOut(x, shop, p, named)
		}
	}
}

// traffic holds each shop's totals to what it has acknowledged.
func (j *judge) traffic(x *Reply) {
	var a client.Traffic
	if !j.ofReply(x, Acknowledged, json.Unmarshal([]byte(x.Body), &a) == nil, "it is no answer: %.200s", x.Body) {
		return
	}
	j.eachShop(x, a.Since, a.Until, a.Snapshots, a.Missing, a.Coverage, func(shop string, p period, known time.Time) {
		one := row{kind: "branch", name: shop, status: a.Status, counts: map[string]uint64{}}
		for _, group := range a.Groups {
			if group.Name != shop {
				continue
			} else if group.Missing == 0 && a.Unverified == nil {
				one.status = client.Exact
			}
			for name, bounds := range group.Counters {
				one.counts[name] = uint64(bounds.Lower)
			}
		}
		j.row(x, Acknowledged, one, j.truthOf(x, shop, p, known))
	})
}

// printed holds the command's CSV to what all shops have acknowledged. A row has a total only if the answer is exact.
func (j *judge) printed(x *Reply) {
	lines, err := readCSV(x.Body)
	if !j.ofReply(x, Acknowledged, err == nil, "it cannot be read: %v", err) {
		return
	}
	since, _ := time.Parse(time.RFC3339, x.query().Get("since")) // the run wrote these
	until, _ := time.Parse(time.RFC3339, x.query().Get("until"))
	var t truth
	for shop := range j.Regions {
		j.add(&t, x, shop, period{since, until}, x.Sent)
	}
	listed, whole := map[string]uint64{}, len(lines) == 0
	for _, cells := range lines {
		listed[cells["key"]], _ = strconv.ParseUint(cmp.Or(cells["total"], cells["lower"]), 10, 64) // 0 is too low for a total
		whole = whole || cells["total"] != "" || cells["status"] == string(client.Exact)
	}
	j.objects(x, Acknowledged, listed, 100, 0, t, whole)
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
