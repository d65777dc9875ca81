package plan

import (
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
)

// With a census, a part of τ can go to a lift in place of thresholds. That part is divided by the
// holders of a lot, not by all branches. But the thresholds fall, and a branch must look at every item above its own, so a lift is used only where it saves much.
const (
	// A split is hard if its ceilings take hardSeconds without a lift, which is about 8 KB of the slowest links. From liftSeconds on, a lift is tried.
	hardSeconds, liftSeconds = 1.5, 0.25
	// FreshShare of a branch's items are taken to be newer than its permit.
	FreshShare = 0.01
	// A report with a lift may have liftDoubt times the ceilings that were expected. They rise and fall with each page of the census.
	liftDoubt = 4
	// A branch goes through about scanRate items a second.
	scanRate = 1e6
)

// A lifting is what a split or a guess makes of the census.
type lifting struct {
	// Every branch with a permit gets the lift. An item can have at most reserved of all those together.
	lift, reserved uint64
	// uncovered was the share of the fleet's items that had no permit.
	uncovered float64
	// dear means that a lift was worth trying, and hard that a census is worth keeping.
	dear, hard bool
}

// A CensusUse says whether a view is worth a census, and whether its reports have a lift.
type CensusUse struct{ Hard, Lifted bool }

// uncovered returns the share of the member's items that a lift does not help.
func (m *member) uncovered() float64 {
	if m.permit() == nil {
		return 1
	}
	return min(1, 1-m.Standing.Covered+FreshShare)
}

// permits returns the mean of that over the present branches, and how many of them may hold one lot. That is 0 if none has a permit.
func (q *Query) permits() (uncovered float64, holders uint64) {
	var present float64
	for b := range q.members {
		if m := &q.members[b]; !m.Absent {
			uncovered, present = uncovered+m.uncovered(), present+1
			if p := m.permit(); p != nil {
				holders = uint64(p.Terms().Holders)
			}
		}
	}
	return uncovered / max(present, 1), holders
}

// split returns thresholds for a proof of about tau, and a lift if that saves a third of their time. Together they sum to less than limit.
func (q *Query) split(curves []*curve, tau float64, limit uint64) split {
	best := q.splitBeside(0, curves, tau, limit)
	uncovered, holders := q.permits()
	l := lifting{uncovered: uncovered, dear: best.seconds > liftSeconds}
	// A large k is dear on any traffic, and a group's id is not among those of the keys.
	l.hard = best.seconds > hardSeconds && q.depth <= firstTierK && q.Selection.Depth == 0 && len(q.members) >= leastBranches
	if l.dear && holders > 0 {
		toBeat, room := (best.seconds+best.scanSeconds(curves))*2/3, min(tau*highAlpha, float64(limit))
		for _, part := range []float64{0.75, 0.55, 0.3} {
			lift := min(uint64(part*room)/holders, item.MaxValue)
			s := q.splitBeside(lift*holders, q.lifted(curves, lift), tau, limit)
			if seconds := s.seconds + s.scanSeconds(curves); !s.impossible && (seconds < toBeat || best.impossible) {
				best, toBeat, l.lift, l.reserved = s, seconds, lift, lift*holders
			}
		}
	}
	best.lifting = l
	return best
}

// scanSeconds estimates how long the busiest branch takes to go through its items above the threshold. The curves are without a lift.
func (s split) scanSeconds(curves []*curve) (most float64) {
	s.curves = curves
	for b := range curves {
		most = max(most, s.count(b)/scanRate)
	}
	return most
}

// lifted returns what some curves become with a lift.
func (q *Query) lifted(curves []*curve, lift uint64) []*curve {
	var quiet [item.Levels]item.Level
	for level := range quiet {
		quiet[level] = max(item.Level(level), item.LevelOf(min(item.Level(level).Ceiling()+lift+1, item.MaxValue))-1)
	}
	lifted := make([]*curve, len(curves))
	for b, c := range curves {
		if c == nil {
			continue
		}
		share := float32(q.members[b].uncovered())
		lifted[b] = new(curve)
		for level, count := range c.count {
			lifted[b].count[level] = share*count + (1-share)*c.count[quiet[level]]
			if lifted[b].count[level] > report.MaxCeilings/2 {
				lifted[b].lowest = min(c.lowest, item.Level(level+1))
			}
		}
	}
	return lifted
}

// isOutdated reports whether the census has changed so much that a guess should be split anew.
func (q *Query) isOutdated(l lifting) bool {
	if !l.dear {
		return false
	}
	uncovered, _ := q.permits()
	return uncovered > 2*l.uncovered || l.uncovered > 2*uncovered
}

// addLift lets a report's read use a lift, if there is one and the member's permit covers any of its items.
func (m *member) addLift(read *Read, lift uint64) {
	if lift > 0 && m.uncovered() < 1 {
		read.AskToLift(m.permit(), lift)
	}
}

// startsLift reports whether a member's report with some lift would follow a base, which may be nil, that has none.
// Nearly all the base's ceilings would then lapse, and it is cheaper to send the rest again.
func (m *member) startsLift(base *report.Report, lift uint64) bool {
	return base != nil && lift > 0 && m.uncovered() < 1 && base.Told().Threshold == base.Threshold
}
