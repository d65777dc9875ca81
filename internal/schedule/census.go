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
	// Links that meet new keys faster than they can declare them never catch up.
	mostAwaited = 15 * time.Minute
)

type census struct {
	// table is nil if there is none. It belongs to the enrolment under way.
	table *plan.Census
	bytes int
	// enrolling means that there is one. The last began at enrolled, and the next may at due.
	enrolling     bool
	enrolled, due time.Time
	// Until awaited, upkeep leaves hard views alone, since their reports will soon cost far less. It is zero once the branches have caught up.
	awaited time.Time
}

// hardKeys returns a selection that includes all the hard views' keys, if there is such a view.
func (s *Scheduler) hardKeys(now time.Time) (all item.Selection, any bool) {
	for _, v := range s.all {
		if !v.hard || !v.regular() {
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
		if c.table != nil && now.Sub(c.enrolled) > censusLife {
			s.dropCensus()
		}
		return
	}
	members := slices.DeleteFunc(slices.Clone(s.roster), func(b *branch) bool { return b.Absence != nil || b.isLagging() })
	if 2*len(members) <= len(s.roster) {
		c.due = now.Add(leastEnrol)
		return
	}
	if c.table == nil {
		c.table, c.awaited = new(plan.Census), now.Add(mostAwaited)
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
		c.enrolling, c.bytes = false, c.table.Bytes()
		if !c.awaited.IsZero() && (behind <= len(members)/stragglers || now.After(c.awaited)) && !c.table.Useless() {
			c.awaited = time.Time{}
			s.forgetPrices()
		}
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

// forgetPrices is for a census that is ready. What questions have cost without it would have too many refused.
func (s *Scheduler) forgetPrices() {
	clear(s.prices)
	for i := range s.counters {
		s.counters[i].warmingBytes = 0
	}
}

// yieldsToCensus notes from a job's planned round whether its view is hard, and reports whether the job is upkeep that had better come later.
func (s *Scheduler) yieldsToCensus(now time.Time, j *job) bool {
	if j.view == nil || j.planned.Hard == nil {
		return false
	}
	j.view.hard = *j.planned.Hard
	if !j.view.hard || !j.warms {
		return false
	}
	s.enrol(now)
	return s.awaitsCensus(now, j.view)
}

func (s *Scheduler) awaitsCensus(now time.Time, v *view) bool {
	return v.hard && now.Before(s.census.awaited)
}
