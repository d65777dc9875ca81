package store

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/item"
)

const (
	headsPerTally = 4
	// A scan makes a head of about one item in deepShare, whatever was asked,
	// so that the question's next round, and the next question, need none.
	deepShare = 64
	// A store of at least warmSlots keeps each counter's deep head ready,
	// looking to it at most once in warmEvery. A smaller one scans in a millisecond.
	warmSlots = 1 << 18
	warmEvery = 10 * time.Second
)

// A head lists the slots of a selection whose live values are above a floor.
// Values only rise, so it lists all that are above the floor at any snapshot,
// and an update concerns it only when it lifts a value over the floor.
type head struct {
	floor uint64
	// slots is in id order, and may have some that are not above the floor. It is
	// replaced, never changed, so a reader may keep it.
	// It is nil while the head is being made.
	slots []uint32
	// risen holds the slots that have passed the floor since, in no order.
	risen []uint32
	// room ≥ len(risen), and room ≥ depth: how many items a head from a scan was meant for.
	room, depth int
	// merging is set while some risen slots are in neither list.
	merging bool
}

// raise replaces head i, which has run out of room, by one with a higher floor. Values in a young
// window soon outgrow any floor, and its next question should need no scan. A reader may still be
// using the old head, so that does not change. The caller holds Store.mu for writing.
func (t *tally) raise(r *rows, i int) {
	old := t.heads[i]
	// One that has outgrown its depth, or was made from another, is not worth its memory.
	// With a sparse increase, the values of its slots are not at hand.
	if old.slots == nil || old.merging || len(old.slots) > 2*old.depth || t.before != nil && !t.before.loaded {
		t.heads = slices.Delete(t.heads, i, i+1)
		return
	}
	floor := max(old.floor, t.summary.levels.Leaving(old.room/2, 0).Ceiling())
	t.heads[i] = &head{floor: floor, slots: old.slots, risen: t.keepAbove(r, nil, old.risen, floor), room: old.room, depth: old.depth}
}

// candidates returns in id order the slots whose values may be above threshold
// at the snapshot, and not many more. It returns ok = false if they are too
// many to list. The caller holds t.build, and t is counted.
func (t *tally) candidates(p *Snapshot, threshold uint64) (slots []uint32, ok bool, err error) {
	var levels item.Histogram
	var h *head
	if err := p.write(func() { levels, h = t.summary.levels, t.useHead(threshold) }); err != nil {
		return nil, false, err
	}
	level := item.LevelOf(min(threshold, item.MaxValue))
	if level.Ceiling() > threshold {
		level--
	}
	needed := levels.Above(level)
	if needed > p.store.opts.limits.headSlots {
		return nil, false, nil
	}
	deepest := func(size int) uint64 {
		l := level
		for n := needed; l > 0 && n+int(levels[l]) <= size; l-- {
			n += int(levels[l])
		}
		return l.Ceiling()
	}

	if h == nil {
		depth := min(max(levels.Above(0)/deepShare, 2*needed, leastDepth), p.store.opts.limits.headSlots)
		h = &head{floor: deepest(depth), room: depth, depth: depth}
		slots, err = t.fill(p, h)
	} else {
		slots, err = t.refresh(p, h)
	}
	// The slack is for a threshold that is a little lower next time.
	if err == nil && len(slots) > 2*needed+256 {
		slots, err = t.narrow(p, h, max(h.floor, deepest(needed+needed/3+64)))
	}
	return slots, err == nil, err
}

// useHead returns the shortest head that serves a threshold, if any does, and
// makes it the most recently used.
func (t *tally) useHead(threshold uint64) (best *head) {
	for _, h := range t.heads {
		if h.slots != nil && h.floor <= threshold && (best == nil || h.floor > best.floor) {
			best = h
		}
	}
	if best != nil {
		t.heads = append(without(t.heads, best), best)
	}
	return best
}

// addHead starts a head that has only its risen slots so far. Until it is given
// the rest, no other reader uses it. If there are too many it drops
// the least recently used, but not the deepest, which costs a scan to make.
func (t *tally) addHead(h *head) {
	if t.heads = append(t.heads, h); len(t.heads) <= headsPerTally {
		return
	}
	victim := t.heads[0]
	if !slices.ContainsFunc(t.heads, func(other *head) bool { return other.floor < victim.floor }) {
		victim = t.heads[1]
	}
	t.heads = without(t.heads, victim)
}

