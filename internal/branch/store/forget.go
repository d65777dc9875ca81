package store

import (
	"cmp"
	"sync/atomic"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/branch/store/rows"
)

// A slot is reused only if its counters are at most maxInherited. They are not reset, so the next key's
// counts come on top (overflow.go).
const maxInherited = 1 << 40

// forgetSlots is how many slots one event frees.
const forgetSlots = 8 * rows.ChunkSlots

// forgetting says how far forget has got.
type forgetting struct {
	// horizon is the last that it has dealt with, and moved is the last movedInfo.Keys.
	horizon atomic.Uint64
	moved   atomic.Int64
	// inTheWay is set while the next checkpoint is due.
	inTheWay atomic.Bool
	// If it has made way for one, it has done so many chunks for this span.
	span   spanKey
	chunks int
}

// forget frees the slots that have not changed since the horizon, or since their counts moved to the tail. Each is 0 in
// every window that can be asked for, so no answer changes; and it stays 0 in
// them under its next key until that is updated, since its counters are not reset.
//
// It runs between checkpoints, which therefore never see a slot lose its key.
func (s *Store) forget() (err error) {
	// An open snapshot may still ask for windows from its own, older horizon,
	// and the oldest has the oldest.
	s.mu.Lock()
	p := s.pinLocked(s.opts.Now(), true)
	oldest := s.undo.pins[0].duplicateLocked()
	oldest.internal = true
	e := oldest.useEdition(s.oldestEdition())
	s.tallies.dropBefore(oldest.manifest.Horizon)
	s.mu.Unlock()
	defer p.Close()
	f, horizon, moved := &s.forgetting, oldest.manifest.Horizon, e.Moved.Keys
	if horizon <= f.horizon.Load() && moved <= f.moved.Load() {
		oldest.Close()
		return nil
	}
	defer func() { s.mover.forgot(err) }()
	m, err := oldest.openSpent(e)
	oldest.Close()
	if err != nil {
		return err
	}
	defer m.close()
	if m.spanKey != f.span {
		f.span, f.chunks = m.spanKey, 0
	}

	var found []idle
	sums, values, chunks := new(disk.Column), new(disk.Column), max(m.later.chunks, m.moved.chunks)
	for chunk := f.chunks; chunk < chunks; chunk++ {
		s.pace.background()
		clear(sums[:])
		for counter := range s.opts.Counters {
			if err := m.column(chunk, counter, values); err != nil {
				return err
			}
			for i, v := range values {
				sums[i] += v
			}
		}
		err := p.read(func() {
			for i, sum := range sums {
				if slot := uint32(chunk*rows.ChunkSlots + i); s.forgettable(slot, sum) {
					found = append(found, idle{slot, sum})
				}
			}
		})
		if err != nil {
			return err
		}
		if len(found) >= forgetSlots || len(found) > 0 && chunk == chunks-1 {
			if err := s.forgetIfStillIdle(found); err != nil {
				return err
			}
			found, f.chunks = found[:0], chunk+1
			if f.inTheWay.Load() && f.chunks < chunks { // it goes on after that checkpoint
				return nil
			}
		}
	}
	f.horizon.Store(horizon)
	f.moved.Store(moved)
	return nil
}

// A spentReader reads the part of each slot's counters that is in no window, or is in the tail.
type spentReader struct {
	*spanReader
	scratch disk.Column
}

func (p *Snapshot) openSpent(e *edition) (*spentReader, error) {
	horizon := p.manifest.Horizon
	r, err := spanKey{sinceSeq: horizon, moved: e.movedAfter(horizon)}.open(p)
	return &spentReader{spanReader: r}, err
}

func (r *spentReader) column(chunk, counter int, values *disk.Column) error {
	err := cmp.Or(r.later.column(chunk, counter, values), r.moved.column(chunk, counter, &r.scratch))
	for i, v := range &r.scratch {
		values[i] = max(values[i], v)
	}
	return err
}

// An idle slot has the counters that it had at the horizon, or when they moved. They only rise, so
// it is enough to compare their sum.
type idle struct {
	slot uint32
	sum  uint64
}

func (s *Store) forgetIfStillIdle(found []idle) error {
	return s.alone(func(g *group) {
		var slots []uint32
		for _, f := range found {
			if s.forgettable(f.slot, f.sum) {
				slots = append(slots, f.slot)
			}
		}
		if g.full() { // long keys take room until a checkpoint has rewritten their files
			g.committer.changes++
		}
		g.addEvent(manifest.Event{Forget: slots})
		s.metrics.forgotten.Add(float64(len(slots)))
	})
}

// forgettable reports whether a slot has a key in a file, and counters that
// still have this sum.
func (s *Store) forgettable(slot uint32, sum uint64) bool {
	r := s.rows
	if slot >= r.Slots() || r.Home[slot] == 0 || r.Home[slot] == s.fresh.home || sum > maxInherited {
		return false
	}
	for counter := range r.Counters {
		sum -= r.Value(slot, counter)
	}
	return sum == 0
}
