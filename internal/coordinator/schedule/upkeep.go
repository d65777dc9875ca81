package schedule

import (
	"time"

	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
)

// Between questions the scheduler keeps its guesses good, so that the next
// question takes one short round. Nothing depends on it but speed.
const (
	upkeepEvery = 500 * time.Millisecond
	// Work on views may take upkeepFraction of the slowest links, and save up upkeepBurst seconds of their time.
	// Watches and surveys keep their own times, and are not counted. Nor is reading ahead, which the next question would have to do.
	upkeepFraction, upkeepBurst = 0.02, 8
	// upkeepBudget is how long a watch or a refresh may be expected to take.
	upkeepBudget = 10 * time.Second
	// mostRefreshes is how many views are worked on at once. There is also a watch and a survey for each counter.
	mostRefreshes  = 4
	mostUpkeepJobs = mostRefreshes + 2*item.MaxCounters

	// Each watch asks the next of so many parts of the fleet.
	watchTurns, watchEvery = 4, time.Second
)

type upkeep struct {
	counters []counter
	census   census
	// next is when upkeep is next considered.
	next time.Time
	// upkeepSeconds is the seconds of the slowest links' time that upkeep has left.
	upkeepSeconds float64
	upkeepRounds  int
	// untestedSince is zero, or since when over a twentieth of the links have been untested.
	untestedSince time.Time

	// watching counts the watches under way. The last began at watched, and turn counts them.
	watching, turn int
	watched        time.Time
}

// A counter is what all views of one counter share.
type counter struct {
	// inUse means that it has a standing view, watches and full outlines.
	inUse bool

	catalogue      *plan.Catalogue
	catalogueBytes int
	// surveyed has when each branch last was, by its number.
	surveyed   []time.Time
	nextSurvey time.Time
	surveying  bool
	unsaved    bool
	// outlined has when each was last asked for a full outline. Its listing has one if it was surveyed then.
	outlined []time.Time
	// slowOutlined is when the last survey ended that asked a slow link for one.
	slowOutlined time.Time
	// untested says whose links had not been tested when they were last surveyed. Their lists are short.
	untested []bool

	// warmingBytes is what a row of its standing view took of a slow link, when that was last warmed.
	warmingBytes float64

	tag uint32
	// watcher belongs to the watch under way, which changes it while the Scheduler runs.
	watcher      *plan.Watcher
	watcherBytes int
	newcomers    *plan.Newcomers
	// totals has each branch's as of its last watch, by its number.
	totals []float64
}

func (c *counter) observe(number int, total float64) {
	c.totals = append(c.totals, make([]float64, max(0, number+1-len(c.totals)))...)
	c.totals[number] = total
}

func (s *Scheduler) startUpkeep(now time.Time) {
	if now.Before(s.next) {
		return
	}
	s.upkeepSeconds = min(s.upkeepSeconds+upkeepFraction*now.Sub(s.next.Add(-upkeepEvery)).Seconds(), upkeepBurst)
	s.next = now.Add(upkeepEvery)
	s.noteSuspects(now)
	s.endLingering(now)
	s.countClaims(now)
	s.reviseDrags(now)
	s.shelfBytes = s.shelf.SetRoom(s.memory() / shelfPart)
	if s.config.NoUpkeep || len(s.roster) == 0 {
		return
	}
	s.chooseCounters(now)
	s.expire(now)
	s.expirePersonal(now)
	if s.lacksCores(now) {
		return
	}
	s.watch(now)
	awaits := s.awaitsLinkTests(now)
	for i := range s.counters {
		if !awaits || s.cannotAwaitTests(&s.counters[i]) {
			s.survey(now, i)
		}
	}
	s.enrol(now)
	s.refreshViews(now)
	s.fetchOutlines(now)
}

// chooseCounters has upkeep done for the first few counters, and for any other while questions rank by it.
func (s *Scheduler) chooseCounters(now time.Time) {
	var ranked item.CounterSet
	for _, v := range s.all {
		if v.asks > 0 && isOfObjects(v.selection) && now.Sub(v.asked) <= viewLife {
			ranked = ranked.With(v.selection.Counter)
		}
	}
	for i := range s.counters {
		c := &s.counters[i]
		c.inUse = i < item.ReadyCounters || ranked.Has(i)
		if c.inUse {
			v := s.standingView(i)
			v.standing, v.k = true, max(v.k, standingK)
		} else if v := s.all[viewKey{Keys: item.Selection{Counter: i}}]; v != nil {
			v.standing = false
		}
		if i < item.ReadyCounters {
			s.keepLender(now, i)
		}
	}
}

// standingView is that of all keys and branches. It bounds a branch that has gone away, whatever is asked.
func (s *Scheduler) standingView(counter int) *view {
	return s.view(viewKey{Keys: item.Selection{Counter: counter}})
}

// watch asks the next part of the fleet what is rising, by every counter in use.
func (s *Scheduler) watch(now time.Time) {
	if s.watching > 0 || now.Sub(s.watched) < watchEvery {
		return
	}
	var members []*branch
	listing := s.listing()
	for place := s.turn % watchTurns; place < len(s.roster); place += watchTurns {
		if b := s.roster[place]; b.Absence == nil && !listing[b] {
			members = append(members, b)
		}
	}
	s.turn, s.watched = s.turn+1, now
	for i := 0; i < len(s.counters) && len(members) > 0; i++ {
		c, tau := &s.counters[i], uint64(1)
		if !c.inUse {
			continue
		}
		if guess := s.standingView(i).guess; guess != nil {
			tau = guess.Tau
		}
		j := s.startUpkeepJob(now, item.Selection{Counter: i}, 0, members, upkeepBudget)
		j.brief, s.watching = true, s.watching+1
		j.make = func() plan.Job { return c.watcher.NewWatch(s.planFleet(), s.planBranches(j), c.tag, tau) }
		j.finish = func(time.Time) {
			c.newcomers = j.plan.(*plan.Watch).Newcomers()
			c.watcherBytes = c.watcher.Bytes()
			s.watching--
		}
	}
}

// listing returns the branches that are sending a list, which are not watched meanwhile. A long
// list yields to every other message, so on a very slow link watches could starve it for good.
func (s *Scheduler) listing() map[*branch]bool {
	listing := map[*branch]bool{}
	for _, j := range s.jobs {
		if j.round == nil || !j.round.paged {
			continue
		}
		for member, awaited := range j.round.awaited {
			listing[j.members[member]] = listing[j.members[member]] || awaited
		}
	}
	return listing
}

// startUpkeepJob starts a job at once, since it gets only what questions leave. The caller fills in make and finish.
func (s *Scheduler) startUpkeepJob(now time.Time, selection item.Selection, also item.CounterSet, members []*branch, budget time.Duration) *job {
	j := newJob(now, &s.upkeeper, Background, members, budget)
	j.selection, j.also = selection, also
	s.start(now, j)
	s.jobs, s.reordered = append(s.jobs, j), true
	return j
}
