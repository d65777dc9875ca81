package plan

import (
	"math"
	"slices"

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
)

// needsReports decides, after the first round, between step 2 and step 3.
func (q *Query) needsReports() bool {
	if q.Guess == nil || len(q.lacking) > 0 || q.slack(q.tau) == 0 {
		return true
	}
	if q.survivors == 0 {
		return false
	}
	// If the leaders are all that there is, only keys are lacking, and near links can send those.
	if !slices.ContainsFunc(q.present(), func(b int) bool { return !q.members[b].listedAll() }) {
		return true
	}
	// Reports without names, on a guess from an empty fleet, would leave no lower bound for a branch that then goes away.
	if q.names.Len() == 0 && q.mostHaveLeaders() {
		return true
	}
	// If it is names that were wrong, opening the survivors mends that for less than new reports, which
	// carry all the names again. Only thresholds that are far too high are better lowered.
	tau := q.likelyTau()
	if float64(q.floor) <= slices.Max(alphas)*float64(tau) {
		return false
	}
	survivors, all := q.peaksAbove(q.slack(tau))
	reports := q.slowest(func(l Link, _ int) float64 {
		return l.RTT/2 + l.Seconds(float64(q.names.Len()*item.IDBytes), float64(q.names.Len()*valueBytes))
	})
	return !all || q.slowest(q.openingCost(len(survivors), nil)) > reports
}

// nameTheListed saves a round where all thresholds are 0, and what survives is new items that their
// holders have listed. No other branch has those, so they can be named at once. It reports whether they were.
func (q *Query) nameTheListed() bool {
	// With no names yet, new reports are better: see needsReports.
	if q.names.Len() == 0 || q.floor > 0 || len(q.lacking) > 0 || q.survivors == 0 || q.survivors > spareNames(q.depth) {
		return false
	}
	peaks, _ := q.peaksAbove(q.slack(q.tau))
	listed, keys := map[item.Fingerprint]bool{}, map[item.ID]string{}
	for _, peak := range peaks {
		listed[peak.Fingerprint] = false
	}
	for _, b := range q.present() {
		if m := &q.members[b]; m.listedAll() {
			m.keepLeaders()
			for _, e := range m.leaders().Entries {
				if _, survives := listed[e.ID.Fingerprint(q.bits())]; survives {
					listed[e.ID.Fingerprint(q.bits())], keys[e.ID] = true, q.key(e.ID)
				}
			}
		}
	}
	guess, names := q.Guess, q.names
	if !slices.ContainsFunc(peaks, func(p proof.Peak) bool { return !listed[p.Fingerprint] }) {
		q.Guess = guess.naming(keys)
		q.names = q.Guess.names
		if q.assess(); len(q.lacking) == 0 && q.survivors == 0 {
			return true
		}
	}
	q.Guess, q.names = guess, names
	q.assess()
	return false
}

// keepLeaders makes the member's leaders its report.
func (m *member) keepLeaders() {
	m.said = m.said.LeadersAlone()
}

// listedAll reports whether the member's leaders are all its items.
func (m *member) listedAll() bool { return m.leaders() != nil && m.leaders().Rest == 0 }

// mostHaveLeaders reports whether over a tenth of the present branches have sent their leaders.
func (q *Query) mostHaveLeaders() bool {
	n, present := 0, q.present()
	for _, b := range present {
		if q.members[b].leaders() != nil {
			n++
		}
	}
	return n > len(present)/10
}

