package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
)

// A survey fetches a counter's catalogue, which has a listing for each branch: its largest items, and an outline of the rest.
// Only the branches whose listings are out of date are asked.
//
// A counter that is not in use is surveyed too, since nothing else would bound a branch by it once that is away. It has
// no watches to tell how its totals change, so its listings are renewed after those of the first counter, and have short outlines.
const (
	// A branch is surveyed again when its total has changed by surveyGrowth, or after surveyLife.
	surveyGrowth, surveyLife = 1.3, time.Hour
	surveyBudget             = time.Minute
	// A link goes no faster than untestedRate bytes a second until it has been tested, whatever the roster says.
	untestedRate = 16e3
	// After a survey the counter's next waits surveyPause.
	surveyPause = 2 * time.Second
	// A full outline takes a seventh of the allowance of a link of under slowOutlineRate bytes a second. So the
	// next counter's waits outlinePause, and a rush never finds two of them in the link's window.
	slowOutlineRate, outlinePause = 32e3, 20 * time.Second
	// A branch is asked for a full outline at most every outlineEvery, which takes 0.3% of the slowest link.
	outlineEvery = 20 * time.Minute
	// mostTestWait is how long surveys wait for links to be tested. Only a branch can say that its own has been.
	mostTestWait = 2 * time.Minute
	// A first survey may start once leastTested links have been.
	leastTested = 100
	formerPart  = 32
)

// change returns by what factor a branch's total has risen or fallen since it was surveyed, or 0 if that is not known.
func (c *counter) change(number int) float64 {
	_, total, listed := c.catalogue.Surveyed(number)
	if !c.inUse || !listed || number >= len(c.totals) || c.totals[number] == 0 {
		return 0
	}
	return max(c.totals[number]/total, total/c.totals[number])
}

// worthOutlining reports whether a branch's link can spare a full outline, and whether
// that would last: its listing has lasted long, or its total has hardly changed since.
func (c *counter) worthOutlining(now time.Time, number int) bool {
	_, total, _ := c.catalogue.Surveyed(number)
	lasting := c.change(number) < math.Sqrt(surveyGrowth) || now.Sub(c.surveyed[number]) > outlineEvery
	return c.inUse && total > 0 && lasting && now.Sub(c.outlined[number]) > outlineEvery
}

// lacksOutline reports whether a branch's listing has no full outline, and one is worth fetching.
func (c *counter) lacksOutline(now time.Time, number int) bool {
	return !c.outlined[number].Equal(c.surveyed[number]) && c.worthOutlining(now, number)
}

// isStale reports whether a branch needs a new listing, if its total may change by some factor.
func (s *Scheduler) isStale(now time.Time, c *counter, number int, growth float64) bool {
	if first := s.counters[0].surveyed; !c.inUse && number < len(first) && first[number].After(c.surveyed[number]) {
		return true
	}
	_, _, listed := c.catalogue.Surveyed(number)
	return !listed || now.Sub(c.surveyed[number]) > surveyLife || c.change(number) > growth || c.lacksOutline(now, number)
}

// awaitsLinkTests reports whether surveys should wait because many links are still being tested. A
// listing is sized by its link's rate, and is kept for long, so a few seconds' patience buys a better catalogue.
func (s *Scheduler) awaitsLinkTests(now time.Time) bool {
	untested := 0
	for _, b := range s.roster {
		if b.Absence == nil && b.Untested {
			untested++
		}
	}
	if untested <= len(s.roster)/20 {
		s.untestedSince = time.Time{}
		return false
	}
	s.untestedSince = cmp.Or(s.untestedSince, now)
	return now.Sub(s.untestedSince) <= mostTestWait
}

// cannotAwaitTests reports whether a counter's first survey should start while links are still being tested. Until it has
// ended every question takes two rounds. In a large fleet an eighth of the links are enough for the deep lists, and the next survey soon follows.
func (s *Scheduler) cannotAwaitTests(c *counter) bool {
	if !c.inUse || c.catalogue != nil {
		return false
	}
	up, tested := 0, 0
	for _, b := range s.roster {
		if b.Absence == nil {
			up++
			if !b.Untested {
				tested++
			}
		}
	}
	return 20*up >= 19*len(s.roster) && tested >= max(len(s.roster)/8, leastTested)
}

// isSurveyDue reports whether over a tenth of a counter's listings are out of date, and more than one. A
// branch with no listing, or no full outline, would be poorly bounded if it went away. It waits only a minute for others to join it.
func (s *Scheduler) isSurveyDue(now time.Time, c *counter) bool {
	stale, poorlyBounded := 0, false
	for _, b := range s.roster {
		if b.Absence != nil || b.Untested || b.isLagging() || !s.isStale(now, c, b.number, surveyGrowth) {
			continue
		}
		stale++
		_, _, listed := c.catalogue.Surveyed(b.number)
		poorlyBounded = poorlyBounded || !listed || c.lacksOutline(now, b.number)
	}
	return stale > s.fewBranches() || poorlyBounded && now.Sub(c.nextSurvey) > time.Minute
}

// fewBranches is a tenth of the roster, but at least one unless that is all.
func (s *Scheduler) fewBranches() int { return max(len(s.roster)/10, min(1, len(s.roster)-1)) }

