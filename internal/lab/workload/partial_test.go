package workload

import (
	"math"
	"testing"
)

func TestPartialRepliesAreAsManyAsAsked(t *testing.T) {
	t.Parallel()
	for shape, want := range map[string]float64{"mixed": 0, "mixed,partial=0.2": 0.2, "mixed,skew=0,ranged=0.3": 0.3} {
		w := mustNew(t, smallSpec(shape))
		var partial, all float64
		for n := range uint64(200) {
			for _, u := range w.AppendBatch(nil, 0, w.Branches[0].LoadBatches+1+n) {
				whole := u.Values[0] * w.Saved(u.Item)
				if u.Values[1] == 0 || u.Values[1] > whole {
					t.Fatalf("%s: %d requests save %d bytes of %d", shape, u.Values[0], u.Values[1], whole)
				}
				partial, all = partial+float64(oneIf(u.Values[1] < whole)), all+1
			}
		}
		if math.Abs(partial/all-want) > want/6 {
			t.Errorf("%s: %.3f of the replies are partial", shape, partial/all)
		}
	}
}
