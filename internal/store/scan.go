package store

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/fernway/treetop/internal/item"
)

// A scan reads the live values of a selection a chunk at a time. It adds them up, and
// collects the sort keys of those above a floor. The selection's increase must be loaded.
type scan struct {
	*tally
	rows    *rows
	floor   uint64
	summary *summary
	keys    []uint64

	// Of the chunk in hand. chunkSlots × MaxValue < 2^64.
	buckets      [256]uint32
	sum          uint64
	members      [chunkSlots / 64]uint64
	slots        [chunkSlots]uint32
	values, less column
}

// read takes in the chunk that starts at a slot. The caller holds Store.mu.
func (sc *scan) read(first uint32) {
	r := sc.rows
	end := max(min(first+chunkSlots, r.slots()), first)
	defer sc.flush()
	// Picking a slot out of an increase costs about as much as unpacking eight.
	if sc.filter != nil && sc.filter.members(first, end, sc.members[:]) < chunkSlots/8 {
		sc.pick(first, end)
		return
	}
	words, width := r.words[int(first)*(2+r.counters)+2+sc.counter:], 2+r.counters
	if sc.ended != nil {
		sc.ended.whole.chunk(first, &sc.values)
		words, width = sc.values[:], 1
	} else if sc.before != nil {
		sc.before.whole.chunk(first, &sc.less)
	}
	for i := uint32(0); i < end-first; i += 64 {
		members := uint64(math.MaxUint64) >> (64 - min(64, end-first-i))
		if sc.filter != nil {
			members = sc.members[i/64]
		}
		above := sc.add(words[int(i)*width:], width, (*[64]uint64)(sc.less[i:]), members)
		for ; above != 0; above &= above - 1 {
			sc.keys = append(sc.keys, r.sortKey(first+i+uint32(bits.TrailingZeros64(above))))
		}
	}
}

// add counts words[i×width] − less[i] for each i in a set, and returns the set of those above
// the floor. It is one short loop, so that the arithmetic is done while the next rows are fetched.
func (sc *scan) add(words []uint64, width int, less *[64]uint64, members uint64) (above uint64) {
	sum, floor := sc.sum, sc.floor
	for ; members != 0; members &= members - 1 {
		i := bits.TrailingZeros64(members) & 63
		v := words[i*width]&item.MaxValue - less[i]
		sc.buckets[bucketOf(v)]++
		if sum += v; v > floor {
			above |= members & -members
		}
	}
	sc.sum = sum
	return above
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

// flush moves a chunk's counts to the summary.
func (sc *scan) flush() {
	for bucket, n := range sc.buckets {
		sc.summary.levels[bucketLevels[bucket]] += n
	}
	sc.summary.addToSum(sc.sum)
	sc.buckets, sc.sum = [256]uint32{}, 0
}

// pick reads only the slots that pass the filter.
func (sc *scan) pick(first, end uint32) {
	slots := sc.slots[:0]
	for i := uint32(0); i < end-first; i += 64 {
		for members := sc.members[i/64]; members != 0; members &= members - 1 {
			slots = append(slots, first+i+uint32(bits.TrailingZeros64(members)))
		}
	}
	for chunk := range slices.Chunk(slots, readSlots) {
		sc.live(sc.rows, chunk, sc.values[:])
		for i, v := range sc.values[:len(chunk)] {
			sc.buckets[bucketOf(v)]++
			if sc.sum += v; v > sc.floor {
				sc.keys = append(sc.keys, sc.rows.sortKey(chunk[i]))
			}
		}
	}
}

// count makes the summary cover every slot, and makes a deep head in the same scan.
// Updates go on meanwhile: follow takes those behind the scan, and the scan meets the
// others. The caller holds t.build, which with the read lock makes it the only one to
// touch the summary.
func (t *tally) count(p *Snapshot) error {
	s := p.store
	if t.counted == allSlots {
		return nil
	}
	if err := t.increase().load(p); err != nil {
		return err
	}
	s.scanTurn.Lock()
	defer s.scanTurn.Unlock()
	h, err := t.planHead(p)
	if err != nil {
		return err
	}
	err = p.write(func() {
		t.counted, t.summary = 0, summary{} // an earlier count may have failed halfway
		t.addHead(h)
		if following := &s.tallies.following[t.counter]; t.ended == nil && !slices.Contains(*following, t) {
			*following = append(*following, t)
		}
	})
	sc := &scan{tally: t, rows: s.rows, floor: h.floor, summary: &t.summary, keys: make([]uint64, 0, h.depth*5/4)}
	for err == nil && t.counted != allSlots {
		s.pace.read()
		err = p.read(func() {
			sc.read(t.counted)
			if t.counted += chunkSlots; t.counted >= s.rows.slots() {
				t.counted = allSlots
			}
		})
		if len(sc.keys) > s.opts.limits.headSlots { // the sample misled, so there will be no head
			sc.floor, sc.keys = item.MaxValue, nil
		}
	}
	var slots []uint32
	if err == nil && sc.floor == h.floor {
		slots, err = p.inIDOrder(sc.keys)
	}
	s.metrics.scans.Inc()
	_, err = t.finish(s, h, slots, err)
	return err
}

const (
	// sampleSlots are enough for some two hundred of them to be in a deep head.
	sampleSlots = 1 << 14
	// leastDepth is how many items the deep head of a small selection has.
	leastDepth = 256
)

// planHead chooses from a sample the floor that about one selected slot in deepShare
// is above. A poor choice costs a second scan.
func (t *tally) planHead(p *Snapshot) (*head, error) {
	step := p.slots/sampleSlots + 1
	sample := make([]uint32, p.slots/step)
	for i := range sample {
		sample[i] = uint32(i)*step + rand.Uint32N(step) // keys may have arrived in a pattern
	}
	var levels item.Histogram
	var values [readSlots]uint64
	err := p.inChunks(sample, func(chunk []uint32) {
		if t.filter != nil {
			chunk = slices.DeleteFunc(chunk, func(slot uint32) bool { return !t.filter.has(slot) })
		}
		t.live(p.store.rows, chunk, values[:])
		for _, v := range values[:len(chunk)] {
			levels[item.LevelOf(v)]++
		}
	})
	selected := int(step) * (int(levels[0]) + levels.Above(0))
	depth := min(max(selected/deepShare, leastDepth), p.store.opts.limits.headSlots/2)
	return &head{floor: levels.Leaving(depth/int(step), 0).Ceiling(), room: 2 * depth, depth: depth}, err
}
