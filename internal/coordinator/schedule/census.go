package schedule

import (
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
)

// While some view in regular use is hard, upkeep keeps a census (proof/census.go) of the keys that such views select.
// Every question may use it, and none waits for it. It is not saved.
const (
	// The census takes at most one part in censusPart of the memory.
	censusPart = 8
	// Branches that have caught up declare their new keys as often as it takes to keep those few, within these bounds.
	leastEnrol, mostEnrol = 5 * time.Second, time.Minute
	// Links that meet new keys faster than they can declare them never catch up, so a census is awaited for at most mostAwaited.
	mostAwaited = 15 * time.Minute
	// A new census is no background work until it has caught up, or has had the hurried time.
	hurried = 90 * time.Second
	// A view that a census could not help does not call for another until after censusRest.
	censusRest = 12 * time.Hour
)

type census struct {
	// table is nil if there is none. It belongs to the enrolment under way.
	table *plan.Census
	bytes int
	// keys is the selection that the branches last declared.
	keys item.Selection
	// enrolling means that there is one. The last began at enrolled, and the next may at due.
	enrolling     bool
	enrolled, due time.Time
	// Until awaited, upkeep leaves hard views alone, since their reports will soon cost far less. It is zero once the branches have caught up.
	awaited time.Time
	// used is when it was made, or when a round last had a lift.
	used time.Time
}

// reaches reports whether a selection's items are likely to be among the keys that are declared. A plan
// that wrongly counted on that would set its thresholds far too low. Nearly every key has some of the first counter.
func (c *census) reaches(s item.Selection) bool {
	counted := c.keys.Counter == 0 || c.keys.Counter == s.Counter
	return c.table != nil && isOfObjects(s) && counted && s.Depth == 0 && s.Since >= c.keys.Since && strings.HasPrefix(s.Prefix, c.keys.Prefix)
}

// hardness is a view's part of that.
type hardness struct {
	// hard means that its reports are dear without a census. None is kept for its sake before rested.
	hard   bool
	rested time.Time
}

func (v *view) wantsCensus(now time.Time) bool { return v.hard && v.regular() && !now.Before(v.rested) }

// hardKeys returns a selection that includes the keys of all the views that want a census, if there are any.
func (s *Scheduler) hardKeys(now time.Time) (all item.Selection, wanted bool) {
	for _, v := range s.all {
		if !v.wantsCensus(now) {
			continue
		}
		at := v.key.at(now)
		if !wanted {
			all, wanted = item.Selection{Counter: at.Counter, Prefix: at.Prefix, Since: at.Since}, true
		}
		all.Since = min(all.Since, at.Since)
		if at.Counter != all.Counter {
			all.Counter = 0
		}
		for !strings.HasPrefix(at.Prefix, all.Prefix) {
			all.Prefix = strings.ToValidUTF8(all.Prefix[:len(all.Prefix)-1], "")
		}
	}
	return all, wanted
}

// enrol starts the census's next job, if that is wanted and due.
func (s *Scheduler) enrol(now time.Time) {
	c := &s.census
	if c.enrolling || now.Before(c.due) {
		return
	}
	selection, wanted := s.hardKeys(now)
	if c.table != nil && now.Sub(c.used) > viewLife {
		s.giveUpCensus(now, selection)
		return
	} else if !wanted {
		return
	}
	members := slices.DeleteFunc(slices.Clone(s.roster), func(b *branch) bool { return b.Absence != nil || b.isLagging() })
	if 2*len(members) <= len(s.roster) {
		return
	}
	if c.table == nil {
		c.table, c.awaited, c.used = new(plan.Census), now.Add(mostAwaited), now
	}
	j, pause := s.startUpkeepJob(now, selection, 0, members, surveyBudget), min(now.Sub(c.enrolled), mostEnrol)
	j.enrols, c.enrolling, c.enrolled = true, true, now
	// Questions without it fill the links, and would leave no room for what can relieve them.
	if now.Before(c.awaited.Add(hurried - mostAwaited)) {
		j.priority = Ordinary
	}
	j.make = func() plan.Job {
		branches := s.planBranches(j)
		s.addStandings(branches)
		return plan.NewEnrolment(s.planFleet(), branches, c.table, s.memory()/censusPart, s.salts.Uint64())
	}
	j.finish = func(now time.Time) { s.endEnrolment(now, j, pause) }
}

