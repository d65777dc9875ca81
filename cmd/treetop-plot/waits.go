package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"

	"github.com/fernway/treetop/internal/lab/operators"
)

// waitsFigure draws the share of each class that is still waiting. The share's
// axis is logarithmic, since the slowest 1% is what matters.
func waitsFigure(phases []phase) (figure, error) {
	phases = slices.DeleteFunc(phases, func(p phase) bool { return p.kind() != "load" })
	if len(phases) == 0 {
		return figure{}, errors.New("give at least one load phase")
	}
	const least, soonest = 0.0005, 0.5
	longest := 5.0
	for _, p := range phases {
		for _, r := range p.rows {
			if classColours[r.Class] != nil {
				longest = max(longest, slices.Max(slices.Concat(r.Waits, r.Infinite)))
			}
		}
	}
	edge := 1.3 * longest

	f := figure{panelHeight: 250}
	for _, p := range phases {
		title := fmt.Sprintf("%s, %s: %s", p.Shape, p.scale(), p.Phase)
		if p.Faults && !strings.Contains(p.Phase, "faults=") {
			title += ", with faults"
		}
		if !p.KeptTime {
			title += " *"
		}
		panel := newPanel(title, "seconds since the question was due", "still waiting")
		for _, r := range p.rows {
			colour := classColours[r.Class]
			if colour == nil {
				continue
			}
			if len(r.Infinite) > 0 {
				replies := slices.Sorted(slices.Values(slices.Concat(r.Waits, r.Infinite)))
				panel.Add(line(survival(replies, r.asked(), soonest, edge, least), colour, dashes))
			}
			curve := line(survival(r.Waits, r.asked(), soonest, edge, least), colour, nil)
			panel.Add(curve)
			panel.Legend.Add(describeWaits(r), curve)
		}
		logarithmic(&panel.X, soonest, edge, short, 1, 1.5, 2, 3, 5, 7)
		// The room above 100% is the legend's.
		logarithmic(&panel.Y, least, 1, func(y float64) string { return short(100*y) + "%" }, 1)
		panel.Y.Max = 10
		f.panels = append(f.panels, []*plot.Plot{panel})
	}
	f.note = "A failure, or an incomplete answer when no branch had a fault, is an infinite wait. Dashed: the time to any reply."
	if slices.ContainsFunc(phases, func(p phase) bool { return !p.KeptTime }) {
		f.note += "\n* The link emulator ran late, so these waits are too long by an unknown amount."
	}
	return f, nil
}

// survival returns the steps by which the share of n questions still waiting falls, within the given edges.
func survival(waits []float64, n int, left, right, bottom float64) plotter.XYs {
	share := 1.0
	points := plotter.XYs{{X: left, Y: share}}
	for i, wait := range waits {
		x, next := max(wait, left), max(float64(n-i-1)/float64(n), bottom)
		points, share = append(points, plotter.XY{X: x, Y: share}, plotter.XY{X: x, Y: next}), next
	}
	if len(waits) < n {
		points = append(points, plotter.XY{X: right, Y: share})
	}
	return points
}

func describeWaits(r row) string {
	tail, q := "worst", 1.0
	if r.asked() >= operators.MinForP99 {
		tail, q = "p99", .99
	}
	text := fmt.Sprintf("%s: %d asked, median %.2f s, %s %.2f s", r.Class, r.asked(), r.quantile(.5), tail, r.quantile(q))
	if len(r.Infinite) > 0 {
		text += fmt.Sprintf(", %d infinite", len(r.Infinite))
	}
	return strings.ReplaceAll(text, "+Inf s", "∞")
}
