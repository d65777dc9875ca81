package plan

import (
	"math"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

// This file is stage 3 of a query, and the way out for data without skew: to list every item.

const (
	// tiedSubtotals is how many items without keys a list keeps because they tie with the k-th.
	tiedSubtotals = 250_000
	// unpagedEntries is the most entries that a branch is expected to list in one message.
	unpagedEntries = 50_000
	// A sample of the survivors has about sampledPairs of a peak and a branch.
	sampledPairs = 32_000
	// A ceiling is about usualLooseness times its item's value, and hardly ever mostLooseness times.
	usualLooseness, mostLooseness = 1.15, 1.4
)

// fewSurvivors is how many survivors are opened without estimating the cost.
func (q *Query) fewSurvivors() int { return 4*q.k + 64 }

// A closing is one way to take stage 3.
type closing struct {
	cost cost
	ask  func() *Round
}

// askToClose fetches whatever still stands between the reports and the proof.
//
// The τ that has been proven is often far too low, since the wrong members of a crowd were named. What
// survives the τ that the ceilings suggest is then far less, and nearly always enough. So that
// is opened if there is a round to spare, or if the sure way does not fit the budget.
func (q *Query) askToClose() *Round {
	if q.count == 1 {
		return q.closeWithARoundToSpare()
	}
	if q.survivors > q.k {
		q.assured = q.assuredTau()
	}
	sure, enough := q.opening(max(q.tau, q.assured), true)
	// A subtotal that was dropped without its key may yet win a tie, and no opening can bring it back.
	if dropped := q.dropped(); dropped.Upper >= q.tau && dropped.Key == "" {
		enough = false
	}
	everything := closing{q.listingCost(q.keySize() + report.KeyOverhead), func() *Round { return q.askToListAll(true) }}
	// If τ has fallen because a branch was lost on the way, the others are not to blame for what does not fit.
	if !enough && q.hasLostAny() && q.shortfall == nil && !q.fits(q.slowest(everything.cost)) {
		return q.askForTheBest()
	}
	if !enough || q.survivors > unpagedEntries && q.knowsListSizes() && q.slowest(everything.cost) < q.slowest(sure.cost) {
		sure = everything
	}
	if enough && q.survivors <= q.fewSurvivors() || q.fits(q.slowest(sure.cost)) {
		return sure.ask()
	}
	crowded := q.cannotClose(sure.cost)
	likely, enough := q.opening(q.likelyTau(), true)
	if enough && q.slowest(likely.cost) < q.slowest(sure.cost) {
		sure, q.shortfall.skimped = likely, true
	}
	// An honest branch may have thousands of survivors of its own, so only trying can show that they are too many.
	if crowded && q.isWithinDoubt(sure.cost) {
		round := sure.ask()
		round.Trial, q.shortfall.trial, q.shortfall.before = true, round, q.whole
		return round
	}
	if !q.mayFit(sure.cost) {
		q.shortfall.skimped = true
		return q.askForTheBest()
	}
	return sure.ask()
}

// hasLostAny reports whether some branch has been lost after it had answered a round.
func (q *Query) hasLostAny() bool {
	return slices.ContainsFunc(q.absent, func(b int) bool { return q.members[b].said != nil })
}

// closeWithARoundToSpare opens what is likely to survive. Keys are long, and most
// survivors lose. So if it pays, it leaves the last round to bring the winners' keys alone.
func (q *Query) closeWithARoundToSpare() *Round {
	if survivors, _ := q.peaksAbove(q.slack(q.tau)); len(survivors)+len(q.rough) == 0 && len(q.keylessNames(q.tau)) == 0 {
		return nil
	}
	tau := q.likelyTau()
	keyed, _ := q.opening(tau, true)
	bare, _ := q.opening(tau, false)
	switch {
	case !q.fits(q.slowest(bare.cost)):
		return q.askForTheBest()
	case q.slowest(bare.cost)+2*q.slowest(roundTrip) < q.slowest(keyed.cost):
		return bare.ask()
	}
	return keyed.ask()
}

// askForTheBest opens only the few highest survivors, and fetches the keys of the rows.
func (q *Query) askForTheBest() *Round {
	best, _ := q.opening(math.MaxUint64, true)
	return best.ask()
}

func (q *Query) dropped() proof.Row {
	if q.list == nil {
		return proof.Row{}
	}
	return q.list.Dropped()
}

// cannotClose notes a last stage that does not seem to fit. One branch is blamed if its threshold leaves
// no slack, or if there are more survivors than could be named and its ceilings alone make most of them.
// Crowded means the second.
func (q *Query) cannotClose(c cost) (crowded bool) {
	q.fallShort(c, 0)
	q.blameOutlier(float64(q.tau), func(b int) float64 { return float64(q.sum.Cover(b).Threshold) })
	if q.survivors <= maxNames(q.depth) {
		return false
	}
	return q.blameOutlier(float64(q.survivors), func(b int) (surviving float64) {
		cover := q.sum.Cover(b)
		for _, c := range cover.Ceilings.Unpack() {
			if c.Level().Ceiling()-cover.Threshold >= q.slack(q.tau) {
				surviving++
			}
		}
		return surviving
	})
}

// opening plans to open what would survive if τ were tau and, unless that is assured, at least
// the best few of what survives now. It also reports whether that is enough for such a τ.
func (q *Query) opening(tau uint64, withKeys bool) (_ closing, enough bool) {
	var peaks []proof.Peak
	slack := q.slack(tau)
	enough = q.listedAll
	if !q.listedAll {
		peaks, enough = q.peaksAbove(slack)
		survivors, _ := q.peaksAbove(q.slack(q.tau))
		if few := min(len(survivors), q.fewSurvivors()); few > 0 && (few >= len(peaks) && tau > q.assured || !enough) {
			peaks, slack = survivors[:few], survivors[few-1].Excess
		}
		if len(peaks) == len(survivors) {
			slack = q.slack(q.tau)
		}
	}
	keys := q.newKeyOrders()
	if withKeys {
		keys.forSurvivors(peaks, slack)
	}
	keys.forNames(q.keylessNames(q.tau))
	keys.forSubtotals()
	entries, rough := q.openedEntries(peaks), q.rough
	if tau == math.MaxUint64 {
		rough = rough[:min(len(rough), q.fewSurvivors())]
	}
	for b := 0; b < len(entries) && len(rough) > 0; b++ {
		entries[b] += float64(len(rough)) * (1 + q.strangers(b))
	}
	return closing{
		cost: func(l Link, b int) float64 {
			return l.Seconds(ceilingBytes(float64(len(peaks)+len(rough)), q.bits()), report.EntryBytes*entries[b]+keys.bytes(b))
		},
		ask: func() *Round { return q.attach(q.askToOpen(peaks, rough, entries), keys.orders) },
	}, enough
}

// askToOpen has every branch list its items under some peaks and the fingerprints of some rough names, if there are any.
func (q *Query) askToOpen(peaks []proof.Peak, rough []item.Fingerprint, entries []float64) *Round {
	round, fps := q.keysRound(), slices.Clone(rough)
	for _, peak := range peaks {
		fps = append(fps, peak.Fingerprint)
	}
	if len(fps) > 0 {
		q.promiseCeilings(peaks)
		round.Purpose = "survivors"
		q.open(round, fps, entries)
	}
	round.Paged = len(fps) > unpagedEntries || q.bits() < item.FingerprintBits
	return round
}

// open adds to a round a list under some fingerprints, in which each branch is expected to have so many entries.
func (q *Query) open(round *Round, fps []item.Fingerprint, entries []float64) {
	if q.list == nil {
		q.list = proof.NewList(q.question, nil, q.sift)
	}
	opening := proof.NewOpening(fps)
	q.list.Open(q.listers(), opening)
	q.promiseNames(opening)
	q.opened, q.listing = q.opened+len(fps), true
	list := report.NewListAsk(opening)
	q.underList, q.listAsk = opening, list
	for _, b := range q.present() {
		if round.Reads[b] == nil {
			round.Reads[b] = newRead(&wire.Ask{}, 0, 0)
		}
		read := round.Reads[b]
		read.AskForList(list)
		read.Down, read.Up = read.Down+float64(list.Bytes()), read.Up+report.EntryBytes*entries[b]
	}
}

// openedEntries estimates how many items each branch would list under some peaks. A sample of them shows for how
// many it has a ceiling. Below its threshold it may also hold those that many others have.
func (q *Query) openedEntries(peaks []proof.Peak) []float64 {
	if len(peaks) == 0 {
		return make([]float64, len(q.members))
	}
	var sample []proof.Peak
	for i := 0; i < len(peaks); i += 1 + len(peaks)/max(16, min(64, sampledPairs/len(q.members))) {
		sample = append(sample, peaks[i])
	}
	slices.SortFunc(sample, byFingerprint)
	present, entries, mean := q.present(), make([]float64, len(q.members)), 0.0
	for _, b := range present {
		cover := q.sum.Cover(b)
		for _, excess := range excessUnder(cover, sample) {
			if !cover.Vague(excess) {
				entries[b] += float64(len(peaks)) / float64(len(sample))
			}
		}
		mean += entries[b] / float64(len(present))
	}
	// A peak that one branch holds says nothing of the others.
	common := min(float64(len(peaks)), 4*(mean-float64(len(peaks))/float64(len(present))))
	for _, b := range present {
		strangers := float64(len(peaks)) * q.strangers(b)
		entries[b] = min(q.size(b), max(entries[b], common)+strangers)
	}
	return entries
}

// sift keeps the best subtotals. It also keeps those that might win a tie for want of a key, and those of named items.
func (q *Query) sift(subtotals []*proof.Subtotal) []*proof.Subtotal {
	best := max(q.k, maxNames(q.depth))
	if len(subtotals) <= best {
		return subtotals
	}
	slices.SortFunc(subtotals, bySubtotal)
	kept, kth := subtotals[:best], subtotals[q.k-1].Entry().Value
	for _, t := range subtotals[best:] {
		e := t.Entry()
		if _, named := q.names.Index(e.ID); named || e.Value == kth && e.Key == "" && len(kept) < best+tiedSubtotals {
			kept = append(kept, t)
		}
	}
	return kept
}

func bySubtotal(a, b *proof.Subtotal) int {
	return proof.ByRank(proof.Row{Key: a.Entry().Key, Lower: a.Entry().Value}, proof.Row{Key: b.Entry().Key, Lower: b.Entry().Value})
}

// askToListAll has every branch list all that it has. With whole keys that decides any query.
func (q *Query) askToListAll(wholeKeys bool) *Round {
	each := float64(report.EntryBytes)
	if wholeKeys {
		each = q.keySize() + report.KeyOverhead
	}
	q.mostTies = int(min(q.items(), tiedSubtotals))
	if !q.listedAll {
		q.namesBeforeList = q.names
	}
	q.listing, q.listedAll, q.names, q.subtotals = true, true, proof.NoNames, nil
	q.list = proof.NewList(q.question, nil, q.sift)
	q.list.Open(q.listers(), proof.Everything)
	q.promiseNames(proof.Everything)
	round := q.askAll("everything", func(b int, _ *member) *Read {
		return newRead(&wire.Ask{List: &wire.List{}, WholeKeys: wholeKeys}, 0, each*q.listable(b))
	})
	round.Paged = true
	return round
}

// listingCost is that of listing every item, at so many bytes each.
func (q *Query) listingCost(each float64) cost {
	return func(l Link, b int) float64 { return l.Seconds(0, each*q.listable(b)) }
}

// knowsListSizes reports whether listable rests on what the branches have said. A list has every item that is above 0
// in any of the question's counters, and a branch counts the items of only the ranked one.
func (q *Query) knowsListSizes() bool {
	return q.also&^item.CounterSet(0).With(item.Before).With(item.Now) == 0
}

// listable returns about how many items a branch would list. Those of an earlier window are among them.
func (q *Query) listable(b int) float64 {
	if said := q.members[b].said; said != nil {
		return max(q.size(b), float64(said.Listable.Ceiling()))
	}
	return q.size(b)
}
