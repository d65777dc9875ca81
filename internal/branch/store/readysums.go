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
	// They are dropped when upkeep has passed them over for readySumsIdle, as it does in a flood.
	readySumsIdle = time.Minute
)

// warmSums scans the ready sums that are missing.
func (s *Store) warmSums() {
	p := s.Pin()
	defer p.Close()
	for counter := range min(s.opts.limits.denseCounters, len(s.opts.Counters)) {
		var t *tally
		key := tallyKey{spanKey: spanKey{counter: counter, sinceSeq: p.keptSince()}, depth: eachDirectory}
		_ = p.write(func() {
			p.upkeep = true
			if tr := s.tallies.ready.held; tr != nil && !tr.full() && tr.whole != nil && tr.whole.ready {
				key.moved = p.useEdition(nil).movedAfter(key.sinceSeq)
				t = s.tallies.hold(p, key, false)
			}
		})
		if t != nil && !t.wasScanned.Load() {
			_, _ = t.summaryAt(p)
		}
	}
}

// outlived reports whether a tally is to be dropped on account of its tree.
func (ts *tallies) outlived(t *tally, now time.Duration) bool {
	if t.depth == eachDirectory && (t.tree != ts.ready.held || now-t.usedAt > readySumsIdle) {
		return true
	}
	return t.tree != nil && t.tree.expired(now)
}

// knownGroups are a tally's groups at a snapshot. If onlyGroups is set, all its other slots are 0.
type knownGroups struct {
	sums       groupSums
	onlyGroups bool
}

// readyGroups adds up the tally's groups from the ready sums. It returns nil if those cannot serve it, for any reason.
// The caller holds t.mu, and has no turn to scan.
func (t *tally) readyGroups(p *Snapshot) *knownGroups {
	queried := t.keys.filter == item.Filter{Half: item.Queried}
	if t.tree == nil || t.reach.matcher != nil || t.depth == eachDirectory || t.sieve != nil && !queried {
		return nil
	}
	var all *tally
	_ = p.write(func() {
		if found := p.store.tallies.all[tallyKey{spanKey: t.spanKey, depth: eachDirectory, tree: t.tree}]; found != nil && found.wasScanned.Load() {
			all, p.held = found, append(p.held, found)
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
