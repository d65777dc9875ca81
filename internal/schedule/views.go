package schedule

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/answer"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/plan"
	"github.com/fernway/treetop/internal/report"
)

const (
	// viewLife is how long a view stays in use after its last question.
	viewLife = time.Hour + 5*time.Minute
	// maxViews bounds what is remembered. Of those, mostReported keep some reports,
	// since a branch keeps the bases of about that many, and mostWhole keep all.
	maxViews, mostReported, mostWhole = 4096, 768, 48
	// standingK is the k for which the unfiltered views are always ready.
	standingK = 100
)

// tiers keeps views for very different k apart, so that one question for
// thousands of items does not lengthen every later question for ten.
var tiers = []int{150, 1500, plan.MaxK}

func tierOf(k int) int {
	tier, _ := slices.BinarySearch(tiers, k)
	return tier
}

// A viewKey is what questions must have in common to build on one another.
type viewKey struct {
	item.Selection
	// Where is in JSON with its values sorted, or empty for the whole roster.
	Where string
	Tier  int
	// Also has the counters beside the selection's. The reports have them, so that they too travel as differences.
	Also item.CounterSet
}

func keyOf(q *Question) viewKey {
	key := viewKey{Selection: q.Selection, Tier: tierOf(q.K), Also: q.others()}
	if len(q.Where) > 0 {
		sorted := map[string][]string{}
		for label, values := range q.Where {
			sorted[label] = slices.Compact(slices.Sorted(slices.Values(values)))
		}
		text, _ := json.Marshal(sorted)
		key.Where = string(text)
	}
	return key
}

func (key viewKey) where() (where map[string][]string) {
	// What does not parse selects the whole roster, and so warms a view that nobody asks for.
	_ = json.Unmarshal([]byte(key.Where), &where)
	return where
}

// covers reports whether a branch's report on this view bounds its values on other.
func (key viewKey) covers(other viewKey) bool {
	return key.Counter == other.Counter && key.Since == other.Since && key.Until == other.Until && strings.HasPrefix(other.Prefix, key.Prefix)
}

// A view is what the coordinator remembers of one kind of question. All of it is a
// cache. With its reports the next question moves only differences. They are most
// of its bytes, and with the guess alone that question still takes one round.
type view struct {
	key viewKey
	tag uint32

	guess *plan.Guess
	// guessed is the pin of the job that made the guess.
	guessed uint64
	// reports is by the branch's number.
	reports []kept
	// thin means that some have been dropped, and none has come since.
	thin bool
	// recent is the newest outcome, for max_age.
	recent *answer.Outcome
	// reportBytes and otherBytes are as of the end of its last job.
	reportBytes, otherBytes int

	// k is the largest that was asked for, asks counts the questions served, and asked is the time of the last.
	k, asks int
	asked   time.Time
	// standing views are in use whether anyone asks or not.
	standing bool
	// hinted means that another coordinator has been asked for it.
	hinted bool

	freshness
	// unsaved means that it has changed since it was saved, and gained that it now bounds a branch that it did not.
	unsaved, gained bool
	saved           time.Time
	// savedK is that of the guess in its file.
	savedK int
	// shared is the view as last told to other coordinators.
	shared Hint
}

// A kept report came in the job with that pin.
type kept struct {
	*report.Report
	pin uint64
	// If it came as a difference, that took so many bytes for so many seconds of change.
	bytes, seconds float32
}

// drift estimates the bytes of the next difference, or returns 0.
func (k kept) drift(now time.Time) float64 {
	age := now.Sub(time.UnixMilli(k.Snapshot.TakenAtMillis)).Seconds()
	return 1.5 * float64(k.bytes) * max(1, age/max(float64(k.seconds), 1))
}

type views struct {
	all map[viewKey]*view
	// forgotten has the views that are to be removed from the disk.
	forgotten []viewKey
}

func (s *Scheduler) view(key viewKey) *view {
	if s.all[key] == nil {
		s.all[key] = &view{key: key, tag: s.newTag()}
	}
	return s.all[key]
}

// viewFor returns a question's view.
func (s *Scheduler) viewFor(now time.Time, q *Question) *view {
	if len(s.all) >= maxViews {
		s.evict(now, 0)
	}
	v := s.view(keyOf(q))
	v.k = max(v.k, q.K)
	return v
}

// count notes that so many questions are being served. Those that are refused
// do not count, so that a flood of them displaces no view.
func (v *view) count(now time.Time, questions int) { v.asks, v.asked = v.asks+questions, now }

// guideFor returns the view that makes q familiar: its own, or else one that is kept
// for a larger k, or with other counters beside. It may be nil.
func (s *Scheduler) guideFor(q *Question) *view {
	if q.view == nil || q.view.guess.Covers(q.K) {
		return q.view
	}
	for key := q.view.key; key.Tier < len(tiers); key.Tier++ {
		for also := range 1 << s.config.Counters {
			if key.Also = item.CounterSet(also); s.all[key] != nil && s.all[key].guess.Covers(q.K) {
				return s.all[key]
			}
		}
	}
	return nil
}

