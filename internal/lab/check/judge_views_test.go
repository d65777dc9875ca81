package check

import (
	"math"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestASeriesHasAnUpperBoundOnlyIfAllTrafficWasCounted(t *testing.T) {
	for name, c := range map[string]struct {
		client.Coverage
		want float64
	}{
		"all":                 {client.Coverage{}, 7},
		"all of this counter": {client.Coverage{PartlyCounted: map[string]client.PartialCount{"misses": {}}}, 7},
		"part of it":          {client.Coverage{PartlyCounted: map[string]client.PartialCount{"requests": {}}}, math.Inf(1)},
		"all but a loss":      {client.Coverage{WrittenOff: []client.WriteOff{{}}}, math.Inf(1)},
	} {
		a := &client.Answer{By: "requests", Coverage: c.Coverage, Items: []client.Item{{Key: "/a", Lower: 7, Upper: new(client.Count(7))}}}
		if got := seriesOf(a)[`treetop_standing_upper{counter="requests",key="/a",`]; got != c.want {
			t.Errorf("with %s counted the judge expects %g, want %g", name, got, c.want)
		}
	}
}