// finish gives a head its slots, or drops it if there are none or listing them failed.
func (t *tally) finish(s *Store, h *head, slots []uint32, err error) ([]uint32, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil || slots == nil {
		t.heads = without(t.heads, h)
		return nil, err
	}
	first := h.slots == nil
	h.slots, h.merging, h.room = slots, false, max(len(slots), h.depth)+s.opts.limits.headRoom
	if first {
		s.evict(t.usedAt)
	}
	return slots, nil
}

// fill makes a new head by reading every row of the selection. It lets go of t.build
// meanwhile, so that readers of the other heads do not wait for the scan.
func (t *tally) fill(p *Snapshot, h *head) ([]uint32, error) {
	s := p.store
	var end uint32
	err := p.write(func() {
		t.addHead(h)
		end = s.rows.slots()
	})
	t.build.Unlock()
	if err == nil {
		err = t.increase().load(p)
	}
	s.scanTurn.Lock()
	sc := &scan{tally: t, rows: s.rows, floor: h.floor, summary: new(summary), keys: make([]uint64, 0, h.depth)}
	for first := uint32(0); first < end && err == nil; first += chunkSlots {
		s.pace.read()
		err = p.read(func() { sc.read(first) })
	}
	var slots []uint32
	if err == nil {
		slots, err = p.inIDOrder(sc.keys)
	}
	s.scanTurn.Unlock()
	t.build.Lock()
	s.metrics.scans.Inc()
	return t.finish(s, h, slots, err)
}

// keepAbove appends those of slots that are selected and have a live value above
// floor. The caller holds Store.mu.
func (t *tally) keepAbove(r *rows, kept, slots []uint32, floor uint64) []uint32 {
	var room [readSlots]uint32
	var values [readSlots]uint64
	for chunk := range slices.Chunk(slots, readSlots) {
		members := room[:0]
		for _, slot := range chunk {
			if t.filter == nil || t.filter.has(slot) {
				members = append(members, slot)
			}
		}
		t.live(r, members, values[:])
		for i, slot := range members {
			if values[i] > floor {
				kept = append(kept, slot)
			}
		}
	}
	return kept
}

// refresh merges a head's risen slots into the rest.
func (t *tally) refresh(p *Snapshot, h *head) ([]uint32, error) {
	r := p.store.rows
	var old, risen []uint32
	if err := p.write(func() { old, risen, h.risen, h.merging = h.slots, h.risen, nil, len(h.risen) > 0 }); err != nil || len(risen) == 0 {
		return old, err
	}
	keys := make([]uint64, 0, len(risen))
	err := p.inChunks(risen, func(chunk []uint32) {
		for _, slot := range chunk {
			keys = append(keys, r.sortKey(slot))
		}
	})
	if err == nil {
		risen, err = p.inIDOrder(keys)
	}
	merged := make([]uint32, 0, len(old)+len(risen))
	if err == nil {
		err = p.inChunks(risen, func(chunk []uint32) {
			for _, slot := range chunk {
				i := r.search(old, r.id(slot))
				merged, old = append(merged, old[:i]...), old[i:]
				// A slot that rose while the head was being made may be in it already.
				if len(old) == 0 || old[0] != slot {
					merged = append(merged, slot)
				}
			}
		})
	}
	return t.finish(p.store, h, append(merged, old...), err)
}

// search returns how many of some slots, in id order, have ids before one. Ids
// are uniform, so interpolating takes a third as many cache misses as halving.
func (r *rows) search(slots []uint32, id item.ID) int {
	lo, hi := 0, len(slots)
	first, last := 0.0, float64(math.MaxUint64)
	if hi > 0 {
		first = float64(min(r.id(slots[0]).Hi, id.Hi))
	}
	for lo < hi {
		i := min(lo+int((float64(id.Hi)-first)/(last-first+1)*float64(hi-lo)), hi-1)
		if other := r.id(slots[i]); other.Compare(id) < 0 {
			lo, first = i+1, float64(other.Hi)
		} else {
			hi, last = i, float64(other.Hi)
		}
	}
	return lo
}

