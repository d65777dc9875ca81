package display

import (
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

func TestNoCSVGivesZeroForWhatWasNotCounted(t *testing.T) {
	coverage := client.Coverage{PartlyCounted: map[string]client.PartialCount{"misses": {Branches: 1, Never: 1}}}
	zero, bounds := map[string]client.Count{"misses": 0}, map[string]client.Bounds{"misses": {Upper: new(client.Count(0))}}
	g := client.Group{Answered: 1, Counters: bounds, PartlyCounted: []string{"misses"}}
	for name, rows := range map[string][][]string{
		"traffic": TrafficRows(&client.Traffic{Groups: []client.Group{g}, Total: g, Coverage: coverage}),
		"item":    ItemRows(&client.ItemAnswer{Lower: zero, Holders: []client.Holder{{Values: zero}}, Coverage: coverage}),
		"history": HistoryRows(&client.History{Points: []client.Point{{Lower: zero, Coverage: coverage}}}),
		"top":     TopRows(&client.Answer{Items: []client.Item{{Also: bounds}}, Coverage: coverage}, time.Time{}, "misses"),
	} {
		if cell := rows[1][max(slices.Index(rows[0], "misses"), slices.Index(rows[0], "misses_upper"))]; cell != "" {
			t.Errorf("%s has %q", name, cell)
		}
	}
}
