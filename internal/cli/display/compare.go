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

func earlierCoverage(e *client.Earlier) client.Coverage {
	return client.Coverage{PartlyCounted: e.PartlyCounted, LateStart: e.LateStart, BytesServed: e.BytesServed, WrittenOff: e.WrittenOff}
}

// compared returns an answer with its ComparedItems.
func compared(a *client.Answer) *client.Answer {
	shown := *a
	shown.Items = a.ComparedItems()
	return &shown
}

// compareColumns returns the columns of an answer that compares two windows.
func compareColumns(a *client.Answer) (columns []column) {
	if a.Before == nil {
		return nil
	}
	if a.Sort == client.ByRise {
		columns = append(columns, column{"NOW", func(it client.Item) string { return figure(a.By, it.Count(), a.Coverage) }})
	}
	return append(columns,
		column{"BEFORE", func(it client.Item) string { return figure(a.By, *it.Before, earlierCoverage(a.Before)) }},
		column{"CHANGE", func(it client.Item) string { return change(a, it) }})
}

// change compares an item's rates in the two windows, or else those at the branches that answered, which is marked.
func change(a *client.Answer, it client.Item) string {
	now, before, mark := it.Count().Lower, it.Before.Lower, ""
	switch {
	case !a.Comparable() || len(a.Missing) > 0 && it.Answered == nil:
		return unknown
	case len(a.Missing) > 0 && !a.Unproven():
		now, before, mark = it.Answered.Values[a.By], *it.Answered.Before, about
	}
	return changeBetween(now, before, a.Before.LengthRatio, mark)
}

// changeBetween compares two counts, of which the earlier is over lengthRatio times as long.
func changeBetween(now, before client.Count, lengthRatio float64, mark string) string {
	if before == 0 && now == 0 {
		return unknown
	} else if before == 0 {
		return mark + "new"
	}
	factor := float64(now) * lengthRatio / float64(before)
	if factor >= 10 {
		return mark + "×" + grouped(uint64(min(math.Round(factor), 1e15)))
	}
	return fmt.Sprintf("%s%+d%%", mark, int(math.Round(100*factor))-100)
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
	return strings.Join(CoverageNotes(earlierCoverage(a.Before), a.Branches, now), " ")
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
	earlier := earlierCoverage(a.Before)
	common := []string{stamp(&a.Before.Since), stamp(&a.Before.Until), coverageCells(earlier)[0], lateCell(earlier), servedCell(earlier)}
	for i := 1; i < len(rows); i++ {
		own := make([]string, 4)
		if i <= len(a.Items) {
			now, before := a.Items[i-1].Count(), a.Items[i-1].Before
			own = []string{decimal(&now.Lower), decimal(now.Upper), decimal(&before.Lower), decimal(before.Upper)}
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
		rows[i] = append(rows[i], writtenOffCell(earlierCoverage(before)))
	}
	return rows
}
