package plan

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
)

// The slack is τ less the sum of the thresholds. A fingerprint survives if its
// excess reaches the slack, and it is near the cut from nearFraction of the slack.
const nearFraction = 0.75

// An assessment is what the replies so far add up to.
type assessment struct {
	// reports has the one that speaks for each branch, or nil.
	reports []*report.Report
	// whole adds up all of those. Everything below is about just the present branches: no round can learn
	// more from the others, and these must prove their own top k whatever is known of those.
	whole, sum *proof.Sum
	subtotals  []*proof.Subtotal
	// known has the names and the subtotals, with their lower bounds.
	known []candidate
	// assured is the assuredTau that the last round counts on, or 0.
	assured uint64
	// tau is the k-th largest of those, and deepTau the depth-th. Both are at least 1.
	tau, deepTau uint64
	// thresholdSum is the sum of the present branches' thresholds, with what one item can have of their lifts.
	thresholdSum uint64
	// lacking are the present branches that have not given the value of every name.
	lacking, absent []int
	// peaks has the present branches' excess under the fingerprints near the cut, the
	// highest first, and below bounds it under all others. It is nil until it is needed.
	peaks []proof.Peak
	below uint64
	// rough has the fingerprints of the names that may reach τ, and whose totals are only rough.
	rough []item.Fingerprint
	// survivors is how many fingerprints stand between the reports and the proof.
	survivors int
}

// assess brings the assessment up to date.
func (q *Query) assess(reports []*report.Report) {
	a := assessment{reports: reports, whole: q.whole}
	for b, r := range reports {
		if q.members[b].Absent {
			a.absent = append(a.absent, b)
			continue
		}
		if r == nil || !q.givesEveryName(r) {
			a.lacking = append(a.lacking, b)
		}
	}
	if a.whole == nil || a.whole.Names() != q.names || !slices.Equal(reports, q.reports) {
		a.whole = proof.Add(q.question, q.names, boundsOf(reports))
	}
	a.sum = a.whole.Without(a.absent)
	a.thresholdSum = a.sum.Thresholds()
	for i, id := range q.names.IDs() {
		lower, _ := a.sum.Named(i)
		a.known = append(a.known, knownCandidate(id, lower))
	}
	if q.list != nil {
		a.subtotals = slices.DeleteFunc(q.list.Without(a.absent).Subtotals(), func(t *proof.Subtotal) bool { return t.Entry().Value == 0 })
	}
	for _, t := range a.subtotals {
		e := t.Entry()
		i, named := q.names.Index(e.ID)
		if named {
			a.known[i] = knownCandidate(e.ID, max(a.known[i].lower, e.Value))
		} else {
			a.known = append(a.known, knownCandidate(e.ID, e.Value))
		}
	}
	a.tau, a.deepTau = kthOf(a.known, q.k, candidate.proven), kthOf(a.known, q.depth, candidate.proven)
	q.assessment = a
	q.rough = q.roughSurvivors()
	if len(a.lacking) == 0 && !q.listedAll && q.slack(q.tau) > 0 {
		survivors, _ := q.peaksAbove(q.slack(q.tau))
		q.survivors = len(survivors) + len(q.rough)
	}
}

// givesEveryName reports whether a report has the values of the names. If it names all that its branch has,
// its silence is a value too, though not in the other counters.
func (q *Query) givesEveryName(r *report.Report) bool {
	return r.Names == q.names || r.Complete() && (q.also == 0 || q.names.Len() == 0)
}

// slack returns the excess at which a fingerprint's upper bound reaches tau. It is 0 if the thresholds alone reach it.
func (q *Query) slack(tau uint64) uint64 { return tau - min(tau, q.thresholdSum) }

// near returns the excess from which a fingerprint is worth knowing about. Without slack, that takes in an item that is one level above every threshold.
func (q *Query) near() uint64 {
	return fractionOf(max(1, cmp.Or(q.slack(q.deepTau), q.slack(q.tau), q.thresholdSum/6)), nearFraction)
}

// peaksAbove returns the unopened peaks whose excess is at least cut, the highest first, and whether those are all.
// They can take megabytes, so the caller may get the query's own, and must not change them.
func (q *Query) peaksAbove(cut uint64) (found []proof.Peak, all bool) {
	found = q.nearPeaks()
	found = found[:sort.Search(len(found), func(i int) bool { return found[i].Excess < max(1, cut) })]
	if q.list != nil {
		found = slices.DeleteFunc(slices.Clone(found), func(p proof.Peak) bool { return q.list.Opened(p.Fingerprint) })
	}
	return found, q.below < cut
}

// nearPeaks returns the peaks near the cut, opened or not.
func (q *Query) nearPeaks() []proof.Peak {
	if q.peaks != nil {
		return q.peaks
	}
	peaks, below := q.sum.Peaks(q.near())
	slices.SortFunc(peaks, func(a, b proof.Peak) int { return cmp.Or(cmp.Compare(b.Excess, a.Excess), byFingerprint(a, b)) })
	if peaks == nil {
		peaks = []proof.Peak{}
	}
	q.peaks, q.below = peaks, below
	return q.peaks
}

