package roster

import (
	"testing"
	"time"
	"unsafe"
)

// A branch that started ten minutes ago, while the machine was suspended, has not run since the read.
func TestTheLastReadAgesWhileTheMonotonicClockStandsStill(t *testing.T) {
	read := time.Now().Add(-time.Hour)
	// Package time has no way to move only one of the two readings.
	(*struct {
		wall      uint64
		monotonic time.Duration
	})(unsafe.Pointer(&read)).monotonic += time.Hour
	if time.Since(read).Abs() > 5*time.Minute {
		t.Fatal("time.Time has another layout")
	}
	l := newMemoryStore().ledger()
	l.lastRead.Store(&read)
	if started := time.Now().Add(-10 * time.Minute); !started.After(l.LastRead()) {
		t.Errorf("the read passes for %v old", time.Since(l.LastRead()))
	}
}
