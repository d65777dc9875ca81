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

const downloadsNote = "A download may count only when it ends, so a low share of a link does not prove it idle."

// TrafficVerdict says whether the totals of traffic are whole, and if not who is missing.
func TrafficVerdict(t *client.Traffic, now time.Time) string {
	return ItemVerdict(&client.ItemAnswer{Status: t.Status, Snapshots: t.Snapshots, Missing: t.Missing, Unverified: t.Unverified}, now)
}

// Traffic writes the first limit groups, and then their total.
func (p Page) Traffic(q client.Question, t *client.Traffic, limit int) string {
	heading := t.Group
	if heading == "name" {
		heading = "branch"
	}
	title, style := "Traffic by "+heading+p.scope(q, cmp.Or(t.Since, t.KeptSince), t.Until), good
	if t.AgeSeconds >= 1 {
		title += fmt.Sprintf(", as of %s ago", age(t.AgeSeconds))
	}
	opening := p.paragraph(bold, title)
	if t.Status != client.Exact {
		opening, style = p.heading(sumsLead(t.Missing, t.Unverified, t.Total.Branches), title), warning
	}
	header, cells := trafficColumns(t)
	var rows [][]string
	shown := t.Groups[:min(limit, len(t.Groups))]
	// In a comparison each group has three rows.
	add := func(g client.Group, name string, before func(*client.Traffic) client.Group) {
		rows = append(rows, append(cells(t, g), name))
		if t.Before != nil {
			old := before(t.Before)
			rows = append(rows, append(cells(t.Before, old), "  before"), append(groupChanges(t, g, old, len(header)), "  change"))
		}
	}
	for i, g := range shown {
		name := cmp.Or(g.Name, "(none)")
		if t.Group != "name" {
			name += " (" + branchesOf(g) + ")"
		} else if i := slices.IndexFunc(t.Missing, func(m client.Missing) bool { return m.Branch == g.Name }); i >= 0 {
			name += " (" + words(t.Missing[i].Why()) + ")"
		}
		add(g, name, func(before *client.Traffic) client.Group { return before.Groups[i] })
	}
	if len(t.Groups) > 1 {
		add(t.Total, "all ("+branchesOf(t.Total)+")", func(before *client.Traffic) client.Group { return before.Total })
	}
	s := opening + "\n" + p.table(strings.Repeat("r", len(header)), append(header, strings.ToUpper(heading)), rows) + "\n"
	if len(shown) < len(t.Groups) {
		s += p.paragraph(plain, fmt.Sprintf("These are the first %s of %s: --rows shows more.", grouped(len(shown)), grouped(len(t.Groups))))
	}
	if b := t.Before; b != nil {
		s += p.paragraph(plain, fmt.Sprintf("Before is from %s to %s. The change compares rates, so it allows for their lengths.", moment(*b.Since, p.Now), moment(*b.Until, p.Now)))
		if notes := CoverageNotes(b.Coverage, b.Total.Branches, p.Now); len(notes) > 0 {
			s += p.paragraph(plain, "In that window: "+strings.Join(notes, " "))
		}
	}
	if t.Seconds == 0 {
		s += p.paragraph(plain, "Give a window, such as --last 10m, to see how much of each link was taken.")
	}
	if t.Total.FetchingNow != nil {
		s += p.paragraph(plain, fetchingNote(shown))
	} else if slices.Contains(header, "LINK_SHARE") {
		s += p.paragraph(plain, downloadsNote)
	}
	if t.Total.Answered > 0 && len(t.Missing) > 0 {
		s += p.paragraph(plain, aboutNote)
	}
	return s + p.coverageNotes(t.Coverage, t.Total.Branches) + p.paragraph(style, TrafficVerdict(t, p.Now)) + p.MissingBranches(t.Missing)
}

// fetchingNote explains the column of samples, and names the peers of the first group that has one.
func fetchingNote(groups []client.Group) string {
	note := "FETCHING_NOW is a sample of open connections, as a share of the link. It is in no sum: a download may count only when it ends."
	i := slices.IndexFunc(groups, func(g client.Group) bool { return g.FetchingNow != nil && len(g.FetchingNow.Peers) > 0 })
	if i < 0 {
		return note
	}
	var peers []string
	for _, peer := range groups[i].FetchingNow.Peers {
		peers = append(peers, fmt.Sprintf("%s (%.0f Kb/s)", peer.Address, peer.Kbps))
	}
	return fmt.Sprintf("%s %s is fetching from %s.", note, cmp.Or(groups[i].Name, "(none)"), strings.Join(peers, ", "))
}

