package display

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
)

// noSuchKey says why no branch has a key or a path, and what to try.
func noSuchKey(of string, byPath bool) string {
	if of != "" {
		return "No branch that answered has this key. It must be whole, as 'treetop top --of " + of + "' lists it. For the start of keys, use --prefix."
	}
	const form = "A key has no scheme, and from a log with hosts it starts with its host, as in shop.example/img/a.png."
	if byPath {
		return "No branch that answered has counted this path, with or without a query. " + form
	}
	return "No branch that answered has counted this key. " + form + " --group path adds the keys that differ from it only after a ?."
}

// ItemVerdict says whether an item's totals are whole, and if not who is missing.
func ItemVerdict(a *client.ItemAnswer, now time.Time) string {
	if a.Status == client.Exact {
		return fmt.Sprintf("EXACT: summed over %s.", counted(len(a.Snapshots), "branch", "branches"))
	}
	s := whyIncomplete(a.Missing, nil, a.Branches(), now)
	if len(a.Missing) == 0 {
		return s + unverifiedNote(a.Unverified, now)
	}
	lack := " Their counts are left out"
	if len(absent(a.Missing)) < len(a.Missing) {
		lack = " Some of their counts are left out"
	}
	return s + lack + ", so the true totals may be higher." + lackNotes(a.Missing, now) + unverifiedNote(a.Unverified, now)
}

// A source is a branch, or all the branches with one value of a label.
type source struct {
	name     string
	branches int
	values   map[string]client.Figure[client.Count]
}

// sources adds up the holders that share a name, and sorts the sums by one counter. A group may also have branches that are no holders.
func sources(a *client.ItemAnswer, by string, name func(client.Holder) string, isGroup bool) []source {
	sums := map[string]source{}
	for _, h := range a.Holders {
		sum, known := sums[name(h)]
		if !known {
			sum = source{name: name(h), values: map[string]client.Figure[client.Count]{}}
		}
		for counter := range a.Lower {
			f := a.HolderFigure(h, counter)
			if known {
				f = f.Plus(sum.values[counter])
			} else if isGroup {
				f = f.Plus(a.RestFigure(counter))
			}
			sum.values[counter] = f
		}
		sum.branches++
		sums[sum.name] = sum
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b source) int {
		return cmp.Or(cmp.Compare(b.values[by].Value(), a.values[by].Value()), cmp.Compare(a.name, b.name))
	})
}

// Item writes one key's totals, and then where they come from: the first limit
// values of the label group, and the first limit branches, ranked by q.By.
func (p Page) Item(q client.Question, a *client.ItemAnswer, group string, limit int) string {
	counters := slices.Sorted(maps.Keys(a.Lower))
	for _, label := range labelNames(a.Holders, func(h client.Holder) map[string]string { return h.Labels }) {
		if _, exact := a.Holders[0].Labels[group]; !exact && strings.EqualFold(label, group) {
			group = label
		}
	}
	title, heading, style := a.Key+p.scope(q, cmp.Or(a.Since, a.KeptSince), a.Until), "TOTAL", good
	opening := p.paragraph(bold, title)
	if a.Status != client.Exact {
		opening, heading, style = p.heading(sumsLead(a.Missing, a.Unverified, a.Branches()), title), "AT LEAST", warning
	}
	var totals [][]string
	for _, counter := range counters {
		total := figure(counter, a.Figure(counter))
		if a.Status != client.Exact { // the heading is the mark
			total = strings.TrimPrefix(total, marked(client.BoundedFigure, ""))
		}
		totals = append(totals, []string{total, counter})
	}
	for _, r := range ratios {
		if value := r.of(client.Item{HitRatio: a.HitRatio, ByteHitRatio: a.ByteHitRatio}); value != nil {
			totals = append(totals, []string{percentage(a.RatioFigure(value)), r.name})
		}
	}
	s := opening + "\n" + p.table("r", []string{heading, "COUNTER"}, totals)

	whole := a.Figure(q.By)
	breakdown := func(heading string, list []source, name func(source) string) string {
		var rows [][]string
		for _, src := range list[:min(limit, len(list))] {
			var row []string
			for _, counter := range counters {
				row = append(row, figure(counter, src.values[counter]))
			}
			rows = append(rows, append(row, percentage(client.Share(src.values[q.By], whole)), name(src)))
		}
		header := strings.Split(strings.ToUpper(strings.Join(counters, "\t")), "\t")
		s := "\n" + p.table(strings.Repeat("r", len(counters)+1), append(header, "SHARE", strings.ToUpper(heading)), rows)
		if len(rows) < len(list) {
			s += fmt.Sprintf("… and %s more\n", grouped(len(list)-len(rows)))
		}
		return s
	}
	if slices.ContainsFunc(a.Holders, func(h client.Holder) bool { return h.Labels[group] != "" }) {
		groups := sources(a, q.By, func(h client.Holder) string { return cmp.Or(h.Labels[group], "(none)") }, true)
		s += breakdown(group, groups, func(g source) string {
			return fmt.Sprintf("%s (%s)", g.name, counted(g.branches, "branch", "branches"))
		})
	}
	if len(a.Holders) == 0 {
		s += "\n" + p.paragraph(plain, noSuchKey(a.Of, a.ByPath))
	} else {
		branches := sources(a, q.By, func(h client.Holder) string { return strings.TrimSpace(h.Branch + "  " + h.Labels[group]) }, false)
		s += breakdown("branch", branches, func(b source) string { return b.name })
	}
	s += "\n"
	if whole.Kind() != client.ExactFigure && len(a.Holders) > 0 {
		s += p.paragraph(plain, shareNote)
	}
	return s + p.coverageNotes(a.Coverage, a.Branches()) + p.paragraph(style, ItemVerdict(a, p.Now)) + p.MissingBranches(a.Missing)
}

// ItemRows returns an item for CSV, header first: a row for each branch that
// holds the key, and a row without values for each that is missing. An answer that is incomplete or has a loss has at least one row.
func ItemRows(a *client.ItemAnswer) [][]string {
	counters := slices.Sorted(maps.Keys(a.Lower))
	labels := labelNames(a.Holders, func(h client.Holder) map[string]string { return h.Labels })
	rows := [][]string{slices.Concat([]string{"branch"}, labels, counters, []string{"status", "missing"}, coverageHeader)}
	for _, h := range a.Holders {
		row := append([]string{h.Branch}, labelValues(h.Labels, labels)...)
		for _, counter := range counters {
			row = append(row, countCell(a.HolderFigure(h, counter)))
		}
		rows = append(rows, slices.Concat(row, []string{string(a.Status), ""}, coverageCells(a.Coverage)))
	}
	for _, m := range a.Missing {
		rows = append(rows, slices.Concat([]string{m.Branch}, make([]string, len(labels)+len(counters)), []string{string(a.Status), m.Why()}, coverageCells(a.Coverage)))
	}
	if len(rows) == 1 && (a.Status != client.Exact || len(a.WrittenOff) > 0) {
		rows = append(rows, slices.Concat(make([]string, 1+len(counters)), []string{string(a.Status), ""}, coverageCells(a.Coverage)))
	}
	rows = withCaveats(rows, caveatCells(a.Unverified, a.Missing, a.Coverage))
	coverageOf := func(int) client.Coverage { return a.Coverage }
	return withClosures(withLastColumns(rows, coverageOf), coverageOf)
}
