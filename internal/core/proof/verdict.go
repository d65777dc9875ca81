package proof

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/fernway/treetop/internal/core/item"
)

// A Row bounds the total of one item, or of each item of some kind.
type Row struct {
	// Key is empty if it is unknown. Such a row is never listed.
	Key          string
	Lower, Upper uint64
}

// ByRank orders rows by lower bound falling, then by key, with unknown keys last.
func ByRank(a, b Row) int {
	if a.Lower != b.Lower {
		return cmp.Compare(b.Lower, a.Lower)
	}
	if a.Key == "" || b.Key == "" {
		return cmp.Compare(len(b.Key), len(a.Key))
	}
	return strings.Compare(a.Key, b.Key)
}

// stronger returns the row that could rank higher. An unknown key could be the first of all.
func stronger(a, b Row) Row {
	if b.Upper > a.Upper || b.Upper == a.Upper && b.Key < a.Key {
		return b
	}
	return a
}

// beats reports whether row is sure to rank above rival.
func (row Row) beats(rival Row) bool {
	return row.Lower > rival.Upper || row.Lower == rival.Upper && row.Key < rival.Key
}

// A Verdict is all that is proven about the top k. The zero Verdict proves nothing.
type Verdict struct {
	question *Question
	// parts is by place.
	parts []Part
	k     int
	rows  []Row
	// also has, for each of the question's other counters by its position, an amount for each row.
	also [item.MaxColumns][]Amount
	// alsoAnswered is like also, but over the branches that are not missing, and with the ranked counter too. Only an incomplete verdict has it.
	alsoAnswered [item.MaxColumns][]Amount
	// answered is the verdict over the branches that are not missing, and sound that over those of
	// them that lack nothing. Each is nil if it would leave out no further branch.
	answered, sound *Verdict
	// shares has answered's bounds on each of the rows, by key.
	shares map[string]Row
	// overflow bounds what the branches that answered were too full to count by name. Any item may have had all of it.
	overflow uint64
	// outsiders have been left out of the rows in favour of answered's.
	outsiders []Row
	// rival could rank higher than any other item that is not in rows.
	rival Row
	// strongest bounds the k+1 items that could rank highest, listed or not, in that order. Only an incomplete verdict has it.
	strongest []Row
	// large is like strongest, but as if the residuals of some branches were 0. Their sum is at most residuals.
	large     []Row
	residuals uint64
	// safe, unless it is 0, is a total to which the residuals cannot lift k rivals. A row that reaches it is certain.
	safe uint64
	// bounded means that something is known of every branch, and complete that none is missing.
	bounded, complete bool
}

// Evidence is what a verdict rests on, beside the sum.
type Evidence struct {
	// List holds what the branches have listed. It may be nil.
	List *List
	// Key returns an item's key, or "". A key is ignored unless it hashes to its id and fits the question's selection.
	Key func(item.ID) string
	// GivenUp has the places of branches that are to count as missing, whatever they have said.
	GivenUp []int
	// Thorough doubles the work on an incomplete verdict, so that Bounds.Residual can make more rows certain.
	Thorough bool
}

// Judge lists the k best items, and bounds all others. Every item is of one of
// four kinds: it has a subtotal, or else it is named, or else its fingerprint is
// open, or else it is not. Evidence that mixes two snapshots of a branch proves nothing.
func (s *Sum) Judge(k int, e Evidence) Verdict {
	list := e.List
	if list == nil {
		list = NewList(s.question, nil, nil)
	}
	if !s.agrees(list) {
		return Verdict{}
	}
	v := Verdict{question: s.question, k: k, parts: s.parts(list, e.GivenUp)}
	v.bounded = !slices.ContainsFunc(v.parts, func(p Part) bool { return p.Source == nil })
	v.complete = !slices.ContainsFunc(v.parts, func(p Part) bool { return p.Missing })
	list = list.Without(nil) // which no later sift can change
	s.bound(&v, list, e.Key)
	if e.Thorough && !v.complete {
		v.large, v.residuals = s.withoutResiduals(v, list, e.Key)
	}
	s.addAnswered(&v, list, e.Key)
	v = v.Top(k)
	if v.shares != nil {
		all := v.shares
		v.shares = make(map[string]Row, len(v.rows))
		for _, row := range v.rows {
			v.shares[row.Key] = all[row.Key]
		}
	}
	if s.question.Also != 0 {
		s.addAmounts(&v, list)
	}
	return v
}

