package display

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

// Report writes a month's first limit groups and branches, and its objects.
func (p Page) Report(where []string, r *client.Report, limit int) string {
	title, style := fmt.Sprintf("Report for %s (%s)%s", r.Month, r.Zone, p.scope(client.Question{Where: where}, nil, nil)), good
	if r.UnderWay {
		title += ", so far"
	}
	if r.Before != nil {
		title += ", with the change in " + r.Top.By + " since " + r.Before.Month
	}
	if r.Status == client.Incomplete {
		title, style = "INCOMPLETE: "+title, warning
	}
	s := p.paragraph(bold, title) + "\n"
	before := cmp.Or(r.Before, new(client.Report))
	total := reportLine{r.Total, &before.Total, "all" + reportNotes(r.Total, false)}
	s += p.reportTable(r, cmp.Or(r.Group, "fleet"), append(reportLines(r.Groups, before.Groups, limit, false), total))
	if len(r.Groups) > limit {
		s += p.paragraph(plain, fmt.Sprintf("These are the first %s of %s: --rows shows more.", grouped(limit), grouped(len(r.Groups)))) + "\n"
	}
	s += p.reportTable(r, "branch", reportLines(r.Branches, before.Branches, limit, true))
	if len(r.Branches) > limit {
		s += p.paragraph(plain, fmt.Sprintf("These are the first %s of %s: --rows shows more.", grouped(limit), grouped(len(r.Branches)))) + "\n"
	}
	s += p.reportObjects(r)
	for month := r; month != nil; month = month.Before {
		s += p.paragraph(style, ReportVerdict(month, p.Now)) + p.MissingBranches(month.Missing) + p.coverageNotes(ReportCoverage(month), month.Total.Branches)
	}
	return s
}

func (p Page) reportObjects(r *client.Report) string {
	if len(r.Top.Objects) == 0 {
		return p.paragraph(plain, fmt.Sprintf("No object is known to have any %s in this month.", r.Top.By))
	}
	note := "The objects are the proven top."
	if r.Top.Status == client.Stored {
		note = "The objects are as headquarters stored them, and were not asked for again."
	}
	var rows [][]string
	for i, object := range r.Top.Objects {
		f, from := r.ObjectFigure(object), map[bool]string{true: "stored", false: "branches"}[object.Stored]
		if f.Kind() != client.ExactFigure {
			note = "The objects' figures are lower bounds, and others may belong among them."
		}
		rows = append(rows, []string{strconv.Itoa(i + 1), figure(r.Top.By, f), from, object.Key})
	}
	return p.table("rrl", []string{"RANK", strings.ToUpper(r.Top.By), "FROM", "OBJECT"}, rows) + "\n" + p.paragraph(plain, note)
}

// reportCounters leaves out those that no log gives.
func reportCounters(r *client.Report) []string {
	return slices.DeleteFunc(slices.Clone(r.Counters), func(counter string) bool {
		return counter != r.Top.By && r.Total.Counts[counter] == 0 && slices.Contains(r.Total.PartlyCounted, counter)
	})
}

// ReportCoverage returns what one month's figures lack, in the form that other answers have it.
func ReportCoverage(r *client.Report) client.Coverage {
	partly := map[string]client.PartialCount{}
	for _, counter := range reportCounters(r) {
		for _, row := range r.Branches {
			if !slices.Contains(row.PartlyCounted, counter) {
				continue
			}
			partial := partly[counter]
			partial.Branches++
			if row.Counts[counter] == 0 {
				partial.Never++
			}
			if len(partial.Examples) < namedMissing {
				partial.Examples = append(partial.Examples, row.Name)
			}
			partly[counter] = partial
		}
	}
	return client.Coverage{PartlyCounted: partly, BytesServed: r.BytesServed, WrittenOff: r.WrittenOff, NotFed: r.NotFed, Closed: r.Closed, Removed: r.Removed}
}

// A reportLine is a row, with that of the earlier month if there is one.
type reportLine struct {
	now    client.ReportRow
	before *client.ReportRow
	name   string
}

