package cores

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Allowed returns the number of cores on which the kernel now lets the process run.
func Allowed() int {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return runtime.NumCPU()
	}
	return set.Count()
}

// A thread is the kernel's id of one. On Linux each has its own nice value.
type thread int

func thisThread() thread { return thread(unix.Gettid()) }

func (t thread) isMain() bool { return int(t) == unix.Getpid() }

func (t thread) nice() (int, error) {
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, int(t))
	return 20 - priority, err
}

// lower reports whether the kernel has let it.
func (t thread) lower(by int) bool {
	nice, err := t.nice()
	return err == nil && unix.Setpriority(unix.PRIO_PROCESS, int(t), nice+by) == nil
}

// cpuTime returns 0 if the kernel does not say.
func (t thread) cpuTime() time.Duration {
	const ofThread, scheduled = 4, 2 // the low bits of a clock's id
	var used unix.Timespec
	_ = unix.ClockGettime(^int32(t)<<3|ofThread|scheduled, &used)
	return time.Duration(used.Nano())
}
