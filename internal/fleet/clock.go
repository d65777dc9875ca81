package fleet

// Every request tells a branch the time, and the branch believes it if one of its
// own clocks agrees. A branch whose clocks do not agree needs a correction, and
// cannot check it. So a coordinator sends corrections only while its clock is
// that of a majority, counting itself and every branch on the roster. A
// coordinator with a wrong clock therefore misleads nobody. One that is off by less
// than the tolerance is still of the majority, so a correction goes by that
// majority's median time, and not by the coordinator's own.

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
	// clocks is nil unless the branch needs a correction. It read them, and dated a
	// snapshot takenAt, between earliest and latest by the coordinator's clock. All are in milliseconds.
	clocks                    *wire.Clocks
	takenAt, earliest, latest int64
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
	s.clock = clockSample{at: now, clocks: reply.Standing.GetClocks(), takenAt: wall, earliest: now.wall.Add(-elapsed).UnixMilli(), latest: now.wall.UnixMilli()}
	if s.clock.clocks != nil {
		wall = s.clock.clocks.TimeMillis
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

// correct returns the correction for a sample, given how far the true time is ahead of ours, or nil
// if the branch's timeline fits. It names the possible time that is nearest to the branch's own. The middle
// would be a better guess, but on an uneven path it would put a right timeline wrong.
func (f *Fleet) correct(sample clockSample, ahead time.Duration) *wire.Clocks {
	clocks, takenAt, earliest, latest := sample.clocks, sample.takenAt, sample.earliest+ahead.Milliseconds(), sample.latest+ahead.Milliseconds()
	believed := clocks.TimeMillis
	// A snapshot's time is the wall clock's until the branch has a timeline.
	if time.UnixMilli(takenAt).Sub(time.UnixMilli(believed)).Abs() > f.clockTolerance() {
		if believed = takenAt; earliest <= believed && believed <= latest {
			return nil
		}
	}
	return &wire.Clocks{UptimeMillis: clocks.UptimeMillis, TimeMillis: min(max(believed, earliest), latest)}
}

// countClocks finds out whether the coordinator's clock is that of a majority.
func (f *Fleet) countClocks() {
	now, members := f.now(), f.Members().All
	votes := make([]time.Duration, 1, 1+len(members)) // the first is our own
	for _, m := range members {
		b := m.branch
		b.mu.Lock()
		if n := len(b.sessions); n > 0 {
			// A sample from before a step of our clock says nothing for the new time.
			if c := b.sessions[n-1].clock; c.at != (instant{}) && (c.skew-c.at.stepTo(now)).Abs() <= f.clockTolerance() {
				votes = append(votes, c.skew-c.at.stepTo(now))
			}
		}
		b.mu.Unlock()
	}
	if slices.Sort(votes); 2*len(votes) > len(members)+1 {
		f.majorityTime.Store(&majority{now, votes[len(votes)/2]})
	} else {
		f.majorityTime.Store(nil)
	}
}

// tellTime adds the time to a request, and the sample's correction if the
// coordinator's clock was then set as the majority's is.
func (f *Fleet) tellTime(request *wire.Request, sample clockSample) *wire.Request {
	request.SentAtMillis = f.config.Now().UnixMilli()
	if m := f.majorityTime.Load(); m != nil && sample.clocks != nil && sample.at.stepTo(m.at).Abs() <= f.clockTolerance()/2 {
		request.Correction = f.correct(sample, m.ahead)
	}
	return request
}
