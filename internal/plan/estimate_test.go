package plan

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
)

func TestSelectingAgreesWithSorting(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		highs, n := rapid.SliceOfN(rapid.Uint64Range(1, 30), 1, 200).Draw(t, "highs"), rapid.IntRange(1, 40).Draw(t, "n")
		var all []candidate
		best := shortlist{n: n}
		for i, high := range highs {
			all = append(all, candidate{id: item.ID{Lo: uint64(len(highs) - i)}, high: float64(high)})
			best.add(all[i])
		}
		slices.SortFunc(all, func(a, b candidate) int { return cmp.Or(cmp.Compare(b.high, a.high), a.id.Compare(b.id)) })
		if got := bestCandidates(best.kept, n); !slices.Equal(got, all[:min(n, len(all))]) {
			t.Fatalf("the best are %v", got)
		}
		if got := kth(highs, n); n <= len(all) && float64(got) != all[n-1].high || n > len(all) && got != 1 {
			t.Fatalf("the k-th is %d", got)
		}
	})
}

// The ids are spread as hashes are, or crowd together as those of a rogue may, and reach both ends of their range.
func TestEveryItemIsInOneGroup(t *testing.T) {
	for _, most := range []uint64{0, 5, math.MaxUint64} {
		r, want, lists := rand.New(rand.NewPCG(1, most)), map[item.ID]uint64{}, make([][]proof.Entry, 4)
		ids := []item.ID{{}, {Hi: most, Lo: 1}}
		for range groupEntries {
			ids = append(ids, item.ID{Hi: r.Uint64() & most, Lo: r.Uint64()})
		}
		for _, id := range proof.NewNames(ids).IDs() {
			for list := r.IntN(3); list < 3; list++ {
				lists[list], want[id] = append(lists[list], proof.Entry{ID: id, Value: 7}), want[id]+7<<list
			}
		}
		got := map[item.ID]uint64{}
		for g := range groups(lists) {
			sums := make([]uint64, len(g.ids))
			for _, l := range g.listed {
				sums[l.item] += l.value << l.list
			}
			for i, id := range g.ids {
				got[id] = sums[i]
			}
		}
		if !maps.Equal(got, want) {
			t.Errorf("ids up to %x: %d items came as %d, or with other values", most, len(want), len(got))
		}
	}
}
