package protocol

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

func TestATestWhoseCoordinatorDiesIsPaidForAndMadeLater(t *testing.T) {
	t.Parallel()
	for _, kbps := range []int{128, 1000} {
		for _, told := range []bool{true, false} {
			r := newRig(t, netmodel.Shape{Kbps: kbps, RTT: 600 * time.Millisecond, Bucket: largestBucket}, 1000, 2)
			r.run(850 * time.Millisecond)
			if r.site.up.tester != r.ends[1] {
				t.Fatal("the first connection is not testing the link")
			}
			r.killFirstCoordinator(told)
			r.overask(time.Minute, []int{30e3}, rand.New(rand.NewPCG(1, 1)))
			if used, rated := r.busiest(), r.site.up.usual/BytesPerKbit; used > 0.5 || rated != float64(kbps) {
				t.Errorf("%d Kb/s carried %.1f%% and is rated at %.0f; the branch was told: %t", kbps, 100*used, rated, told)
			}
		}
	}
}

// Two losses in a row look like an overflow, though the bucket and the queue still had room.
func TestChanceLossesDoNotMakeABucketPassForARate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		shape := netmodel.Shape{Kbps: 128, RTT: 400 * time.Millisecond, Bucket: largestBucket, Queue: time.Duration(seed%4) * time.Second, Loss: 0.02, Burst: 2}
		r := newRig(t, shape, 512, 0)
		r.link = netmodel.NewLink(seed, 1)
		r.connect()
		r.run(15 * time.Second)
		if kbps := r.site.up.usual / BytesPerKbit; kbps > 128 {
			t.Errorf("seed %d: it is rated at %.0f Kb/s", seed, kbps)
		}
	}
}
