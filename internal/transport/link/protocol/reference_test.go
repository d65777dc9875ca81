package protocol

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

var (
	referenceLinks = flag.Int("links", 300, "how many of the lab's reference links to try")
	referenceSeed  = flag.Uint64("seed", 1, "the seed of those links and of their load")
)

// Each link is asked for far more than its share, from some moment soon after connecting,
// when its roster may not have been tested yet. The calls are all small, all large, or mixed.
func TestEveryReferenceLinkKeepsItsShareFromTheStart(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	spec := launch.Spec{Branches: *referenceLinks, Coordinators: 1, Seed: *referenceSeed, Loss: launch.ReferenceLoss}
	sites := must(spec.Sites())
	shares := make([]float64, len(sites))
	t.Cleanup(func() { t.Logf("the busiest link carried %.1f%%", 100*slices.Max(shares)) })
	for i, site := range sites {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(*referenceSeed, uint64(i)))
			r := newRig(t, site.Shape, site.NominalKbps, 1+bit(i%4 == 0))
			r.run(time.Duration(random.IntN(2) * random.IntN(int(10*time.Second))))
			sizes := [][]int{{900}, {30e3}, {100, 900, 3000, 30e3}}[random.IntN(3)]
			var open []*Call
			for r.now < 50*time.Second {
				open = slices.DeleteFunc(open, func(call *Call) bool { return call.err != nil })
				for len(open) < 20 {
					c, size := r.callers[random.IntN(len(r.callers))], sizes[random.IntN(len(sizes))]
					priority, up := Priority(bit(size > 1000)), random.IntN(2)
					open = append(open, r.call(c, priority, 80+size*(1-up), 80+size*up))
				}
				r.run(100 * time.Millisecond)
			}
			used := r.busiest()
			shares[i] = used
			if used > 0.5 {
				t.Errorf("%d coordinators took %.1f%% of %s, with %d Kb/s in the roster and calls of %v bytes", len(r.callers), 100*used, site.Shape.Describe(), site.NominalKbps, sizes)
			}
		})
	}
}

// A quarter of the links are slower than the roster says. A second long test would take over half of an allowance from some.
func TestNoReferenceLinkHoldsQuestionsBackAfterItsFirstTest(t *testing.T) {
	t.Parallel()
	spec := launch.Spec{Branches: *referenceLinks, Coordinators: 1, Seed: *referenceSeed, Loss: launch.ReferenceLoss}
	for _, site := range must(spec.Sites()) {
		r := newRig(t, site.Shape, site.NominalKbps, 1)
		for r.run(25 * time.Second); r.now < 2*time.Minute; r.run(time.Second) {
			e := r.ends[1]
			if room := e.credit(r.now, ordinaryQuota) / e.allowance(e.way.rate); room < 0.75*usualBurst {
				t.Errorf("%s, with %d Kb/s in the roster: after %v a question has %.0f%% of an allowance", site.Shape.Describe(), site.NominalKbps, r.now, 100*room)
				break
			}
		}
	}
}
