package link

import "sync"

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
	// More losses in a row than this are an outage, against which parity is no use.
	longestBurst = 16
)

// odds are the two-state model of loss: the chance that a packet is lost, and
// the chance of that when the one before it was. They are equal for independent loss.
type odds struct{ loss, again float64 }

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

// fleetLoss pools the tallies of all of a coordinator's links.
type fleetLoss struct {
	mu    sync.Mutex
	tally tally
}

// pool adds a link's latest packets, and returns the fleet's odds.
func (f *fleetLoss) pool(more tally) odds {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.tally.add(more, fleetHorizon)
	t := f.tally
	return odds{(t.lost + assumedLoss*assumedPackets) / (t.packets + assumedPackets), max(t.again-1, 0) / (t.lost + 10)}
}
