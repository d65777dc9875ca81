package engine

import (
	"syscall"
	"time"
)

// coreLoad returns the processor time that the process has used, and its backlog.
func (e *Engine) coreLoad() (used, backlog time.Duration) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), e.backlog()
}
