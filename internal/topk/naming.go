package topk

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/wire"
)

// This file is step 2 of an adaptive question. All of it is estimates, but for
// one rule: the k best candidates are named, and the thresholds sum to less than
// the k-th best's lower bound.

// alphas are tried for each question. A low α costs ceilings; a high one costs names, or a third round.
var alphas = []float64{0.25, 0.35, 0.5, 0.65}

const (
	// fleetCeilings bounds the ceilings of one question, at 4 bytes each.
	fleetCeilings = 200e6
	// ceilingSeconds is what one more ceiling adds to the wait at the coordinator, where all links meet.
	ceilingSeconds = 15e-9
	// trialSeconds is how long ceilings may take on data that looks flat. They cost
	// a tenth of a full list, and often prove a small k after all.
	trialSeconds = 20
)

// needsReports decides, after the first round, between step 2 and step 3.
func (p *Adaptive) needsReports() bool {
	switch {
	case p.present() == 0:
		return false
	case p.lacking() > 0 || p.slack(p.tau) == 0:
		return true
	}
	return p.standing.Survivors > p.k/4 && !p.few(func(part part) bool { return part.leaders != nil })
}

// few reports whether at most a tenth of the present branches are of some kind.
func (p *Adaptive) few(kind func(part) bool) bool {
	n := 0
	for b, part := range p.parts {
		if !p.branches[b].Absent && kind(part) {
			n++
		}
	}
	return n <= p.present()/10
}

func (p *Adaptive) askForReports() *Round {
	if p.few(func(part part) bool { return part.leaders != nil }) {
		if round := p.askTheLacking(); round != nil {
			return round
		}
	}
	s := splitter{curves: p.curves(func(part) bool { return true })}
	candidates := p.candidates()
	choice := p.choose(s, candidates)
	if p.spent+choice.seconds > p.Budget && p.depth > p.k {
		p.depth = p.k
		choice = p.choose(s, candidates)
	}
	p.standing = Standing{Tau: choice.tau, Candidates: len(candidates)}

	// When most counters would be sent as ceilings, there is no skew to exploit.
	listing := p.listingCost(false)
	flat := choice.ceilings > fleetCeilings || choice.fewest > p.counters()/2
	closing := p.slowest(func(l Link, _ int) float64 { return l.seconds(0, float64(p.k*keyBytes)) })
	worthTrying := choice.ceilings <= fleetCeilings && p.spent+choice.seconds <= trialSeconds
	if flat && !worthTrying && p.spent+p.slowest(listing)+closing <= p.Budget {
		return p.askToListAll(false)
	}
	if choice.ceilings > fleetCeilings || p.spent+choice.seconds > p.Budget {
		cost := listing
		if s.down = float64(choice.names * item.IDBytes); !flat && !math.IsInf(choice.seconds, 1) {
			cost = func(_ Link, b int) float64 { return s.seconds(s.curves[b], choice.levels[b]) }
		}
		p.shortfall = p.fallShort(cost, closing)
		// A cheap report still gives true bounds and keys, and may yet raise τ enough.
		choice.names = min(choice.names, p.k+p.k/4+8)
		s.down = float64(choice.names * item.IDBytes)
		choice.seconds = s.soonest(math.MaxUint64)
		for b, c := range s.curves {
			if c != nil {
				choice.levels[b] = c.levelLeaving(float32(p.k))
			}
		}
	}

	ids := make([]item.ID, min(choice.names, len(candidates)))
	for i := range ids {
		ids[i] = candidates[i].id
	}
	keys := p.newKeyOrders()
	keys.fromHolders(ids[:min(len(ids), p.k+p.k/5+4)], unpagedKeys)
	p.roll = newRoll(ids)
	round := p.askToReport(s.curves, choice.split)
	keys.attach(round)
	round.Alpha = choice.alpha
	return round
}

// askTheLacking keeps the roll and the reports in hand, and gives the branches
// without one a little of the slack. It returns nil if there is not enough.
func (p *Adaptive) askTheLacking() *Round {
	var kept uint64
	for b, part := range p.parts {
		if part.reported && !p.branches[b].Absent {
			kept += p.branches[b].report.threshold
		}
	}
	if kept >= share(p.deepTau, 0.8) {
		return nil
	}
	s := splitter{curves: p.curves(func(part part) bool { return !part.reported }), down: float64(len(p.roll.ids) * item.IDBytes)}
	portion := min(0.2, max(0.02, 4*float64(p.lacking())/float64(p.present())))
	split := s.split(share(p.deepTau-kept, portion) - 1)
	if split.seconds > min(p.Budget-p.spent, s.soonest(math.MaxUint64)+2) {
		return nil
	}
	return p.askToReport(s.curves, split)
}

