package plan

import (
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
)

// Where thousands of items are nearly tied at the cut, all must be named, and the
// catalogue's estimates are too rough to say which they are. But a view of more keys or
// more branches has usually named them already. Its reports give their totals, and the
// branches still hold those reports as bases, so that the names need not be sent again.

// A Lender is another view, whose keys and branches include the question's. For a question on a window it may have another, or none.
type Lender struct {
	Guess *Guess
	// Reports has one for each of the job's branches, or nil.
	Reports []*report.Report
}

// KeysUnder returns how many of g's names are known to start with prefix. g may be nil.
func (g *Guess) KeysUnder(prefix string) (n int) {
	if g == nil {
		return 0
	}
	for _, key := range g.keys {
		if strings.HasPrefix(key, prefix) {
			n++
		}
	}
	return n
}

// borrowed returns the lender's report of branch b, if the branch can take it as a base.
func (q *Query) borrowed(b int) *report.Report {
	if q.Lender.Reports == nil || !q.Lender.Reports[b].IsBaseFor(q.members[b].Epoch) {
		return nil
	}
	return q.Lender.Reports[b]
}

// spreadSample is about how many of a lender's reports show how widely its names are held.
const spreadSample = 64

// lentCandidates returns the lender's names that the question selects, with the totals that its reports give.
func (q *Query) lentCandidates() (candidates []candidate) {
	names, reports := commonNames(q.Lender.Reports)
	if 4*len(reports) < 3*len(q.members) {
		return nil
	}
	if !slices.ContainsFunc(names.IDs(), func(id item.ID) bool { return q.key(id) != "" }) {
		return nil
	}
	totals, holders, sampled := make([]uint64, names.Len()), make([]uint64, names.Len()), 0.0
	for at, r := range reports {
		r.Values.AddTo(totals)
		if at%(1+len(reports)/spreadSample) == 0 {
			sampled++
			for i := range holders {
				holders[i] += min(r.Values.At(i), 1)
			}
		}
	}
	for i, id := range names.IDs() {
		if totals[i] > 0 && q.key(id) != "" {
			total := float64(totals[i]) * float64(len(q.members)) / float64(len(reports))
			candidates = append(candidates, candidate{id: id, lower: totals[i], low: total, high: total, spread: float64(holders[i]) / sampled, lent: true})
		}
	}
	return candidates
}

// calibrationItems is how many of the smallest known totals show by how much estimates are out.
const calibrationItems = 24

// calibrate raises some estimates, which have the best first, by as much as the last of those with known totals fall short.
// Near the catalogue's reach all are too low, and counters have grown since. That does no harm until τ comes from the totals.
func calibrate(estimates, known []candidate) {
	var places numbering
	for _, c := range known {
		places.number(c.id)
	}
	// Items that many hold are estimated from a few lists, and the others mostly seen whole.
	for _, wide := range []bool{false, true} {
		var ratios []float64
		for _, c := range slices.Backward(estimates) {
			if i, found := places.find(c.id); found && c.spread >= wideSpread == wide && len(ratios) < calibrationItems {
				ratios = append(ratios, known[i].high/max(c.high, 1))
			}
		}
		ratio := min(kth(ratios, len(ratios)/2+1), mostGrowth)
		for i := range estimates {
			if c := &estimates[i]; c.spread >= wideSpread == wide {
				c.low, c.high = ratio*c.low, ratio*c.high
			}
		}
	}
}

// commonNames returns the names that most of the reports have, and those reports.
func commonNames(all []*report.Report) (names *proof.Names, reports []*report.Report) {
	names, counts := proof.NoNames, map[*proof.Names]int{}
	for _, r := range all {
		if r != nil {
			counts[r.Names]++
			if counts[r.Names] > counts[names] {
				names = r.Names
			}
		}
	}
	return names, slices.DeleteFunc(slices.Clone(all), func(r *report.Report) bool { return r == nil || r.Names != names })
}
