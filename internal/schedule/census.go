package schedule

import (
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/plan"
)

// While some view in regular use is hard, upkeep keeps a census (proof/census.go) of the keys that such views select.
// Every question may use it, and none waits for it. It is not saved.
const (
	// The census takes at most one part in censusPart of the memory.
	censusPart = 8
	// Branches that have caught up declare their new keys as often as it takes to keep those few, within these bounds.
	leastEnrol, mostEnrol = 5 * time.Second, time.Minute
	// A census that no view has wanted for censusLife is dropped. After one that was of no use, none is made for censusRest.
	censusLife, censusRest = viewLife, time.Hour
)

type census struct {
	// table is nil if there is none. It belongs to the enrolment under way.
	table *plan.Census
	bytes int
	// enrolling means that there is one. The last began at enrolled, and the next may at due.
	enrolling     bool
	enrolled, due time.Time
	// starting means that most branches have yet to catch up with it.
	starting bool
}

// hardKeys returns a selection that includes all the hard views' keys, if there is such a view.
func (s *Scheduler) hardKeys(now time.Time) (all item.Selection, any bool) {
	for _, v := range s.all {
		// A group's id is not among those of the keys.
		if !v.hard || !v.regular() || v.selection.Depth != 0 {
			continue
		}
		at := v.key.at(now)
		if !any {
			all, any = item.Selection{Counter: at.Counter, Prefix: at.Prefix, Since: at.Since}, true
		}
		all.Counter, all.Since = min(all.Counter, at.Counter), min(all.Since, at.Since)
		if strings.HasPrefix(all.Prefix, at.Prefix) {
			all.Prefix = at.Prefix
		} else if !strings.HasPrefix(at.Prefix, all.Prefix) {
			all.Prefix = ""
		}
	}
	return all, any
}

// enrol starts the census's next job, if that is wanted and due.
func (s *Scheduler) enrol(now time.Time) {
	c := &s.census
	if c.enrolling || now.Before(c.due) {
		return
	}
	selection, wanted := s.hardKeys(now)
	if !wanted {
		c.starting = false
		if c.table != nil && now.Sub(c.enrolled) > censusLife {
			s.dropCensus()
		}
		return
	}
	if c.table == nil {
		c.table, c.starting = new(plan.Census), true
	}
	members := slices.DeleteFunc(slices.Clone(s.roster), func(b *branch) bool { return b.Absence != nil || b.isLagging() })
	if 2*len(members) <= len(s.roster) {
		return
	}
	j, since := s.startUpkeepJob(now, selection, 0, members, surveyBudget), min(now.Sub(c.enrolled), mostEnrol)
	j.enrols, c.enrolling, c.enrolled = true, true, now
	j.make = func() plan.Job {
		branches := s.planBranches(j)
		s.addStandings(branches)
		return plan.NewEnrolment(s.planFleet(), branches, c.table, s.memory()/censusPart, s.salts.Uint64())
	}
	j.finish = func(now time.Time) {
		var fresh []float64
		behind := 0
		for i, b := range members {
			b.standing = j.plan.(*plan.Enrolment).Standing(i)
			fresh = append(fresh, b.standing.Fresh)
			if b.standing.Behind {
				behind++
			}
		}
		slices.Sort(fresh)
		c.enrolling, c.bytes, c.starting = false, c.table.Bytes(), c.starting && 2*behind > len(members)
		if pause := min(since.Seconds()*plan.FreshShare/max(fresh[len(fresh)/2], 1e-9), mostEnrol.Seconds()); behind == 0 {
			c.due = j.start.Add(max(leastEnrol, seconds(pause)))
		} else if behind <= len(members)/stragglers {
			c.due = j.start.Add(leastEnrol)
		}
		if c.table.Useless() {
			c.due = now.Add(censusRest)
		}
		if c.table.Useless() || c.table.Worn() {
			s.dropCensus()
		}
	}
}

func (s *Scheduler) dropCensus() {
	s.census = census{due: s.census.due}
	for _, b := range s.branches {
		b.standing = plan.Standing{}
	}
}

func (s *Scheduler) addStandings(branches []plan.Branch) {
	for i := range branches {
		branches[i].Standing = s.branches[branches[i].Number].standing
	}
}

// noteHardness takes from a job's planned round whether its view is hard.
func (j *job) noteHardness() {
	if j.view != nil && j.planned.Hard != nil {
		j.view.hard = *j.planned.Hard
	}
}

// awaitsCensus reports whether upkeep should leave a view alone, since its reports will soon cost far less.
func (s *Scheduler) awaitsCensus(v *view) bool { return v.hard && s.census.starting }
