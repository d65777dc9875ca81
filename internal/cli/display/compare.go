package display

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

// measure names what an answer ranks by.
func measure(a *client.Answer) string {
	if a.Sort == client.ByRise {
		return "rise in " + a.By
	}
	return a.By
}

// compareColumns returns the columns of an answer that compares two windows.
func compareColumns(a *client.Answer) (columns []column) {
	if a.Before == nil {
		return nil
	}
	if a.Sort == client.ByRise {
		columns = append(columns, column{"NOW", func(it client.Item) string { return figure(a.By, a.Figure(a.By, it.Count())) }})
	}
	return append(columns,
		column{"BEFORE", func(it client.Item) string { return figure(a.By, a.EarlierFigure(it)) }},
		column{"CHANGE", func(it client.Item) string { return change(a, it) }})
}

// change compares an item's rates in the two windows, or else those at the branches that answered, which is marked.
func change(a *client.Answer, it client.Item) string {
	now, before, kind := it.Count().Lower, it.Before.Lower, min(a.Figure(a.By, it.Count()).Kind(), a.EarlierFigure(it).Kind())
	switch {
	case !a.Comparable() || len(a.Missing) > 0 && it.Answered == nil:
		return unknown
	case len(a.Missing) > 0 && !a.Unproven():
		now, before = it.Answered.Values[a.By], *it.Answered.Before
	}
	return changeBetween(now, before, a.Before.LengthRatio, kind)
}

// CompareNotes returns some sentences on an answer's earlier window: where it is, and what was not counted in it.
func CompareNotes(a *client.Answer, now time.Time) []string {
	e := a.Before
	if e == nil {
		return nil
	}
	s := fmt.Sprintf("Before is from %s to %s.", moment(e.Since, now), moment(e.Until, now))
	if e.LengthRatio >= 1.05 {
		s += fmt.Sprintf(" That is %.1f times as long, since branches keep no finer times. The change allows for that", math.Round(10*e.LengthRatio)/10)
		if a.Sort == client.ByRise {
			s += ", but the rise does not"
		}
		s += "."
	}
	if note := EarlierCaveats(a, now); note != "" {
		return []string{s, "In that window: " + note}
	}
	return []string{s}
}

// EarlierCaveats says what was not counted in an answer's earlier window, if it has one.
func EarlierCaveats(a *client.Answer, now time.Time) string {
	if a.Before == nil {
		return ""
	}
	return strings.Join(CoverageNotes(a.Before.Coverage(), a.Branches, now), " ")
}

// riseOutlook is outlook for an answer by rise that has bounds.
func riseOutlook(a *client.Answer) string {
	certain := len(slices.DeleteFunc(slices.Clone(a.Items), func(it client.Item) bool { return !it.Certain }))
	return fmt.Sprintf("Each row's rise is exact, and %s of %s certain to be in the top %s. A key that is not listed may have risen by up to %s.",
		grouped(certain), counted(len(a.Items), "row is", "rows are"), grouped(a.K), amount(a.By, *a.UnlistedUpper, up))
}

// withComparison adds to the rows of TopRows those of an earlier window.
func withComparison(rows [][]string, a *client.Answer) [][]string {
	if a.Before == nil {
		return rows
	}
	rows[0] = append(rows[0], "now_lower", "now_upper", "before_lower", "before_upper", "before_since", "before_until",
		"before_partly_counted", "before_late_start", "before_bytes_served")
	earlier := a.Before.Coverage()
	common := []string{stamp(&a.Before.Since), stamp(&a.Before.Until), coverageCells(earlier)[0], lateCell(earlier), servedCell(earlier)}
	for i := 1; i < len(rows); i++ {
		own := make([]string, 4)
		if i <= len(a.Items) {
			own = append(boundCells(a.Figure(a.By, a.Items[i-1].Count())), boundCells(a.EarlierFigure(a.Items[i-1]))...)
		}
		rows[i] = slices.Concat(rows[i], own, common)
	}
	return rows
}

// withEarlierLosses ends the rows of a comparison with the branches that have a loss in its earlier window.
func withEarlierLosses(rows [][]string, before *client.Earlier) [][]string {
	if before == nil {
		return rows
	}
	rows[0] = append(rows[0], "before_written_off")
	for i := 1; i < len(rows); i++ {
		rows[i] = append(rows[i], writtenOffCell(before.Coverage()))
	}
	return rows
}
