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

// CoverageNotes returns some sentences on what was not counted, in an answer over so many branches.
// Counters of which the same is to be said share one.
func CoverageNotes(coverage client.Coverage, of int, now time.Time) (notes []string) {
	who := func(n int, examples []string) string {
		names := strings.Join(examples, ", ")
		if n > len(examples) {
			names += ", …"
		}
		return fmt.Sprintf("%s of %s (%s)", grouped(n), counted(of, "branch", "branches"), names)
	}
	var endings []string
	subjects := map[string][]string{}
	for _, counter := range slices.Sorted(maps.Keys(coverage.PartlyCounted)) {
		partial := coverage.PartlyCounted[counter]
		since, dated := coverage.CountedSince[counter]
		how := "only partly counted"
		switch {
		case partial.Unknown == partial.Branches:
			how = "not known to be counted"
		case dated:
			how = "counted in full only since " + moment(since, now)
		case partial.Never == partial.Branches:
			how = "not counted"
		}
		if coverage.Of != "" {
			how = strings.Replace(how, "counted", "counted by "+coverage.Of, 1)
		}
		ending := fmt.Sprintf("%s at %s.", how, who(partial.Branches, partial.Examples))
		if subjects[ending] == nil {
			endings = append(endings, ending)
		}
		subjects[ending] = append(subjects[ending], counter)
	}
	for _, ending := range endings {
		counters := subjects[ending]
		last := len(counters) - 1
		subject := counters[last] + " was "
		if last > 0 {
			subject = strings.Join(counters[:last], ", ") + " and " + counters[last] + " were "
		}
		notes = append(notes, subject+ending)
	}
	if all := coverage.WrittenOff; len(all) > 0 {
		notes = append(notes, fmt.Sprintf("Counts were lost and written off at %s, so the figures may be too low.", who(len(all), lossExamples(all, now))))
	}
	if names := removedNames(coverage); len(names) > 0 {
		notes = append(notes, fmt.Sprintf("This lacks the counts of %s taken off the roster (%s).",
			counted(len(names), "branch that was", "branches that were"), firstFew(names, namedMissing, ", ")))
	}
	if late, n := coverage.LateStart, lateStarters(coverage); n > 0 && late.Never == late.Branches {
		notes = append(notes, fmt.Sprintf("Counting had not begun at %s.", who(n, late.Examples)))
	} else if n > 0 {
		notes = append(notes, fmt.Sprintf("Counting began only after the window's start at %s.", who(n, late.Examples)))
	}
	if n := len(coverage.NotFed); n > 0 {
		notes = append(notes, fmt.Sprintf("A shipper has stopped or is far behind at %s, so the counts from there are old.", who(n, coverage.NotFed[:min(n, namedMissing)])))
	}
	if served := coverage.BytesServed; served != nil {
		notes = append(notes, fmt.Sprintf("Bytes are those served, and not those fetched, at %s, whose logs do not say what was fetched.", who(served.Branches, served.Examples)))
	}
	return append(notes, closureNotes(coverage)...)
}

func removedNames(coverage client.Coverage) (names []string) {
	for _, r := range coverage.Removed {
		names = append(names, r.Branch)
	}
	return names
}

func nothingCounted(coverage client.Coverage) bool {
	return coverage.LateStart != nil && coverage.LateStart.NothingCounted
}

func (p Page) coverageNotes(coverage client.Coverage, of int) (s string) {
	for _, note := range CoverageNotes(coverage, of, p.Now) {
		s += p.paragraph(warning, note)
	}
	return s
}

var coverageHeader = []string{"partly_counted", "not_fed"}

// coverageCells returns, for CSV, the names of the counters that were partly counted, and how many branches are not fed.
func coverageCells(coverage client.Coverage) []string {
	return []string{strings.Join(slices.Sorted(maps.Keys(coverage.PartlyCounted)), " "), strconv.Itoa(len(coverage.NotFed))}
}

// caveatHeader names some columns of every answer's CSV.
var caveatHeader = []string{"unverified", "gaps", "bytes_served"}

// caveatCells returns why an answer is unverified, how many of its branches have a gap, and at how many its bytes are those served.
func caveatCells(unverified *client.Unverified, missing []client.Missing, coverage client.Coverage) []string {
	gaps := 0
	for _, m := range missing {
		if m.Gap && !m.NotCounted {
			gaps++
		}
	}
	return []string{cmp.Or(unverified, &client.Unverified{}).Reason, strconv.Itoa(gaps), servedCell(coverage)}
}

