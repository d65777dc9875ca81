package uptime

import (
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

var bootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Now does without it
	return strings.TrimSpace(string(id))
})

// Now returns the uptime. Unlike Go's monotonic clock it runs on while the machine is suspended.
func Now() Reading {
	var t unix.Timespec
	if bootID() == "" || unix.ClockGettime(unix.CLOCK_BOOTTIME, &t) != nil {
		return ofProcess()
	}
	return Reading{bootID(), time.Duration(t.Nano()), onHardware()}
}

// onHardware is false if the files cannot be read.
var onHardware = sync.OnceValue(func() bool {
	for _, sign := range []string{"/proc/xen", "/proc/device-tree/hypervisor"} {
		if _, err := os.Stat(sign); err == nil {
			return false
		}
	}
	cpus, _ := os.ReadFile("/proc/cpuinfo")
	board, _ := os.ReadFile("/proc/device-tree/compatible")
	return namesNoHypervisor(string(cpus)) || isRealBoard(string(board))
})
