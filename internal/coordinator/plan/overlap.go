package plan

import (
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

// In a large fleet nearly every round ends with a few replies that wait for a lost packet, which
// takes as long as all the others did. A query of two rounds would wait for that twice. So its second
// round may be planned and sent while the last few branches still owe their first replies. Each of
// those gets its second read once its first reply has come, and so is asked as often as any other.
//
// The second round is planned as if they were absent, but leaves room below τ for their thresholds.
// An item that only they hold is not named by it, and may then take the third round.

const (
	// Each late branch has room for lateThresholds times an even share of what the thresholds may sum
	// to, but all of them together for at most one part in latePart.
	lateThresholds, latePart = 8, 8
)

// Wait is what Next returns after Overlap if the first round is to go on: it may be the only one,
// or the next cannot be planned without the late branches.
var Wait = &Round{}

// An overlap is what a query keeps for the second reads of its late branches.
type overlap struct {
	// late has the members whose first replies the second round was planned without.
	late []int
	// Each may have a threshold of ownRoom, and may take half of what is left of spareRoom too.
	ownRoom, spareRoom uint64
	// chosen is stage 2 as the others were asked for it, without their curves. It is nil if that was skipped.
	chosen *split
	capped bool
	// underList and listAsk are those of the round's list, if that is not of everything.
	underList *proof.Opening
	listAsk   *report.ListAsk
}

// Overlap has the next call of Next plan the second round without the first replies of some branches.
// Unless that returns Wait, the caller must still Accept or Lose each of those, and then call CatchUp.
func (q *Query) Overlap(late []int) {
	q.overlap = overlap{late: late}
	for _, b := range late {
		q.members[b].late = true
	}
}

// nextWithoutTheLate is Next after Overlap.
func (q *Query) nextWithoutTheLate() *Round {
	for _, b := range q.late {
		q.members[b].Absent = true
	}
	round := q.begin(q.askWithoutTheLate())
	if round != nil {
		q.overran = append(q.overran, q.round.overran...)
		q.account(round)
	}
	for _, b := range q.late {
		q.members[b].Absent, q.members[b].late = false, round != nil
	}
	q.late = nil
	if round == nil {
		return Wait
	}
	return round
}

func (q *Query) askWithoutTheLate() *Round {
	q.assess(q.bestReports())
	switch {
	case len(q.present()) == 0 || q.knowsEveryItem() || q.hasSettledRises():
		return nil
	case q.Guess == nil:
		return q.askForReports()
	case q.Guess.lift > 0 || q.slack(q.tau) == 0 || q.needsReports():
		return nil
	case q.survivors == 0 && len(q.keylessNames(q.tau)) == 0:
		return nil
	}
	slack := q.slack(q.tau)
	reserved := q.reserveForTheLate(slack)
	q.spareRoom = (slack - reserved) / 2
	// Their ceilings will raise some peaks, so those that nearly survive are opened too.
	q.thresholdSum += reserved / 2
	return q.closeWithARoundToSpare()
}

// reserveForTheLate returns how much of some limit on the sum of the thresholds is kept for the late branches.
func (q *Query) reserveForTheLate(limit uint64) uint64 {
	n := uint64(len(q.late))
	if n == 0 {
		return 0
	}
	q.ownRoom = min(limit/uint64(len(q.members))*lateThresholds, limit/latePart/n)
	return n * q.ownRoom
}

// keepChoice notes stage 2 for the late branches. All thresholds together must stay below proven.
func (q *Query) keepChoice(c choice, capped bool, proven uint64) {
	if len(q.late) == 0 {
		return
	}
	q.chosen, q.capped = &split{seconds: c.seconds, ceilings: c.ceilings, lifting: c.lifting}, capped
	q.spareRoom = proven - min(proven, 1+c.thresholdSum+uint64(len(q.late))*q.ownRoom)
}

// listers returns the branches that take part in a list that is being planned.
func (q *Query) listers() []int { return slices.Concat(q.present(), q.late) }

// CatchUp returns the second read of a late branch whose first reply has been accepted. It is nil if there is nothing to ask.
func (q *Query) CatchUp(b int) *Read {
	m := &q.members[b]
	m.late = false
	var read *Read
	switch first := m.fresh(); {
	case q.listedAll:
		read = newRead(&wire.Ask{List: &wire.List{}}, 0, report.EntryBytes*m.leaders().Items())
		m.promiseNames(proof.Everything, q.bits(), map[*proof.Names][]int{})
		q.complete(read, b, q.round.Paged)
		return read
	case q.chosen != nil || first == nil || !q.givesEveryName(first) || !q.takeRoom(first.Threshold):
		read = q.lateReport(b)
	}
	if q.listAsk != nil {
		if read == nil {
			read = newRead(&wire.Ask{}, 0, 0)
		}
		read.AskForList(q.listAsk)
		read.Down, read.Up = read.Down+float64(q.listAsk.Bytes()), read.Up+float64(report.EntryBytes*q.opened)
		m.promiseNames(q.underList, q.bits(), map[*proof.Names][]int{})
	}
	if read != nil {
		// A report cannot go with pages.
		q.complete(read, b, q.round.Paged && read.Ask.Report == nil)
	}
	return read
}

// takeRoom reports whether a late branch may have some threshold, and if so counts that.
func (q *Query) takeRoom(threshold uint64) bool {
	if threshold > q.ownRoom+q.spareRoom/2 {
		return false
	}
	q.spareRoom -= threshold - min(threshold, q.ownRoom)
	return true
}

// lateReport asks a late branch for a report on the names. It gets about as many ceilings as the
// others, if there is room for such a threshold.
func (q *Query) lateReport(b int) *Read {
	m, room := &q.members[b], q.ownRoom+q.spareRoom/2
	ceilings := float64(q.Guess.forBranch(m.Number).ceilings)
	var lifting lifting
	if s := q.chosen; s != nil {
		ceilings = min(q.ceilingsIn(s.seconds*q.spareRates()[b]), mostUneven*s.ceilings/float64(len(q.members)))
		lifting = s.lifting
	}
	curves, level := make([]*curve, len(q.members)), levelWithin(q.ownRoom)
	defer release(curves)
	if l := m.leaders(); l != nil {
		curves[b] = newCurve(l.Histogram, 1, nil)
		level = min(curves[b].leaving(ceilings), levelWithin(room))
	} else {
		curves[b] = newCurve(nil, 1, m.fresh())
	}
	q.takeRoom(level.Ceiling())
	s := newSplit(curves, func(int) item.Level { return level })
	s.caps, s.lifting = make([]item.Level, len(curves)), lifting
	if q.chosen != nil {
		q.Guess.setThreshold(m.Number, threshold{ceilings: uint32(s.count(b)), level: level, set: true})
	}
	return q.askToReport(choice{split: s}, q.capped).Reads[b]
}

// levelWithin returns the highest level whose ceiling is at most some value.
func levelWithin(value uint64) item.Level {
	level := item.LevelOf(min(value, item.MaxValue))
	if level.Ceiling() > value {
		level--
	}
	return level
}
