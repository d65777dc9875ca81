package plan

import (
	"math"
	"slices"
	"sort"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
	"github.com/fernway/treetop/internal/wire"
)

// This file is step 3 of a query, and the way out for data without skew: to list every item.

const (
	// tiedSubtotals is how many items beyond k a list without keys keeps, in case they tie with the k-th.
	tiedSubtotals = 100_000
	// unpagedEntries is the most entries that a branch is expected to list in one message.
	unpagedEntries = 50_000
	// A branch's figure is out of line if it is more than outsized times the others'.
	outsized = 4
)

// A shortfall is a step that did not fit the budget.
type shortfall struct {
	// seconds is a budget that would have been enough.
	seconds float64
	// blamed are the branches whose part did not fit.
	blamed []int
}

// fallShort describes a step of the given cost, after which another would take then seconds.
func (q *Query) fallShort(c cost, then float64) *shortfall {
	most := q.slowest(c)
	s := &shortfall{seconds: max(1.5*(q.spent+most+then), q.Budget) + 5}
	for _, b := range q.present() {
		if c(q.members[b].Link, b) >= min(most, q.Budget-q.spent) {
			s.blamed = append(s.blamed, b)
		}
	}
	return s
}

// blameOutlier blames one present branch alone if its part is out of line, and takes over half of what the
// others leave of a limit. Otherwise it could have every slow link listed as over budget.
func (q *Query) blameOutlier(s *shortfall, limit float64, part func(b int) float64) (found bool) {
	present := q.present()
	var sum, most float64
	var outlier int
	for _, b := range present {
		p := part(b)
		if sum += p; p > most {
			most, outlier = p, b
		}
	}
	if others := sum - most; others < limit && 2*most > limit-others && most*float64(len(present)-1) > outsized*others {
		s.blamed, found = []int{outlier}, true
	}
	return found
}

// cannotClose describes a last step of the given cost, which does not fit the budget.
func (q *Query) cannotClose(c cost) *shortfall {
	s := q.fallShort(c, 0)
	// Either one branch's ceilings make most of the survivors, or its threshold leaves no slack.
	slack := q.slack(q.tau)
	q.blameOutlier(s, float64(q.survivors), func(b int) (surviving float64) {
		cover := q.sum.Cover(b)
		for _, c := range cover.Ceilings {
			if c.Level().Ceiling()-cover.Threshold >= slack {
				surviving++
			}
		}
		return surviving
	})
	q.blameOutlier(s, float64(q.tau), func(b int) float64 { return float64(q.sum.Cover(b).Threshold) })
	return s
}

// giveUp ends the query over budget.
func (q *Query) giveUp(s *shortfall) *Round {
	if q.shortfall == nil {
		q.shortfall = s
	}
	// The guess may have named only what one branch had claimed, and has now taken back.
	if q.tau < q.expected/outsized {
		fall := q.expected - q.tau
		q.misled = q.blameOutlier(q.shortfall, float64(fall), func(b int) float64 { return float64(q.takenBack(b, fall/uint64(len(q.members)))) })
	}
	q.overBudget = slices.DeleteFunc(q.shortfall.blamed, func(b int) bool { return q.members[b].Absent })
	if len(q.overBudget) == 0 {
		q.overBudget = s.blamed
	}
	return nil
}

// takenBack returns the most by which a value has fallen since branch b gave it
// to the view, the lender or the catalogue. It skips the values up to least.
func (q *Query) takenBack(b int, least uint64) (most uint64) {
	m := &q.members[b]
	compare := func(id item.ID, was uint64) {
		if was > max(most, least) && m.fresh() != nil {
			_, upper := m.fresh().Of(id)
			most = max(most, was-min(was, upper))
		}
	}
	for i := 0; m.Last != nil && i < len(m.Last.Values); i++ {
		compare(m.Last.Names.IDs()[i], m.Last.Values[i])
	}
	if lent := q.Lender.Reports; lent != nil && lent[b] != nil {
		for i, id := range lent[b].Names.IDs() {
			if was := lent[b].Values[i]; was > least && q.key(id) != "" {
				compare(id, was)
			}
		}
	}
	if l := q.Catalogue.listing(m.Number); l != nil && !q.Selection.Windowed() {
		items, values := l.Within(q.Catalogue.Under(q.Selection.Prefix))
		for i, at := range items {
			compare(q.Catalogue.ID(at), values[i])
		}
	}
	return most
}

