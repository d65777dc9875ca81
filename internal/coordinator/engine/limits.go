package engine

import (
	"slices"
	"sync"
	"time"
)

// A part of the coordinator's own host limits it if questions wait for that through most of a limitPeriod, which is about a rush.
// That is remembered for limitMemory, so that whoever looks into a complaint still finds it.
const limitPeriod, limitMemory = 15 * time.Second, time.Hour

// A rush may begin at any time, so a period ends every limitEvery.
const limitEvery = time.Second

// These can limit a coordinator. The scheduler does one thing at a time, so more cores do not relieve it.
const (
	LimitCores     = "cores"
	LimitMemory    = "memory"
	LimitPort      = "port"
	LimitScheduler = "scheduler"
)

type limits struct {
	mu sync.Mutex
	// earlier has the usage when each of the periods under way began, the oldest first.
	earlier []usageAt
	// reached has when each limit last was.
	reached map[string]time.Time
}

type usageAt struct {
	usage
	at time.Time
}

// note ends a period, and begins one.
func (l *limits) note(now time.Time, u usage) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.reached == nil {
		l.reached, l.earlier = map[string]time.Time{}, []usageAt{{at: now}}
	}
	for len(l.earlier) > 1 && now.Sub(l.earlier[1].at) >= limitPeriod {
		l.earlier = l.earlier[1:]
	}
	before := l.earlier[0]
	most := 2.0 / 3 * limitPeriod.Seconds()
	for name, reached := range map[string]bool{
		LimitCores:     u.PressedSeconds-before.PressedSeconds > most,
		LimitMemory:    u.EvictedBytes > before.EvictedBytes,
		LimitPort:      u.PortSeconds-before.PortSeconds > most,
		LimitScheduler: (u.busy - before.busy).Seconds() > most,
	} {
		if reached {
			l.reached[name] = now
		}
	}
	l.earlier = append(l.earlier, usageAt{u, now})
}

func (l *limits) lately(now time.Time) (names []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for name, at := range l.reached {
		if now.Sub(at) < limitMemory {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Limits returns the parts of its own host that have held up the coordinator's answers in the last hour.
func (e *Engine) Limits() []string { return e.limits.lately(time.Now()) }
