package display

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fernway/treetop/client"
)

// sourcesShown is how many sources a table shows even if it has fewer keys.
const sourcesShown = 10

// sources writes, for each label that was asked for, the first limit values by their traffic.
func (p Page) sources(a *client.Answer, limit int) (s string) {
	for _, label := range slices.Sorted(maps.Keys(a.Sources)) {
		all := a.Sources[label]
		var whole float64
		for _, source := range all {
			whole += source.Traffic
		}
		var rows [][]string
		for _, source := range all[:min(limit, len(all))] {
			// A sum of seven digits beyond 2^63 is only ever shown rounded.
			bounds, name := client.Bounds{Lower: client.Count(min(source.Traffic, 1<<63))}, cmp.Or(source.Value, "(none)")
			// The answer does not have the labels of a branch that answered with a lack, so it may be in any source.
			lacks := func(m client.Missing) bool { return m.Answered() && (label != "name" || m.Branch == source.Value) }
			if source.Missing == 0 && !slices.ContainsFunc(a.Missing, lacks) {
				bounds = exactly(bounds.Lower)
			}
			switch {
			case source.Missing > 0:
				name += fmt.Sprintf(" (%s of %s missing)", grouped(source.Missing), counted(source.Branches, "branch", "branches"))
			case label != "name":
				name += fmt.Sprintf(" (%s)", counted(source.Branches, "branch", "branches"))
			}
			coverage := a.Coverage
			if label == "name" {
				coverage = atBranch(coverage, source.Value)
			}
			sum := figure(a.By, bounds, coverage)
			if a.TrafficIsEstimate { // it is then no lower bound either
				sum = about + figure(a.By, exactly(bounds.Lower), client.Coverage{})
			}
			rows = append(rows, []string{sum, shareOf(source.Traffic, whole, allCounted(a.By, a.Status, a.Coverage) && !a.TrafficIsEstimate), name})
		}
		s += "\n" + p.table("rr", []string{"ABOUT", "SHARE", strings.ToUpper(label)}, rows)
		if len(rows) < len(all) {
			s += fmt.Sprintf("… and %s more\n", grouped(len(all)-len(rows)))
		}
	}
	return s
}
