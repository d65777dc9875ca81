package display

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/fernway/treetop/client"
)

type column struct {
	title string
	cell  func(client.Item) string
}

// A ratio has its value for an item, and that over just the branches that answered. Either may be nil.
type ratio struct {
	name     string
	of       func(client.Item) *float64
	answered func(client.Answered) *float64
}

var ratios = []ratio{
	{"hit_ratio", func(it client.Item) *float64 { return it.HitRatio }, func(a client.Answered) *float64 { return a.HitRatio }},
	{"byte_hit_ratio", func(it client.Item) *float64 { return it.ByteHitRatio }, func(a client.Answered) *float64 { return a.ByteHitRatio }},
}

func (r ratio) text(a *client.Answer, it client.Item) string {
	return percentage(a.RatioFigure(r.of(it), r.answered(*cmp.Or(it.Answered, &client.Answered{}))))
}

// alsoColumns returns a column for each of the other counters, and for each ratio that some item has.
func alsoColumns(q client.Question, a *client.Answer) (columns []column) {
	for i, counter := range q.Also {
		if counter == a.By || slices.Contains(q.Also[:i], counter) {
			continue
		}
		columns = append(columns, column{strings.ToUpper(counter), func(it client.Item) string {
			return figure(counter, a.Figure(counter, it.Also[counter]))
		}})
	}
	for _, r := range ratios {
		text := func(it client.Item) string { return r.text(a, it) }
		if slices.ContainsFunc(a.Items, func(it client.Item) bool { return text(it) != unknown }) {
			columns = append(columns, column{strings.ToUpper(r.name), text})
		}
	}
	return columns
}

// withAlso adds to the rows of TopRows the bounds of some counters, and the ratios.
func withAlso(rows [][]string, a *client.Answer, also []string) [][]string {
	if len(also) == 0 {
		return rows
	}
	for _, counter := range also {
		rows[0] = append(rows[0], counter+"_lower", counter+"_upper")
		for i, it := range a.Items {
			rows[1+i] = append(rows[1+i], boundCells(a.Figure(counter, it.Also[counter]))...)
		}
	}
	for _, r := range ratios {
		rows[0] = append(rows[0], r.name)
		for i, it := range a.Items {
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
