package store

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/branch/store/spaces"
	"github.com/fernway/treetop/internal/branch/store/tail"
	"github.com/fernway/treetop/internal/core/item"
)

// A Table is one counter of the selected keys at a snapshot. Items whose value
// is 0 do not exist. It is valid until it or the snapshot closes, and safe for
// concurrent use. A method that fails returns too little, so the caller must
// check Err before it trusts what it has read.
type Table struct {
	lost          item.Loss
	snapshot      *Snapshot
	sinceSeq, seq uint64
	tally         *tally // nil if the window is empty
	edition       *edition
	// join has the selection's part in the tail, if there may be one. The methods named hot read the rest.
	join   *tail.Join
	giveUp func()
	// halves is set instead of tally and join if the selection is by path.
	halves *halves
	// space is set instead of all three if the selection is not of objects.
	space *spaces.Table

	loadOnce      sync.Once
	knownOnce     sync.Once
	known         *knownGroups
	summaryOnce   sync.Once
	summary       summary
	hotLevelsOnce sync.Once
	hotLevels     item.Histogram
	levelsOnce    sync.Once
	levels        item.Histogram // if it has a join
	err           atomic.Pointer[error]
	rowsRead      atomic.Int64
}

const (
	// A table that has read longRead rows is not a familiar question's. It lets those pass, and its slots are not remembered.
	longRead = 1 << 15
	// keyCost is how many rows can be read in the time that a key takes.
	keyCost = 256
)

// Pace counts work on so many rows, and lets other work pass once the read is long.
func (t *Table) Pace(rows int) {
	if t.rowsRead.Add(int64(rows)) > longRead {
		t.snapshot.paceLong()
	}
}

// Select returns a table of the snapshot. It reads nothing until the table is
// used. It fails with ErrWindowNotKept or ErrWindowLost.
func (p *Snapshot) Select(sel item.Selection) (*Table, error) {
	t, err := p.table(sel)
	if err == nil && t.tally != nil && sel.Since != 0 && sel.Until == 0 {
		t.tally.mayMove.Store(&sel)
	}
	return t, err
}

// table is Select for the store's own reads.
func (p *Snapshot) table(sel item.Selection) (*Table, error) {
	s := p.store
	if sel.Counter < 0 || sel.Counter >= item.MaxCounters {
		return nil, fmt.Errorf("no fleet has a counter number %d", sel.Counter)
	}
	if sel.Space != item.Objects {
		return p.spaceTable(sel)
	}
	if err := sel.Check(); err != nil {
		return nil, err
	}
	since, until, lost, err := p.window(sel)
	if err != nil {
		return nil, err
	}
	// A counter that the branch does not have yet is 0 for every key. Coverage says so.
	if since == until || sel.Counter >= len(s.opts.Counters) {
		return &Table{snapshot: p, sinceSeq: since, seq: until, lost: lost}, nil
	}
	sel = p.withoutNeedlessPaths(sel)
	if sel.Paths() && sel.Filter.Half == 0 {
		t := &Table{snapshot: p, sinceSeq: since, seq: until, lost: lost}
		return t, t.addHalves(sel)
	}
	t, err := p.tableOf(p.tallyKey(sel, since, until))
	if err == nil {
		t.lost = lost
	}
	return t, err
}

func (p *Snapshot) tallyKey(sel item.Selection, since, until uint64) tallyKey {
	if until == p.Seq() {
		until = 0
	}
	return tallyKey{spanKey: spanKey{counter: sel.Counter, sinceSeq: since, untilSeq: until}, keys: sieveKey{sel.Prefix, sel.Filter}, depth: sel.Depth}
}

// hotTableOf returns the part in memory of a selection whose window is not empty. That is the part that is
// not in an edition of the tail, or with nil in the present one.
func (p *Snapshot) hotTableOf(key tallyKey, e *edition) (*Table, error) {
	t := &Table{snapshot: p, sinceSeq: key.sinceSeq, seq: cmp.Or(key.untilSeq, p.Seq())}
	err := p.write(func() {
		t.edition = p.useEdition(e)
		key.moved = t.edition.movedAfter(key.sinceSeq)
		t.tally = p.store.tallies.hold(p, key, false)
	})
	return t, err
}

