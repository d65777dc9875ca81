package protocol

import (
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

// overload keeps four calls of some sizes open for some time.
func (r *rig) overload(d time.Duration, request, reply int) {
	for c, end := r.callers[0], r.now+d; r.now < end; r.run(50 * time.Millisecond) {
		if c.OpenCalls() < 4 {
			r.call(c, Ordinary, request, reply)
		}
	}
}

// slowBehindBucket has a link of 1,280 Kb/s fall to another shape under calls. It must keep to the share from 30 s later.
func slowBehindBucket(t *testing.T, to netmodel.Shape, request, reply int) *rig {
	r := newRig(t, netmodel.Shape{Kbps: 1280, RTT: to.RTT, Bucket: to.Bucket}, 1280, 1)
	r.run(30 * time.Second)
	r.shape = to
	r.overload(5*time.Minute, request, reply)
	if used := r.busiestSince(time.Minute); used > 0.5 {
		t.Errorf("%.0f%% of the slowed link was used", 100*used)
	}
	return r
}

// A short test fits in the bucket, and so passes at a rate that the link does not have.
func TestTheShareHoldsOnALinkThatSlowsBehindABucket(t *testing.T) {
	t.Parallel()
	for _, kbps := range []int{128, 300, 700} {
		for _, bucket := range []int{3000, 5000, 16_000, 32_000, largestBucket} {
			for _, rtt := range []time.Duration{100 * time.Millisecond, 600 * time.Millisecond} {
				t.Run(fmt.Sprint(kbps, bucket, rtt), func(t *testing.T) {
					r := slowBehindBucket(t, netmodel.Shape{Kbps: kbps, RTT: rtt, Bucket: bucket}, 80, 100*kbps)
					r.shape.Kbps = 1280
					r.overload(time.Minute, 80, 12_000)
					r.run(retestAfter)
					if got, _ := r.callers[0].Measured(); got < keptUp*1280 {
						t.Errorf("an hour after the link was mended it is taken to have %.0f Kb/s", got)
					}
				})
			}
		}
	}
}

// Short tests still look for the slowest link's rate, and on the way down for the way up's.
func TestTheShareHoldsWhereOnlyShortTestsCanRaiseTheRate(t *testing.T) {
	for name, test := range map[string]struct{ kbps, request, reply int }{"below 128 Kb per s": {32, 80, 4000}, "only requests are long": {128, 12_000, 80}} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Open(t, 4458, "of the slowed link was used") {
				return
			}
			slowBehindBucket(t, netmodel.Shape{Kbps: test.kbps, RTT: 400 * time.Millisecond, Bucket: 16_000}, test.request, test.reply)
		})
	}
}
