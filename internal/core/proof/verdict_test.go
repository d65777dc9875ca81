package proof

import (
	"fmt"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
)

// A matcher takes tens of KB, and one for each row outran the collector.
func TestAFilterCostsAVerdictNoMemoryForEachRow(t *testing.T) {
	const rows = 1000
	filter, err := item.NewFilter(nil, []string{"thumbnail"}, nil)
	if err != nil {
		t.Fatal(err)
	}
	allocations := func(selection item.Selection) float64 {
		q, keys, ids := &Question{Selection: selection, Branches: []string{"b0"}, Bits: item.FingerprintBits}, map[item.ID]string{}, []item.ID{}
		for i := range rows {
			key := fmt.Sprint("/", i)
			id := q.Secret.ID([]byte(key))
			keys[id], ids = key, append(ids, id)
		}
		names := NewNames(ids)
		sum := Add(q, names, []*Bounds{{Names: names, Values: PackValues(make([]uint64, rows)), Bits: q.Bits}})
		return testing.AllocsPerRun(3, func() { sum.Judge(rows, Evidence{Key: func(id item.ID) string { return keys[id] }}) })
	}
	if plain, filtered := allocations(item.Selection{}), allocations(item.Selection{Filter: filter}); filtered > plain+2*rows {
		t.Errorf("%d rows take %.0f allocations with a filter, and %.0f without", rows, filtered, plain)
	}
}
