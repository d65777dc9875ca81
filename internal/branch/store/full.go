package store

// A store is full once it holds KeyLimit keys. The batch that reaches the limit is taken whole.
//
// A full store goes on counting the keys that it has. It refuses a batch with any other key, unless the
// producer has allowed it to overflow. Then the updates of those keys are added to item.OtherKey, so the
// sum over all keys stays true. A single key may now have too little, so the batch is recorded as one that left
// its counters out (counters.go), and Unnamed says by how much.

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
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
	if sel.Space != item.Objects {
		w, err := p.sumSpace(sel)
		if err != nil {
			return u, err
		}
		return w.unnamed(len(p.store.opts.Counters), w.Unnamed), nil
	}
	since, until, _, err := p.window(sel)
	if err != nil {
		return u, err
	}
	return p.unnamedIn(sel, since, until, item.Window{Since: sel.Since, Until: sel.Until})
}

// unnamedIn is Unnamed for the batches since+1 to until. It reads item.OtherKey in a window that has them all.
func (p *Snapshot) unnamedIn(sel item.Selection, since, until uint64, within item.Window) (u item.Unnamed, _ error) {
	l := p.manifest
	fault := p.fault(sel, since, until)
	for counter := range p.store.opts.Counters {
		var overflow item.Level
		if l.OverflowAllowed && l.Counted[counter].LeftOut.Overlaps(since, until) {
			t, err := p.table(item.Selection{Counter: counter, Since: within.Since, Until: within.Until})
			if err != nil {
				return u, err
			}
			overflow, err = item.LevelOf(t.Value(p.store.otherID)), t.Err()
			t.Close()
			if err != nil {
				return u, err
			}
		}
		u.Set(counter, overflow, fault)
	}
	return u, nil
}

// fault returns why nothing bounds what the batches since+1 to until lack of a selection's window, or 0.
func (p *Snapshot) fault(sel item.Selection, since, until uint64) item.Reason {
	fault := p.logFault(sel, since, until)
	if fault == 0 && p.manifest.LackedKeys.Overlaps(since, until) {
		return item.CountersFull
	}
	return fault
}

// keys returns how many keys memory and the tail have. The caller may read the rows.
func (s *Store) keys() int { return s.rows.Keys + s.editions.now.Load().Keys(s.manifest.Horizon) }

// storedBytes is the size of the files that grow with the keys.
func (s *Store) storedBytes() int64 { return s.keyFileBytes.Load() + s.editions.now.Load().Bytes() }

// used is what counts against the limit. A key that has moved counts once, though it still has its slot.
// The caller may read the rows.
func (s *Store) used() int {
	return max(s.keys()-min(s.leaving(), s.rows.Keys), int(s.storedBytes()/keyBytes))
}

// room returns how many bytes the disk has free, or a great many if it does not say.
func (s *Store) room() int64 {
	usage, err := s.folder.FS.GetDiskUsage(s.folder.Dir)
	if err != nil {
		return math.MaxInt64
	}
	return int64(min(usage.AvailBytes, math.MaxInt64))
}

// watchRoom warns once the disk has room for less than half of what the keys take, up to 4 GiB. That is what
// merging them needs, and two weeks of a busy branch's new keys. It also warns once there is no room for a move.
func (s *Store) watchRoom() {
	room := s.room()
	low := room < min(s.storedBytes()/2, 4<<30) || errors.Is(s.mover.failed(), errNoRoom)
	if !s.diskLow.Swap(low) && low {
		s.opts.Logger.Warn("the disk is nearly full; make room, or set a retention for the fleet", "free_bytes", room)
	}
}

// weighKeyFiles notes the size of the key files, for used. Call it whenever they change.
func (s *Store) weighKeyFiles() {
	var sum int64
	for _, k := range s.keyFiles {
		sum += k.Size
	}
	s.keyFileBytes.Store(sum)
}

