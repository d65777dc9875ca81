package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Work that waits for a core can no longer share a call, or be passed by something more urgent. So calls leave
// no faster than the cores can deal with their replies, and the reads wait here instead.
//
// A reply comes long after its call has left, so the wait for a core tells too late how fast that is. The scheduler
// predicts it instead. It counts work in units of effort, and holds those against the time that the process has really used.
const (
	// A read is one unit of effort, with one more for each effortBytes of its reply. The call that carries it is callEffort.
	callEffort, effortBytes = 2, 3000
	// The cores are looked at every coresEvery.
	coresEvery = 100 * time.Millisecond
	// A unit takes at most mostEffort packets' time at the port, so that a flood cannot stop the calls.
	mostEffort = 20
	// What can wait leaves pressed cores to the questions, but for at most mostPressed.
	mostPressed = time.Minute
)

const (
	coresHalfLife, coreBurst, longBacklog = time.Second, 100 * time.Millisecond, 200 * time.Millisecond
	pressedBusy, gain                     = 0.7, 0.7
)

type cores struct {
	// At sampled the process had used so much processor time. Replies of so much effort have come since.
	sampled time.Time
	used    time.Duration
	effort  float64
	// busy is the part of the cores that has lately been in use, and effortRate the effort of each second.
	busy, effortRate float64
	// effortSeconds is the pause for a unit of effort.
	effortSeconds float64
	// coresFree is when the pauses of all calls so far have passed.
	coresFree time.Time
	// calm is when the cores were last seen not to be pressed by questions.
	calm time.Time
}

// effortOf returns the effort of so many calls, with so many reads and bytes of replies in all.
func effortOf(calls, reads, bytes float64) float64 {
	return callEffort*calls + reads + bytes/effortBytes
}

func (s *Scheduler) measureCores(now time.Time) {
	elapsed := now.Sub(s.sampled).Abs()
	if elapsed < coresEvery || s.config.Load == nil {
		return
	}
	used, backlog := s.config.Load()
	busy := min(1, (used-s.used).Seconds()/elapsed.Seconds()/float64(cmp.Or(s.config.Cores, usualCores)))
	weight := 1 - math.Exp2(-elapsed.Seconds()/coresHalfLife.Seconds())
	s.busy += weight * (busy - s.busy)
	s.effortRate += weight * (s.effort/elapsed.Seconds() - s.effortRate)
	s.sampled, s.used, s.effort = now, used, 0

	// The time of idle cores goes mostly on other things than calls, so it counts for less. A backlog must be worked off.
	demand := gain*s.busy*s.busy + backlog.Seconds()/longBacklog.Seconds()/4
	s.effortSeconds = min(demand/max(s.effortRate, 1), mostEffort*s.Port.seconds(0, 0)/2)
	if s.busy < pressedBusy || !slices.ContainsFunc(s.jobs, func(j *job) bool { return !j.isUpkeep() }) {
		s.calm = now
	}
}

// isPressed reports whether work that nobody waits for should leave the cores to the questions.
func (s *Scheduler) isPressed(now time.Time) bool {
	return s.calm.Before(s.sampled) && now.Sub(s.calm) < mostPressed
}

// nextCall returns when the port and the cores both have room for one.
func (s *Scheduler) nextCall() time.Time {
	return later(s.portFree.Add(-portBurst), s.coresFree.Add(-coreBurst))
}