// askToClose fetches whatever still stands between the reports and the proof.
func (q *Query) askToClose() *Round {
	slack, last := q.slack(q.tau), q.count == 2
	var survivors []proof.Peak
	// If hopeless, no set of fingerprints that could be opened would close the proof.
	hopeless := q.list != nil && q.list.Dropped().Upper >= q.tau && q.list.Dropped().Key == ""
	if !q.listedAll {
		var all bool
		survivors, all = q.peaksAbove(slack)
		hopeless = hopeless || !all
	}
	// Short of the last round, the best few may raise τ and leave far fewer to open. And
	// if lost branches took τ down with them, the answer is incomplete anyway.
	best := min(len(survivors), 4*q.k+64)
	partial := !last && (hopeless || len(survivors) > 2*best && q.worthTwoSteps(survivors, best)) || hopeless && q.shortfall == nil && len(q.absent) > 0
	if partial || hopeless {
		survivors = survivors[:best]
	}
	keys := q.survivorKeys(survivors, slack)
	// Keys are long, and most survivors lose. If there is a round to spare, it can bring the winners' alone.
	if !last && !hopeless && len(survivors) > 2*q.k && len(survivors) <= unpagedEntries &&
		q.slowest(q.openingCost(len(survivors), keys)) > q.slowest(q.openingCost(len(survivors), nil))+2*q.slowest(roundTrip) {
		keys = q.newKeyOrders()
		q.newListWithoutKeys(len(survivors))
	}
	opening, listing := q.openingCost(len(survivors), keys), q.listingCost(true)
	switch {
	case partial:
	case hopeless || len(survivors) > unpagedEntries && q.slowest(listing) < q.slowest(opening):
		if q.spent+q.slowest(listing) > q.Budget {
			return q.venture(q.cannotClose(listing))
		}
		return q.askToListAll(true)
	case len(survivors) > best && q.spent+q.slowest(opening) > q.Budget:
		return q.venture(q.cannotClose(opening))
	}
	return q.askToOpen(survivors, keys)
}

// venture is for a query that cannot afford to make sure. The τ that it has proven is often far too low, since
// it named the wrong members of a crowd. So it opens what would survive the τ that the ceilings suggest, if it can afford that.
func (q *Query) venture(s *shortfall) *Round {
	slack := q.slack(q.likelyTau())
	survivors, all := q.peaksAbove(slack)
	if !all || len(survivors) == 0 || len(survivors) > unpagedEntries || q.spent+q.slowest(q.openingCost(len(survivors), nil)) > q.Budget {
		return q.giveUp(s)
	}
	keys := q.survivorKeys(survivors, slack)
	if q.spent+q.slowest(q.openingCost(len(survivors), keys)) > q.Budget {
		return q.giveUp(s)
	}
	q.ventured = s
	return q.askToOpen(survivors, keys)
}

// worthTwoSteps reports whether to open only the best of the survivors now, and what is then left in the last round.
func (q *Query) worthTwoSteps(survivors []proof.Peak, best int) bool {
	atOnce, slack := q.slowest(q.openingCost(len(survivors), nil)), q.slack(q.likelyTau())
	if q.spent+atOnce > q.Budget {
		return true
	}
	// The last round must bring the keys of all that it opens, which costs at least a round trip.
	left := survivors[best:max(best, sort.Search(len(survivors), func(i int) bool { return survivors[i].Excess < slack }))]
	return q.slowest(q.openingCost(best, nil))+q.slowest(q.openingCost(len(left), q.survivorKeys(left, slack))) < atOnce
}

