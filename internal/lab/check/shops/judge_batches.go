package shops

// What an answer must have of a shop's batches, and what it may.

import (
	"slices"
	"strings"
	"time"
)

// edgeDoubt is how near to a window's end a batch may count on either side. All clocks are the same machine's.
const edgeDoubt = time.Second

// times returns the first and last at which a batch may count.
func (b *Batch) times(asOf time.Time) (first, last time.Time) {
	first, last = b.Sent, b.Acked
	if !b.At.IsZero() {
		first, last = b.At, b.At
	} else if last.IsZero() {
		last = asOf
	}
	return first.Add(-edgeDoubt), last.Add(edgeDoubt)
}

// A tally is the least and the most that some batches may add up to.
type tally struct{ least, most Counts }

func (t tally) plus(u tally) tally { return tally{t.least.plus(u.least), t.most.plus(u.most)} }

// A truth is what is known of some shops in a period.
type truth struct {
	objects map[string]tally
	total   tally
	// gap means that a log has one there.
	gap bool
}

// add adds a shop's batches. Those that were acknowledged before known are due, and those that were sent before the reply came may count.
func (j *judge) add(t *truth, x *Reply, shop string, p period, known time.Time) {
	if t.objects == nil {
		t.objects = map[string]tally{}
	}
	for _, b := range j.batches[shop] {
		first, last := b.times(x.Received)
		if b.Sent.After(x.Received) || last.Before(p.since) || !p.until.IsZero() && first.After(p.until) {
			continue
		}
		due := !b.Acked.IsZero() && b.Acked.Before(known) && first.After(p.since) && (p.until.IsZero() || last.Before(p.until))
		t.gap = t.gap || due && b.Gap
		for key, counts := range b.Objects {
			part := tally{most: counts}
			if due {
				part.least = counts
			}
			t.objects[key], t.total = t.objects[key].plus(part), t.total.plus(part)
		}
	}
}

func (j *judge) truthOf(x *Reply, shop string, p period, known time.Time) (t truth) {
	j.add(&t, x, shop, p, known)
	return t
}

// heardUntil returns the time before which headquarters knew of all that a shop had acknowledged, when a question was asked.
func (j *judge) heardUntil(x *Reply, shop string) (until time.Time) {
	for _, a := range j.Acts {
		if a.Action == heard && a.Shop == shop && a.Ended.Before(x.Sent) && a.Began.After(until) {
			until = a.Began
		}
	}
	return until
}

// regionOf returns a shop's, in lower case. A removed shop keeps its last. No run edits the roster during a question.
func (j *judge) regionOf(x *Reply, shop string) string {
	region := j.Regions[shop]
	for _, a := range j.Acts {
		if a.Action == move && a.Shop == shop && a.Ended.Before(x.Sent) {
			region = a.Region
		}
	}
	return region
}

// chosen lists the shops that a question picks by name or by region, whether or not they are closed or removed.
func (j *judge) chosen(x *Reply) (shops []string) {
	where := slices.DeleteFunc(x.query()["where"], func(term string) bool { return strings.HasPrefix(term, "open=") })
	for shop := range j.Regions {
		if len(where) == 0 || slices.Contains(where, "name="+shop) || slices.Contains(where, "region="+j.regionOf(x, shop)) {
			shops = append(shops, shop)
		}
	}
	slices.Sort(shops)
	return shops
}

// leftOut checks a shop that a question has chosen, and that its answer neither counts nor lists as missing.
// named means that the answer says that it was left out.
func (j *judge) leftOut(x *Reply, shop string, p period, named bool) {
	known, onlyOpen := j.heardUntil(x, shop), slices.Contains(x.query()["where"], "open=now")
	if slices.ContainsFunc(j.Acts, func(a *Act) bool {
		return a.Action == inTouch && a.Shop == shop && a.Coordinator == x.Coordinator && a.Began.After(p.since) && a.Ended.Before(x.Sent)
	}) {
		known = x.Sent
	}
	counted := j.truthOf(x, shop, p, known).total.least[0]
	if counted == 0 {
		return
	}
	// A report counts a removed shop, unless it is only about those that are open.
	removed := j.did(remove, shop, x.Received) && (onlyOpen || x.path() != "/v1/report")
	if removed && onlyOpen {
		return
	}
	j.ofReply(x, LeftOut, named, "it has no word of %s, which has acknowledged %d requests in that time", shop, counted)
	j.ofReply(x, LeftOut, removed || onlyOpen && j.did(closing, shop, x.Received), "it leaves out %s, which is known to have acknowledged %d requests in that time", shop, counted)
}
