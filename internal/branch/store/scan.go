package store

import (
	"math"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
)

// scan makes the tally anew, by reading every selected slot of a snapshot. The caller holds t.mu.
func (t *tally) scan(p *Snapshot) error {
	s, limits := p.store, &p.store.opts.limits
	if !p.upkeep { // that gives way to the scans that would wait for it
		s.scanTurn.Lock()
		defer s.scanTurn.Unlock()
	}
	s.metrics.scans.Inc()
	r, err := t.openChunks(p)
	if err != nil {
		return err
	}
	defer r.close()

	// No deep head can turn out deeper than this.
	sc := &scan{depth: min(max(int(p.slots)/deepOneIn, 2*t.listed, leastDepth), limits.headSlots)}
	room := scratch[slotValue](min(sc.depth+sc.depth/2+rows.ChunkSlots, int(p.slots)))
	defer freeScratch(&room)
	sc.above = room[:0]
	for chunk := range blocksFor(int(p.slots), rows.ChunkSlots) {
		if err := r.read(chunk); err != nil {
			return err
		}
		slots := sc.addGrouped(r.slots, r.groups, r.values[:])
		sc.add(slots, r.values[:len(slots)])
	}

	t.position, t.summary, t.heads = t.positionOf(p), sc.summary, nil
	// With the values in hand, shorter heads cost little. The first question then need not go through the deep one.
	for sc.depth = t.deepSlots(p); sc.depth >= leastDepth || !t.scanned(); sc.depth /= headRatio {
		t.heads = append(t.heads, sc.head())
	}
	return nil
}

// A chunkReader reads a tally's values at a snapshot, fastest in the order of the chunks.
type chunkReader struct {
	tally     *tally
	snapshot  *Snapshot
	baselines *spanReader
	grouping  *grouping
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
		r.grouping = t.tree.grouping(t.reach.level)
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
		r.slots = set.Append(r.slots[:0], first, end)
		if r.grouping != nil {
			r.groups = r.grouping.appendGroups(r.groups[:0], r.slots)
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
	summary summary
	depth   int // how many of the largest values are wanted
	floor   uint64
	above   []slotValue
}

type slotValue struct {
	slot  uint32
	value uint64
}

// addGrouped adds the slots that are in groups to those, and leaves the others at the start of slots and values.
func (sc *scan) addGrouped(slots, groups []uint32, values []uint64) []uint32 {
	if len(groups) == 0 {
		return slots
	}
	sc.summary.groups.cover(slices.Max(groups))
	left, sums := 0, sc.summary.groups
	for i, group := range groups {
		if group > 0 {
			sums.add(group, values[i])
		} else {
			slots[left], values[left] = slots[i], values[i]
			left++
		}
	}
	return slots[:left]
}

// add takes in the values of one chunk, whose sum fits 64 bits.
func (sc *scan) add(slots []uint32, values []uint64) {
	// Most values are alike, and one counter would make each wait for the one before it.
	var buckets [4][256]uint16
	sum, floor := uint64(0), sc.floor
	for i, v := range values {
		buckets[i%4][bucketOf(v)]++
		sum += v
		if v > floor {
			sc.above = append(sc.above, slotValue{slots[i], v})
		}
	}
	for i, level := range &bucketLevels {
		sc.summary.levels[level] += uint32(buckets[0][i] + buckets[1][i] + buckets[2][i] + buckets[3][i])
	}
	sc.summary.addToSum(sum)
	if len(sc.above) > sc.depth+sc.depth/2 {
		sc.raiseFloor()
	}
}

// head returns a head of the scan's depth. Its slots are sorted only if it is used.
func (sc *scan) head() *head {
	sc.raiseFloor()
	h := &head{floor: sc.floor, risen: make([]uint32, len(sc.above)), depth: sc.depth}
	for i, it := range sc.above {
		h.risen[i] = it.slot
	}
	return h
}

func (sc *scan) raiseFloor() {
	sc.floor = sc.summary.levels.Leaving(sc.depth, 0).Ceiling()
	sc.above = slices.DeleteFunc(sc.above, func(it slotValue) bool { return it.value <= sc.floor })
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
