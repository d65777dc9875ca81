// Package cores keeps short work from waiting behind long computations.
//
// Go's scheduler has no priorities. While all of its processors compute, a goroutine that wakes waits 10 to 20 ms for each
// one ahead of it, and a question passes through some thirty goroutines in turn. A system call that blocks keeps its
// processor idle for as long. The kernel does better: a thread that wakes takes a core from one that has been computing.
//
// So [Oversubscribe] gives Go more processors than there are cores, which leaves the choice to the kernel, and [Yielding] runs a
// computation on a thread that gets little of a core while others want it.
package cores

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

// spare is enough for the computations that yield on a few cores, and for some system calls that block.
const spare = 6

// count is the number of cores while GOMAXPROCS is more than that, and otherwise 0.
var count atomic.Int32

// Count returns how many cores the process may use. Size pools of workers by this, and not by GOMAXPROCS.
func Count() int {
	if n := count.Load(); n > 0 {
		return int(n)
	}
	return runtime.GOMAXPROCS(0)
}

// Oversubscribe adds spare processors, once the kernel is seen to hold the process to its cores. Under a quota, or a GOMAXPROCS that is
// below the number of cores, they would take more than the process was given. It returns then, or when ctx ends.
func Oversubscribe(ctx context.Context) {
	for Allowed() > Count() {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
	}
	n := Count()
	count.Store(int32(n))
	runtime.GOMAXPROCS(n + spare)
}

// Collect runs a garbage collection without the spare processors. The collector takes a quarter of all
// processors, which with the spare ones would be most of a few cores, and packets would queue until it was done.
func Collect() {
	if n := int(count.Load()); n > 0 {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(n + 1))
	}
	runtime.GC()
}

// grace is how long a computation runs before it yields. Most end sooner, and on a busy host would only lose by yielding.
const grace = 10 * time.Millisecond

// Yielding calls f on a thread whose nice value rises by so much, and returns the processor time that it took. Goroutines that f
// starts do not yield. Nor does f if there are no spare processors: it would keep one from the others for longer.
func Yielding(nice int, f func()) time.Duration {
	took := make(chan time.Duration)
	go func() {
		runtime.LockOSThread()
		t := thisThread()
		if t.isMain() {
			// This one never ends, and stands for the process. While it is held, the next goroutine gets another.
			defer runtime.UnlockOSThread()
			took <- Yielding(nice, f)
			return
		}
		before := t.cpuTime()
		lowered := make(chan bool)
		timer := time.AfterFunc(grace, func() { lowered <- count.Load() > 0 && t.lower(nice) })
		f()
		took <- t.cpuTime() - before
		// Only root may take a priority back. So a thread that was lowered stays locked, and ends with the goroutine.
		if timer.Stop() || !<-lowered {
			runtime.UnlockOSThread()
		}
	}()
	return <-took
}
