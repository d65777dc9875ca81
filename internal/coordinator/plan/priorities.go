package plan

// A view has names for its largest k, and for many items below that. A question needs exact values only
// of those that may be among its own k, and the rest may be rough (proof.Rough). A rough name that
// reaches τ after all is opened like a survivor, which costs a round. So each view learns by how much
// its winners have lately climbed from one question to the next, and leaves room for that.

import (
	"cmp"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
)

const (
	// A name is exact if it would reach τ after a climb by its view's margin. That starts at leastMargin, or in a window at windowMargin.
	leastMargin, windowMargin = 1.08, 2
	// A margin covers the largest surprise to the power of marginRoom, and falls to the power of marginDecay with each question.
	marginRoom, marginDecay = 1.5, 0.8
	// From wildMargin a view has only exact values.
	wildMargin = 8
	// A rough value may be so much below the true one.
	roughFactor = 17.0 / 16
	// Priorities must leave at least leastRough names rough for some k, or they are not worth sending.
	leastRough = 32
	// No priority is for fewer than leastCut items.
	leastCut = 5
	// priorityBytes is about what it takes to send one.
	priorityBytes = 0.33
)

// cuts returns for how many of the top items each priority is, from 1 up: all k, then half of those, and so on.
func cuts(k int) []int {
	all := []int{k}
	for k = (k + 1) / 2; k >= leastCut; k = (k + 1) / 2 {
		all = append(all, k)
	}
	return all
}

// exactFrom returns the lowest priority that needs exact values for the top k.
func (g *Guess) exactFrom(k int) (priority int) {
	for _, cut := range cuts(g.K) {
		if cut >= k {
			priority++
		}
	}
	return priority
}

// A forecast has what a view's names had at its last query, and may have at the next, as fractions of τ. It never changes.
type forecast struct {
	names      *proof.Names
	last, next []float32
	k          int
	margin     float64
	// spared is the share of increments that priorities would spare.
	spared float64
}

// of returns the forecast's place for a name, which is at some place among some names. F may be nil.
func (f *forecast) of(names *proof.Names, place int) (int, bool) {
	if f == nil || f.names == names {
		return place, f != nil
	}
	return f.names.Index(names.IDs()[place])
}

func (f *forecast) bytes() int {
	if f == nil {
		return 0
	}
	return 8 * len(f.last)
}

// nextForecast follows an old one, which may be nil. A name that has no total yet is expected to win.
func (q *Query) nextForecast(old *forecast, names *proof.Names) *forecast {
	if old != nil && old.k != q.depth {
		old = nil
	}
	f := &forecast{names, make([]float32, names.Len()), slices.Repeat([]float32{math.MaxFloat32}, names.Len()), q.depth, leastMargin, 0}
	if old != nil {
		f.margin, f.spared = max(leastMargin, math.Pow(old.margin, marginDecay)), old.spared
	} else if q.Selection.Windowed() {
		f.margin = windowMargin
	}
	surprise := float32(1)
	for i, c := range q.known {
		place, named := i, names == q.names && i < names.Len()
		if !named {
			place, named = names.Index(c.id)
		}
		if !named {
			continue
		}
		now := float32(c.lower) / float32(q.deepTau)
		f.last[place], f.next[place] = now, now
		was, known := old.of(names, place)
		if !known || old.next[was] == math.MaxFloat32 {
			continue
		}
		if now >= 1 {
			surprise = max(surprise, now/old.next[was])
		}
		// An item that is climbing may go on. A rough value catches up in steps, which are no climb.
		if climb := now / old.last[was]; climb > roughFactor*roughFactor {
			f.next[place] *= min(climb, wildMargin)
		}
	}
	f.margin = min(max(f.margin, math.Pow(float64(surprise), marginRoom)), 2*wildMargin)
	return f
}

