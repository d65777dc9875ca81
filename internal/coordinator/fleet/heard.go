package fleet

import "time"

// HasHeardSince reports whether a packet has come from any branch since some time. It stops at the first that has sent one.
func (f *Fleet) HasHeardSince(t time.Time) bool {
	f.mu.Lock()
	branches := f.all
	f.mu.Unlock()
	for _, b := range branches {
		b.mu.Lock()
		heard := b.judge().lastHeard
		b.mu.Unlock()
		if heard.After(t) {
			return true
		}
	}
	return false
}