// tableOf returns the table of a selection whose window is not empty.
func (p *Snapshot) tableOf(key tallyKey) (*Table, error) {
	t, err := p.hotTableOf(key, nil)
	if err != nil {
		return nil, err
	}
	cold := t.edition.Select(tail.Query{
		Counter: key.counter, Since: key.sinceSeq, Until: cmp.Or(key.untilSeq, math.MaxUint64), Prefix: key.keys.prefix, Filter: key.keys.filter, Depth: key.depth,
	})
	if cold != nil {
		t.giveUp = cold.Want()
		t.join = &tail.Join{Hot: hotTable{t}, Cold: cold, Fail: func(err error) { t.ok(err) }}
	}
	return t, nil
}

// Lost returns when the table's window had batches that were lost and written off.
func (t *Table) Lost() item.Loss { return t.lost }

// Close lets the store drop what it remembers about the selection, if it needs the
// room. No other method may be running. Closing the snapshot does as much.
func (t *Table) Close() {
	t.Abandon()
	if t.halves != nil {
		t.halves.bare.Close()
		t.halves.queried.Close()
	}
	p := t.snapshot
	_ = p.write(func() { // a closed snapshot holds nothing
		t.release()
		if i := slices.Index(p.editions, t.edition); i >= 0 {
			p.editions = slices.Delete(p.editions, i, i+1)
		}
	})
	t.tally, t.edition = nil, nil
}

// Abandon makes the table fail, so that it starts no more work. Other methods may be running, and it must still be closed.
func (t *Table) Abandon() {
	t.ok(ErrSnapshotLost)
	if t.halves != nil {
		t.halves.bare.Abandon()
		t.halves.queried.Abandon()
	}
	if t.join != nil {
		t.giveUp()
	}
}

