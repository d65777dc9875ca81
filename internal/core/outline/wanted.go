package outline

import (
	"cmp"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/window"
)

// A branch has a fixed number of slots for each counter: one for each of its last closed steps, hours and days. A new outline
// takes the slot of the oldest of its length. So the disk is bounded, and a branch that is away keeps what it had. A window that
// starts before the steps or the hours begins with a longer piece, and one from before the days with the catalogue's listing.
const (
	keptSteps, keptHours, keptDays = 13, 25, 8
	// Slots is how many outlines a branch may have for one counter.
	Slots = keptSteps + keptHours + keptDays
)

// A Stored is what a record knows of an outline that is on the shelf.
type Stored struct {
	Span
	// Directories is the number under which the shelf has those.
	Directories   uint64
	Counter, Slot uint8
	Unnamed       item.Level
}

// A Want is an outline that a record lacks.
type Want struct {
	Selection item.Selection
	Slot      uint8
	// Newest means that it is of the last closed step.
	Newest bool
}

// A turn is the outline of the age-th last closed span of one of the three lengths.
type turn struct{ length, age int }

// turns has them in the order in which they are fetched. Short windows are the commonest, and have the least to fall back on.
var turns = func() (all []turn) {
	for length, kept := range []int{keptSteps, keptHours, keptDays} {
		for age := range kept {
			all = append(all, turn{length, age})
		}
	}
	rank := func(t turn) int { return t.age + 3*t.length*(1+t.age) }
	slices.SortStableFunc(all, func(a, b turn) int { return cmp.Compare(rank(a), rank(b)) })
	return all
}()

// Wanted returns the outline to fetch next, of a window that had ended by some time, in one of the first counters. Stands says whether an old one can still bound the branch.
func (r *Record) Wanted(counters int, ended, hour int64, stands func(*proof.Source) bool) (_ Want, wanted bool) {
	if r == nil || !r.isJoined() {
		return Want{}, false
	}
	units, kept := [...]int64{window.Step(hour), hour, 24 * hour}, [...]int64{keptSteps, keptHours, keptDays}
	firstSlots := [...]int64{0, keptSteps, keptSteps + keptHours}
	for _, t := range turns {
		unit := units[t.length]
		n := min(ended, r.Step)/unit - int64(t.age)
		w := Want{item.Selection{Since: (n - 1) * unit, Until: n * unit}, uint8(firstSlots[t.length] + n%kept[t.length]), t == turn{}}
		since, end, known := r.Window(w.Selection)
		for ; n > 1 && known && since < end && w.Selection.Counter < counters; w.Selection.Counter++ {
			has := func(o Stored) bool {
				return o.SinceSeq == since && o.Seq == end && int(o.Counter) == w.Selection.Counter && r.holds(o.Span) && stands(new(o.source("")))
			}
			if !slices.ContainsFunc(r.Outlines, has) {
				return w, true
			}
		}
	}
	return Want{}, false
}

// With returns the record with one more outline, in place of any that had its slot.
func (r *Record) With(o Stored) *Record {
	next := *r
	next.Outlines = slices.DeleteFunc(slices.Concat([]Stored{o}, r.Outlines), func(old Stored) bool { return old != o && old.Counter == o.Counter && old.Slot == o.Slot })
	next.Outlines = slices.Compact(next.Outlines)
	return &next
}

// WithoutOutlines returns the record with only its roofs.
func (r *Record) WithoutOutlines() *Record {
	next := *r
	next.Outlines = nil
	return &next
}
