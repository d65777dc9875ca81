package protocol

import (
	"sync"
	"time"
)

// A branch that restarts has forgotten what its link has carried lately. So a coordinator keeps a history of that too, and
// tells a new connection in its first beat.

// A history is what a coordinator knows of a link from all its connections, open or ended. It is safe for concurrent use.
type history struct {
	mu sync.Mutex
	// The link's traffic is counted in periods of one ShareWindow. The present one ends at until.
	present, previous traffic
	until             time.Duration
	// usual is the last result of the branch's test, which was made under that rate in the roster.
	usual, roster float64
}

// Traffic is in wire bytes.
type traffic struct{ sent, received int }

// add counts some traffic.
func (h *history) add(now time.Duration, sent, received int) {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if now >= h.until+ShareWindow {
		h.present = traffic{}
	}
	if now >= h.until {
		h.present, h.previous, h.until = traffic{}, h.present, now+ShareWindow
	}
	h.present.sent += sent
	h.present.received += received
}

// lately returns the traffic of the last one or two windows.
func (h *history) lately(now time.Duration) traffic {
	h.add(now, 0, 0)
	h.mu.Lock()
	defer h.mu.Unlock()
	return traffic{h.present.sent + h.previous.sent, h.present.received + h.previous.received}
}

func (h *history) setUsual(usual, roster float64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.usual, h.roster = usual, roster
}

// usualUnder returns the usual rate that was found under some rate in the roster, or 0.
func (h *history) usualUnder(roster float64) float64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if roster != h.roster {
		return 0
	}
	return h.usual
}

// inherit enters bytes that a coordinator remembers in a way's ledger, until that holds one burst of an allowance.
func (l *ledger) inherit(now time.Duration, bytes int, allowance float64) {
	present, room := l.at(now), usualBurst*allowance
	for _, second := range l.slots {
		room -= second.spent
	}
	present.spent += min(float64(bytes), max(room, 0))
}
