package plan

import (
	"math"
	"slices"

	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
)

// What a stage will take is only an estimate, and an estimate must not cost an exact answer.
// So a stage that looks too long for the budget is still tried, unless it looks hopeless. The
// scheduler ends it if it really is too long. Only if the answer then turns out
// inexact for that reason are branches listed as over budget: those that the stage
// lost, or, if it was not tried in full, those whose part looked too long.
// An estimate may also be too low, so a branch that has overrun a round is over budget however short that looked.

const (
	// doubt is the factor by which an estimate may be too high.
	doubt = 10
	// A stage that has been cut down may take this fraction of the budget.
	cutDownFraction = 0.25
	// A branch's figure is out of line if it is more than outsized times the others'.
	outsized = 4
	// NeededMargin is how many times its estimate a query asks for, when it is over budget.
	NeededMargin = 1.5
)

// A shortfall is a stage that did not seem to fit the budget.
type shortfall struct {
	// needed is a budget in seconds that would be enough.
	needed float64
	// keySize is what that has taken a key for.
	keySize float64
	// blamed are the branches whose part did not fit. If outlier is set, it has just the one branch that caused that.
	blamed  []int
	outlier bool
	// asked has the branches that were present when a round was first asked for that did not seem to fit.
	asked []int
	// cutDown means that stage 2 was cut down. Stage 3 then looks dearer than it would be with a longer wait, so it does not raise needed.
	cutDown bool
	// skimped means that stage 3 asked for less than is sure to be enough.
	skimped bool
	// trial is stage 3, if that looked too long because of the outlier's survivors and was tried even so. before is the sum without it.
	trial  *Round
	before *proof.Sum
}

// reviewShortfall forgets a shortfall that the replies have refuted: nothing was left out because of it, and all who were asked have answered.
func (q *Query) reviewShortfall() {
	if s := q.shortfall; s != nil && !s.cutDown && !s.skimped && len(q.lostOf(s.asked)) == 0 {
		q.shortfall = nil
	}
}

// lostOf returns those of some branches that are absent by now.
func (q *Query) lostOf(branches []int) []int {
	return slices.DeleteFunc(slices.Clone(branches), func(b int) bool { return !q.members[b].Absent })
}

// fits reports whether a stage of so many seconds seems to fit what is left of the budget.
func (q *Query) fits(seconds float64) bool {
	return q.spent+seconds <= q.Budget && !math.IsInf(seconds, 1)
}

// mayFit reports whether a stage is worth trying: it fits, or it looks at most doubt times too long. If an outlier is
// to blame, the stage must also fit at all other branches, so that one liar cannot fill their links.
func (q *Query) mayFit(c cost) bool {
	if q.fits(q.slowest(c)) {
		return true
	}
	s := q.shortfall
	harmless := !s.outlier || !slices.ContainsFunc(q.present(), func(b int) bool { return b != s.blamed[0] && !q.fits(c(q.members[b].Link, b)) })
	return harmless && q.isWithinDoubt(c)
}

func (q *Query) isWithinDoubt(c cost) bool { return q.slowest(c) <= doubt*q.Budget }

// spend counts a round that has begun against the budget.
func (q *Query) spend(round *Round) {
	c := func(l Link, b int) float64 {
		if read := round.Reads[b]; read != nil {
			return l.Seconds(read.Down, read.Up)
		}
		return 0
	}
	seconds := q.slowest(c)
	if !q.fits(seconds) {
		q.fallShort(c, float64(3-q.count)*seconds)
		if q.shortfall.asked == nil {
			q.shortfall.asked = q.present()
		}
	}
	q.spent += seconds
}

// fallShort notes a stage that does not seem to fit. The stages after it are expected to take then seconds.
// The blame stays with a query's first shortfall, since any later one follows from that.
func (q *Query) fallShort(c cost, then float64) {
	most := q.slowest(c)
	needed := q.budgetFor(q.spent + most + then)
	if s := q.shortfall; s != nil {
		if !s.cutDown {
			s.needed = max(s.needed, needed)
		}
		return
	}
	q.shortfall = &shortfall{needed: needed, keySize: q.keySize()}
	for _, b := range q.present() {
		if c(q.members[b].Link, b) >= min(most, q.Budget-q.spent) {
			q.shortfall.blamed = append(q.shortfall.blamed, b)
		}
	}
}

