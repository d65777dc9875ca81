package store

import (
	"math"
	"math/bits"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
)

// scan makes the tally anew, by reading every selected slot of a snapshot. The caller holds t.mu.
func (t *tally) scan(p *Snapshot) error {
	if t.tree != nil {
		return t.scanGroups(p)
	}
	defer p.takeScanTurn()()
	return t.scanAlone(p)
}

func (p *Snapshot) takeScanTurn() (release func()) {
	if p.upkeep { // that gives way to the scans that would wait for it
		return func() {}
	}
	p.store.scanTurn.Lock()
	return p.store.scanTurn.Unlock
}

func (t *tally) scanAlone(p *Snapshot) error { return t.scanUnless(p, func() bool { return false }) }

// scanUnless leaves the tally as it was if it is told to stop in the first half.
func (t *tally) scanUnless(p *Snapshot, stop func() bool) error {
	p.store.metrics.scans.Inc()
	r, err := t.openChunks(p)
	if err != nil {
		return err
	}
	defer r.close()

	sc, room := t.newScan(p)
	defer freeScratch(&room)
	for chunk := range p.chunks() {
		if err := r.read(chunk); err != nil || 2*chunk < p.chunks() && stop() {
			return err
		}
		sc.add(r.slots, &r.spanColumn)
		t.endChunk(p, sc, chunk)
	}
	sc.count()
	t.take(p, sc, t.positionOf(p))
	return nil
}

// newScan returns an empty scan for the tally, and the room of its list, which is scratch.
func (t *tally) newScan(p *Snapshot) (*scan, []slotValue) {
	room := scratch[slotValue](p.roomFor(p.deepSlots(int(p.slots), t.listed)))
	return &scan{depth: p.deepSlots(0, t.listed), above: room[:0]}, room
}

// endChunk raises the floor of the tally's scan, if that is due.
func (t *tally) endChunk(p *Snapshot, sc *scan, chunk int) {
	if sc.endChunk() {
		// The chunks that are left are taken to have as many items. If they have more, the deep head is shorter than usual, but has what was listed.
		items := int64(sc.summary.levels.Above(0)) * int64(p.chunks()) / int64(chunk+1)
		sc.depth = p.deepSlots(int(min(items, int64(p.slots))), t.listed)
		sc.raiseFloor()
	}
}

// roomFor returns how many values a scan of some depth may hold at once.
func (p *Snapshot) roomFor(depth int) int { return min(depth+depth/2+rows.ChunkSlots, int(p.slots)) }

func (p *Snapshot) chunks() int { return blocksFor(int(p.slots), rows.ChunkSlots) }

// take makes the tally what a scan has found at a position. The caller holds t.mu.
func (t *tally) take(p *Snapshot, sc *scan, position uint64) {
	t.position, t.summary, t.shared, t.heads = position, sc.summary, false, nil
	// With the values in hand, shorter heads cost little. The first question then need not go through the deep one.
	// Nor need it read the baselines again for the largest.
	remembered := !t.readsBaselines()
	for sc.depth = t.deepSlots(p); sc.depth >= leastDepth || !t.scanned(); sc.depth /= headRatio {
		t.heads = append(t.heads, sc.head())
		if !remembered && p.isWorthRemembering(len(sc.above)) {
			t.span.remember(sc.above, p.store.opts.limits.knownSlots)
			remembered = true
		}
	}
}

// A chunkReader reads a tally's values at a snapshot, fastest in the order of the chunks.
type chunkReader struct {
	tally    *tally
	snapshot *Snapshot
	grouping *grouping
	division *division
	pace     func()
	// Of the last chunk: the selected slots, less some that have no value, and their groups if the tally has any.
	slots, groups []uint32
	// columns has the tally's own, and then any others. There are others only if all are dense, and the window is open.
	columns []*spanColumn
	spanColumn
}

// A spanColumn has a span's values and fixed amounts for a chunkReader's slots.
type spanColumn struct {
	baselines     *spanReader
	values, fixed disk.Column
}

// addColumn makes the reader fill a column with a counter.
func (r *chunkReader) addColumn(c *spanColumn, counter int) (err error) {
	key := r.tally.spanKey
	key.counter = counter
	c.baselines, err = key.open(r.snapshot)
	if err == nil {
		c.baselines.readAhead()
		r.columns = append(r.columns, c)
	}
	return err
}

func (t *tally) openChunks(p *Snapshot) (*chunkReader, error) {
	r := &chunkReader{tally: t, snapshot: p, pace: p.paceLong}
	if err := r.addColumn(&r.spanColumn, t.counter); err != nil {
		return nil, err
	}
	if t.tree != nil {
		r.grouping = t.tree.grouping(t.reach)
	}
	return r, nil
}

func (r *chunkReader) close() {
	for _, c := range r.columns {
		c.baselines.close()
	}
	if r.grouping != nil {
		free(&r.grouping.groups)
	}
}

