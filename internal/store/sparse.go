package store

// Sparse increases. A whole increase takes three bytes a slot, so the budget has room for
// about two. But once a window has been scanned, asking about it again needs only its summary,
// its heads, and the increases of the few slots that the question names or lists. So a window
// that must make room keeps its tallies, and fetches single values from the baselines' files.
//
// An update of a slot whose increase is not in memory is deferred: the tallies go on counting
// the slot at its old value until the increase has been fetched. That is done in the
// background, and by each table before it reads, so no update waits for a file.

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// Each sparse increase of an open window reads a block for nearly every update, so
	// they are few, and go sooner than other tallies.
	mostSparse = 12
	sparseIdle = 30 * time.Minute
)

type sparse struct {
	// known has the increases that tables have needed. It loses none until the whole is loaded.
	known map[uint32]uint64
	// deferred has the counter at which the tallies still have a slot. No such slot's increase is in memory.
	deferred map[uint32]uint64
	// All slots from zeroFrom on are 0.
	zeroFrom   uint32
	catchingUp bool // in the background
}

// bytes allows for the maps' spare room and garbage.
func (sp *sparse) bytes() int { return 40 * (len(sp.known) + len(sp.deferred)) }

func (sp *sparse) deferUpdate(slot uint32, from uint64) {
	if sp.deferred == nil {
		sp.deferred = map[uint32]uint64{}
	}
	if _, found := sp.deferred[slot]; !found {
		sp.deferred[slot] = from
	}
}

// resolve lets the tallies follow a slot's deferred updates, if it has any. The caller holds s.mu for writing.
func (s *Store) resolve(inc *increase, slot uint32, base uint64) {
	from, found := inc.deferred[slot]
	if !found {
		return
	}
	delete(inc.deferred, slot)
	for _, t := range s.tallies.following[inc.counter] {
		if t.before == inc && t.counts(slot) {
			t.rise(s.rows, slot, from-base, s.rows.value(slot, inc.counter)-base)
		}
	}
}

// lacking returns those of some slots whose increases are not in memory. The caller holds Store.mu.
func (inc *increase) lacking(slots ...uint32) (lacking []uint32) {
	if inc == nil || inc.loaded {
		return nil
	}
	for _, slot := range slots {
		if _, ok := inc.lookUp(slot); !ok {
			lacking = append(lacking, slot)
		}
	}
	return lacking
}

// withValues calls f under a lock, which is p.read or p.write. As long as f returns slots that are
// lacking, it fetches them and calls f again. That ends, since too many load the whole increase.
func (inc *increase) withValues(p *Snapshot, lock func(func()) error, f func() (lacking []uint32)) error {
	for {
		var lacking []uint32
		var tooMany bool
		err := lock(func() {
			lacking = f()
			tooMany = lacking != nil && len(inc.known)+len(lacking) > p.store.opts.limits.knownSlots
		})
		switch {
		case err != nil || lacking == nil:
			return err
		case tooMany:
			err = inc.load(p)
		default:
			err = inc.fetch(p, lacking, p.store.pace.step, true)
		}
		if err != nil {
			return err
		}
	}
}

// prepare brings the increases of some slots into memory, where they stay while a table is open.
func (inc *increase) prepare(p *Snapshot, slots []uint32) error {
	if inc == nil {
		return nil
	}
	most := p.store.opts.limits.knownSlots
	if len(slots) > most {
		return inc.load(p)
	}
	return inc.withValues(p, p.read, func() []uint32 { return inc.lacking(slots...) })
}

// catchUp resolves the updates that have been deferred so far.
func (inc *increase) catchUp(p *Snapshot, pace func()) error {
	if inc == nil {
		return nil
	}
	var slots []uint32
	if err := p.read(func() { slots = slices.Collect(maps.Keys(inc.deferred)) }); err != nil || len(slots) == 0 {
		return err
	}
	return inc.fetch(p, slots, pace, false)
}

// fetch reads some slots' increases from the baselines, resolves their updates, and may keep them.
func (inc *increase) fetch(p *Snapshot, slots []uint32, pace func(), keep bool) error {
	from, to, err := inc.openEnds(p)
	if err != nil {
		return err
	}
	defer from.close()
	defer to.close()
	slices.Sort(slots)
	var values, bases [readSlots]uint64
	for part := range slices.Chunk(slots, readSlots) {
		if err := cmp.Or(to.pick(part, inc.counter, values[:], pace), from.pick(part, inc.counter, bases[:], pace)); err != nil {
			return err
		}
		err := p.write(func() {
			if inc.known == nil {
				inc.known = map[uint32]uint64{}
			}
			for i, slot := range part {
				if p.store.resolve(inc, slot, values[i]-bases[i]); keep {
					inc.known[slot] = values[i] - bases[i]
				}
			}
			if len(inc.deferred) == 0 {
				inc.deferred = nil // a map does not shrink by itself
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// dropLagging drops the sparse increases of open windows that are idle, or would defer too many
// of so many more updates. One that a table holds stays: its snapshot's undo log is larger,
// and bounded. The caller holds s.mu.
func (s *Store) dropLagging(updates int, now time.Time) {
	for _, following := range s.tallies.following {
		for i := len(following) - 1; i >= 0; i-- { // a drop moves only those after it
			inc := following[i].before
			if inc != nil && !inc.loaded && inc.holders == 0 &&
				(len(inc.deferred)+updates > s.opts.limits.knownSlots || now.Sub(inc.usedAt) > sparseIdle) {
				s.tallies.drop(following[i])
			}
		}
	}
}

// startCatchingUp keeps the deferred updates few, so that a familiar read has little to fetch. The caller holds s.mu.
func (s *Store) startCatchingUp() {
	for _, inc := range s.tallies.increases {
		if inc.catchingUp || len(inc.deferred) < s.opts.limits.deferredSlots {
			continue
		}
		inc.catchingUp = true
		s.workers.Go(func() {
			p := s.Pin()
			defer p.Close()
			_ = inc.catchUp(p, s.pace.background) // whoever really asks will meet the failure again
			_ = s.whileOpen(func() { inc.catchingUp = false })
		})
	}
}
