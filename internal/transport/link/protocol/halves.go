package protocol

import "time"

// A path whose MTU shrinks drops long packets without a word, and passes short ones. That says nothing
// about its rate. So an end that loses only long packets sends them in halves for a while, at once and on
// the connection that it has. Meanwhile the branch finds the transport that its handshakes need.
const (
	// LongestHalf is the longest sealed packet that is never halved. It passes an MTU of 700 bytes.
	LongestHalf = 640
	// SplitBytes begin each half.
	SplitBytes = 3

	// Halving begins after longLosses, and lasts for halvingLasts.
	longLosses, halvingLasts = 3, time.Minute
	// A full queue also drops long packets first, but halves fare no better there. Each halved packet that arrives
	// adds one to their credit, and each loss takes two. When none is left, halving stops for at least halvingRests.
	firstCredit, mostCredit, halvingRests = 3, 16, 5 * time.Second
)

// halving is what an end's acknowledgements have shown about the length of packets that its path takes.
type halving struct {
	// Long packets are halved before until. No halving begins before restsUntil.
	until, restsUntil time.Duration
	credit            int
	// So many long packets have been lost since a short one was, or one as long as shortestLost arrived.
	losses, shortestLost int
}

// halves reports whether a packet with such a body is to go in halves.
func (e *End) halves(now time.Duration, body []byte) bool {
	return now < e.halving.until && len(body)+SealBytes > LongestHalf
}

// wire returns a packet's bytes with all headers.
func (e *End) wire(p Packet) int {
	return len(p.Body) + SealBytes + e.config.HeaderBytes + bit(p.Halved)*(e.config.HeaderBytes+2*SplitBytes)
}

// weighLengths takes the packets that an acknowledgement has settled, and reports whether some were lost for their length.
func (e *End) weighLengths(now time.Duration, a ack, settled []sentPacket) (tooLong bool) {
	if !e.config.CanHalve {
		return false
	}
	h := &e.halving
	for i := range settled {
		s := &settled[i]
		switch arrived := a.has(s.number); {
		case s.tested && !arrived: // a test is meant to lose packets
		case s.halved && arrived:
			h.credit = min(h.credit+1, mostCredit)
		case s.halved:
			h.credit -= 2
		case arrived && s.wire < h.shortestLost:
		case arrived || s.wire <= LongestHalf+e.config.HeaderBytes:
			h.losses, h.shortestLost, tooLong = 0, 0, false
		default:
			if h.losses == 0 || s.wire < h.shortestLost {
				h.shortestLost = s.wire
			}
			h.losses, tooLong = h.losses+1, true
		}
	}
	switch {
	case now < h.until && h.credit <= 0:
		*h = halving{restsUntil: now + halvingRests}
	case now < h.until:
		h.losses = 0
	case tooLong && h.losses >= longLosses && now >= h.restsUntil:
		*h = halving{until: now + halvingLasts, credit: firstCredit}
	}
	return tooLong && now < h.until
}
