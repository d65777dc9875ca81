package oracle

import (
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/workload"
)

func TestChecksTraffic(t *testing.T) {
	o := newOracle(t, "shared", 9)
	groupOf := make([]string, len(o.Workload.Branches))
	groupOf[3] = "north"
	for want, change := range map[string]func(*client.Traffic){
		"":                  func(*client.Traffic) {},
		"the keys under":    func(a *client.Traffic) { a.Total.Counters = nil },
		`the group "north"`: func(a *client.Traffic) { a.Groups[0].Name = "south" },
		"0 groups of 1":     func(a *client.Traffic) { a.Groups = nil },
		"a missing branch": func(a *client.Traffic) {
			a.Total.Counters["misses"] = client.Bounds{Lower: a.Total.Counters["misses"].Lower}
		},
	} {
		var sums workload.Values
		for n := range uint64(45) {
			for _, u := range o.Workload.AppendBatch(nil, 3, n+1) {
				sums.Add(u.Values, 1)
			}
		}
		g := client.Group{Name: "north", Counters: map[string]client.Bounds{}}
		for c, counter := range workload.CounterNames {
			g.Counters[counter] = client.Bounds{Lower: client.Count(sums[c]), Upper: new(client.Count(sums[c]))}
		}
		answer := &client.Traffic{Status: client.Exact, Groups: []client.Group{g}, Total: g, Snapshots: map[string]client.Snapshot{"b0003": {Seq: 45}}}
		change(answer)
		c := o.TrafficCase(Case{Branches: []int{3}, Fresh: after(45)}, groupOf, answer)
		if got := faultsOf(t, o, c); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("found %q, want %q", got, want)
		}
	}
}
