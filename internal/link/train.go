package link

import "time"

// A train is padding sent back to back. The link spaces its packets out, and the
// receiver says how far, so nothing on the way back can spoil the measurement.
// It takes about trainTime of the link.
const (
	trainPackets = 8
	trainTime    = 0.16
	// A run is steady if it has at least so many gaps, and the longest is at most so many
	// times the shortest. A host that stalls makes one long gap and then short ones.
	steadyGaps, steadySpread = 5, 1.5
)

// A run is some gaps between packets.
type run struct {
	count                  int
	sum, shortest, longest time.Duration
}

func (r *run) add(gap time.Duration) {
	if r.count++; r.count == 1 {
		r.shortest = gap
	}
	r.sum, r.shortest, r.longest = r.sum+gap, min(r.shortest, gap), max(r.longest, gap)
}

func (r *run) mean() time.Duration { return r.sum / time.Duration(r.count) }

func (r *run) steady() bool {
	return r.count >= steadyGaps && float64(r.longest) <= steadySpread*float64(r.shortest)
}

// A stopwatch times the peer's latest train.
type stopwatch struct {
	last   trainPart
	lastAt time.Time
	told   bool
	gaps   run // between packets that left one after the other
}

// pass takes a packet of a train, and returns the train's timing once it has
// proved steady or has ended. A slow link's queue may not hold it to its end.
func (w *stopwatch) pass(now time.Time, p trainPart) (_ timing, ok bool) {
	if p.train != w.last.train {
		*w = stopwatch{}
	} else if p.index == w.last.index+1 {
		w.gaps.add(now.Sub(w.lastAt))
	}
	w.last, w.lastAt = p, now
	if w.told || !w.gaps.steady() && (p.index < trainPackets-1 || w.gaps.count < trainPackets/4) {
		return timing{}, false
	}
	w.told = true
	return timing{p.train, w.gaps.mean(), w.gaps.longest, w.gaps.steady()}, true
}

// timePart takes a packet of the peer's train.
func (e *endpoint) timePart(now time.Time, p trainPart, wireSize int) {
	if t, ok := e.stopwatch.pass(now, p); ok && e.role.mayAnswer(now) {
		if e.signal(t.encode(), 2); t.steady {
			e.role.timedPeer(now, speed(float64(wireSize), t.gap))
		}
	}
}

// tickTrain sends a train if one is due and has the link to itself, and returns when the next may be.
func (e *endpoint) tickTrain(now time.Time) time.Time {
	switch size := e.path.trainPacket() - packetOverhead; {
	case len(e.pacer.transfers) > 0 && e.pacer.freeAt.After(now.Add(-sampleTime)) || e.path.inFlight() > longMessage || e.pulse.probes > 0:
		return time.Time{}
	case !due(e.path.trainAt, now):
	case e.pacer.all.spent(now, e.pacer.share) > float64(tierOrdinary):
		e.path.trainAt = e.pacer.all.nextSlot()
	case !e.turn.take(now, trainPackets*size):
		return time.Time{}
	default:
		e.path.startTrain(now, e.path.rtt)
		for i := range trainPackets {
			frame := make([]byte, size)
			copy(frame, trainPart{e.path.train, i}.encode())
			e.path.trainSize = e.transmit(now, nil, parcel{frame: frame, awaited: i == trainPackets-1})
			e.pacer.charge(now, &e.path, e.path.trainSize, Urgent)
		}
	}
	return e.path.trainAt
}
