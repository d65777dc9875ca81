package protocol

import (
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

// A short test fits in the bucket, and so passes at a rate that the link does not have.
func TestTheShareHoldsOnALinkThatSlowsBehindABucket(t *testing.T) {
	if knownbug.Open(t, 4458, "of the slowed link was used") {
		return
	}
	for _, bucket := range []int{3000, 5000, 16_000, 32_000, largestBucket} {
		for _, rtt := range []time.Duration{100 * time.Millisecond, 600 * time.Millisecond} {
			t.Run(fmt.Sprint(bucket, rtt), func(t *testing.T) {
				r := newRig(t, netmodel.Shape{Kbps: 1280, RTT: rtt, Bucket: bucket}, 1280, 1)
				ask := func(d time.Duration) {
					for c, end := r.callers[0], r.now+d; r.now < end; r.run(50 * time.Millisecond) {
						if c.OpenCalls() < 4 {
							r.call(c, Ordinary, 80, 12_000)
						}
					}
				}
				r.run(30 * time.Second)
				r.shape.Kbps = 128
				ask(30 * time.Second)
				ask(5 * time.Minute)
				if used := r.busiestSince(time.Minute); used > 0.5 {
					t.Errorf("%.0f%% of the slowed link was used", 100*used)
				}
			})
		}
	}
}