func (r *chunkReader) read(chunk int) (err error) {
	t, p, first := r.tally, r.snapshot, uint32(chunk*rows.ChunkSlots)
	r.pace()
	set := rows.AllSlots
	if t.ended() {
		set, err = r.baselines.later.risenSince(t.sinceSeq, chunk, t.counter)
		if err != nil {
			return err
		}
	}
	err = p.read(func() {
		end, present := min(first+rows.ChunkSlots, p.slots), p.store.rows.Present(chunk, t.counter)
		touched := p.store.rows.Touched.Since(t.sinceSeq, chunk)
		for i, at := 0, first; at < end; i, at = i+1, at+64 {
			set[i] &= present[i] & touched[i] & t.sieve.word(at)
		}
		t.filter.keep(first, set[:blocksFor(int(end-first), 64)])
		r.grouping.skip(first, set[:blocksFor(int(end-first), 64)])
		r.slots = set.Append(r.slots[:0], first, end)
		if r.grouping != nil {
			r.groups = r.grouping.appendGroups(r.groups[:0], r.slots)
		}
		if r.division != nil {
			r.division.place(r.slots)
		}
		if !t.ended() {
			for _, c := range r.columns {
				p.load(r.slots, c.baselines.counter, c.values[:])
			}
		}
	})
	for _, c := range r.columns {
		if err == nil && len(r.slots) > 0 && t.readsBaselines() {
			err = c.inWindow(r.slots)
		}
	}
	return err
}

// inWindow turns the counters of some slots into their values in the window.
func (c *spanColumn) inWindow(slots []uint32) error {
	values, fixed := c.values[:len(slots)], c.fixed[:len(slots)]
	err := c.baselines.read(slots, fixed)
	if c.baselines.ended() {
		copy(values, fixed)
		return err
	}
	for i, amount := range fixed {
		values[i] -= amount
	}
	return err
}

// A scan adds up values, and keeps those above a floor. It raises the floor whenever they are too many.
type scan struct {
	depth   int // how many of the largest values are wanted
	floor   uint64
	above   []slotValue
	summary summary
	// The summary lacks the sum of the present chunk, which fits 64 bits, and the buckets until they are counted.
	// Most values are alike, and one set of buckets would make each wait for the one before it.
	sum     uint64
	buckets [4][256]uint32
}

// A slotValue has a slot, the level of its value and its fixed amount. Floors are the ceilings of levels, so a list needs no more.
// A shared scan lists a third of a million, and takes longer to move their bytes than to find them.
type slotValue struct {
	slot      uint32
	low, high uint32 // the amount, under the level
}

func newSlotValue(slot uint32, level item.Level, fixed uint64) slotValue {
	return slotValue{slot, uint32(fixed), uint32(level)<<24 | uint32(fixed>>32)}
}

func (it slotValue) level() item.Level { return item.Level(it.high >> 24) }

func (it slotValue) fixed() uint64 { return uint64(it.high&(1<<24-1))<<32 | uint64(it.low) }

// list adds a slot whose value is above the floor.
func (sc *scan) list(slot uint32, value, fixed uint64) {
	sc.above = append(sc.above, newSlotValue(slot, bucketLevels[bucketOf(value)], fixed))
}

// add takes in the values of one chunk.
func (sc *scan) add(slots []uint32, c *spanColumn) {
	var large places
	sum, floor, n := uint64(0), sc.floor, uint64(0)
	for i, v := range c.values[:len(slots)] {
		sc.buckets[i&3][bucketOf(v)]++
		sum += v
		large[n%rows.ChunkSlots], n = uint16(i), n+(floor-v)>>63
	}
	for _, i := range large[:n] {
		sc.list(slots[i], c.values[i], c.fixed[i])
	}
	sc.sum = sum
}

// places are some among a chunkReader's slots. Noting those of the large values first takes no branch, and none could be foreseen.
type places [rows.ChunkSlots]uint16

// endChunk reports whether the floor is due to be raised. If so, it has counted the buckets.
func (sc *scan) endChunk() (due bool) {
	sc.carrySum()
	due = len(sc.above) > sc.depth+sc.depth/2
	if due {
		sc.count()
	}
	return due
}

// carrySum moves a chunk's sum to the summary.
func (sc *scan) carrySum() {
	sc.summary.addToSum(sc.sum)
	sc.sum = 0
}

// count moves the buckets to the summary.
func (sc *scan) count() {
	for i, level := range &bucketLevels {
		sc.summary.levels[level] += sc.buckets[0][i] + sc.buckets[1][i] + sc.buckets[2][i] + sc.buckets[3][i]
	}
	clear(sc.buckets[:])
}

// head returns a head of the scan's depth. Its slots are sorted only if it is used.
func (sc *scan) head() *tallyHead {
	sc.raiseFloor()
	h := &tallyHead{floor: sc.floor, risen: make([]uint32, len(sc.above)), depth: sc.depth}
	for i, it := range sc.above {
		h.risen[i] = it.slot
	}
	return h
}

func (sc *scan) raiseFloor() {
	sc.floor = max(sc.floor, sc.summary.levels.Leaving(sc.depth, 0).Ceiling())
	sc.above = appendAbove(sc.above[:0], sc.above, sc.floor)
}

// appendAbove appends those of some values that are above a floor, perhaps in their own place. It has no branch on them, since none could be foreseen.
func appendAbove(list, values []slotValue, floor uint64) []slotValue {
	n, level := uint(len(list)), uint(item.LevelOf(floor))
	list = slices.Grow(list, len(values))[:len(list)+len(values)]
	for _, it := range values {
		list[n] = it
		n += (level - uint(it.level())) >> (bits.UintSize - 1)
	}
	return list[:n]
}

// bucketOf rounds a value up to three significant bits as item.LevelOf does, but in a third of the
// instructions and with no branch: it reads them off a float. The factor keeps bucket 0 for the value 0.
func bucketOf(v uint64) uint8 {
	return uint8((math.Float64bits(float64(int64(4*v))) + (1<<50 - 1)) >> 50)
}

// bucketLevels has the level of each bucket's values.
var bucketLevels = func() (table [256]item.Level) {
	for level := range item.Level(item.Levels) {
		table[bucketOf(level.Ceiling())] = level
	}
	return table
}()