// budgetFor returns the budget to ask for, for a proof that is expected to take so many seconds.
func (q *Query) budgetFor(seconds float64) float64 {
	return min(max(NeededMargin*seconds, q.Budget)+5, math.MaxFloat32)
}

// blameOutlier puts all the blame on the present branch with the largest part, if that is outsized and takes
// over three quarters of what the others leave of a limit.
// Otherwise a branch that lies could have every slow link listed as over budget.
func (q *Query) blameOutlier(limit float64, part func(b int) float64) (found bool) {
	present := q.present()
	var sum, most float64
	var outlier int
	for _, b := range present {
		p := part(b)
		sum += p
		if p > most {
			most, outlier = p, b
		}
	}
	others := sum - most
	found = others < limit && most > 0.75*(limit-others) && most*float64(len(present)-1) > outsized*others
	if found {
		q.shortfall.blamed, q.shortfall.outlier = []int{outlier}, true
	}
	return found
}

// affordableCeilings returns how many ceilings a link may carry in a stage that has been cut down.
func (q *Query) affordableCeilings(l Link) float64 {
	return min(q.ceilingsIn(cutDownFraction*q.Budget*l.Up), fleetCeilings/float64(len(q.members)))
}

// ceilingsWithin returns how many ceilings a link may carry in so many seconds, or least if that is more.
func (q *Query) ceilingsWithin(seconds float64, l Link, least float64) float64 {
	return max(least, min(q.ceilingsIn(seconds*l.Up), fleetCeilings/float64(len(q.members))))
}

// overBudget returns the Result's OverBudget and Needed, for a verdict that is not exact.
// After an overrun the rounds' estimates are worth little, so it allows for a list of everything, up to doubt budgets long.
func (q *Query) overBudget() (branches []int, needed float64) {
	branches, needed = q.overBudgetByEstimate()
	if len(branches) == 0 {
		branches = q.overran
	}
	listing := q.listingCost(q.keySize() + report.KeyOverhead)
	for _, b := range q.overran {
		needed = max(needed, q.budgetFor(max(q.spent, q.Budget)+min(listing(q.members[b].Link, b), doubt*q.Budget)))
	}
	return branches, needed
}

// overBudgetByEstimate is overBudget for the stages that did not seem to fit.
func (q *Query) overBudgetByEstimate() (branches []int, needed float64) {
	if q.shortfall == nil && len(q.absent) > 0 {
		return nil, 0
	}
	// With nobody absent there is a shortfall, unless a branch has lied.
	if q.shortfall == nil {
		q.fallShort(q.listingCost(q.keySize()+report.KeyOverhead), 0)
	}
	s := q.shortfall
	// The rows may be the first keys that the query has seen.
	if rows := q.result.Rows(); len(rows) > 0 {
		size := 0
		for _, row := range rows {
			size += squeezedSize(row.Key)
		}
		s.needed *= max(1, float64(size)/float64(len(rows))/s.keySize)
	}
	if lost := q.lostOf(s.asked); len(lost) > 0 && len(q.spared()) == 0 {
		return lost, s.needed
	}
	if len(q.absent) > 0 && len(q.spared()) == 0 && q.isClosed() {
		return nil, 0
	}
	return s.blamed, s.needed
}

// isClosed reports whether the present branches have said all that the proof needs of them.
func (q *Query) isClosed() bool {
	if q.listedAll || len(q.lacking) > 0 || q.slack(q.tau) == 0 {
		return q.listedAll
	}
	survivors, all := q.peaksAbove(q.slack(q.tau))
	return all && len(survivors) == 0
}

// spared returns the branches that an outlier's survivors were too much for. The answer does without that list, and
// lists the outlier in their place. They count by their reports, which are on their pinned snapshots.
func (q *Query) spared() []int {
	s := q.shortfall
	if s == nil || s.trial == nil {
		return nil
	}
	return slices.DeleteFunc(q.lostOf(s.trial.overran), func(b int) bool { return b == s.blamed[0] })
}
