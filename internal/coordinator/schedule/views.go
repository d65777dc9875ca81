package schedule

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/outline"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/sys/prefetch"
)

const (
	// viewLife is how long a view stays in use after its last question.
	viewLife = time.Hour + 5*time.Minute
	// maxViews bounds how many are remembered.
	maxViews = 4096
	// A view's worth grows with the questions that it has served, up to mostAsks.
	mostAsks = 32
	// standingK is the k for which the unfiltered views are always ready.
	standingK = 100
)

// A view is what the coordinator remembers of one kind of question. All of it is a
// cache. With its reports the next question moves only differences. They are most
// of its bytes, and with the guess alone that question still takes one round.
type view struct {
	key viewKey
	tag uint32
	// selection and also are those of its last question. Slides means that the window has moved with the time.
	selection item.Selection
	also      item.CounterSet
	before    item.Window
	slides    bool
	// next is nil, or has what upkeep has learned of the window to which this one is about to slide. It is under no key.
	next *view

	guess *plan.Guess
	// guessed is the pin of the job that made the guess.
	guessed uint64
	// reports is by the branch's number.
	reports []kept
	// halved counts the times that half of them have been dropped since the last one came.
	halved int
	// recent is the newest outcome, for max_age.
	recent    *answer.Outcome
	recentEra int
	// recentKeyBytes is the length of its keys, which the guess need not have.
	recentKeyBytes int
	// bytes is its memory as of the end of its last job.
	bytes int

	// k is the largest that was asked for, asks counts the questions served, and asked is the time of the last.
	k, asks int
	asked   time.Time
	// standing views are in use whether anyone asks or not.
	standing bool
	// lends means that upkeep keeps it for the sake of other views (lender.go).
	lends bool
	// hinted means that only other coordinators have been asked for it.
	hinted bool

	freshness
	hardness
	mirrorState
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
	// These are the report's snapshot and memory. To read them there would be a miss of the processor's cache.
	at    outline.Point
	bytes int
	// base is nil, or is newer than the report and has come from another coordinator. It bounds nothing.
	base *report.Report
}

// keptBytes is about what a view takes for each branch, without the report.
const keptBytes = 48

type views struct {
	all map[viewKey]*view
	// forgotten has the views that are to be removed from the disk.
	forgotten []viewKey
}

func (s *Scheduler) view(key viewKey) *view {
	if s.all[key] == nil {
		s.all[key] = &view{key: key, tag: s.newTag(), selection: key.Keys, bytes: key.bytes()}
	}
	return s.all[key]
}

// slide moves q's view on to q's window, if that has been made ready.
func (s *Scheduler) slide(q *Question) {
	v := s.all[s.keyOf(q)]
	if v == nil || v.next == nil || v.next.selection != q.Selection || v.next.guess == nil {
		return
	}
	next := v.next
	v.next = nil
	// A question that came before it was ready has left newer reports.
	if v.selection == next.selection {
		return
	}
	// A branch that is away keeps its report, which can still bound a part of the new window.
	for number, r := range v.reports {
		if r.Report != nil && next.report(number) == nil && s.branches[number].Absence != nil {
			next.keep(number, r.Report, r.pin)
		} else {
			s.letGo(number, r.Report)
		}
	}
	v.tag, v.selection, v.slides, v.freshness = next.tag, next.selection, true, next.freshness
	v.guess, v.guessed, v.reports, v.halved = next.guess, next.guessed, next.reports, 0
}

// viewFor returns the view of a question that is starting, whose guide may be nil.
func (s *Scheduler) viewFor(now time.Time, q *Question, guide *view) *view {
	key := s.keyOf(q)
	v := s.all[key]
	switch {
	case v != nil:
		v.slides = v.slides || v.selection != q.Selection
	case guide != nil && guide.key.Tier == key.Tier && guide.selection == q.Selection && !guide.slides:
		// The window stands still, and so has aged.
		v = guide
		s.unlist(v)
		v.key, s.all[key] = key, v
	default:
		s.limitViews(now)
		v = s.view(key)
	}
	v.before = q.Before
	v.selection, v.also, v.k = q.Selection, q.others(), max(v.k, q.K)
	return v
}

