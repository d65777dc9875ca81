package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
)

// A first-time question for many items would send thousands of names down every link, and their values
// up. But the wide ones mostly name the same items. So upkeep keeps one view of the top lenderK of all
// keys, whose reports they take as bases: they send only which of its names they want, and get increments.
// It is made anew when it has had a view's life or has been outgrown, and gives way to questions like any other.
const (
	lenderK = 1000
	// It is worth as much as a view that has had lenderAsks questions.
	lenderAsks = 4
	// It is made only if it looks like taking at most lenderSeconds of a slow link, and one part in lenderPart of the memory.
	lenderSeconds, lenderPart = 4, 12
	// Its last few branches get lenderPatience. A link that is out of its share sends next to nothing for upkeep.
	lenderPatience = 3 * time.Second
)

// keepLender has upkeep make a counter's lender, if the standing view shows that to be cheap.
func (s *Scheduler) keepLender(now time.Time, counter int) {
	key := viewKey{Keys: item.Selection{Counter: counter}, Tier: tierOf(lenderK)}
	if v := s.all[key]; v != nil && v.lends && s.isOutgrown(v) && !s.isInUse(v) {
		s.forget(v)
	}
	if v := s.all[key]; v != nil && v.lends || !s.affordsLender(counter) {
		return
	}
	v := s.view(key)
	v.lends, v.k, v.asked = true, max(v.k, lenderK), now
}

// isOutgrown reports whether more than a few branches have grown since a lender's reports by as much as renews the catalogue.
// Its totals and thresholds would then mislead a question, which does better with the catalogue alone.
func (s *Scheduler) isOutgrown(v *view) bool {
	totals, grown := s.counters[v.selection.Counter].totals, 0
	for _, b := range s.roster {
		if r := v.base(b.number); r != nil && b.number < len(totals) && totals[b.number] > surveyGrowth*r.Total {
			grown++
		}
	}
	return grown > s.fewBranches()
}

// isLenderIncomplete reports whether a view lends, and it is time to ask for a base that it lacks: that of a branch which
// was late for it, or has restarted. Until then each borrower would send that branch all its names, and wait for it.
func (s *Scheduler) isLenderIncomplete(now time.Time, v *view) bool {
	lacksBase := func(b *branch) bool {
		return b.Absence == nil && !b.isLagging() && !v.base(b.number).IsBaseFor(b.Epoch)
	}
	return v.lends && v.hasReports() && now.Sub(v.refreshed) > leastRefresh && slices.ContainsFunc(s.roster, lacksBase)
}

func (s *Scheduler) affordsLender(counter int) bool {
	const times = lenderK / standingK
	v, c := s.standingView(counter), s.counters[counter].catalogue
	// With few keys, every question is cheap.
	if !v.hasReports() || v.hard || c == nil || c.Len() < 4*lenderK || times*v.bytes > s.memory()/lenderPart {
		return false
	}
	// While the branches are being loaded, it would be outgrown at once.
	if 1+v.growth*standingRefresh.Seconds() > surveyGrowth {
		return false
	}
	var seconds []float64
	for _, b := range s.roster {
		if v.report(b.number) != nil {
			seconds = append(seconds, float64(times*v.reports[b.number].bytes)/max(b.Link.Up, 1))
		}
	}
	return slowest(seconds) <= lenderSeconds
}

// lenderFor returns the view that has named the most of a job's keys, among its own and those of the whole
// roster. A job on a window can also take names from another window, or from all time, which is worth half.
func (s *Scheduler) lenderFor(j *job) (lender plan.Lender) {
	var best *view
	most := 0
	for _, w := range s.all {
		if w.reports == nil || w.halved > 0 || w.selection.Filter != j.selection.Filter || w.key.Where != "" && w != j.view {
			continue
		}
		worth, moved := 0, w.selection
		moved.Since, moved.Until = j.selection.Since, j.selection.Until
		if w.selection.Includes(j.selection) {
			worth = 2 * w.guess.KeysUnder(j.selection.Prefix)
		} else if j.selection.Windowed() && moved.Includes(j.selection) {
			worth = w.guess.KeysUnder(j.selection.Prefix)
		}
		if worth > most || worth == most && best != nil && isCloser(w, best) {
			best, most = w, worth
		}
	}
	if best != nil {
		lender = plan.Lender{Guess: best.guess}
		for _, b := range j.members {
			lender.Reports = append(lender.Reports, best.base(b.number))
		}
	}
	return lender
}

// isCloser reports whether a view has a longer prefix than another, or else newer reports.
func isCloser(v, other *view) bool {
	return cmp.Or(len(other.selection.Prefix)-len(v.selection.Prefix), other.read.Compare(v.read), cmp.Compare(v.tag, other.tag)) < 0
}
