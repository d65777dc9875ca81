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
// is 0 do not exist. It is valid until it or the snapshot closes, and safe for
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
	rowsRead    atomic.Int64
}

const (
	// A table that has read longRead rows is not a familiar question's, and lets those pass.
	longRead = 1 << 15
	// keyCost is how many rows can be read in the time that a key takes.
	keyCost = 256
)

// Pace counts work on so many rows, and lets other work pass once the read is long.
func (t *Table) Pace(rows int) {
	if t.rowsRead.Add(int64(rows)) > longRead {
		t.snapshot.store.pace.read()
	}
}

// Select returns a table of the snapshot. It reads nothing until the table is
// used. It fails with ErrWindowNotKept or ErrWindowLost.
func (p *Snapshot) Select(sel item.Selection) (*Table, error) {
	s := p.store
	if sel.Counter < 0 || sel.Counter >= item.MaxCounters {
		return nil, fmt.Errorf("no fleet has a counter number %d", sel.Counter)
	}
	since, until, err := p.window(sel)
	if err != nil {
		return nil, err
	}
	t := &Table{snapshot: p, sinceSeq: since, seq: until}
	// A counter that the branch does not have yet is 0 for every key. Coverage says so.
	if since == until || sel.Counter >= len(s.opts.Counters) {
		return t, nil
	}
	key := tallyKey{sel.Counter, sel.Prefix, since, until}
	if until == p.Seq() {
		key.untilSeq = 0
	}
	err = p.write(func() {
		if t.tally = s.tallies.hold(p, key); sel.Prefix == "" && !sel.Windowed() {
			s.tallies.standing[sel.Counter] = key
		}
	})
	if err != nil {
		return nil, err
	}
	return t, nil
}

// Close lets the store drop what it remembers about the selection, if it needs the
// room. No other method may be running. Closing the snapshot does as much.
func (t *Table) Close() {
	p := t.snapshot
	t.ok(ErrSnapshotLost)
	_ = p.write(func() { // a closed snapshot holds nothing
		if i := slices.Index(p.held, t.tally); i >= 0 {
			p.held = slices.Delete(p.held, i, i+1)
			t.tally.letGo()
		}
	})
	t.tally = nil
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

// ready brings the tally up to the snapshot, loads its filter, and reports whether there is
// anything to read.
func (t *Table) ready() bool {
	if t.tally == nil {
		return false
	}
	t.loadOnce.Do(func() {
		p := t.snapshot
		_ = t.ok(t.tally.increase().catchUp(p, p.store.pace.step)) && t.ok(t.tally.filter.load(p))
	})
	return t.err.Load() == nil
}

// read is Snapshot.read for an f that needs the increases of some slots; see increase.withValues.
func (t *Table) read(f func() (lacking []uint32)) error {
	return t.tally.increase().withValues(t.snapshot, t.snapshot.read, f)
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
		_ = t.ok(tally.count(p)) && t.ok(t.read(func() (lacking []uint32) {
			t.summary = tally.summary
			p.eachChanged(tally.counter, func(slot uint32, then uint64) {
				if tally.ended != nil || !tally.counts(slot) {
					return
				}
				if tally.before.lacking(slot) != nil {
					lacking = append(lacking, slot)
					return
				}
				t.summary.move(tally.selected(slot, p.store.rows.value(slot, tally.counter)), tally.selected(slot, then))
			})
			t.summary.levels[0] = 0
			return lacking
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
		t.ok(t.read(func() (lacking []uint32) {
			if slot, found := t.snapshot.store.rows.find(id); found {
				if lacking = t.tally.increase().lacking(slot); lacking == nil {
					value = t.value(slot)
				}
			}
			return lacking
		}))
	}
	return value
}

// Key returns the key of an item that is in the table.
func (t *Table) Key(id item.ID) (string, bool) {
	if t.Value(id) == 0 {
		return "", false
	}
	t.Pace(keyCost)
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
			_ = t.ok(t.tally.increase().load(t.snapshot)) && (&walker{Table: t, threshold: threshold}).walk(0, math.MaxUint64, yield)
			return
		}
		if !t.ok(t.tally.increase().prepare(t.snapshot, slots)) {
			return
		}
		var g gathered
		for chunk := range slices.Chunk(slots, readSlots) {
			t.Pace(len(chunk))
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

// Under yields the items that have one of some rising fingerprints of so many bits, in id order.
func (t *Table) Under(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		if !t.ready() {
			return
		}
		w, span := walker{Table: t}, uint64(math.MaxUint64)>>bits
		if span > t.step()/prefetchUpdates {
			for i := 0; i < len(fps) && w.walk(uint64(fps[i])<<(64-bits), span, yield); {
				i++
			}
			return
		}
		for run := range slices.Chunk(fps, prefetchUpdates) {
			var starts [prefetchUpdates]uint64
			for i, fp := range run {
				starts[i] = uint64(fp) << (64 - bits)
			}
			if !w.visit(starts[:len(run)], span, yield) {
				return
			}
		}
	}
}

// step is a range of id.Hi that has at most about 256 items.
func (t *Table) step() uint64 { return math.MaxUint64 >> bits.Len32(t.snapshot.slots/256) }

// A walker finds the items above a threshold by ranges of ids, in the index. A
// range is start ≤ id.Hi ≤ start+span. Its methods report whether to go on.
type walker struct {
	*Table
	threshold uint64
	slots     []uint32
	items     []valued
	g         gathered
}

// walk yields the items of a range, a step at a time.
func (w *walker) walk(start, span uint64, yield func(item.ID, uint64) bool) bool {
	for step := w.step(); span > step; start, span = start+step+1, span-step-1 {
		if !w.visit([]uint64{start}, step, yield) {
			return false
		}
	}
	return w.visit([]uint64{start}, span, yield)
}

// visit yields the items of a few narrow ranges, which it reads under one hold of the lock.
func (w *walker) visit(starts []uint64, span uint64, yield func(item.ID, uint64) bool) bool {
	w.Pace(max(len(starts), len(w.slots)))
	w.items = w.items[:0]
	err := w.read(func() []uint32 {
		w.slots = w.snapshot.store.rows.within(w.slots[:0], starts, span)
		w.slots = slices.DeleteFunc(w.slots, func(slot uint32) bool {
			return slot >= w.snapshot.slots || w.tally.filter != nil && !w.tally.filter.has(slot)
		})
		if lacking := w.tally.increase().lacking(w.slots...); lacking != nil {
			return lacking
		}
		for chunk := range slices.Chunk(w.slots, readSlots) {
			w.gather(chunk, &w.g)
			for i, value := range w.g.values[:len(chunk)] {
				if value > w.threshold {
					w.items = append(w.items, valued{w.g.ids[i], value})
				}
			}
		}
		return nil
	})
	if !w.ok(err) {
		return false
	}
	slices.SortFunc(w.items, func(a, b valued) int { return a.id.Compare(b.id) })
	return !slices.ContainsFunc(w.items, func(it valued) bool { return !yield(it.id, it.value) })
}