// narrow makes a head with a higher floor from one that was just refreshed.
func (t *tally) narrow(p *Snapshot, wide *head, floor uint64) ([]uint32, error) {
	r, inc := p.store.rows, t.increase()
	if err := inc.prepare(p, wide.slots); err != nil {
		return nil, err
	}
	h := &head{floor: floor, room: wide.room}
	current := false
	err := inc.withValues(p, p.write, func() (lacking []uint32) {
		lacking = inc.lacking(wide.risen...)
		if current = lacking == nil && slices.Contains(t.heads, wide); current {
			h.risen = t.keepAbove(r, nil, wide.risen, floor)
			t.addHead(h)
		}
		return lacking
	})
	if !current { // it still serves this snapshot, but has stopped following updates
		return wide.slots, err
	}
	slots := []uint32{}
	err = p.inChunks(wide.slots, func(chunk []uint32) { slots = t.keepAbove(r, slots, chunk, floor) })
	return t.finish(p.store, h, slots, err)
}

// readSlots is how many scattered rows are read under one hold of the lock.
const readSlots = 256

// inChunks passes on some slots a few at a time, with the rows locked for reading.
func (p *Snapshot) inChunks(slots []uint32, f func([]uint32)) error {
	for chunk := range slices.Chunk(slots, readSlots) {
		if len(slots) > longRead {
			p.store.pace.read()
		}
		if err := p.read(func() { f(chunk) }); err != nil {
			return err
		}
	}
	return nil
}

// sortKey packs a slot under the first bits of its id.
func (r *rows) sortKey(slot uint32) uint64 { return r.id(slot).Hi&^slotMask | uint64(slot) }

// inIDOrder returns the slots of some sort keys, in id order. Ids are uniform,
// so dealing them into as many buckets as there are keys nearly sorts them.
func (p *Snapshot) inIDOrder(keys []uint64) ([]uint32, error) {
	shift := 64 - bits.Len(uint(len(keys)))
	starts := make([]uint32, 1<<(64-shift)+1)
	for _, k := range keys {
		starts[k>>shift+1]++
	}
	for i := 1; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	pace := func() {
		if len(keys) > chunkSlots {
			p.store.pace.read()
		}
	}
	sorted := make([]uint64, len(keys))
	for chunk := range slices.Chunk(keys, chunkSlots) {
		pace()
		for _, k := range chunk {
			sorted[starts[k>>shift]] = k
			starts[k>>shift]++
		}
	}
	r := p.store.rows
	before := func(a, b uint64) bool {
		if (a^b)>>slotBits != 0 {
			return a < b
		}
		return r.id(uint32(a&slotMask)).Compare(r.id(uint32(b&slotMask))) < 0
	}
	for first := 0; first < len(sorted); first += chunkSlots {
		pace()
		err := p.read(func() {
			for i := first; i < min(first+chunkSlots, len(sorted)); i++ {
				for j := i; j > 0 && before(sorted[j], sorted[j-1]); j-- {
					sorted[j], sorted[j-1] = sorted[j-1], sorted[j]
				}
			}
		})
		if err != nil {
			return nil, err
		}
	}
	slots := make([]uint32, len(keys))
	for i, k := range sorted {
		slots[i] = uint32(k & slotMask)
	}
	return slots, nil
}

// warm asks about all keys, by each counter that is kept ready or in use, so that no real question is the first.
func (s *Store) warm() {
	p := s.Pin()
	defer p.Close()
	if p.slots >= warmSlots {
		p.warm()
	}
}

// isRankedBy reports whether a counter's largest values among all keys have been looked for.
func (p *Snapshot) isRankedBy(counter int) (ranked bool) {
	_ = p.read(func() {
		t := p.store.tallies.all[p.store.tallies.standing[counter]]
		ranked = t != nil && slices.Contains(p.store.tallies.following[counter], t)
	})
	return ranked
}

func (p *Snapshot) warm() {
	for counter := range p.store.opts.Counters {
		if counter >= item.ReadyCounters && !p.isRankedBy(counter) {
			continue
		}
		// Any failure will be met again by whoever really asks.
		if t, err := p.Select(item.Selection{Counter: counter}); err == nil && t.ready() {
			levels, level := t.Histogram(), item.Level(item.Levels-1)
			for room := levels.Above(0) / deepShare; level > 0 && int(levels[level]) <= room; level-- {
				room -= int(levels[level])
			}
			_, _, _ = t.candidates(level.Ceiling())
			t.Close() // the next counter may need its room
		}
	}
}
