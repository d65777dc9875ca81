package window

// Revisions. A period that has ended can still change: an import or a backlog is placed in it, or a gap or
// late lines come to light. A branch numbers each such change, so that whoever has copied the period's
// totals can tell from the numbers alone whether the copy is still true.

import (
	"cmp"
	"slices"
)

// A Revision says that a branch's counts of some time have changed, or have been put in doubt.
type Revision struct {
	// Number rises with each. It is at least the branch's time in milliseconds, so that it goes on rising on a new disk.
	Number  uint64 `json:"number"`
	Touched Period `json:"touched"`
	// AfterLoss means that it only added lines to a time whose batches the disk had lost, so they may be the same lines again.
	AfterLoss bool `json:"after_loss,omitempty"`
}

// FirstRevision is the number of a branch that has had none. It also stands for the gaps and late
// lines from before there were revisions. Totals that were read back then have the number 0.
const FirstRevision = 1

// MaxRevisions bounds a list. Beyond it two are joined, which can only put more totals in doubt.
const MaxRevisions = 32

// SettleSeconds is for how long after its end a period may take lines without a revision. Totals that were read sooner are not whole.
func SettleSeconds(hour int64) int64 { return max(hour/60, 1) }

// Revisions are in order of Number. A list is replaced, never changed.
type Revisions []Revision

// Latest returns the highest number, or 0.
func (l Revisions) Latest() uint64 {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].Number
}

// After returns those with a higher number.
func (l Revisions) After(number uint64) Revisions {
	i := len(l)
	for i > 0 && l[i-1].Number > number {
		i--
	}
	return l[i:]
}

// Touch reports whether any touches the window from since to until.
func (l Revisions) Touch(since, until int64) bool {
	return slices.ContainsFunc(l, func(r Revision) bool { return r.Touched.Touches(since, until) })
}

// With returns a list that covers both. If that is too long, it first leaves out the oldest of those whose
// numbers are below dispensable, and then joins the neighbours that touch the least time together.
// A join puts that time in doubt again, and a branch may no longer be able to answer for it.
func (l Revisions) With(more Revisions, dispensable uint64) Revisions {
	if !slices.ContainsFunc(more, func(r Revision) bool { return !l.cover(r) }) {
		return l
	}
	sorted := slices.Concat(l, more)
	// Of two with one number, the longer comes first, so that it covers the other.
	slices.SortFunc(sorted, func(a, b Revision) int {
		return cmp.Or(cmp.Compare(b.Number, a.Number), cmp.Compare(a.Touched[0], b.Touched[0]), cmp.Compare(b.Touched[1], a.Touched[1]))
	})
	var all Revisions
	for _, r := range sorted {
		if !all.cover(r) {
			all = append(all, r)
		}
	}
	slices.Reverse(all)
	for len(all) > MaxRevisions && all[0].Number < dispensable {
		all = all[1:]
	}
	for len(all) > MaxRevisions {
		i := Nearest(len(all)-1, func(i int) int64 {
			both := all[i+1].join(all[i]).Touched
			return both[1] - both[0]
		})
		all = slices.Replace(all, i, i+2, all[i+1].join(all[i]))
	}
	return all
}

// cover reports whether the list puts in doubt all that r does.
func (l Revisions) cover(r Revision) bool {
	return slices.ContainsFunc(l, func(has Revision) bool { return has.join(r) == has })
}

func (r Revision) join(other Revision) Revision {
	both := Period{min(r.Touched[0], other.Touched[0]), max(r.Touched[1], other.Touched[1])}
	return Revision{max(r.Number, other.Number), both, r.AfterLoss && other.AfterLoss}
}
