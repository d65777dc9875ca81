package engine

import (
	"cmp"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/topk"
)

const (
	// viewLife is how long a view stays in use after its last question.
	viewLife = time.Hour
	// maxViews and viewsBytes bound what is remembered.
	maxViews   = 256
	viewsBytes = 3 << 30
	// standingK is the k for which the unfiltered views are always ready.
	standingK = 100
)

// tiers keeps views for very different k apart, so that one question for
// thousands of items does not lengthen every later question for ten.
var tiers = []int{150, 1500, topk.MaxK}

// A viewKey is what questions must have in common to build on one another.
type viewKey struct {
	item.Selection
	// Where is in JSON with its values sorted, or empty for the whole roster.
	Where string
	Tier  int
}

func keyOf(q Question) viewKey {
	key := viewKey{Selection: q.Selection}
	key.Tier, _ = slices.BinarySearch(tiers, q.K)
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

// question returns the view's own question, for some k.
func (key viewKey) question(k int) Question {
	q := Question{Selection: key.Selection, K: k}
	if key.Where != "" {
		// What does not parse selects the whole roster, and so warms a view that nobody asks for.
		_ = json.Unmarshal([]byte(key.Where), &q.Where)
	}
	return q
}

// covers reports whether a branch's report on this view bounds its values on other.
func (key viewKey) covers(other viewKey) bool {
	return key.Counter == other.Counter && key.Since == other.Since && key.Until == other.Until && strings.HasPrefix(other.Prefix, key.Prefix)
}

// A view is the coordinator's memory of one kind of question. All of it is a
// cache. Engine.mu guards every field.
type view struct {
	key viewKey
	tag uint32

	memory *topk.Memory
	// planned is when the inquiry set off that last chose the memory's names and thresholds anew.
	planned time.Time
	reports map[string]remembered
	bytes   int
	// growth is the part by which the view's total grows each second.
	growth float64
	// recent is the newest finished inquiry, for max_age.
	recent *inquiry

	// k is the largest that was asked for, asks counts the questions, and asked is the time of the last.
	k, asks int
	asked   time.Time
	// standing views are in use whether anyone asks or not.
	standing bool

	// gathering is the flights that have not set off, and running those that have.
	gathering, running []*flight
	setOff             time.Time
	upkeep
}

// A remembered report was pinned after the time since.
type remembered struct {
	*topk.Report
	since time.Time
}

func newView(key viewKey) *view {
	return &view{key: key, tag: rand.Uint32() | 1, reports: map[string]remembered{}}
}

// readyFor reports whether a question for the top k would be familiar.
func (v *view) readyFor(k int) bool { return v != nil && v.memory != nil && v.memory.K >= k }

func (v *view) inUse(now time.Time) bool { return v.standing || now.Sub(v.asked) < viewLife }

// regular views have been asked for again, and so probably will be.
func (v *view) regular() bool { return v.standing || v.asks > 1 }

// byWorth orders views from the most valuable to the least.
func byWorth(a, b *view) int {
	if a.standing != b.standing {
		if a.standing {
			return -1
		}
		return 1
	}
	return cmp.Or(cmp.Compare(b.asks, a.asks), b.asked.Compare(a.asked))
}

// view returns the view with that key, making it if need be.
func (e *Engine) view(key viewKey) *view {
	v := e.views[key]
	if v == nil {
		v = newView(key)
		e.views[key] = v
	}
	return v
}

// viewFor notes a question, and returns the view that serves it best: its own,
// or while that is not ready, one that is kept for a larger k.
func (e *Engine) viewFor(q Question, now time.Time) *view {
	own := e.view(keyOf(q))
	own.k, own.asks, own.asked = max(own.k, q.K), own.asks+1, now
	for key := own.key; key.Tier < len(tiers); key.Tier++ {
		if v := e.views[key]; v.readyFor(q.K) {
			return v
		}
	}
	return own
}

// recall returns what is known of each branch of an inquiry on v, and the
// memory to start from. A new view of some branches borrows from the view of all.
func (e *Engine) recall(v *view, in *inquiry) ([]topk.Branch, *topk.Memory) {
	memory, lender := v.memory, v
	whole := v.key
	whole.Where = ""
	if w := e.views[whole]; memory == nil && w.readyFor(1) {
		memory, lender = w.memory.Borrowed(), w
	}
	var wider []*view
	for _, w := range e.views {
		if w != v && w.key.covers(v.key) && len(w.reports) > 0 {
			wider = append(wider, w)
		}
	}
	slices.SortFunc(wider, func(a, b *view) int { return cmp.Or(len(b.key.Prefix)-len(a.key.Prefix), byWorth(a, b)) })
	in.growth = v.growth
	if len(wider) > 0 {
		in.growth = cmp.Or(v.growth, wider[0].growth)
	}
	// A snapshot from before the window says nothing about it.
	usable := func(v *view, name string) *topk.Report {
		if r := v.reports[name].Report; r != nil && r.Snapshot.TakenAtMillis >= 1000*v.key.Since {
			return r
		}
		return nil
	}
	branches := in.branches()
	for b := range branches {
		br := &branches[b]
		br.Last = cmp.Or(usable(lender, br.Name), usable(v, br.Name))
		for i := 0; br.Last == nil && br.Wider == nil && i < len(wider); i++ {
			if br.Wider = usable(wider[i], br.Name); br.Wider != nil && wider[i].key.Prefix != v.key.Prefix {
				// Its bounds hold for the narrower prefix, but its total does not.
				br.Wider = new(*br.Wider)
				br.Wider.Total = 0
			}
		}
	}
	return branches, memory
}

// learn takes the lesson of an inquiry that set off when the view's memory was from.
func (v *view) learn(in *inquiry, from *topk.Memory, lesson topk.Lesson) {
	// If another inquiry has replaced the memory meanwhile, that one stands, unless
	// this is for a larger k, or has made a plan for the same k from later snapshots.
	newer := lesson.Replanned && in.start.After(v.planned)
	if !lesson.Failed && (v.memory == from || lesson.Memory != nil && (!v.readyFor(lesson.Memory.K) || newer && lesson.Memory.K == v.memory.K)) {
		v.memory = cmp.Or(lesson.Memory, v.memory)
		v.unsettled = v.unsettled || lesson.Unsettled
		if newer {
			v.planned = in.start
		}
	}
	var rise, total float64
	for b, report := range lesson.Reports {
		if report == nil {
			continue
		}
		name := in.roster.Members[b].Name
		old, known := v.reports[name]
		if v.standing && (!known || lesson.Replanned) {
			// What is on disk would bound this branch badly after a crash, or not at all.
			v.saved = time.Time{}
		}
		if elapsed := in.start.Sub(old.since).Seconds(); known && elapsed > 0 && !old.since.IsZero() {
			rise, total = rise+(report.Total-old.Total)/elapsed, total+report.Total
		}
		if !known || (!lesson.Failed || !v.readyFor(1)) && !old.since.After(in.start) {
			v.reports[name] = remembered{report, in.start}
		}
	}
	if total > 0 {
		v.growth = max(0, rise/total)
	}
	v.unsaved = true
	v.measure()
}

// forgetOthers drops the reports of branches that the view no longer covers.
func (v *view) forgetOthers(in *inquiry) {
	if len(v.reports) <= len(in.roster.Members) {
		return
	}
	kept := make(map[string]remembered, len(in.roster.Members))
	for _, m := range in.roster.Members {
		if r, known := v.reports[m.Name]; known {
			kept[m.Name] = r
		}
	}
	v.reports = kept
}

func (v *view) measure() {
	v.bytes = 0
	if v.memory != nil {
		v.bytes = v.memory.Bytes()
	}
	for _, r := range v.reports {
		v.bytes += r.Bytes()
	}
}

// evict forgets the views that are out of use, and the least valuable ones beyond the limits.
func (e *Engine) evict(now time.Time) (evicted []*view) {
	count, bytes := 0, 0
	for _, v := range slices.SortedFunc(maps.Values(e.views), byWorth) {
		fits := v.standing || count < maxViews && bytes+v.bytes <= viewsBytes
		if busy := len(v.gathering)+len(v.running) > 0 || v.tending; busy || fits && v.inUse(now) {
			count, bytes = count+1, bytes+v.bytes
		} else {
			delete(e.views, v.key)
			evicted = append(evicted, v)
		}
	}
	e.metrics.views.Set(float64(count))
	e.metrics.viewBytes.Set(float64(bytes))
	return evicted
}
