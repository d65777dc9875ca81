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

// IsUp reports whether a branch could be counted when it was last judged.
func (f *Fleet) IsUp(name string) bool { return f.branch(name).up.Load() != nil }