func (q *Query) askForReports() *Round {
	if round := q.askTheLacking(); round != nil {
		return round
	}
	c := chooser{Query: q, curves: q.curves(q.present()), candidates: q.candidates(), items: q.items()}
	choose := func() choice {
		c.proven = kthOf(c.candidates, q.depth, func(c candidate) uint64 { return c.lower })
		return c.choose()
	}
	choice := choose()
	if q.spent+choice.seconds > q.Budget && q.depth > q.k {
		q.depth = q.k
		choice = choose()
	}

	// When most counters would be sent as ceilings, there is no skew to exploit.
	listing := q.listingCost(false)
	flat := choice.ceilings > fleetCeilings || choice.fewest > c.items/2
	closing := q.slowest(func(l Link, _ int) float64 { return l.Seconds(0, float64(q.k*keyBytes)) })
	worthTrying := choice.ceilings <= fleetCeilings && q.spent+choice.seconds <= trialSeconds
	// A list adds to a report on the same snapshot, so a branch whose first report was garbled must send another.
	silent := slices.ContainsFunc(q.lacking, func(b int) bool { return q.members[b].fresh() == nil })
	if flat && !worthTrying && !silent && q.spent+q.slowest(listing)+closing <= q.Budget {
		return q.askToListAll(false)
	}
	if choice.ceilings > fleetCeilings || q.spent+choice.seconds > q.Budget {
		cost := listing
		if s := (splitter{curves: c.curves, down: float64(len(choice.names) * choice.nameBytes)}); !flat && !math.IsInf(choice.seconds, 1) {
			cost = func(_ Link, b int) float64 { return s.seconds(s.curves[b], choice.levels[b]) }
			closing += q.slowest(q.dearestOpening(c, choice))
		}
		q.shortfall = q.fallShort(cost, closing)
		affordable, _ := splitter{curves: c.curves}.deepest(q.Budget - q.spent)
		q.blameOutlier(q.shortfall, choice.alpha*choice.tau, func(b int) float64 { return float64(affordable[b].Ceiling()) })
		// A cheap report still gives true bounds and keys, and may yet raise τ enough.
		choice.names = choice.names[:min(len(choice.names), q.k+q.k/4+8)]
		for b, curve := range c.curves {
			if curve != nil {
				choice.levels[b] = curve.levelLeaving(float32(q.k))
			}
		}
	}

	ids, keys := choice.ids(), q.newKeyOrders()
	likely := min(len(ids), q.k+2*q.k/5+4)
	for likely < min(len(ids), 4*q.k+unpagedKeys/4) && choice.names[likely].low >= choice.tau {
		likely++ // it ties with the k-th
	}
	keys.fromHolders(ids[:likely], unpagedKeys)
	q.names = proof.NewNames(ids)
	opening, entries := q.openingInstead(c.curves, &choice)
	if opening {
		// With no names there is no stranger to match, and those that the view adds later can be short.
		q.names, choice.nameBytes = proof.NoNames, q.shortNameBytes(2*q.depth, c.items)
	}
	g := &Guess{K: q.depth, Tau: uint64(choice.tau), names: q.names, keys: map[item.ID]string{}, items: c.items, alpha: choice.aim}
	if g.newcomers = q.Newcomers.latest(); q.Guess != nil {
		g.keys = q.Guess.keys
	}
	g.setThresholds(q.members, c.curves, choice.split)
	q.Guess = g
	round := q.askToReport(c.curves, choice.split, choice.nameBytes)
	if opening {
		q.openWithReports(round, ids, entries)
	}
	keys.attach(round)
	round.Alpha = choice.alpha
	return round
}

// openingInstead reports whether the candidates are better opened than named, and if so splits the choice's
// thresholds anew. A name is a whole id on every link, while an open fingerprint costs an id only at the branches
// that hold its item. It also returns about how many entries a branch would list.
//
// Small questions have few names to send, and their next question is quickest if the branches already know them.
func (q *Query) openingInstead(curves []*curve, ch *choice) (better bool, entries float64) {
	// A report must come in one page, which a list under short fingerprints need not. A list under none is of every item.
	if q.depth <= smallK || q.shortfall != nil || !q.mostHaveLeaders() || q.bits() < item.FingerprintBits || len(ch.names) == 0 {
		return false, 0
	}
	var allowance uint64
	for _, level := range ch.levels {
		allowance += level.Ceiling()
	}
	n := float64(len(ch.names))
	entries = q.heldOfNames() + n*q.items()/float64(len(q.members))/float64(int(1)<<q.bits())
	// The coordinator does far more with an entry than with a name's value.
	if entries*float64(len(q.members)) > fleetItems {
		return false, 0
	}
	s := splitter{curves: curves, down: ceilingBytes(n, q.bits()), up: entries * (report.EntryBytes + valueBytes)}.split(allowance)
	if better = s.seconds+q.slowest(roundTrip)/2 < ch.seconds; better {
		ch.split = s
	}
	return better, entries
}

// heldOfNames estimates how many of the names a branch holds, by the few whose leaders went deepest.
func (q *Query) heldOfNames() (held float64) {
	const sample = 8
	listers := slices.DeleteFunc(q.present(), func(b int) bool { return q.members[b].leaders() == nil })
	listers = sortedBy(listers, func(b int) float64 { return -float64(len(q.members[b].leaders().Entries)) })
	listers = listers[:min(len(listers), sample)]
	for _, b := range listers {
		// A list that is shorter than the names stands for one as long, if the branch has that many items.
		entries := q.members[b].leaders().Entries
		for _, e := range entries {
			if _, named := q.names.Index(e.ID); named {
				held += max(1, min(float64(q.names.Len()), q.size(b))/float64(len(entries)))
			}
		}
	}
	return held / float64(max(1, len(listers)))
}

// openWithReports adds to a round of reports a list under the fingerprints of some items.
func (q *Query) openWithReports(round *Round, ids []item.ID, entries float64) {
	fps := make([]item.Fingerprint, len(ids))
	for i, id := range ids {
		fps[i] = id.Fingerprint(q.bits())
	}
	opening := proof.NewOpening(fps)
	q.newListWithoutKeys(len(fps))
	q.list.Open(q.present(), opening)
	list := report.NewListAsk(opening)
	for _, b := range q.present() {
		if round.Reads[b] == nil {
			round.Reads[b] = newRead(&wire.Ask{}, 0, 0)
		}
		read := round.Reads[b]
		read.AskForList(list)
		read.Down, read.Up = read.Down+float64(list.Bytes()), read.Up+report.EntryBytes*min(entries, q.size(b))
	}
	q.listing = true
}

