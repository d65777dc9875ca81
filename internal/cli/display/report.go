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
	before := new(client.Report)
	if r.Before != nil {
		title, before = title+", with the change in "+r.Top.By+" since "+r.Before.Month, r.Before
	}
	if r.Status == client.Incomplete {
		title, style = "INCOMPLETE: "+title, warning
	}
	s := p.paragraph(bold, title) + "\n"
	s += p.reportTable(r, cmp.Or(r.Group, "fleet"), append(slices.Clip(r.Groups[:min(limit, len(r.Groups))]), r.Total), append(slices.Clip(before.Groups), before.Total))
	s += p.reportTable(r, "branch", r.Branches[:min(limit, len(r.Branches))], before.Branches)
	if len(r.Branches) > limit {
		s += p.paragraph(plain, fmt.Sprintf("These are the first %s of %s: --rows shows more.", grouped(limit), grouped(len(r.Branches)))) + "\n"
	}
	var rows [][]string
	for i, object := range r.Top.Objects {
		bounds := client.Bounds{Lower: object.Value}
		if r.Top.Status != client.Incomplete {
			bounds = exactly(object.Value)
		}
		from := map[bool]string{true: "stored", false: "branches"}[object.Stored]
		rows = append(rows, []string{strconv.Itoa(i + 1), figure(r.Top.By, bounds, client.Coverage{}), from, object.Key})
	}
	if len(rows) > 0 {
		s += p.table("rrl", []string{"RANK", strings.ToUpper(r.Top.By), "FROM", "OBJECT"}, rows) + "\n"
	}
	s += p.paragraph(plain, map[client.Status]string{
		client.Exact:      "The objects are the proven top.",
		client.Stored:     "The objects are as headquarters stored them, and were not asked for again.",
		client.Incomplete: "The objects' figures are lower bounds, and others may belong among them.",
	}[r.Top.Status])
	s += p.coverageNotes(client.Coverage{BytesServed: r.BytesServed, WrittenOff: r.WrittenOff, NotFed: r.NotFed}, r.Total.Branches)
	for month := r; month != nil; month = month.Before {
		s += p.paragraph(style, ReportVerdict(month, p.Now)) + p.MissingBranches(month.Missing)
		s += p.coverageNotes(client.Coverage{Closed: month.Closed, Removed: month.Removed}, month.Total.Branches)
	}
	return s
}

// reportTable writes some rows, each with its change since the earlier row of its name.
func (p Page) reportTable(r *client.Report, heading string, list, earlier []client.ReportRow) string {
	// A counter that no log gives has no column.
	counters := slices.DeleteFunc(slices.Clone(r.Counters), func(counter string) bool {
		return counter != r.Top.By && r.Total.Counts[counter] == 0 && slices.Contains(r.Total.PartlyCounted, counter)
	})
	header := strings.Fields(strings.ToUpper(strings.Join(counters, " ")) + " HIT_RATIO BYTE_HIT_RATIO")
	if r.Before != nil {
		header = append(header, "BEFORE", "CHANGE")
	}
	var rows [][]string
	for _, row := range list {
		var cells []string
		for _, counter := range counters {
			cells = append(cells, reportFigure(row, counter))
		}
		for _, ratio := range []*float64{row.HitRatio, row.ByteHitRatio} {
			cell := "-"
			if ratio != nil {
				cell = fmt.Sprintf("%s%.1f%%", map[bool]string{true: about}[row.Missing > 0], 100**ratio)
			}
			cells = append(cells, cell)
		}
		if r.Before != nil {
			old := client.ReportRow{Missing: 1}
			if i := slices.IndexFunc(earlier, func(e client.ReportRow) bool { return e.Name == row.Name }); i >= 0 {
				old = earlier[i]
			}
			cells = append(cells, reportFigure(old, r.Top.By), reportChange(r, row, old))
		}
		rows = append(rows, append(cells, reportName(row, heading == "branch")))
	}
	return p.table(strings.Repeat("r", len(header)), append(header, strings.ToUpper(heading)), rows) + "\n"
}

func reportFigure(row client.ReportRow, counter string) string {
	n := row.Counts[counter]
	switch short := row.Missing > 0 || slices.Contains(row.PartlyCounted, counter); {
	case n == 0 && (short || row.LateStart == row.Branches):
		return unknown
	case short:
		return "≥ " + amount(counter, n, down)
	}
	return amount(counter, n, nearest)
}

// reportChange is marked if the two months are not of the same branches, all counted in full.
func reportChange(r *client.Report, now, before client.ReportRow) string {
	by, mark := r.Top.By, ""
	if r.UnderWay || reportFigure(now, by) == unknown || reportFigure(before, by) == unknown {
		return unknown
	} else if now.Missing+before.Missing+now.LateStart+before.LateStart > 0 || now.Branches != before.Branches ||
		slices.Contains(now.PartlyCounted, by) || slices.Contains(before.PartlyCounted, by) {
		mark = about
	}
	return changeBetween(now.Counts[by], before.Counts[by], 1, mark)
}

func reportName(row client.ReportRow, isBranch bool) string {
	var notes []string
	if !isBranch {
		notes = append(notes, counted(row.Branches, "branch", "branches"))
	}
	for _, part := range []struct {
		n    int
		word string
	}{{row.Stored, "stored"}, {row.Missing, "incomplete"}, {row.Removed, "removed"}} {
		if part.n > 0 && isBranch {
			notes = append(notes, part.word)
		} else if part.n > 0 {
			notes = append(notes, grouped(part.n)+" "+part.word)
		}
	}
	if len(notes) == 0 {
		return row.Name
	}
	return cmp.Or(row.Name, "all") + " (" + strings.Join(notes, ", ") + ")"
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
