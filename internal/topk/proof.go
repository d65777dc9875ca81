package topk

import (
	"cmp"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/item"
)

// nearShare sets which fingerprints are near the cut: those whose excess is at
// least this share of the slack, which is τ less the sum of the thresholds.
// At the whole slack a fingerprint survives.
const nearShare = 0.65

// A proof is what the reports so far add up to.
type proof struct {
	// lower and upper bound the total of each item on the roll.
	lower, upper []uint64
	// tau is the k-th largest lower bound, and deepTau the depth-th. Both are at least 1.
	tau, deepTau uint64
	// floor is the sum of the present branches' thresholds.
	floor uint64

	// summed is the reports that peaks and below were found from.
	summed []*Report
	// covers has one entry for each branch, for the items that are not on the roll.
	covers []cover
	// peaks and below count absent branches too: below bounds the excess of every other fingerprint.
	peaks []peak
	below uint64
	// opening is the fingerprints that the present round opens.
	opening map[item.Fingerprint]bool
}

// assess brings the proof up to date with the last round's replies.
func (p *Adaptive) assess() {
	p.tallies = p.list.close()
	p.lower, p.upper, p.floor = make([]uint64, len(p.roll.ids)), make([]uint64, len(p.roll.ids)), 0
	for b := range p.branches {
		br := &p.branches[b]
		if br.report != nil {
			p.addNamed(br.report)
		}
		if !br.Absent {
			p.floor += br.report.threshold
		}
	}
	totals := slices.Clone(p.lower)
	for _, t := range p.tallies {
		totals = append(totals, t.value)
	}
	p.tau, p.deepTau = kth(totals, p.k), kth(totals, p.depth)
	p.standing = Standing{Tau: p.tau, Candidates: len(totals)}
	if !p.listedAll && p.lacking() == 0 {
		p.sum()
		p.standing.Survivors = len(p.peaksAbove(p.slack(p.tau)))
	}
}

func (p *Adaptive) addNamed(r *Report) {
	if r.roll.equal(p.roll) {
		for i, value := range r.values {
			p.lower[i] += value
			p.upper[i] += value
		}
		return
	}
	join(r.roll, p.roll, func(i, j int) {
		if i >= 0 && j >= 0 {
			p.lower[j] += r.values[i]
			p.upper[j] += r.values[i]
		} else if j >= 0 {
			p.upper[j] += r.threshold + r.excess(p.roll.ids[j].Fingerprint(p.Bits))
		}
	})
}

// lacking counts the present branches that have not sent a full report.
func (p *Adaptive) lacking() (n int) {
	for b := range p.branches {
		if !p.branches[b].Absent && !p.parts[b].reported {
			n++
		}
	}
	return n
}

// slack returns the excess at which a fingerprint's upper bound reaches tau.
// It is 0 if the thresholds alone reach it.
func (p *Adaptive) slack(tau uint64) uint64 { return tau - min(tau, p.floor) }

// near returns the excess from which a fingerprint is worth knowing about.
func (p *Adaptive) near() uint64 {
	slack := cmp.Or(p.slack(p.deepTau), p.slack(p.tau), p.floor/4)
	return share(max(1, slack), nearShare)
}

// sum finds the peaks, unless those already found will do.
func (p *Adaptive) sum() {
	reports := make([]*Report, len(p.branches))
	for b := range p.branches {
		reports[b] = p.branches[b].report
	}
	if slices.Equal(reports, p.summed) && p.below < p.near() {
		return
	}
	p.summed, p.covers = reports, make([]cover, len(reports))
	for b, r := range reports {
		if r != nil {
			p.covers[b] = r.coverBeyond(p.roll)
		}
	}
	p.peaks, p.below = findPeaks(p.covers, p.Bits, p.near())
}

// excess is a fingerprint's excess over all branches.
func (p *Adaptive) excess(fp item.Fingerprint) (sum uint64) {
	for _, c := range p.covers {
		sum += c.excess(fp)
	}
	return sum
}

// absentExcess is the absent branches' part of a fingerprint's excess.
func (p *Adaptive) absentExcess(absent []int, fp item.Fingerprint) (sum uint64) {
	for _, b := range absent {
		sum += p.covers[b].excess(fp)
	}
	return sum
}

// peaksAbove returns the unopened peaks whose excess over the present branches
// is at least cut, the highest first. No round can learn more from an absent
// branch, so its ceilings widen bounds but make nothing survive.
func (p *Adaptive) peaksAbove(cut uint64) (found []peak) {
	absent := p.absentees()
	for _, peak := range p.peaks {
		if peak.excess >= cut && !p.opened[peak.fp] {
			if peak.excess -= p.absentExcess(absent, peak.fp); peak.excess >= max(1, cut) {
				found = append(found, peak)
			}
		}
	}
	slices.SortFunc(found, func(a, b peak) int { return cmp.Or(cmp.Compare(b.excess, a.excess), cmp.Compare(a.fp, b.fp)) })
	return found
}

// sift keeps the best tallies, and bounds the rest.
func (p *Adaptive) sift(tallies []*tally) []*tally {
	if len(tallies) <= p.keep {
		return tallies
	}
	slices.SortFunc(tallies, byTally)
	for _, t := range tallies[p.keep:] {
		if t.key != "" {
			p.outranked = max(p.outranked, t.value)
		} else {
			p.dropped = max(p.dropped, t.value)
		}
	}
	return slices.Delete(tallies, p.keep, len(tallies))
}

// findings sorts every item into one of three kinds. A named item is bounded by
// the reports, an item under an opened fingerprint by the lists, and any other
// by its fingerprint.
func (p *Adaptive) findings() (f findings) {
	if p.ReportsOnly {
		return findings{rest: math.MaxUint64, void: true}
	}
	absent, present := p.absentees(), p.present()
	for i, id := range p.roll.ids {
		f.rows = append(f.rows, Row{p.key(id), p.lower[i], p.upper[i]})
	}
	for _, t := range p.tallies {
		t.key = cmp.Or(t.key, p.key(t.id))
		f.rows = append(f.rows, p.row(t, 0, absent, present))
	}

	var absentFloor, absentExcess, unopened uint64
	var absentCovers []cover
	if p.listedAll {
		for _, b := range absent {
			absentCovers = append(absentCovers, p.branches[b].report.coverBeyond(p.roll))
		}
		_, absentExcess = findPeaks(absentCovers, p.Bits, math.MaxUint64)
	} else {
		p.sum()
		unopened = p.below
		for _, peak := range p.peaks {
			if !p.opened[peak.fp] {
				unopened = max(unopened, peak.excess)
			}
		}
		for fp := range p.opened {
			absentExcess = max(absentExcess, p.absentExcess(absent, fp))
		}
		unopened += p.floor
	}
	for _, b := range absent {
		absentFloor += p.branches[b].report.threshold
	}
	f.rest = max(unopened+absentFloor, saturate(p.dropped, absentFloor+absentExcess))
	f.outranked = saturate(p.outranked, absentFloor+absentExcess)
	return f
}
