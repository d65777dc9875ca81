package fleet

// Every request tells a branch the time, and the branch believes it if one of its
// own clocks agrees. A branch whose clocks do not agree needs a correction, and
// cannot check it. So a coordinator sends corrections only while its clock is
// that of a majority, counting itself and every branch on the roster. A
// coordinator with a wrong clock therefore misleads nobody. One that is off by less
// than the tolerance is still of the majority, so a correction gives that
// majority's median time, and not the coordinator's own.

import (
	"slices"
	"time"

	"github.com/fernway/treetop/internal/store"
	"github.com/fernway/treetop/internal/wire"
)

// clockPrecision is the longest exchange from which a clock's error is judged.
const clockPrecision = 5 * time.Second

// An instant is read from two clocks: the process's monotonic one, and the wall clock.
type instant struct{ monotonic, wall time.Time }

func (f *Fleet) now() instant { return instant{time.Now(), f.config.Now().Round(0)} }

// stepTo returns how far the wall clock was moved between two instants.
func (a instant) stepTo(b instant) time.Duration {
	return b.wall.Sub(a.wall) - b.monotonic.Sub(a.monotonic)
}

// A clockSample compares a branch's clocks with the coordinator's.
type clockSample struct {
	at instant
	// skew is the least by which the branch's wall clock was ahead.
	skew time.Duration
	// correction is what the coordinator would tell the branch, or nil if that needs none.
	correction *wire.Clocks
}

func (f *Fleet) clockTolerance() time.Duration {
	return store.ClockTolerance(time.Duration(f.config.Hello.HourSeconds) * time.Second)
}

// measureClock uses that the branch read its clocks between asked and now.
func (s *session) measureClock(reply *wire.Reply, asked instant) {
	f := s.branch.fleet
	now := f.now()
	elapsed := now.monotonic.Sub(asked.monotonic)
	if elapsed >= min(clockPrecision, 2*f.clockTolerance()) || asked.stepTo(now).Abs() > f.clockTolerance() {
		return
	}
	wall := reply.Snapshot.TakenAtMillis
	s.clock = clockSample{at: now}
	if clocks := reply.Standing.GetClocks(); clocks != nil {
		wall = clocks.TimeMillis
		s.clock.correction = &wire.Clocks{UptimeMillis: clocks.UptimeMillis, TimeMillis: now.wall.Add(-elapsed / 2).UnixMilli()}
	}
	// The bound keeps sums of durations from overflowing.
	const century = 100 * 365 * 24 * time.Hour
	least := min(max(time.UnixMilli(wall).Sub(now.wall), -century), century)
	s.clock.skew = min(max(least, 0), least+elapsed)
}

// A majority is most of the fleet's clocks. Their median was so far ahead of the coordinator's at an instant.
type majority struct {
	at    instant
	ahead time.Duration
}

// countClocks finds out whether the coordinator's clock is that of a majority.
func (f *Fleet) countClocks() {
	now, branches, votes := f.now(), f.currentLineup().branches, []time.Duration{0}
	for _, b := range branches {
		b.mu.Lock()
		if n := len(b.sessions); n > 0 {
			// A sample from before a step of our clock says nothing for the new time.
			if c := b.sessions[n-1].clock; c.at != (instant{}) && (c.skew-c.at.stepTo(now)).Abs() <= f.clockTolerance() {
				votes = append(votes, c.skew-c.at.stepTo(now))
			}
		}
		b.mu.Unlock()
	}
	if slices.Sort(votes); 2*len(votes) > len(branches)+1 {
		f.majorityTime.Store(&majority{now, votes[len(votes)/2]})
	} else {
		f.majorityTime.Store(nil)
	}
}

// tellTime adds the time to a request, and the sample's correction if the
// coordinator's clock was then set as the majority's is.
func (f *Fleet) tellTime(request *wire.Request, sample clockSample) *wire.Request {
	request.SentAtMillis = f.config.Now().UnixMilli()
	if m, c := f.majorityTime.Load(), sample.correction; m != nil && c != nil && sample.at.stepTo(m.at).Abs() <= f.clockTolerance()/2 {
		request.Correction = &wire.Clocks{UptimeMillis: c.UptimeMillis, TimeMillis: c.TimeMillis + m.ahead.Milliseconds()}
	}
	return request
}
