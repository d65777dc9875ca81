package protocol

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

// The site's other traffic shares the router's queue, so not even a branch's first test should overflow it.
func TestALinkWithARightRosterDropsNothing(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 124, "packets were dropped") {
		return
	}
	eachLink(t, false, func(t *testing.T, shape netmodel.Shape, roster int) {
		r, size := newRig(t, shape, roster, 1), 2*roster*BytesPerKbit
		for range 3 {
			r.run(30 * time.Second)
			r.call(r.callers[0], Urgent, 80, 900)
			r.call(r.callers[0], Ordinary, size, 8)
			if took := r.fetch(Ordinary, 8, size); took > shape.RTT+2600*time.Millisecond {
				t.Errorf("a reply of 2 s of the link took %v", took)
			}
		}
		if drops := r.link.Up.Flow.Drops + r.link.Down.Flow.Drops; drops > 0 {
			t.Errorf("%d packets were dropped", drops)
		}
	})
}
