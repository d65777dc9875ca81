package protocol

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// Both hosts stand still for a moment, as on a busy machine, and the policer's bucket fills meanwhile.
func TestTheShareHoldsAfterAStallDuringTheTest(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, calm := range []time.Duration{0, 8 * time.Second} {
		most, rated := 0.0, 0.0
		for at := 300 * time.Millisecond; at < 900*time.Millisecond; at += 8 * time.Millisecond {
			r := newRig(t, netmodel.Shape{Kbps: 294, UpKbps: 128, RTT: 540 * time.Millisecond, Bucket: 11795, Policed: true}, 294, 1)
			r.run(at)
			r.now += 160 * time.Millisecond
			r.run(calm)
			rated = max(rated, r.site.up.usual/BytesPerKbit)
			for range 20 {
				r.call(r.callers[0], Urgent, 80, 10_000)
			}
			r.fetch(Urgent, 80, 200_000)
			most = max(most, r.busiest())
		}
		if most > 0.5 {
			t.Errorf("with calls %v after the stall, %.1f%% of the link was used, and its 128 Kb/s were rated at up to %.0f", calm, 100*most, rated)
		}
	}
}

// Either host, or both, stands still again and again until the test is over.
func TestNoStallMakesATestShowTooMuch(t *testing.T) {
	t.Parallel()
	for _, most := range []struct{ stall, calm time.Duration }{{100, 10}, {100, 100}, {400, 10}, {1000, 100}} {
		for _, rate := range []struct{ real, roster int }{{128, 294}, {200, 512}, {256, 512}} {
			for _, bucket := range []int{-11795, -32 << 10, -64 << 10, 64 << 10} {
				for seed := range uint64(40) {
					random := rand.New(rand.NewPCG(seed, uint64(bucket+rate.real)))
					upTo := func(ms time.Duration) time.Duration {
						return 1 + time.Duration(random.Int64N(int64(ms*time.Millisecond)))
					}
					shape := netmodel.Shape{Kbps: rate.roster, UpKbps: rate.real, RTT: 540 * time.Millisecond, Bucket: max(bucket, -bucket), Policed: bucket < 0}
					r := newRig(t, shape, rate.roster, 1)
					for !r.site.up.tested && r.now < time.Minute {
						r.run(upTo(most.calm))
						stall := upTo(most.stall)
						if host := random.IntN(3); host == 2 {
							r.now += stall
						} else {
							r.stalled, r.wakesAt = r.ends[host], r.now+stall
							r.run(stall + 2)
						}
					}
					if rated := r.site.up.usual / BytesPerKbit; !r.site.up.tested || rated > 1.05*float64(rate.real) {
						t.Errorf("%s, stalls of up to %d ms, seed %d: after %v the link is rated at %.0f Kb/s", shape.Describe(), most.stall, seed, r.now, rated)
					}
				}
			}
		}
	}
}

// standStill stops the coordinator's host, the branch's, both, or the network between them, and lets so much time pass.
func (r *rig) standStill(what string, stall time.Duration) {
	until := r.now + stall
	switch what {
	case "coordinator":
		r.stalled, r.wakesAt = r.ends[0], until
	case "branch":
		r.stalled, r.wakesAt = r.ends[1], until
	case "both":
		r.now = until
	case "network":
		r.detour = func() time.Duration { return max(until-r.now, 0) }
	}
	r.run(until - r.now)
}

// A stall can make the first test show any low rate. Every question would wait for such a link.
func TestAStallInTheFirstTestHoldsQuestionsUpOnlyForSeconds(t *testing.T) {
	t.Parallel()
	for _, shape := range []netmodel.Shape{
		{Kbps: 1559, UpKbps: 378, RTT: 258 * time.Millisecond, Bucket: 28435},
		{Kbps: 332, UpKbps: 128, RTT: 582 * time.Millisecond, Bucket: 59608},
		{Kbps: 1647, RTT: 502 * time.Millisecond, Bucket: 21390, Policed: true},
		{Kbps: 197, RTT: 296 * time.Millisecond},
	} {
		for _, what := range []string{"coordinator", "branch", "both", "network"} {
			for _, stall := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, time.Second, 3 * time.Second} {
				for at := shape.RTT / 2; at < 2*time.Second; at += tier.Size(70*time.Millisecond, 14*time.Millisecond) {
					r := newRig(t, shape, shape.Kbps, 1)
					r.run(at)
					r.standStill(what, stall)
					r.run(6 * time.Second)
					rate, took := r.site.up.rate, r.fetch(Ordinary, 3000, 6000)
					r.fetch(Ordinary, 80, 150e3)
					if used := r.busiest(); rate < keptUp*slowestRate || took > 4*time.Second || used > 0.5 {
						t.Errorf("%s, %v of stall (%s) at %v: 6 s later it had %.0f Kb/s and a call took %v; %.1f%% was used", shape.Describe(), stall, what, at, rate/BytesPerKbit, took, 100*used)
					}
				}
			}
		}
	}
}

// The fault outlasts the first test and the prompt ones after it.
func TestALowFirstResultIsTestedAsOftenAsAFall(t *testing.T) {
	t.Parallel()
	r := newRig(t, netmodel.Shape{Kbps: 48, RTT: 400 * time.Millisecond}, 128, 1)
	r.run(12 * time.Second)
	low := r.site.up.rate / BytesPerKbit
	r.shape.Kbps = 128
	r.run(6 * time.Second)
	if kbps := r.site.up.rate / BytesPerKbit; low > 48 || kbps < 128 {
		t.Errorf("it had %.0f Kb/s during the fault, and %.0f after it", low, kbps)
	}
}

// The link has had all that time to make room for the rest of the test.
func TestALongTestSendsNoMoreAfterItsHostHasStoodStill(t *testing.T) {
	t.Parallel()
	r := newRig(t, netmodel.Shape{Kbps: 1559, UpKbps: 378, RTT: 258 * time.Millisecond, Bucket: 28435}, 1559, 1)
	r.run(200 * time.Millisecond)
	if !r.site.IsSendingTest() {
		t.Fatal("no test is under way")
	}
	before := r.link.Up.Flow.Bytes
	r.standStill("branch", 3*time.Second)
	r.run(time.Second)
	if more := r.link.Up.Flow.Bytes - before; more > briefRun || !r.site.up.tested {
		t.Errorf("the link carried %d bytes more, and the test has ended: %t", more, r.site.up.tested)
	}
}
