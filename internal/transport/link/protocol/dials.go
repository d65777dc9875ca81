package protocol

import (
	"cmp"
	"time"
)

// A branch's dials are paid from the same allowance as its messages. They go while every window has room, which messages
// always leave for one handshake. What dials take is then missing for messages, so the next dial again finds room first.
const (
	// HandshakeBytes is about what a dial sends if it is answered.
	HandshakeBytes = 6 << 10
	// Dials may fill a window to dialLimit of the allowance. Beside a connection they take at most dialPart of it.
	dialLimit, dialPart = 0.98, 0.5
	// They keep dialKeep of each window back for what cannot be stopped: signals, and the leastPart that messages get.
	dialKeep = 0.2
	// Dials may always have leastDials in a window, or a link whose signals fill its share could never be dialled over.
	leastDials = 8 << 10
)

// fullest returns the most bytes that any window which includes the present will have, if so many a second are still to come.
func (l *odometer) fullest(now time.Duration, coming float64) (most float64) {
	l.at(now)
	bytes, closes := 0.0, l.end+ShareWindow
	for _, second := range l.slots {
		bytes += second.spent + second.lost
		most, closes = max(most, bytes+coming*(closes-now).Seconds()), closes-time.Second
	}
	return most
}

// DialRoom returns how many wire bytes handshakes may send now, to the branch's first coordinator or to another.
// However full an earlier process left the link, its messages and a short rest leave room for one handshake. The first coordinator has that.
func (s *Site) DialRoom(now time.Duration, first bool) int {
	allowance, dials := s.allowance(), s.dials.fullest(now, 0)
	if now < s.firstDialAt {
		return bit(first && now >= s.earlyDialAt) * int(max(leastDials-dials, 0))
	}
	kept := dialKeep * allowance / ShareWindow.Seconds()
	room := dialLimit*allowance - s.up.odometer.fullest(now, kept)
	if len(s.up.ends) > 0 {
		// Recall has judged an earlier process's bytes by its allowance. Only now is that known here too.
		room = min(dialLimit*allowance-s.up.odometer.atLeast(now, s.recalledUp).fullest(now, kept), dialPart*allowance-dials)
	}
	return int(max(room, leastDials-dials))
}

// allowance returns the bytes that the share allows in a window. A fall of the rate says nothing of a line that has
// died since, and no test can take it back without a connection. So such a line is dialled as by a new process.
func (s *Site) allowance() float64 {
	rate := cmp.Or(s.up.rate, slowestRate)
	if s.timedOut && len(s.up.ends) == 0 {
		rate = max(rate, min(s.up.usual, slowestRate))
	}
	return cmp.Or(s.share, assumedShare) * rate * ShareWindow.Seconds()
}

// Overdrawn reports whether handshakes have taken their part of the way down. DialRoom counts only
// what they send, and one that is refused can draw twice that. Those under way are allowed for.
func (s *Site) Overdrawn(now time.Duration) bool {
	drawn := s.drawn.fullest(now, 0)
	return drawn+min(s.dialling(now), drawn) > dialPart*s.allowance()
}

// Dialled counts wire bytes that a handshake has sent. It is taken to draw as many, and the site's connections pay for both.
func (s *Site) Dialled(now time.Duration, wire int) {
	if !s.up.tested || s.up.rate < slowestRate {
		s.up.charge(now, s.escort(now, wire, nil))
	}
	s.dials.at(now).lost += float64(wire)
	s.up.charge(now, wire)
	// Those that were sent during a long outage have drawn nothing, or have left the window.
	const twoHandshakes = 24 << 10
	s.dialled, s.undrawn = min(s.dialled+wire, twoHandshakes), min(s.undrawn+wire, twoHandshakes)
}

// Drew counts wire bytes of a handshake that have come down the link. The connections pay for any that Dialled did not expect.
func (s *Site) Drew(now time.Duration, wire int) {
	if s.dialling(now) == 0 {
		return // anyone can send such bytes
	}
	s.drawn.at(now).lost += float64(wire)
	s.handshakes, s.undrawn = s.handshakes+max(wire-s.undrawn, 0), max(s.undrawn-wire, 0)
}

// dialling returns the bytes of this process's dials that may still be answered.
func (s *Site) dialling(now time.Duration) (bytes float64) {
	const answerSeconds = 4
	s.dials.at(now)
	for _, second := range s.dials.slots[:answerSeconds] {
		bytes += second.lost
	}
	return bytes
}
