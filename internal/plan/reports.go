package plan

import (
	"slices"
	"sort"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
	"github.com/fernway/treetop/internal/wire"
)

// This file is step 2 of a query. All of it is estimates, but for one rule: the
// k best candidates are named, and the thresholds sum to less than the k-th
// best's lower bound.

const (
	// fleetCeilings bounds the ceilings of one query, at 4 bytes each.
	fleetCeilings = 150e6
	// trialSeconds is how long ceilings may take on data that looks flat. They cost
	// a tenth of a full list, and often prove a small k after all.
	trialSeconds = 20
	// New reports are better than opening what survives thresholds that sum to over coarseAlpha of τ.
	coarseAlpha = 0.8
)

// knowsEveryItem reports whether the first round has brought every item of every present branch, and some are not yet named.
func (q *Query) knowsEveryItem() bool {
	listed := false
	for _, b := range q.present() {
		m := &q.members[b]
		if !m.listedAll() && (m.fresh() == nil || !m.fresh().Complete()) {
			return false
		}
		listed = listed || m.listedAll()
	}
	return listed
}

// listedAll reports whether the member's leaders are all its items.
func (m *member) listedAll() bool { return m.leaders() != nil && m.leaders().Rest == 0 }

// nameTheListed does step 2 without a round. A branch that has listed all its items has given the value of any name.
func (q *Query) nameTheListed() {
	for _, b := range q.present() {
		if m := &q.members[b]; m.listedAll() && (m.fresh() == nil || !m.fresh().Complete()) {
			m.said = m.said.LeadersAlone()
		}
	}
	best := q.leadingCandidates(maxNames(q.depth))
	idle := share(kthOf(best, q.depth, candidate.proven), idleShare)
	busy := sort.Search(len(best), func(i int) bool { return best[i].lower < idle })
	q.names = proof.NewNames(append(idsOf(best[:min(len(best), busy+harmlessNames)]), q.names.IDs()...))
	q.Guess = q.newGuess(q.names, q.Newcomers.latest())
	for _, m := range q.members {
		q.Guess.setThreshold(m.Number, threshold{set: true})
	}
	q.assess(q.bestReports())
}

// needsReports decides, after the first round, between step 2 and step 3.
func (q *Query) needsReports() bool {
	if q.Guess == nil || len(q.lacking) > 0 || q.slack(q.tau) == 0 {
		return true
	}
	return !off("coarse") && q.survivors > q.fewSurvivors() && q.floor > share(q.likelyTau(usualLooseness), coarseAlpha)
}

func (q *Query) askForReports() *Round {
	if round := q.askTheLacking(); round != nil {
		return round
	}
	c := chooser{Query: q, curves: q.curves(q.present()), candidates: q.candidates(), items: q.items()}
	choice := c.chooseToProve()
	// The view may be kept for a larger k than the question can afford.
	if !q.fits(q.slowest(q.reporting(choice.split, len(choice.names)))) && q.depth > q.k {
		q.depth = q.k
		choice = c.chooseToProve()
	}
	listAll, capped := q.weigh(c, choice)
	if listAll {
		return q.askToListAll(false)
	}
	keys := q.newKeyOrders()
	likely := min(len(choice.names), q.k+2*q.k/5+4)
	for likely < min(len(choice.names), 4*q.k+unpagedKeys/4) && choice.names[likely].low >= choice.tau {
		likely++ // it ties with the k-th
	}
	if capped {
		choice.names = choice.names[:likely]
	}
	if !off("earlykeys") {
		keys.fromHolders(idsOf(choice.names[:likely]), unpagedKeys)
	}
	q.Guess = c.guess(choice, q.Newcomers.latest())
	q.names = q.Guess.names
	round := q.askToReport(c.curves, choice.split, capped)
	keys.attach(round)
	round.Alpha = q.Guess.alpha
	return round
}

