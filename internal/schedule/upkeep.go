package schedule

import (
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/plan"
	"github.com/fernway/treetop/internal/report"
)

// Between questions the scheduler keeps its guesses good, so that the next
// question takes one short round. Nothing depends on it but speed.
const (
	upkeepEvery = 500 * time.Millisecond
	// Upkeep may take upkeepShare of the slowest links, and save up upkeepBurst seconds of their time.
	// The watches are not counted: they take the place of the polls by which marks are kept.
	upkeepShare, upkeepBurst = 0.02, 8
	// upkeepBudget is how long a watch or a refresh may be expected to take.
	upkeepBudget = 10 * time.Second
	// mostRefreshes is how many views are worked on at once. There is also a watch and a survey for each counter.
	mostRefreshes  = 4
	mostUpkeepJobs = mostRefreshes + 2*item.MaxCounters

	// Each watch asks the next of so many parts of the fleet.
	watchTurns, watchEvery = 4, time.Second

	// A branch is surveyed again when its total has changed by surveyGrowth, or after surveyLife.
	surveyGrowth, surveyLife = 1.3, time.Hour
	surveyBudget             = time.Minute
	// After a survey the counter's next waits surveyPause.
	surveyPause = 2 * time.Second
	// A branch is asked for a full outline at most every outlineEvery, which takes 0.3% of the slowest link.
	outlineEvery = 20 * time.Minute

	// A regular view is refreshed whenever its total has grown by refreshGrowth, within these bounds.
	refreshGrowth             = 0.1
	leastRefresh, mostRefresh = 15 * time.Second, 15 * time.Minute
	// standingRefresh replaces mostRefresh for the views that bound a branch when it goes away.
	standingRefresh = 2 * time.Minute
)

type upkeep struct {
	counters []counter
	// next is when upkeep is next considered.
	next time.Time
	// allowance is the seconds of the slowest links' time that upkeep has left.
	allowance    float64
	upkeepRounds int

	// watching counts the watches under way. The last began at watched, and turn counts them.
	watching, turn int
	watched        time.Time
}

