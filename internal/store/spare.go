package store

// Beside its rows a store has one budget of memory. Updates
// come first: large batches in hand, keys that no file has yet, and the undo log.
// The caches of tallies and baselines have what those leave, so a bulk load or a
// replay makes some questions slower, and the process no larger.

import (
	"runtime/debug"
	"time"
)

// budget grows with a store beyond the usual size, as its baselines do. The caller holds s.mu.
func (s *Store) budget() int { return max(s.opts.limits.spareBytes, 7*int(s.rows.slots())) }

// spare returns how much of the budget updates leave. The caller holds s.mu.
func (s *Store) spare() int {
	spare := s.budget() - s.largeBatchBytes - s.writingBytes - s.indexingBytes - s.history.bytes()
	for _, f := range s.keysInMemory() {
		spare -= f.bytes()
	}
	return spare
}

// cacheRoom is how much the finished caches may take. The caller holds s.mu.
func (s *Store) cacheRoom() int { return s.spare() - s.loadingBytes }

// evict fits the caches to their room. The caller holds s.mu.
func (s *Store) evict(now time.Time) { s.tallies.evict(s.opts.limits.tallies, s.cacheRoom(), now) }

// keepToBudget drops the snapshots and caches for which there is no room. The caller holds s.mu.
func (s *Store) keepToBudget() {
	s.shedHistory()
	if s.tallies.bytes() > s.cacheRoom() {
		now, _ := s.now()
		s.evict(now)
	}
}

// reserve sets one of the store's accounts of memory, and makes room for it.
func (s *Store) reserve(account *int, bytes int) {
	_ = s.whileOpen(func() { // a closed store has no budget
		*account = bytes
		s.keepToBudget()
	})
}

// awaitRoom makes room for so many bytes of the increase that is being loaded. If
// reads under way hold that room in other increases, it waits for them until a deadline.
func (p *Snapshot) awaitRoom(bytes int, deadline time.Time) error {
	s := p.store
	for {
		s.reserve(&s.loadingBytes, bytes)
		var crowded, overloaded bool
		err := p.read(func() {
			size := s.tallies.bytes()
			crowded, overloaded = size > s.cacheRoom() && s.tallies.readingIncrease(), size > 6*s.budget()
		})
		switch {
		case err != nil:
			return err
		case crowded && time.Now().Before(deadline):
			time.Sleep(time.Millisecond)
		case overloaded:
			return ErrOverloaded
		default:
			return nil
		}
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
