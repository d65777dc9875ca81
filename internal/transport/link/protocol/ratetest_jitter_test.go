package protocol

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// wantShareUnderJitter fills links whose way up is slower than the roster says.
func wantShareUnderJitter(t *testing.T, jitter time.Duration, bucket int) {
	for seed := range 200 {
		shape := netmodel.Shape{Kbps: 512, UpKbps: 256, RTT: time.Duration(100+3*seed) * time.Millisecond, Bucket: bucket, Policed: seed%4 > 0, Jitter: jitter}
		r := newRig(t, shape, shape.Kbps, 0)
		r.link = netmodel.NewLink(uint64(seed), 1)
		for r.connect(); r.now < 90*time.Second; {
			for range 20 {
				r.call(r.callers[0], Urgent, 80, 900)
			}
			r.fetch(Urgent, 80, 900)
		}
		if used := r.busiest(); used > 0.5 {
			t.Errorf("seed %d: calls took %.1f%% of the link, which is rated at %.0f Kb/s", seed, 100*used, r.site.up.usual/BytesPerKbit)
		}
	}
}

func TestTheShareHoldsUnderSomeJitter(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	wantShareUnderJitter(t, 30*time.Millisecond, 11_000)
}

func TestTheShareHoldsUnderMuchJitter(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	wantShareUnderJitter(t, 100*time.Millisecond, 11_000)
	wantShareUnderJitter(t, 250*time.Millisecond, 40_000)
}
