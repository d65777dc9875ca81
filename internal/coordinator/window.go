package coordinator

import (
	"net/http"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// latestUntil is the last second that an answer can name, in the year 9999.
const latestUntil = 253402300799

// readWindow gives a question its window, in Unix seconds, with 0 for an open end.
// It rounds only if it is asked to: only the asker knows whether that is harmless.
func (n *Node) readWindow(query *httpapi.Query, q *question) {
	var since, until int64
	now := n.config.Now()
	grid := n.gridFor(q, now)
	readEdge := func(name string) time.Time {
		if start, isDay := grid.ParseDay(query.Text(name), now); isDay {
			return start
		}
		return query.Time(name)
	}
	from, to := readEdge("since"), readEdge("until")
	// client.Question.Widen says what this gains, why it is off, and when to use it.
	widen := query.Bool("widen")
	if !widen {
		n.checkEdge(query, "since", from, grid)
		n.checkEdge(query, "until", to, grid)
	}
	var last time.Duration
	if text := query.Text("last"); query.Has("last") {
		var err error
		last, err = window.ParseLast(text)
		if err != nil {
			query.Failf("last: %v", err)
		} else if query.Has("since") {
			query.Failf("give last or since, not both")
		}
		from = now.Add(-last)
	}
	if !from.IsZero() {
		since = from.Unix()
		if widen || last > 0 {
			since = max(grid.Floor(from), 0)
			// A retention starts at a midnight UTC, which may be in the middle of the fleet's day.
			if oldest := n.oldestKept(); from.Unix() >= oldest {
				since = max(since, oldest)
			}
		}
	}
	if !to.IsZero() {
		until = to.Unix()
		if widen {
			until = grid.Ceil(to)
		}
	}
	if until > latestUntil {
		until = 0
	}
	// A question with no window stays one, and covers all that each branch keeps: see coverage.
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
	case until == 0 || until > since && !to.Before(from):
	case last > 0:
		query.Failf("last counts back from now, to %s, and until must be after that: give since in place of last", formatTime(from.Unix()))
	default:
		query.Failf("until must be after since")
	}
	q.read, q.fromNow, q.Selection.Since, q.Selection.Until = now, query.Has("last"), since, until
}

func (n *Node) calendar() window.Calendar { return n.ledger.Settings().Calendar(n.hourSeconds()) }

// gridFor returns the times that branches keep for a question. They have the totals of more days than they have each key's counts of.
func (n *Node) gridFor(q *question, now time.Time) window.Grid {
	c := n.calendar()
	today := c.DateOf(now.Unix())
	switch {
	case n.config.Retention > 0:
		return c.Grid(now)
	case q.Key == item.AllKeys && q.Selection == item.Selection{Since: q.Selection.Since, Until: q.Selection.Until}:
		return c.Grid(now).WithDaysFrom(c.Start(today.Month().AddMonths(-window.KeptMonths)))
	}
	return c.Grid(now).WithDaysFrom(c.Start(today - window.KeptDays))
}

// checkClock refuses an answer whose window was counted back from the coordinator's clock, if most
// of the branches that answered contradict that clock. The window would then not be the one asked
// for: on a clock that is fast it could lie in the future. Their snapshots were asked for at asked.
func (n *Node) checkClock(asked time.Time, parts []answerPart) error {
	tolerance := window.ClockTolerance(n.config.Hour)
	earliest, latest := asked.Add(-tolerance), n.config.Now().Add(tolerance)
	var agreeing int
	var others []time.Time
	for _, p := range parts {
		switch {
		case p.missing:
		case p.takenAt.Before(earliest) || p.takenAt.After(latest):
			others = append(others, p.takenAt)
		default:
			agreeing++
		}
	}
	if len(others) <= agreeing {
		return nil
	}
	slices.SortFunc(others, time.Time.Compare)
	return httpapi.Problemf(http.StatusServiceUnavailable,
		"this coordinator cannot tell what time it is: its clock says %s, and most branches' about %s. Set its clock, ask another, or name the window with since",
		formatTime(asked.Unix()), formatTime(others[len(others)/2].Unix()))
}

func (n *Node) checkEdge(query *httpapi.Query, name string, t time.Time, grid window.Grid) {
	if !t.IsZero() && !grid.Allows(t) {
		query.Failf("%s must be on a whole hour of the fleet (%v) or one of its midnights, or within the last two on a multiple of %v, such as %s or %s; or add widen=true",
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

// oldestKept returns the start of the fleet's retention, or 0 if it has none.
func (n *Node) oldestKept() int64 {
	if n.config.Retention == 0 {
		return 0
	}
	return window.OldestKept(n.config.Now(), n.config.Hour, n.config.Retention)
}

// lengthSoFar returns how many seconds of a window with a start lie before an answer's snapshots, by the middle one.
// Every rate rests on this: the question may have waited for them, or they may be an earlier question's.
// The time of asking serves only if no branch has answered.
func lengthSoFar(s item.Selection, parts []answerPart, asked time.Time) float64 {
	if s.Since == 0 {
		return 0
	}
	taken := make([]int64, 0, len(parts))
	for _, p := range parts {
		if !p.missing {
			taken = append(taken, p.takenAt.UnixMilli())
		}
	}
	end := asked.UnixMilli()
	if len(taken) > 0 {
		slices.Sort(taken)
		end = taken[len(taken)/2]
	}
	if s.Until != 0 {
		end = min(end, 1000*s.Until)
	}
	return float64(max(1, end-1000*s.Since)) / 1000
}
