package question

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// NameLabel stands for a branch's own name wherever a label can.
const NameLabel = "name"

// readSources returns the labels by which an answer is to break down its traffic.
func (svc *Service) readSources(query *httpapi.Query) []string {
	labels := query.All("sources")
	for i, label := range labels {
		labels[i] = svc.readLabel(query, "sources", label)
	}
	return slices.Compact(slices.Sorted(slices.Values(labels)))
}

// readLabel returns the roster's spelling of the label that a parameter names.
func (svc *Service) readLabel(query *httpapi.Query, parameter, label string) string {
	current := svc.Ledger.Roster()
	if spelt, ok := (&answer.Roster{Labels: current.Labels}).Label(label); ok {
		return spelt
	}
	// Before the roster is read, the question is refused for that.
	if current.Version > 0 {
		query.Failf("%s must be one of the roster's labels (%s), not %q", parameter, strings.Join(append([]string{NameLabel}, current.Labels...), ", "), label)
	}
	return label
}

// sources adds up the traffic of the branches that answered, for each value of a label, with the largest first.
func sources(roster *answer.Roster, label string, parts []answerPart, missing []client.Missing) []client.Source {
	sums := map[string]client.Source{}
	add := func(branch string, missing int, traffic float64) {
		value := branch
		if label != NameLabel {
			place, _ := slices.BinarySearchFunc(roster.Entries, branch, func(e answer.Entry, name string) int { return cmp.Compare(e.Name, name) })
			value = roster.Entries[place].Labels[label]
		}
		sum := sums[value]
		sums[value] = client.Source{Value: value, Branches: sum.Branches + 1, Missing: sum.Missing + missing, Traffic: sum.Traffic + traffic}
	}
	for _, p := range parts {
		if !p.missing {
			add(p.branch, 0, p.traffic)
		}
	}
	for _, m := range missing {
		add(m.Branch, 1, 0)
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b client.Source) int {
		return cmp.Or(cmp.Compare(b.Traffic, a.Traffic), cmp.Compare(a.Value, b.Value))
	})
}
