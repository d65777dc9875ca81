package uptime

import "testing"

func TestAMachineMayBeVirtualUnlessItShowsOtherwise(t *testing.T) {
	for cpus, want := range map[string]bool{
		"processor\t: 0\nflags\t\t: fpu vme vmx\nvmx flags\t: vnmi\n": true,
		"processor\t: 0\nflags\t\t: fpu vme hypervisor\n":             false,
		"processor\t: 0\nFeatures\t: fp asimd\n":                      false,
		"flags\t\t:\n":                                                false,
		"":                                                            false,
	} {
		if got := namesNoHypervisor(cpus); got != want {
			t.Errorf("%q gave %v", cpus, got)
		}
	}
}

func TestABoardIsRealUnlessItsNameSaysOtherwise(t *testing.T) {
	for name, want := range map[string]bool{"raspberrypi,4-model-b\x00brcm,bcm2711\x00": true, "linux,dummy-virt\x00": false, "xen,xenvm\x00": false, "": false} {
		if got := isRealBoard(name); got != want {
			t.Errorf("%q gave %v", name, got)
		}
	}
}

func TestFirmwareThatNamesAHypervisor(t *testing.T) {
	for name, want := range map[string]bool{"QEMU\n": true, "VMware, Inc.\n": true, "Virtual Machine\n": true, "Dell Inc.\n": false, "": false} {
		if namesAHypervisor(name) != want {
			t.Errorf("%q: want %t", name, want)
		}
	}
}
