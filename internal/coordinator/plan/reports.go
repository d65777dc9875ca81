package plan

import (
	"cmp"
	"slices"
	"sort"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

// This file is stage 2 of a query. All of it is estimates, but for one rule: the
// k best candidates are named, and the thresholds sum to less than the k-th
// best's lower bound.

const (
	// trialSeconds is how long ceilings may take on data that looks flat. They cost
	// a tenth of a full list, and often prove a small k after all.
	trialSeconds = 20
	// New reports are better than opening what survives thresholds that sum to over coarseAlpha of τ.
	coarseAlpha = 0.8
)

// knowsEveryItem reports whether the first round has brought every item of every present branch, some of them as leaders.
// Leaders lack the other counters, so for a question that wants those it is true only if there are no items at all.
func (q *Query) knowsEveryItem() bool {
	listed, empty := false, true
	for _, b := range q.present() {
		m := &q.members[b]
		if !m.listedAll() && (m.fresh() == nil || !m.fresh().Complete()) {
			return false
		}
		listed, empty = listed || m.listedAll(), empty && m.fresh().Held() == 0 && m.fresh().Complete()
	}
	return listed && (q.also == 0 || empty && q.names.Len() == 0)
}

// hasAloneDecided reports whether the question has one branch, whose k-th leader is above all that it has left out.
func (q *Query) hasAloneDecided() bool {
	m := &q.members[0]
	if len(q.members) > 1 || q.also != 0 || m.leaders() == nil || m.said.Reported {
		return false
	}
	return kth(m.fresh().Values.Unpack(), q.k) > m.leaders().Rest
}

// listedAll reports whether the member's leaders are all its items.
func (m *member) listedAll() bool { return m.leaders() != nil && m.leaders().Rest == 0 }

// nameTheListed does stage 2 without a round. A branch that has listed all its items has given the value of any name.
func (q *Query) nameTheListed() {
	for _, b := range q.present() {
		if m := &q.members[b]; m.listedAll() && (m.fresh() == nil || !m.fresh().Complete()) {
			m.said = m.said.LeadersAlone()
		}
	}
	best := q.leadingCandidates(maxNames(q.depth))
	idle := fractionOf(kthOf(best, q.depth, candidate.proven), idleFraction)
	busy := sort.Search(len(best), func(i int) bool { return best[i].lower < idle })
	// Idle names save a round only if they leave no item unnamed.
	if len(best) > busy+harmlessNames {
		best = best[:busy]
	}
	// The old names stay as far as a guess has room, the largest first. Those that go are bounded like any unnamed item.
	old := merged(nil, q.known, mostGuessNames(q.depth)-len(best))
	q.names = proof.NewNames(idsOf(slices.Concat(best, old)))
	q.Guess = q.newGuess(q.names, q.Newcomers.latest())
	for _, m := range q.members {
		q.Guess.setThreshold(m.Number, threshold{set: true})
	}
	q.assess(q.bestReports())
}

// needsReports decides, after the first round, between stage 2 and stage 3. If the wrong items were
// named, τ is too low to plan stage 2 by, but the ceilings show where the right ones are.
func (q *Query) needsReports() bool {
	if q.Guess == nil || len(q.lacking) > 0 {
		return true
	}
	nearlyDone := q.slack(q.tau) > 0 && q.survivors <= q.fewSurvivors()
	return !nearlyDone && q.thresholdSum >= fractionOf(q.likelyTau(), coarseAlpha) && !q.fewStandOut()
}

// fewStandOut reports whether the highest peaks would leave few survivors even if they were as low as their levels allow.
// Stage 2 cannot name those items. It would lower the thresholds into the crowd below them, and all of that would survive.
func (q *Query) fewStandOut() bool {
	tau := q.tauAfterOpening(func(threshold, ceiling uint64) float64 { return float64(leastUnder(threshold, ceiling)) })
	if tau <= max(q.tau, q.thresholdSum) {
		return false
	}
	peaks, below := q.sum.Peaks(q.slack(tau))
	peaks = slices.DeleteFunc(peaks, func(p proof.Peak) bool { return p.Excess < q.slack(tau) })
	return below < q.slack(tau) && len(peaks) <= q.fewSurvivors()
}

func (q *Query) askForReports() *Round {
	if round := q.askTheLacking(); round != nil {
		return round
	}
	curves, candidates := q.curves(q.present()), q.candidates()
	defer release(curves)
	choice := q.choose(curves, candidates, true)
	// The view may be kept for a larger k than the question can afford.
	if !q.fits(q.slowest(q.reporting(choice))) && q.depth > q.k {
		q.depth = q.k
		choice = q.choose(curves, candidates, true)
	}
	listAll, capped := q.weigh(choice)
	if listAll {
		q.names = proof.NewNames(choice.names)
		return q.askToListAll(false)
	}
	if capped {
		choice.names = choice.names[:min(len(choice.names), q.fewSurvivors())]
		choice.nameless = choice.nameless[:min(len(choice.nameless), q.fewSurvivors())]
	}
	q.Guess = q.guessOf(choice, q.items(), q.Newcomers.latest())
	q.names = q.Guess.names
	q.keepChoice(choice, capped, kthOf(candidates, q.depth, candidate.proven))
	// The likely winners' keys come along. That often saves the last round, and gives rows to an answer whose last round fails.
	keys, round := q.newKeyOrders(), q.askToReport(choice, capped)
	keys.forLikelyWinners(candidates, q.openNameless(round, choice.nameless))
	round.Alpha = q.Guess.alpha
	return q.attach(round, keys.orders)
}

// weigh decides whether stage 2 can be as chosen. If not, either a full list takes its place, or the ceilings are capped.
func (q *Query) weigh(choice choice) (listAll, capped bool) {
	listing, reporting := q.listingCost(report.EntryBytes), q.reporting(choice)
	seconds := q.slowest(reporting)
	// When most counters would be sent as ceilings, there is no skew to exploit.
	flat := choice.impossible || choice.ceilings > q.items()/2 && seconds > trialSeconds
	// If the guess's winners are gone, the τ that has been proven says little, and far higher thresholds will probably do.
	misled := q.tau < q.expected/outsized
	// A list adds to a report on the same snapshot, so a branch whose first report was garbled must send another.
	mayList := flat && !misled && q.knowsListSizes() && !slices.ContainsFunc(q.lacking, func(b int) bool { return q.reports[b] == nil })
	switch {
	case (mayList || choice.impossible) && q.fits(q.slowest(listing)):
		return mayList, true
	case q.fits(seconds):
		return false, false
	case flat:
		q.fallShort(listing, q.slowest(func(l Link, _ int) float64 { return l.Seconds(0, float64(q.k*keyBytes)) }))
	default:
		// Nobody can tell yet how much will survive, but a list of everything would do.
		q.fallShort(reporting, q.slowest(q.listingCost(q.keySize())))
	}
	q.blameOutlier(choice.tau, func(b int) float64 {
		return float64(choice.curves[b].leaving(doubt * q.affordableCeilings(q.members[b].Link)).Ceiling())
	})
	// If neither seems to fit, ceilings are by far the likelier to.
	if mayList && choice.impossible && q.mayFit(listing) {
		return true, false
	}
	q.shortfall.cutDown = misled || !q.mayFit(reporting)
	return false, q.shortfall.cutDown
}

// candidates returns the names and the leaders, the best first.
func (q *Query) candidates() []candidate {
	leading := q.leadingCandidates(maxNames(q.depth))
	// Where most branches have reported on a name, its sum is better than any estimate from the leaders.
	if 2*len(q.lacking) <= len(q.present()) {
		return merged(leading, q.known, maxNames(q.depth))
	}
	// Even a few reports add to the lower bounds, since those branches have sent no leaders.
	for i := range leading {
		if place, named := q.names.Index(leading[i].id); named {
			c, lower := &leading[i], q.known[place].lower
			c.lower, c.low, c.high = max(c.lower, lower), max(c.low, float64(lower)), max(c.high, float64(lower))
		}
	}
	return merged(leading, nil, maxNames(q.depth))
}

// leastTau returns a lower bound on the depth-th total, and for how many present branches it has no report.
// A branch that has lost its base counts by that base, since its counts have only risen.
func (q *Query) leastTau() (tau uint64, unknown int) {
	reports := slices.Clone(q.reports)
	for _, b := range q.lacking {
		m := &q.members[b]
		if base := cmp.Or(m.Last, q.borrowed(b)); base.IsBaseFor(m.Epoch) && q.admits(b, base) {
			reports[b] = base
		} else {
			unknown++
		}
	}
	if unknown == len(q.lacking) {
		return q.deepTau, unknown
	}
	sum, totals := proof.Add(q.question, q.names, boundsOf(reports)).Without(q.absent), make([]uint64, q.names.Len())
	for i := range totals {
		totals[i], _ = sum.Named(i)
	}
	return max(q.deepTau, kth(totals, q.depth)), unknown
}

// askTheLacking asks only the branches that lack a report, if most have sent one, now or before. Their thresholds sum to what the guess gave
// them, or to half of what the others leave if that is less. It returns nil if nothing is left, or if that would take too long.
func (q *Query) askTheLacking() *Round {
	if q.Guess == nil || len(q.lacking) == 0 {
		return nil
	}
	tau, unknown := q.leastTau()
	if 2*unknown > len(q.present()) {
		return nil
	}
	kept, planned, most := q.thresholdSum, uint64(1), fractionOf(tau, coarseAlpha)
	for _, b := range q.lacking {
		planned += q.Guess.forBranch(q.members[b].Number).level.Ceiling()
		kept -= q.sum.Cover(b).Threshold
	}
	if kept >= most {
		return nil
	}
	c := choice{split: q.split(q.curves(q.lacking), float64(tau), min(planned, fractionOf(most-kept, 0.5))), names: q.names.IDs()}
	if q.slowest(q.reporting(c)) > q.guessSeconds() {
		return nil
	}
	return q.askToReport(c, false)
}

// askToReport asks the branches that have a curve. Each request carries all the names, so that a branch can answer it whatever it has forgotten.
//
// A branch may send as many ceilings as its histogram shows. That may count too few if it has items on disk, or adds up paths.
// Then, or if it has sent none, it may send what fits the rest of the budget:
// a branch that has more raises its threshold, and the proof may then need a list of everything. If they are capped, it may send less.
func (q *Query) askToReport(c choice, capped bool) *Round {
	renamer, forms, encoding := report.NewRenamer(q.names), q.nameForms(), report.NewEncodingSender(q.Guess.encoding, q.names, 0)
	return q.askAll("reports", func(b int, m *member) *Read {
		if c.curves[b] == nil {
			return nil
		}
		level, most := c.levels[b], q.affordableCeilings(m.Link)
		expected := min(q.newCeilingBytes(c.split, b), ceilingBytes(most, q.bits()))
		if m.leaders() != nil && !capped {
			most, expected = float64(m.leaders().Histogram.Above(level)), q.newCeilingBytes(c.split, b)
		}
		if (m.leaders() == nil || m.leaders().Spilled || q.Selection.Paths()) && !capped {
			most = q.ceilingsWithin(q.Budget-q.spent, m.Link, most)
		}
		var base *report.Report
		if m.fresh().IsBaseFor(m.Epoch) {
			base, most = m.fresh(), most+float64(m.fresh().Told().Ceilings.Len())
		}
		items, known := m.items()
		if !known {
			items = mostItems
		}
		renaming := renamer.Whole(forms(items))
		read := newRead(&wire.Ask{}, float64(renaming.Bytes()), float64(q.names.Len()*valueBytes)+expected)
		ask := &wire.ReportAsk{View: q.View, Sure: true, Threshold: uint32(level), MostCeilings: uint32(min(most, report.MaxCeilings))}
		ask.CellCap, ask.Predict = uint32(c.caps[b]), m.Link.Up < predictingRate
		ask.WiderBase = m.startsLift(base, c.lift)
		read.AskForReport(ask, base, renaming)
		read.Down += float64(encoding.AddTo(&read.Request))
		m.addLift(read, c.lift)
		return read
	})
}

// curves returns the curves of some branches, and nil for all others.
func (q *Query) curves(branches []int) []*curve {
	curves := make([]*curve, len(q.members))
	for _, b := range branches {
		m, held := &q.members[b], q.reports[b]
		var h *item.Histogram
		if m.leaders() != nil {
			h = m.leaders().Histogram
		}
		if h != nil && !m.said.Reported {
			held = nil
		}
		curves[b] = newCurve(h, 1, held)
	}
	return curves
}