func (g *group) full() bool { return g.usedBefore+g.bound.keys >= g.opts.KeyLimit }

// checkRoom decides whether a batch overflows, and refuses it if it may not.
func (g *group) checkRoom(b *Batch) (err error) {
	if refusal := g.memoryFull(); refusal == nil {
		g.mover.reserveUsed = 0
	} else if !g.fitsReserve(b, refusal) {
		return refusal
	}
	if g.full() {
		b.overflows, err = g.hasNewKey(b)
	} else {
		err = g.makeRoomFor(b)
	}
	if !b.overflows || b.mayOverflow || err != nil {
		return err
	}
	// Forgetting follows a checkpoint, and a store that refuses batches logs too little to bring one on.
	if c := &g.committer; c.checkpointed == nil && g.forgetting.horizon.Load() < g.manifest.Horizon {
		c.changes = max(c.changes, 1)
	}
	return fmt.Errorf("%w: its limit is %d keys; set a retention for the fleet, so that idle keys are forgotten", ErrFull, g.opts.KeyLimit)
}

// fitsReserve reports whether a batch may come in while memory is full, and counts its new keys if so. A flood can
// keep memory full for as long as a move takes. A small reserve lets the shop's ordinary batches through meanwhile.
func (g *group) fitsReserve(b *Batch, refusal error) bool {
	left := 0
	if errors.Is(refusal, ErrOverloaded) && g.rows.Keys+g.bound.keys < mostBound {
		left = g.opts.limits.spareKeys/32 - g.mover.reserveUsed
	}
	needed := len(g.unbound(b, left+1))
	if needed > left {
		return false
	}
	g.mover.reserveUsed += needed
	return true
}

// unbound returns at most so many of a batch's ids that have no slot.
func (g *group) unbound(b *Batch, most int) (ids []item.ID) {
	for run := range b.runs {
		g.pace.step()
		for i := range run {
			if _, known := g.find(run[i].ID); !known {
				ids = append(ids, run[i].ID)
				if len(ids) == most {
					return ids
				}
			}
		}
	}
	return ids
}

// hasNewKey reports whether a batch has a key that is neither in memory nor in the tail, and notes those that are only in the tail.
func (g *group) hasNewKey(b *Batch) (bool, error) {
	if g.editions.now.Load().Keys(g.manifest.Horizon) == 0 {
		return len(g.unbound(b, 1)) > 0, nil
	}
	ids := g.unbound(b, b.Len())
	slices.SortFunc(ids, item.ID.Compare)
	ids, b.returning = slices.Compact(ids), map[item.ID]bool{}
	for some := range slices.Chunk(ids, 1<<16) {
		totals, err := g.movedTotals(some)
		if err != nil {
			return false, err
		}
		for i, total := range totals {
			if total != [item.MaxCounters]uint64{} {
				b.returning[some[i]] = true
			}
		}
	}
	return len(b.returning) < len(ids), nil
}

// movedTotals returns what the tail has for some rising ids. Only a batch that is near some limit needs that.
func (g *group) movedTotals(ids []item.ID) ([][item.MaxCounters]uint64, error) {
	p, e := g.pinEdition()
	defer p.Close()
	totals, err := e.Totals(ids, g.manifest.Horizon)
	if err != nil {
		g.noteDamage(err)
		return nil, fmt.Errorf("%w: %w", ErrDisk, err)
	}
	return totals, nil
}

var otherKey = []byte(item.OtherKey)

// countedAs returns the key to which one of a batch's updates is added, and its slot if it has one.
func (g *group) countedAs(b *Batch, u *rows.Update) (key []byte, id item.ID, slot uint32, known bool) {
	slot, known = g.find(u.ID)
	if known || !b.overflows || b.returning[u.ID] {
		return u.Key, u.ID, slot, known
	}
	slot, known = g.find(g.otherID)
	return otherKey, g.otherID, slot, known
}
