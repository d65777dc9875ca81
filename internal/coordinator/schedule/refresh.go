package schedule

import (
	"slices"
	"time"

	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/window"
)

// Upkeep does three things for a view that is likely to be asked for. It warms one that has no usable
// guess, by asking the view's question. It refreshes one whose reports have aged, so that the next question moves only a
// small difference. And it reads ahead the window to which a sliding view is about to move.
const (
	// A regular view is refreshed whenever its total has grown by refreshGrowth, within these bounds.
	refreshGrowth             = 0.1
	leastRefresh, mostRefresh = 15 * time.Second, 15 * time.Minute
	// standingRefresh replaces mostRefresh for the views that bound a branch when it goes away.
	standingRefresh = 2 * time.Minute
	// A sliding window's next place is read in the last stepLead-th of a step.
	stepLead = 4
)

// freshness is what upkeep knows of a view.
type freshness struct {
	// read is when all its branches were last asked. Its total then was total, and the counter's was counted.
	read           time.Time
	total, counted float64
	// refreshed is when its last refresh ended.
	refreshed time.Time
	// growth is the part by which its total grows each second.
	growth float64
	// failures counts the background queries in a row that have left no guess, and sets notBefore.
	failures  int
	notBefore time.Time
}

// measureGrowth updates how fast a view's total grows, after a job that has asked all its branches.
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
	v.read = j.start
	v.total = total
	v.counted = report.CappedSum(s.counterOf(v.selection).totals)
}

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
		if refreshing >= mostRefreshes {
			return
		}
		if s.standby && !v.standing {
			continue
		}
		// A window that has slid on is left for its next question.
		if busy[v] || s.awaitsCensus(now, v) || now.Before(v.notBefore) || v.slides && v.selection != v.key.at(now) {
			continue
		}
		// So is a view by rise whose earlier window is too short by now, or is unknown because the view's file does not have it.
		if v.selection.Rises() && (v.before == item.Window{} || v.selection.Outlasts(v.before, now.Unix())) {
			continue
		}
		next, sliding := s.isAboutToSlide(now, v)
		anew := s.needsGuess(now, v)
		// A guess that is unsettled needs only a few keys.
		due := anew || v.isAged(now) || v.hasReports() && v.guess.Unsettled
		due = due && s.upkeepSeconds > 0 || s.isLenderIncomplete(now, v)
		if !sliding && (!due || s.isPressed(now) && !v.standing) {
			continue
		}
		members, _ := s.matching(v.key.where())
		switch {
		case !slices.ContainsFunc(members, func(b *branch) bool { return b.Absence == nil }):
			v.notBefore = now.Add(leastRefresh)
			continue
		case sliding:
			v.next = &view{tag: v.tag ^ 1, selection: next, also: v.also, before: s.slid(v.before, next.Since-v.selection.Since, now), k: v.k}
			s.warm(now, v.next, v, members)
		case anew:
			s.warm(now, v, nil, members)
		default:
			s.refresh(now, v, members)
		}
		refreshing++
	}
}

// isAboutToSlide reports whether v's window may soon move to a place that has yet to be read. That window has already
// begun. If it is read now, the first question after the step moves a difference as small as any other's.
func (s *Scheduler) isAboutToSlide(now time.Time, v *view) (next item.Selection, soon bool) {
	step := time.Duration(window.Step(s.hour())) * time.Second
	next = v.key.at(now.Add(step / stepLead))
	unread := next != v.selection && (v.next == nil || next != v.next.selection) && max(next.Since, next.Until) <= now.Unix()
	return next, unread && v.regular() && now.Sub(v.asked) < step/2 && v.guess.Covers(v.k)
}

// needsGuess reports whether a view is likely to be asked for, and has no guess that will do.
func (s *Scheduler) needsGuess(now time.Time, v *view) bool {
	// Without a catalogue a view costs several times as much, and the first is on its way.
	c := s.counterOf(v.selection)
	if c.catalogue == nil && c.inUse {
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

func (v *view) hasReports() bool { return v.guess != nil && v.reports != nil && v.halved == 0 }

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
	j := s.startUpkeepJob(now, v.selection, v.also, members, upkeepBudget)
	j.before = v.before
	from := v.guess
	j.view, j.k, j.brief = v, v.k, true
	aged := v.isAged(now)
	j.make = func() plan.Job {
		branches := s.planBranches(j)
		options := plan.Options{Selection: j.selection, Start: j.start, Also: j.also, Before: j.before}
		s.recall(j, v, branches, &options)
		options.Guess = from
		return plan.NewRefresh(s.planFleet(), branches, aged, options)
	}
	j.finish = func(now time.Time) {
		v.learn(j, from, j.plan.(*plan.Refresh).Guess())
		v.refreshed = now
		if aged {
			s.measureGrowth(j)
		}
	}
}

// warm asks the view's own question, with nobody waiting for the answer. When reading ahead, v is guide.next; otherwise guide is nil.
func (s *Scheduler) warm(now time.Time, v, guide *view, members []*branch) {
	j := s.startUpkeepJob(now, v.selection, v.also, members, surveyBudget)
	j.before = v.before
	j.view, j.k, j.warms = v, v.k, true
	if v.failures > 0 && v.guess != nil {
		j.k = v.guess.K
	}
	s.query(j, guide, 0)
	finish := j.finish
	j.finish = func(now time.Time) {
		finish(now)
		if guide != nil {
			v.measure()
			guide.measure()
		}
		if v.guess.Covers(v.k) && v.guessed >= j.pin {
			v.failures = 0
		} else {
			v.failures++
			v.notBefore = now.Add(min(mostRefresh, time.Second<<min(2*v.failures, 20)))
		}
	}
}