// candidates returns the items that might be named, the best first.
func (q *Query) candidates() []candidate {
	n := 2 * maxNames(q.depth)
	if q.mostHaveLeaders() && len(q.lacking) > len(q.present())/2 {
		return q.leadingCandidates(proof.NoNames, n)
	}
	return bestCandidates(append(q.leadingCandidates(q.names, n), q.namedCandidates()...), n)
}

// namedCandidates returns the names, with their totals.
func (q *Query) namedCandidates() (all []candidate) {
	// A present branch that has said nothing of its pinned snapshot must not count, since it may have less now.
	stale := slices.DeleteFunc(slices.Clone(q.lacking), func(b int) bool { return q.members[b].fresh() != nil || q.reports[b] == nil })
	for i, id := range q.names.IDs() {
		lower, _ := q.sum.Named(i)
		for _, b := range stale {
			old, _ := q.reports[b].Of(id)
			lower -= old
		}
		all = append(all, candidate{id: id, lower: lower, low: float64(lower), high: float64(lower), spread: q.spread(i)})
	}
	return all
}

// spread returns the share of some branches at which the i-th name is above the threshold.
func (q *Query) spread(i int) float64 {
	var above, asked float64
	for b := 0; b < len(q.members); b += 1 + len(q.members)/32 {
		if r := q.reports[b]; r != nil && r.Names == q.names {
			if asked++; r.Values[i] > r.Threshold {
				above++
			}
		}
	}
	return above / max(asked, 1)
}

// askTheLacking keeps the names and the reports in hand, and gives the few
// branches without one a little of the slack. It returns nil if there is not enough.
func (q *Query) askTheLacking() *Round {
	present := len(q.present())
	if q.Guess == nil || len(q.lacking) == 0 || len(q.lacking) > present/10 {
		return nil
	}
	kept, tau := q.floor, kthOf(q.namedCandidates(), q.depth, func(c candidate) uint64 { return c.lower })
	for _, b := range q.lacking {
		if r := q.members[b].fresh(); r != nil {
			kept -= r.Threshold
		}
	}
	if kept >= share(tau, 0.8) {
		return nil
	}
	s := splitter{curves: q.curves(q.lacking), down: float64(q.names.Len() * item.IDBytes)}
	split := s.split(share(tau-kept, min(0.2, max(0.02, 4*float64(len(q.lacking))/float64(present)))) - 1)
	if split.seconds > min(q.Budget-q.spent, s.soonest(math.MaxUint64)+2) {
		return nil
	}
	return q.askToReport(s.curves, split, item.IDBytes)
}

// askToReport asks the branches that have a curve. Each request carries all the
// names, so that a branch can answer it whatever it has forgotten.
func (q *Query) askToReport(curves []*curve, s split, width int) *Round {
	renamer := report.NewRenamer(q.names)
	return q.askAll("reports", func(b int, m *member) *Read {
		if curves[b] == nil {
			return nil
		}
		// The view would keep a report without names in place of the leaders, so that one is replaced. And leaders have no other counters.
		if m.listedAll() && q.also == 0 && !(m.said.Reported && m.fresh().Names.Len() == 0) {
			m.keepLeaders()
			return nil
		}
		level, most, renaming := s.levels[b], report.MaxCeilings, renamer.Whole(width)
		if m.leaders() != nil {
			most = min(most, m.leaders().Histogram.Above(level))
		}
		var base *report.Report
		if m.fresh().IsBaseFor(m.Epoch) {
			base = m.fresh()
		}
		read := newRead(&wire.Ask{}, float64(renaming.Bytes()), float64(q.names.Len()*valueBytes)+float64(curves[b].bytes[level]))
		read.AskForReport(&wire.ReportAsk{View: q.View, Threshold: uint32(level), MostCeilings: uint32(most)}, base, renaming)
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
			if h = m.leaders().Histogram; !m.said.Reported {
				held = nil
			}
		}
		curves[b] = newCurve(m.Link, h, 1, held, q.bits())
	}
	return curves
}

// items returns about how many items all the branches have together.
func (q *Query) items() (sum float64) {
	present := q.present()
	for _, b := range present {
		sum += q.size(b)
	}
	return sum * float64(len(q.members)) / float64(max(1, len(present)))
}

// size returns about how many items branch b has.
func (q *Query) size(b int) float64 {
	if leaders := q.members[b].leaders(); leaders != nil {
		return float64(leaders.Histogram.Above(0))
	} else if l := q.Catalogue.listing(q.members[b].Number); l != nil && !q.Selection.Windowed() {
		first, end := q.Catalogue.Under(q.Selection.Prefix)
		return float64(l.Histogram.Above(0)) * float64(end-first+1) / float64(len(q.Catalogue.Keys())+1)
	} else if r := q.reports[b]; r != nil {
		// Most of a branch's items are below its threshold.
		return float64(len(r.Values)+len(r.Ceilings)) * min(100, float64(r.Threshold+1))
	}
	return 0
}