// keylessNames returns the named items that reach cut and lack a key.
func (q *Query) keylessNames(cut uint64) (ids []item.ID) {
	for i, id := range q.names.IDs() {
		if lower, _ := q.sum.Named(i); lower >= cut && q.key(id) == "" {
			ids = append(ids, id)
		}
	}
	return ids
}

func (q *Query) askToOpen(peaks []proof.Peak, keys *keyOrders) *Round {
	keys.fromHolders(q.keylessNames(q.tau), math.MaxInt)
	keys.fromListers()
	var fps []item.Fingerprint
	lacking := q.lackingAlso()
	for _, id := range lacking {
		fps = append(fps, id.Fingerprint(q.bits()))
	}
	for _, peak := range peaks {
		fps = append(fps, peak.Fingerprint)
	}
	if fps = slices.Compact(slices.Sorted(slices.Values(fps))); len(fps) == 0 && keys.most() == 0 {
		return nil
	}
	round := &Round{Purpose: "keys", Reads: make([]*Read, len(q.members))}
	if len(fps) > 0 {
		if q.list == nil {
			q.newList(maxNames(q.depth), 0)
		}
		// A lying branch may deny the item that only it had, and must not leave the other counters unknown.
		opening := proof.NewOpening(fps)
		q.list.Open(q.present(), opening, lacking...)
		list := report.NewListAsk(opening)
		round, q.listing = q.askAll("survivors", func(b int, _ *member) *Read {
			read := newRead(&wire.Ask{}, float64(list.Bytes()), report.EntryBytes*q.openedEntries(b, len(fps)))
			read.AskForList(list)
			return read
		}), true
	}
	keys.attach(round)
	round.Paged = len(fps) > unpagedEntries || keys.most() > unpagedKeys || q.bits() < item.FingerprintBits
	return round
}

// newList starts a list that keeps the best subtotals, and up to so many more that tie with the
// k-th. It keeps those of named items too: they come without keys, so if dropped they could win any tie.
func (q *Query) newList(keep, ties int) {
	q.list = proof.NewList(q.question, nil, func(subtotals []*proof.Subtotal) []*proof.Subtotal {
		if len(subtotals) <= keep {
			return subtotals
		}
		slices.SortFunc(subtotals, bySubtotal)
		kept, kth := keep, subtotals[q.k-1].Entry().Value
		for i := keep; i < len(subtotals); i++ {
			e := subtotals[i].Entry()
			if _, named := q.names.Index(e.ID); named || e.Value == kth && i < keep+ties {
				subtotals[i], subtotals[kept] = subtotals[kept], subtotals[i]
				kept++
			}
		}
		return subtotals[:kept]
	})
}

// newListWithoutKeys starts a list under so many fingerprints, whose keys are left for a later round.
// Without keys no tie can be decided, so there is room for as many as one branch can list.
func (q *Query) newListWithoutKeys(fingerprints int) {
	q.newList(maxNames(q.depth)+fingerprints, 5*unpagedEntries)
}

func bySubtotal(a, b *proof.Subtotal) int {
	return proof.ByRank(proof.Row{Key: a.Entry().Key, Lower: a.Entry().Value}, proof.Row{Key: b.Entry().Key, Lower: b.Entry().Value})
}

// askToListAll has every branch list all that it has, which always decides the query.
func (q *Query) askToListAll(wholeKeys bool) *Round {
	q.listing, q.listedAll, q.names = true, true, proof.NoNames
	each := q.keySize()
	if q.newList(q.k, 0); !wholeKeys {
		q.newList(q.k+tiedSubtotals, 0)
		each = report.EntryBytes
	}
	q.list.Open(q.present(), proof.Everything)
	round := q.askAll("everything", func(b int, _ *member) *Read {
		return newRead(&wire.Ask{List: &wire.List{}, WholeKeys: wholeKeys}, 0, each*q.size(b))
	})
	round.Paged = true
	return round
}

func (q *Query) listingCost(wholeKeys bool) cost {
	each := float64(report.EntryBytes)
	if wholeKeys {
		each = q.keySize()
	}
	return func(l Link, b int) float64 { return l.Seconds(0, each*q.size(b)) }
}

