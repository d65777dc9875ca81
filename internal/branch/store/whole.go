package store

// A table's methods. Each adds the selection's part in the tail, if it may have one, to its part in memory.

import (
	"iter"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
)

// A hotTable is a table's part in memory.
type hotTable struct{ t *Table }

func (h hotTable) Histogram() *item.Histogram { return h.t.hotHistogram() }

func (h hotTable) Above(threshold uint64) iter.Seq2[item.ID, uint64] { return h.t.hotAbove(threshold) }

func (h hotTable) Under(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	return h.t.hotUnder(fps, bits)
}

// joined reports whether the tail must be read.
func (t *Table) joined() bool { return t.join != nil && t.ready() }

// Total returns the sum of the values. With a filter, the tail's part may rest on a sample: see Sampled.
func (t *Table) Total() float64 {
	if t.space != nil {
		return t.space.Total()
	}
	if h := t.halves; h != nil {
		return h.queried.Total() + h.bare.Total()
	}
	total := t.hotTotal()
	if t.joined() {
		cold, err := t.join.Cold.Total()
		t.ok(err)
		total += cold
	}
	return total
}

// Sampled reports whether a later call of Total may give an estimate.
func (t *Table) Sampled() bool {
	if h := t.halves; h != nil {
		return h.bare.Sampled()
	}
	if !t.joined() {
		return false
	}
	sampled, err := t.join.Cold.Sampled()
	return t.ok(err) && sampled
}

// Histogram counts the items by level. With a tail it is only a guide, but its two highest items still bound the two largest.
func (t *Table) Histogram() *item.Histogram {
	if t.space != nil {
		return t.space.Histogram()
	}
	if h := t.halves; h != nil {
		return new(*h.levels())
	}
	if !t.joined() {
		return t.hotHistogram()
	}
	t.levelsOnce.Do(func() { t.levels = *t.join.Histogram() })
	levels := t.levels
	return &levels
}

// Spilled reports whether the table has a tail, so that its Histogram is only a guide.
func (t *Table) Spilled() bool {
	return t.joined() || t.halves != nil && (t.halves.queried.joined() || t.halves.bare.joined())
}

// Value returns an item's value.
func (t *Table) Value(id item.ID) uint64 {
	if t.space != nil {
		return t.space.Value(id)
	}
	if h := t.halves; h != nil {
		return h.value(id)
	}
	value := t.hotValue(id)
	if t.joined() {
		cold, err := t.join.Cold.Value(id)
		value += cold
		if !t.ok(err) || value > item.MaxValue && !t.ok(ErrGroupOverflow) {
			return 0
		}
	}
	return value
}

// Key returns the key of an item that is in the table. It does not read a window's baselines, so it may also find
// a selected key whose value is 0.
func (t *Table) Key(id item.ID) (string, bool) {
	if t.space != nil {
		return t.space.Key(id)
	}
	if h := t.halves; h != nil {
		return h.key(id)
	}
	key, found := t.hotKey(id)
	if found || !t.joined() {
		return key, found
	}
	key, err := t.join.Cold.Key(id)
	return key, t.ok(err) && key != ""
}

// Above yields the items whose value is above threshold, in id order. It holds
// no lock while the consumer runs.
func (t *Table) Above(threshold uint64) iter.Seq2[item.ID, uint64] {
	if t.space != nil {
		return t.space.Above(threshold)
	}
	if h := t.halves; h != nil {
		return h.Above(threshold)
	}
	if t.joined() {
		return t.join.Above(threshold)
	}
	return t.hotAbove(threshold)
}

// Under yields the items that have one of some rising fingerprints of so many bits, in id order.
func (t *Table) Under(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	if t.space != nil {
		return t.space.Under(fps, bits)
	}
	if h := t.halves; h != nil {
		return h.under(fps, bits)
	}
	if t.joined() {
		return t.join.Under(fps, bits)
	}
	return t.hotUnder(fps, bits)
}

// ByDirectory calls each with every item's part in memory, in no order, and with the place of its key's directory.
// It returns bounds on the tail's part of each directory, or nil if there is none.
func (t *Table) ByDirectory(dirs item.Directories, each func(dir int, id item.ID, value uint64)) []item.Rest {
	if t.space != nil {
		return t.space.ByDirectory(dirs, each)
	}
	if t.halves != nil { // outlines are of keys, so nobody needs a tighter bound
		return slices.Repeat([]item.Rest{{Most: item.MaxValue, Sum: item.MaxValue}}, len(dirs))
	}
	t.hotByDirectory(dirs, each)
	if !t.joined() {
		return nil
	}
	rests, err := t.join.Cold.Rests(dirs)
	t.ok(err)
	return rests
}