// bound gives a verdict a row for each item that is named or has a subtotal, by rank, and the rivals that stand for all others.
func (s *Sum) bound(v *Verdict, list *List, known func(item.ID) string) {
	// The list speaks for the branches that have finished it. The others have only their bounds.
	subtotals := list.Subtotals()
	others := s.unfinished(list, subtotals)
	mayHave := s.question.Selection.Sieve()
	keyed := func(id item.ID, key string) string {
		key = cmp.Or(key, known(id))
		if key == "" || !mayHave(key) || s.question.Secret.ID([]byte(key)) != id {
			return ""
		}
		return key
	}

	for _, t := range subtotals {
		lower, upper, floors := others.of(t.entry.ID, t.holders)
		row := Row{keyed(t.entry.ID, t.entry.Key), t.entry.Value + lower, list.Upper(t) - floors + upper}
		if i, named := s.names.Index(t.entry.ID); named {
			row = row.within(s.Named(i))
		}
		v.rows = append(v.rows, row)
	}
	for i, id := range s.names.ids {
		if list.open[id] != nil {
			continue
		}
		row := Row{Key: keyed(id, "")}
		row.Lower, row.Upper = s.Named(i)
		if list.Opened(id.Fingerprint(s.bits)) {
			_, upper, _ := others.of(id, nil)
			row = row.within(0, saturate(list.Dropped().Upper, upper))
		}
		v.rows = append(v.rows, row)
	}
	var r rivals
	if !v.complete {
		r.singles = sync.OnceValue(func() []singleCover { return s.singles(list, v.parts) })
	}
	s.openRivals(&r, list, others)
	v.rival = r.all
	least := s.reachedByMissing(v.parts, v.k+1+len(list.opened))
	if !v.complete {
		v.strongest = s.strongest(&r, v.rows, list, v.k+1, least)
	}
	slices.SortFunc(v.rows, ByRank)
	// Whichever rows are listed, some other will be a rival that is at least this strong.
	other := v.rival.Upper
	if !v.complete {
		other = max(other, least, upperAfter(v.rows, v.k))
	}
	for i, row := range v.rows {
		if !row.listable() {
			other = max(other, row.Upper)
		} else if i == v.k {
			other = max(other, row.Lower)
		}
	}
	v.rival = stronger(v.rival, s.closedRival(list, other))
}

// upperAfter returns the upper bound that follows the k highest of some rows, or 0.
func upperAfter(rows []Row, k int) uint64 {
	uppers := make([]uint64, max(len(rows), k+1))
	for i, row := range rows {
		uppers[i] = row.Upper
	}
	slices.Sort(uppers)
	return uppers[len(uppers)-1-k]
}

// unfinished adds up the bounds of the branches that have not finished a list, for its
// subtotals and the names under its fingerprints. In an overload there are thousands of both.
type unfinished struct {
	named
	list *List
	// branches has nil for every other branch.
	branches []*Bounds
	places   []int
	floors   uint64
}

func (s *Sum) unfinished(list *List, subtotals []*Subtotal) *unfinished {
	u := &unfinished{list: list, branches: make([]*Bounds, len(s.branches))}
	for b, bounds := range s.branches {
		if bounds != nil && list.readers[b].finished < list.passes {
			u.branches[b], u.places, u.floors = bounds, append(u.places, b), u.floors+list.readers[b].floor
		}
	}
	if len(u.places) == 0 {
		return u
	}
	ids := slices.DeleteFunc(slices.Clone(s.names.ids), func(id item.ID) bool { return !list.Opened(id.Fingerprint(s.bits)) })
	for _, t := range subtotals {
		ids = append(ids, t.entry.ID)
	}
	u.named = newNamed(NewNames(ids))
	for _, b := range u.places {
		u.add(u.branches[b])
	}
	return u
}

// of bounds an item's total over those of the branches that are not among its holders, and adds up their floors.
func (u *unfinished) of(id item.ID, holders []holding) (lower, upper, floors uint64) {
	if len(u.places) == 0 {
		return 0, 0, 0
	}
	i, _ := u.names.Index(id)
	lower, upper = u.Named(i)
	floors = u.floors
	for _, h := range holders {
		b := h.branch()
		if bounds := u.branches[b]; bounds != nil {
			least, most := bounds.Of(id)
			lower, upper, floors = lower-least, upper-most, floors-u.list.readers[b].floor
		}
	}
	return lower, upper, floors
}

// within narrows a row by other bounds on the same total.
func (row Row) within(lower, upper uint64) Row {
	lower = max(row.Lower, lower)
	return Row{row.Key, lower, max(lower, min(row.Upper, upper))}
}

