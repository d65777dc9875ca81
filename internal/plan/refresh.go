package plan

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
)

// refreshSeconds is how long a branch may take over new ceilings when nobody is waiting, and behindSeconds how long if it has few or none.
const refreshSeconds, behindSeconds = 0.5, 5

// A Refresh brings a view's guess up to date, and proves nothing. It fetches new
// reports from some branches, or none. Then it asks one holder of each fingerprint
// that is near the cut which item that is, and names it.
type Refresh struct {
	q     *Query
	stale []bool
	// near has the excess under each fingerprint whose keys have been asked for. For a name's it is the most that there can be.
	near  map[item.Fingerprint]uint64
	found map[item.ID]string
	guess *Guess
}

// NewRefresh returns a job that asks the stale branches for reports. The options must have a Guess.
func NewRefresh(fleet Fleet, branches []Branch, stale []bool, options Options) *Refresh {
	q := NewQuery(fleet, options.Guess.K, branches, options)
	q.from, q.expected = options.Guess, options.Guess.Tau
	return &Refresh{q: q, stale: stale, near: map[item.Fingerprint]uint64{}, found: map[item.ID]string{}}
}

// Next implements Job.
func (r *Refresh) Next() *Round {
	q := r.q
	switch q.count {
	case 0:
		if q.Guess = q.withNewcomers(); !slices.Contains(r.stale, false) {
			q.Guess = q.Guess.withWaiting(math.MaxInt)
		}
		q.names = q.Guess.names
		spare := make([]float64, len(q.members))
		for b, m := range q.members {
			spare[b] = m.Link.Up * refreshSeconds
		}
		reports := q.newReportReads(spare, behindSeconds)
		round := q.askAll("differences", func(b int, m *member) *Read {
			if !r.stale[b] {
				return nil
			}
			read := reports.read(b, m)
			if read.Ask.Report != nil {
				if read.Ask.Report.FallbackLeaders = 1; reports.isBehind(m) {
					read.Ask.Leaders, read.Up = 1, read.Up+histogramBytes
				}
			}
			return read
		})
		if q.begin(round) != nil {
			return round
		}
		fallthrough
	case 1:
		if round := q.begin(r.identify()); round != nil {
			return round
		}
	}
	r.learn()
	return nil
}

// learn adds the items that have been found to the guess.
func (r *Refresh) learn() {
	q := r.q
	excess := func(id item.ID) uint64 { return r.near[id.Fingerprint(q.bits())] }
	waiting := slices.Clip(r.guess.waiting)
	for _, id := range slices.SortedFunc(maps.Keys(r.found), func(a, b item.ID) int { return cmp.Or(cmp.Compare(excess(b), excess(a)), a.Compare(b)) }) {
		if excess(id) < share(q.slack(q.deepTau), pressingShare) {
			waiting = append(waiting, entry{r.found[id], id})
			delete(r.found, id)
		}
	}
	g := r.guess.naming(r.found)
	g.waiting = waiting
	g.Renamed = g.names.Len()+len(waiting) > q.names.Len()+manyNames || q.Guess.Renamed && !slices.Contains(r.stale, true)
	r.guess = g
}

// identify revises the guess by the reports in hand, old and new, and orders the keys that it should have.
func (r *Refresh) identify() *Round {
	q := r.q
	for b := range q.members {
		// Nothing is proven here, so an old report may stand in for a new one.
		if m := &q.members[b]; m.said == nil && !m.Absent && m.Last != nil {
			m.said = &report.Reply{Report: m.Last, Reported: true}
			defer func() { m.said = nil }()
		} else if m.fresh() == nil || !m.said.Reported && !m.fresh().Complete() {
			m.Absent, m.said = true, nil
		}
	}
	q.assess()
	named := map[item.Fingerprint]bool{}
	if len(q.lacking) > 0 {
		// Reports from before an item was named hide its total, and show it as a peak.
		q.deepTau = max(q.deepTau, q.Guess.Tau)
		q.tau, q.peaks = q.deepTau, nil
		for _, id := range q.names.IDs() {
			named[id.Fingerprint(q.bits())] = true
		}
	}
	r.guess, _ = q.nextGuess()
	r.guess.Unsettled = false
	near, _ := q.peaksAbove(q.near())
	near = slices.DeleteFunc(near, func(p proof.Peak) bool { return named[p.Fingerprint] })
	keys := q.newKeyOrders()
	for _, peak := range r.guess.unknown(near, q.bits()) {
		r.orderLargest(keys, peak)
	}
	keyless := q.keylessNames(share(q.deepTau, keyShare))
	keys.fromHolders(keyless, math.MaxInt)
	for _, id := range keyless {
		r.near[id.Fingerprint(q.bits())] = math.MaxUint64
	}
	round := &Round{Purpose: "keys", Reads: make([]*Read, len(q.members)), Paged: keys.most() > unpagedKeys}
	keys.attach(round)
	return round
}

// orderLargest asks for the keys under a peak at the fastest branch that has a fair part of it.
func (r *Refresh) orderLargest(keys *keyOrders, peak proof.Peak) {
	excess := make([]uint64, len(keys.fastest()))
	for i, b := range keys.fastest() {
		excess[i] = r.q.sum.Cover(b).Excess(peak.Fingerprint)
	}
	fair := min(slices.Max(excess), 2*peak.Excess/uint64(len(excess))+slices.Max(excess)/4+1)
	b := keys.fastest()[slices.IndexFunc(excess, func(e uint64) bool { return e >= fair })]
	keys.add(b, peak.Fingerprint, r.q.sum.Cover(b).Threshold)
	r.near[peak.Fingerprint] = peak.Excess
}

// Accept implements Job.
func (r *Refresh) Accept(b int, reply *report.Reply) error {
	for id, key := range reply.Keys {
		if r.near[id.Fingerprint(r.q.bits())] > 0 && len(r.found) < 4*len(r.near) {
			r.found[id] = key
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
