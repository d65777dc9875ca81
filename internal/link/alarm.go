package link

import (
	"math/bits"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/link/protocol"
)

// Waking up costs more than a small call's work, so connections whose alarms are
// close together share a timer. An alarm may go off late by a part of its
// wait, within limits, as with the timer slack of an operating system.
const (
	slackPart             = 64
	leastSlack, mostSlack = time.Millisecond, 16 * time.Millisecond
)

// alarms are those of a mux's connections.
type alarms struct {
	origin time.Time

	mu     sync.Mutex // comes after an endpoint's
	groups map[time.Duration]*alarmGroup
}

// An alarmGroup is the endpoints to be woken at one time since origin.
type alarmGroup struct {
	at    time.Duration
	timer *time.Timer
	// members has those that have since moved to another group too; live counts the rest.
	members []*endpoint
	live    int
}

// set has an endpoint woken at some time since origin, in place of any other.
func (a *alarms) set(e *endpoint, now, at time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if old := e.group; old != nil {
		old.live--
		if old.live == 0 && old.timer.Stop() {
			delete(a.groups, old.at)
		}
	}
	e.group = nil
	if at == protocol.Never {
		return
	}
	// Powers of two, so that the instants of a coarse slack are among those of a fine one.
	slack := leastSlack << (bits.Len64(uint64(min(max((at-now)/slackPart, leastSlack), mostSlack)/leastSlack)) - 1)
	when := (at + slack - 1) / slack * slack
	e.group = a.groups[when]
	if e.group == nil {
		g := &alarmGroup{at: when}
		g.timer = time.AfterFunc(time.Until(a.origin.Add(when)), func() { a.ring(g) })
		a.groups[when], e.group = g, g
	}
	e.group.members, e.group.live = append(e.group.members, e), e.group.live+1
}

func (a *alarms) ring(g *alarmGroup) {
	a.mu.Lock()
	delete(a.groups, g.at)
	due := g.members[:0]
	for _, e := range g.members {
		if e.group == g {
			due, e.group = append(due, e), nil
		}
	}
	a.mu.Unlock()
	for _, e := range due {
		now := e.enter()
		e.armed = protocol.Never
		e.leave(now)
	}
}