func (s *Scheduler) limitViews(now time.Time) {
	if len(s.all) < maxViews {
		return
	}
	idle := s.idleViews(now)
	for _, v := range idle[len(idle)*7/8:] {
		s.forget(v)
	}
}

// count notes that so many questions are being served.
func (v *view) count(now time.Time, questions int) {
	v.asks, v.asked, v.hinted = min(v.asks+questions, mostAsks), now, false
}

// recentFor returns an earlier outcome that is fresh enough for a question, or nil.
func (s *Scheduler) recentFor(now time.Time, q *Question) *answer.Outcome {
	v := s.all[s.keyOf(q)]
	if !q.learns() || v == nil || v.recent == nil || v.recentEra != s.era || !q.accepts(v.recent) {
		return nil
	}
	v.count(now, 1)
	return v.recent
}

// guideFor returns the view that makes q familiar, or nil. It has a guess for the same keys and branches, at this k or a larger
// one. Its window is the same, or else is the one that has slid to q's. It is q's own view unless another is better.
func (s *Scheduler) guideFor(q *Question) (guide *view) {
	key := s.keyOf(q)
	if v := s.all[key]; v != nil && v.selection == q.Selection && v.guess.Covers(q.K) {
		return v
	}
	least := math.MaxInt
	for _, v := range s.all {
		if v.key.Keys != key.Keys || v.key.Where != key.Where || !v.guess.Covers(q.K) {
			continue
		}
		distance := v.key.Tier
		if v.selection != q.Selection {
			if v.key.at(q.arrived) != q.Selection {
				continue
			}
			distance += len(tiers)
		}
		if distance < least || distance == least && v.tag < guide.tag {
			guide, least = v, distance
		}
	}
	return guide
}

// idleViews returns the views that no job is using, by falling worth. The standing views are never among them.
func (s *Scheduler) idleViews(now time.Time) []*view {
	busy := map[*view]bool{}
	for _, j := range s.jobs {
		busy[j.view] = true
	}
	return slices.DeleteFunc(s.byWorth(now), func(v *view) bool { return busy[v] || v.standing })
}

func (s *Scheduler) forget(v *view) {
	s.empty(v)
	s.unlist(v)
	v.guess = nil
}

// empty lets go of all a view's reports.
func (s *Scheduler) empty(v *view) {
	for number, r := range v.reports {
		s.letGo(number, r.Report)
	}
	v.reports, v.recent, v.next = nil, nil, nil
}

// unlist takes a view from under its key, and has its file removed.
func (s *Scheduler) unlist(v *view) {
	delete(s.all, v.key)
	if !v.saved.IsZero() {
		s.forgotten, v.saved = append(s.forgotten, v.key), time.Time{}
	}
}

// expire forgets the views that are out of use, and the reports of branches that left the roster as long ago.
func (s *Scheduler) expire(now time.Time) {
	away := s.away()
	for _, v := range s.all {
		if !v.standing && now.Sub(v.asked) > viewLife && !s.isInUse(v) {
			// It gets no more upkeep, and is the first to give way.
			v.asks, v.hinted, v.lends = 0, false, false
			if !s.hasLastWord(v, away) {
				s.forget(v)
			}
		}
	}
	for _, b := range s.branches {
		if b.Absence != offRoster {
			continue
		}
		b.left = cmp.Or(b.left, now)
		if now.Sub(b.left) <= viewLife {
			continue
		}
		s.dropOutlines(b)
		for _, v := range s.all {
			if r := v.report(b.number); r != nil {
				s.letGo(b.number, r)
				v.reports[b.number], v.unsaved = kept{}, true
			}
		}
	}
}

func (s *Scheduler) isInUse(v *view) bool {
	return slices.ContainsFunc(s.jobs, func(j *job) bool { return j.view == v })
}

func (f *fleet) away() []*branch {
	return slices.DeleteFunc(slices.Clone(f.roster), func(b *branch) bool { return b.Absence == nil })
}

