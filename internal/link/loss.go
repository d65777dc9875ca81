package link

import (
	"math"
	"sync"
)

const (
	// Redundancy is planned for loss within these limits. A link that has lost
	// nothing yet still gets some.
	minLoss, maxLoss = 0.001, 0.4
	maxAgain         = 0.9

	// Until it has seen some thousands of packets, a fleet is taken to be lossy.
	assumedLoss, assumedPackets = 0.01, 500
	// The fleet's odds count as this many packets of a link's own.
	fleetWeight = 300
	// Tallies fade with these horizons, in packets.
	aloneHorizon, linkHorizon, fleetHorizon = 200, 2000, 50000
	// In the fleet's tally one link has at most so many losses, and so many that
	// followed another, beyond partOfOthers of what all the other links have.
	ownLosses, ownBursts, partOfOthers = 4, 1, 1.0 / 16
	// More losses in a row than this are an outage, against which parity is no use.
	longestBurst = 16
)

// odds are the two-state model of loss: the chance that a packet is lost, and
// the chance of that when the one before it was. They are equal for independent loss.
type odds struct{ loss, again float64 }

// outlast returns how many spare packets are likely to outlast a burst of loss that has begun.
func (o odds) outlast() int { return min(max(int(math.Log(0.02)/math.Log(o.again)), 2), 10) }

// A tally counts packets, lost ones, and lost ones that followed a lost one.
type tally struct{ packets, lost, again float64 }

func (t *tally) add(more tally, horizon float64) {
	keep := horizon / (horizon + more.packets)
	*t = tally{t.packets*keep + more.packets, t.lost*keep + more.lost, t.again*keep + more.again}
}

// odds returns a link's odds. It takes thousands of packets to tell 0.1% from
// 1%, so a link is never thought better than its fleet, and one loss is put down to chance.
func (t tally) odds(fleet odds) odds {
	loss := (max(t.lost-1, 0) + fleetWeight*fleet.loss) / (t.packets + fleetWeight)
	loss = min(max(loss, fleet.loss, minLoss), maxLoss)
	return odds{loss, min(max(t.again/(t.lost+10), fleet.again, loss), maxAgain)}
}

func (t tally) times(x float64) tally { return tally{x * t.packets, x * t.lost, x * t.again} }

func (t tally) plus(u tally) tally {
	// Rounding must not take a sum below zero when its last part is taken out.
	return tally{max(t.packets+u.packets, 0), max(t.lost+u.lost, 0), max(t.again+u.again, 0)}
}

// fleetLoss pools the tallies of all of a coordinator's links. Each has an equal
// part of the horizon, and a link that has lost far more than the rest counts
// for less. So neither a broken link nor a lying branch sets the odds of all.
type fleetLoss struct {
	mu    sync.Mutex
	links int
	sum   tally // of the links' parts
}

func (f *fleetLoss) join() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.links++
}

// leave takes a link's part out, or a branch could add one with each connection.
func (f *fleetLoss) leave(part tally) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.links, f.sum = f.links-1, f.sum.plus(part.times(-1))
}

// pool adds a link's latest packets to its part, and returns the new part.
func (f *fleetLoss) pool(part, more tally) tally {
	f.mu.Lock()
	defer f.mu.Unlock()
	others, horizon := f.sum.plus(part.times(-1)), fleetHorizon/float64(f.links)
	part = part.times(within(part.packets, max(horizon-more.packets, 0))).plus(more)
	part = part.times(min(
		within(part.packets, horizon),
		within(part.lost, ownLosses+others.lost*partOfOthers),
		within(part.again, ownBursts+others.again*partOfOthers),
	))
	f.sum = others.plus(part)
	return part
}

// within returns the factor, at most 1, that brings x down to limit.
func within(x, limit float64) float64 {
	if x <= limit {
		return 1
	}
	return limit / x
}

func (f *fleetLoss) odds() odds {
	f.mu.Lock()
	defer f.mu.Unlock()
	t := f.sum
	return odds{(t.lost + assumedLoss*assumedPackets) / (t.packets + assumedPackets), max(t.again-1, 0) / (t.lost + 10)}
}
