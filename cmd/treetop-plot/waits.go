package main

import (
	"fmt"
	"slices"
	"strings"

	"gonum.org/v1/plot/plotter"

	"github.com/fernway/treetop/internal/lab/bench"
	"github.com/fernway/treetop/internal/lab/operators"
)

// waitsFigure draws the share of each class that is still waiting. The share's
// axis is logarithmic, since the slowest 1% is what matters. A rush and an overload have panels of their own.
func waitsFigure(phases []phase) figure {
	const least = 0.0005
	edge := longestWait(phases)
	f := figure{panelHeight: 190, note: "A refusal, a failure, or an incomplete answer when no branch had a fault, is an infinite wait." + lateNote(phases)}
	for _, p := range phases {
		for _, period := range []string{"", bench.InRush, bench.InOverload} {
			panel := newPanel(strings.Replace(p.title(), ":", period+":", 1), "seconds since the question was due", "still waiting")
			drawn := false
			for _, class := range classes {
				c := p.Class(class.name + period)
				if c.Questions == 0 {
					continue
				}
				var waits []float64
				for _, q := range p.Questions {
					if q.Class == c.Name && q.Wait != operators.Infinite {
						waits = append(waits, float64(q.Wait))
					}
				}
				slices.Sort(waits)
				curve := line(survival(waits, c.Questions, shortestWait, edge, least), class.colour)
				panel.Add(curve)
				panel.Legend.Add(describeWaits(class.name, c.Summary), curve)
				drawn = true
			}
			if drawn {
				logarithmic(&panel.X, shortestWait, edge, short, 1, 2, 5)
				logarithmic(&panel.Y, least, 1, func(y float64) string { return short(100*y) + "%" }, 1)
				f.panels = append(f.panels, panel)
			}
		}
	}
	f.legendWidth = 320
	return f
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

func describeWaits(class string, s operators.Summary) string {
	statistic, tail := "worst", s.Worst
	if s.P99 != nil {
		statistic, tail = "p99", *s.P99
	}
	text := fmt.Sprintf("%s: %d asked, median %.2f s, %s %.2f s", class, s.Questions, s.P50, statistic, tail)
	if s.Useful < s.Questions {
		text += fmt.Sprintf(", %d infinite", s.Questions-s.Useful)
	}
	return strings.ReplaceAll(text, "+Inf s", "∞")
}
