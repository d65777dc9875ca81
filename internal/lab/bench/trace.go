package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/fernway/treetop/internal/lab/sim"
)

// leastShown is the fewest bytes of a mean link that earn a row or a column in a trace's table.
const leastShown = 100

// printTraces says what one way of the slow links carried in its fullest 20 s.
func printTraces(w io.Writer, way string, traces sim.Traces) {
	all, fullest := traces.All, traces.Fullest
	if all.Bytes == 0 {
		return
	}
	fmt.Fprintf(w, "The fullest 20 s %s: %s on a mean one of the %d slow links, and %s on the fullest, %s. Without parity, copies and tests: %s and %s. In KB:\n",
		way, size(all.Bytes/int64(all.Links)), all.Links, size(fullest.Bytes), fullest.Branch,
		size(all.Needed()/int64(all.Links)), size(fullest.Needed()))
	mean, most := all.Ledger.Kinds(), fullest.Ledger.Kinds()
	kinds := slices.DeleteFunc(largestFirst(mean), func(kind string) bool {
		return max(mean[kind]/int64(all.Links), most[kind]) < leastShown
	})
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\tall\t%s\n", strings.Join(kinds, "\t"))
	row := func(title string, ledger sim.Ledger, links int) {
		bytes := ledger.Kinds()
		cells := []string{"  " + title, kilobytes(ledger.Total(), links)}
		for _, kind := range kinds {
			cells = append(cells, kilobytes(bytes[kind], links))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	row("the fullest link", fullest.Ledger, 1)
	row("a mean link", all.Ledger, all.Links)
	for _, cause := range slices.Sorted(maps.Keys(all.Causes)) {
		if ledger := all.Causes[cause]; ledger.Total() >= leastShown*int64(all.Links) {
			row("  "+cause, ledger, all.Links)
		}
	}
	table.Flush()
}

// kilobytes gives one link's part of some bytes, or nothing if that would round to 0.
func kilobytes(bytes int64, links int) string {
	if kb := float64(bytes) / float64(links) / 1000; kb >= 0.05 {
		return fmt.Sprintf("%.1f", kb)
	}
	return ""
}

// largestFirst returns the names of some counts.
func largestFirst[N int | int64](counts map[string]N) []string {
	return slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
}