// hasLastWord reports whether without a view its question would go back to an older report of one of some branches.
func (s *Scheduler) hasLastWord(v *view, branches []*branch) bool {
	if v.selection.Windowed() || v.selection.Depth != 0 || !isOfObjects(v.selection) {
		return false
	}
	standing, c := s.all[viewKey{Keys: item.Selection{Counter: v.selection.Counter}}], s.counters[v.selection.Counter].catalogue
	return slices.ContainsFunc(branches, func(b *branch) bool {
		r := v.report(b.number)
		if r == nil || !s.stands(b, &r.Source) {
			return false
		}
		if listed := c.Source(b.number); s.stands(b, listed) && listed.Snapshot.Seq >= r.Snapshot.Seq {
			return false
		}
		if standing == nil || standing == v {
			return true
		}
		other := standing.report(b.number)
		return other == nil || !s.stands(b, &other.Source) || other.Snapshot.Seq < r.Snapshot.Seq
	})
}

// report returns the view's report of a branch, or nil. It may be on an earlier window. The view may be nil.
func (v *view) report(number int) *report.Report {
	if v != nil && number < len(v.reports) {
		return v.reports[number].Report
	}
	return nil
}

// recall adds to a job's branches and options what the guide and the other views know.
func (s *Scheduler) recall(j *job, guide *view, branches []plan.Branch, options *plan.Options) {
	c := s.counterOf(j.selection)
	options.View, options.Guess, options.Newcomers, options.Catalogue = j.view.tag, guide.guess, c.newcomers, c.catalogue
	if !j.isUpkeep() {
		options.Shelf = s.shelf
	}
	base := (*view).base
	if s.isStandbysUpkeep(j) {
		base = (*view).report // its reads may wait so long that the branch forgets a mirrored base
	}
	bounding, kind := s.bounding(j), kindOf(j.selection)
	s.inLanes(len(branches), func(from, to int) {
		for i := from; i < to; i++ {
			b, ahead := &branches[i], j.members[min(i+lookAhead, to-1)]
			if b.Number < len(c.totals) {
				b.Total = c.totals[b.Number]
			}
			for _, v := range bounding[:min(len(bounding), 2)] {
				prefetch.Of(v.report(ahead.number))
			}
			prefetch.Of(ahead.record)
			prefetch.Of(&ahead.forgotten[kind])
			b.Last = cmp.Or(base(guide, b.Number), base(j.view, b.Number))
			b.Other, b.Moved = s.newestBounds(bounding, &j.selection, b.Number)
			b.Record, b.Forgotten = j.members[i].remembered(kind)
		}
	})
	lacking := slices.ContainsFunc(branches, func(b plan.Branch) bool { return b.Last == nil })
	if s.census.reaches(j.selection) {
		s.addStandings(branches)
	}
	if lacking || !guide.guess.Covers(j.k) {
		options.Lender = s.lenderFor(j)
	}
}

// bounding returns the views whose reports may bound a job's values. A view whose window has slid on still has
// the old window's report of a branch that is away, so it is enough that it has a window if the job has one.
func (s *Scheduler) bounding(j *job) (views []*view) {
	for _, v := range s.all {
		if mayInclude(v.selection, j.selection) {
			views = append(views, v, v.next)
		}
	}
	views = slices.DeleteFunc(views, func(v *view) bool { return v == nil || v.reports == nil })
	slices.SortStableFunc(views, func(a, b *view) int { return cmp.Or(b.read.Compare(a.read), cmp.Compare(a.tag, b.tag)) })
	return views
}

// mayInclude is Includes, whatever window each has.
func mayInclude(selection, other item.Selection) bool {
	moved := selection
	moved.Since, moved.Until = other.Since, other.Until
	return selection.Windowed() == other.Windowed() && moved.Includes(other)
}

