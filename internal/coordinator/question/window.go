package question

import (
	"cmp"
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
func (svc *Service) readWindow(query *httpapi.Query, q *Request) {
	var since, until int64
	now := q.Read
	grid := svc.gridFor(q, now)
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
		svc.checkEdge(query, "since", from, grid)
		svc.checkEdge(query, "until", to, grid)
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
			if oldest := svc.OldestKept(); from.Unix() >= oldest {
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
	if oldest := svc.OldestKept(); oldest != 0 && (since != 0 || until != 0) {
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
	q.FromNow, q.Selection.Since, q.Selection.Until = query.Has("last"), since, until
	q.Windows = []item.Window{{Since: since, Until: until}}
}

// Calendar returns the fleet's.
func (svc *Service) Calendar() window.Calendar {
	return svc.Ledger.Settings().Calendar(svc.hourSeconds())
}

// gridFor returns the times that branches keep for a question. They have the totals of more days than they have each key's counts of.
func (svc *Service) gridFor(q *Request, now time.Time) window.Grid {
	c := svc.Calendar()
	today := c.DateOf(now.Unix())
	switch {
	case svc.Retention > 0:
		return c.Grid(now)
	case q.Key == item.AllKeys && q.Selection == item.Selection{Since: q.Selection.Since, Until: q.Selection.Until}:
		return c.Grid(now).WithDaysFrom(c.Start(today.Month().AddMonths(-window.KeptMonths)))
	}
	return c.Grid(now).WithDaysFrom(c.Start(today - window.KeptDays))
}

// checkClocks refuses an answer whose window was counted back from a coordinator's clock, if most
// of the branches that answered contradict that clock, or this one's. The window would then not be the one asked
// for: on a clock that is fast it could lie in the future. Their snapshots were asked for at asked.
func (svc *Service) checkClocks(q *Request, asked time.Time, parts []answerPart) error {
	if !q.FromNow {
		return nil
	}
	now := svc.Now()
	return cmp.Or(svc.checkClock(asked, now, parts), svc.checkClock(asked.Add(q.ahead), now.Add(q.ahead), parts))
}

func (svc *Service) checkClock(asked, now time.Time, parts []answerPart) error {
	tolerance := window.ClockTolerance(svc.Hour)
	earliest, latest := asked.Add(-tolerance), now.Add(tolerance)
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

func (svc *Service) checkEdge(query *httpapi.Query, name string, t time.Time, grid window.Grid) {
	if !t.IsZero() && !grid.Allows(t) {
		query.Failf("%s must be on a whole hour of the fleet (%v) or one of its midnights, or within the last two on a multiple of %v, such as %s or %s; or add widen=true",
			name, svc.Hour, time.Duration(window.Step(svc.hourSeconds()))*time.Second, formatTime(grid.Floor(t)), formatTime(grid.Ceil(t)))
	}
}

func (svc *Service) hourSeconds() int64 { return int64(svc.Hour / time.Second) }

func formatTime(unix int64) string { return time.Unix(unix, 0).UTC().Format(time.RFC3339) }

func windowEnd(unix int64) *time.Time {
	if unix == 0 {
		return nil
	}
	return new(time.Unix(unix, 0).UTC())
}

// OldestKept returns the start of the fleet's retention, or 0 if it has none.
func (svc *Service) OldestKept() int64 {
	if svc.Retention == 0 {
		return 0
	}
	return window.OldestKept(svc.Now(), svc.Hour, svc.Retention)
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
