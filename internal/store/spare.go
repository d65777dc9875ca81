package store

// Beside its rows a store has one budget of memory. Updates
// come first: large batches in hand, keys that no file has yet, and the undo log.
// The caches of tallies and baselines have what those leave, so a bulk load or a
// replay makes some questions slower, and the process no larger.

import (
	"runtime/debug"
	"time"
)

// roomPatience is how long a large batch waits for a checkpoint, whose disk may be hung.
const roomPatience = 5 * time.Second

// budget grows with a store beyond the usual size, as its baselines do. The caller holds s.mu.
func (s *Store) budget() int { return max(s.opts.limits.spareBytes, 7*int(s.rows.slots())) }

// spare returns how much of the budget updates leave. The caller holds s.mu.
func (s *Store) spare() int {
	spare := s.budget() - s.largeBatchBytes - s.history.bytes()
	for _, f := range s.keysInMemory() {
		spare -= f.bytes()
	}
	return spare
}

// evict fits the caches to what updates leave, less some bytes. The caller holds s.mu.
func (s *Store) evict(less int, now time.Time) {
	s.tallies.evict(s.opts.limits.tallies, s.spare()-less, now)
}

// keepToBudget drops the snapshots and caches for which there is no room. The caller holds s.mu.
func (s *Store) keepToBudget() {
	s.shedHistory()
	if s.tallies.bytes() > s.spare() {
		now, _ := s.now()
		s.evict(0, now)
	}
}

// charge counts another largeBytes of a batch. If they are over the budget, it waits
// until a deadline for the checkpoint under way, which will free keys and undo entries.
func (s *Store) charge(deadline time.Time) {
	s.mu.Lock()
	s.largeBatchBytes += largeBytes
	grown := s.largeBatchBytes%(8*largeBytes) == 0
	if !s.closed {
		s.keepToBudget()
	}
	over, ended := s.spare() < 0, s.checkpointEnded
	s.mu.Unlock()
	if over && ended != nil {
		select {
		case <-ended:
		case <-time.After(time.Until(deadline)):
		}
	}
	// The heap keeps what was dropped for minutes, and a large batch cannot reuse it there.
	if grown {
		debug.FreeOSMemory()
	}
}
