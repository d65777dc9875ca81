package store

// The ready sums. For all time and each dense counter, upkeep keeps a tally in which every directory of the ready
// tree (readytree.go) is a group, of the keys that are in no deeper one. The groups of any depth and prefix are sums
// of those. So the first scan of such a selection reads only the keys that have too few slashes, and often there are none.

import (
	"time"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
)

const (
	// eachDirectory is the depth of those tallies. No question has it.
	eachDirectory = 1 << 10
	// Between two rounds of upkeep, a change for every slotsPerChange slots is a flood, if that is over leastFlood.
	// Following it costs about as much as a scan, so the sums are dropped until it ends.
	slotsPerChange, leastFlood = 4, 20_000
)

// warmSums scans the ready sums that are missing.
func (s *Store) warmSums() {
	if s.wasFlooded(warmEvery) && (!s.rest(loadingLook) || s.wasFlooded(loadingLook)) {
		return
	}
	p := s.Pin()
	defer p.Close()
	var all []*tally
	key := tallyKey{spanKey: spanKey{sinceSeq: p.keptSince()}, depth: eachDirectory}
	_ = p.write(func() {
		p.upkeep = true
		if tr := s.tallies.ready.held; tr != nil && !tr.full() && tr.whole != nil && tr.whole.ready {
			key.moved = p.useEdition(nil).movedAfter(key.sinceSeq)
			for key.counter = range s.rows.Dense {
				all = append(all, s.tallies.hold(p, key, false))
			}
		}
	})
	for _, t := range all {
		if !t.wasScanned.Load() {
			_, _ = t.summaryAt(p)
		}
	}
}

// floodedFor reports whether the changes since the last call of wasFlooded are a flood, if that was so long ago.
// It also returns how many there have ever been. The caller holds s.mu.
func (s *Store) floodedFor(d time.Duration) (flooded bool, changes uint64) {
	for counter := range s.rows.Dense {
		changes += s.changes[counter].end
	}
	most := max(s.rows.Slots()/slotsPerChange, leastFlood) / uint32(warmEvery/d)
	return changes-s.tallies.ready.changes > uint64(most), changes
}

func (s *Store) wasFlooded(d time.Duration) (flooded bool) {
	_ = s.whileOpen(func() { flooded, s.tallies.ready.changes = s.floodedFor(d) })
	return flooded
}

// spareFlood drops the ready sums in a flood. The caller holds s.mu.
func (s *Store) spareFlood() {
	if flooded, _ := s.floodedFor(warmEvery); flooded {
		s.tallies.dropSums(nil)
	}
}

// dropSums drops the ready sums that nobody holds, but for those of one tree.
func (ts *tallies) dropSums(but *tree) {
	for t := range ts.all {
		if t.depth == eachDirectory && t.tree != but && t.holders == 0 {
			ts.drop(t)
		}
	}
}

// outlived reports whether a tally is to be dropped on account of its tree.
func (ts *tallies) outlived(t *tally, now time.Duration) bool {
	return t.tree != nil && t.tree.expired(now) || t.depth == eachDirectory && t.tree != ts.ready.held
}

// knownGroups are a tally's groups at a snapshot. If onlyGroups is set, all its other slots are 0.
type knownGroups struct {
	sums       groupSums
	onlyGroups bool
}

// readySums returns the tally of those that have this one's counter, window and level, or nil. The caller holds Store.mu.
func (t *tally) readySums(ts *tallies) *tally {
	if t.tree == nil || t.reach.matcher != nil || t.depth == eachDirectory {
		return nil
	}
	if found := ts.find(tallyKey{spanKey: t.spanKey, depth: eachDirectory, tree: t.tree}); found != nil && found.wasScanned.Load() {
		return found
	}
	return nil
}

// readyGroups adds up the tally's groups from the ready sums. It returns nil if those cannot serve it, for any reason.
// The caller has no turn to scan.
func (t *tally) readyGroups(p *Snapshot) *knownGroups {
	queried := t.keys.filter == item.Filter{Half: item.Queried}
	if t.sieve != nil && !queried {
		return nil
	}
	var all *tally
	_ = p.write(func() {
		all = t.readySums(&p.store.tallies)
		if all != nil {
			p.held = append(p.held, all)
			all.holders++
		}
	})
	if all == nil {
		return nil
	}
	defer func() { _ = p.write((&Table{snapshot: p, tally: all}).release) }()
	each, err := all.summaryAt(p)
	if err != nil {
		return nil
	}
	g := t.tree.grouping(t.reach)
	defer free(&g.groups)
	known, whole := &knownGroups{onlyGroups: queried || each.levels.Above(0) == 0}, true
	for first := 0; first < len(each.groups) && err == nil; first += rows.ChunkSlots {
		p.paceShort()
		err = p.read(func() {
			g.extend()
			for i, sum := range each.groups[first:min(first+rows.ChunkSlots, len(each.groups))] {
				number := uint32(1 + first + i)
				group := g.groups[number]
				if sum == 0 || queried && !g.directories[number].queried {
					continue
				} else if group == 0 {
					known.onlyGroups = false
					continue
				}
				if t.keys.prefix != "" { // which all the keys of a group have, or none
					slot, found := g.memberOf(p.store.rows, number)
					whole = whole && found
					if !found || !t.filter.has(slot) || !t.sieve.has(slot) {
						continue
					}
				}
				known.sums.cover(group)
				known.sums.add(group, sum)
			}
		})
	}
	if err != nil || !whole {
		return nil
	}
	return known
}