// newestBounds returns a branch's newest report that stands and includes a selection, and its newest on the same keys in any open window. Either may be nil.
func (s *Scheduler) newestBounds(views []*view, selection *item.Selection, number int) (_, _ *report.Report) {
	best, moved := &kept{}, &kept{}
	for _, v := range views {
		if v.report(number) == nil {
			continue
		}
		r := &v.reports[number]
		if !r.isBefore(best) && r.Supersedes(best.Report) && s.stands(s.branches[number], &r.Source) && r.Selection.Includes(*selection) {
			best = r
		}
		sameKeys := selection.Windowed() && v.selection.Prefix == selection.Prefix && v.selection.Filter == selection.Filter
		if sameKeys && !r.isBefore(moved) && r.Selection.Since != 0 && r.Selection.Until == 0 && r.Supersedes(moved.Report) && s.stands(s.branches[number], &r.Source) {
			moved = r
		}
	}
	return best.Report, moved.Report
}

// isBefore reports whether r is known to have fewer batches than another of its branch, and so cannot supersede it.
func (r *kept) isBefore(other *kept) bool {
	return r.at.Epoch == other.at.Epoch && r.at.Seq < other.at.Seq
}

// keep takes a report that came in the job with that pin, even if it came late. If the view had
// one on another selection, it returns whichever of the two it does not keep.
func (v *view) keep(number int, r *report.Report, pin uint64) (displaced *report.Report) {
	v.reports = append(v.reports, make([]kept, max(0, number+1-len(v.reports)))...)
	old := v.reports[number]
	newer := pin >= old.pin
	// A job's read can pass that of an earlier job, so where two snapshots can be compared, they decide.
	if old.Report != nil && r.Selection == old.Selection && r.Snapshot.Epoch == old.Snapshot.Epoch && r.Snapshot.Seq != old.Snapshot.Seq {
		newer = r.Snapshot.Seq > old.Snapshot.Seq
	}
	if old.Report == nil || newer {
		v.reports[number] = kept{r, pin, outline.Point{Epoch: r.Snapshot.Epoch, Seq: r.Snapshot.Seq}, r.Bytes(), nil}
		v.halved, v.unsaved, v.gained = 0, true, v.gained || old.Report == nil
	}
	switch {
	case old.Report == nil || old.Selection == r.Selection:
		return nil
	case newer:
		return old.Report
	}
	return r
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
	v.bytes = 1<<10 + keptBytes*cap(v.reports) + v.key.bytes()
	// Nearly all are of one slab, and a run of those is counted without the map.
	slabs, run := map[*report.Slab]int{}, 0
	var last *report.Slab
	count := func(r *report.Report, bytes int) {
		if r.Slab() != last {
			slabs[last] += run
			last, run = r.Slab(), 0
		}
		v.bytes, run = v.bytes+bytes, run+1
	}
	for _, r := range v.reports {
		if r.Report != nil {
			count(r.Report, r.bytes)
		}
	}
	for _, r := range v.reports {
		if r.base != nil {
			count(r.base, r.base.Bytes())
		}
	}
	slabs[last] += run
	for slab, held := range slabs {
		if slab != nil && held < slab.Len()-slab.Len()/slabWaste {
			v.leave(slab, report.NewSlab(held))
		}
	}
	if v.recent != nil {
		v.bytes += v.recent.Bytes() + v.recentKeyBytes
	}
	if v.guess != nil {
		v.bytes += v.guess.Bytes()
	}
	if v.next != nil {
		v.bytes += v.next.bytes
	}
}

// regular views have been asked for again, and so probably will be.
func (v *view) regular() bool { return v.standing || v.lends || v.asks > 1 }

// worth is the questions that the view has had, discounted by the time since the last.
func (v *view) worth(now time.Time) float64 {
	if v.standing {
		return math.MaxFloat32
	}
	asks := v.asks
	if v.lends {
		asks = max(asks, lenderAsks)
	}
	return float64(asks) / (now.Sub(v.asked).Minutes() + 5)
}

// byWorth returns all views, by falling worth.
func (s *Scheduler) byWorth(now time.Time) []*view {
	return slices.SortedFunc(maps.Values(s.all), func(a, b *view) int {
		return cmp.Or(cmp.Compare(b.worth(now), a.worth(now)), cmp.Compare(a.tag, b.tag))
	})
}
