package tail

// An item whose two parts add up to more than a + b has more than a in memory, or more than b in the tail.
// So the items above a threshold are found by splitting it, listing each side above its share, and looking up
// the other part of each. The split is the one that lists fewest. Mostly the tail's largest value is far below
// the threshold, so that it lists nothing, and memory lists few more than are wanted.

import (
	"iter"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
)

// Hot is what memory has of a selection. Items whose value is 0 do not exist, and sequences are in id order.
type Hot interface {
	Histogram() *item.Histogram
	Above(threshold uint64) iter.Seq2[item.ID, uint64]
	Under(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64]
}

// A Join adds up the two parts of a selection. A method that fails calls Fail, and returns too little.
type Join struct {
	Hot  Hot
	Cold *Selection
	Fail func(error)
}

// joinItems is how many items are looked up on the other side at once.
const joinItems = 1 << 14

func (j Join) ok(err error) bool {
	if err != nil {
		j.Fail(err)
	}
	return err == nil
}

// split returns the tail's share of a threshold, and at least how many items the two sides will list.
func (j Join) split(v view, threshold uint64) (share uint64, listed int) {
	hot := j.Hot.Histogram()
	listed = math.MaxInt
	for level := item.Level(0); ; level++ {
		b := min(level.Ceiling(), threshold, v.largest)
		n := 0
		if b < v.largest {
			n = countAbove(&v.levels, b)
		}
		if v.loose && n > j.Cold.mostTested() { // every key would have to be read
			n = math.MaxInt32
		}
		n += countAbove(hot, threshold-b)
		if n < listed {
			share, listed = b, n
		}
		if b < level.Ceiling() || b == item.MaxValue {
			return share, listed
		}
	}
}

// A pair has an item's two parts. One that is 0 may not be known yet.
type pair struct {
	id        item.ID
	hot, cold uint64
}

// pairs yields the items of two sequences in id order.
func pairs(hot iter.Seq2[item.ID, uint64], cold iter.Seq[Item]) iter.Seq[pair] {
	return func(yield func(pair) bool) {
		next, stop := iter.Pull(cold)
		defer stop()
		it, more := next()
		for id, value := range hot {
			p := pair{id: id, hot: value}
			for ; more && it.ID.Compare(id) <= 0; it, more = next() {
				if it.ID == id {
					p.cold = it.Value
				} else if !yield(pair{id: it.ID, cold: it.Value}) {
					return
				}
			}
			if !yield(p) {
				return
			}
		}
		for more && yield(pair{id: it.ID, cold: it.Value}) {
			it, more = next()
		}
	}
}

func (j Join) sum(p pair) (uint64, bool) {
	if p.hot+p.cold > item.MaxValue {
		return 0, j.ok(ErrGroupOverflow)
	}
	return p.hot + p.cold, true
}

// Above yields in id order the items whose value is above a threshold.
func (j Join) Above(threshold uint64) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		v, err := j.Cold.view()
		if j.ok(err) {
			b, _ := j.split(v, threshold)
			j.above(threshold, b, j.Cold.above(b, j.Fail), j.addCold)(yield)
		}
	}
}

// above is Above, given the other side's share b, its items above that, and a way to look up the rest.
func (j Join) above(threshold, b uint64, cold iter.Seq[Item], addCold func([]pair) error) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		a := threshold - b
		var batch []pair
		flush := func() bool {
			// A side that lists all it has needs no look-up.
			if a > 0 {
				lookUp(j.Hot, batch, func(p *pair) *uint64 { return &p.hot })
			}
			if b > 0 && !j.ok(addCold(batch)) {
				return false
			}
			for _, p := range batch {
				if value, ok := j.sum(p); !ok || value > threshold && !yield(p.id, value) {
					return false
				}
			}
			batch = batch[:0]
			return true
		}
		for p := range pairs(j.Hot.Above(a), cold) {
			batch = append(batch, p)
			if len(batch) == joinItems && !flush() {
				return
			}
		}
		flush()
	}
}

