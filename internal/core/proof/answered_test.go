package proof_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/proof/prooftest"
)

// Branches are missing before, during and after their lists, some are unknown, and some that answer have a gap.
func TestNoChoiceMakesAClaimAboutThoseThatAnsweredWrong(t *testing.T) {
	t.Parallel()
	closedUnbounded := uint64(0)
	for seed := range 2 * *trials {
		tr := newTrial(seed, seed%2 == 0)
		for _, b := range tr.bounds {
			if b != nil && tr.IntN(8) == 0 {
				b.Unnamed = pick(tr.Rand, item.Unnamed{byte(item.LinesLost)}, item.Unnamed{3})
			}
		}
		k := pick(tr.Rand, 1, 2, 3, 5, 30)
		deep := tr.judge(k, tr.IntN(3) == 0)
		for _, k := range []int{k, 1 + tr.IntN(k)} {
			v := deep.Top(k)
			closed, err := prooftest.CheckAnswered(v, k, func(b int) map[string]uint64 { return tr.counts[b] })
			if err := cmp.Or(err, prooftest.Check(v, k, tr.totals())); err != nil {
				t.Fatalf("seed %d, k = %d: %v", seed, k, err)
			}
			if _, bounded := v.Rest(); closed && !bounded && slices.Contains(v.CertainAmongAnswered(1), true) {
				closedUnbounded++
			}
		}
	}
	if closedUnbounded < *trials/200 {
		t.Errorf("only %d verdicts proved a top k beside an unbounded branch, so little was tested", closedUnbounded)
	}
}

func TestAMissingBranchsOwnItemTakesNoRow(t *testing.T) {
	keys := map[item.ID]string{idOf("/a"): "/a", idOf("/b"): "/b", idOf("/theirs"): "/theirs"}
	names := proof.NewNames([]item.ID{idOf("/a"), idOf("/b"), idOf("/theirs")})
	bounds := func(counts map[string]uint64) *proof.Bounds {
		var named []uint64
		for _, id := range names.IDs() {
			named = append(named, counts[keys[id]])
		}
		return &proof.Bounds{Names: names, Values: values(named...), Bits: item.FingerprintBits}
	}
	both := []*proof.Bounds{bounds(map[string]uint64{"/a": 9, "/b": 8}), bounds(map[string]uint64{"/b": 5, "/theirs": 100})}
	judge := func(k int) proof.Verdict {
		return proof.Add(anonymous(2, item.FingerprintBits), names, both).Judge(k, proof.Evidence{Key: func(id item.ID) string { return keys[id] }, GivenUp: []int{1}})
	}
	a, b, theirs := proof.Row{Key: "/a", Lower: 9, Upper: 9}, proof.Row{Key: "/b", Lower: 13, Upper: 13}, proof.Row{Key: "/theirs", Lower: 100, Upper: 100}
	for k, want := range map[int]struct {
		rows, outsiders []proof.Row
		certain         []bool
	}{
		1: {[]proof.Row{a}, []proof.Row{theirs}, []bool{true}},
		2: {[]proof.Row{b, a}, []proof.Row{theirs}, []bool{true, true}},
		3: {[]proof.Row{theirs, b, a}, nil, []bool{false, true, true}},
	} {
		for _, v := range []proof.Verdict{judge(k), judge(3).Top(k)} {
			if !slices.Equal(v.Rows(), want.rows) || !slices.Equal(v.Outsiders(), want.outsiders) || !slices.Equal(v.CertainAmongAnswered(1), want.certain) {
				t.Errorf("the top %d is %v, certain %v, with the outsiders %v; want %v", k, v.Rows(), v.CertainAmongAnswered(1), v.Outsiders(), want)
			}
		}
	}
}