// release lets go of the table's tally. The caller holds Store.mu.
func (t *Table) release() {
	p := t.snapshot
	if i := slices.Index(p.held, t.tally); i >= 0 {
		p.held = slices.Delete(p.held, i, i+1)
		t.tally.holders--
	}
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
	if t.halves != nil {
		return cmp.Or(t.halves.queried.Err(), t.halves.bare.Err())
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

// ready finds the table's slots, and reports whether there is anything to read.
func (t *Table) ready() bool {
	t.loadOnce.Do(func() { t.ok(t.load()) })
	return t.tally != nil && t.err.Load() == nil
}

// load finds the table's slots. If its tree fills up with other directories than its groups, it moves to a new tree.
func (t *Table) load() (err error) {
	for p := t.snapshot; t.tally != nil && err == nil; {
		err = cmp.Or(t.tally.filter.load(p), t.siftHalf(), t.tally.readKeys(p, t.Err))
		tooNested := errors.Is(err, errTooNested)
		if !tooNested && !errors.Is(err, errTreeFull) {
			break
		}
		err = p.write(func() {
			t.release()
			t.tally = p.store.tallies.hold(p, t.tally.tallyKey, tooNested)
		})
	}
	return err
}

func (t *Table) summarize() *summary {
	t.summaryOnce.Do(func() {
		if t.ready() {
			var err error
			t.summary, err = t.tally.summaryAt(t.snapshot)
			t.ok(err)
			if isLarge[uint64](len(t.summary.groups)) {
				t.snapshot.store.evict() // older questions' sums give way to this one's
			}
		}
	})
	return &t.summary
}

func (t *Table) hotTotal() float64 {
	s := t.summarize()
	all := summary{sumHi: s.sumHi, sumLo: s.sumLo}
	for sums := range slices.Chunk(s.groups, rows.ChunkSlots) { // whose sum fits 64 bits
		var part uint64
		for _, sum := range sums {
			part += sum
		}
		all.addToSum(part)
	}
	return float64(all.sumHi)*(1<<64) + float64(all.sumLo)
}

func (t *Table) hotHistogram() *item.Histogram {
	t.hotLevelsOnce.Do(func() {
		t.hotLevels = t.summarize().levels
		t.summarize().groups.count(&t.hotLevels)
		t.hotLevels[0] = 0
	})
	levels := t.hotLevels
	return &levels
}

func (t *Table) hotValue(id item.ID) uint64 {
	if !t.ready() {
		return 0
	}
	if number := t.group(id); number > 0 {
		return t.groupSums().of(number)
	}
	var g gathered
	read := t.ok(t.snapshot.read(func() {
		slot, found := t.snapshot.store.rows.Find(id)
		if found && t.tally.isItem(slot) {
			t.gather(&g, []uint32{slot})
		}
	}))
	if !read || len(g.slots) == 0 || !t.inWindow(&g) {
		return 0
	}
	return g.values[0]
}

func (t *Table) hotKey(id item.ID) (string, bool) {
	if !t.ready() {
		return "", false
	}
	t.Pace(keyCost)
	if number := t.group(id); number > 0 {
		return t.groupKey(number)
	}
	key, err := t.snapshot.key(func(r *rows.Rows) (uint32, bool) {
		slot, found := r.Find(id)
		return slot, found && slot < t.snapshot.slots && t.tally.isItem(slot)
	})
	return key, t.ok(err) && key != ""
}

type valued struct {
	id    item.ID
	value uint64
}

func byID(a, b valued) int { return a.id.Compare(b.id) }

func (t *Table) hotAbove(threshold uint64) iter.Seq2[item.ID, uint64] {
	return t.withGroups(t.keysAbove(threshold), func() []valued { return t.groupsAbove(threshold) })
}

func (t *Table) keysAbove(threshold uint64) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		levels := &t.summarize().levels
		if !t.ready() {
			return
		}
		slots, listed, err := t.tally.candidates(t.snapshot, levels, threshold)
		if !t.ok(err) {
			return
		}
		if !listed {
			w := &walker{Table: t, threshold: threshold, yield: yield}
			_ = w.walk(0, math.MaxUint64) && w.emit()
			return
		}
		t.eachValue(slots, func(_ uint32, id item.ID, value uint64) bool { return value <= threshold || yield(id, value) })
	}
}

// eachValue calls f for some slots that are items, until it returns false.
func (t *Table) eachValue(slots []uint32, f func(slot uint32, id item.ID, value uint64) bool) {
	g := borrowGathered()
	defer g.giveBack()
	for part := range slices.Chunk(slots, t.gatherSlots()) {
		g.empty()
		for chunk := range slices.Chunk(part, rows.ReadSlots) {
			t.Pace(len(chunk))
			if !t.ok(t.snapshot.read(func() { t.gather(g, chunk) })) {
				return
			}
		}
		if !t.inWindow(g) {
			return
		}
		for i, slot := range g.slots {
			if !f(slot, g.ids[i], g.values[i]) {
				return
			}
		}
	}
}

// gathered has the ids of some slots, and their counters until inWindow turns those into values.
type gathered struct {
	slots  []uint32
	ids    []item.ID
	values []uint64
}

func (g *gathered) empty() { g.slots, g.ids, g.values = g.slots[:0], g.ids[:0], g.values[:0] }

// spareGathered keeps their arrays from one read to the next. They would be half of a dashboard's garbage.
var spareGathered = sync.Pool{New: func() any { return new(gathered) }}

func borrowGathered() *gathered { return spareGathered.Get().(*gathered) }

func (g *gathered) giveBack() {
	g.empty()
	spareGathered.Put(g)
}