// priorities returns those of the forecast's names, or nil. It keeps an old one that is only a little too high, since a change must be sent.
func (f *forecast) priorities(old []uint64) []uint64 {
	ranked := slices.SortedFunc(slices.Values(f.last), func(a, b float32) int { return cmp.Compare(b, a) })
	var taus []float64
	for _, cut := range cuts(f.k) {
		if cut <= len(ranked) {
			taus = append(taus, float64(ranked[cut-1]))
		} else {
			taus = append(taus, 0)
		}
	}
	priorities, rough := make([]uint64, len(f.next)), 0
	for place, next := range f.next {
		reached, most := 0, float64(next)*roughFactor*f.margin
		for reached < len(taus) && most >= taus[reached] {
			reached++
		}
		if reached < len(taus) {
			rough++
		}
		priorities[place] = uint64(reached)
		if old != nil && old[place] == uint64(reached)+1 && (reached == len(taus) || most*f.margin*leastMargin >= taus[reached]) {
			priorities[place]++
		}
	}
	if rough < leastRough || f.margin >= wildMargin {
		return nil
	}
	return priorities
}

// encode gives the next guess its forecast, and the units and priorities of its names.
func (q *Query) encode(g *Guess) {
	old, next := g.encoding.For(g.names), q.nextUnits(g.encoding).For(g.names)
	// Totals that lack some branches would make winners look like losers. A rise is too fickle to be foreseen.
	if len(q.lacking) == 0 && !q.Selection.Rises() {
		g.forecast = q.nextForecast(g.forecast, g.names)
		next.Priorities = g.forecast.priorities(old.Priorities)
		g.forecast.spared = q.sparedShare(next, g.exactFrom(q.k), g.forecast.spared)
	} else if g.forecast == nil || g.forecast.k != g.K {
		next.Priorities = nil
	}
	if g.encoding == nil || g.encoding.Names != g.names || !slices.Equal(old.Units, next.Units) || !slices.Equal(old.Priorities, next.Priorities) {
		g.encoding = next
	}
}

// sparedShare returns the share of the sampled branches' increments that were of names below some priority, and small
// enough to be withheld. It returns an earlier figure if no sampled branch has sent exact increments.
func (q *Query) sparedShare(e *report.Encoding, exactFrom int, earlier float64) float64 {
	var small, all float64
	priorities := e.For(q.names).Priorities
	for _, s := range q.samples() {
		if s.now.Rough != nil || s.before == nil || priorities == nil {
			continue
		}
		before := s.earlier(func(r *report.Report) proof.Values { return r.Values })
		for place, value := range s.now.Values.Unpack() {
			if was := before[place]; value != was && was > 0 {
				all++
				if priorities[place] < uint64(exactFrom) && was < value && value <= proof.MostOf(was) {
					small++
				}
			}
		}
	}
	if all == 0 {
		return earlier
	}
	return small / all
}

// isWorthPriorities reports whether a branch with some base, which may be nil, is to have the guess's priorities. Most views are
// seldom asked, and most branches have few increments. So they are sent only once they would have saved the time that they take.
func (g *Guess) isWorthPriorities(base *report.Report, l Link) bool {
	if base == nil || g.forecast == nil {
		return false
	}
	return base.HasPriorities() || g.forecast.spared*base.IncrementBytes()*l.Down >= priorityBytes*float64(g.names.Len())*l.Up
}

// expecting gives some of a guess's names, which are rising, the top priority.
func (g *Guess) expecting(rising map[item.ID]string) {
	if len(rising) == 0 || g.encoding == nil || g.encoding.Priorities == nil {
		return
	}
	g.encoding = g.encoding.For(g.names)
	for id := range rising {
		if place, named := g.names.Index(id); named {
			g.encoding.Priorities[place] = report.TopPriority
		}
	}
}

// roughSurvivors returns the fingerprints of the unopened names that may reach τ, and whose totals are only rough in some counter.
func (q *Query) roughSurvivors() (fps []item.Fingerprint) {
	// A value that is too small to be rough says nothing of the name's other counters.
	var inOthers []*proof.Rough
	for b := 0; q.also != 0 && b < len(q.reports); b++ {
		if r := q.reports[b]; r != nil && r.Rough != nil && r.Names == q.names && !q.members[b].Absent && !slices.Contains(inOthers, r.Rough) {
			inOthers = append(inOthers, r.Rough)
		}
	}
	for i, id := range q.names.IDs() {
		isRough := q.sum.RoughExcess(i) > 0 || slices.ContainsFunc(inOthers, func(r *proof.Rough) bool { return r.Has(i) })
		if _, upper := q.sum.Named(i); upper >= q.tau && isRough && (q.list == nil || !q.list.Opened(id.Fingerprint(q.bits()))) {
			fps = append(fps, id.Fingerprint(q.bits()))
		}
	}
	return slices.Compact(fps)
}
