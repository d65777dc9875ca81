package client

import "slices"

// Comparable reports whether an answer's two windows were counted alike, so that a difference between them is one in the
// traffic. They were not if some batches left the counter out, or a branch began to count after the earlier window's start.
// A branch that has counted in neither window makes no difference. The answer must have a Before.
func (a *Answer) Comparable() bool {
	_, partly := a.PartlyCounted[a.By]
	return !partly && !a.lacksBefore()
}

func (a *Answer) lacksBefore() bool {
	idle := 0
	if a.LateStart != nil {
		idle = a.LateStart.Never
	}
	_, partly := a.Before.PartlyCounted[a.By]
	late := a.Before.LateStart
	return partly || late != nil && (late.Branches > idle || late.NothingCounted)
}

// RisesUnknown reports whether the answer is by rise, and its windows are not Comparable.
func (a *Answer) RisesUnknown() bool { return a.Sort == ByRise && a.Before != nil && !a.Comparable() }

// ComparedItems returns the Items with only those bounds on the earlier window and on rises that hold for
// the traffic. The answer's own are on what was counted, which may be far less.
func (a *Answer) ComparedItems() []Item {
	if a.Before == nil || a.Comparable() {
		return a.Items
	}
	items := slices.Clone(a.Items)
	for i := range items {
		it := &items[i]
		if a.lacksBefore() {
			it.Before = &Bounds{Lower: it.Before.Lower}
		}
		if a.RisesUnknown() {
			it.Now = new(it.Count())
			it.Total, it.Lower, it.Upper, it.AmongAnswered = nil, 0, nil, nil
			it.Certain, it.CertainAmongAnswered, it.NeededToDisplace = false, false, nil
		}
	}
	return items
}