// weigh decides whether step 2 can be as chosen. If not, either a full list takes its place, or the ceilings are capped.
func (q *Query) weigh(c chooser, choice choice) (listAll, capped bool) {
	listing := q.listingCost(report.EntryBytes)
	reporting := q.reporting(choice.split, len(choice.names))
	seconds := q.slowest(reporting)
	impossible := choice.ceilings > fleetCeilings || choice.impossible
	// When most counters would be sent as ceilings, there is no skew to exploit.
	flat := choice.ceilings > fleetCeilings || choice.ceilings > c.items/2 && seconds > trialSeconds
	// A list adds to a report on the same snapshot, so a branch whose first report was garbled must send another.
	mayList := flat && !slices.ContainsFunc(q.lacking, func(b int) bool { return q.reports[b] == nil })
	switch {
	case (mayList || impossible) && q.fits(q.slowest(listing)):
		return mayList, true
	case !impossible && q.fits(seconds):
		return false, false
	case flat || impossible:
		q.fallShort(listing, q.slowest(func(l Link, _ int) float64 { return l.Seconds(0, float64(q.k*keyBytes)) }))
	default:
		q.fallShort(reporting, q.slowest(q.dearestOpening(c.curves, choice)))
	}
	q.blameOutlier(highAlpha*choice.tau, func(b int) float64 { return float64(q.affordable(c.curves[b]).Ceiling()) })
	// If the guess's winners are gone, the τ that has been proven says little, and far higher thresholds will probably do.
	misled := q.tau < q.expected/outsized
	if mayList && !misled && q.mayFit(listing) {
		return true, false
	}
	q.shortfall.cutDown = impossible || misled || !q.mayFit(reporting)
	return false, q.shortfall.cutDown
}

// candidates returns the names and the leaders, the best first.
func (q *Query) candidates() []candidate {
	all := q.leadingCandidates(2 * maxNames(q.depth))
	// Where most branches have reported on a name, its sum is better than any estimate from the leaders.
	reported := 0
	for _, b := range q.present() {
		if q.members[b].said.Reported {
			reported++
		}
	}
	if 2*reported >= len(q.present()) {
		all = slices.DeleteFunc(all, func(c candidate) bool {
			_, named := q.names.Index(c.id)
			return named
		})
		for i, id := range q.names.IDs() {
			lower, _ := q.sum.Named(i)
			all = append(all, candidate{id: id, lower: lower, low: float64(lower), high: float64(lower), spread: 1})
		}
	}
	return bestCandidates(all, 2*maxNames(q.depth))
}

// askTheLacking keeps the names and the reports in hand, and gives the few
// branches without one a little of the slack. It returns nil if there is not enough.
func (q *Query) askTheLacking() *Round {
	present := len(q.present())
	if off("lacking") || q.Guess == nil || len(q.lacking) == 0 || len(q.lacking) > present/10 {
		return nil
	}
	kept := q.floor
	for _, b := range q.lacking {
		if r := q.reports[b]; r != nil {
			kept -= r.Threshold
		}
	}
	if kept >= share(q.deepTau, coarseAlpha) {
		return nil
	}
	curves, part := q.curves(q.lacking), min(0.2, max(0.02, 4*float64(len(q.lacking))/float64(present)))
	s := q.split(curves, float64(q.deepTau), share(q.deepTau-kept, part))
	if q.slowest(q.reporting(s, q.names.Len())) > q.guessSeconds() {
		return nil
	}
	return q.askToReport(curves, s, false)
}

// askToReport asks the branches that have a curve. Each request carries all the names, as
// whole ids, so that a branch can answer it whatever it has forgotten and whatever strangers it holds.
//
// A branch may send as many ceilings as its histogram shows. If it has sent none, or if they
// are capped, it may send what it can afford, and raises its threshold if it has more.
func (q *Query) askToReport(curves []*curve, s split, capped bool) *Round {
	renaming := report.NewRenamer(q.names).Whole(item.IDBytes)
	return q.askAll("reports", func(b int, m *member) *Read {
		if curves[b] == nil {
			return nil
		}
		level, most := s.levels[b], q.affordableCeilings(m.Link)
		expected := min(q.newCeilingBytes(s, b), ceilingBytes(most, q.bits()))
		if m.leaders() != nil && !capped {
			most, expected = float64(m.leaders().Histogram.Above(level)), q.newCeilingBytes(s, b)
		}
		var base *report.Report
		if m.fresh().IsBaseFor(m.Epoch) {
			base, most = m.fresh(), most+float64(len(m.fresh().Ceilings))
		}
		read := newRead(&wire.Ask{}, float64(renaming.Bytes()), float64(q.names.Len()*valueBytes)+expected)
		read.AskForReport(&wire.ReportAsk{View: q.View, Threshold: uint32(level), MostCeilings: uint32(min(most, report.MaxCeilings))}, base, renaming)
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
		curves[b] = newCurve(m.Link, h, 1, held)
	}
	return curves
}