// groupChanges returns so many cells, which start with each counter's change. That is unknown unless both windows were counted in full.
func groupChanges(t *client.Traffic, now, before client.Group, cells int) []string {
	row := make([]string, cells)
	for i, counter := range slices.Sorted(maps.Keys(t.Total.Counters)) {
		row[i] = unknown
		if f, old := t.Figure(now, counter), t.Before.Figure(before, counter); min(f.Kind(), old.Kind()) == client.ExactFigure && now.LateStart+before.LateStart == 0 {
			row[i] = changeBetween(f.Value(), old.Value(), t.Before.Seconds/t.Seconds, client.ExactFigure)
		}
	}
	return row
}

func branchesOf(g client.Group) string {
	if g.Missing > 0 {
		return fmt.Sprintf("%s, %s missing", counted(g.Branches, "branch", "branches"), grouped(g.Missing))
	}
	return counted(g.Branches, "branch", "branches")
}

// groupRatios are the figures of a group that are not counters.
var groupRatios = []struct {
	name string
	of   func(client.Group) *float64
}{
	{"hit_ratio", func(g client.Group) *float64 { return g.HitRatio }},
	{"byte_hit_ratio", func(g client.Group) *float64 { return g.ByteHitRatio }},
	{"link_share", func(g client.Group) *float64 { return g.LinkShare }},
}

// trafficColumns returns a column for each counter, and for each ratio that some group has.
func trafficColumns(t *client.Traffic) (header []string, cells func(window *client.Traffic, g client.Group) []string) {
	counters, ratios := slices.Sorted(maps.Keys(t.Total.Counters)), groupRatios[:0:0]
	for _, counter := range counters {
		header = append(header, strings.ToUpper(counter))
	}
	for _, r := range groupRatios {
		if slices.ContainsFunc(t.Groups, func(g client.Group) bool { return r.of(g) != nil }) {
			header, ratios = append(header, strings.ToUpper(r.name)), append(ratios, r)
		}
	}
	if t.Total.FetchingNow != nil {
		header = append(header, "FETCHING_NOW")
	}
	return header, func(window *client.Traffic, g client.Group) (row []string) {
		for _, counter := range counters {
			row = append(row, figure(counter, window.Figure(g, counter)))
		}
		for _, r := range ratios {
			row = append(row, shortPercentage(window.RatioFigure(g, r.of(g))))
		}
		if now := g.FetchingNow; now != nil {
			row = append(row, fmt.Sprintf("%s%.0f%%", about, 100*now.LinkShare))
		} else if t.Total.FetchingNow != nil {
			row = append(row, "-")
		}
		return row
	}
}

// TrafficRows returns traffic for CSV, header first. A group's counts are those of its branches that answered, and empty if none did, or none had begun to count.
func TrafficRows(t *client.Traffic) [][]string {
	counters := slices.Sorted(maps.Keys(t.Total.Counters))
	labels := labelNames(t.Groups, func(g client.Group) map[string]string { return g.Labels })
	header := slices.Concat([]string{t.Group}, labels, counters)
	for _, r := range groupRatios {
		header = append(header, r.name)
	}
	rows := [][]string{slices.Concat(header, []string{"link_kbps", "branches", "missing", "status", "since", "until"}, coverageHeader)}
	for _, g := range t.Groups {
		row := append([]string{g.Name}, labelValues(g.Labels, labels)...)
		for _, counter := range counters {
			row = append(row, countCell(t.Figure(g, counter)))
		}
		for _, r := range groupRatios {
			var cell string
			if value := r.of(g); value != nil {
				cell = strconv.FormatFloat(*value, 'f', 6, 64)
			}
			row = append(row, cell)
		}
		rows = append(rows, append(row, strconv.Itoa(g.LinkKbps), strconv.Itoa(g.Branches), strconv.Itoa(g.Missing), string(t.Status),
			stamp(cmp.Or(t.Since, t.KeptSince)), stamp(t.Until), strings.Join(g.PartlyCounted, " "), strconv.Itoa(len(t.NotFed))))
	}
	rows = withCaveats(rows, caveatCells(t.Unverified, t.Missing, t.Coverage))
	coverageOf := func(int) client.Coverage { return t.Coverage }
	rows = withClosures(withLastColumns(rows, coverageOf), coverageOf)
	if t.Before != nil { // its rows follow, and their since and until tell them apart
		rows = append(rows, underHeader(rows[0], TrafficRows(t.Before))...)
	}
	return rows
}

// underHeader returns the rows of a table, without its own header, in the columns of another.
func underHeader(header []string, table [][]string) (rows [][]string) {
	for _, cells := range table[1:] {
		row := make([]string, len(header))
		for i, name := range header {
			if j := slices.Index(table[0], name); j >= 0 {
				row[i] = cells[j]
			}
		}
		rows = append(rows, row)
	}
	return rows
}
