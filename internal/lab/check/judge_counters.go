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
	var totals [len(counters)]map[string]uint64
	for c, counter := range counters {
		if counter == q.By || slices.Contains(q.Also, counter) {
			totals[c] = j.items(q, spans, c)
		}
	}
	// whole reports whether the answer has a counter, and says that every batch has counted it.
	whole := func(c int) bool {
		_, partly := x.Answer.PartlyCounted[counters[c]]
		return totals[c] != nil && !partly
	}
	for _, it := range x.Answer.Items {
		for _, counter := range q.Also {
			b, given := it.Also[counter]
			total := client.Count(totals[slices.Index(counters[:], counter)][it.Key])
			holds := b.Lower <= total && (b.Upper == nil || !unbounded && *b.Upper >= total)
			if !given || !holds || exact && (b.Upper == nil || *b.Upper != b.Lower) {
				return fmt.Sprintf("%s of %.60q is given as %d to %s, and is %d (some branch has no snapshot: %t)", counter, it.Key, b.Lower, show(b.Upper), total, unbounded)
			}
		}
		of := func(c int) float64 { return float64(totals[c][it.Key]) }
		for _, ratio := range []struct {
			name        string
			given       *float64
			known       bool
			part, whole float64
		}{
			{"hit_ratio", it.HitRatio, whole(requests) && whole(misses), of(requests) - of(misses), of(requests)},
			{"byte_hit_ratio", it.ByteHitRatio, whole(bytesSaved) && whole(bytesMissed), of(bytesSaved), of(bytesSaved) + of(bytesMissed)},
		} {
			known := ratio.known && ratio.whole > 0 && !unbounded
			switch {
			case ratio.given == nil && known && exact:
				return fmt.Sprintf("%.60q has no %s", it.Key, ratio.name)
			case ratio.given != nil && (!known || math.Abs(*ratio.given-ratio.part/ratio.whole) > 1e-9):
				return fmt.Sprintf("%.60q has the %s %g, which is %g of %g (counted in full: %t)", it.Key, ratio.name, *ratio.given, ratio.part, ratio.whole, known)
			}
		}
	}
	return ""
}

// sourcesFlaw returns the first source that is given wrongly by one of the two rosters, or "".
func (j *judge) sourcesFlaw(x *Exchange, spans []span, shift int) string {
	traffic := map[string]float64{}
	for _, s := range spans {
		for total := range maps.Values(j.items(x.Question, []span{s}, slices.Index(counters[:], x.Question.By))) {
			traffic[j.Branches[s.branch]] += float64(total)
		}
	}
	for _, label := range x.Question.Sources {
		want := map[string]client.Source{}
		for _, name := range selected(j.Branches, x.Question.Where, shift) {
			value := name
			if label == "region" {
				value = region(slices.Index(j.Branches, name), len(j.Branches), shift)
			}
			s := want[value]
			s.Branches++
			if slices.ContainsFunc(x.Answer.Missing, func(m client.Missing) bool { return m.Branch == name }) {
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
			later.start[anonymous] = s.end[anonymous]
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

// holdsBatch reports whether a span has a batch whose counters match. The greeting counts nothing, and so leaves nothing out.
func (j *judge) holdsBatch(s span, match func(names []int) bool) bool {
	for p := range producers {
		for n := s.start[p] + 1; n <= min(s.end[p], maxBatches); n++ {
			if p != greeter && match(j.traffic.names(s.branch, p, n)) {
				return true
			}
		}
	}
	return false
}

// leavesOut reports whether a span surely has a batch that left a counter out.
func (j *judge) leavesOut(s span, c int) bool {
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
	case c < firstCounters || s.start == s.end:
		return false
	case from == Progress{}:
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
