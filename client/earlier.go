package client

import "slices"

// Comparable reports whether an answer's two windows were counted alike, so that a difference between them is one in the
// traffic. They were not if some batches left the counter out or were written off, or a branch began to count after the earlier window's start.
// A branch that has counted in neither window makes no difference. The answer must have a Before.
// A ranking by rise is always comparable, since it lists such branches as missing.
func (a *Answer) Comparable() bool {
	_, partly := a.PartlyCounted[a.By]
	return a.Sort == ByRise || !partly && len(a.WrittenOff) == 0 && !a.lacksBefore()
}

// Coverage returns what is known of the counting in the earlier window.
func (e *Earlier) Coverage() Coverage {
	return Coverage{PartlyCounted: e.PartlyCounted, LateStart: e.LateStart, BytesServed: e.BytesServed, WrittenOff: e.WrittenOff}
}

func (a *Answer) lacksBefore() bool {
	idle := 0
	if a.LateStart != nil {
		idle = a.LateStart.Never
	}
	_, partly := a.Before.PartlyCounted[a.By]
	late := a.Before.LateStart
	// The answer does not say in which window a branch has not counted the key space, and it deletes the earlier one first.
	notCounted := slices.ContainsFunc(a.Missing, func(m Missing) bool { return m.NotCounted && m.Answered() })
	return partly || notCounted || len(a.Before.WrittenOff) > 0 || late != nil && (late.Branches > idle || late.NothingCounted)
}

// ComparedItems returns the Items with only those bounds on the earlier window that hold for
// the traffic. The answer's own are on what was counted, which may be far less.
func (a *Answer) ComparedItems() []Item {
	if a.Before == nil || !a.lacksBefore() {
		return a.Items
	}
	items := slices.Clone(a.Items)
	for i := range items {
		items[i].Before = &Bounds{Lower: items[i].Before.Lower}
	}
	return items
}
