package netmodel

import (
	"math/rand/v2"
	"time"
)

// crossBurst is the mean length of a burst of cross traffic.
const crossBurst = 2 * time.Second

// A packet that is not due for LongQueue is queued on a line that has failed, and is hastened if that is mended.
const LongQueue = 2 * time.Second

// A Link is the two lines between a branch and the world. Up is from the branch.
type Link struct{ Up, Down Line }

// NewLink returns the idle link of a fleet's nth branch.
func NewLink(seed uint64, n int) *Link {
	line := func(stream uint64) Line {
		return Line{random: rand.New(rand.NewPCG(seed, stream)), crossRandom: rand.New(rand.NewPCG(^seed, stream))}
	}
	l := &Link{Up: line(uint64(2 * n)), Down: line(uint64(2*n + 1))}
	l.Up.up = true
	return l
}

// A Line is one way of a link: a drop-tail queue, then a wire with a rate, a
// chance of loss and a delay.
//
// A token bucket lets the line run ahead of its rate. The line books each packet
// as if it had no bucket, and sends it earlier by the time that a bucketful takes
// at the rate, though never before it arrived.
type Line struct {
	// Cut makes the line deliver nothing, not even the packets in flight.
	Cut bool
	// Flow leaves out the cross traffic.
	Flow Flow

	up bool
	// Cross traffic has its own stream, so it is the same whatever else is sent.
	random, crossRandom *rand.Rand

	freeAt    time.Duration // when all that is queued has been paid for at the rate, and the bucket is full
	kbps      int           // the rate at which that was worked out
	lastDue   time.Duration // only jitter lets a packet overtake another: due >= lastDue
	losing    bool          // the last packet was lost
	nextCross time.Duration // when the next packet of cross traffic arrives; 0: none is drawn
}

// A Flow counts one way of a link or a port.
type Flow struct {
	// Packets and Bytes took their turn on the wire, whether or not they were
	// then lost. Bytes include the IP and UDP headers.
	Packets, Bytes int64
	// Drops are the packets that never arrived: the sum of the four causes below.
	Drops int64

	Lost       int64 // on the wire, by chance
	Overflowed int64 // the queue was full, or a policer had too few tokens
	Cut        int64 // the link was cut
	Oversized  int64 // larger than the MTU
}

// Add returns the counts of two flows together.
func (f Flow) Add(g Flow) Flow { return f.plus(g, 1) }

// Since returns what was counted after an earlier reading.
func (f Flow) Since(earlier Flow) Flow { return f.plus(earlier, -1) }

func (f Flow) plus(g Flow, sign int64) Flow {
	return Flow{
		f.Packets + sign*g.Packets, f.Bytes + sign*g.Bytes, f.Drops + sign*g.Drops,
		f.Lost + sign*g.Lost, f.Overflowed + sign*g.Overflowed, f.Cut + sign*g.Cut, f.Oversized + sign*g.Oversized,
	}
}

// drop counts a packet under its cause, and returns false.
func (f *Flow) drop(cause *int64) bool {
	*cause++
	f.Drops++
	return false
}

// Enter takes a UDP payload that arrived at the given time, and returns when it
// is due at the far end, or false if it never gets there. Give packets in order
// of time. The shape may change from one to the next.
func (l *Line) Enter(s Shape, at time.Duration, payload int) (due time.Duration, ok bool) {
	s = l.reshape(s, at)
	l.queueCrossTraffic(s, at)
	size := payload + HeaderBytes
	switch {
	case l.Cut:
		return 0, l.Flow.drop(&l.Flow.Cut)
	case size > MTU:
		return 0, l.Flow.drop(&l.Flow.Oversized)
	case !l.queue(s, at, size):
		return 0, l.Flow.drop(&l.Flow.Overflowed)
	}
	l.Flow.Packets++
	l.Flow.Bytes += int64(size)
	l.losing = l.random.Float64() < s.chanceOfLoss(l.losing)
	if l.losing {
		return 0, l.Flow.drop(&l.Flow.Lost)
	}
	sent := max(at, l.freeAt-s.TimeToSend(s.Bucket))
	l.lastDue = max(l.lastDue, sent+s.RTT/2)
	if s.Jitter > 0 {
		return l.lastDue + time.Duration(l.random.Int64N(int64(s.Jitter))), true
	}
	return l.lastDue, true
}

// reshape gives the line a shape from some time on, and returns that with the line's own rate as Kbps.
func (l *Line) reshape(s Shape, at time.Duration) Shape {
	if l.up {
		s.Kbps = s.UpRate()
	}
	// What the line owes is bytes, so a new rate pays them off sooner or later than the old one would have.
	if l.freeAt > at && s.Kbps > 0 && s.Kbps != l.kbps {
		l.freeAt = at + (l.freeAt-at)*time.Duration(l.kbps)/time.Duration(s.Kbps)
	}
	l.kbps = s.Kbps
	return s
}

// Hasten gives the line a new shape. If that is faster, the packets that were due later than some
// time drain at the new rate from then on. The function says when each is now due, and keeps their order.
// Without Hasten they keep their times, and hold up all that follow.
func (l *Line) Hasten(s Shape, at, later time.Duration) (hastened func(due time.Duration) time.Duration) {
	was := time.Duration(l.kbps)
	kbps := time.Duration(l.reshape(s, at).Kbps)
	hastened = func(due time.Duration) time.Duration {
		if due <= later || kbps <= was {
			return due
		}
		return later + (due-later)*was/kbps
	}
	l.lastDue = hastened(l.lastDue)
	return hastened
}

// Leave reports whether a packet that is due may be delivered.
func (l *Line) Leave() bool { return !l.Cut || l.Flow.drop(&l.Flow.Cut) }

// queue gives a packet its turn on the wire, unless the queue is full or a policer drops it.
func (l *Line) queue(s Shape, at time.Duration, size int) bool {
	turn, bucket := max(l.freeAt, at), s.TimeToSend(s.Bucket)
	paid := turn + s.TimeToSend(size)
	if s.Kbps > 0 && (turn-bucket-at > s.queueLimit() || s.Policed && paid-bucket > at) {
		return false
	}
	l.freeAt = paid
	return true
}

// queueCrossTraffic queues the other traffic that has arrived up to now. It is
// an on-off source: during a burst, full packets come at random at the line's
// own rate, as a download's would. It does not back off when they are dropped.
func (l *Line) queueCrossTraffic(s Shape, now time.Duration) {
	gap := s.TimeToSend(MTU)
	if s.CrossTraffic == 0 || gap == 0 {
		l.nextCross = 0
		return
	}
	pause := func(chance float64) time.Duration {
		d := exponential(l.crossRandom, gap)
		if l.crossRandom.Float64() < chance {
			d += exponential(l.crossRandom, time.Duration(float64(max(crossBurst, gap))*(1/s.CrossTraffic-1)))
		}
		return d
	}
	if l.nextCross == 0 {
		l.nextCross = now + pause(1-s.CrossTraffic)
	}
	for ; l.nextCross <= now; l.nextCross += pause(float64(gap) / float64(crossBurst)) {
		l.queue(s, l.nextCross, MTU)
	}
}

func exponential(random *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(random.ExpFloat64() * float64(mean))
}
