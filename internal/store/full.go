package store

// A store is full once it holds KeyLimit keys. The batch that reaches the limit is taken whole.
//
// A full store goes on counting the keys that it has. It refuses a batch with any other key, unless the
// producer has allowed it to overflow. Then the updates of those keys are added to item.OtherKey, so the
// sum over all keys stays true. A single key may now have too little, so the batch is recorded as one that left
// its counters out (counters.go), and Unnamed says by how much.

import (
	"fmt"

	"github.com/fernway/treetop/internal/item"
)

// Every keyBytes of key files count as one key, so that the key limit bounds the disk as well as memory. A key
// takes about its own length there, so the longest count eightfold.
const keyBytes = 256

// AllowOverflow lets a full store count the batch's new keys as item.OtherKey, instead of refusing it.
func (b *Batch) AllowOverflow() { b.mayOverflow = true }

// LacksKeys says that the producer took some keys out of the batch, because their counters were full.
func (b *Batch) LacksKeys() { b.lacksKeys = true }

// Unnamed bounds the traffic in a selection's window that is not counted by name. That is what item.OtherKey has gained
// there, unless no batch of the window can have overflowed: any producer may use that text as a key of its own.
// Nothing bounds it if the batches may not be the lines that the logs had in the window (gaps.go).
func (p *Snapshot) Unnamed(sel item.Selection) (u item.Unnamed, _ error) {
	l := p.manifest
	since, until, _, err := p.window(sel)
	if err != nil {
		return u, err
	}
	fault := p.logFault(sel, since, until)
	for counter := range p.store.opts.Counters {
		if fault != 0 {
			u[counter] = fault
		} else if l.LackedKeys.Overlaps(since, until) {
			u[counter] = item.Unbounded
		} else if l.OverflowAllowed && l.Counted[counter].LeftOut.Overlaps(since, until) {
			t, err := p.table(item.Selection{Counter: counter, Since: sel.Since, Until: sel.Until})
			if err != nil {
				return u, err
			}
			u[counter], err = item.LevelOf(t.Value(p.store.otherID)), t.Err()
			t.Close()
			if err != nil {
				return u, err
			}
		}
	}
	return u, nil
}

// used is what counts against the limit. The caller may read the rows.
func (s *Store) used() int { return max(s.rows.keys, int(s.keyFileBytes.Load()/keyBytes)) }

// weighKeyFiles notes the size of the key files, for used. Call it whenever they change.
func (s *Store) weighKeyFiles() {
	var sum int64
	for _, k := range s.keyFiles {
		sum += k.size
	}
	s.keyFileBytes.Store(sum)
}

func (g *group) full() bool { return g.usedBefore+g.bound.keys >= g.opts.KeyLimit }

// checkRoom decides whether a batch overflows, and refuses it if it may not.
func (g *group) checkRoom(b *Batch) error {
	b.overflows = g.full() && g.hasNewKey(b)
	if !b.overflows || b.mayOverflow {
		return nil
	}
	// Forgetting follows a checkpoint, and a store that refuses batches logs too little to bring one on.
	if c := &g.committer; c.checkpointed == nil && g.forgotten.Load() < g.manifest.Horizon {
		c.changes = max(c.changes, 1)
	}
	return fmt.Errorf("%w: its limit is %d keys; set a retention for the fleet, so that idle keys are forgotten", ErrFull, g.opts.KeyLimit)
}

func (g *group) hasNewKey(b *Batch) bool {
	for run := range b.runs {
		g.pace.step()
		for i := range run {
			if _, known := g.find(run[i].id); !known {
				return true
			}
		}
	}
	return false
}

var otherKey = []byte(item.OtherKey)

// countedAs returns the key to which one of a batch's updates is added, and its slot if it has one.
func (g *group) countedAs(b *Batch, u *update) (key []byte, id item.ID, slot uint32, known bool) {
	slot, known = g.find(u.id)
	if known || !b.overflows {
		return u.key, u.id, slot, known
	}
	slot, known = g.find(g.otherID)
	return otherKey, g.otherID, slot, known
}
