package store

// No key's count passes item.MaxValue. That count is its slot's counter, less what is spent, plus its part in
// the tail. What is spent came before the horizon, or has moved, and may have been an earlier key's (forget.go).

import (
	"fmt"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/tail"
	"github.com/fernway/treetop/internal/core/item"
)

// maxCounter bounds a slot's counter. It leaves each key the whole of item.MaxValue, whatever the slot has inherited.
const maxCounter = item.MaxValue + maxInherited

// checkOverflow fails if b would take a count past the limit. It looks at
// single keys only when the sum of everything could, and at the disk only for a key that is near it.
func (g *group) checkOverflow(b *Batch) (err error) {
	safe := uint64(item.MaxValue)
	if len(g.editions.now.Load().editionInfo.Runs) > 0 {
		safe -= tail.MaxTotal
	}
	if g.rows.Largest+g.sum+b.sum <= safe {
		return nil
	}
	type counted struct {
		slot           uint32
		counter, limit uint64 // the limit is 0 until it is needed
	}
	batches, keys := append(slices.Clip(g.batches), b), map[item.ID]counted{}
	for c := range b.counters {
		clear(keys)
		nextSlot := g.nextSlot
		for _, batch := range batches {
			for run := range batch.runs {
				for _, u := range run {
					_, id, slot, known := g.countedAs(batch, &u)
					k, seen := keys[id]
					if !seen {
						if !known {
							slot = g.rows.NextFree(nextSlot)
							nextSlot = slot + 1
						}
						k.slot = slot
						if slot < g.rows.Slots() {
							k.counter = g.rows.Value(slot, c)
						}
					}
					k.counter += u.Increments[c]
					if k.counter > safe && k.limit == 0 {
						k.limit, err = g.counterLimit(id, k.slot, c)
						if err != nil {
							g.noteDamage(err)
							return fmt.Errorf("%w: %w", ErrDisk, err)
						}
					}
					if k.counter > max(safe, k.limit) {
						return &OverflowError{string(u.Key)}
					}
					keys[id] = k
				}
			}
		}
	}
	return nil
}

// counterLimit returns the counter of a slot at which its key's count is item.MaxValue.
func (g *group) counterLimit(id item.ID, slot uint32, counter int) (uint64, error) {
	p, e := g.pinEdition()
	defer p.Close()
	r, err := p.openSpent(e)
	if err != nil {
		return 0, err
	}
	defer r.close()
	var spent [1]uint64
	r.counter = counter
	if err := r.read([]uint32{slot}, spent[:]); err != nil {
		return 0, err
	}
	moved, err := e.Totals([]item.ID{id}, p.manifest.Horizon)
	if err != nil {
		return 0, err
	}
	return min(item.MaxValue+spent[0]-moved[0][counter], maxCounter), nil
}
