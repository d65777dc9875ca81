package coordinator

import (
	"time"

	"github.com/fernway/treetop/internal/httpapi"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/store"
	"github.com/fernway/treetop/internal/window"
)

// longestLast keeps the start of a window well after 1970.
const longestLast = 10 * 366 * 24 * time.Hour

// readWindow returns the window to use, in Unix seconds, with 0 for an open end.
// It rounds only if it is asked to: only the asker knows whether that is harmless.
func (n *Node) readWindow(query *httpapi.Query) (since, until int64) {
	now := n.config.Now()
	grid := window.At(now, n.hourSeconds())
	from, to := query.Time("since"), query.Time("until")
	last, widen := query.Duration("last", longestLast), query.Bool("widen")
	if !widen {
		n.checkEdge(query, "since", from, grid)
		n.checkEdge(query, "until", to, grid)
	}
	switch {
	case !query.Has("last"):
	case query.Has("since"):
		query.Failf("give last or since, not both")
	case last == 0:
		query.Failf("last must be more than 0, such as 15m")
	default:
		from = now.Add(-last)
	}
	if !from.IsZero() {
		if since = from.Unix(); widen || last > 0 {
			since = max(grid.Floor(from), 0)
		}
	}
	if !to.IsZero() {
		if until = to.Unix(); widen {
			until = grid.Ceil(to)
		}
	}
	// A question with no window stays one, and covers all that each branch keeps: see keptSince.
	if oldest := n.oldestKept(); oldest != 0 && (since != 0 || until != 0) {
		if since == 0 {
			since = oldest
		}
		if since < oldest || until != 0 && until <= oldest {
			query.Failf("the fleet keeps nothing before %s: ask for a later window", formatTime(oldest))
		}
	}
	switch {
	case since > now.Unix():
		query.Failf("since is in the future: it is %s at the coordinator", formatTime(now.Unix()))
	case until != 0 && (until <= since || last == 0 && to.Before(from)):
		query.Failf("until must be after since")
	}
	return since, until
}

func (n *Node) checkEdge(query *httpapi.Query, name string, t time.Time, grid window.Grid) {
	if !t.IsZero() && !grid.Allows(t) {
		query.Failf("%s must be on a whole hour of the fleet (%v), or within the last two on a multiple of %v, such as %s or %s; or add widen=true",
			name, n.config.Hour, time.Duration(window.Step(n.hourSeconds()))*time.Second, formatTime(grid.Floor(t)), formatTime(grid.Ceil(t)))
	}
}

func (n *Node) hourSeconds() int64 { return int64(n.config.Hour / time.Second) }

func formatTime(unix int64) string { return time.Unix(unix, 0).UTC().Format(time.RFC3339) }

func windowEnd(unix int64) *time.Time {
	if unix == 0 {
		return nil
	}
	return new(time.Unix(unix, 0).UTC())
}

// keptSince returns the start of the retention if a selection has no window, or else nil.
//
// Such a question is not turned into a window from that time. A branch that cannot
// place that edge, or has had a replay since, would have to refuse it for weeks,
// and each midnight would part it from the reports that bound missing branches.
func (n *Node) keptSince(selection item.Selection) *time.Time {
	if selection.Windowed() {
		return nil
	}
	return windowEnd(n.oldestKept())
}

// oldestKept returns the start of the fleet's retention, or 0 if it has none.
func (n *Node) oldestKept() int64 {
	if n.config.Retention == 0 {
		return 0
	}
	return store.OldestKept(n.config.Now(), n.config.Hour, n.config.Retention)
}
