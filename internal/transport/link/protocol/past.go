package protocol

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"
)

// A branch that restarts has forgotten what its link has carried lately. So a coordinator keeps a linkPast too, and
// tells a new connection in its first beat.

// A linkPast is what a coordinator knows of a link from all its connections, open or ended. It is safe for concurrent use.
type linkPast struct {
	mu             sync.Mutex
	sent, received odometer
	// usual is the last result of the branch's test, which was made under that rate in the roster.
	usual, roster float64
	// part is the last part of the share that the branch gave this coordinator, or 0.
	part float64
	// youngUntil is a window after the last connection began.
	youngUntil time.Duration
	// So many of the link's connections are open, and in trouble.
	open, troubled int
}

// count changes one of those numbers, and the fleet's count of the links that have any. So a name counts once, however often it connects.
func (h *linkPast) count(connections *int, by int, links *atomic.Int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	links.Add(int64(bit(*connections+by > 0) - bit(*connections > 0)))
	*connections += by
}

// Traffic is the wire bytes of each second, the present one first.
type traffic struct{ sent, received [slots]int }

func total(seconds [slots]int) (bytes int) {
	for _, b := range seconds {
		bytes += b
	}
	return bytes
}

// add counts some traffic.
func (h *linkPast) add(now time.Duration, sent, received int) {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.sent.at(now).spent += float64(sent)
	h.received.at(now).spent += float64(received)
}

// start notes a new connection, and reports whether another began in the last window. If so, both ways are charged some bytes for its end.
func (h *linkPast) start(now time.Duration, unseen int) (again bool) {
	h.mu.Lock()
	again, h.youngUntil = now < h.youngUntil, now+ShareWindow
	h.mu.Unlock()
	if again {
		h.add(now, unseen, unseen)
	}
	return again
}

// lately returns the traffic of the last window.
func (h *linkPast) lately(now time.Duration) traffic {
	h.mu.Lock()
	defer h.mu.Unlock()
	return traffic{h.sent.spent(now), h.received.spent(now)}
}

func (h *linkPast) setPart(part float64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.part = part
}

// lastPart returns all of the share unless the branch has ever said otherwise.
func (h *linkPast) lastPart() float64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return cmp.Or(h.part, 1)
}

func (h *linkPast) setUsual(usual, roster float64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.usual, h.roster = usual, roster
}

// usualUnder returns the usual rate that was found under some rate in the roster, or 0.
func (h *linkPast) usualUnder(roster float64) float64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if roster != h.roster {
		return 0
	}
	return h.usual
}

// inherit enters the bytes that the other end remembers, but for the last few seconds, which the odometer has seen for itself.
// The other end's seconds do not begin when ours do, so its bytes are entered late rather than early.
func (l *odometer) inherit(now time.Duration, seconds [slots]int, seen int) {
	l.at(now)
	for i := seen; i < slots; i++ {
		l.slots[max(i-1, 0)].spent += float64(seconds[i])
	}
}
