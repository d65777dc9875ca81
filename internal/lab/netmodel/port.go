package netmodel

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// A PortShape says how a coordinator's own port behaves, the same each way.
// A limit of 0 is no limit.
type PortShape struct {
	PacketsPerSecond int
	// Kbps is the rate in thousands of bits a second, headers included.
	Kbps int
	// Queue is how many packets the port holds; one more is dropped.
	Queue int
	// The port stands still for Stall at a time, both ways at once. Between two
	// stalls it works for a random time, whose mean is Every.
	Stall, Every time.Duration
}

// ParsePort reads a shape such as "pps=140000,kbps=1000000,queue=2000,stall=50ms,every=5s".
func ParsePort(text string) (s PortShape, err error) {
	counts := map[string]*int{"pps": &s.PacketsPerSecond, "kbps": &s.Kbps, "queue": &s.Queue}
	times := map[string]*time.Duration{"stall": &s.Stall, "every": &s.Every}
	for _, setting := range strings.Fields(strings.ReplaceAll(text, ",", " ")) {
		name, value, _ := strings.Cut(setting, "=")
		switch {
		case counts[name] != nil:
			*counts[name], err = strconv.Atoi(value)
		case times[name] != nil:
			*times[name], err = time.ParseDuration(value)
		default:
			return s, fmt.Errorf("a port has pps, kbps, queue, stall and every, but no %q", name)
		}
		if err != nil || strings.HasPrefix(value, "-") {
			return s, fmt.Errorf("%s cannot be %q", name, value)
		}
	}
	if (s.Stall == 0) != (s.Every == 0) {
		return s, errors.New("stall and every go together")
	}
	return s, nil
}

// Part returns the share of a port that falls to some of its links. No limit becomes 0, which would be none.
func (s PortShape) Part(links, of int) PortShape {
	for _, limit := range []*int{&s.PacketsPerSecond, &s.Kbps, &s.Queue} {
		if *limit > 0 {
			*limit = max(1, *limit*links/of)
		}
	}
	return s
}

// A Port is where all of a coordinator's packets pass: In from the links, and Out to them.
type Port struct{ In, Out PortQueue }

// NewPort returns the idle port of a fleet's nth coordinator.
func NewPort(shape PortShape, seed uint64, n int) *Port {
	// Both ways draw the same stalls.
	queue := func() PortQueue {
		return PortQueue{shape: shape, random: rand.New(rand.NewPCG(seed, 1<<48|uint64(n))), leaving: make([]time.Duration, shape.Queue)}
	}
	return &Port{In: queue(), Out: queue()}
}

// A PortQueue is one way of a port: a drop-tail queue that is counted in
// packets, as a network interface's is.
type PortQueue struct {
	Flow Flow

	shape  PortShape
	random *rand.Rand

	now      time.Duration // the latest arrival
	freeAt   time.Duration // when all that is queued has left
	stallEnd time.Duration // of the latest stall that has been drawn
	// leaving is a ring of the times at which the last Queue packets leave.
	leaving []time.Duration
}

// Enter takes a UDP payload that arrived at the given time, and returns when it
// has passed the port, or false if the queue was full. A packet that is given
// out of order counts as arriving with the one before it.
func (q *PortQueue) Enter(at time.Duration, payload int) (due time.Duration, ok bool) {
	q.now = max(q.now, at)
	slot := &due
	if len(q.leaving) > 0 {
		slot = &q.leaving[q.Flow.Packets%int64(len(q.leaving))]
		if *slot > q.now {
			return 0, q.Flow.drop(&q.Flow.Overflowed)
		}
	}
	size := payload + HeaderBytes
	service := Shape{Kbps: q.shape.Kbps}.TimeToSend(size)
	if q.shape.PacketsPerSecond > 0 {
		service = max(service, time.Second/time.Duration(q.shape.PacketsPerSecond))
	}
	q.freeAt = q.afterStall(max(q.freeAt, q.now)) + service
	*slot = q.freeAt
	q.Flow.Packets++
	q.Flow.Bytes += int64(size)
	return q.freeAt, true
}

// afterStall returns t, or the end of the stall in which t falls.
func (q *PortQueue) afterStall(t time.Duration) time.Duration {
	if q.shape.Stall == 0 {
		return t
	}
	for q.stallEnd <= t {
		q.stallEnd += exponential(q.random, q.shape.Every) + q.shape.Stall
	}
	if t >= q.stallEnd-q.shape.Stall {
		return q.stallEnd
	}
	return t
}
