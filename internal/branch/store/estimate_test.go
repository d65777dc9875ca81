package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// storeOfPaths has so many keys in four counters, each with a path of its own and a query.
func storeOfPaths(t *testing.T, paths int) *Store {
	opts := testOptions(vfs.NewMem(), newClock())
	opts.Counters, opts.limits = item.DefaultCounters()[:4], defaultLimits
	s := mustOpen(t, opts)
	for first := 0; first < paths; first += 50_000 {
		b := s.NewBatch("", 0)
		for i := first; i < min(first+50_000, paths); i++ {
			wantError(t, b.Add(fmt.Appendf(nil, "/%d?a", i), []uint64{1, 1, 1, 1}), nil)
		}
		must(s.Apply(t.Context(), b))
	}
	return s
}

// readEveryCounter returns the estimate for a read of all counters, and what the store holds while its tables are open.
func readEveryCounter(s *Store, sel item.Selection) (estimated, held int) {
	p := s.Pin()
	defer p.Close()
	var all []item.Selection
	for sel.Counter = range len(s.opts.Counters) {
		all = append(all, sel)
	}
	estimated, _ = p.ReadBytes(all...)
	for _, sel := range all {
		must(p.Select(sel)).Total()
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	held = s.tallies.bytes()
	for _, tr := range s.tallies.trees {
		held += tr.bytes()
	}
	return estimated, held
}

func TestAnEstimateCoversANewReadAndSparesAFamiliarOne(t *testing.T) {
	t.Parallel()
	s := storeOfPaths(t, 20_000)
	if estimated, held := readEveryCounter(s, item.Selection{Depth: item.ByPath}); estimated < held || estimated > 3*held {
		t.Errorf("a read by path holds %d bytes, and was estimated at %d", held, estimated)
	}
	first, _ := readEveryCounter(s, item.Selection{Prefix: "/1"})
	if again, _ := readEveryCounter(s, item.Selection{Prefix: "/1"}); first == 0 || again != 0 {
		t.Errorf("a read is estimated at %d bytes, and then at %d", first, again)
	}
}

// A branch of 5 million keys takes 340 MB at rest, which leaves 60 for its reads.
//
//test:heavy
func TestOneReadOfAMillionPathsKeepsABranchTo400MB(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	if knownbug.Open(t, 4105, "one read holds") {
		return
	}
	if _, held := readEveryCounter(storeOfPaths(t, 1_000_000), item.Selection{Depth: item.ByPath}); held > 60e6 {
		t.Errorf("one read holds %d MB", held/1e6)
	}
}
