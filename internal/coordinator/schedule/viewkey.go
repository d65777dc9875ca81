package schedule

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// A viewKey is what questions must have in common to build on one another. It
// gives a window by the age of its edges, so a window that slides keeps its key.
type viewKey struct {
	// Keys is the selection without its window.
	Keys         item.Selection
	Since, Until window.Age
	// Before is the start of the earlier window, if the values depend on that.
	Before window.Age `json:",omitzero"`
	// Where is in JSON with its values sorted, or empty for the whole roster.
	Where string
	Tier  int
}

// bytes is the memory of the key's texts, which the asker chooses. The view's newest outcome may hold a second copy of the selection's.
func (key viewKey) bytes() int {
	f := key.Keys.Filter
	return len(key.Where) + 2*(len(key.Keys.Prefix)+len(f.Contains)+len(f.Exclude)+len(f.Suffix))
}

// tiers keeps views for very different k apart, so that one question for
// thousands of items does not lengthen every later question for ten.
var tiers = []int{150, 1500, plan.MaxK}

func tierOf(k int) int {
	tier, _ := slices.BinarySearch(tiers, k)
	return tier
}

func (s *Scheduler) keyOf(q *Question) viewKey {
	key := viewKey{Keys: q.Selection, Where: whereOf(q), Tier: tierOf(q.K)}
	key.Keys.Since, key.Keys.Until = 0, 0
	key.Since = window.AgeOf(q.Selection.Since, q.arrived, s.hour())
	key.Until = window.AgeOf(q.Selection.Until, q.arrived, s.hour())
	if q.Selection.Rises() {
		key.Before = window.AgeOf(q.Before.Since, q.arrived, s.hour())
	}
	return key
}

func (s *Scheduler) hour() int64 { return int64(cmp.Or(s.config.Hour, time.Hour) / time.Second) }

// at returns what a question with this key selects at some time.
func (key viewKey) at(now time.Time) item.Selection {
	selection := key.Keys
	selection.Since = key.Since.At(now)
	selection.Until = key.Until.At(now)
	return selection
}

func whereOf(q *Question) string {
	if len(q.Where) == 0 {
		return ""
	}
	sorted := map[string][]string{}
	for label, values := range q.Where {
		sorted[label] = slices.Compact(slices.Sorted(slices.Values(values)))
	}
	text, _ := json.Marshal(sorted)
	return string(text)
}

func (key viewKey) where() (where map[string][]string) {
	// What does not parse selects the whole roster, and so warms a view that nobody asks for.
	_ = json.Unmarshal([]byte(key.Where), &where)
	return where
}

// slid returns about where an earlier window, if there is one, will be once its question's own has moved on by so many seconds.
func (s *Scheduler) slid(w item.Window, seconds int64, now time.Time) item.Window {
	if w == (item.Window{}) {
		return w
	}
	grid := window.At(now, s.hour())
	return item.Window{Since: grid.Floor(time.Unix(w.Since+seconds, 0)), Until: grid.Floor(time.Unix(w.Until+seconds, 0))}
}