// lookUp fills in one side's part of the pairs that lack it.
func lookUp(side Hot, batch []pair, part func(*pair) *uint64) {
	var fps []item.Fingerprint
	for i, p := range batch {
		if *part(&batch[i]) == 0 {
			fps = append(fps, p.id.Fingerprint(item.FingerprintBits))
		}
	}
	if len(fps) == 0 {
		return
	}
	for id, value := range side.Under(slices.Compact(fps), item.FingerprintBits) {
		if i, found := slices.BinarySearchFunc(batch, id, func(p pair, id item.ID) int { return p.id.Compare(id) }); found {
			*part(&batch[i]) = value
		}
	}
}

func (j Join) addCold(batch []pair) error {
	ids := make([]item.ID, 0, len(batch))
	for _, p := range batch {
		if p.cold == 0 {
			ids = append(ids, p.id)
		}
	}
	found, err := j.Cold.named(ids)
	for i := 0; i < len(batch) && len(found) > 0; i++ {
		if batch[i].id == found[0].ID {
			batch[i].cold, found = found[0].Value, found[1:]
		}
	}
	return err
}

// Under yields in id order the items that have one of some rising fingerprints of so many bits.
func (j Join) Under(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	cold := func(yield func(Item) bool) {
		// A short fingerprint is read in steps, since it may have millions of records.
		width := ^uint64(0) >> bits
		var step uint64
		for r := range idSteps(j.Cold.tail.Keys(0), joinItems) {
			step = r.last
			break
		}
		var ranges []idRange
		var covered uint64
		flush := func() bool {
			items, err := j.Cold.itemsWithin(ranges)
			ranges, covered = ranges[:0], 0
			return j.ok(err) && !slices.ContainsFunc(items, func(it Item) bool { return !yield(it) })
		}
		for _, fp := range fps {
			start := uint64(fp) << (64 - bits)
			for r := (idRange{start, start + min(width, step)}); ; r = (idRange{r.last + 1, r.last + 1 + step}) {
				ranges, covered = append(ranges, r), covered+r.last-r.first
				if (covered >= step/2 || len(ranges) == joinItems) && !flush() {
					return
				}
				if r.last == start+width {
					break
				}
			}
		}
		if len(ranges) > 0 {
			flush()
		}
	}
	return j.sums(pairs(j.Hot.Under(fps, bits), cold))
}

func (j Join) sums(all iter.Seq[pair]) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		for p := range all {
			if value, ok := j.sum(p); !ok || !yield(p.id, value) {
				return
			}
		}
	}
}

// Histogram returns a guide to the items' levels. Only a pass over the ids could tell which keys are on both sides,
// so above each level it counts as many as the side that has more. That is too few, by a small factor.
// A filter's count may rest on a sample.
//
// Its two highest items bound the two largest. They are exact unless a great many items lie near them.
func (j Join) Histogram() *item.Histogram {
	h := new(item.Histogram)
	v, err := j.Cold.view()
	if !j.ok(err) {
		return h
	}
	raise(h, j.Hot.Histogram())
	bound := item.LevelOf(min(h.Leaving(0, 0).Ceiling()+v.largest, item.MaxValue))
	var cold item.Histogram
	var all, kept uint32
	for level := item.Levels - 1; level > 0; level-- {
		all += v.levels[level]
		cold[level] = uint32(float64(all)*v.kept.keys) - kept
		kept += cold[level]
	}
	raise(h, &cold)
	_, listed := j.split(v, h.Leaving(1, 0).Ceiling())
	raiseTop(h, bound, listed <= j.Cold.tail.config.Head, j.Above)
	return h
}

// raise gives a histogram at least as many items above each level as another has.
func raise(h, other *item.Histogram) {
	var mine, theirs, both uint32
	for level := item.Levels - 1; level > 0; level-- {
		mine, theirs = mine+h[level], theirs+other[level]
		h[level], both = max(mine, theirs)-both, max(mine, theirs)
	}
}
