package display

import (
	"slices"
	"strconv"
	"strings"

	"github.com/fernway/treetop/client"
)

type column struct {
	title string
	cell  func(client.Item) string
}

var ratios = []struct {
	name     string
	counters [2]string
	of       func(client.Item) *float64
}{
	{"hit_ratio", [2]string{"requests", "misses"}, func(it client.Item) *float64 { return it.HitRatio }},
	{"byte_hit_ratio", [2]string{"bytes_saved", "bytes_missed"}, func(it client.Item) *float64 { return it.ByteHitRatio }},
}

// alsoColumns returns a column for each of the other counters, and for each ratio that some item has.
func alsoColumns(q client.Question, a *client.Answer) (columns []column) {
	for i, counter := range q.Also {
		if counter == a.By || slices.Contains(q.Also[:i], counter) {
			continue
		}
		columns = append(columns, column{strings.ToUpper(counter), func(it client.Item) string {
			return figure(counter, it.Also[counter], a.Coverage)
		}})
	}
	for _, r := range ratios {
		if slices.ContainsFunc(a.Items, func(it client.Item) bool { return r.of(it) != nil }) {
			columns = append(columns, column{strings.ToUpper(r.name), func(it client.Item) string {
				if r.of(it) == nil {
					return "-"
				}
				return share(*r.of(it), 1)
			}})
		}
	}
	return columns
}

// withAlso adds to the rows of TopRows the bounds of some counters, and the ratios.
func withAlso(rows [][]string, items []client.Item, also []string) [][]string {
	if len(also) == 0 {
		return rows
	}
	for _, counter := range also {
		rows[0] = append(rows[0], counter+"_lower", counter+"_upper")
		for i, it := range items {
			b := it.Also[counter]
			rows[1+i] = append(rows[1+i], decimal(&b.Lower), decimal(b.Upper))
		}
	}
	for _, r := range ratios {
		rows[0] = append(rows[0], r.name)
		for i, it := range items {
			text := ""
			if r.of(it) != nil {
				text = strconv.FormatFloat(*r.of(it), 'f', -1, 64)
			}
			rows[1+i] = append(rows[1+i], text)
		}
	}
	last := len(rows) - 1
	rows[last] = append(rows[last], make([]string, len(rows[0])-len(rows[last]))...)
	return rows
}
