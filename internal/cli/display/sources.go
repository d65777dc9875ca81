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
		var whole client.Figure[float64]
		for i, source := range all {
			if f := a.SourceFigure(label, source); i == 0 {
				whole = f
			} else {
				whole = whole.Plus(f)
			}
		}
		var rows [][]string
		for _, source := range all[:min(limit, len(all))] {
			name := cmp.Or(source.Value, "(none)")
			switch {
			case source.Missing > 0:
				name += fmt.Sprintf(" (%s of %s missing)", grouped(source.Missing), counted(source.Branches, "branch", "branches"))
			case label != "name":
				name += fmt.Sprintf(" (%s)", counted(source.Branches, "branch", "branches"))
			}
			sum := a.SourceFigure(label, source)
			rows = append(rows, []string{figure(a.By, sum), percentage(client.Share(sum, whole)), name})
		}
		s += "\n" + p.table("rr", []string{"ABOUT", "SHARE", strings.ToUpper(label)}, rows)
		if len(rows) < len(all) {
			s += fmt.Sprintf("… and %s more\n", grouped(len(all)-len(rows)))
		}
	}
	return s
}
