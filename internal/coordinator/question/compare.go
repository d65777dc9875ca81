package question

import (
	"cmp"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

const (
	// mostRises is the largest k of a question by rise.
	mostRises = 1000
	// The rises are chosen among candidatesEach times as many items, and at least leastCandidates, which is still a small question.
	candidatesEach, leastCandidates = 3, 150
	// A question may take one part in lastPartOfStep of a step to reach the branches, which is 1.5 s of five minutes.
	lastPartOfStep = 200
)

// readComparison reads compare and sort, once the question has its window.
func (svc *Service) readComparison(query *httpapi.Query, q *Request) {
	order := query.Text("sort")
	if before, given := svc.readEarlier(query, q, order == client.ByRise); given {
		q.Before, q.Also, q.Windows = before, q.Also.With(item.Before), append(q.Windows, before)
	}
	switch {
	case !query.Has("sort") || order == "total":
	case order != "rise":
		query.Failf("sort must be total or rise, not %q", order)
	case !query.Has("compare"):
		query.Failf("sort=rise needs compare, such as compare=1d")
	case q.K > mostRises:
		query.Failf("with sort=rise, k must be at most %d", mostRises)
	case len(q.Sources) > 0:
		query.Failf("sources add up counts, and cannot be given with sort=rise")
	default:
		q.Selection.Depth += item.ByRise
		q.Rises, q.K, q.Also = q.K, max(candidatesEach*q.K, leastCandidates), q.Also.With(item.Now)
	}
}

// readEarlier returns the window that compare names, if it is given.
func (svc *Service) readEarlier(query *httpapi.Query, q *Request, byRise bool) (_ item.Window, given bool) {
	shift, err := window.ParseShift(query.Text("compare"))
	switch step := time.Duration(window.Step(svc.hourSeconds())) * time.Second; {
	case !query.Has("compare"):
	case err != nil:
		query.Failf("compare: %v", err)
	case shift.Length%step != 0:
		query.Failf("compare must be a multiple of %v, not %v", step, shift.Length)
	case q.Selection.Since == 0:
		query.Failf("compare needs a window with a start: give last or since")
	default:
		return svc.earlierWindow(query, q, shift, byRise), true
	}
	return item.Window{}, false
}

// earlierWindow moves a window back. An open end is taken to be now. Branches keep fewer edges the older those are, so
// the result is widened. A time that the asker has named is moved only with widen, as in the question's own window.
// A rise is a plain difference, so its earlier window may not be widened, but to the end of the step that is still open.
func (svc *Service) earlierWindow(query *httpapi.Query, q *Request, shift window.Shift, byRise bool) item.Window {
	s, now := q.Selection, q.Read
	// The two hours of steps count from the start of the present one, so that the last hour can be held against the one before.
	step := window.Step(svc.hourSeconds())
	grid, end := svc.gridFor(q, time.Unix(now.Unix()/step*step, 0)), now
	ended := s.Until != 0 && s.Until <= now.Unix()
	if ended {
		end = time.Unix(s.Until, 0)
	}
	from, to := grid.Earlier(time.Unix(s.Since, 0), shift), grid.Earlier(end, shift)
	if !ended {
		to = to.Truncate(time.Second).Add(time.Second) // the present second is in the window
	}
	w := item.Window{Since: grid.Floor(from), Until: grid.Ceil(to)}
	switch moved := w.Since != from.Unix() && !query.Has("last") || w.Until != to.Unix() && ended; {
	case w.Since <= 0 || w.Since < svc.OldestKept():
		query.Failf("the fleet keeps nothing before %s: compare with a later window", formatTime(svc.OldestKept()))
	case byRise && (w.Since != from.Unix() || w.Until-to.Unix() >= step || (to.Sub(from)-end.Sub(time.Unix(s.Since, 0))).Abs() > time.Second):
		query.Failf("a rise needs windows of one length, and branches keep the earlier one only as %s to %s. %s, whose change compares rates",
			formatTime(w.Since), formatTime(w.Until), adviceOnRise(grid, from, to, now, shift))
	case moved && !query.Bool("widen"):
		query.Failf("branches keep the earlier window only as %s to %s: ask for times that they keep of both, or add widen=true", formatTime(w.Since), formatTime(w.Until))
	}
	return w
}

// adviceOnRise names a window that has ended and allows a rise, and whose earlier one is near the times from and to.
func adviceOnRise(grid window.Grid, from, to, now time.Time, shift window.Shift) string {
	last := grid.Floor(to)
	for _, first := range []int64{grid.Floor(from), grid.Ceil(from), grid.Floor(time.Unix(last-1, 0))} {
		since, until := grid.Earlier(time.Unix(first, 0), shift.Reversed()), grid.Earlier(time.Unix(last, 0), shift.Reversed())
		isKept := grid.Floor(since) == since.Unix() && grid.Floor(until) == until.Unix() && !until.After(now)
		if isKept && first < last && until.Unix()-since.Unix() == last-first {
			return "Ask since " + formatTime(since.Unix()) + " until " + formatTime(until.Unix()) + ", or sort by total"
		}
	}
	return "Ask for whole hours or days that have ended, or sort by total"
}

// keepPace moves the end of a rise's earlier window on by the steps that have begun since the question was read.
// An open window runs to its snapshots, so it has grown meanwhile. If it is about to outlast the earlier one,
// the question first waits for that step to end, since a branch that it reached later would be left out.
func (svc *Service) keepPace(q *Request) {
	step, now := window.Step(svc.hourSeconds()), svc.Now()
	next := time.Unix((now.Unix()/step+1)*step, 0)
	if left := next.Sub(now); left < time.Duration(step)*time.Second/lastPartOfStep && q.Selection.Outlasts(q.Before, next.Unix()) {
		time.Sleep(left)
	}
	end := (svc.Now().Unix()/step + 1) * step
	q.Before.Until = max(q.Before.Until, q.Before.Since+min(end, cmp.Or(q.Selection.Until, end))-q.Selection.Since)
}

// comparison describes the earlier window of an answer whose own has lasted so many seconds.
func (svc *Service) comparison(q *Request, snapshots answer.Snapshots, missing []client.Missing, length float64) *client.Earlier {
	var parts []answerPart
	for name, s := range snapshots {
		if s.Before != nil {
			parts = append(parts, answerPart{branch: name, sinceSeq: s.Before.SinceSeq, seq: s.Before.Seq, counted: s.Coverage})
		}
	}
	coverage := svc.answerCoverage(q.Selection.In(q.Before), item.CounterSet(0).With(q.Selection.Counter), parts, missing)
	return &client.Earlier{
		Since: *windowEnd(q.Before.Since), Until: *windowEnd(q.Before.Until), PartlyCounted: coverage.PartlyCounted, LateStart: coverage.LateStart,
		BytesServed: coverage.BytesServed, WrittenOff: coverage.WrittenOff, LengthRatio: float64(q.Before.Until-q.Before.Since) / length,
	}
}