// lacksCatalogue reports whether over a tenth of the branches that are up have no listing, or one of under half their counts.
func (s *Scheduler) lacksCatalogue(c *counter) bool {
	unknown := 0
	for _, b := range s.roster {
		if _, _, listed := c.catalogue.Surveyed(b.number); b.Absence == nil && (!listed || c.change(b.number) > 2) {
			unknown++
		}
	}
	return unknown > len(s.roster)/10
}

// dueDeepLists returns those of the fastest tenth of the branches that are due a full listing, if most are, and else nil.
// The catalogue reaches only as far as their lists do. So they go first, and do not wait for the outlines of slow links.
func (s *Scheduler) dueDeepLists(now time.Time, c *counter) map[*branch]bool {
	deep := len(s.roster) / 10
	if !c.inUse || deep == 0 {
		return nil
	}
	rates := make([]float64, len(s.roster))
	for i, b := range s.roster {
		rates[i] = b.Link.Up
	}
	slices.Sort(rates)
	due, others := map[*branch]bool{}, rates[len(rates)-deep-1]
	for _, b := range s.roster {
		if b.Link.Up > others && b.Absence == nil && !b.Slowed && s.isStale(now, c, b.number, surveyGrowth) && c.worthOutlining(now, b.number) {
			due[b] = true
		}
	}
	if 2*len(due) <= deep {
		return nil
	}
	return due
}

// survey renews a counter's catalogue for the branches whose listings are out of date, if that is due.
func (s *Scheduler) survey(now time.Time, i int) {
	c := &s.counters[i]
	if c.surveying || now.Before(c.nextSurvey) {
		return
	}
	c.surveyed = append(c.surveyed, make([]time.Time, len(s.branches)-len(c.surveyed))...)
	c.outlined = append(c.outlined, make([]time.Time, len(s.branches)-len(c.outlined))...)
	c.untested = append(c.untested, make([]bool, len(s.branches)-len(c.untested))...)
	if !s.isSurveyDue(now, c) {
		return
	}
	// A survey can hold a fifth of the memory for a minute, so counters take turns unless one has no usable catalogue.
	needed := c.inUse && s.lacksCatalogue(c)
	var deep map[*branch]bool
	if !needed {
		if s.isPressed(now) {
			return
		}
		deep = s.dueDeepLists(now, c)
		isAhead := func(other counter) bool { return other.surveying || now.Sub(other.slowOutlined) < outlinePause }
		if deep == nil && slices.ContainsFunc(s.counters, isAhead) {
			return
		}
	}
	j := s.startUpkeepJob(now, item.Selection{Counter: i}, 0, s.roster, surveyBudget)
	full := make([]bool, len(j.members))
	for place, b := range j.members {
		// Branches that are halfway to being stale are asked too.
		due := s.isStale(now, c, b.number, math.Sqrt(surveyGrowth)) && (deep == nil || deep[b])
		// A link that has proved faster than it was taken for lists more, and need not wait for its turn to be outlined.
		faster := c.untested[b.number] && !b.Untested && b.Link.Up > 1.25*untestedRate
		if j.absences[place] == nil && (!due && !faster || b.Slowed) {
			j.absences[place] = notAsked
		}
		if j.absences[place] == nil {
			c.untested[b.number] = b.Untested
		}
		full[place] = j.absences[place] == nil && due && c.worthOutlining(now, b.number)
		if full[place] {
			c.outlined[b.number] = j.start
		}
	}
	// Without a catalogue questions take several times the bytes, and would starve a survey in the background.
	if needed {
		j.priority = Ordinary
	}
	c.surveying = true
	j.make = func() plan.Job {
		var catalogues []*plan.Catalogue
		for _, c := range s.counters {
			catalogues = append(catalogues, c.catalogue)
		}
		survey := plan.NewSurvey(s.planFleet(), s.planBranches(j), i, catalogues, c.newcomers)
		survey.Full, survey.Former = full, s.former(now, c, j.members)
		return survey
	}
	j.finish = func(now time.Time) {
		c.catalogue = j.plan.(*plan.Survey).Catalogue()
		c.unsaved = true
		for place, b := range j.members {
			if j.pinned[place] {
				c.surveyed[b.number] = j.start
			}
			if full[place] && b.Link.Up < slowOutlineRate {
				c.slowOutlined = now
			}
		}
		c.catalogueBytes = c.catalogue.Bytes()
		c.nextSurvey = now.Add(surveyPause)
		c.surveying = false
	}
}

// former returns the numbers of the listed branches that a survey lacks, but that may be put back on the roster while they are away.
// Like their reports, their listings are kept for viewLife. All of those together may take one part in formerPart of the memory.
func (s *Scheduler) former(now time.Time, c *counter, members []*branch) (numbers []int) {
	isMember := make([]bool, len(s.branches))
	for _, b := range members {
		isMember[b.number] = true
	}
	room := s.memory() / formerPart / len(s.counters)
	for _, b := range s.branches {
		if isMember[b.number] || now.Sub(cmp.Or(b.left, now)) > viewLife {
			continue
		}
		if bytes := c.catalogue.BytesOf(b.number); bytes > 0 && bytes <= room {
			numbers, room = append(numbers, b.number), room-bytes
		}
	}
	return numbers
}

var notAsked = &Absence{Reason: client.Late, Detail: "it was not asked"}
