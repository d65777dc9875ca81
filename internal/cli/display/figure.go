package display

// Every figure is written here, so that none loses its mark. The console's figure.js has the same marks.

import (
	"fmt"
	"math"

	"github.com/fernway/treetop/client"
)

const (
	unknown = "unknown"
	about   = "≈ "

	shareNote = "A share with ≈ is of what was counted at the branches that answered."
	aboutNote = "A ratio with ≈ is over the branches that answered."
)

// marked gives a figure's text the mark of its kind.
func marked(kind client.FigureKind, text string) string {
	switch kind {
	case client.ExactFigure:
		return text
	case client.BoundedFigure:
		return "≥ " + text
	case client.EstimatedFigure:
		return about + text
	}
	return unknown
}

// figure writes a count or a sum of traffic.
func figure[N client.Count | float64](counter string, f client.Figure[N]) string {
	return roundedFigure(counter, f, nearest)
}

// roundedFigure is figure with some rounding for all but a lower bound.
func roundedFigure[N client.Count | float64](counter string, f client.Figure[N], r rounding) string {
	if f.Kind() == client.BoundedFigure {
		r = down
	}
	n := client.Count(f.Value())
	if sum, isSum := any(f.Value()).(float64); isSum { // it has seven digits, so one beyond 2^63 is only ever shown rounded
		n = client.Count(min(sum, 1<<63))
	}
	return marked(f.Kind(), amount(counter, n, r))
}

// percentage writes a ratio to two decimals.
func percentage(f client.Figure[float64]) string { return marked(f.Kind(), share(f.Value(), 1)) }

// shortPercentage writes a ratio to one decimal, for a table of many. One that is unknown is a dash.
func shortPercentage(f client.Figure[float64]) string {
	switch {
	case f.Kind() == client.UnknownFigure:
		return "-"
	case f.Value() > 1: // of a link: a download that began before the window, or a rate in the roster that is too low
		return "over 100%"
	}
	return marked(f.Kind(), fmt.Sprintf("%.1f%%", 100*f.Value()))
}

// changeBetween compares two counts, of which the earlier is over lengthRatio times as long.
func changeBetween(now, before client.Count, lengthRatio float64, kind client.FigureKind) string {
	if kind == client.BoundedFigure {
		kind = client.EstimatedFigure
	}
	if before == 0 && now == 0 {
		return unknown
	} else if before == 0 {
		return marked(kind, "new")
	}
	factor := float64(now) * lengthRatio / float64(before)
	if factor >= 10 {
		return marked(kind, "×"+grouped(uint64(min(math.Round(factor), 1e15))))
	}
	return marked(kind, fmt.Sprintf("%+d%%", int(math.Round(100*factor))-100))
}

// boundCells writes a count's two bounds for CSV.
func boundCells(f client.Figure[client.Count]) []string {
	return []string{countCell(f), decimal(f.Upper())}
}

// countCell writes a count for CSV, in which what is unknown is empty. The row's other cells say what it lacks.
func countCell(f client.Figure[client.Count]) string {
	if f.Kind() == client.UnknownFigure {
		return ""
	}
	return decimal(new(f.Value()))
}
