package protocol

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
	"github.com/fernway/treetop/internal/lab/netmodel"
)

// Both hosts stand still for a moment, as on a busy machine, and the policer's bucket fills meanwhile.
func TestTheShareHoldsAfterAStallDuringTheTest(t *testing.T) {
	if knownbug.Open(t, 290) {
		return
	}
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
