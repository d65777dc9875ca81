package fleet

import (
	"cmp"
	"math"

	"github.com/fernway/treetop/internal/sys/cores"
	"github.com/fernway/treetop/internal/transport/link/protocol"
)

// A port that the operator has not described is taken to suit its fleet, as docs/guide/install.md sizes it, unless the host shows otherwise.
const (
	// In a rush, calls must leave at this rate a second for each branch if they are not to wait for the port.
	packetsPerBranch, bytesPerBranch = 125, 50_000
	// Each core beyond the first allows so many. A virtual machine gets packets by its size, and
	// on two full cores a faster port only makes fewer reads share a call (journal 3101).
	packetsPerCore = 100_000
)

// Port returns how much the coordinator's own port carries each way: see link.Listener.Port.
func (f *Fleet) Port() (packetsPerSecond, bytesPerSecond float64) {
	packets, bytes := f.listener.Port()
	morePackets, moreBytes := portBeyondLeast(len(f.ledger.Roster().Entries), cores.Count(), f.interfaceKbps)
	if f.config.PortPackets == 0 {
		packets *= morePackets
	}
	if f.config.PortKbps == 0 {
		bytes *= moreBytes
	}
	return packets, bytes
}

// portBeyondLeast returns how many times the link's default a port is taken to carry. The interface's rate is 0 if unknown.
func portBeyondLeast(branches, cores, interfaceKbps int) (packets, bytes float64) {
	packets = float64(min(packetsPerBranch*branches, packetsPerCore*(cores-1)))
	bytes = min(bytesPerBranch*float64(branches), cmp.Or(float64(interfaceKbps)*protocol.BytesPerKbit, math.Inf(1)))
	return max(1, packets/protocol.DefaultPortPackets), max(1, bytes/protocol.DefaultPortBytes)
}
