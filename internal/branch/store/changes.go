package store

// The latest changes of each counter are logged, for tallies to catch up with. Hundreds of tallies go through the
// same changes, and most keep few of them. So the log has each slot's code (filter.go), and a tally with a prefix
// picks its changes from 64 bytes at a time. Only the changes that some tally keeps are looked up in the baselines.

import (
	"math"
	"math/bits"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/rows"
)

const pageChanges = 64

// A changePage has some updates of one counter. Its codes are read only under Store.mu, since they can be replaced.
type changePage struct {
	codes  [pageChanges]uint8
	slots  [pageChanges]uint32
	values [pageChanges]struct{ from, to uint64 }
}

// A changeLog holds the latest changes of one counter. A position in it is a number of changes since the store was opened.
type changeLog struct {
	// pages has the changes from first, which is a multiple of pageChanges, to end.
	// None is ever overwritten, so a reader may keep them after it lets go of Store.mu.
	pages      []*changePage
	first, end uint64
	most       int // about how many are kept
}

// limitChanges spares a flood the logs that no tally reads. The caller holds s.mu.
func (s *Store) limitChanges() {
	most, flood := s.opts.limits.changes, s.hurried()
	for c := range s.changes {
		s.changes[c].most = most
		if flood && !s.tallies.count(c) {
			s.changes[c].most = 0
		}
	}
}

func (l *changeLog) add(slot uint32, code uint8, from, to uint64) {
	if l.end%pageChanges == 0 {
		l.dropBefore(l.end - min(l.end, uint64(l.most)))
		l.pages = append(l.pages, new(changePage))
	}
	page, i := l.pages[len(l.pages)-1], l.end%pageChanges
	page.codes[i], page.slots[i], page.values[i].from, page.values[i].to = code, slot, from, to
	l.end++
}

// dropBefore drops the pages that end at or before a position.
func (l *changeLog) dropBefore(position uint64) {
	for l.first+pageChanges <= position {
		l.pages[0] = nil
		l.pages, l.first = l.pages[1:], l.first+pageChanges
	}
}

// spanChanges is the part of a log from the position first to end, with what some tallies of one span need of it.
type spanChanges struct {
	first, end uint64
	pages      []*changePage
	// kept has for each tally a word for each page, with a bit for each change that it keeps.
	kept map[*tally][]uint64
	// The changes that are of some tally's items have a bit in looked, and their slots' fixed amounts in fixed. It is nil without baselines.
	looked, fixed []uint64
}

// changes returns as many of the changes between two positions as the log still has.
func (sp *span) changes(p *Snapshot, from, to uint64) (c *spanChanges, err error) {
	c = &spanChanges{end: to, kept: map[*tally][]uint64{}}
	err = p.read(func() {
		log := &p.store.changes[sp.counter]
		c.first = min(max(from, log.first), to)
		if c.first < to {
			c.pages = slices.Clone(log.pages[(c.first-log.first)/pageChanges : (to-1-log.first)/pageChanges+1])
		}
	})
	if sp.readsBaselines() {
		c.looked = make([]uint64, len(c.pages))
	}
	return c, err
}

// eachPage calls f with the rows locked for reading.
func (c *spanChanges) eachPage(p *Snapshot, f func(n int, page *changePage)) (err error) {
	const atOnce = rows.ChunkSlots / pageChanges
	for first := 0; first < len(c.pages) && err == nil; first += atOnce {
		p.paceShort()
		err = p.read(func() {
			for n := first; n < min(first+atOnce, len(c.pages)); n++ {
				f(n, c.pages[n])
			}
		})
	}
	return err
}

// choose finds the changes that a tally keeps, from a position on.
func (c *spanChanges) choose(p *Snapshot, t *tally, position uint64) error {
	kept, start := make([]uint64, len(c.pages)), c.first-c.first%pageChanges
	c.kept[t] = kept
	return c.eachPage(p, func(n int, page *changePage) {
		at := start + uint64(n)*pageChanges
		before := func(position uint64) uint64 { return ^(math.MaxUint64 << (max(position, at) - at)) }
		kept[n] = t.kept(page, at, p.store.changes[t.counter].first, before(c.end)&^before(position))
		if c.looked == nil {
			return
		}
		if t.tree == nil {
			c.looked[n] |= kept[n]
		}
		for word := kept[n] &^ c.looked[n]; word != 0; word &= word - 1 {
			if t.groupOf(page.slots[bits.TrailingZeros64(word)]) == 0 { // a group needs only the increase
				c.looked[n] |= word & -word
			}
		}
	})
}

// kept returns those of some changes that the tally keeps. Their page starts at a position, and the log now starts
// at first. A page that it has dropped may have codes that have since passed to other prefixes. The caller holds Store.mu.
func (t *tally) kept(page *changePage, position, first, some uint64) uint64 {
	switch f := t.filter; {
	case some == 0:
	case f != nil && position >= max(f.loggedFrom[t.counter], first):
		return some & f.among(&page.codes)
	case f != nil:
		var codes [pageChanges]uint8
		for i, slot := range &page.slots {
			codes[i] = f.codes[slot]
		}
		return some & f.among(&codes)
	case t.sieve != nil:
		var word uint64
		for ; some != 0; some &= some - 1 { // without a branch on each, many words are fetched at once
			i := bits.TrailingZeros64(some)
			word |= t.sieve.kept[page.slots[i]/64] >> (page.slots[i] % 64) & 1 << i
		}
		return word
	}
	return some
}

// lookUp reads the fixed amounts of the chosen changes, in at most one pass over the baselines.
func (c *spanChanges) lookUp(p *Snapshot, sp *span) (err error) {
	count := 0
	for _, word := range c.looked {
		count += bits.OnesCount64(word)
	}
	slots := make([]uint32, 0, count)
	for n, word := range c.looked {
		for ; word != 0; word &= word - 1 {
			slots = append(slots, c.pages[n].slots[bits.TrailingZeros64(word)])
		}
	}
	c.fixed, err = sp.fetch(p, slots, p.paceShort)
	return err
}

// each calls do for each change that a tally keeps, with the values in the window before and after it.
// For a slot in a group, only their difference is right.
func (c *spanChanges) each(p *Snapshot, t *tally, do func(slot uint32, from, to uint64)) error {
	kept, amounts := c.kept[t], c.fixed
	return c.eachPage(p, func(n int, page *changePage) {
		var looked uint64
		if c.looked != nil {
			looked = c.looked[n]
		}
		t.tree.prefetchKept(page, kept[n])
		for word := kept[n]; word != 0; word &= word - 1 {
			var fixed uint64
			if bit := word & -word; looked&bit != 0 {
				fixed = amounts[bits.OnesCount64(looked&(bit-1))]
			}
			i := bits.TrailingZeros64(word)
			do(page.slots[i], page.values[i].from-fixed, page.values[i].to-fixed)
		}
		amounts = amounts[bits.OnesCount64(looked):]
	})
}
