// Package uptime reads the one clock that nobody can set: the time since the
// machine started.
package uptime

import (
	"crypto/rand"
	"slices"
	"strings"
	"time"
)

// A Reading can be compared only with others of the same Boot.
type Reading struct {
	Boot    string
	Elapsed time.Duration
	// Steady means that the machine is known not to be virtual, so nothing can pause it and stop Elapsed.
	Steady bool
	// OfProcess means that the system does not name its boots, so a new Boot may be only a new run of the program.
	OfProcess bool
}

var processID, processStart = rand.Text(), time.Now()

// ofProcess stands in where the system has no such clock: each run of the program is then a boot.
func ofProcess() Reading {
	return Reading{Boot: processID, Elapsed: time.Since(processStart), OfProcess: true}
}

// namesNoHypervisor reads /proc/cpuinfo. Only x86 has the flags that tell.
func namesNoHypervisor(cpus string) bool {
	for line := range strings.Lines(cpus) {
		if fields := strings.Fields(line); len(fields) > 0 && fields[0] == "flags" {
			return slices.Contains(fields, "fpu") && !slices.Contains(fields, "hypervisor")
		}
	}
	return false
}

// isRealBoard reads the names in the root of a device tree. Boards without a clock battery have one.
func isRealBoard(compatible string) bool {
	return compatible != "" && !namesAHypervisor(compatible)
}

// namesAHypervisor reads what a machine calls itself or its maker.
func namesAHypervisor(name string) bool {
	return slices.ContainsFunc([]string{"virt", "xen", "qemu", "kvm", "pseries", "vmware", "bochs", "parallels", "bhyve"}, func(word string) bool {
		return strings.Contains(strings.ToLower(name), word)
	})
}
