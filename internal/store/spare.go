package store

// Beside its rows a store has one budget of memory. Updates
// come first: large batches in hand, keys that no file has yet, and the undo log.
// The caches of tallies and increases have what those leave, so a bulk load or a
// replay makes some questions slower, and the process no larger.

import (
	"runtime/debug"
	"slices"
	"time"
)

// budget grows with a store beyond the usual size, as its increases do. The caller holds s.mu.
func (s *Store) budget() int { return max(s.opts.limits.spareBytes, 7*int(s.rows.slots())) }

// spare returns how much of the budget updates and the classes of prefixes leave. The caller holds s.mu.
func (s *Store) spare() int {
	spare := s.budget() - s.largeBatchBytes - s.indexingBytes - s.history.bytes() - len(s.tallies.prefixes.classes)
	for _, f := range s.keysInMemory() {
		spare -= f.bytes()
	}
	return spare
}

// cacheRoom is how much the finished caches may take. The caller holds s.mu.
func (s *Store) cacheRoom() int { return s.spare() - s.loadingBytes - s.writingBytes }

// evict fits the caches to their room. The caller holds s.mu.
func (s *Store) evict(now time.Time) {
	if s.tallies.evict(s.opts.limits.tallies, s.cacheRoom(), now); s.cacheRoom() < 0 {
		s.tallies.prefixes.freeIfUnused()
	}
	s.shrinkHeap()
}

// shrinkHeap gives back the memory of heads and undo entries that are gone. The heap would
// keep it for minutes, and what takes their room is outside the heap. The caller holds s.mu.
func (s *Store) shrinkHeap() {
	inHeap := s.history.bytes() + s.tallies.headBytes()
	if s.heapMark = max(s.heapMark, inHeap); s.heapMark-inHeap > heapSlack {
		s.heapMark = inHeap
		s.shrinking.Add(1)
		go func() {
			defer s.shrinking.Add(-1)
			debug.FreeOSMemory()
		}()
	}
}

// heapSlack is how much of the heap may be idle before that is worth a collection.
const heapSlack = 2 << 20

// keepToBudget drops the caches for which there is no room. The caller holds s.mu.
func (s *Store) keepToBudget() {
	s.shrinkHeap()
	if s.tallies.bytes() > s.cacheRoom() {
		now, _ := s.now()
		s.evict(now)
	}
}

// reserveForWriting makes room for the writing of a key file.
func (s *Store) reserveForWriting(bytes int) {
	_ = s.whileOpen(func() { // a closed store has no budget
		s.writingBytes = bytes
		s.keepToBudget()
	})
}

// A claim is memory that a large batch, or an increase that is being loaded, takes a megabyte
// at a time. Its fields are guarded by Store.mu.
type claim struct {
	account  *int // Store.largeBatchBytes or Store.loadingBytes
	bytes    int
	complete bool // it will not grow, and will end whatever the others do
	waited   time.Duration
}

// claimPoll is how often a claim that waits looks for room.
const claimPoll = 2 * time.Millisecond

// grow sets the size of a claim. While the budget is overdrawn it waits for whatever will
// give memory back, but not for ever, since a disk or a reader may be hung.
func (s *Store) grow(c *claim, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Contains(s.claims, c) {
		s.claims = append(s.claims, c)
	}
	*c.account, c.bytes = *c.account+bytes-c.bytes, bytes
	for ; !s.closed; c.waited += claimPoll {
		if c.account == &s.largeBatchBytes {
			s.shedHistory()
		}
		s.keepToBudget()
		crowded := s.tallies.bytes() > s.cacheRoom() && s.willFree(c)
		if !crowded && s.shrinking.Load() == 0 || c.waited >= s.opts.limits.roomPatience {
			return
		}
		s.mu.Unlock()
		time.Sleep(claimPoll)
		s.mu.Lock()
	}
}

// willFree reports whether something will give memory back without waiting for a claim.
// Claims wait only for older ones, so no two wait for each other. The caller holds s.mu.
func (s *Store) willFree(c *claim) bool {
	checkpointing := s.frozen != nil
	return checkpointing || s.claims[0] != c || s.tallies.readingIncrease() ||
		slices.ContainsFunc(s.claims, func(other *claim) bool { return other.complete })
}

// endClaim gives up a claim, which may be empty. The caller holds s.mu.
func (s *Store) endClaim(c *claim) {
	*c.account, c.bytes = *c.account-c.bytes, 0
	s.claims = without(s.claims, c)
}
