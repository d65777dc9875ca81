package store

// A slot is reused only if its counters are at most maxInherited. They are not reset, so they use up part of the
// item.MaxValue that the next key may reach.
const maxInherited = 1 << 40

// forget frees the slots that have not changed since the horizon. Each is 0 in
// every window that can be asked for, so no answer changes; and it stays 0 in
// them under its next key until that is updated, since its counters are not reset.
//
// It runs between checkpoints, which therefore never see a slot lose its key.
func (s *Store) forget() error {
	// An open snapshot may still ask for windows from its own, older horizon,
	// and the oldest has the oldest.
	s.mu.Lock()
	p := s.pinLocked(s.opts.Now(), true)
	oldest := s.undo.pins[0].duplicateLocked()
	oldest.internal = true
	s.mu.Unlock()
	defer p.Close()
	horizon := oldest.manifest.Horizon
	if horizon <= s.forgotten.Load() {
		oldest.Close()
		return nil
	}
	m, err := oldest.openBaseline(horizon)
	oldest.Close()
	if err != nil {
		return err
	}
	defer m.close()

	var found []idle
	sums, values := new(column), new(column)
	for chunk := range m.chunks {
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
				if slot := uint32(chunk*chunkSlots + i); s.forgettable(slot, sum) {
					found = append(found, idle{slot, sum})
				}
			}
		})
		if err != nil {
			return err
		}
		if len(found) >= chunkSlots || len(found) > 0 && chunk == m.chunks-1 {
			if err := s.forgetIfStillIdle(found); err != nil {
				return err
			}
			found = nil
		}
	}
	s.forgotten.Store(horizon)
	return nil
}

// An idle slot has the counters that it had at the horizon. They only rise, so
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
		g.addEvent(event{Forget: slots})
		s.metrics.forgotten.Add(float64(len(slots)))
	})
}

// forgettable reports whether a slot has a key in a file, and counters that
// still have this sum.
func (s *Store) forgettable(slot uint32, sum uint64) bool {
	r := s.rows
	if slot >= r.slots() || r.home[slot] == 0 || r.home[slot] == s.fresh.home || sum > maxInherited {
		return false
	}
	for counter := range r.counters {
		sum -= r.value(slot, counter)
	}
	return sum == 0
}