// dearestOpening is about the most that step 3 could cost after a step 2 that has not been
// run. Each survivor takes a whole slack out of what the unnamed items exceed
// their thresholds by, and the histograms tell how much that is in all.
func (q *Query) dearestOpening(c chooser, choice choice) cost {
	named := proof.NewNames(choice.ids())
	excess, slack := 0.0, float64(c.proven)
	for b, curve := range c.curves {
		if curve == nil {
			continue
		}
		threshold := choice.levels[b].Ceiling()
		slack -= float64(threshold)
		for level := choice.levels[b]; level < curve.highest; level++ {
			excess += float64(curve.count[level]) * float64((level+1).Ceiling()-level.Ceiling())
		}
		if m := &q.members[b]; m.leaders() != nil {
			for _, e := range m.leaders().Entries {
				if _, found := named.Index(e.ID); found && e.Value > threshold {
					excess -= float64(item.LevelOf(e.Value).Ceiling() - threshold)
				}
			}
		}
	}
	n, keySize := min(max(excess, 0)/max(slack, 1), choice.ceilings), q.keySize()
	// A survivor with m slacks of excess needs its key from (m-1)/m of its holders, and one more.
	keys := n/4 + n/float64(len(q.present()))
	return func(l Link, b int) float64 {
		entries := min(n+n*q.size(b)/float64(int(1)<<q.bits()), q.size(b))
		return l.Seconds(ceilingBytes(n, q.bits()), report.EntryBytes*entries+keySize*min(keys, float64(c.curves[b].count[choice.levels[b]])))
	}
}

// openedEntries supposes that a branch holds as large a part of the survivors as of the named
// items, or as others have ceilings for, and as many strangers under them as chance gives.
func (q *Query) openedEntries(b, survivors int) float64 {
	values, held := q.reports[b].Values, 0
	sample := values[:min(len(values), 64)]
	for _, value := range sample {
		if value > 0 {
			held++
		}
	}
	size, part := q.size(b), max(float64(held)/float64(max(1, len(sample))), q.peaksHeld)
	if survivors > manyHidden {
		part = max(part, q.ceiledPart(b, q.peaks[:min(len(q.peaks), survivors)]))
	}
	return min(size, float64(survivors)*(part+size/float64(int(1)<<q.bits())))
}

// shares reports whether a cover has some of a peak's excess, and not all.
func shares(c proof.Cover, peak proof.Peak) bool {
	excess := c.Excess(peak.Fingerprint)
	return 0 < excess && excess < peak.Excess
}

// sampleHolders returns the largest part of some peaks that one of a few branches shares with others.
func (q *Query) sampleHolders(peaks []proof.Peak) (most float64) {
	const sample = 32
	present := q.present()
	for i := 0; i < len(present); i += 1 + len(present)/sample {
		var held, tried float64
		for n := 0; n < len(peaks); n += 1 + len(peaks)/sample {
			if tried++; shares(q.sum.Cover(present[i]), peaks[n]) {
				held++
			}
		}
		most = max(most, held/max(tried, sample/4))
	}
	return most
}

// ceiledPart returns about the part of some peaks that branch b has ceilings for.
func (q *Query) ceiledPart(b int, peaks []proof.Peak) float64 {
	var held, tried float64
	for n := 0; n < len(peaks); n += 1 + len(peaks)/32 {
		if tried++; q.sum.Cover(b).Excess(peaks[n].Fingerprint) > 0 {
			held++
		}
	}
	return held / max(tried, 1)
}

// openingCost is that of opening so many survivors, with any keys.
func (q *Query) openingCost(survivors int, keys *keyOrders) cost {
	keySize := 0.0
	if keys.most() > 0 {
		keySize = q.keySize()
	}
	return func(l Link, b int) float64 {
		if survivors == 0 {
			return 0
		}
		up := report.EntryBytes * q.openedEntries(b, survivors)
		if keys != nil {
			up += keySize * float64(len(keys.fps[b]))
		}
		return l.Seconds(ceilingBytes(float64(survivors), q.bits()), up)
	}
}
