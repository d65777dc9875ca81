package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// undigested has a store forget the digests of its batches so far, as if a build before format 5 had taken them.
func undigested(t *testing.T, s *Store) *Store {
	wantError(t, s.alone(func(*group) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.manifest = s.manifest.Copy()
		p := s.manifest.Producers["p"]
		s.manifest.Producers["p"] = manifest.Progress{Batch: p.Batch, Seq: p.Seq}
		s.manifest.Digests = nil
	}), nil)
	if claims := tipOf(s).Claims; len(claims) > 0 {
		t.Fatalf("the store still has the claims %v", claims)
	}
	return s
}

func TestADiskWithBatchesFromBeforeItsUpgradeDoesNotPassForItsSuccessor(t *testing.T) {
	for _, successor := range []string{"99 99", "99 99 99 99"} {
		old := tell(t, undigested(t, tell(t, nil, "11 11 11")), "11")
		wantError(t, old.Owe(nil, tipOf(tell(t, nil, successor))), nil)
		tell(t, old, "11") // its producer has called
		wantBehind(t, old, true)
	}
}

func TestAReplayPaysForBatchesFromBeforeAnUpgrade(t *testing.T) {
	lost := tell(t, undigested(t, tell(t, nil, "11 22")), "33")
	for _, s := range []*Store{tell(t, nil, "11"), undigested(t, tell(t, nil, "11")), undigested(t, tell(t, nil, "11 22"))} {
		wantError(t, s.Owe(map[string]uint64{"p": 3}, tipOf(lost)), nil)
		if s.NextBatch("p") == 2 {
			tell(t, s, "22")
		}
		wantBehind(t, tell(t, s, "33 44"), false)
	}
}

func TestAReplayIsComparedFromTheLostDisksUpgradeThoughItIsLongerThanItsTrail(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	// Each producer's trail is shorter for the others.
	crowded := func() *Store {
		s := tell(t, nil, "11")
		for i := range 1000 {
			b := s.NewBatch(fmt.Sprint("other", i), 1)
			must(s.Apply(t.Context(), b))
		}
		return s
	}
	rest := strings.Repeat("22 ", manifest.Comparable+10)
	tip := tipOf(tell(t, undigested(t, tell(t, nil, "11 11")), rest+"33"))
	for last, pays := range map[string]bool{"33": true, "34": false} {
		s := crowded()
		wantError(t, s.Owe(nil, tip), nil)
		s = tell(t, reopen(t, tell(t, s, "11 "+rest)), last)
		if owes := slices.Contains(s.Health().Unheard, repair.Reused); owes == pays || len(s.Health().Owed) > 0 {
			t.Errorf("after a replay that ends with %s, the store owes %v, and doubts its numbers: %v", last, s.Health().Owed, owes)
		}
	}
}