// A counter is what all views of one counter share.
type counter struct {
	// inUse means that it has a standing view, watches and surveys.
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

// change returns by what factor a branch's total has risen or fallen since it was surveyed, or 0 if that is not known.
func (c *counter) change(number int) float64 {
	_, total, listed := c.catalogue.Surveyed(number)
	if !listed || number >= len(c.totals) || c.totals[number] == 0 {
		return 0
	}
	return max(c.totals[number]/total, total/c.totals[number])
}

// worthOutlining reports whether a branch's link can spare a full outline, and whether
// that would last: its listing has lasted long, or its total has hardly changed since.
func (c *counter) worthOutlining(now time.Time, number int) bool {
	_, total, _ := c.catalogue.Surveyed(number)
	lasting := c.change(number) < math.Sqrt(surveyGrowth) || now.Sub(c.surveyed[number]) > outlineEvery
	return total > 0 && lasting && now.Sub(c.outlined[number]) > outlineEvery
}

// lacksOutline reports whether a branch's listing has no full outline, and one is worth fetching.
func (c *counter) lacksOutline(now time.Time, number int) bool {
	return !c.outlined[number].Equal(c.surveyed[number]) && c.worthOutlining(now, number)
}

// isStale reports whether a branch needs a new listing, if its total may change by some factor.
func (c *counter) isStale(now time.Time, number int, growth float64) bool {
	_, _, listed := c.catalogue.Surveyed(number)
	return !listed || now.Sub(c.surveyed[number]) > surveyLife || c.change(number) > growth || c.lacksOutline(now, number)
}

// freshness is what upkeep knows of a view.
type freshness struct {
	// read is when all its branches were last asked. Its total then was total, and the counter's was counted.
	read           time.Time
	total, counted float64
	// growth is the part by which its total grows each second.
	growth float64
	// failures counts the background queries in a row that have left no guess, and sets notBefore.
	failures  int
	notBefore time.Time
}

// measureGrowth follows a job that asked all the branches of its view.
func (s *Scheduler) measureGrowth(j *job) {
	v := j.view
	elapsed := j.start.Sub(v.read).Seconds()
	if elapsed <= 1 {
		return
	}
	totals := make([]float64, 0, len(j.members))
	for _, b := range j.members {
		if r := v.report(b.number); r != nil {
			totals = append(totals, r.Total)
		}
	}
	total := report.CappedSum(totals)
	if total > 0 {
		v.growth = max(0, 1-v.total/total) / elapsed
	}
	v.read, v.total, v.counted = j.start, total, report.CappedSum(s.counters[v.selection.Counter].totals)
}

func (s *Scheduler) startUpkeep(now time.Time) {
	if now.Before(s.next) {
		return
	}
	s.allowance = min(s.allowance+upkeepShare*now.Sub(s.next.Add(-upkeepEvery)).Seconds(), upkeepBurst)
	s.next = now.Add(upkeepEvery)
	s.endLingering(now)
	if s.config.NoUpkeep || len(s.roster) == 0 {
		return
	}
	s.chooseCounters(now)
	s.expire(now)
	s.watch(now)
	// A survey is rarely due, and serves every view. Refreshes could take all of the allowance for good.
	for i := range s.counters {
		s.survey(now, i)
	}
	s.refreshViews(now)
}

// chooseCounters has upkeep done for the first few counters, and for any other while questions rank by it.
func (s *Scheduler) chooseCounters(now time.Time) {
	var ranked item.CounterSet
	for _, v := range s.all {
		if v.asks > 0 && now.Sub(v.asked) <= viewLife {
			ranked = ranked.With(v.selection.Counter)
		}
	}
	for i := range s.counters {
		c := &s.counters[i]
		if c.inUse = i < item.ReadyCounters || ranked.Has(i); c.inUse {
			v := s.standingView(i)
			v.standing, v.k = true, max(v.k, standingK)
		} else if v := s.all[viewKey{Keys: item.Selection{Counter: i}}]; v != nil {
			v.standing = false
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
		j.brief, j.free, s.watching = true, true, s.watching+1
		j.make = func() plan.Job { return c.watcher.NewWatch(s.planFleet(), s.planBranches(j), c.tag, tau) }
		j.finish = func(time.Time) {
			c.newcomers, c.watcherBytes, s.watching = j.plan.(*plan.Watch).Newcomers(), c.watcher.Bytes(), s.watching-1
		}
	}
}

// listing returns the branches that are sending a list. A long one yields to every other
// message, and watches have no allowance, so on a very slow link they could starve it for good.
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

// isSurveyDue reports whether enough of a counter's listings are out of date.
func (s *Scheduler) isSurveyDue(now time.Time, c *counter) bool {
	stale, unbounded := 0, false
	for _, b := range s.roster {
		if b.Absence == nil && !b.isLagging() && c.isStale(now, b.number, surveyGrowth) {
			_, _, listed := c.catalogue.Surveyed(b.number)
			stale, unbounded = stale+1, unbounded || !listed || c.lacksOutline(now, b.number)
		}
	}
	// In a fleet of any size, one branch's total is not enough.
	few := max(len(s.roster)/10, min(1, len(s.roster)-1))
	// A catalogue takes long to build, but a branch without a listing or a full outline is poorly bounded.
	return stale > few || unbounded && now.Sub(c.nextSurvey) > time.Minute
}

// survey renews a counter's catalogue for the branches whose listings are out of date, if that is due.
func (s *Scheduler) survey(now time.Time, i int) {
	c := &s.counters[i]
	if !c.inUse || c.surveying || now.Before(c.nextSurvey) || s.allowance <= 0 && c.catalogue != nil {
		return
	}
	c.surveyed = append(c.surveyed, make([]time.Time, len(s.branches)-len(c.surveyed))...)
	c.outlined = append(c.outlined, make([]time.Time, len(s.branches)-len(c.outlined))...)
	if !s.isSurveyDue(now, c) {
		return
	}
	j := s.startUpkeepJob(now, item.Selection{Counter: i}, 0, s.roster, surveyBudget)
	full := make([]bool, len(j.members))
	for place, b := range j.members {
		// Those that will soon be due go along.
		if j.absences[place] == nil && (!c.isStale(now, b.number, math.Sqrt(surveyGrowth)) || b.Slowed) {
			j.absences[place] = notAsked
		}
		full[place] = j.absences[place] == nil && c.worthOutlining(now, b.number)
		if full[place] {
			c.outlined[b.number] = j.start
		}
	}
	// Full outlines are too large for the allowance, and keep to outlineEvery instead.
	j.free, c.surveying = slices.Contains(full, true), true
	j.make = func() plan.Job {
		var catalogues []*plan.Catalogue
		for _, c := range s.counters {
			catalogues = append(catalogues, c.catalogue)
		}
		survey := plan.NewSurvey(s.planFleet(), s.planBranches(j), i, catalogues, c.newcomers)
		survey.Full = full
		return survey
	}
	j.finish = func(now time.Time) {
		c.catalogue, c.unsaved = j.plan.(*plan.Survey).Catalogue(), true
		for place, b := range j.members {
			if j.pinned[place] {
				c.surveyed[b.number] = j.start
			}
		}
		c.catalogueBytes, c.nextSurvey, c.surveying = c.catalogue.Bytes(), now.Add(surveyPause), false
	}
}

var notAsked = &Absence{Reason: client.Late, Detail: "it was not asked"}

// refreshViews works on the most valuable views that need it.
func (s *Scheduler) refreshViews(now time.Time) {
	busy, refreshing := map[*view]bool{}, 0
	for _, j := range s.jobs {
		busy[j.view] = true
		if j.view != nil && j.asker == &s.upkeeper {
			refreshing++
		}
	}
	for _, v := range s.byWorth(now) {
		if refreshing >= mostRefreshes || s.allowance <= 0 {
			return
		}
		// A window that has slid on is left for its next question.
		if busy[v] || now.Before(v.notBefore) || v.slides && v.selection != v.key.at(now) {
			continue
		}
		anew := s.needsGuess(now, v)
		// A guess that is unsettled needs only a few keys.
		if !anew && !v.isAged(now) && !(v.hasReports() && v.guess.Unsettled) {
			continue
		}
		members, _ := s.matching(v.key.where())
		switch {
		case !slices.ContainsFunc(members, func(b *branch) bool { return b.Absence == nil }):
			v.notBefore = now.Add(leastRefresh)
		case anew:
			s.warm(now, v, members)
			refreshing++
		default:
			s.refresh(now, v, members)
			refreshing++
		}
	}
}

// needsGuess reports whether a view is likely to be asked for, and has no guess that will do.
func (s *Scheduler) needsGuess(now time.Time, v *view) bool {
	// Without a catalogue a view costs several times as much, and the first is on its way.
	c := &s.counters[v.selection.Counter]
	if c.catalogue == nil && c.surveying {
		return false
	}
	if !v.guess.Covers(v.k) {
		return v.regular() || v.hinted
	}
	// A guess is of little use once the counters have doubled. It takes a watch of every branch to know.
	if !v.standing || now.Sub(v.read) <= watchEvery*watchTurns {
		return false
	}
	counted := report.CappedSum(c.totals)
	return counted > 2*v.counted || v.counted > 2*counted
}

func (v *view) hasReports() bool { return v.guess != nil && v.reports != nil && !v.thin }

// isAged reports whether a view is worth new reports, and has gone long enough without.
func (v *view) isAged(now time.Time) bool {
	longest := mostRefresh
	if v.standing {
		longest = standingRefresh
	}
	return v.regular() && v.hasReports() && now.Sub(v.read) > max(leastRefresh, min(seconds(refreshGrowth/v.growth), longest))
}

// refresh revises a view's guess, by new reports if its own have aged.
func (s *Scheduler) refresh(now time.Time, v *view, members []*branch) {
	j, from := s.startUpkeepJob(now, v.selection, v.also, members, upkeepBudget), v.guess
	j.view, j.k, j.brief = v, v.k, true
	aged := v.isAged(now)
	j.make = func() plan.Job {
		branches, options := s.planBranches(j), plan.Options{Selection: j.selection, Start: j.start, Also: j.also}
		s.recall(j, v, branches, &options)
		options.Guess = from
		return plan.NewRefresh(s.planFleet(), branches, aged, options)
	}
	j.finish = func(time.Time) {
		v.learn(j, from, j.plan.(*plan.Refresh).Guess())
		if aged {
			s.measureGrowth(j)
		}
	}
}

// warm asks the view's own question, with nobody waiting for the answer.
func (s *Scheduler) warm(now time.Time, v *view, members []*branch) {
	j := s.startUpkeepJob(now, v.selection, v.also, members, surveyBudget)
	j.view, j.k, j.warms = v, v.k, true
	if v.failures > 0 && v.guess != nil {
		j.k = v.guess.K
	}
	s.query(j, nil, 0)
	finish := j.finish
	j.finish = func(now time.Time) {
		finish(now)
		if v.guess.Covers(v.k) && v.guessed >= j.pin {
			v.failures = 0
		} else {
			v.failures++
			v.notBefore = now.Add(min(mostRefresh, time.Second<<min(2*v.failures, 20)))
		}
	}
}
