package fleet

// This file tells branches the time. docs/reference/time.md has the whole design.
//
// Every request carries the coordinator's time, and a branch believes it if one of its
// own clocks agrees. If neither does, the branch needs a correction, which it cannot check.
// So a coordinator sends corrections only while its clock agrees with most of the fleet's,
// counting itself and every branch on the roster. A wrong coordinator thus misleads nobody.
// A correction gives the median of the agreeing clocks, because the coordinator's own may
// be off by up to the tolerance.

import (
	"slices"
	"time"

	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/core/wire"
)

// An exchange that takes clockPrecision or longer is too slow to measure a branch's clock by.
const clockPrecision = 5 * time.Second

// An instant is read from two clocks: the process's monotonic one, and the wall clock.
type instant struct{ monotonic, wall time.Time }

func (f *Fleet) now() instant { return instant{time.Now(), f.config.Now().Round(0)} }

// jumpTo returns how far the wall clock was moved between two instants.
func (a instant) jumpTo(b instant) time.Duration {
	return b.wall.Sub(a.wall) - b.monotonic.Sub(a.monotonic)
}

// A clockSample compares a branch's clocks with the coordinator's.
type clockSample struct {
	at instant
	// skew is how far the branch's wall clock was ahead. Of the values that the round trip allows, it is the nearest to 0.
	skew time.Duration
	// clocks is nil unless the branch needs a correction. It read them, and dated a
	// snapshot takenAt, between earliest and latest by the coordinator's clock. All are in milliseconds.
	clocks                    *wire.Clocks
	takenAt, earliest, latest int64
}

func (f *Fleet) clockTolerance() time.Duration {
	return window.ClockTolerance(time.Duration(f.config.Hello.HourSeconds) * time.Second)
}

// measureClock takes a sample from a reply. The branch read its clocks at some time between asked and now.
func (s *session) measureClock(reply *wire.Reply, asked instant) {
	f := s.branch.fleet
	now := f.now()
	elapsed := now.monotonic.Sub(asked.monotonic)
	if elapsed >= min(clockPrecision, 2*f.clockTolerance()) || asked.jumpTo(now).Abs() > f.clockTolerance() {
		return
	}
	if standing := reply.Standing; standing.GetBoot() != 0 {
		s.branch.booted = branchBoot{standing.Boot, int64(f.config.Uptime().Elapsed/time.Second) - standing.UptimeSeconds}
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

// A majority records that most of the fleet's clocks agreed with the coordinator's at an instant, and how far ahead of it their median was.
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
		believed = takenAt
		if earliest <= believed && believed <= latest {
			return nil
		}
	}
	return &wire.Clocks{UptimeMillis: clocks.UptimeMillis, TimeMillis: min(max(believed, earliest), latest)}
}

// skew returns how far a connected branch's wall clock is ahead of the coordinator's.
func (b *branch) skew(now instant) (_ time.Duration, known bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.sessions) == 0 {
		return 0, false
	}
	// If our wall clock has been moved since the sample, its skew has changed by as much.
	c := b.sessions[len(b.sessions)-1].clock
	return c.skew - c.at.jumpTo(now), c.at != instant{}
}

// slowBy returns by how much a snapshot is dated before it was asked for, as it is after a virtual machine's pause.
// That is 0 within the tolerance, and if the other branches' clocks show that the coordinator's is fast.
func (s *session) slowBy(snapshot *wire.Snapshot, asked time.Time) time.Duration {
	f, slow := s.branch.fleet, asked.Sub(time.UnixMilli(snapshot.TakenAtMillis))
	if slow <= f.clockTolerance() {
		return 0
	}
	const decisive = 8 // a lead that spares every reply a walk through a large roster
	now, lead := f.now(), 0
	for _, m := range f.Members().All {
		switch skew, known := m.branch.skew(now); {
		case !known || m.branch == s.branch:
		case skew < -f.clockTolerance():
			lead--
		default:
			lead++
		}
		if max(lead, -lead) == decisive {
			break
		}
	}
	if lead < 0 || asked.After(now.wall) {
		return 0
	}
	return slow
}

// clockVotes returns the skews of the connected branches whose clocks agree with the coordinator's, and how many do not.
func (f *Fleet) clockVotes(now instant) (agreeing []time.Duration, differing int) {
	members := f.Members().All
	agreeing = make([]time.Duration, 0, len(members)+1)
	for _, m := range members {
		if skew, known := m.branch.skew(now); known && skew.Abs() <= f.clockTolerance() {
			agreeing = append(agreeing, skew)
		} else if known {
			differing++
		}
	}
	return agreeing, differing
}

// countClocks sets majorityTime, by whether most of the fleet's clocks agree with the coordinator's.
func (f *Fleet) countClocks() {
	now := f.now()
	votes, _ := f.clockVotes(now)
	votes = append(votes, 0) // our own
	slices.Sort(votes)
	if 2*len(votes) > len(f.Members().All)+1 {
		f.majorityTime.Store(&majority{now, votes[len(votes)/2]})
	} else {
		f.majorityTime.Store(nil)
	}
	f.clockDoubted.Store(f.majorityTime.Load() == nil)
}

// seenAt returns a snapshot's time for its mark. A clock that is slow would date it before an acceptance
// that it followed, so one that is in doubt yields to the branch's if that is later.
func (f *Fleet) seenAt(snapshot *wire.Snapshot) int64 {
	if !f.clockDoubted.Load() {
		return time.Now().Unix()
	}
	return time.Now().Add(max(time.UnixMilli(snapshot.TakenAtMillis).Sub(f.config.Now()), 0)).Unix()
}

// tellTime adds the time to a request, and how far it has been set. It also adds a correction if the branch needs one, the coordinator's
// clock agrees with the majority, and that clock has not been moved between the sample and the count.
func (f *Fleet) tellTime(request *wire.Request, sample clockSample) *wire.Request {
	now, up, steps := f.config.Now(), f.config.Uptime(), f.clockSteps.Load()
	request.SentAtMillis, request.ClockId, request.ClockSteps = now.UnixMilli(), steps.ID, steps.sumAt(now, up)
	request.ClockStepsOpen = steps.isOpen(up)
	if m := f.majorityTime.Load(); m != nil && sample.clocks != nil && sample.at.jumpTo(m.at).Abs() <= f.clockTolerance()/2 {
		request.Correction = f.correct(sample, m.ahead)
	}
	return request
}
