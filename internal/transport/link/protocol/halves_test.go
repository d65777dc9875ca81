package protocol

import (
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

func TestCallsGoOnWhenAPathNarrows(t *testing.T) {
	t.Parallel()
	shapes := []netmodel.Shape{
		{Kbps: 128, RTT: 600 * time.Millisecond},
		{Kbps: 128, RTT: 300 * time.Millisecond, Bucket: 3000, Policed: true},
		{Kbps: 512, RTT: 300 * time.Millisecond},
		{Kbps: 20_000, RTT: 40 * time.Millisecond},
	}
	for _, shape := range shapes {
		for _, mtu := range []int{700, 1200} {
			for _, sizes := range [][2]int{{80, maxShard}, {maxShard, 80}, {80, 8 * maxShard}, {8 * maxShard, 80}, {4 * maxShard, 4 * maxShard}} {
				t.Run(fmt.Sprint(shape.Kbps, shape.RTT, mtu, sizes), func(t *testing.T) {
					r := newRig(t, shape, shape.Kbps, 2)
					r.run(time.Minute)
					r.mtu = mtu
					for r.now < 4*time.Minute { // halving ends meanwhile, and begins again
						other := r.call(r.callers[1], Urgent, sizes[0], sizes[1])
						began := r.now
						for call := r.call(r.callers[0], Urgent, sizes[0], sizes[1]); call.err == nil || other.err == nil; r.run(10 * time.Millisecond) {
							if r.now-began > 10*time.Second || r.callers[0].Stats(r.now).Slowed {
								t.Fatalf("%v after calls began at %v, the link has %+v", r.now-began, began, r.callers[0].Stats(r.now))
							}
						}
						r.run(5 * time.Second)
					}
					if up, down := r.site.up, r.callers[0].down; up.rate < up.usual || down.rate < down.usual || r.busiest() > 0.5 {
						t.Errorf("the rates are %.0f and %.0f of %.0f, and %.2f of the link was used", up.rate, down.rate, up.usual, r.busiest())
					}
				})
			}
		}
	}
}
