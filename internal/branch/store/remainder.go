package store

// A filter that excludes a few keys would have to scan nearly all the rows. If the same selection without the filter has
// a tally, it is quicker to scan only the slots that the filter drops, and to take those out of a copy.

import (
	"math/bits"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
)

// takeRemainder makes a tally that has no scan from the unfiltered one, if that is quicker. Otherwise, or if
// anything fails, it leaves the tally to be scanned. The caller holds t.mu.
func (t *tally) takeRemainder(p *Snapshot) {
	if t.sieve == nil || t.keys.filter.Half != 0 {
		return
	}
	whole, key := &Table{snapshot: p}, t.tallyKey
	key.keys.filter = item.Filter{}
	_ = p.write(func() { // the scan meets any failure
		if found := p.store.tallies.find(key); found != nil && found.wasScanned.Load() {
			whole.tally, p.held = found, append(p.held, found)
			found.holders++
		} else if key.keys.prefix == "" && t.readySums(&p.store.tallies) != nil && t.tree == p.store.tallies.servingTree(treeKind{}) {
			whole.tally = p.store.tallies.hold(p, key, false) // which those make with little or no scan
		}
	})
	if whole.tally == nil {
		return
	}
	defer whole.Close()
	dropped := t.droppedFrom(p, whole.tally)
	if dropped == nil {
		return
	}
	sum, err := whole.tally.summaryAt(p)
	if err != nil || dropped.scan(p) != nil {
		return
	}
	sc := &scan{summary: sum}
	sc.summary.subtract(&dropped.summary)
	if t.listKept(p, whole.tally, sc) == nil {
		t.take(p, sc, t.positionOf(p))
	}
}

// droppedFrom returns an unscanned tally of the slots that the unfiltered tally has and t lacks. It returns nil unless they are clearly the fewer.
func (t *tally) droppedFrom(p *Snapshot, whole *tally) *tally {
	set := make([]uint64, blocksFor(int(p.slots), 64))
	var all, dropped int
	for first := uint32(0); first < p.slots; first += rows.ChunkSlots {
		p.paceLong()
		words, ours := set[first/64:min(int(first+rows.ChunkSlots)/64, len(set))], rows.AllSlots
		err := p.read(func() {
			whole.filter.keep(first, ours[:len(words)])
			for i := range words {
				words[i] = ours[i] &^ t.sieve.word(first+64*uint32(i))
				all, dropped = all+bits.OnesCount64(ours[i]), dropped+bits.OnesCount64(words[i])
			}
		})
		if err != nil {
			return nil
		}
	}
	if 5*dropped > 2*all {
		return nil
	}
	return &tally{tallyKey: t.tallyKey, span: &span{spanKey: t.spanKey}, sieve: &sieve{sieveKey: t.keys, kept: set}, reach: t.reach}
}

// subtract takes out some of the summary's own items, and their parts of its groups.
func (s *summary) subtract(part *summary) {
	for level, n := range &part.levels {
		s.levels[level] -= n
	}
	var borrow uint64
	s.sumLo, borrow = bits.Sub64(s.sumLo, part.sumLo, 0)
	s.sumHi -= part.sumHi + borrow
	s.groups = slices.Clone(s.groups)
	for i, sum := range part.groups[:min(len(part.groups), len(s.groups))] {
		s.groups[i] -= sum
	}
}

// listKept gives a scan the floor of the unfiltered tally's deep head, and those of its values that t keeps.
func (t *tally) listKept(p *Snapshot, whole *tally, sc *scan) error {
	var slots []uint32
	whole.mu.Lock()
	err := whole.advance(p)
	if err == nil {
		deep := whole.heads[0]
		slots, sc.floor = slices.Concat(deep.slots, deep.risen), deep.floor
	}
	whole.unlock()
	if err != nil {
		return err
	}
	kept, counters := slots[:0], make([]uint64, len(slots))
	err = p.inChunks(slots, func(chunk []uint32) {
		before := len(kept)
		for _, slot := range chunk {
			if slot < p.slots && t.sieve.has(slot) {
				kept = append(kept, slot)
			}
		}
		p.load(kept[before:], t.counter, counters[before:])
	})
	var fixed []uint64
	if err == nil && t.readsBaselines() {
		fixed, err = t.span.fetch(p, kept, p.paceLong)
	}
	if err != nil {
		return err
	}
	sc.above = make([]slotValue, 0, len(kept))
	for i, slot := range kept {
		var amount uint64
		if fixed != nil {
			amount = fixed[i]
		}
		if value := t.value(counters[i], amount); value > sc.floor {
			sc.list(slot, value, amount)
		}
	}
	return nil
}
