package plan

import (
	"fmt"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
)

func TestARegionsItemIsEstimatedForTheWholeRegion(t *testing.T) {
	var lists []list
	for b := range 400 {
		lists = append(lists, list{weight: 1e6, rest: 100, region: fmt.Sprint(b / 40)})
	}
	e := newEstimator(lists)
	for name, c := range map[string]struct {
		holders, step int
		value         float32
		least, most   float64
	}{
		"on half of its region's lists": {20, 1, 120, 3600, 4800},
		"in several regions":            {20, 10, 120, 2400, 2400},
		"at two neighbours":             {2, 1, 120, 240, 240},
		"too large to be hidden":        {20, 1, 1e4, 2e5, 2e5 + 4000},
	} {
		var o observed
		for i := range c.holders {
			e.observe(&o, c.value, i*c.step)
		}
		if high := e.candidate(&o, item.ID{}).high; high < c.least || high > 1.01*c.most || !e.mayReach(&o, high) {
			t.Errorf("an item %s may have %.0f", name, high)
		}
	}
}
