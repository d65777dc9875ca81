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
	return Reading{Boot: bootID(), Elapsed: time.Duration(t.Nano()), Steady: onHardware()}
}

// onHardware is false if the files cannot be read.
var onHardware = sync.OnceValue(func() bool {
	for _, sign := range []string{"/proc/xen", "/proc/device-tree/hypervisor"} {
		if _, err := os.Stat(sign); err == nil {
			return false
		}
	}
	// A hypervisor that clears the processor's flag mostly leaves its name in the firmware.
	for _, field := range []string{"sys_vendor", "product_name"} {
		if name, _ := os.ReadFile("/sys/class/dmi/id/" + field); namesAHypervisor(string(name)) {
			return false
		}
	}
	cpus, _ := os.ReadFile("/proc/cpuinfo")
	board, _ := os.ReadFile("/proc/device-tree/compatible")
	return namesNoHypervisor(string(cpus)) || isRealBoard(string(board))
})
