package plan

import (
	"cmp"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/fernway/treetop/internal/core/item"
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
		if got := best.sorted(); !slices.Equal(got, all[:min(n, len(all))]) {
			t.Fatalf("the best are %v", got)
		}
		if got := kth(highs, n); n <= len(all) && float64(got) != all[n-1].high || n > len(all) && got != 1 {
			t.Fatalf("the k-th is %d", got)
		}
	})
}

func TestANumberingAgreesWithAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var n numbering
		want := map[item.ID]int{}
		for _, drawn := range rapid.SliceOfN(rapid.Uint64Range(0, 400), 100, 600).Draw(t, "ids") {
			if drawn == 400 {
				n.reset()
				clear(want)
			}
			id := item.ID{Hi: drawn % 20 << 40, Lo: drawn / 20}
			_, had := want[id]
			if !had {
				want[id] = len(want)
			}
			_, found := n.find(id)
			if number, isNew := n.number(id); found != had || isNew == had || number != want[id] {
				t.Fatalf("%v has the number %d, and not %d", id, number, want[id])
			}
		}
	})
}
