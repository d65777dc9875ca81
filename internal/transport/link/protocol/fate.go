package protocol

import (
	"slices"
	"time"
)

// A packet that an acknowledgement lacks may only have been overtaken. So it is held against
// the link only once it is still missing longestDetour after it should have come.
const longestDetour = 100 * time.Millisecond

// A fate is what the acknowledgements have shown of a packet so far. Its other fields are sentPacket's.
type fate struct {
	at                    time.Duration
	wire                  int
	number                uint32
	arrived, bulk, tested bool
	// tooFast means that it was sent too fast for the link, and so says nothing about the chance of loss.
	tooFast bool
}

// learn takes the first news of a packet. Fates are recorded in order, so that a run of losses is seen as one.
func (p *path) learn(now time.Duration, f fate) {
	if f.arrived && len(p.open) == 0 {
		p.record(now, f)
	} else {
		p.open = append(p.open, f)
	}
}

// creditOvertaken gives the link's rate the bytes that had been missing, and have come after all.
func (e *End) creditOvertaken(a ack) {
	for i := range e.path.open {
		f := &e.path.open[i]
		if f.arrived || f.number > a.newest || !a.has(f.number) {
			continue
		}
		f.arrived = true
		switch {
		case f.tested && e.way.tester == e:
			e.test.cameLate(*f)
		case f.bulk && !f.tested:
			e.lag.add(sample{bytes: f.wire}, e.pace())
		}
	}
}

// closeFates records the fates that an acknowledgement has put beyond doubt.
func (p *path) closeFates(now time.Duration, a ack) {
	if len(p.open) == 0 || a.newest != p.open[len(p.open)-1].number {
		return
	}
	due, closed := p.open[len(p.open)-1].at+a.delay-longestDetour, 0
	for ; closed < len(p.open) && (p.open[closed].arrived || p.open[closed].at < due); closed++ {
		p.record(now, p.open[closed])
	}
	p.open = slices.Delete(p.open, 0, closed)
}