// endEnrolment takes the job's results. Pause is the time from the start of the one before to its own.
func (s *Scheduler) endEnrolment(now time.Time, j *job, pause time.Duration) {
	c, behind := &s.census, 0
	var fresh []float64
	for i, b := range j.members {
		b.standing = j.plan.(*plan.Enrolment).Standing(i)
		fresh = append(fresh, b.standing.Fresh)
		if b.standing.Behind {
			behind++
		}
	}
	slices.Sort(fresh)
	c.enrolling, c.bytes, c.keys = false, c.table.Bytes(), j.selection
	caughtUp := behind <= len(j.members)/stragglers
	switch {
	case c.table.WouldFitWith(len(s.roster) - len(j.members) + j.missing):
		s.dropCensus()
		c.due = now.Add(mostEnrol)
	case c.table.Useless():
		s.giveUpCensus(j.start, j.selection)
	case c.table.Worn():
		s.dropCensus()
	case behind == 0:
		next := pause.Seconds() * plan.FreshShare / max(fresh[len(fresh)/2], 1e-9)
		c.due = j.start.Add(max(leastEnrol, seconds(min(next, mostEnrol.Seconds()))))
	case caughtUp:
		c.due = j.start.Add(leastEnrol)
	}
	if !c.awaited.IsZero() && (caughtUp || now.After(c.awaited)) {
		c.awaited = time.Time{}
		s.forgetPrices()
	}
}

// giveUpCensus drops one that is of no use, and rests the views that reach as far back as its selection.
// A shorter window has fewer keys, and may have none on disk, so it gets a try of its own.
func (s *Scheduler) giveUpCensus(now time.Time, selection item.Selection) {
	for _, v := range s.all {
		if v.wantsCensus(now) && v.key.at(now).Since <= selection.Since {
			v.rested = now.Add(censusRest)
		}
	}
	s.dropCensus()
}

func (s *Scheduler) dropCensus() {
	s.census = census{}
	for _, b := range s.branches {
		b.standing = plan.Standing{}
	}
}

func (s *Scheduler) addStandings(branches []plan.Branch) {
	for i := range branches {
		branches[i].Standing = s.branches[branches[i].Number].standing
	}
}

// covered returns the mean share of a branch's keys that the census has permitted.
func (s *Scheduler) covered() (share float64) {
	for i := 0; s.census.table != nil && i < len(s.roster); i++ {
		share += s.roster[i].standing.Covered / float64(len(s.roster))
	}
	return share
}

// forgetPrices is for a census that is ready. What questions have cost without it would have too many refused.
func (s *Scheduler) forgetPrices() {
	clear(s.prices)
	for i := range s.counters {
		s.counters[i].warmingBytes = 0
	}
}

// yieldsToCensus notes what a job's planned round makes of the census, and reports whether the job is upkeep that had better come later.
func (s *Scheduler) yieldsToCensus(now time.Time, j *job) bool {
	use := j.planned.Census
	if j.view == nil || use == nil || !isOfObjects(j.selection) {
		return false
	}
	j.view.hard = use.Hard
	if use.Lifted {
		s.census.used = now
	}
	if !use.Hard || !j.warms {
		return false
	}
	s.enrol(now)
	return s.awaitsCensus(now, j.view)
}

func (s *Scheduler) awaitsCensus(now time.Time, v *view) bool {
	return v.wantsCensus(now) && now.Before(s.census.awaited)
}
