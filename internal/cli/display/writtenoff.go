package display

// A loss that was written off leaves an answer exact over what the branches still have. Its
// figures are then only lower bounds on the traffic, and every output names the branches.

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

// lateStarters is how many branches began to count late. One that has lost its early batches did not.
func lateStarters(coverage client.Coverage) int {
	if late := coverage.LateStart; late != nil {
		return late.Branches - late.WrittenOff
	}
	return 0
}

// lossExamples names the first few branches, each with the time of what it has lost.
func lossExamples(all []client.WriteOff, now time.Time) (examples []string) {
	for _, w := range all[:min(len(all), namedMissing)] {
		examples = append(examples, w.Branch+" "+whenLost(w.Loss, now))
	}
	return examples
}

func whenLost(lost client.Loss, now time.Time) string {
	if lost.Since == nil {
		return "before " + moment(lost.Until, now)
	}
	return "between " + moment(*lost.Since, now) + " and " + moment(lost.Until, now)
}

// writtenOffCell has, for CSV, the names of the branches with a loss.
func writtenOffCell(coverage client.Coverage) string {
	var names []string
	for _, w := range coverage.WrittenOff {
		names = append(names, w.Branch)
	}
	return strings.Join(names, " ")
}

// HistoryCoverage returns that of a history's last period, with the losses and the removed branches of all its periods.
func HistoryCoverage(h *client.History) (coverage client.Coverage) {
	var all []client.WriteOff
	for _, point := range h.Points {
		coverage = point.Coverage
		for _, w := range point.WrittenOff {
			// The points are in order of time, so a later loss only moves the end.
			if i := slices.IndexFunc(all, func(known client.WriteOff) bool { return known.Branch == w.Branch }); i >= 0 {
				all[i].Until = w.Until
			} else {
				all = append(all, w)
			}
		}
	}
	slices.SortFunc(all, func(a, b client.WriteOff) int { return cmp.Compare(a.Branch, b.Branch) })
	coverage.WrittenOff = all
	coverage.Closed, coverage.ClosedButCounting = closuresOfAll(h)
	if len(h.Points) > 0 {
		coverage.Removed = h.Points[0].Removed // a branch that is missed later is missed from the start
	}
	return coverage
}
