package fleet

import "time"

// Contact reports whether a branch is connected, and when any coordinator last heard from it.
func (f *Fleet) Contact(name string) (connected bool, last time.Time) {
	b := f.branch(name)
	b.mu.Lock()
	connected, last = len(b.sessions) > 0, b.judge().lastHeard
	b.mu.Unlock()
	if seen := f.ledger.Mark(name).Seen; seen != 0 && seen > last.Unix() {
		last = time.Unix(seen, 0)
	}
	return connected, last
}

// LastHello returns when a branch last connected to this process, or zero.
func (f *Fleet) LastHello(name string) time.Time {
	b := f.branch(name)
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.greeted
}

// IsAway reports whether a branch cannot be asked. One that is behind can.
func (f *Fleet) IsAway(name string) bool {
	b := f.branch(name)
	if b.up.Load() != nil {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return !b.judge().usable
}
