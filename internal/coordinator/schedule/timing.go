package schedule

import (
	"time"

	"github.com/fernway/treetop/client"
)

// timeRound notes, for the explanation, how far a round has come. One more of its members has just
// been settled, with the reply to a call or else with nil.
func (s *Scheduler) timeRound(now time.Time, r *round, replied *Call) {
	described, settled, took := r.describe(), r.asked-r.open, now.Sub(r.start).Seconds()
	if settled == (r.asked+1)/2 {
		described.HalfSeconds = took
	}
	if settled == (9*r.asked+9)/10 {
		described.NinetySeconds, described.Ninetieth = took, s.timeCall(now, r, replied)
	}
	if r.open == 0 || r.mayOverlap() {
		described.Last = s.timeCall(now, r, replied)
	}
}

// timeCall divides the time from a round's start until a reply. It returns nil if the link has not timed that.
func (s *Scheduler) timeCall(now time.Time, r *round, c *Call) *client.CallTimes {
	if c == nil || c.ended || r.job.isUpkeep() || s.config.Progress == nil {
		return nil
	}
	link := s.config.Progress(c).Timing
	if link.Total == 0 {
		return nil
	}
	// Each part is cut to what is left, so that they add up whatever the branch has said.
	left := max(now.Sub(r.start), 0)
	take := func(d time.Duration) float64 {
		d = min(max(d, 0), left)
		left -= d
		return d.Seconds()
	}
	return &client.CallTimes{
		HeldSeconds: take(c.sent.Sub(r.start)), CoordinatorSeconds: take(now.Sub(c.sent) - link.Total),
		RoundTripSeconds: take(link.RoundTrip), BranchSeconds: take(link.Work), ShareSeconds: take(link.Share),
		SendingSeconds: take(link.Total), Repaired: link.Repaired,
	}
}
