package main

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"github.com/fernway/treetop/internal/lab/bench"
	"github.com/fernway/treetop/internal/lab/operators"
)

// timelineFigure draws a mark for each question, at the time when it was due and as high as its reply took.
func timelineFigure(phases []phase) figure {
	top := longestWait(phases)
	f := figure{
		panelHeight: 250, legendWidth: 120,
		note: "A cross is an infinite wait, drawn at the time that its reply took. Replies within half a second are drawn at that." + lateNote(phases),
	}
	for _, p := range phases {
		panel := newPanel(p.title(), "seconds from the start", "seconds until the reply")
		for _, e := range events(p) {
			panel.Add(e)
		}
		for _, class := range slices.Backward(classes) {
			var finite, infinite plotter.XYs
			for _, q := range p.Questions {
				point := plotter.XY{X: q.At, Y: max(q.Took, shortestWait)}
				if name, _ := splitClass(q.Class); name == class.name && q.Wait == operators.Infinite {
					infinite = append(infinite, point)
				} else if name == class.name {
					finite = append(finite, point)
				}
			}
			panel.Add(marks(finite, class.colour, draw.CircleGlyph{}, 1.3), marks(infinite, class.colour, draw.CrossGlyph{}, 3))
		}
		for _, class := range classes {
			panel.Legend.Add(class.name, marks(nil, class.colour, draw.CircleGlyph{}, 3))
		}
		panel.X.Min, panel.X.Max = 0, p.Seconds
		logarithmic(&panel.Y, 0.9*shortestWait, 1.5*top, short, 1, 2, 5)
		f.panels = append(f.panels, panel)
	}
	return f
}

// An event is a stretch of a phase in which something befell the fleet.
type event struct {
	name     string
	from, to float64
}

// events returns a phase's events. Any of one kind that are within a few seconds of each other are joined.
func events(p phase) (joined []event) {
	var all []event
	for _, q := range p.Questions {
		switch _, period := splitClass(q.Class); period {
		case bench.InRush:
			all = append(all, event{"a rush", q.At, q.At})
		case bench.InOverload:
			all = append(all, event{"an overload", q.At, q.At})
		}
	}
	for _, absence := range p.Absences {
		all = append(all, event{"hosts down", absence[0], absence[1]})
	}
	for _, c := range p.Conditions {
		if c.Slow != "" {
			all = append(all, event{"a region slowed", 0, cmp.Or(c.Return.Seconds(), p.Seconds)})
		}
		if c.KillCoordinator > 0 {
			from := c.KillCoordinator.Seconds()
			all = append(all, event{"a coordinator dead", from, from + cmp.Or(c.ReviveCoordinator.Seconds(), math.Inf(1))})
		}
	}
	slices.SortFunc(all, func(a, b event) int { return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(a.from, b.from)) })
	for _, e := range all {
		e.to = min(e.to, p.Seconds)
		if last := len(joined) - 1; last >= 0 && joined[last].name == e.name && e.from < joined[last].to+5 {
			joined[last].to = max(joined[last].to, e.to)
		} else {
			joined = append(joined, e)
		}
	}
	return joined
}

// Plot implements plot.Plotter: it shades the event's time, and writes its name at the top.
func (e event) Plot(c draw.Canvas, p *plot.Plot) {
	x, _ := p.Transforms(&c)
	left, right := x(e.from), x(e.to)
	c.FillPolygon(shade, []vg.Point{{X: left, Y: c.Min.Y}, {X: right, Y: c.Min.Y}, {X: right, Y: c.Max.Y}, {X: left, Y: c.Max.Y}})
	style := p.Legend.TextStyle
	style.YAlign = draw.YTop
	c.FillText(style, vg.Point{X: left + 2, Y: c.Max.Y}, e.name)
}