func servedCell(coverage client.Coverage) string {
	return strconv.Itoa(cmp.Or(coverage.BytesServed, &client.BytesServed{}).Branches)
}

func lateCell(coverage client.Coverage) string {
	return strconv.Itoa(cmp.Or(coverage.LateStart, &client.LateStart{}).Branches)
}

// withLastColumns ends every answer's CSV with how many branches have nothing from before a row's window,
// which have had a loss written off, and which were taken off the roster.
func withLastColumns(rows [][]string, coverageOf func(row int) client.Coverage) [][]string {
	rows[0] = append(rows[0], "late_start", "written_off", "removed")
	for i := 1; i < len(rows); i++ {
		coverage := coverageOf(i - 1)
		rows[i] = append(rows[i], lateCell(coverage), writtenOffCell(coverage), firstFew(removedNames(coverage), namedInCSV, " "))
	}
	return rows
}

// withCaveats adds the same cells to each row under the header.
func withCaveats(rows [][]string, cells []string) [][]string {
	rows[0] = append(rows[0], caveatHeader...)
	for i := 1; i < len(rows); i++ {
		rows[i] = append(rows[i], cells...)
	}
	return rows
}

// WhyEmpty says why an answer lists no keys, and what to try.
func WhyEmpty(q client.Question, a *client.Answer) string {
	switch missing := absent(a.Missing); {
	case len(missing) == a.Branches && a.Branches > 0 && missing[0].Detail != "":
		return fmt.Sprintf("No keys are listed, because no branch answered (%s: %s).", missing[0].Branch, missing[0].Detail)
	case len(missing) == a.Branches:
		return "No keys are listed, because no branch answered."
	case len(missing) > 0:
		return "At the branches that answered, " + whyNoKeys(q, a)
	}
	if len(a.Missing) > 0 || a.Unverified != nil || len(a.WrittenOff) > 0 {
		return "As far as is known, " + whyNoKeys(q, a)
	}
	why := whyNoKeys(q, a)
	return strings.ToUpper(why[:1]) + why[1:]
}

// whyNoKeys speaks only of the branches that answered. It starts in lower case.
func whyNoKeys(q client.Question, a *client.Answer) string {
	window, text := "", "key"
	if q.ByPath {
		text = "path"
	}
	if a.Since != nil || a.Until != nil {
		window = " in this window"
	}
	switch {
	case nothingCounted(a.Coverage) && len(a.WrittenOff) > 0:
		return fmt.Sprintf("no counts are left%s: they were lost and written off.", window)
	case nothingCounted(a.Coverage) && a.Until != nil:
		return "nothing had been counted by the end of this window."
	case nothingCounted(a.Coverage):
		return "nothing has been counted yet. Feed each branch its cache's log, with 'treetop ship'."
	case slices.ContainsFunc(a.Missing, func(m client.Missing) bool { return m.NotCounted }):
		return fmt.Sprintf("no %s has any %s%s, but some branches have not counted by %[1]s.", q.Of, a.By, window)
	case q.Of != "" && a.Sort != client.ByRise && a.PartlyCounted[a.By].Branches == 0:
		return fmt.Sprintf("no such %s has any %s%s. Errors count only as errors_4xx and errors_5xx, and origins have only what they were asked for.", q.Of, a.By, window)
	case a.PartlyCounted[a.By].Never > 0:
		s := fmt.Sprintf("no key has any %s, which some branches do not count.", a.By)
		if slices.Contains([]string{"bytes_saved", "misses", "bytes_missed"}, a.By) {
			s += " A log without a cache status counts only requests: rank by those, or add the status to the log's format."
		}
		return s
	case a.PartlyCounted[a.By].Branches > 0:
		return fmt.Sprintf("no such key is known to have any %s%s.", a.By, window)
	case a.Sort == client.ByRise:
		return fmt.Sprintf("no such key was found to have more %s than in the earlier window.", a.By)
	case len(q.Contains)+len(q.Exclude)+len(q.Suffix) > 0:
		return fmt.Sprintf("no key that passes the filters has any %s%s. Filters match the whole %s, and are case-sensitive.", a.By, window, text)
	case q.Prefix != "":
		return fmt.Sprintf("no key that starts with %s has any %s%s. A key from a log with hosts starts with its host, as in shop.example/img/.", q.Prefix, a.By, window)
	case window != "":
		return fmt.Sprintf("no key has any %s in this window. Try a longer one.", a.By)
	}
	return fmt.Sprintf("no key has any %s yet. See that the branches are being fed.", a.By)
}
