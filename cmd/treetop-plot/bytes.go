package main

import (
	"errors"
	"fmt"
	"image/color"
	"math"
	"slices"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
)

// ways are the kinds of phase that ask one question at a time, and so can count its bytes.
var ways = []struct {
	kind, name   string
	colour       color.Color
	full, hollow draw.GlyphDrawer
}{
	{"familiar", "familiar", blue, draw.CircleGlyph{}, draw.RingGlyph{}},
	{"first", "first-time", vermilion, draw.BoxGlyph{}, draw.SquareGlyph{}},
	{"tput", "classic TPUT, each α", grey, draw.PyramidGlyph{}, draw.TriangleGlyph{}},
}

// bytesFigure draws what a question for the top 100 of everything costs one of the slowest links.
func bytesFigure(phases []phase) (figure, error) {
	panel := newPanel("What the top 100 of everything costs one of the slowest links", "bytes on the wire, both ways (median)", "")
	// Each fleet and counter has a line of the plot.
	var labels []string
	drawn := map[string]bool{}
	least, most := math.Inf(1), 0.0
	for _, p := range phases {
		if p.Faults || strings.Contains(p.Phase, "window=") {
			continue
		}
		for _, way := range ways {
			for _, r := range p.rows {
				counter, scope, _ := strings.Cut(r.Class, ", ")
				if p.kind() != way.kind || !strings.HasPrefix(scope, "all") || r.K != 100 || r.LinkBytes == 0 {
					continue
				}
				label := fmt.Sprintf("%s by %s, %d × %s", p.Shape, counter, p.Branches, short(float64(p.Counters)))
				if !slices.Contains(labels, label) {
					labels = append(labels, label)
				}
				shape := way.full
				if len(r.Infinite) > 0 {
					shape = way.hollow
				}
				point := plotter.XY{X: float64(r.LinkBytes), Y: -float64(slices.Index(labels, label))}
				panel.Add(marks(plotter.XYs{point}, way.colour, shape))
				drawn[way.kind] = true
				least, most = min(least, point.X), max(most, point.X)
			}
		}
	}
	if len(labels) == 0 {
		return figure{}, errors.New("give at least one first, familiar or tput phase with k=100 and scope=all, and no faults or window")
	}
	var ticks plot.ConstantTicks
	for i, label := range labels {
		ticks = append(ticks, plot.Tick{Value: -float64(i), Label: label})
	}
	for _, way := range ways {
		if drawn[way.kind] {
			panel.Legend.Add(way.name, marks(nil, way.colour, way.full))
		}
	}
	// The room above the first line is the legend's.
	panel.Y.Min, panel.Y.Max, panel.Y.Tick.Marker = .5-float64(len(labels)), 2.7, ticks
	logarithmic(&panel.X, least/1.5, most*1.5, short, 1, 2, 5)
	return figure{
		panels: [][]*plot.Plot{{panel}}, panelHeight: vg.Length(130 + 18*len(labels)),
		note: "Fleets are branches × counters. Bytes include headers, copies and heartbeats. Hollow: some answers were not exact.",
	}, nil
}