// report returns the view's report of a branch, or nil. A snapshot from before the window says nothing about it.
func (v *view) report(number int) *report.Report {
	if number < len(v.reports) && v.reports[number].Report != nil && v.reports[number].Snapshot.TakenAtMillis >= 1000*v.key.Since {
		return v.reports[number].Report
	}
	return nil
}

// recall adds to a job's branches and options what the guide and the other views know.
func (s *Scheduler) recall(j *job, guide *view, branches []plan.Branch, options *plan.Options) {
	c := &s.counters[j.selection.Counter]
	options.View, options.Guess, options.Newcomers, options.Catalogue = j.view.tag, guide.guess, c.newcomers, c.catalogue
	wider, lacking := s.widerThan(j.view), false
	for i := range branches {
		b := &branches[i]
		if b.Number < len(c.totals) {
			b.Total = c.totals[b.Number]
		}
		if b.Last = guide.report(b.Number); b.Last != nil {
			b.Drift = guide.reports[b.Number].drift(j.start)
		} else {
			b.Last = j.view.report(b.Number)
		}
		lacking = lacking || b.Last == nil
		for _, w := range wider {
			if b.Other = w.report(b.Number); b.Other != nil {
				break
			}
		}
	}
	if lacking || !guide.guess.Covers(j.k) {
		options.Lender = s.lenderFor(j)
	}
}

// lenderFor returns the view that has named the most of a job's keys, among its own and those of the whole roster.
func (s *Scheduler) lenderFor(j *job) (lender plan.Lender) {
	var best *view
	most := 0
	for _, w := range s.widerThan(j.view) {
		if w.reports != nil && !w.thin && (w.key.Where == "" || w == j.view) {
			if n := w.guess.KeysUnder(j.selection.Prefix); n > most {
				best, most = w, n
			}
		}
	}
	if best != nil {
		lender = plan.Lender{Guess: best.guess}
		for _, b := range j.members {
			lender.Reports = append(lender.Reports, best.report(b.number))
		}
	}
	return lender
}

// widerThan returns a few of the views whose reports bound those of v, the tightest first. It ends with v.
func (s *Scheduler) widerThan(v *view) (wider []*view) {
	for _, w := range s.all {
		if w != v && w.key.covers(v.key) && w.reports != nil && (w.key.Where == "" || w.key.Prefix == v.key.Prefix) {
			wider = append(wider, w)
		}
	}
	slices.SortFunc(wider, func(a, b *view) int {
		return cmp.Or(len(b.key.Prefix)-len(a.key.Prefix), b.read.Compare(a.read), cmp.Compare(a.tag, b.tag))
	})
	return append(wider, v)
}

// keep takes a report that came in the job with that pin, even if it came late.
// difference is the size of the reply, or 0 if it had no base.
func (v *view) keep(number int, r *report.Report, pin uint64, difference int) {
	v.reports = append(v.reports, make([]kept, max(0, number+1-len(v.reports)))...)
	// Leaders alone are kept only for want of anything better.
	old := v.reports[number]
	if old.Report == nil || pin >= old.pin && (r.IsBaseFor(r.Snapshot.Epoch) || !old.IsBaseFor(r.Snapshot.Epoch)) {
		k := kept{Report: r, pin: pin}
		if old.Report != nil {
			k.bytes, k.seconds = float32(difference), float32(r.Snapshot.TakenAtMillis-old.Snapshot.TakenAtMillis)/1000
		}
		v.reports[number], v.thin, v.unsaved, v.gained = k, false, true, v.gained || old.Report == nil
	}
}

// learn takes the guess of a job that started when the view's was from. If another
// job has replaced that meanwhile, the one for the larger k stands, or else the later.
func (v *view) learn(j *job, from, guess *plan.Guess) {
	if guess != nil && (v.guess == from || v.guess == nil || cmp.Or(cmp.Compare(guess.K, v.guess.K), cmp.Compare(j.pin, v.guessed)) > 0) {
		v.gained = v.gained || v.guess == nil || guess.Tau > 2*v.guess.Tau
		v.guess, v.guessed, v.unsaved = guess, j.pin, true
	}
}

func (v *view) measure() {
	v.reportBytes, v.otherBytes = 24*cap(v.reports), 1<<10
	for _, r := range v.reports {
		if r.Report != nil {
			v.reportBytes += r.Bytes()
		}
	}
	if v.recent != nil {
		v.reportBytes += v.recent.Bytes()
	}
	if v.guess != nil {
		v.otherBytes += v.guess.Bytes()
	}
}

// regular views have been asked for again, and so probably will be.
func (v *view) regular() bool { return v.standing || v.asks > 1 }

// byWorth returns the views from the most valuable to the least: by how many
// questions each has had, discounted by the time since the last.
func (s *Scheduler) byWorth(now time.Time) []*view {
	worth := func(v *view) float64 {
		if v.standing {
			return 1e18
		}
		return float64(v.asks) / (now.Sub(v.asked).Minutes() + 5)
	}
	return slices.SortedFunc(maps.Values(s.all), func(a, b *view) int { return cmp.Or(cmp.Compare(worth(b), worth(a)), cmp.Compare(a.tag, b.tag)) })
}