func byFingerprint(a, b proof.Peak) int { return cmp.Compare(a.Fingerprint, b.Fingerprint) }

// excessUnder yields the index of each peak that a cover has a ceiling for, and its excess there. The peaks are in order of fingerprint.
func excessUnder(cover proof.Cover, peaks []proof.Peak) iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		walk := cover.Walk()
		for i, peak := range peaks {
			if excess := walk.Excess(peak.Fingerprint); excess > 0 && !yield(i, excess) {
				return
			}
		}
	}
}

// likelyTau estimates what τ will be once the highest peaks have been opened.
func (q *Query) likelyTau() uint64 {
	return q.tauAfterOpening(func(_, ceiling uint64) float64 { return float64(ceiling) / mostLooseness })
}

// assuredTau returns a τ that opening the highest peaks is sure to reach. A ceiling stands for an unnamed item of at
// least the level below its own, and a branch that then lists no such item is refused.
func (q *Query) assuredTau() uint64 {
	peaks := q.highestPeaks()
	least := make([]uint64, len(peaks))
	for _, b := range q.present() {
		// A report on other names may have ceilings for items that are known already.
		if r := q.reports[b]; r == nil || r.Names != q.names {
			continue
		}
		cover := q.sum.Cover(b)
		for i, excess := range excessUnder(cover, peaks) {
			if !cover.Vague(excess) {
				least[i] = max(least[i], leastUnder(cover.Threshold, cover.Threshold+excess))
			}
		}
	}
	for _, c := range q.known {
		least = append(least, c.lower)
	}
	return kth(least, q.k)
}

// leastUnder returns the least value that a ceiling can stand for. A difference may have left it one level too high.
func leastUnder(threshold, ceiling uint64) uint64 {
	return 1 + max(threshold, (max(item.LevelOf(ceiling), 2)-2).Ceiling())
}

// highestPeaks returns the 2k highest survivors, in order of fingerprint.
func (q *Query) highestPeaks() []proof.Peak {
	peaks, _ := q.peaksAbove(q.slack(q.tau))
	return slices.SortedFunc(slices.Values(peaks[:min(len(peaks), 2*q.k)]), byFingerprint)
}

// tauAfterOpening returns that τ if each ceiling stands for some value. It takes
// each peak for one item, which is nearly always so, but proves nothing.
func (q *Query) tauAfterOpening(value func(threshold, ceiling uint64) float64) uint64 {
	peaks := q.highestPeaks()
	totals := make([]float64, len(peaks))
	for _, b := range q.present() {
		cover := q.sum.Cover(b)
		for i, excess := range excessUnder(cover, peaks) {
			totals[i] += value(cover.Threshold, cover.Threshold+excess)
		}
	}
	likely := slices.Clone(q.known)
	for _, total := range totals {
		likely = append(likely, candidate{lower: uint64(total)})
	}
	return kthOf(likely, q.k, candidate.proven)
}

// keylessNames returns the named items that may reach cut and lack a key.
func (q *Query) keylessNames(cut uint64) (ids []item.ID) {
	for i, id := range q.names.IDs() {
		if lower, _ := q.sum.Named(i); lower+q.sum.RoughExcess(i) >= cut && q.key(id) == "" {
			ids = append(ids, id)
		}
	}
	return ids
}

// size returns about how many selected items branch b has. It guesses only if the branch has not said.
func (q *Query) size(b int) float64 {
	m := &q.members[b]
	if m.leaders() != nil {
		return float64(m.leaders().Histogram.Above(0))
	}
	var reported float64
	if r := q.reports[b]; r != nil && r.Threshold == 0 {
		return float64(r.Held() + r.Ceilings.Len())
	} else if r != nil {
		reported = float64(r.Values.Len() + r.Ceilings.Len())
	}
	if n, known := m.fresh().Counted(); known {
		return n
	}
	if l := q.Catalogue.listing(m.Number); l != nil {
		if q.catalogued == 0 {
			first, end := q.Catalogue.Under(q.Selection.Prefix)
			q.catalogued = float64(end-first+1) / float64(q.Catalogue.Len()+1)
		}
		return max(reported, float64(l.Histogram.Above(0))*q.catalogued)
	}
	// Most of a branch's items are below its threshold.
	return 10 * reported
}

// strangers returns about how many items branch b has under a fingerprint by chance.
func (q *Query) strangers(b int) float64 { return q.size(b) / float64(int(1)<<q.bits()) }

// items returns about how many selected items all the branches have together.
func (q *Query) items() (sum float64) {
	present := q.present()
	for _, b := range present {
		sum += q.size(b)
	}
	return sum * float64(len(q.members)) / float64(max(1, len(present)))
}