// reportLines pairs the first limit rows of a list with the earlier rows of their names.
func reportLines(list, earlier []client.ReportRow, limit int, areBranches bool) (lines []reportLine) {
	for _, row := range list[:min(limit, len(list))] {
		line := reportLine{now: row, name: cmp.Or(row.Name, "(none)") + reportNotes(row, areBranches)}
		if i := slices.IndexFunc(earlier, func(e client.ReportRow) bool { return e.Name == row.Name }); i >= 0 {
			line.before = &earlier[i]
		}
		lines = append(lines, line)
	}
	return lines
}

func (p Page) reportTable(r *client.Report, heading string, lines []reportLine) string {
	counters := reportCounters(r)
	header := strings.Fields(strings.ToUpper(strings.Join(counters, " ")) + " HIT_RATIO BYTE_HIT_RATIO")
	if r.Before != nil {
		header = append(header, "BEFORE", "CHANGE")
	}
	var rows [][]string
	for _, line := range lines {
		var cells []string
		for _, counter := range counters {
			cells = append(cells, figure(counter, r.Figure(line.now, counter)))
		}
		cells = append(cells, shortPercentage(r.RatioFigure(line.now, line.now.HitRatio)), shortPercentage(r.RatioFigure(line.now, line.now.ByteHitRatio)))
		if r.Before != nil {
			cells = append(cells, reportComparison(r, line)...)
		}
		rows = append(rows, append(cells, line.name))
	}
	return p.table(strings.Repeat("r", len(header)), append(header, strings.ToUpper(heading)), rows) + "\n"
}

// reportComparison returns a line's earlier figure and its change. That is an estimate unless the two months are of as many branches, all counted in full.
func reportComparison(r *client.Report, line reportLine) []string {
	if line.before == nil {
		return []string{unknown, unknown}
	}
	now, before := r.Figure(line.now, r.Top.By), r.Before.Figure(*line.before, r.Top.By)
	kind := min(now.Kind(), before.Kind())
	if r.UnderWay || before.Kind() != client.ExactFigure && before.Value() == 0 {
		kind = client.UnknownFigure
	} else if line.now.Branches != line.before.Branches {
		kind = min(kind, client.EstimatedFigure)
	}
	return []string{figure(r.Top.By, before), changeBetween(now.Value(), before.Value(), 1, kind)}
}

// reportNotes follow a row's name.
func reportNotes(row client.ReportRow, isBranch bool) string {
	var notes []string
	if !isBranch {
		notes = append(notes, counted(row.Branches, "branch", "branches"))
	}
	for _, part := range []struct {
		n    int
		word string
	}{{row.Stored, "stored"}, {row.Missing, "incomplete"}, {row.LateStart, "began late"}, {row.Removed, "removed"}} {
		if part.n > 0 && isBranch {
			notes = append(notes, part.word)
		} else if part.n > 0 {
			notes = append(notes, grouped(part.n)+" "+part.word)
		}
	}
	if len(notes) == 0 {
		return ""
	}
	return " (" + strings.Join(notes, ", ") + ")"
}

// ReportVerdict says how far the totals of one month can be trusted.
func ReportVerdict(r *client.Report, now time.Time) string {
	status := r.Total.Status()
	if r.Unverified != nil {
		status = client.Incomplete
	}
	s := fmt.Sprintf("%s: %s is summed over %s.", strings.ToUpper(string(status)), r.Month, counted(r.Total.Branches, "branch", "branches"))
	if n := r.Total.Stored; n > 0 {
		s += fmt.Sprintf(" The figures of %s are those that headquarters has stored.", grouped(n))
	}
	if n := r.Total.Missing; n > 0 {
		s += fmt.Sprintf(" Some of the month is missing for %s, so the true totals may be higher.", grouped(n))
	}
	if n := r.Total.LateStart; n > 0 {
		s += fmt.Sprintf(" %s not counting yet when it began.", counted(n, "was", "were"))
	}
	return s + unverifiedNote(r.Unverified, now)
}
