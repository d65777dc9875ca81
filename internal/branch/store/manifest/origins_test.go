package manifest

import (
	"bytes"
	"math"
	"testing"

	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/lineage"
)

// Release 0.3.0 takes any number that four bytes follow for an origin, a time or an id.
func TestASpacesSumGivesAnEarlierReleaseNoId(t *testing.T) {
	for _, batches := range []uint64{0, 1, 2, LongestTrail, math.MaxUint32} {
		p := Progress{Batch: 2 + batches, IDs: series[uint32]{7, 0}}
		without := p.withExtras(nil)
		p.SpacesSum = spacesSum{2, math.MaxUint32}
		added, found := bytes.CutPrefix(p.withExtras(nil), without)
		d := coding.Decoder{Rest: added}
		d.Uvarint()
		if !found || len(d.Rest) >= 4 {
			t.Errorf("the sum of %d batches adds %x", batches, added)
		}
		if got := extrasOf(lineage.Claim{Batch: p.Batch, Later: p.laterClaim()}).spaces; got != p.SpacesSum {
			t.Errorf("the sum of %d batches is read as %+v", batches, got)
		}
	}
}