// openRivals bounds the items under open fingerprints that have neither a name nor a subtotal.
func (s *Sum) openRivals(r *rivals, list *List, others *unfinished) {
	base, covers := list.Dropped(), make([]Cover, len(others.places))
	base.Upper = saturate(base.Upper, lifts(others.branches))
	for i, b := range others.places {
		covers[i] = s.covers[b]
		base.Upper = saturate(base.Upper, covers[i].Threshold)
	}
	var peaks []Peak
	var below uint64
	if list.all {
		peaks, below = findPeaks(covers, s.bits, 1)
	} else {
		for _, fp := range slices.Sorted(maps.Keys(list.opened)) {
			peaks = append(peaks, Peak{Fingerprint: fp})
		}
		for _, c := range covers {
			walk := c.Walk()
			for i := range peaks {
				peaks[i].Excess += walk.Excess(peaks[i].Fingerprint)
			}
		}
	}
	r.add(base, peaks, below)
}

// closedRival bounds the unnamed items under the fingerprints that are not open.
// It spends no time on making the bound tighter than some other rival's.
func (s *Sum) closedRival(list *List, other uint64) Row {
	if list.all {
		return Row{}
	}
	peaks, below := s.Peaks(max(1, other-min(other, s.thresholdSum)))
	return Row{Upper: saturate(s.thresholdSum, highest(peaks, below, list.opened))}
}

// highest bounds the excess of every fingerprint that is not open.
func highest(peaks []Peak, below uint64, opened map[item.Fingerprint]bool) uint64 {
	for _, peak := range peaks {
		if !opened[peak.Fingerprint] {
			below = max(below, peak.Excess)
		}
	}
	return below
}

// Top returns the verdict for a k that is no larger.
func (v Verdict) Top(k int) Verdict {
	v.k = min(k, v.k)
	if v.answered != nil {
		v.answered = new(v.answered.Top(k))
	}
	if v.sound != nil {
		v.sound = new(v.sound.Top(k))
	}
	places := v.places()
	others := slices.Clone(v.outsiders)
	for i, row := range v.rows {
		if _, listed := slices.BinarySearch(places, i); !listed {
			v.rival, others = stronger(v.rival, row), append(others, row)
		}
	}
	v.rows = at(v.rows, places)
	for counter := range v.also {
		v.also[counter], v.alsoAnswered[counter] = at(v.also[counter], places), at(v.alsoAnswered[counter], places)
	}
	v.outsiders = v.outsidersAmong(others)
	v.safe = v.leastSafe()
	return v
}

// at returns some places of a slice, unless that is nil.
func at[T any](all []T, places []int) (some []T) {
	for i := 0; all != nil && i < len(places); i++ {
		some = append(some, all[places[i]])
	}
	return some
}

// Question returns what the verdict is about, or nil for the zero Verdict.
func (v Verdict) Question() *Question { return v.question }

// K returns how many rows were asked for.
func (v Verdict) K() int { return v.k }

// Parts returns each branch's part, by place. The caller must not change them.
func (v Verdict) Parts() []Part { return v.parts }

// Also bounds the i-th row's total in one of the question's other counters.
func (v Verdict) Also(counter, i int) Amount {
	amount := v.also[counter][i]
	amount.Bounded = amount.Bounded && v.bounded
	return amount
}

// Answered returns the i-th row's total in one of the question's counters over just the branches that are
// not missing, if that is known. It is only for an incomplete verdict on a question with other counters.
func (v Verdict) Answered(counter, i int) (total uint64, known bool) {
	if v.alsoAnswered[counter] == nil || !v.alsoAnswered[counter][i].Exact() {
		return 0, false
	}
	return v.alsoAnswered[counter][i].Lower, true
}

// Rows returns at most k items, in falling order of their lower bounds. They are chosen by the branches that answered.
func (v Verdict) Rows() []Row { return slices.Clone(v.rows) }

// Rest bounds every item that is not among the Rows. If bounded is false,
// nothing is known of some branch, and neither this nor any row's Upper holds.
func (v Verdict) Rest() (upper uint64, bounded bool) { return v.rival.Upper, v.bounded }

// Certain reports whether a row is proven to be in the top k. It is if it beats every
// unlisted item; or all but k items of any kind, of which it is one itself; or if it is safe.
func (v Verdict) Certain(row Row) bool {
	return v.bounded && (row.beats(v.rival) || v.k < len(v.strongest) && row.beats(v.strongest[v.k]) || 0 < v.safe && v.safe <= row.Lower)
}

// Exact reports whether the Rows are the true top k, with Lower = Upper = the total, and with their totals in the other counters.
func (v Verdict) Exact() bool {
	for _, row := range v.rows {
		if row.Lower != row.Upper || !v.Certain(row) {
			return false
		}
	}
	for _, amounts := range v.also {
		if amounts != nil && slices.ContainsFunc(amounts[:len(v.rows)], func(a Amount) bool { return !a.Exact() }) {
			return false
		}
	}
	return v.bounded && v.complete && (len(v.rows) == v.k || v.rival.Upper == 0)
}
