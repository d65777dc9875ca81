package protocol

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// runBusy lets time pass on hosts that each stand still now and then, for up to so long.
func (r *rig) runBusy(d, longestStall time.Duration, random *rand.Rand) {
	for end := r.now + d; r.now < end; {
		r.run(1 + time.Duration(random.Int64N(int64(200*time.Millisecond))))
		stall := time.Duration(float64(longestStall) * random.Float64() * random.Float64())
		r.stalled, r.wakesAt = r.ends[random.IntN(2)], r.now+stall
		r.run(stall + 2)
	}
}

// Each of these links once held a whole fleet's rush up, by keeping room for a second long test.
func TestBusyHostsDoNotMakeALinkTestItselfAgain(t *testing.T) {
	t.Parallel()
	for roster, shape := range map[int]netmodel.Shape{
		1746: {Kbps: 1746, UpKbps: 411, Bucket: 16147, Policed: true},
		1452: {Kbps: 341, Bucket: 16157, Policed: true},
		215:  {Kbps: 215, UpKbps: 128, Bucket: 60350, Policed: true},
		1005: {Kbps: 145},
	} {
		shape.RTT = 370 * time.Millisecond
		for seed := range uint64(50) {
			r, random := newRig(t, shape, roster, 1), rand.New(rand.NewPCG(seed, 0))
			r.runBusy(25*time.Second, 150*time.Millisecond, random)
			for e := r.ends[1]; r.now < 2*time.Minute; r.runBusy(time.Second, 300*time.Millisecond, random) {
				if room := e.credit(r.now, ordinaryQuota) / e.allowance(e.way.rate); room < 0.75*usualBurst {
					t.Errorf("%s, seed %d: after %v a question has %.0f%% of an allowance", shape.Describe(), seed, r.now, 100*room)
					break
				}
			}
		}
	}
}

// Acknowledgements of a host that stalls again and again look like those of a link that has slowed.
func TestAWrongFallLastsOnlySeconds(t *testing.T) {
	t.Parallel()
	r := newRig(t, netmodel.Shape{Kbps: 500, RTT: 400 * time.Millisecond}, 500, 1)
	r.run(time.Minute)
	before := r.site.up.rate
	for range strikes {
		r.ends[1].observe(r.now, sample{bytes: maxWire, took: 200 * time.Millisecond})
	}
	fallen := r.site.up.rate
	r.run(5 * time.Second)
	if fallen > slowestRate || r.site.up.rate != before {
		t.Errorf("the rate fell to %.0f Kb/s, and 5 s later is %.0f", fallen/BytesPerKbit, r.site.up.rate/BytesPerKbit)
	}
}

// One late acknowledgement covers all of a check, and the round trip that it is held against may be too long.
func TestACheckThatNothingTimedKeepsNoRoom(t *testing.T) {
	t.Parallel()
	r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 200 * time.Millisecond}, 880, 1)
	r.run(10 * time.Second)
	e := r.ends[1]
	e.way.tester, e.test = e, test{check: true, size: 7423, pace: shortGain * e.way.usual, began: r.now, sent: 7608, settled: 7608, arrived: 7608, rtt: time.Second}
	e.test.time(r.now+110*time.Millisecond, 0, r.now+time.Second)
	e.endTest(r.now + time.Second)
	if e.way.owed {
		t.Error("another test is owed, and room may be kept for it")
	}
}
