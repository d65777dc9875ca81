package store

import (
	"math"
	"slices"

	"github.com/fernway/treetop/internal/item"
)

// scan makes the tally anew, by reading every selected slot of a snapshot. The caller holds t.mu.
func (t *tally) scan(p *Snapshot) error {
	s, limits := p.store, &p.store.opts.limits
	s.scanTurn.Lock()
	defer s.scanTurn.Unlock()
	s.metrics.scans.Inc()
	baselines, err := t.open(p)
	if err != nil {
		return err
	}
	defer baselines.close()
	baselines.readAhead()

	// No deep head can turn out deeper than this.
	sc := &scan{depth: min(max(int(p.slots)/deepOneIn, 2*t.listed, leastDepth), limits.headSlots)}
	sc.above = make([]slotValue, 0, min(sc.depth+sc.depth/2+chunkSlots, int(p.slots)))
	slots, values, fixed := make([]uint32, 0, chunkSlots), new(column), new(column)
	var groups []uint32
	var grouping *grouping
	if t.tree != nil {
		grouping = t.tree.grouping(t.reach.level)
		defer free(&grouping.groups)
	}
	for first := uint32(0); first < p.slots; first += chunkSlots {
		s.pace.read()
		err := p.read(func() {
			slots = t.members(s.rows, slots[:0], first, min(first+chunkSlots, p.slots))
			if grouping != nil {
				groups = grouping.appendGroups(groups[:0], slots)
			}
			if !t.ended() {
				p.load(slots, t.counter, values[:])
			}
		})
		if err == nil && len(slots) > 0 && t.readsBaselines() {
			err = baselines.read(slots, fixed[:])
			for i := range slots {
				values[i] = t.value(values[i], fixed[i])
			}
		}
		if err != nil {
			return err
		}
		slots = sc.addGrouped(slots, groups, values[:])
		sc.add(slots, values[:len(slots)])
	}

	t.position, t.summary, t.heads = t.positionOf(p), sc.summary, nil
	// With the values in hand, shorter heads cost little. The first question then need not go through the deep one.
	for sc.depth = t.deepSlots(limits); sc.depth >= leastDepth || !t.scanned(); sc.depth /= headRatio {
		t.heads = append(t.heads, sc.head())
	}
	return nil
}

// members returns the selected slots from first to end, less any that surely have no value. It reuses
// an empty list. The caller holds Store.mu.
func (t *tally) members(r *rows, slots []uint32, first, end uint32) []uint32 {
	if t.counter >= r.dense { // counters only rise, so one that is 0 now always was
		return slices.DeleteFunc(r.appendPresent(slots, t.counter, first, end), func(slot uint32) bool { return !t.filter.has(slot) || !t.sieve.has(slot) })
	}
	if t.sieve != nil {
		return t.sieve.appendKept(slots, first, end)
	}
	return t.filter.members(slots, first, end)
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
