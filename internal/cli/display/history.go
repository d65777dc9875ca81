package display

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

// barCells is the length of the longest bar of a history.
const barCells = 24

func periodName(p client.Period) string {
	if p == client.FiveMinutes {
		return "five-minute period"
	}
	return string(p)
}

// HistoryCounters returns the names of a history's counters, sorted.
func HistoryCounters(h *client.History) []string {
	if len(h.Points) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(h.Points[0].Lower))
}

// History writes a line for each period, with a bar for the counter by.
func (p Page) History(q client.HistoryQuestion, by string, h *client.History) string {
	counters := HistoryCounters(h)
	title, style := fmt.Sprintf("%s, %s by %s%s", cmp.Or(h.Key, "Traffic"), by, periodName(h.Period), p.scope(client.Question{Of: HistoryCoverage(h).Of, Prefix: h.Prefix, ByPath: h.ByPath, Where: q.Where, Contains: q.Contains, Exclude: q.Exclude, Suffix: q.Suffix}, nil, nil)), good
	if h.Status != client.Exact {
		title, style = "INCOMPLETE: "+title, warning
	}
	var largest client.Count
	for _, point := range h.Points {
		largest = max(largest, point.Lower[by])
	}
	var rows [][]string
	seen := false
	for _, point := range h.Points {
		row := []string{moment(point.Since, p.Now)}
		if h.Period == client.Month { // its middle is in that month in any zone
			row[0] = point.Since.Add(point.Until.Sub(point.Since) / 2).UTC().Format("2006-01")
		}
		for _, counter := range counters {
			row, seen = append(row, figure(counter, point.Figure(counter))), seen || point.Lower[counter] > 0
		}
		var bar string
		if n := point.Lower[by]; n > 0 {
			bar = strings.Repeat("█", max(1, int(barCells*float64(n)/float64(largest))))
		}
		rows = append(rows, append(row, bar))
	}
	header := strings.Split(strings.ToUpper("from\t"+strings.Join(counters, "\t")+"\t"), "\t")
	s := p.paragraph(bold, title) + "\n" + p.table("l"+strings.Repeat("r", len(counters)), header, rows) + "\n"
	if !seen && h.Key != "" {
		s += p.paragraph(plain, noSuchKey(q.Of, h.ByPath))
	}
	return s + p.paragraph(style, HistoryVerdict(h, p.Now))
}

// HistoryVerdict says how far a history can be trusted.
func HistoryVerdict(h *client.History, now time.Time) string {
	var incomplete, late int
	partly := map[string]bool{}
	var unverified *client.Unverified
	all := HistoryCoverage(h)
	lasting := client.Coverage{WrittenOff: all.WrittenOff, Removed: all.Removed, Closed: all.Closed, ClosedButCounting: all.ClosedButCounting}
	for _, point := range h.Points {
		unverified = cmp.Or(unverified, point.Unverified)
		lasting.NotFed, lasting.BytesServed = point.NotFed, cmp.Or(point.BytesServed, lasting.BytesServed)
		if len(point.Missing) > 0 {
			incomplete++
		}
		if lateStarters(point.Coverage) > 0 {
			late++
		}
		for counter := range point.PartlyCounted {
			partly[counter] = true
		}
	}
	s := fmt.Sprintf("EXACT: summed over %s.", counted(h.Branches, "branch", "branches"))
	if h.Status != client.Exact {
		s = "INCOMPLETE:"
	}
	if incomplete > 0 {
		s += fmt.Sprintf(" Branches are missing from %d of %d %ss, whose true totals may be higher.", incomplete, len(h.Points), periodName(h.Period))
	}
	s += unverifiedNote(unverified, now)
	if len(partly) > 0 {
		s += fmt.Sprintf(" Not counted in full in some %ss: %s.", periodName(h.Period), strings.Join(slices.Sorted(maps.Keys(partly)), ", "))
	}
	if late > 0 {
		s += fmt.Sprintf(" Some branches were not counting yet in %d of %d %ss.", late, len(h.Points), periodName(h.Period))
	}
	for _, note := range CoverageNotes(lasting, h.Branches, now) {
		s += " " + note
	}
	if h.NotKept > 0 {
		s += fmt.Sprintf(" This leaves out %s that the fleet does not keep.", counted(h.NotKept, periodName(h.Period), periodName(h.Period)+"s"))
	}
	return s + fmt.Sprintf(" The last %s is still under way.", periodName(h.Period))
}

// HistoryRows returns a history for CSV, header first. The counts of an incomplete row are lower bounds, and those from before any counting are empty.
func HistoryRows(h *client.History) [][]string {
	counters := HistoryCounters(h)
	rows := [][]string{slices.Concat([]string{"since", "until"}, counters, []string{"status", "missing"}, coverageHeader, caveatHeader)}
	for _, point := range h.Points {
		row := []string{stamp(&point.Since), stamp(&point.Until)}
		for _, counter := range counters {
			row = append(row, countCell(point.Figure(counter)))
		}
		rows = append(rows, slices.Concat(row, []string{string(point.Status), strconv.Itoa(len(point.Missing))},
			coverageCells(point.Coverage), caveatCells(point.Unverified, point.Missing, point.Coverage)))
	}
	coverageOf := func(i int) client.Coverage { return h.Points[i].Coverage }
	return withClosures(withLastColumns(rows, coverageOf), coverageOf)
}
