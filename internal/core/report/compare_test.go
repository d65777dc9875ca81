package report

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/fernway/treetop/internal/core/report/reporttest"
)

func TestExcessesBoundEveryRise(t *testing.T) {
	for seed := range uint64(200) {
		r, now, before := rand.New(rand.NewPCG(seed, 0)), map[string]uint64{}, map[string]uint64{}
		for i := range 60 {
			now[fmt.Sprint(i)], before[fmt.Sprint(i)] = r.Uint64N(1<<r.IntN(12)), r.Uint64N(1<<r.IntN(12))
		}
		compared, kept := 1+r.IntN(120), 1+r.IntN(120)
		risen := findRisen(reporttest.NewTable(now), reporttest.NewTable(before), compared, kept)
		table := risen.Table(nil)
		if table.Histogram().Above(0) > kept || min(compared, kept) >= len(now) && risen.Floor > 0 {
			t.Fatalf("seed %d: %d items of %d, above %d", seed, table.Histogram().Above(0), kept, risen.Floor)
		}
		for key, value := range now {
			if got, want := table.Value(reporttest.Secret.ID([]byte(key))), value-min(value, before[key]+risen.Floor); got != want {
				t.Fatalf("seed %d: %s has the excess %d, want %d", seed, key, got, want)
			}
		}
	}
}
