package store

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func TestOneScanGroupsAllOfAQuestionsCounters(t *testing.T) {
	t.Parallel()
	rng, c := rand.New(rand.NewPCG(tier.Seed(t), 0)), newClock()
	opts := testOptions(vfs.NewMem(), c)
	opts.limits.denseCounters, opts.limits.tallies = 2, 100
	s := &scanned{T: t, Store: mustOpen(t, opts)}
	for round := range 12 {
		c.Add(step)
		since, old := c.Load()/step*step, s.Pin()
		lines := nestedLines(rng, 1500, 500*round, 5000)
		mustSend(t, s.Store, "", 0, lines...)
		s.add(c.Load(), lines)
		p, before := s.Pin(), s.scans()
		sel := item.Selection{Prefix: pick(rng, "", "/a"), Depth: 1 + rng.IntN(4), Since: since - step*int64(min(round, 1)), Filter: pick(rng, item.Filter{}, item.Filter{Contains: "1"})}
		if round%3 == 2 { // which is made from the unfiltered tally, and a scan of the keys that it drops
			sel.Filter = item.Filter{}
			must(p.Select(sel)).Total()
			sel.Filter = item.Filter{Exclude: "12"}
		}
		other, deeper := sel, sel
		other.Counter, deeper.Counter, deeper.Depth = 1, 1, 5
		must(p.Select(deeper))
		for _, table := range []*Table{must(p.Select(sel)), must(p.Select(other)), must(p.Select(other))} {
			table.Total()
		}
		if n := s.scans() - before; n > 1 && sel.Filter.Exclude == "" {
			t.Errorf("%+v took %d scans", sel, n)
		}
		for _, sel := range []item.Selection{sel, other, deeper} {
			wantError(t, s.check(rng, p, sel), nil)
			wantError(t, s.check(rng, old, sel), nil)
		}
		old.Close()
		p.Close()
	}
}
