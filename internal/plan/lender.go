package plan

import (
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
)

// Where thousands of items are nearly tied at the cut, all must be named, and the
// catalogue's estimates are too rough to say which they are. But a view of more keys or
// more branches has usually named them already. Its reports give their totals, and the
// branches still hold those reports as bases, so that the names need not be sent again.

// incrementBytes estimates what it takes to bring one value of a base up to date.
const incrementBytes = 1.5

// A Lender is another view, whose keys and branches include the question's.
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

// withLentTotals returns the best of the candidates and the lender's names under
// the prefix. Those have the totals that its reports give, in place of estimates.
func (q *Query) withLentTotals(candidates []candidate) []candidate {
	names, reports := commonNames(q.Lender.Reports)
	if 4*len(reports) < 3*len(q.members) {
		return candidates
	}
	var places []int
	for i, id := range names.IDs() {
		if q.key(id) != "" {
			places = append(places, i)
		}
	}
	totals, holders := make([]uint64, len(places)), make([]int, len(places))
	for _, r := range reports {
		for n, i := range places {
			totals[n] += r.Values[i]
			if r.Values[i] > 0 {
				holders[n]++
			}
		}
	}
	lent := make(map[item.ID]bool, len(places))
	for _, i := range places {
		lent[names.IDs()[i]] = true
	}
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return lent[c.id] })
	for n, i := range places {
		total, spread := float64(totals[n])*float64(len(q.members))/float64(len(reports)), float64(holders[n])/float64(len(reports))
		candidates = append(candidates, candidate{id: names.IDs()[i], lower: totals[n], low: total, high: total, spread: spread, lent: true})
	}
	return bestCandidates(candidates, 2*maxNames(q.depth))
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
