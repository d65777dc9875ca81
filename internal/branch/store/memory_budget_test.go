package store

import (
	"testing"
)

// This is TestWholeLives/^life with -life 1193 -lives 1 -days 60.
func TestASmallStoreThatIsAskedManyWindowsKeepsToItsMemory(t *testing.T) {
	t.Parallel()
	l := newLife(t, 1193, true)
	l.faults = faults
	defer func() { l.s.Close() }()
	for end := l.Load() + 60*day; l.Load() < end; {
		l.step()
	}
	l.closeAndWeigh()
}
