package client

// The numbers of an answer are sums of the batches that it names, and its other fields say what those lack.
// This file alone combines the two into figures. The console's figure.js is its twin.

import (
	"cmp"
	"slices"
)

// A FigureKind says how a Figure stands to the true traffic. A weaker kind is smaller.
type FigureKind uint8

// The kinds of figure.
const (
	UnknownFigure   FigureKind = iota // its value says nothing
	EstimatedFigure                   // the truth may be larger or smaller
	BoundedFigure                     // the truth is at least its value
	ExactFigure                       // the truth is its value
)

// A Figure is a count, a sum of traffic or a ratio, with how far it can be trusted. Only the methods of an answer make one.
// The zero Figure is unknown.
type Figure[N Count | float64] struct {
	kind  FigureKind
	value N
	upper *N
}

// Kind says what Value means.
func (f Figure[N]) Kind() FigureKind { return f.kind }

// Value returns the number, which is 0 if the figure is unknown.
func (f Figure[N]) Value() N { return f.value }

// Upper bounds a count at the answer's snapshots. It is nil if nothing does.
func (f Figure[N]) Upper() *N { return f.upper }

// Plus adds two counts, and keeps the weaker kind. An unknown count is at least 0, so it leaves the other as a lower bound.
func (f Figure[N]) Plus(g Figure[N]) Figure[N] {
	sum := Figure[N]{kind: min(f.kind, g.kind), value: f.value + g.value}
	if sum.kind == UnknownFigure && sum.value > 0 {
		sum.kind = min(max(f.kind, g.kind), BoundedFigure)
	}
	if f.upper != nil && g.upper != nil {
		sum.upper = new(*f.upper + *g.upper)
	}
	return sum
}

// Share divides two figures. Unless both are exact the truth may be larger or smaller, and a part of 0 says nothing.
func Share[P, W Count | float64](part Figure[P], whole Figure[W]) Figure[float64] {
	ratio := float64(part.value) / float64(whole.value)
	switch kind := min(part.kind, whole.kind); {
	case kind == UnknownFigure, whole.value == 0, kind != ExactFigure && part.value == 0:
		return Figure[float64]{}
	case kind == ExactFigure:
		return Figure[float64]{kind: ExactFigure, value: ratio}
	}
	return Figure[float64]{kind: EstimatedFigure, value: ratio}
}

// A shortfall is what may keep a sum below the traffic.
type shortfall struct {
	// uncounted means that some traffic is in no batch. Then no upper bound holds, and 0 says nothing.
	uncounted bool
	// unheard means that the sum may lack some batches.
	unheard bool
	// nothing means that no branch has counted.
	nothing bool
}

func (s shortfall) of(b Bounds) Figure[Count] {
	switch {
	case s.nothing, s.uncounted && b.Lower == 0:
		return Figure[Count]{}
	case s.uncounted:
		return Figure[Count]{kind: BoundedFigure, value: b.Lower}
	case s.unheard, b.Upper == nil, *b.Upper != b.Lower:
		return Figure[Count]{BoundedFigure, b.Lower, b.Upper}
	}
	return Figure[Count]{ExactFigure, b.Lower, b.Upper}
}

func (s shortfall) ofSum(n Count) Figure[Count] {
	if s.unheard {
		return s.of(Bounds{Lower: n})
	}
	return s.of(Bounds{n, &n})
}

func (s shortfall) ofRatio(ratio *float64) Figure[float64] {
	switch {
	case ratio == nil:
		return Figure[float64]{}
	case s.uncounted, s.unheard:
		return Figure[float64]{kind: EstimatedFigure, value: *ratio}
	}
	return Figure[float64]{kind: ExactFigure, value: *ratio}
}

// shortfall returns that of a counter. An answer has no ratio of a counter that is PartlyCounted, so a ratio needs no name.
func (c Coverage) shortfall(counter string, unheard bool) shortfall {
	_, partly := c.PartlyCounted[counter]
	return shortfall{partly || len(c.WrittenOff) > 0, unheard, c.LateStart != nil && c.LateStart.NothingCounted}
}

// at returns the coverage without the other branches' losses, which cannot change this one's figures.
func (c Coverage) at(branch string) Coverage {
	c.WrittenOff = slices.DeleteFunc(slices.Clone(c.WrittenOff), func(w WriteOff) bool { return w.Branch != branch })
	return c
}

// isUnheard reports whether the answer may lack some batches. One that only leaves a ranking by rise open does not.
func (a *Answer) isUnheard() bool { return a.Status != Exact && (a.Unverified != nil || !a.Unproven()) }

// hasPart reports whether a branch answered with only part of its traffic.
func (m Missing) hasPart() bool { return m.Answered() && !m.Unproven }

// Figure returns an item's count in the answer's window, over all its branches. The bounds are its Count, or one of its Also.
func (a *Answer) Figure(counter string, b Bounds) Figure[Count] {
	return a.shortfall(counter, a.isUnheard()).of(b)
}

// RankedFigure returns what an item is ranked by: its count or its rise.
func (a *Answer) RankedFigure(it Item) Figure[Count] {
	s := a.shortfall(a.By, a.isUnheard())
	if a.Sort == ByRise { // which leaves out the branches that did not count both windows alike
		s = shortfall{unheard: s.unheard}
	}
	if a.Status == Exact {
		return s.ofSum(it.Lower)
	}
	return s.of(Bounds{it.Lower, it.Upper})
}

// AnsweredFigure is RankedFigure over just the branches that answered.
func (a *Answer) AnsweredFigure(it Item) Figure[Count] {
	s := a.shortfall(a.By, slices.ContainsFunc(a.Missing, Missing.hasPart))
	if a.Sort == ByRise {
		s = shortfall{unheard: s.unheard}
	}
	return s.of(*cmp.Or(it.AmongAnswered, &Bounds{it.Lower, it.Upper}))
}

