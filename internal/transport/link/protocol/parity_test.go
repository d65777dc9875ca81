package protocol

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// worstLink returns an idle link of 128 Kb/s, in a fleet of so many.
func worstLink(t *testing.T, links int64) *rig {
	r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 600 * time.Millisecond}, 128, 1)
	r.callers[0].fleet.links.Store(links)
	r.run(30 * time.Second)
	return r
}

// Calls come as in a rush, and one packet in each run is lost on its way up.
func TestCopiesRideWithLaterMessagesAndStillSpareARepair(t *testing.T) {
	const calls = 40
	for lost := int64(1); lost <= calls; lost += 3 {
		r := worstLink(t, 2400)
		branch, sent := r.ends[1], int64(0)
		send := branch.config.Send
		branch.config.Send = func(p Packet) {
			sent++
			if sent != lost {
				send(p)
			}
		}
		var all []*Call
		for i := range calls + 8 {
			if i < calls {
				all = append(all, r.call(r.callers[0], Urgent, 20, 80))
			}
			r.run(100 * time.Millisecond)
			if i >= 8 && all[i-8].err == nil {
				t.Errorf("with packet %d lost, call %d is open after 0.9 s", lost, i-8)
			}
		}
		if sent > calls*5/4 {
			t.Errorf("%d replies took %d packets", calls, sent)
		}
	}
}

// Replies of two packets take a third of the share. Without loss, all else is parity and headers.
func TestALargerFleetSendsMoreParity(t *testing.T) {
	t.Parallel()
	const calls, size = 100, 2000
	for links, want := range map[int64][2]float64{80: {0.05, 0.2}, 2400: {0.4, 0.75}} {
		r := worstLink(t, links)
		before := r.link.Up.Flow.Bytes
		for range calls {
			r.call(r.callers[0], Ordinary, 80, size)
			r.run(750 * time.Millisecond)
		}
		if more := float64(r.link.Up.Flow.Bytes-before)/(calls*size) - 1; more < want[0] || more > want[1] {
			t.Errorf("among %d links, replies took %.0f%% more than their bytes", links, 100*more)
		}
	}
}
