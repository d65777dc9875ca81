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
	ceilingSeconds = 30e-9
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
		if s.down = float64(len(choice.names) * item.IDBytes); !flat && !math.IsInf(choice.seconds, 1) {
			cost = func(_ Link, b int) float64 { return s.seconds(s.curves[b], choice.levels[b]) }
			closing += p.slowest(p.dearestOpening(s.curves, choice))
		}
		p.shortfall = p.fallShort(cost, closing)
		// A cheap report still gives true bounds and keys, and may yet raise τ enough.
		choice.names = choice.names[:min(len(choice.names), p.k+p.k/4+8)]
		s.down = float64(len(choice.names) * item.IDBytes)
		choice.seconds = s.soonest(math.MaxUint64)
		for b, c := range s.curves {
			if c != nil {
				choice.levels[b] = c.levelLeaving(float32(p.k))
			}
		}
	}

	ids := make([]item.ID, len(choice.names))
	for i := range ids {
		ids[i] = choice.names[i].id
	}
	keys := p.newKeyOrders()
	keys.fromHolders(ids[:min(len(ids), p.k+2*p.k/5+4)], unpagedKeys)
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

// A choice is a plan for step 2.
type choice struct {
	split
	// names are the candidates to name, the best estimate first.
	names []candidate
	// tau is the k-th largest lower bound among them.
	tau uint64
	// alpha is the thresholds' allowance as a share of the k-th largest estimate.
	alpha float64
	// wait estimates the seconds to the answer.
	wait float64
	// fewest is how many ceilings the highest α would take.
	fewest float64
}

// choose picks the α, and with it the names, with which the answer comes soonest.
func (p *Adaptive) choose(s splitter, candidates []candidate) choice {
	lowers := make([]uint64, len(candidates))
	for i, c := range candidates {
		lowers[i] = c.lower
	}
	tau, tries := kth(lowers, p.depth), alphas
	likely := float64(tau)
	if len(candidates) >= p.depth {
		likely = max(likely, candidates[p.depth-1].estimate)
	}
	if p.Alpha != 0 {
		tries = []float64{p.Alpha}
	}
	choices := make([]choice, 2*len(tries))
	var wg sync.WaitGroup
	for i := range choices {
		wg.Go(func() {
			alpha := tries[i/2]
			allowance := share(tau, alpha*likely/float64(tau)) - 1
			if alpha > 1 {
				allowance = uint64(min(alpha*likely, 1<<63))
			}
			c, s := choice{tau: tau, alpha: float64(allowance) / likely}, s
			closing := p.name(&c, candidates, likely, i%2 == 0)
			s.down, s.up = float64(len(c.names)*item.IDBytes), float64(p.depth*valueBytes)
			c.split = s.split(allowance)
			c.wait = c.seconds + c.ceilings*ceilingSeconds + closing
			choices[i] = c
		})
	}
	wg.Wait()
	best := slices.MinFunc(choices, func(a, b choice) int { return cmp.Compare(a.wait, b.wait) })
	best.fewest = choices[len(choices)-1].ceilings
	return best
}

// name fills in a choice's names, given the likely τ: the best candidates, and
// if widely then all that might otherwise survive. A name costs each link 16
// bytes and a survivor only 3, but also a third round, whose seconds it returns.
func (p *Adaptive) name(c *choice, candidates []candidate, likely float64, widely bool) (closing float64) {
	var survivors, held float64
	tied := 0
	for i, candidate := range candidates {
		// Ceilings overshoot by up to a quarter, and each branch at which an item is small adds its threshold.
		risky := 1.25*candidate.estimate >= likely*(1-c.alpha*(1-candidate.spread))
		needed := i < p.depth+p.depth/2+8 || candidate.lower > c.tau || candidate.lower == c.tau && tied < p.depth
		if candidate.lower == c.tau {
			tied++
		}
		if needed || risky && widely && len(c.names) < maxNames(p.depth) {
			c.names = append(c.names, candidate)
		} else if risky {
			survivors, held = survivors+1, held+candidate.spread
		}
	}
	if survivors == 0 {
		return 0
	}
	perFingerprint := p.counters() / float64(p.present()) / float64(int(1)<<p.Bits)
	return p.slowest(func(l Link, _ int) float64 {
		return l.seconds(setBytes(survivors, p.Bits), entryBytes*(held+survivors*perFingerprint))
	})
}
