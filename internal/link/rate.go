package link

import (
	"slices"
	"time"
)

const (
	bytesPerKbit = 125
	// Rates are wire bytes a second, from 16 Kb/s to 64 Mb/s.
	minRate, maxRate = 16 * bytesPerKbit, 64000 * bytesPerKbit

	// Within these factors a sample agrees with a rate.
	agreeBelow, agreeAbove = 0.85, 1.25
	// A sample needs this much time or this many bytes, to outweigh jitter.
	sampleTime  = 100 * time.Millisecond
	sampleBytes = 32 << 10

	// A train is padding sent back to back, to be timed. It lasts about trainTime.
	trainPackets = 8
	trainTime    = 0.16
	// A rate in doubt gets at most maxTrains in a row.
	maxTrains = 6
	// While the nominal rate seems wrong it is checked again, ever more rarely.
	minRetrain, maxRetrain = 10 * time.Second, 5 * time.Minute
)

// A point is an acknowledged packet.
type point struct {
	sentAt, arrivedAt time.Time // the latter as its acknowledgement's arrival
	// sent and delivered count the connection's wire bytes up to this packet's end.
	sent, delivered int64
}

// A gauge learns the rate of one way of a link. If packets arrive further apart
// than they were sent, the link set their pace; if not, it is at least as fast
// as they went. One sample can be far out on a busy host, so the rate is a
// median, and the nominal rate stands for as long as that agrees with it.
type gauge struct {
	nominal, rate float64
	samples       [5]float64
	taken         int
	from          point // where the sample in the making starts

	trainAt   time.Time // zero when none is due
	lastTrain time.Time
	trains    int       // in this row
	strayed   time.Time // when the rate last was the nominal one
}

func newGauge(nominal float64) gauge {
	nominal = min(max(nominal, minRate), maxRate)
	g := gauge{nominal: nominal, rate: nominal}
	for i := range g.samples {
		g.samples[i] = nominal
	}
	return g
}

func agrees(sample, rate float64) bool { return sample >= agreeBelow*rate && sample <= agreeAbove*rate }

// observe takes the newest acknowledged packet, which is the last if no other
// is in flight. The part of packets that is lost by chance took its turn on the
// link all the same; further loss means that the link had no room.
func (g *gauge) observe(p point, last bool, chance float64) {
	sent, delivered := float64(p.sent-g.from.sent), float64(p.delivered-g.from.delivered)/(1-chance)
	sending, arriving := p.sentAt.Sub(g.from.sentAt), p.arrivedAt.Sub(g.from.arrivedAt)
	if sent < 0.7*g.rate*sending.Seconds() {
		g.from = p // the sender was idle, which says nothing of the link
		return
	}
	enough := sent > maxShard+shardOverhead && (arriving >= sampleTime || sent >= sampleBytes)
	if !enough && !(last && sent >= trainPackets/2*float64(g.trainPacket())) {
		return
	}
	g.from = p
	sample := delivered / max(arriving, time.Microsecond).Seconds()
	if stretched := sample*sending.Seconds() < 0.95*sent; stretched || sample > g.rate {
		g.record(p.arrivedAt, sample)
	}
}

// atLeast takes a rate that the link has surely reached. It matters on a link
// so fast that one acknowledgement covers a whole train.
func (g *gauge) atLeast(now time.Time, rate float64) {
	if min(rate, maxRate) > 1.5*g.rate {
		g.record(now, rate)
	}
}

func (g *gauge) record(now time.Time, sample float64) {
	sample = min(max(sample, minRate), maxRate)
	g.samples[g.taken%len(g.samples)] = sample
	g.taken++
	if g.rate == g.nominal {
		g.strayed = now
	}
	sorted := g.samples
	slices.Sort(sorted[:])
	if g.rate = sorted[len(sorted)/2]; agrees(g.rate, g.nominal) {
		g.rate = g.nominal
	}
	if g.trainAt = g.retrainAt(now); !agrees(sample, g.rate) && g.trains < maxTrains {
		g.trainAt = now
	}
}

func (g *gauge) retrainAt(now time.Time) time.Time {
	if g.rate == g.nominal {
		return time.Time{}
	}
	return now.Add(min(max(now.Sub(g.strayed)/8, minRetrain), maxRetrain))
}

// trainPacket returns the wire size of each packet in a train.
func (g *gauge) trainPacket() int {
	return int(min(max(g.rate*trainTime/trainPackets, 2*packetOverhead), maxShard+packetOverhead))
}

// startTrain notes that a train has left, and plans another in case it yields no sample.
func (g *gauge) startTrain(now time.Time, rtt time.Duration) {
	if now.Sub(g.lastTrain) >= minRetrain && g.rate != g.nominal {
		g.trains = 0
	}
	g.trains, g.lastTrain = g.trains+1, now
	if g.trainAt = g.retrainAt(now); g.taken == 0 && g.trains < maxTrains {
		g.trainAt = now.Add(2*rtt + time.Second)
	}
}

// airtime returns how long the link takes to send so many wire bytes.
func airtime(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}