// gather adds the rows of some slots that are items. The caller holds Store.mu.
func (t *Table) gather(g *gathered, slots []uint32) {
	n, r := len(g.slots), t.snapshot.store.rows
	g.slots, g.values, g.ids = append(g.slots, slots...), slices.Grow(g.values, len(slots))[:n+len(slots)], slices.Grow(g.ids, len(slots))
	t.snapshot.load(slots, t.tally.counter, g.values[n:])
	for _, slot := range slots {
		g.ids = append(g.ids, r.ID(slot))
	}
}

// gatherSlots returns how many slots to gather for each call of inWindow. That is more for a window, where each
// call may read a whole baseline.
func (t *Table) gatherSlots() int {
	if t.tally.span.readsBaselines() {
		return t.snapshot.store.opts.limits.gatherSlots
	}
	return rows.ReadSlots
}

// inWindow turns gathered counters into the table's values. It reports whether nothing has failed.
func (t *Table) inWindow(g *gathered) bool {
	return t.Err() == nil && t.ok(t.tally.span.inWindow(t.snapshot, g.slots, g.values, t.rowsRead.Load() <= longRead))
}

func (t *Table) hotUnder(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	return t.withGroups(t.keysUnder(fps, bits), func() []valued { return t.groupsUnder(fps, bits) })
}

func (t *Table) keysUnder(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		if !t.ready() {
			return
		}
		w, width := &walker{Table: t, yield: yield}, uint64(math.MaxUint64)>>bits
		more := true
		if width > t.step()/rows.PrefetchUpdates {
			for _, fp := range fps {
				more = more && w.walk(uint64(fp)<<(64-bits), width)
			}
		} else {
			for run := range slices.Chunk(fps, rows.PrefetchUpdates) {
				var starts [rows.PrefetchUpdates]uint64
				for i, fp := range run {
					starts[i] = uint64(fp) << (64 - bits)
				}
				more = more && w.visit(starts[:len(run)], width)
			}
		}
		if more {
			w.emit()
		}
	}
}

// step is a range of id.Hi that has at most about 256 items.
func (t *Table) step() uint64 { return math.MaxUint64 >> bits.Len32(t.snapshot.slots/256) }

// A walker finds the items above a threshold by rising ranges of ids, in the index.
// A range is start ≤ id.Hi ≤ start+width. Its methods report whether to go on.
type walker struct {
	*Table
	threshold uint64
	yield     func(item.ID, uint64) bool
	g         gathered
	ends      []int // of each visit's slots in g

	slots []uint32
	items []valued
}

// walk visits a range, a step at a time.
func (w *walker) walk(start, width uint64) bool {
	for step := w.step(); width > step; start, width = start+step+1, width-step-1 {
		if !w.visit([]uint64{start}, step) {
			return false
		}
	}
	return w.visit([]uint64{start}, width)
}

// visit gathers a few narrow ranges under one hold of the lock.
func (w *walker) visit(starts []uint64, width uint64) bool {
	p := w.snapshot
	w.Pace(max(len(starts), len(w.slots)))
	err := p.read(func() {
		w.slots = p.store.rows.Within(w.slots[:0], starts, width)
		w.slots = slices.DeleteFunc(w.slots, func(slot uint32) bool { return slot >= p.slots || !w.tally.isItem(slot) })
		w.gather(&w.g, w.slots)
	})
	if len(w.slots) > 0 {
		w.ends = append(w.ends, len(w.g.slots))
	}
	return w.ok(err) && (len(w.g.slots) < w.gatherSlots() || w.emit())
}

// emit yields the items that have been gathered.
func (w *walker) emit() bool {
	if !w.inWindow(&w.g) {
		return false
	}
	i := 0
	for _, end := range w.ends {
		for w.items = w.items[:0]; i < end; i++ {
			if w.g.values[i] > w.threshold {
				w.items = append(w.items, valued{w.g.ids[i], w.g.values[i]})
			}
		}
		w.Pace(len(w.items))
		slices.SortFunc(w.items, byID)
		if slices.ContainsFunc(w.items, func(it valued) bool { return !w.yield(it.id, it.value) }) {
			return false
		}
	}
	w.g.empty()
	w.ends = w.ends[:0]
	return true
}
