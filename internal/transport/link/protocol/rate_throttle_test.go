package protocol

import (
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// A link is throttled for 15 s, and is then as good as ever. Small calls go on all the while, as those of dashboards do.
// Five minutes later a reply of 2 KB must get through.
func TestALinkCarriesOrdinaryRepliesAgainAfterAThrottle(t *testing.T) {
	for _, test := range []struct {
		kbps, throttled, coordinators int
		every                         time.Duration
	}{
		{128, 32, 3, 2 * time.Second},
		{128, 26, 2, 500 * time.Millisecond},
		{32, 8, 2, 0},
	} {
		t.Run(fmt.Sprintf("%d Kb/s down to %d, with %d coordinators", test.kbps, test.throttled, test.coordinators), func(t *testing.T) {
			healthy := netmodel.Shape{Kbps: test.kbps, RTT: 400 * time.Millisecond}
			r := newRig(t, healthy, test.kbps, test.coordinators)
			r.run(40 * time.Second)
			pass := func(d time.Duration, enough func() bool) {
				for end := r.now + d; r.now < end && !enough(); r.run(max(test.every, 100*time.Millisecond)) {
					for _, c := range r.callers {
						if test.every > 0 && c.OpenCalls() < 32 {
							r.call(c, Urgent, 80, 150)
						}
					}
				}
			}
			c, never := r.callers[0], func() bool { return false }
			r.shape.Kbps = test.throttled
			r.call(c, Ordinary, 80, 30_000)
			pass(15*time.Second, never)
			r.shape = healthy
			pass(5*time.Minute, never)

			answered := false
			c.Call(r.now, Request{Body: []byte{0, 0, 8, 0}, Priority: Ordinary, Deliver: func(_ []byte, err error) { answered = err == nil }})
			pass(10*time.Minute, func() bool { return answered })
			if !answered {
				kbps, _ := c.Measured()
				t.Errorf("the link has been healthy for 15 minutes, and a reply of 2 KB has not come in the last 10. It is taken to have %.0f Kb/s", kbps)
			}
		})
	}
}
