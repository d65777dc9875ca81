package check

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
)

// otherFigures recounts what an answer has beside its ranking: the other counters of each row, their ratios, and the sources.
func (j *judge) otherFigures(x *Exchange, spans []span, unbounded bool) []finding {
	var findings []finding
	if x.Question.Also != nil {
		findings = append(findings, finding{Also, j.alsoFlaw(x, spans, unbounded)})
	}
	if x.Question.Sources != nil {
		// The sources must go by the roster that chose the branches.
		f := finding{promise: Bounds}
		if one, other := j.sourcesFlaw(x, spans, 0), j.sourcesFlaw(x, spans, 1); one != "" && other != "" {
			f.broken = fmt.Sprintf("by one roster %s, and by the other %s", one, other)
		}
		findings = append(findings, f)
	}
	return findings
}

// alsoFlaw returns the first thing that is wrong with an answer's other counters, or "".
func (j *judge) alsoFlaw(x *Exchange, spans []span, unbounded bool) string {
	q, exact := x.Question, x.Answer.Status == client.Exact
	present := slices.DeleteFunc(slices.Clone(spans), func(s span) bool { return x.lacks(j.Branches[s.branch]) })
	totals, presentTotals := map[string]map[string]uint64{}, map[string]map[string]uint64{}
	for c, counter := range counters {
		if counter == q.By || slices.Contains(q.Also, counter) {
			totals[counter], presentTotals[counter] = j.items(q, spans, c), j.items(q, present, c)
		}
	}
	for _, it := range x.Answer.Items {
		all, answered := map[string]client.Count{}, map[string]client.Count{}
		for counter := range totals {
			all[counter], answered[counter] = client.Count(totals[counter][it.Key]), client.Count(presentTotals[counter][it.Key])
		}
		for _, counter := range q.Also {
			b, given := it.Also[counter]
			holds := b.Lower <= all[counter] && (b.Upper == nil || !unbounded && *b.Upper >= all[counter])
			if !given || !holds || exact && (b.Upper == nil || *b.Upper != b.Lower) {
				return fmt.Sprintf("%s of %.60q is given as %d to %s, and is %d (some branch has no snapshot: %t)", counter, it.Key, b.Lower, show(b.Upper), all[counter], unbounded)
			}
		}
		if unbounded {
			all = nil
		}
		flaw := ratiosFlaw(x, all, it.HitRatio, it.ByteHitRatio, exact)
		if a := it.Answered; a != nil {
			flaw = cmp.Or(flaw, ratiosFlaw(x, answered, a.HitRatio, a.ByteHitRatio, true))
			if exact || !maps.Equal(a.Values, answered) {
				flaw = fmt.Sprintf("is given as %v at the branches that answered, and is %v (the answer is exact: %t)", a.Values, answered, exact)
			}
		}
		if flaw != "" {
			return fmt.Sprintf("%.60q %s", it.Key, flaw)
		}
	}
	return ""
}

// ratiosFlaw holds two ratios against an item's true totals. A ratio may be given only if both its counters are
// among those, and the answer says that every batch has counted them. If required is set, it must then be given.
func ratiosFlaw(x *Exchange, totals map[string]client.Count, hitRatio, byteHitRatio *float64, required bool) string {
	whole := func(c int) bool {
		_, partly := x.coverage().PartlyCounted[counters[c]]
		_, has := totals[counters[c]]
		return has && !partly
	}
	of := func(c int) float64 { return float64(totals[counters[c]]) }
	for _, ratio := range []struct {
		name        string
		given       *float64
		known       bool
		part, whole float64
	}{
		{"hit_ratio", hitRatio, whole(requests) && whole(misses), of(requests) - of(misses), of(requests)},
		{"byte_hit_ratio", byteHitRatio, whole(bytesSaved) && whole(bytesMissed), of(bytesSaved), of(bytesSaved) + of(bytesMissed)},
	} {
		known := ratio.known && ratio.whole > 0
		switch {
		case ratio.given == nil && known && required:
			return "has no " + ratio.name
		case ratio.given != nil && (!known || math.Abs(*ratio.given-ratio.part/ratio.whole) > 1e-9):
			return fmt.Sprintf("has the %s %g, which is %g of %g (counted in full: %t)", ratio.name, *ratio.given, ratio.part, ratio.whole, known)
		}
	}
	return ""
}

// lateStart checks that an answer owns to each branch whose snapshot has no batch from before the window.
func (j *judge) lateStart(i int) {
	x := j.Exchanges[i]
	since, _ := x.window()
	_, snapshots, _ := x.scope()
	var late, never int
	for _, s := range snapshots {
		if s.Seq == 0 {
			never++
		}
		if s.Seq == 0 || !since.IsZero() && s.SinceSeq != nil && *s.SinceSeq == 0 {
			late++
		}
	}
	said := cmp.Or(x.coverage().LateStart, new(client.LateStart))
	right := said.Branches == late && said.Never == never && said.NothingCounted == (never > 0 && never == len(snapshots))
	j.ofExchange(i, Counted, right, "its late_start is %+v, but of %d branches %d start late and %d never", *said, len(snapshots), late, never)
}

