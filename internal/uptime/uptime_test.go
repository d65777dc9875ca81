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
