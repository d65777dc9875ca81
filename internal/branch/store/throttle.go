package store

// Slowing a flood of updates. Checkpoints and moves work in the background, and memory has only so much room
// for what comes meanwhile. Stopping the batches once it is full would make one of them wait for all of that
// work. So each update instead costs a little time, which rises as the room is used up, and the next batch waits
// for what those before it have cost. Ordinary traffic leaves longer gaps than that, and never waits.

import "time"

// Under full pressure, slowedUpdates cost all of limits.patience.
const slowedUpdates = 1 << 15

// pressure returns from 0 to 1 how hard batches must be slowed. The caller holds s.mu.
func (s *Store) pressure() float64 {
	var moves float64
	if s.mover.failed() == nil {
		early, spare := s.opts.MemoryKeys-s.aim(), s.opts.limits.spareKeys
		ramp := func(keys, over int) float64 { return min(max(float64(keys)/float64(over+1), 0), 1) }
		// The last third is kept for when the first two have not been enough.
		moves = (2*ramp(s.excess()+early, max(early/2, spare/8)) + ramp(s.excess(), spare/8)) / 3
	}
	crowded := moves > 0 && s.excess() > s.opts.limits.spareKeys/16
	s.mover.crowded.Store(crowded)
	if crowded || moves > 0.3 && s.committer.waited {
		s.pace.hurriedUntil.Store(s.pace.now() + int64(20*s.opts.limits.retry))
	}
	return min(max(moves, 4*(s.checkpointLag()-1), 0), 1)
}

// charge makes the next batches wait for a group's updates. The caller holds s.mu.
func (s *Store) charge(updates int) {
	c, now := &s.committer, time.Now()
	c.patience = time.Duration(s.pressure() * float64(s.opts.limits.patience))
	cost := c.patience * time.Duration(updates) / slowedUpdates
	c.paidAt = now.Add(min(max(c.paidAt.Sub(now), 0)+cost, c.patience))
	c.waited = false
}

// delay returns how much longer the batches in the queue should wait. On a slow machine that is less, so that they still end in time.
// It knows nothing of a batch that is not yet at the head of the queue.
func (s *Store) delay() (_ time.Duration, known bool) {
	c := &s.committer
	waited, ended, any := s.queue.longestWait(c.groupTime)
	if !any {
		return 0, false
	}
	return min(time.Until(c.paidAt), c.patience-waited, s.opts.limits.patience*5/4-ended), true
}

// Flooded reports whether batches have lately waited for memory to be freed.
func (s *Store) Flooded() bool { return s.hurried() }

// paceBatch lets reads pass a large batch. In a flood the batch has waited enough, and would only give way to a move.
func (s *Store) paceBatch() {
	if !s.hurried() && !hasSpareCore() {
		s.pace.step()
	}
}

// paceMerge leaves most of a merge's time to the move that memory is waiting for.
func (s *Store) paceMerge() {
	if s.mover.crowded.Load() && s.hurried() && s.pace.due() {
		time.Sleep(backgroundRest)
	}
	s.pace.idle()
}
