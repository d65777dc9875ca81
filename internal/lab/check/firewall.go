package check

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/lab/emulator"
	"github.com/fernway/treetop/internal/lab/launch"
)

// A branch must have fallen back to another transport within 30 s. That is fallbackTakes and then a fault's usual aftermath.
const fallbackTakes = 20 * time.Second

// changeFirewalls does so until over is closed. It has its own random numbers, so a seed has the
// same other faults with it as without.
func (r *checkRun) changeFirewalls(ctx context.Context, over <-chan struct{}, struck *atomic.Int64) {
	deck := slices.DeleteFunc([]Kind{noUDP, noUDP, smallMTU}, func(k Kind) bool { return !r.draws(k) })
	if len(r.troublemakers()) > 0 {
		struck = new(atomic.Int64) // nor fewer of them
	}
	if len(deck) > 0 {
		troublemaker{deck, 15 * time.Second, r.changeFirewall}.run(ctx, r.random("firewalls", 0), over, struck)
	}
}

// changeFirewall gives a branch's link a firewall, or takes away the one that it has. The firewall
// outlasts the fault's record, so the branch meets the other faults on its new transport. Taking it
// away is not recorded, since the return to UDP must cost nothing.
func (r *checkRun) changeFirewall(_ context.Context, rng *rand.Rand, kind Kind) {
	// Most branches are spared, so that the other faults still mostly meet UDP.
	s := oneOf(rng, r.sites[len(r.sites)*3/4:]...)
	if s.Link.Firewall() != (emulator.Firewall{}) {
		s.Link.SetFirewall(emulator.Firewall{})
		return
	}
	firewall := emulator.Firewall{NoUDP: true}
	if kind == smallMTU {
		firewall = emulator.Firewall{MTU: launch.SmallMTU}
	}
	f := &Fault{Part: branchPart, Index: s.Index, Kind: kind, Began: now()}
	s.Link.SetFirewall(firewall)
	f.Struck = now()
	f.Lifted, f.Ended = f.Struck.Add(fallbackTakes), f.Struck.Add(fallbackTakes)
	r.write(func(record *Record) { record.Faults = append(record.Faults, f) })
}
