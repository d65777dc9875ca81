package fleet

import "testing"

func TestTheDefaultPortFitsTheFleetAndTheHost(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		branches, cores, interfaceKbps int
		packets, bytes                 float64
	}{
		{80, 32, 10e6, 1, 1},
		{2400, 4, 0, 3, 1},
		{2400, 2, 0, 1, 1},
		{10_000, 12, 0, 11, 4},
		{10_000, 12, 2.5e6, 11, 2.5},
		{10_000, 1, 100e3, 1, 1},
	} {
		if packets, bytes := portBeyondLeast(c.branches, c.cores, c.interfaceKbps); packets != c.packets || bytes != c.bytes {
			t.Errorf("%+v: got %v and %v", c, packets, bytes)
		}
	}
}
