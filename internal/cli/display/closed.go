package display

import (
	"fmt"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
)

// During words the time of a closure.
func During(c client.Closure, now time.Time) string {
	until := "until further notice"
	if !c.Until.IsZero() {
		until = "until " + moment(c.Until, now)
	}
	return "from " + moment(c.Since, now) + " " + until
}

func closedNames(closed []client.ClosedBranch) (names []string) {
	for _, c := range closed {
		names = append(names, c.Branch)
	}
	return names
}

// closureNotes says which branches were left out as closed, and which closed ones may be counting.
func closureNotes(coverage client.Coverage) (notes []string) {
	if names := closedNames(coverage.Closed); len(names) > 0 {
		notes = append(notes, fmt.Sprintf("Left out as closed: %s.", firstFew(names, namedMissing, ", ")))
	}
	isOff := func(c client.ClosedBranch) bool { return !c.Connected }
	if names := closedNames(slices.DeleteFunc(slices.Clone(coverage.Closed), isOff)); len(names) > 0 {
		notes = append(notes, fmt.Sprintf("Closed but connected, so perhaps counting: %s.", firstFew(names, namedMissing, ", ")))
	}
	if names := coverage.ClosedButCounting; len(names) > 0 {
		notes = append(notes, fmt.Sprintf("Closed but counting, and so included: %s. 'treetop reopen' ends a closure.", firstFew(names, namedMissing, ", ")))
	}
	return notes
}

// withClosures adds to rows of CSV the first names of the branches that closureNotes tells of.
func withClosures(rows [][]string, coverageOf func(row int) client.Coverage) [][]string {
	rows[0] = append(rows[0], "closed", "closed_but_counting")
	for i := 1; i < len(rows); i++ {
		coverage := coverageOf(i - 1)
		rows[i] = append(rows[i], firstFew(closedNames(coverage.Closed), namedInCSV, " "), firstFew(coverage.ClosedButCounting, namedInCSV, " "))
	}
	return rows
}

// closuresOfAll returns the closed branches of all of a history's periods.
func closuresOfAll(h *client.History) (closed []client.ClosedBranch, counting []string) {
	seen := map[string]bool{}
	for _, point := range h.Points {
		for _, c := range point.Closed {
			if !seen[c.Branch] {
				closed, seen[c.Branch] = append(closed, c), true
			}
		}
		counting = append(counting, point.ClosedButCounting...)
	}
	slices.Sort(counting)
	return closed, slices.Compact(counting)
}
