package coordinator

import (
	"time"

	"github.com/fernway/treetop/internal/httpapi"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/store"
)

// readWindow returns the window to use, in Unix seconds, with 0 for an open end.
// It never rounds: only the asker knows which way would be harmless.
func (n *Node) readWindow(query *httpapi.Query) (since, until int64) {
	since, until = n.readHour(query, "since"), n.readHour(query, "until")
	now := n.config.Now()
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
	case until != 0 && until <= since:
		query.Failf("until must be after since")
	}
	return since, until
}

func (n *Node) readHour(query *httpapi.Query, name string) int64 {
	t := query.Time(name)
	if t.IsZero() {
		return 0
	}
	step := int64(n.config.Hour / time.Second)
	if before := t.Unix() / step * step; !t.Equal(time.Unix(before, 0)) {
		query.Failf("%s must be on a whole hour of the fleet (%v), such as %s or %s", name, n.config.Hour, formatTime(before), formatTime(before+step))
	}
	return t.Unix()
}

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
