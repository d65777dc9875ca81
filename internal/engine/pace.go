package engine

import (
	"cmp"
	"math"
	"runtime"
	"syscall"
	"time"
)

// A large fleet can use up the coordinator's cores before it fills the port. Then
// everything is late at once, heartbeats included, and nothing is cheap any more. So
// the engine measures what a call costs, and the scheduler books no more than the cores can do.
const (
	// coreShare is the part of the cores that calls may take. The kernel and the planning need the rest.
	coreShare = 0.85
	// With fewer than busyCalls in a second, the cost of idle connections hides that of a call.
	busyCalls = 3000
	// costDrift lets each busy second raise the cost, so that one lucky second is forgotten.
	costDrift = 1.01
)

// A pace knows how many calls a second the process can carry out.
type pace struct {
	// cost is the seconds of a core that a small call takes, or 0 until that is known.
	cost float64
	// halves counts the calls sent and the replies taken since at, when the process had used so much of its cores.
	halves int
	at     time.Time
	used   time.Duration
}

// review takes the processor time that has been used by now.
func (p *pace) review(now time.Time, used time.Duration) {
	elapsed, calls := now.Sub(p.at).Seconds(), float64(p.halves)/2
	if elapsed < 1 {
		return
	}
	// The cheapest second counts, since the others had large replies or other work too.
	if calls >= busyCalls*elapsed {
		cost := (used - p.used).Seconds() / calls
		p.cost = min(cost, cmp.Or(costDrift*p.cost, cost))
	}
	p.halves, p.at, p.used = 0, now, used
}

// callsPerSecond is never so low that the cost could not be measured again.
func (p *pace) callsPerSecond(cores int) float64 {
	if p.cost <= 0 {
		return math.Inf(1)
	}
	return max(coreShare*float64(cores)/p.cost, 3*busyCalls)
}

// reviewPace is called under the engine's lock, and returns how many calls a second may be booked.
func (e *Engine) reviewPace(now time.Time) float64 {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		e.pace.review(now, time.Duration(usage.Utime.Nano()+usage.Stime.Nano()))
	}
	return e.pace.callsPerSecond(runtime.GOMAXPROCS(0))
}
