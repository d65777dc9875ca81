package plan

import (
	"maps"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
)

// refreshSeconds is how long a branch may take over new ceilings when nobody is waiting, and laggingSeconds how long if its last report has few or none.
const refreshSeconds, laggingSeconds = 0.5, 5

// A Refresh brings a view's guess up to date, and proves nothing. It may fetch new reports.
// Then it asks one holder of each fingerprint that is near the cut which item that is, and names it.
type Refresh struct {
	q *Query
	// fetch means that it asks every branch for a new report, and not only those that lack a base.
	fetch bool
	// asked has the fingerprints whose keys have been asked for, and found those that have come.
	asked map[item.Fingerprint]bool
	found map[item.ID]string
	guess *Guess
}

// NewRefresh returns a job that asks for new reports, or else only for those that the view lacks. The options must have a Guess.
func NewRefresh(fleet Fleet, branches []Branch, fetch bool, options Options) *Refresh {
	return &Refresh{q: NewQuery(fleet, options.Guess.K, branches, options), fetch: fetch, asked: map[item.Fingerprint]bool{}, found: map[item.ID]string{}}
}

// Next implements Job.
func (r *Refresh) Next() *Round {
	q := r.q
	round := q.follow(r.askForDifferences, r.askForKeys)
	if round == nil {
		r.guess = r.guess.naming(r.found)
	}
	return round
}

func (r *Refresh) askForDifferences() *Round {
	q := r.q
	q.startFrom(q.Guess)
	isDue := func(m member) bool { return !m.Absent && (r.fetch || !m.Last.IsBaseFor(m.Epoch)) }
	if !slices.ContainsFunc(q.members, isDue) {
		return nil
	}
	spare := make([]float64, len(q.members))
	for b, m := range q.members {
		spare[b] = m.Link.Up * refreshSeconds
	}
	reads := q.newReportReads(spare, laggingSeconds)
	return q.askAll("differences", func(b int, m *member) *Read {
		if !isDue(*m) {
			return nil
		} else if reads.needsHistogram(b) {
			return withLeaders(reads.read(b), 1, 1) // for the histogram
		}
		return withLeaders(reads.read(b), 0, 1)
	})
}

// askForKeys revises the guess by the reports in hand, and orders the keys that it should have.
func (r *Refresh) askForKeys() *Round {
	q := r.q
	// Nothing is proven here, so an old report may stand in for a new one.
	reports, heard := make([]*report.Report, len(q.members)), 0
	for b := range q.members {
		m := &q.members[b]
		if m.said != nil && m.said.Reported {
			reports[b] = m.fresh()
		} else if q.admits(b, m.Last) {
			reports[b] = m.Last
		}
		m.Absent = m.Absent || reports[b] == nil
		if !m.Absent {
			heard++
		}
	}
	r.guess = new(*q.Guess)
	r.guess.Unsettled = false
	// When a window has just moved, no old report is on it.
	if 2*heard < len(q.members) {
		return nil
	}
	q.assess(reports)
	// Reports from before an item was named hide its total, and show it as a peak.
	named := map[item.Fingerprint]bool{}
	if len(q.lacking) > 0 {
		q.deepTau = max(q.deepTau, q.Guess.Tau)
		q.tau = q.deepTau
		for _, id := range q.names.IDs() {
			named[id.Fingerprint(q.bits())] = true
		}
	}
	r.guess, _ = q.nextGuess()
	r.guess.Unsettled = false
	keys := q.newKeyOrders()
	keys.orderLargest(slices.DeleteFunc(slices.Clone(q.unnamedNear(r.guess)), func(p proof.Peak) bool { return named[p.Fingerprint] }))
	keys.forNames(q.keylessNames(fractionOf(q.deepTau, keyFraction)))
	// A slow link that holds many of those items gives the highest now, and the others after later questions.
	for b, rate := range q.spareRates() {
		order, most := &keys.orders[b], fewKeys+int(refreshSeconds*rate/keys.size)
		order.fps = order.fps[:min(len(order.fps), most)]
		for _, fp := range order.fps {
			r.asked[fp] = true
		}
	}
	return q.attach(q.keysRound(), keys.orders)
}

// orderLargest asks for the keys under each of some peaks at the branch that can first send them, of those that have a fair part of it.
func (o *keyOrders) orderLargest(peaks []proof.Peak) {
	sorted, present := slices.SortedFunc(slices.Values(peaks), byFingerprint), o.byRate()
	holders, most := make([][]holder, len(peaks)), make([]uint64, len(peaks))
	fair := func(i int) uint64 { return min(most[i], 2*sorted[i].Excess/uint64(len(present))+most[i]/4+1) }
	for _, b := range present {
		for i, excess := range excessUnder(o.sum.Cover(b), sorted) {
			most[i] = max(most[i], excess)
			if excess >= fair(i) {
				holders[i] = append(holders[i], holder{b, excess})
			}
		}
	}
	for _, peak := range peaks {
		i, _ := slices.BinarySearchFunc(sorted, peak, byFingerprint)
		if h, found := o.soonest(slices.DeleteFunc(holders[i], func(h holder) bool { return h.value < fair(i) })); found {
			o.orders[h.b].add(peak.Fingerprint, o.sum.Cover(h.b).Threshold)
		}
	}
}

// Accept implements Job.
func (r *Refresh) Accept(b int, reply *report.Reply) error {
	for _, id := range slices.SortedFunc(maps.Keys(reply.Keys), item.ID.Compare) {
		if r.asked[id.Fingerprint(r.q.bits())] && len(r.found) < 4*len(r.asked) {
			r.found[id] = reply.Keys[id]
		}
	}
	// An old report's items may be gone by now, so a key that does not come is nobody's fault.
	r.q.members[b].owes = nil
	return r.q.rounds.Accept(b, reply)
}

// Lose implements Job.
func (r *Refresh) Lose(b int) { r.q.Lose(b) }

// Paused implements Job.
func (r *Refresh) Paused(int) bool { return false }

// Guess returns the new guess, once Next has returned nil.
func (r *Refresh) Guess() *Guess { return r.guess }
