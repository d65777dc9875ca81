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
	// missing means that one of them is listed as missing, though it has answered.
	missing bool
	// coverage has only the losses that could have changed its values.
	coverage client.Coverage
	values   map[string]client.Count
}

// sources adds up the holders that share a name, and sorts the sums by one counter.
func sources(a *client.ItemAnswer, by string, name func(client.Holder) string, coverageOf func(client.Holder) client.Coverage) []source {
	sums := map[string]source{}
	missing := map[string]bool{}
	for _, m := range a.Missing {
		missing[m.Branch] = true
	}
	for _, h := range a.Holders {
		sum, ok := sums[name(h)]
		if !ok {
			sum = source{name: name(h), coverage: coverageOf(h), values: map[string]client.Count{}}
		}
		sum.branches, sum.missing = sum.branches+1, sum.missing || missing[h.Branch]
		for counter, n := range h.Values {
			sum.values[counter] += n
		}
		sums[sum.name] = sum
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b source) int {
		return cmp.Or(cmp.Compare(b.values[by], a.values[by]), cmp.Compare(a.name, b.name))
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
		total := figure(counter, exactly(a.Lower[counter]), a.Coverage)
		if a.Status != client.Exact && total != unknown {
			total = amount(counter, a.Lower[counter], down)
		}
		totals = append(totals, []string{total, counter})
	}
	for _, r := range ratios {
		if value := r.of(client.Item{HitRatio: a.HitRatio, ByteHitRatio: a.ByteHitRatio}); value != nil && a.Status == client.Exact && len(a.WrittenOff) == 0 {
			totals = append(totals, []string{share(*value, 1), r.name})
		} else if value != nil {
			totals = append(totals, []string{about + share(*value, 1), r.name})
		}
	}
	s := opening + "\n" + p.table("r", []string{heading, "COUNTER"}, totals)

	all := allCounted(q.By, a.Status, a.Coverage)
	breakdown := func(heading string, list []source, whole bool, name func(source) string) string {
		var rows [][]string
		for _, src := range list[:min(limit, len(list))] {
			var row []string
			for _, counter := range counters {
				bounds := client.Bounds{Lower: src.values[counter]}
				if whole && !src.missing {
					bounds = exactly(bounds.Lower)
				}
				row = append(row, figure(counter, bounds, src.coverage))
			}
			rows = append(rows, append(row, shareOf(float64(src.values[q.By]), float64(a.Lower[q.By]), all), name(src)))
		}
		header := strings.Split(strings.ToUpper(strings.Join(counters, "\t")), "\t")
		s := "\n" + p.table(strings.Repeat("r", len(counters)+1), append(header, "SHARE", strings.ToUpper(heading)), rows)
		if len(rows) < len(list) {
			s += fmt.Sprintf("… and %s more\n", grouped(len(list)-len(rows)))
		}
		return s
	}
	if slices.ContainsFunc(a.Holders, func(h client.Holder) bool { return h.Labels[group] != "" }) {
		groups := sources(a, q.By, func(h client.Holder) string { return cmp.Or(h.Labels[group], "(none)") },
			func(client.Holder) client.Coverage { return a.Coverage })
		// The answer does not have the labels of a branch that is missing or has a loss, so it may belong to any group.
		s += breakdown(group, groups, a.Status == client.Exact, func(g source) string {
			return fmt.Sprintf("%s (%s)", g.name, counted(g.branches, "branch", "branches"))
		})
	}
	if len(a.Holders) == 0 {
		s += "\n" + p.paragraph(plain, noSuchKey(a.Of, a.ByPath))
	} else {
		branches := sources(a, q.By, func(h client.Holder) string { return strings.TrimSpace(h.Branch + "  " + h.Labels[group]) },
			func(h client.Holder) client.Coverage { return atBranch(a.Coverage, h.Branch) })
		s += breakdown("branch", branches, true, func(b source) string { return b.name })
	}
	s += "\n"
	if !all && len(a.Holders) > 0 {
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
			row = append(row, countCell(counter, h.Values[counter], atBranch(a.Coverage, h.Branch)))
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
