package link

import (
	"sync"
	"time"

	"github.com/fernway/treetop/internal/sys/prefetch"
	"github.com/fernway/treetop/internal/transport/link/protocol"
)

// A connection moves its alarm with nearly every packet, and the alarm seldom rings. So the alarms of one socket are
// an array of times, in which moving one is a store. They share a timer, and a goroutine when it goes off.
// Reading the whole array then takes a few microseconds, which is less than waking up does.

// The timer of a large fleet goes off at most once in alarmGrain.
const alarmGrain = time.Millisecond

type alarms struct {
	origin time.Time

	mu sync.Mutex // comes after an endpoint's
	// all[i] is due at due[i].
	all []*alarm
	due []time.Duration
	// The timer is set for armed, and no alarm is due before that.
	timer *time.Timer
	armed time.Duration
}

type alarm struct {
	place int
	ring  func()
	// needs is what ringing will touch.
	needs footprint
}

func newAlarms(origin time.Time) *alarms {
	s := &alarms{origin: origin, armed: protocol.Never}
	s.timer = time.AfterFunc(protocol.Never, s.ring)
	s.timer.Stop()
	return s
}

// add returns an alarm that is not set. It may still ring just after it has been moved or removed.
func (s *alarms) add(ring func(), needs footprint) *alarm {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := &alarm{len(s.all), ring, needs}
	s.all, s.due = append(s.all, a), append(s.due, protocol.Never)
	return a
}

// remove drops an alarm, which must not be set again.
func (s *alarms) remove(a *alarm) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := len(s.all) - 1
	s.all[last].place = a.place
	s.all[a.place], s.due[a.place] = s.all[last], s.due[last]
	s.all[last] = nil
	s.all, s.due = s.all[:last], s.due[:last]
}

// set has an alarm ring once, at some time since the origin.
func (s *alarms) set(a *alarm, at time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.due[a.place] = at
	s.arm(at)
}

func (s *alarms) arm(at time.Duration) {
	if at >= s.armed {
		return
	}
	s.armed = at
	if GatherFor(len(s.all)) >= alarmGrain {
		at = (at + alarmGrain - 1).Truncate(alarmGrain)
	}
	s.timer.Reset(max(at-time.Since(s.origin), 1)) // a timer that is already due can crash the race detector under synctest
}

func (s *alarms) ring() {
	var few [64]*alarm
	due := s.takeDue(few[:0])
	for i, a := range due {
		if i == 0 {
			a.needs.prefetchToSend()
		}
		if i+1 < len(due) {
			due[i+1].needs.prefetchToSend()
		}
		a.ring()
	}
}

// takeDue appends the alarms that are due, and sets the timer for the rest.
func (s *alarms) takeDue(due []*alarm) []*alarm {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, next := time.Since(s.origin), protocol.Never
	for i, at := range s.due {
		if at <= now {
			prefetch.Of(s.all[i])
			due, s.due[i] = append(due, s.all[i]), protocol.Never
		} else {
			next = min(next, at)
		}
	}
	s.armed = protocol.Never
	s.arm(next)
	return due
}
