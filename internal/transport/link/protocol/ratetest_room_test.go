package protocol

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// The handshake has drawn on the link's bucket, so the first test shows less of it than there is. If the coordinator also stalls
// during the check, that seems to outrun the link's rate. This once held a fleet's rush up for 13 s.
func TestAStallDuringACheckHoldsNoRushUp(t *testing.T) {
	t.Parallel()
	shape := netmodel.Shape{Kbps: 880, UpKbps: 128, Bucket: 3896, RTT: 208 * time.Millisecond}
	for seed := range uint64(100) {
		r, random := newRig(t, shape, 880, 1), rand.New(rand.NewPCG(seed, 0))
		for range 4 {
			r.link.Up.Enter(shape, 0, 1200)
		}
		r.run(5 * time.Second)
		if r.site.up.checkSize == 0 {
			t.Fatal("there is no check")
		}
		r.run(r.site.up.shortTestAt - r.now)
		r.run(time.Duration(100+seed) * time.Millisecond)
		r.stalled, r.wakesAt = r.ends[0], r.now+time.Duration(100+random.IntN(100))*time.Millisecond
		r.run(time.Second)
		calls := drawRush(random, 100e3)
		if late := r.longestWait(calls) - idealWait(calls, 128, shape.RTT); late > 2500*time.Millisecond {
			t.Errorf("seed %d: a call was %v late", seed, late)
		}
	}
}

// However it came to be owed, a test that is due in the middle of a rush waits until that is over.
func TestATestThatIsOwedTakesNoRoomFromARush(t *testing.T) {
	t.Parallel()
	longest := map[bool]time.Duration{}
	for _, owed := range []bool{false, true} {
		r := newRig(t, netmodel.Shape{Kbps: 128, Bucket: largestBucket, RTT: 400 * time.Millisecond}, 880, 1)
		r.run(time.Minute)
		if w := &r.site.up; owed {
			w.longTestAt, w.owed = r.now+12*time.Second, true
		}
		longest[owed] = r.longestWait(drawRush(rand.New(rand.NewPCG(1, 0)), 120e3))
		r.run(time.Minute)
		if r.site.up.owed || r.busiest() > 0.5 {
			t.Errorf("a test is still owed: %t, and %.1f%% was used", r.site.up.owed, 100*r.busiest())
		}
	}
	if longest[true] > longest[false] {
		t.Errorf("a call took %v, and %v with no test", longest[true], longest[false])
	}
}

// The first test is spoilt, and the link's bucket rules a check out. Another test would take half of an allowance.
func TestASlowLinkIsTestedAgainOnceItsRateHasHeldAQuestionUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, netmodel.Shape{Kbps: 128, Bucket: 32 << 10, RTT: 400 * time.Millisecond}, 2000, 1)
	r.run(5 * time.Second)
	r.shape.Kbps = 2000
	r.run(2 * retestAfter)
	before := r.site.up.usual / BytesPerKbit
	r.fetch(Ordinary, 80, 200e3)
	r.run(30 * time.Second)
	if after := r.site.up.usual / BytesPerKbit; before != 128 || after != 2000 {
		t.Errorf("it is rated at %.0f Kb/s, and at %.0f after a long reply", before, after)
	}
}

// Its calls never leave room for the test that its check asks for.
func TestAnOverloadedLinkRecoversFromASpoiltTest(t *testing.T) {
	t.Parallel()
	for _, size := range []int{900, 30e3} {
		r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 400 * time.Millisecond}, 2000, 1)
		r.run(2600 * time.Millisecond)
		r.shape.Kbps = 2000
		r.saturate(size, 150*time.Second)
		if kbps := r.site.up.usual / BytesPerKbit; kbps != 2000 {
			t.Errorf("with calls of %d bytes it is rated at %.0f Kb/s", size, kbps)
		}
	}
}
