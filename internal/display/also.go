package display

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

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
			b := it.Also[counter]
			if b.Upper == nil || *b.Upper > b.Lower {
				return "≥ " + amount(counter, b.Lower, down)
			}
			return amount(counter, b.Lower, nearest)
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

// counterNotes says which counters are younger than the window, and why an exact answer lacks a ratio.
func (p Page) counterNotes(q client.Question, a *client.Answer) (s string) {
	for _, counter := range slices.Sorted(maps.Keys(a.CountedSince)) {
		s += p.paragraph(plain, fmt.Sprintf("Some branches have counted %s only since %s.", counter, a.CountedSince[counter].In(p.Now.Location()).Format(time.DateTime+" MST")))
	}
	asked := append([]string{a.By}, q.Also...)
	for _, r := range ratios {
		if a.Status == client.Exact && len(a.Items) > 0 && slices.Contains(asked, r.counters[0]) && slices.Contains(asked, r.counters[1]) &&
			!slices.ContainsFunc(a.Items, func(it client.Item) bool { return r.of(it) != nil }) {
			s += p.paragraph(plain, fmt.Sprintf("There is no %s: it needs traffic, and both %s and %s in every batch of the window.", r.name, r.counters[0], r.counters[1]))
		}
	}
	return s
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