// sourcesFlaw returns the first source that is given wrongly by one of the two rosters, or "".
func (j *judge) sourcesFlaw(x *Exchange, spans []span, shift int) string {
	traffic := map[string]float64{}
	for _, s := range spans {
		for total := range maps.Values(j.items(x.Question, []span{s.named()}, slices.Index(counters[:], x.Question.By))) {
			traffic[j.Branches[s.branch]] += float64(total)
		}
	}
	for _, label := range x.Question.Sources {
		want := map[string]client.Source{}
		for _, name := range selected(j.Branches, x.Question.Where, shift) {
			if x.leavesOut(name) {
				continue
			}
			value := name
			if label == "region" {
				value = region(slices.Index(j.Branches, name), len(j.Branches), shift)
			}
			s := want[value]
			s.Branches++
			if x.lacks(name) {
				s.Missing++
			} else {
				s.Traffic += traffic[name]
			}
			want[value] = s
		}
		given := x.Answer.Sources[label]
		if len(given) != len(want) || !slices.IsSortedFunc(given, func(a, b client.Source) int { return cmp.Compare(b.Traffic, a.Traffic) }) {
			return fmt.Sprintf("there are %d sources by %s, with the most first, not %v", len(want), label, given)
		}
		for _, got := range given {
			s := want[got.Value]
			delete(want, got.Value)
			if got.Branches != s.Branches || got.Missing != s.Missing || math.Abs(got.Traffic-s.Traffic) > 1e-5*s.Traffic {
				return fmt.Sprintf("the source %+v is %+v", got, s)
			}
		}
	}
	return ""
}

// coverage checks what an answer says of the batches that left a counter out. It must own to every
// branch that has one in the window, and may name another only where the rules leave a doubt.
func (j *judge) coverage(x *Exchange, readings []*reading, spans []span, tainted bool) finding {
	said := x.coverage()
	for c, counter := range counters {
		asked := counter == x.Question.By || slices.Contains(x.Question.Also, counter)
		if x.Item != nil {
			_, asked = x.Item.Lower[counter]
		}
		if !asked {
			continue
		}
		var must []string
		var may, never int
		if tainted {
			may, never = 1, 1
		}
		since, dated := said.CountedSince[counter]
		for b, s := range spans {
			r := readings[b]
			if j.leavesOut(s, c) {
				must = append(must, j.Branches[s.branch])
			}
			// What is known of a branch that has just had a fault may be of another disk.
			inDoubt := r.missing || j.troubled(node{branchPart, s.branch}, x.oldest(), x.Received)
			if inDoubt || j.mayLeaveOut(s, c) {
				may++
			}
			if inDoubt || !j.holdsBatch(s, func(names []int) bool { return slices.Contains(names, c) }) {
				never++
			}
			// The time is in whole seconds, by the branch's clock.
			later := s
			later.start = s.start.atLeast(j.times[s.branch].sentBefore(since.Add(time.Second - r.life.slowest)))
			later.start[anonymous], later.start[greeter] = s.end[anonymous], s.end[greeter] // the timetable has neither
			if dated && j.leavesOut(later, c) {
				return finding{Counted, fmt.Sprintf("%s is said to be counted since %v, but a later batch at %s left it out", counter, since, j.Branches[s.branch])}
			}
		}
		partly := said.PartlyCounted[counter]
		if partly.Branches < len(must) || partly.Branches > may || partly.Never > never {
			return finding{Counted, fmt.Sprintf("%s is given as partly counted at %+v, but was left out at %v, at no more than %d, and wholly at no more than %d", counter, partly, must, may, never)}
		}
	}
	return finding{promise: Counted}
}

// holdsBatch reports whether a span has a batch whose counters match. An empty greeting counts nothing, and so leaves nothing out.
func (j *judge) holdsBatch(s span, match func(names []int) bool) bool {
	for p := range producers {
		for n := s.start[p] + 1; n <= min(s.end[p], maxBatches); n++ {
			if (p != greeter || j.Full) && match(j.traffic.names(s.branch, p, n)) {
				return true
			}
		}
	}
	return false
}

// leavesOut reports whether a span surely has a batch that left a counter out.
func (j *judge) leavesOut(s span, c int) bool {
	if j.overflows(s, c) {
		return true
	}
	// A counter that is not a default is left out only by the batches before the first that names it.
	if from := j.traffic.added[s.branch][evictor]; c == evictions && from != 0 && s.end[evictor] >= from {
		return s.start[evictor]+1 < from
	}
	return j.holdsBatch(s, func(names []int) bool { return !slices.Contains(names, c) })
}

// mayLeaveOut reports whether any batch after a span's start may leave a counter out. A branch
// records only the first and the last that did, so the window may then be taken to hold one.
func (j *judge) mayLeaveOut(s span, c int) bool {
	from := j.traffic.added[s.branch]
	switch {
	case s.start == s.end:
		return false
	case j.traffic.takesOverflow(s.branch):
		return true
	case c < firstCounters:
		return false
	case from == Progress{}, j.Full && s.start[greeter] == 0:
		return true
	case c == evictions:
		return s.start[evictor] < from[evictor]
	}
	next := s.start
	for p := range named {
		next[p]++
	}
	return !next.covers(from) || takesAnonymous(s.branch) || takesPatchy(s.branch)
}
