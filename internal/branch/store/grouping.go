package store

// How a scan finds its slots' groups, and adds their values up.

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
)

// A grouping is groupOf for a scan. It has the answer for each directory, so a slot costs two loads and no branch.
// Its methods need Store.mu.
type grouping struct {
	*tree
	reach  *reach
	groups []uint32 // outside the heap
	last   uint32   // the highest of those
	// skips is set if the groups' sums are known, so that the scan needs only the other slots.
	skips bool
}

func (tr *tree) grouping(r *reach) *grouping {
	return &grouping{tree: tr, reach: r, groups: allocate[uint32](max(tr.limits.groups+2*item.MaxKeyBytes, lowNumbers))[:0]}
}

// extend takes in the directories that are new.
func (g *grouping) extend() {
	for len(g.groups) < len(g.directories) { // each comes after its parent
		d := &g.directories[len(g.groups)] // no copy, since other readers may set its member
		var group uint32
		if g.reach.isGroup(d) {
			group = uint32(len(g.groups))
			g.last = group
		} else if len(g.groups) > 0 {
			group = g.groups[d.parent]
		}
		g.groups = append(g.groups, group)
	}
}

// skip takes a bit for each slot from first on, and clears those that the scan need not read. The grouping may be nil.
func (g *grouping) skip(first uint32, words []uint64) {
	if g != nil && g.skips && g.low != nil {
		g.extend()
		g.keepZeros(first, words, g.groups)
	}
}

// keepZeros takes a bit for each slot from first on, and leaves those whose directories are 0 in a table.
// That must have room for lowNumbers.
func (tr *tree) keepZeros(first uint32, words []uint64, table []uint32) {
	byLow := (*[lowNumbers]uint32)(table[:lowNumbers])
	isZero := func(n uint32) uint64 { return (uint64(n) - 1) >> 63 }
	for i, word := range words {
		var zeros uint64
		at := first + 64*uint32(i)
		if bits.OnesCount64(word) < 24 || len(table) > lowNumbers {
			for ; word != 0; word &= word - 1 {
				bit := bits.TrailingZeros64(word) & 63
				zeros |= isZero(table[tr.directoryOf(at+uint32(bit))]) << bit
			}
		} else {
			low := (*[64]uint16)(tr.low[at:])
			for j := 60; j >= 0; j -= 4 {
				n := (*[4]uint16)(low[j:])
				zeros = zeros<<4 | isZero(byLow[n[0]]) | isZero(byLow[n[1]])<<1 | isZero(byLow[n[2]])<<2 | isZero(byLow[n[3]])<<3
			}
		}
		words[i] &= zeros
	}
}

// appendGroups appends the groups of some slots, unless it skips those that have any.
func (g *grouping) appendGroups(groups, slots []uint32) []uint32 {
	if g.low == nil || g.skips {
		return groups
	}
	g.extend()
	n := len(groups)
	groups = slices.Grow(groups, len(slots))[:n+len(slots)]
	added, low, high, byNumber := groups[n:][:len(slots)], g.low, g.high, g.groups
	if len(byNumber) <= lowNumbers {
		byLow := (*[lowNumbers]uint32)(byNumber[:lowNumbers])
		for i, slot := range slots {
			added[i] = byLow[low[slot]]
		}
		return groups
	}
	for i, slot := range slots {
		added[i] = byNumber[uint32(low[slot])|uint32(high[slot])<<16]
	}
	return groups
}

// scanGroups is scan for a tally with a depth. It reads no slot of the groups that the ready sums give.
func (t *tally) scanGroups(p *Snapshot) error {
	known := t.readyGroups(p)
	if known != nil && known.onlyGroups {
		t.take(p, &scan{summary: summary{groups: known.sums}}, t.positionOf(p))
		return nil
	}
	defer p.takeScanTurn()()
	p.store.metrics.scans.Inc()
	r, err := t.openChunks(p)
	if err != nil {
		return err
	}
	defer r.close()
	all := []*tally{t}
	if known == nil {
		all = append(all, t.lockCompanions(p)...)
	}
	scans := make([]*scan, len(all))
	for i, other := range all {
		var room []slotValue
		scans[i], room = other.newScan(p)
		defer freeScratch(&room)
		if other != t {
			defer other.unlock()
			err = cmp.Or(err, r.addColumn(new(spanColumn), other.counter))
		}
	}
	if known != nil {
		scans[0].summary.groups, r.grouping.skips = known.sums, true
	}
	var alone places
	for chunk := 0; chunk < p.chunks() && err == nil; chunk++ {
		err = r.read(chunk)
		if err != nil {
			break
		}
		if len(r.groups) > 0 {
			for i, sc := range scans {
				sc.addGrouped(r, r.columns[i])
			}
			r.leaveUngrouped(&alone)
		}
		for i, sc := range scans {
			sc.add(r.slots, r.columns[i])
			all[i].endChunk(p, sc, chunk)
		}
	}
	for i := 0; i < len(all) && err == nil; i++ {
		scans[i].count()
		all[i].take(p, scans[i], all[i].positionOf(p))
	}
	return err
}

// lockCompanions returns the idle tallies that a snapshot holds, have had no scan, and differ from this one only in their counter.
// A question's other counters need their groups too, and the rows that one scan fetches have them all.
func (t *tally) lockCompanions(p *Snapshot) (companions []*tally) {
	_ = p.read(func() { // the scan meets any failure
		if dense := p.store.rows.Dense; t.counter < dense && !t.ended() {
			companions = slices.DeleteFunc(slices.Clone(p.held), func(other *tally) bool {
				key := other.tallyKey
				key.counter = t.counter
				return key != t.tallyKey || other.sieve != t.sieve || other.counter >= dense || !other.reach.ready
			})
		}
	})
	return slices.DeleteFunc(companions, func(other *tally) bool {
		if !other.mu.TryLock() { // as for this tally, and for one that is listed twice
			return true
		}
		scanned := other.scanned()
		if scanned {
			other.unlock()
		}
		return scanned
	})
}

// addGrouped adds the values of a chunk's slots that are in groups to those.
func (sc *scan) addGrouped(r *chunkReader, c *spanColumn) {
	if last := r.grouping.last; int(last) > len(sc.summary.groups) {
		if sc.summary.groups == nil && r.tally.keys.prefix == "" {
			sc.summary.groups = make(groupSums, 0, last) // growing would leave copies
		}
		sc.summary.groups.cover(slices.Max(r.groups))
	}
	sums, values := sc.summary.groups, c.values[:len(r.groups)]
	for i, group := range r.groups {
		if group > 0 {
			sums.add(group, values[i])
		}
	}
}

// leaveUngrouped leaves in the reader the slots that are in no group.
func (r *chunkReader) leaveUngrouped(alone *places) {
	n := uint64(0)
	for i, group := range r.groups {
		alone[n%rows.ChunkSlots], n = uint16(i), n+(uint64(group)-1)>>63
	}
	for to, i := range alone[:n] {
		r.slots[to] = r.slots[i]
	}
	r.slots = r.slots[:n]
	for _, c := range r.columns {
		for to, i := range alone[:n] {
			c.values[to], c.fixed[to] = c.values[i], c.fixed[i]
		}
	}
}
