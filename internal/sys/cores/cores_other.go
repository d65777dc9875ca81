//go:build !linux

package cores

import (
	"runtime"
	"time"
)

func allowed() int { return runtime.NumCPU() }

// A thread here has no nice value of its own, and its time is not measured.
type thread struct{}

func thisThread() thread { return thread{} }

func (thread) isMain() bool           { return false }
func (thread) lower(int) bool         { return false }
func (thread) cpuTime() time.Duration { return 0 }
