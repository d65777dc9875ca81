package emulator

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// A Shape says how a link behaves, the same each way. The zero Shape passes
// every packet at once.
type Shape struct {
	// Kbps is the rate in thousands of bits a second, headers included. 0: no limit.
	Kbps int
	// RTT is the round trip of an empty packet; half of it is spent each way.
	RTT time.Duration
	// Loss is the share of packets that are lost on the wire, from 0 to 1.
	Loss float64
	// Burst is the mean number of packets lost in a row. 0: losses are independent.
	Burst float64
	// Queue is the longest that a packet may wait for its turn; one that would
	// wait longer is dropped. 0: one round trip, but room for ten full packets.
	Queue time.Duration
}

// Validate says what is wrong with the shape, if anything.
func (s Shape) Validate() error {
	switch {
	case s.Kbps < 0 || s.RTT < 0 || s.Queue < 0:
		return fmt.Errorf("a link's rate, round trip and queue cannot be negative: %+v", s)
	case !(s.Loss >= 0 && s.Loss <= 1):
		return fmt.Errorf("a link's loss is a share from 0 to 1, such as 0.001, not %v", s.Loss)
	case s.Burst != 0 && !(s.Burst >= 1):
		return fmt.Errorf("a burst of losses is at least 1 packet long (or 0, for independent losses), not %v", s.Burst)
	case s.Burst != 0 && s.Loss > s.Burst/(s.Burst+1):
		return fmt.Errorf("bursts of %v packets cannot add up to a loss of %v: lengthen them", s.Burst, s.Loss)
	}
	return nil
}

// Counts are a link's totals since it was made. Up is from the branch to its targets.
type Counts struct{ Up, Down Flow }

// A Flow counts one way of a link.
type Flow struct {
	// Packets and Bytes took their turn on the wire, whether or not they were
	// then lost. Bytes include the IP and UDP headers.
	Packets, Bytes int64
	// Drops are the packets that never arrived: the sum of the four causes below.
	Drops int64

	Lost       int64 // on the wire, by chance
	Overflowed int64 // the queue was full
	Cut        int64 // the link was cut
	Oversized  int64 // larger than the MTU
}

// The two ways of a link.
const (
	up = iota
	down
)

// A Link is one branch's connection to all of its targets. It is safe for
// concurrent use.
type Link struct {
	addrs []string

	mu    sync.Mutex
	shape Shape
	lines [2]line
}

// Addrs returns the loopback addresses that stand for the targets, in their
// order. Each serves one sender at a time.
func (l *Link) Addrs() []string { return slices.Clone(l.addrs) }

// Shape returns the link's present shape.
func (l *Link) Shape() Shape {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.shape
}

// Set changes the shape for the packets that arrive from now on. It panics if
// the shape is not valid.
func (l *Link) Set(shape Shape) {
	if err := shape.Validate(); err != nil {
		panic(err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shape = shape
}

// Cut says which ways deliver nothing from now on, not even the packets
// already in flight. Cut(false, false) mends the link.
func (l *Link) Cut(cutUp, cutDown bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lines[up].cut, l.lines[down].cut = cutUp, cutDown
}

// Counts returns the link's totals.
func (l *Link) Counts() Counts {
	l.mu.Lock()
	defer l.mu.Unlock()
	return Counts{Up: l.lines[up].flow, Down: l.lines[down].flow}
}

func (l *Link) enter(way int, at time.Duration, payload int) (due time.Duration, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lines[way].enter(l.shape, at, payload)
}

func (l *Link) leave(way int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lines[way].leave()
}