// askToReport asks the branches that have a curve. Each request carries the
// whole roll, so that a branch can answer it whatever it has forgotten.
func (p *Adaptive) askToReport(curves []*curve, s split) *Round {
	whole := packIDs(p.roll.ids)
	p.spent, p.rethresholded = p.spent+s.seconds, true
	return p.askAll("reports", func(b int) *wire.Ask {
		if curves[b] == nil {
			return nil
		}
		ask, part := &wire.ReportAsk{View: p.View, WholeRoll: true, Add: whole, Threshold: uint32(s.levels[b])}, &p.parts[b]
		if part.reported {
			part.base = p.branches[b].report
		}
		if part.base != nil {
			ask.Base = part.base.digest
		}
		part.reported = false
		return &wire.Ask{Report: ask}
	})
}

// curves returns the curves of the present branches of some kind, and nil for all others.
func (p *Adaptive) curves(kind func(part) bool) []*curve {
	curves := make([]*curve, len(p.parts))
	for b, part := range p.parts {
		br := &p.branches[b]
		if br.Absent || !kind(part) {
			continue
		}
		var held *Report
		if part.reported {
			held = br.report
		}
		curves[b] = newCurve(br.Link, part.histogram, held, p.Bits)
	}
	return curves
}

// A candidate is an item of which some branches have told the value.
type candidate struct {
	id      item.ID
	lower   uint64
	holders int
}

// candidates returns the items with a known lower bound, the best first, as far as they could be named.
func (p *Adaptive) candidates() []candidate {
	index := make(map[item.ID]int32, 16*p.depth)
	var all []candidate
	add := func(id item.ID, value uint64) {
		i, known := index[id]
		if !known {
			i, all = int32(len(all)), append(all, candidate{id: id})
			index[id] = i
		}
		all[i].lower += value
		all[i].holders++
	}
	// What the reports say of the roll is summed already.
	for i, id := range p.roll.ids {
		add(id, p.lower[i])
	}
	for b, part := range p.parts {
		for _, e := range part.leaders {
			if i, known := index[e.id]; !p.branches[b].Absent && (!known || int(i) >= len(p.roll.ids)) {
				add(e.id, e.value)
			}
		}
	}
	lowers := make([]uint64, len(all))
	for i, c := range all {
		lowers[i] = c.lower
	}
	cut := kth(lowers, maxNames(p.depth))
	all = slices.DeleteFunc(all, func(c candidate) bool { return c.lower < cut })
	slices.SortFunc(all, func(a, b candidate) int { return cmp.Or(cmp.Compare(b.lower, a.lower), a.id.Compare(b.id)) })
	return all[:min(len(all), maxNames(p.depth))]
}

// A choice is a plan for step 2.
type choice struct {
	split
	tau   uint64
	alpha float64
	names int
	// fewest is how many ceilings the highest α would take.
	fewest float64
}

// choose picks the α, and with it the number of names, for which step 2 ends soonest.
func (p *Adaptive) choose(s splitter, candidates []candidate) choice {
	tau, tries := uint64(1), alphas
	if len(candidates) >= p.depth {
		tau = candidates[p.depth-1].lower
	}
	if p.Alpha != 0 {
		tries = []float64{p.Alpha}
	}
	choices := make([]choice, len(tries))
	var wg sync.WaitGroup
	for i, alpha := range tries {
		wg.Go(func() {
			c, s, allowance := choice{tau: tau, alpha: alpha, names: p.names(candidates, tau, alpha)}, s, share(tau, alpha)-1
			if alpha > 1 {
				allowance = uint64(min(alpha*float64(tau), 1<<63))
			}
			s.down, s.up = float64(c.names*item.IDBytes), float64(p.depth*valueBytes)
			c.split = s.split(allowance)
			choices[i] = c
		})
	}
	wg.Wait()
	best := slices.MinFunc(choices, func(a, b choice) int {
		return cmp.Compare(a.seconds+a.ceilings*ceilingSeconds, b.seconds+b.ceilings*ceilingSeconds)
	})
	best.fewest = choices[len(choices)-1].ceilings
	return best
}

// names returns how many candidates to name: all that might otherwise survive.
// Ceilings overshoot by up to a quarter, and each branch that lacks an item adds its threshold.
func (p *Adaptive) names(candidates []candidate, tau uint64, alpha float64) int {
	names, present := p.depth+p.depth/2+8, float64(p.present())
	for i, c := range candidates {
		if 1.25*float64(c.lower) >= float64(tau)*(1-alpha*(1-float64(c.holders)/present)) {
			names = max(names, i+1)
		}
	}
	return names
}
