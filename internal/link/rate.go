package link

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	bytesPerKbit = 125
	// Rates are wire bytes a second, from 16 Kb/s to 64 Mb/s.
	minRate, maxRate = 16 * bytesPerKbit, 64000 * bytesPerKbit

	// Within these factors a sample agrees with a rate.
	agreeBelow, agreeAbove = 0.85, 1.25
	// On a steady host a sample is this much of the link, or this many bytes if that is less.
	sampleTime  = 100 * time.Millisecond
	sampleBytes = 32 << 10
	// More bytes than this going to another coordinator may have held up the packets.
	besideBytes = 200

	// A rate in doubt gets at most maxTrains in a row.
	maxTrains = 12
	// While the nominal rate seems wrong it is checked again, ever more rarely.
	minRetrain, maxRetrain = 10 * time.Second, 5 * time.Minute
)

// A point is an acknowledged packet.
type point struct {
	sentAt  time.Time
	arrived uint16 // as in an ack
	// sent and delivered count the connection's wire bytes up to this packet's
	// end, and beside those that other connections had sent the same way.
	sent, delivered, beside int64
	// full means that the sender was waiting for this acknowledgement before it sent more.
	full bool
}

// A gauge learns the rate of one way of a link. If packets arrive further apart
// than they were sent, by the receiver's clock, the link set their pace; if not,
// it is at least as fast as they went.
//
// On a busy host any one sample can be far out. So a sample counts against the
// rate only if jitter cannot explain it; the rate moves only when the last few
// samples all lie to one side of it; and the nominal rate stands for as long as
// it agrees with the result. A steady train (train.go) is itself a run of samples.
type gauge struct {
	nominal, rate float64
	samples       [5]float64
	newest        int
	from, last    point // where the sample in the making starts, and the newest
	slowRun       run   // of the time for a full shard between points, while that shows a steep fall

	// jitter and chance are the delay and the loss that packets meet even when
	// they have the link to themselves.
	jitter time.Duration
	chance float64

	// rivals is how many other coordinators may be sending the same way, unseen.
	rivals int

	timed              bool      // there has been a sample
	confirmed          bool      // the last two samples agreed with the rate
	trainAt, lastTrain time.Time // trainAt is zero when none is planned
	trains             int       // in this row
	// The last train had this number, and packets of trainSize, which is 0 once it has been timed.
	train, trainSize int
	agreedAt         time.Time // when a sample last showed the link to be as fast as the rate
	strayed          time.Time // when the rate last was the nominal one

	// fellFrom is the rate before the latest run of falls, the last of which was at fellAt.
	// The link may have been that slow since slowSince.
	fellFrom          float64
	fellAt, slowSince time.Time
	// Until excusedUntil, the coordinator's port and not the link is taken to slow the packets.
	excusedUntil time.Time
	// recheckAt is when a train is to settle what has been excused, or zero.
	recheckAt time.Time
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

// lowRate is the rate, or the newest sample if that is lower.
func (g *gauge) lowRate() float64 { return min(g.rate, g.samples[g.newest]) }

// observe takes the newest acknowledged packet.
func (g *gauge) observe(now time.Time, p point) {
	g.watchForCollapse(now, p)
	sent := float64(p.sent - g.from.sent)
	sending, arriving := p.sentAt.Sub(g.from.sentAt), time.Duration(p.arrived-g.from.arrived)*timeUnit
	// A sender that waits for acknowledgements goes at the link's pace, however slow that is.
	clocked := g.from.full && p.full
	idle := !clocked && sent < 0.7*g.rate*sending.Seconds()
	train := !g.from.sentAt.After(g.lastTrain) && !p.sentAt.Before(g.lastTrain) // which the receiver times
	if idle || train || p.beside-g.from.beside > besideBytes {
		g.from = p
		return
	}
	// A sample ends by its size. Ending by its time would pick out the delayed packets.
	// If the link seems to have slowed, samples are sized for that.
	rate := g.lowRate()
	wanted := max(min(sampleTime.Seconds()*rate, sampleBytes), 4*g.jitter.Seconds()*rate, maxShard+shardOverhead)
	enough := sent > wanted || sent > maxShard+shardOverhead && arriving > 5*(sampleTime+g.jitter)
	if !enough {
		return
	}
	// What was lost by chance took its turn on the link; the rest found no room.
	carried := float64(p.delivered-g.from.delivered) / (1 - g.chance)
	g.from = p
	sample, offered := speed(carried, arriving), speed(sent, sending)
	if !clocked && sample >= 0.95*offered {
		sample = max(min(sample, offered), g.rate)
	}
	if sample < agreeBelow*g.rate && sample >= agreeBelow*g.rate/float64(g.rivals+1) {
		// Rivals could explain it, but they hardly come between the packets of a train.
		g.trainAt = sooner(g.trainAt, later(now, g.lastTrain.Add(minRetrain)))
		return
	}
	g.weigh(now, sample, carried, arriving)
}

// watchForCollapse takes a steady run of points at under half of the rate as it would a
// train. Samples are sized for the old rate, and the link is full while they gather.
func (g *gauge) watchForCollapse(now time.Time, p point) {
	last := g.last
	g.last = p
	carried := float64(p.delivered-last.delivered) / (1 - g.chance)
	if carried < maxShard/2 {
		return // too little to time
	}
	pace, offered := speed(carried, time.Duration(p.arrived-last.arrived)*timeUnit), speed(float64(p.sent-last.sent), p.sentAt.Sub(last.sentAt))
	if pace > agreeBelow*g.rate/float64(max(2, g.rivals+1)) || pace > offered/2 && !(last.full && p.full) || p.beside-last.beside > besideBytes {
		g.slowRun = run{}
		return
	}
	took := airtime(maxShard, pace)
	if g.slowRun.add(took); g.slowRun.steady() {
		g.decide(now, speed(maxShard, g.slowRun.mean()))
		g.slowRun, g.jitter, g.from = run{}, 0, p // the longer time on the link has passed for jitter
	} else if g.slowRun.count >= steadyGaps {
		g.slowRun = run{}
	}
}

// decide takes a sample that no jitter could have made.
func (g *gauge) decide(now time.Time, sample float64) {
	for range g.samples {
		g.record(now, sample)
	}
}

func speed(bytes float64, d time.Duration) float64 { return bytes / max(d, time.Microsecond).Seconds() }

// timeTrain takes the peer's timing of a train. One from the coordinator passes its port
// in one piece, before the link spaces it out, so no overflow there excuses what it shows.
func (g *gauge) timeTrain(now time.Time, t timing, fromCoordinator bool) {
	size := float64(g.trainSize)
	if t.train != g.train || size == 0 {
		return
	}
	// Packets that have waited for a stalled host look steady too, and very fast.
	sample := speed(size, t.gap)
	if g.trainSize = 0; t.steady && sample <= agreeAbove*g.nominal {
		if !fromCoordinator {
			g.decide(now, sample)
			return
		}
		g.excusedUntil = time.Time{}
		g.decide(now, sample)
		g.fellAt = time.Time{}
	} else if sample > agreeAbove*g.rate && speed(size, t.longest) <= agreeAbove*g.rate {
		g.discard(0) // only some of them were fast
	} else {
		g.weigh(now, sample, (trainPackets-1)*size, (trainPackets-1)*t.gap)
	}
}

// weigh records a sample of so many bytes in some time, unless jitter could explain it.
func (g *gauge) weigh(now time.Time, sample, bytes float64, took time.Duration) {
	if agrees(sample, g.rate) || speed(bytes, took+2*g.jitter) > g.rate || speed(bytes, took-2*g.jitter) < g.rate {
		g.record(now, sample)
	} else {
		g.discard(sample)
	}
}

// discard takes a sample that proves nothing. It does break a run of samples on the other side.
func (g *gauge) discard(sample float64) {
	if (sample > g.rate) != (g.samples[g.newest] > g.rate) {
		g.samples[g.newest] = g.rate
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
	if sample < agreeBelow*g.rate && now.Before(g.excusedUntil) {
		g.doubt(now)
		return
	}
	if g.timed = true; sample >= agreeBelow*g.rate {
		g.agreedAt = now
	}
	previous := g.samples[g.newest]
	g.newest = (g.newest + 1) % len(g.samples)
	g.samples[g.newest] = sample
	if g.rate == g.nominal {
		g.strayed = now
	}
	sorted := g.samples
	if slices.Sort(sorted[:]); sorted[0] > g.rate {
		g.rate = sorted[0] // too high a rate would break the share
	} else if sorted[len(sorted)-1] < g.rate {
		if !g.fellLately(now) {
			g.fellFrom = g.rate
		}
		g.rate, g.fellAt, g.slowSince = sorted[len(sorted)/2], now, g.agreedAt
	}
	if agrees(g.rate, g.nominal) {
		g.rate = g.nominal
	}
	// A sample that fits the nominal rate too does not confirm another. Otherwise one low
	// sample among the five could hold the rate just below it until the next rare checks.
	g.confirmed = agrees(sample, g.rate) && agrees(previous, g.rate) && (g.rate == g.nominal || !agrees(sample, g.nominal))
	if g.trainSize != 0 && now.Sub(g.lastTrain) < 2*time.Second {
		g.planTrain(now, time.Second) // the last one's timing may yet come
	} else {
		g.planTrain(now, 0)
	}
}

func (g *gauge) fellLately(now time.Time) bool { return now.Sub(g.fellAt) < portNews }

// excuse takes back the latest falls in the rate, and believes no more for a while.
// A full port slows every link's packets, and would leave them all underrated.
func (g *gauge) excuse(now time.Time) {
	if g.excusedUntil = now.Add(beatEvery); g.fellLately(now) && g.rate < g.fellFrom {
		g.rate, g.fellAt = g.fellFrom, time.Time{}
		for i := range g.samples {
			g.samples[i] = g.rate
		}
		g.doubt(now)
	}
}

// doubt plans a train for when the port will have recovered, in case the link has slowed too.
// Nothing puts it off: a link that has slowed keeps raising doubts, and between them some samples agree.
func (g *gauge) doubt(now time.Time) {
	if g.recheckAt.IsZero() {
		g.recheckAt = now.Add(minRetrain + rand.N(2*minRetrain))
	}
	g.confirmed, g.trainAt = false, g.recheckAt
}

// planTrain plans the next train: after a wait if the rate is in doubt.
func (g *gauge) planTrain(now time.Time, wait time.Duration) {
	switch {
	case !g.confirmed && g.trains < maxTrains:
	case g.rate != g.nominal:
		wait = min(max(now.Sub(g.strayed)/8, minRetrain), maxRetrain)
	default:
		g.trainAt = g.recheckAt
		return
	}
	g.trainAt = sooner(g.recheckAt, now.Add(wait+rand.N(wait/4+sampleTime)))
}

// startTrain notes that a train has left, and plans another in case it yields no sample.
func (g *gauge) startTrain(now time.Time, rtt time.Duration) {
	if g.confirmed || g.trains >= maxTrains && now.Sub(g.lastTrain) >= maxRetrain {
		g.trains = 0
	}
	g.train, g.trains, g.lastTrain, g.recheckAt = g.train+1, g.trains+1, now, time.Time{}
	g.planTrain(now, rtt+time.Duration(g.trains+1)*time.Second/2)
}

// trainPacket returns the wire size of each packet in a train.
func (g *gauge) trainPacket() int {
	return int(min(max(g.rate*trainTime/trainPackets, 2*packetOverhead), maxShard+packetOverhead))
}

// airtime returns how long the link takes to send so many wire bytes.
func airtime(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}
