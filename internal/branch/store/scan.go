package store

import (
	"math"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
)

// scan makes the tally anew, by reading every selected slot of a snapshot. The caller holds t.mu.
func (t *tally) scan(p *Snapshot) error {
	known := t.readyGroups(p)
	if known != nil && known.onlyGroups {
		t.take(p, &scan{summary: summary{groups: known.sums}}, t.positionOf(p))
		return nil
	}
	defer p.takeScanTurn()()
	return t.scanBeside(p, known)
}

func (p *Snapshot) takeScanTurn() (release func()) {
	if p.upkeep { // that gives way to the scans that would wait for it
		return func() {}
	}
	p.store.scanTurn.Lock()
	return p.store.scanTurn.Unlock
}

func (t *tally) scanAlone(p *Snapshot) error { return t.scanBeside(p, nil) }

// scanBeside reads no slot of the groups that are known, if any are.
func (t *tally) scanBeside(p *Snapshot, known *knownGroups) error {
	p.store.metrics.scans.Inc()
	r, err := t.openChunks(p)
	if err != nil {
		return err
	}
	defer r.close()

	sc := &scan{depth: p.deepSlots(0, t.listed)}
	room := scratch[slotValue](p.roomFor(p.deepSlots(int(p.slots), t.listed)))
	defer freeScratch(&room)
	sc.above = room[:0]
	if known != nil {
		sc.summary.groups, r.grouping.skips = known.sums, true
	}
	for chunk := range p.chunks() {
		if err := r.read(chunk); err != nil {
			return err
		}
		sc.addGrouped(r)
		sc.add(r)
		if sc.endChunk() {
			// The chunks that are left are taken to have as many items. If they have more, the deep head is shorter than usual, but has what was listed.
			items := int64(sc.summary.levels.Above(0)) * int64(p.chunks()) / int64(chunk+1)
			sc.depth = p.deepSlots(int(min(items, int64(p.slots))), t.listed)
			sc.raiseFloor()
		}
	}
	sc.count()
	t.take(p, sc, t.positionOf(p))
	return nil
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
	tally     *tally
	snapshot  *Snapshot
	baselines *spanReader
	grouping  *grouping
	division  *division
	// Of the last chunk: the selected slots, less some that have no value; their groups, if the tally has any; and their values.
	slots, groups []uint32
	values, fixed disk.Column
}

func (t *tally) openChunks(p *Snapshot) (*chunkReader, error) {
	baselines, err := t.open(p)
	if err != nil {
		return nil, err
	}
	baselines.readAhead()
	r := &chunkReader{tally: t, snapshot: p, baselines: baselines}
	if t.tree != nil {
		r.grouping = t.tree.grouping(t.reach)
	}
	return r, nil
}

func (r *chunkReader) close() {
	r.baselines.close()
	if r.grouping != nil {
		free(&r.grouping.groups)
	}
}

func (r *chunkReader) read(chunk int) (err error) {
	t, p, first := r.tally, r.snapshot, uint32(chunk*rows.ChunkSlots)
	p.paceLong()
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
			p.load(r.slots, t.counter, r.values[:])
		}
	})
	if err == nil && len(r.slots) > 0 && t.readsBaselines() {
		err = r.baselines.read(r.slots, r.fixed[:])
		for i := range r.slots {
			r.values[i] = t.value(r.values[i], r.fixed[i])
		}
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

type slotValue struct {
	slot         uint32
	value, fixed uint64
}

// add takes in the values of one chunk.
func (sc *scan) add(r *chunkReader) {
	sum, floor := uint64(0), sc.floor
	for i, v := range r.values[:len(r.slots)] {
		sc.buckets[i%4][bucketOf(v)]++
		sum += v
		if v > floor {
			sc.above = append(sc.above, slotValue{r.slots[i], v, r.fixed[i]})
		}
	}
	sc.sum = sum
}

// endChunk reports whether the floor is due to be raised. If so, it has counted the buckets.
func (sc *scan) endChunk() (due bool) {
	sc.summary.addToSum(sc.sum)
	sc.sum, due = 0, len(sc.above) > sc.depth+sc.depth/2
	if due {
		sc.count()
	}
	return due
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
	sc.above = keepAbove(sc.above, sc.floor)
}

// keepAbove leaves the values that are above a floor. It has no branch on them, since none could be foreseen.
func keepAbove(values []slotValue, floor uint64) []slotValue {
	n := 0
	for _, it := range values {
		values[n] = it
		n += int((floor - it.value) >> 63)
	}
	return values[:n]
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
