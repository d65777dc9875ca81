package proof_test

import (
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof/prooftest"
)

// Full branches have had traffic beyond their counts: for keys that others know, and for new ones that sort first or last.
func TestNoUnnamedTrafficMakesAVerdictWrong(t *testing.T) {
	t.Parallel()
	certain := uint64(0)
	for seed := range *trials {
		tr := newTrial(seed, false)
		totals, full := tr.totals(), false
		victim := pick(tr.Rand, append([]string{"!new", "~new"}, tr.keys...)...)
		for _, b := range tr.bounds {
			if b == nil || tr.IntN(2) == 0 {
				continue
			}
			unnamed := tr.value()
			b.Unnamed, full = item.Unnamed{byte(item.LevelOf(unnamed))}, full || unnamed > 0
			if tr.IntN(20) == 0 {
				b.Unnamed, unnamed, full = item.Unnamed{byte(item.CountersFull)}, 4*item.MaxValue, true
			}
			totals[pick(tr.Rand, victim, victim, pick(tr.Rand, tr.keys...))] += unnamed
		}
		k := pick(tr.Rand, 1, 1, 2, 3, 30)
		counted := tr.judge(k+tr.IntN(2), tr.IntN(3) > 0).Top(k)
		v := counted.WithUnnamed()
		if err := prooftest.Check(v, k, totals); err != nil || v.Exact() != (counted.Exact() && !full) {
			t.Fatalf("seed %d: %v; some branch is full: %t, and the verdict is exact: %t", seed, err, full, v.Exact())
		}
		// An outcome serves many questions, so its own verdict must stay as it was.
		if err := prooftest.Check(counted, k, tr.totals()); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if rows := v.Rows(); full && len(rows) > 0 && v.Certain(rows[0]) {
			certain++
		}
	}
	if certain < *trials/100 {
		t.Errorf("only %d rows were certain beside a full branch, so little was tested", certain)
	}
}
