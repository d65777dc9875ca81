package store

import (
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fernway/treetop/internal/item"
)

// A Table is one counter of the selected keys at a snapshot. Items whose value
// is 0 do not exist. It is valid until the snapshot closes, and safe for
// concurrent use. A method that fails returns too little, so the caller must
// check Err before it trusts what it has read.
type Table struct {
	snapshot      *Snapshot
	sinceSeq, seq uint64
	tally         *tally // nil if the window is empty

	loadOnce    sync.Once
	summaryOnce sync.Once
	summary     summary
	err         atomic.Pointer[error]
}

// Select returns a table of the snapshot. It reads nothing until the table is
// used. It fails with ErrWindowNotKept or ErrWindowLost.
func (p *Snapshot) Select(sel item.Selection) (*Table, error) {
	s := p.store
	if sel.Counter < 0 || sel.Counter >= len(s.opts.Counters) {
		return nil, fmt.Errorf("the branch has %d counters, so none is number %d; give every node the same list", len(s.opts.Counters), sel.Counter)
	}
	since, until, err := p.window(sel)
	if err != nil {
		return nil, err
	}
	t := &Table{snapshot: p, sinceSeq: since, seq: until}
	if since == until {
		return t, nil
	}
	key := tallyKey{sel.Counter, sel.Prefix, since, until}
	if until == p.Seq() {
		key.untilSeq = 0
	}
	if err := p.write(func() { t.tally = s.tallies.hold(p, key) }); err != nil {
		return nil, err
	}
	return t, nil
}

// SinceSeq is the last batch before those that the table covers.
func (t *Table) SinceSeq() uint64 { return t.sinceSeq }

// Seq is the last batch that the table covers.
func (t *Table) Seq() uint64 { return t.seq }

// Err returns the first failure that any method has met.
func (t *Table) Err() error {
	if err := t.err.Load(); err != nil {
		return *err
	}
	return nil
}

// ok records err, and reports whether there was none.
func (t *Table) ok(err error) bool {
	if err == nil {
		return true
	}
	failure := err
	t.err.CompareAndSwap(nil, &failure)
	t.snapshot.store.noteDamage(err)
	return false
}

// ready loads the tally's filter and baselines, and reports whether there is
// anything to read.
func (t *Table) ready() bool {
	if t.tally == nil {
		return false
	}
	t.loadOnce.Do(func() {
		p := t.snapshot
		_ = t.ok(t.tally.filter.load(p)) && t.ok(t.tally.since.load(p)) && t.ok(t.tally.until.load(p))
	})
	return t.err.Load() == nil
}

// value returns a slot's value in the table. The caller holds Store.mu.
func (t *Table) value(slot uint32) uint64 {
	if slot >= t.snapshot.slots {
		return 0
	}
	return t.tally.selected(slot, t.snapshot.value(slot, t.tally.counter))
}

func (t *Table) summarize() *summary {
	t.summaryOnce.Do(func() {
		if !t.ready() {
			return
		}
		p, tally := t.snapshot, t.tally
		tally.build.Lock()
		defer tally.build.Unlock()
		_ = t.ok(tally.count(p)) && t.ok(p.read(func() {
			t.summary = tally.summary
			p.eachChanged(tally.counter, func(slot uint32, then uint64) {
				t.summary.move(tally.selected(slot, p.store.rows.value(slot, tally.counter)), tally.selected(slot, then))
			})
			t.summary.levels[0] = 0
		}))
	})
	return &t.summary
}

// Total returns the sum of the values.
func (t *Table) Total() float64 {
	s := t.summarize()
	return float64(s.sumHi)*(1<<64) + float64(s.sumLo)
}

// Histogram counts the items by level.
func (t *Table) Histogram() *item.Histogram {
	levels := t.summarize().levels
	return &levels
}

// Value returns an item's value.
func (t *Table) Value(id item.ID) (value uint64) {
	if t.ready() {
		t.ok(t.snapshot.read(func() {
			if slot, found := t.snapshot.store.rows.find(id); found {
				value = t.value(slot)
			}
		}))
	}
	return value
}

// Key returns the key of an item that is in the table.
func (t *Table) Key(id item.ID) (string, bool) {
	if t.Value(id) == 0 {
		return "", false
	}
	key, err := t.snapshot.key(id)
	return key, t.ok(err)
}

type valued struct {
	id    item.ID
	value uint64
}

// Above yields the items whose value is above threshold, in id order. It holds
// no lock while the consumer runs.
func (t *Table) Above(threshold uint64) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		if !t.ready() {
			return
		}
		slots, listed, err := t.candidates(threshold)
		if !t.ok(err) {
			return
		}
		if !listed {
			t.walk(0, math.MaxUint64, threshold, yield)
			return
		}
		var g gathered
		for chunk := range slices.Chunk(slots, readSlots) {
			if !t.ok(t.snapshot.read(func() { t.gather(chunk, &g) })) {
				return
			}
			for i, value := range g.values[:len(chunk)] {
				if value > threshold && !yield(g.ids[i], value) {
					return
				}
			}
		}
	}
}

func (t *Table) candidates(threshold uint64) ([]uint32, bool, error) {
	t.tally.build.Lock()
	defer t.tally.build.Unlock()
	if err := t.tally.count(t.snapshot); err != nil {
		return nil, false, err
	}
	return t.tally.candidates(t.snapshot, threshold)
}

type gathered struct {
	ids    [readSlots]item.ID
	values [readSlots]uint64
}

// gather reads the ids and values of slots that pass the filter. The caller
// holds Store.mu.
func (t *Table) gather(slots []uint32, g *gathered) {
	p, r := t.snapshot, t.snapshot.store.rows
	p.load(slots, t.tally.counter, g.values[:])
	t.tally.inWindow(slots, g.values[:])
	words, width := r.words, 2+r.counters
	for i, slot := range slots {
		row := words[int(slot)*width:][:2]
		g.ids[i] = item.ID{Hi: row[0], Lo: row[1]}
	}
}

// Under yields the items that have a fingerprint of so many bits, in id order.
func (t *Table) Under(fp item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		if t.ready() {
			lo := uint64(fp) << (64 - bits)
			t.walk(lo, lo|math.MaxUint64>>bits, 0, yield)
		}
	}
}

// walk yields the items above threshold with lo ≤ id.Hi ≤ hi from the index, a
// narrow range of ids at a time.
func (t *Table) walk(lo, hi, threshold uint64, yield func(item.ID, uint64) bool) {
	p := t.snapshot
	step := uint64(math.MaxUint64) >> bits.Len32(p.slots/256)
	var slots []uint32
	var items []valued
	for {
		last := lo + min(step, hi-lo)
		err := p.read(func() {
			slots = p.store.rows.between(slots[:0], lo, last)
			items = items[:0]
			for _, slot := range slots {
				if value := t.value(slot); value > threshold {
					items = append(items, valued{p.store.rows.id(slot), value})
				}
			}
		})
		if !t.ok(err) {
			return
		}
		slices.SortFunc(items, func(a, b valued) int { return a.id.Compare(b.id) })
		for _, it := range items {
			if !yield(it.id, it.value) {
				return
			}
		}
		if last == hi {
			return
		}
		lo = last + 1
	}
}
