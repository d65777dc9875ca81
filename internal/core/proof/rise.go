package proof

// The top k by rise. An item's rise is its total now less its total in an earlier window, or 0 if it has not risen.
//
// Rises are no sum of values that are never negative, so thresholds cannot rank them. But they can be bounded by one.
// Each branch b picks a floor F_b, and gives each item x an excess: by how much now_b(x) − before_b(x) is above F_b, or 0. Then
//
//	rise(x) ≤ Σ F_b + Σ excess_b(x).
//
// The usual proof ranks items by Σ excess_b(x), and bounds that sum for all that it does not list. Its rows are the
// candidates. Each has its two totals beside it, as other counters, so its rise is known. A candidate is certain if
// it is among the k best of them, and above the bound on all other items. Nothing assures that k are:
// an item that rises at some branches and falls at others has a large excess and no rise.

import (
	"cmp"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
)

// An Earlier is what a reply says of the window with which its question compares. It never changes.
type Earlier struct {
	item.Window
	// The window has the snapshot's batches SinceSeq+1 to Seq.
	SinceSeq, Seq uint64
	Unnamed       item.Unnamed
	Lost          item.Loss
	// Floor is F_b, if the selection is by rise.
	Floor uint64
}

// Compares reports whether the source's figures for item.Before are those of a window.
func (s *Source) Compares(w item.Window) bool { return s.Before != nil && s.Before.Window == w }

// gives reports whether the source's values in one of the question's other counters are those that it asks for.
func (s *Source) gives(q *Question, counter int) bool {
	return counter != item.Before || s.Compares(q.Before)
}

// in returns the source as a verdict on a question has it. What a branch lacks in either window, it lacks for the question.
func (s *Source) in(q *Question) Source {
	own := *s
	if s.Compares(q.Before) {
		own.Unnamed, own.Lost = s.Unnamed.Or(s.Before.Unnamed), s.Lost.Or(s.Before.Lost)
	} else {
		own.Before = nil
	}
	return own
}

// Unlike reports whether the source is of a selection by rise, and the branch did not count the two windows alike. It did not if the
// earlier one has a loss or a gap, if it had no batch before that, if batches of either left the counter out,
// or if the open one was the longer by the time of the snapshot.
// What it lacks could undo a rise at any other branch. So it counts as missing, and the others' rises keep their meaning.
func (s *Source) Unlike() bool {
	e, counter := s.Before, s.Selection.Counter
	if e == nil || !s.Selection.Rises() {
		return false
	}
	var leftOut item.Span
	if counted := s.Counted(); counted != nil {
		leftOut = counted.Omission(counter).LeftOut
	}
	_, bounded := e.Unnamed.Most(counter)
	return !bounded || e.Lost.Any() || e.SinceSeq == 0 && s.Snapshot.Seq > 0 ||
		s.Selection.Outlasts(e.Window, s.Snapshot.TakenAtMillis/1000) ||
		leftOut.Overlaps(e.SinceSeq, e.Seq) || leftOut.Overlaps(s.Snapshot.SinceSeq, s.Snapshot.Seq)
}

// ByRise turns a verdict on excesses into one on the k highest rises. If a branch is missing, or has unnamed traffic, any
// item may have risen or fallen there. The verdict then speaks only of the branches that answered.
// It returns the zero Verdict unless each of those has compared the question's windows, and counted them alike.
func (v Verdict) ByRise(k int) Verdict {
	q := v.question
	rest, whole := cmp.Or(v.answered, &v).rival.Upper, v.complete
	var floors uint64
	for _, p := range v.parts {
		if p.Missing {
			continue
		} else if !p.Source.Compares(q.Before) || p.Source.Unlike() {
			return Verdict{}
		}
		floors = saturate(floors, p.Source.Before.Floor)
		whole = whole && !p.Source.HasUnnamed(item.CounterSet(0).With(q.Selection.Counter))
	}
	known := Verdict{question: q, parts: v.parts, k: k, bounded: true, complete: v.complete, rival: Row{Upper: saturate(rest, floors)}}
	rises, places := make([]Row, len(v.rows)), []int{}
	for i, row := range v.rows {
		now, hasNow := v.AnsweredTotal(item.Now, i)
		before, hasBefore := v.AnsweredTotal(item.Before, i)
		if !hasNow || !hasBefore {
			known.rival = stronger(known.rival, Row{Upper: saturate(v.Share(row).Upper, floors)})
		} else if now > before {
			rises[i], places = Row{row.Key, now - before, now - before}, append(places, i)
		}
	}
	slices.SortFunc(places, func(a, b int) int { return ByRank(rises[a], rises[b]) })
	for _, i := range places[min(k, len(places)):] {
		known.rival = stronger(known.rival, rises[i])
	}
	places = places[:min(k, len(places))]
	known.rows = at(rises, places)

	result := known
	for counter := range v.also {
		result.also[counter], result.alsoAnswered[counter] = at(v.also[counter], places), at(v.alsoAnswered[counter], places)
	}
	if v.sound != nil { // the totals are not known without the branches that lack something
		result.sound = &Verdict{}
	}
	if whole {
		return result
	}
	result.bounded, result.answered, result.overflow = false, &known, v.overflow
	result.rows, result.shares = make([]Row, len(places)), map[string]Row{}
	for i, row := range known.rows {
		// What a full branch has not named may have been this item's, in either window. Share adds it to the upper bound.
		row.Lower -= min(row.Lower, v.overflow)
		result.rows[i].Key, result.shares[row.Key] = row.Key, row
	}
	return result
}

// AnsweredTotal is Answered for any verdict.
func (v Verdict) AnsweredTotal(counter, i int) (total uint64, known bool) {
	if !v.complete {
		return v.Answered(counter, i)
	} else if v.also[counter] == nil {
		return 0, false
	}
	return v.also[counter][i].Lower, v.also[counter][i].Exact()
}
