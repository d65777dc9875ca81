package emulator

import (
	"fmt"
	"math"
	"time"
)

// Tolerance is how late the slowest 1% of packets may be in a run that kept
// time: 5% of the shortest one-way delay of the reference fleet.
const Tolerance = 5 * time.Millisecond

// Lateness is counted in buckets whose upper edges start at firstEdge and
// double every bucketsPerDoubling, up to about a minute.
const (
	firstEdge          = 78125 * time.Nanosecond // so that Tolerance is an edge
	bucketsPerDoubling = 4
	latenessBuckets    = 80
)

// Lateness says how long after they were due packets were sent. A machine
// that is too busy makes links look longer than their shapes, never shorter.
type Lateness struct {
	Buckets [latenessBuckets]int64 `json:"buckets"`
	// Missed counts the packets that the kernel dropped because the emulator
	// did not keep up. They are in no link's Counts.
	Missed int64 `json:"missed"`
}

func (l *Lateness) record(late time.Duration) {
	bucket := 0
	if late > firstEdge {
		bucket = int(math.Ceil(bucketsPerDoubling * math.Log2(float64(late)/float64(firstEdge))))
	}
	l.Buckets[min(bucket, latenessBuckets-1)]++
}

// Add returns the lateness of two emulators together.
func (l Lateness) Add(other Lateness) Lateness { return l.plus(other, 1) }

// Since returns the lateness of what was sent after an earlier reading.
func (l Lateness) Since(earlier Lateness) Lateness { return l.plus(earlier, -1) }

func (l Lateness) plus(other Lateness, sign int64) Lateness {
	for i, n := range other.Buckets {
		l.Buckets[i] += sign * n
	}
	l.Missed += sign * other.Missed
	return l
}

// Packets returns how many packets were delivered.
func (l Lateness) Packets() (n int64) {
	for _, count := range l.Buckets {
		n += count
	}
	return n
}

// Quantile returns a time that the share q of packets were no later than,
// rounded up by at most a fifth. Quantile(1) is the worst.
func (l Lateness) Quantile(q float64) time.Duration {
	left := int64(math.Ceil(q * float64(l.Packets())))
	for i, count := range l.Buckets {
		left -= count
		if left <= 0 && count > 0 {
			return time.Duration(float64(firstEdge) * math.Exp2(float64(i)/bucketsPerDoubling))
		}
	}
	return 0
}

// KeptTime reports whether the links behaved as their shapes say.
func (l Lateness) KeptTime() bool { return l.Missed == 0 && l.Quantile(0.99) <= Tolerance }

// String gives the verdict and its grounds, for a report.
func (l Lateness) String() string {
	verdict := "kept time"
	if !l.KeptTime() {
		verdict = "DID NOT keep time (the machine was too busy)"
	}
	ms := func(q float64) float64 { return l.Quantile(q).Seconds() * 1000 }
	return fmt.Sprintf("%s: %d packets, late by %.1f ms (p50), %.1f ms (p99), %.1f ms (worst); %d missed",
		verdict, l.Packets(), ms(0.5), ms(0.99), ms(1), l.Missed)
}
