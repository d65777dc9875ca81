package sim

import (
	"iter"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
)

// On hard traffic every view reads most of its items, and a head for each would take many times the memory of
// the counts. So a read of over one in deepPart of a branch's slots goes through one list of them all, which its tables share.
const deepPart = 12

func (t *table) isDeep(threshold uint64) bool {
	return deepPart*t.histogram.Above(item.LevelOf(min(threshold, item.MaxValue))) > t.counts.slotCount()
}

func (c *counts) slotCount() (n int) {
	for _, s := range c.shelves {
		n += len(s.cells)
	}
	return n
}

// inOrder returns all of the branch's slots, in order of id.
func (c *counts) inOrder() []named {
	if all, made := c.ordered.Load(c.branch); made {
		return all.([]named)
	}
	all := make([]named, 0, c.slotCount())
	for i, s := range c.shelves {
		for rank := range s.cells {
			all = append(all, c.name(slotAt(i, rank)))
		}
	}
	slices.SortFunc(all, byID)
	c.ordered.Store(c.branch, all)
	return all
}

// walk is Above without a head.
func (t *table) walk(threshold uint64) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		c := t.counts
		for _, n := range c.inOrder() {
			if *c.cell(n.slot) == 0 || !t.holds(n.slot) {
				continue
			}
			if value := c.value(n.slot, t.counter); value > threshold && !yield(n.id(), value) {
				return
			}
		}
	}
}
