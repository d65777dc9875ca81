package main

import (
	"cmp"
	"errors"
	"fmt"
	"image/color"
	"math"
	"slices"
	"strconv"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"github.com/fernway/treetop/internal/lab/operators"
)

// growthFigure draws the waits and the coordinator's cost against the number of branches.
func growthFigure(phases []phase) (figure, error) {
	phases = slices.DeleteFunc(phases, func(p phase) bool { return p.kind() != "load" })
	slices.SortFunc(phases, func(a, b phase) int { return cmp.Compare(a.Branches, b.Branches) })
	var ticks plot.ConstantTicks
	for i, p := range phases {
		if i > 0 && p.Branches == phases[i-1].Branches {
			return figure{}, fmt.Errorf("two load phases have %d branches: choose one with RUN.csv:N", p.Branches)
		}
		label := strconv.Itoa(p.Branches)
		if !p.KeptTime {
			label += "*"
		}
		ticks = append(ticks, plot.Tick{Value: float64(p.Branches), Label: label})
	}
	if len(phases) < 2 {
		return figure{}, errors.New("give load phases from fleets of at least two sizes")
	}
	series := func(panel *plot.Plot, c color.Color, dashes []vg.Length, value func(phase) float64) *plotter.Line {
		var finite plotter.XYs
		for _, p := range phases {
			if y := value(p); !math.IsInf(y, 1) {
				finite = append(finite, plotter.XY{X: float64(p.Branches), Y: y})
			}
		}
		curve := line(finite, c, dashes)
		if len(finite) > 0 {
			panel.Add(curve, marks(finite, c, draw.CircleGlyph{}))
		}
		return curve
	}

	var waits []*plot.Plot
	for _, class := range []string{operators.FamiliarSmall, operators.FirstTimeSmall} {
		panel := newPanel("The wait for a "+class+" question", "branches", "seconds")
		for _, q := range []struct {
			name   string
			share  float64
			fewest int
			dashes []vg.Length
		}{{"p99", .99, operators.MinForP99, dots}, {"p90", .9, 10, dashes}, {"median", .5, 1, nil}} {
			curve := series(panel, classColours[class], q.dashes, func(p phase) float64 {
				if i := slices.IndexFunc(p.rows, func(r row) bool { return r.Class == class && r.asked() >= q.fewest }); i >= 0 {
					return p.rows[i].quantile(q.share)
				}
				return math.Inf(1)
			})
			if curve.Len() > 0 {
				panel.Legend.Add(q.name, curve)
			}
		}
		panel.Legend.Top = false
		waits = append(waits, panel)
	}
	cores, memory := newPanel("The coordinator's CPU", "branches", "mean cores"), newPanel("The coordinator's memory", "branches", "peak GB")
	series(cores, grey, nil, func(p phase) float64 { return p.CoordinatorCores })
	series(memory, grey, nil, func(p phase) float64 { return float64(p.CoordinatorBytes) / 1e9 })
	for _, panel := range append(waits, cores, memory) {
		panel.X.Min, panel.X.Max, panel.X.Tick.Marker = 0, 1.05*ticks[len(ticks)-1].Value, ticks
		fromZero(&panel.Y)
	}

	// The note owns up to whatever else differs between the fleets.
	var settings []string
	for _, p := range phases {
		settings = append(settings, fmt.Sprintf("%s, %s: %s", p.Shape, p.scale(), p.Phase))
	}
	note := strings.Join(settings, "\n") + "\nA missing point is an infinite wait, or too few questions."
	if slices.ContainsFunc(phases, func(p phase) bool { return !p.KeptTime }) {
		note += " * The link emulator ran late."
	}
	return figure{panels: [][]*plot.Plot{waits, {cores, memory}}, panelHeight: 210, note: note}, nil
}
