//go:build e2e

package e2e

import (
	"net/http"
	"os"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/ship"
)

// The keys are referrers, which a visitor chooses. One line has no cache status, so the branch has a gap in bytes_saved.
func TestOneVisitorCannotMakeABranchThatHasRoomPassForFull(t *testing.T) {
	s := newWatchedShop(t)
	s.check(os.WriteFile(s.log, []byte("shop.example 100 HIT\nshop.example 100\n"+client.OtherKey+" 7 HIT\n"), 0o600))
	config := s.shipper(true, false)
	config.Rules.Pattern = `^(?P<key>\S+) (?P<bytes>\d+)(?: (?P<cache>\w+))?$`
	s.check(ship.Run(t.Context(), config))
	s.c.await("b1", client.StateUp)
	s.c.wantBounds("by=bytes_saved", "exact shop.example=100 (other)=7")
}

// Unless the counters are partly counted, tables show the branch's own sums and ratios as if they were whole.
func TestABatchThatLacksKeysHasCountedNoCounterInFull(t *testing.T) {
	t.Parallel()
	for name, lines := range map[string]string{"some keys are left": "/a\t1\t1\t1\t1\n", "none is left": ""} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "b1")
			c, b := r.coordinator(0), r.branch("b1")
			b.post(allCounters + "/full\t2\t2\t1\t1\n")
			header := http.Header{"Content-Type": {"text/tab-separated-values"}, client.LacksKeysHeader: {"true"}}
			if !b.postAnonymousWithHeader(header, allCounters+lines) {
				t.Fatal("the batch was refused")
			}
			c.await("b1", client.StateUp)
			a := must(c.api.Item(t.Context(), "/full", client.Question{}))(t)
			if a.Status != client.Incomplete || len(a.PartlyCounted) != len(a.Lower) || a.HitRatio != nil {
				t.Errorf("the answer is %s, has a hit ratio: %t, and has as partly counted %v", a.Status, a.HitRatio != nil, a.PartlyCounted)
			}
		})
	}
}
