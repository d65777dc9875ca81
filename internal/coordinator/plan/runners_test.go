package plan

import (
	"fmt"
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/core/wire"
)

// ownersDesk has a slow first branch with all the winners, and three fast ones.
func ownersDesk() (*desk, []Branch) {
	sites := tabulate(4, 3000, "/shared/%d", func(i, _ int) uint64 { return uint64(1 + 1000/(i+1)) })
	own := map[string]uint64{}
	for i := range uint64(3000) {
		own[fmt.Sprintf("/own/%016x%016x", i*0x9e3779b97f4a7c15, i*i*0xf1de83e19937733d)] = 1e7 / (i + 1)
	}
	sites[0].add(own)
	d := newDesk(sites, Link{RTT: .3, Up: 250e3, Down: 250e3, Share: 1})
	branches := d.branches(0)
	branches[0].Link = slowLink
	return d, branches
}

func TestASlowBranchsOwnWinnersCostUnderThreeTimesTheirKeys(t *testing.T) {
	t.Parallel()
	const k, keyBytes = 500, 16
	// With few bits, the runners-up share fingerprints with each other and with the names.
	for _, bits := range []int{24, 12, 6} {
		d, branches := ownersDesk()
		d.Bits = bits
		r, sent := d.run(NewQuery(d.Fleet, k, branches, d.options(0, math.Inf(1))), 0, branches), 0
		r.rogue = func(_ *wire.Ask, pages []*wire.Tell) []*wire.Tell {
			for _, page := range pages {
				sent += proto.Size(page.Squeeze())
			}
			return pages
		}
		r.finish(t, k)
		if r.refused != nil || bits == 24 && sent > 3*k*keyBytes {
			t.Errorf("%d bits: %s took %d bytes (%v)", bits, r.story(), sent, r.refused)
		}
	}
}

// The thresholds count on the runners-up. If those were believed, the others could be made to list everything for an answer that stays open.
func TestABranchWithFalseRunnersUpIsRefused(t *testing.T) {
	t.Parallel()
	d, branches := ownersDesk()
	r := d.run(NewQuery(d.Fleet, 500, branches, d.options(0, math.Inf(1))), 0, branches)
	r.rogue = func(_ *wire.Ask, pages []*wire.Tell) []*wire.Tell {
		if l := pages[0].Leaders; l != nil {
			l.Runners = wire.PackFunc(wire.Count(l.Runners), func(i int) wire.Pair { return wire.Pair{At: uint32(i)} })
		}
		return pages
	}
	r.finish(t, 500)
	if r.refused != errUnfounded {
		t.Errorf("%s: got %v", r.story(), r.refused)
	}
}