// EarlierFigure returns an item's count in the window Before.
func (a *Answer) EarlierFigure(it Item) Figure[Count] {
	s, b := a.Before.Coverage().shortfall(a.By, a.isUnheard()), *it.Before
	if a.lacksBefore() {
		b.Upper = nil
	}
	s.uncounted = s.uncounted || slices.ContainsFunc(a.Missing, Missing.hasPart)
	return s.of(b)
}

// RatioFigure returns an item's ratio over all branches, or else that over the branches that answered. Either may be nil.
// While a branch is away only the second will do, since the first may rest on that branch's old snapshot.
func (a *Answer) RatioFigure(all, answered *float64) Figure[float64] {
	if all == nil || slices.ContainsFunc(a.Missing, func(m Missing) bool { return !m.Answered() }) {
		return shortfall{unheard: true}.ofRatio(answered)
	}
	return a.shortfall("", a.isUnheard()).ofRatio(all)
}

// TrafficFigure returns the sum over every selected key. It counts only the branches that answered.
func (a *Answer) TrafficFigure() Figure[float64] {
	return a.trafficFigure(cmp.Or(a.Answered, &Turnout{Traffic: a.AllTraffic}).Traffic, a.shortfall(a.By, a.isUnheard()))
}

// SourceFigure returns the traffic of one of a label's Sources.
func (a *Answer) SourceFigure(label string, source Source) Figure[float64] {
	// The answer does not have the labels of a branch that answered in part, so it may be in any source.
	lacks := func(m Missing) bool { return m.hasPart() && (label != "name" || m.Branch == source.Value) }
	unheard := source.Missing > 0 || slices.ContainsFunc(a.Missing, lacks) || a.Unverified != nil
	if label == "name" {
		return a.trafficFigure(source.Traffic, a.at(source.Value).shortfall(a.By, unheard))
	}
	return a.trafficFigure(source.Traffic, a.shortfall(a.By, unheard))
}

func (a *Answer) trafficFigure(sum float64, s shortfall) Figure[float64] {
	if a.TrafficIsEstimate {
		return Figure[float64]{kind: EstimatedFigure, value: sum}
	} else if kind := s.ofSum(Count(min(sum, 1<<63))).kind; kind != UnknownFigure {
		return Figure[float64]{kind: kind, value: sum}
	}
	return Figure[float64]{}
}

// Figure returns one of the key's totals.
func (a *ItemAnswer) Figure(counter string) Figure[Count] {
	return a.shortfall(counter, a.Status != Exact).ofSum(a.Lower[counter])
}

// RatioFigure returns HitRatio or ByteHitRatio as a figure.
func (a *ItemAnswer) RatioFigure(ratio *float64) Figure[float64] {
	return a.shortfall("", a.Status != Exact).ofRatio(ratio)
}

// HolderFigure returns one branch's count of the key.
func (a *ItemAnswer) HolderFigure(h Holder, counter string) Figure[Count] {
	isMissing := slices.ContainsFunc(a.Missing, func(m Missing) bool { return m.Branch == h.Branch })
	return a.at(h.Branch).shortfall(counter, isMissing || a.Unverified != nil).ofSum(h.Values[counter])
}

// RestFigure returns what the branches that are no Holders add to any group. The answer does not have their labels.
func (a *ItemAnswer) RestFigure(counter string) Figure[Count] {
	return a.shortfall(counter, a.Status != Exact).ofSum(0)
}

// Figure returns one of the period's totals.
func (p *Point) Figure(counter string) Figure[Count] {
	return p.shortfall(counter, p.Status != Exact).ofSum(p.Lower[counter])
}

func (t *Traffic) groupShortfall(g Group, counter string) shortfall {
	return shortfall{slices.Contains(g.PartlyCounted, counter) || g.WrittenOff > 0, g.Missing > 0 || t.Unverified != nil, g.Answered == 0 || g.NothingCounted}
}

// Figure returns one of a group's totals.
func (t *Traffic) Figure(g Group, counter string) Figure[Count] {
	return t.groupShortfall(g, counter).of(g.Counters[counter])
}

// RatioFigure returns one of a group's ratios. A share of a link is of all the window, which a branch that began late has not counted.
func (t *Traffic) RatioFigure(g Group, ratio *float64) Figure[float64] {
	s := t.groupShortfall(g, "")
	s.unheard = s.unheard || g.LateStart > 0
	return s.ofRatio(ratio)
}

// rowShortfall takes a branch that began to count after the month's start to have had traffic before. Nothing tells it from a new shop.
func (r *Report) rowShortfall(row ReportRow, counter string) shortfall {
	return shortfall{uncounted: row.Missing > 0 || slices.Contains(row.PartlyCounted, counter), unheard: row.LateStart > 0 || r.Unverified != nil}
}

// Figure returns one of a row's totals.
func (r *Report) Figure(row ReportRow, counter string) Figure[Count] {
	return r.rowShortfall(row, counter).ofSum(row.Counts[counter])
}

// RatioFigure returns one of a row's ratios.
func (r *Report) RatioFigure(row ReportRow, ratio *float64) Figure[float64] {
	return r.rowShortfall(row, "").ofRatio(ratio)
}

// ObjectFigure returns the count of one of the top objects, which may lack all that the total lacks.
func (r *Report) ObjectFigure(object ReportObject) Figure[Count] {
	s := r.rowShortfall(r.Total, r.Top.By)
	s.unheard = s.unheard || r.Top.Status == Incomplete
	return s.ofSum(object.Value)
}
