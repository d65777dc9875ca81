package protocol

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// Each stall holds up the end of one reply. In a rush, a fall would leave the link without room for seconds.
func TestStallsThatAreFarApartDoNotLowerARate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 400 * time.Millisecond, Bucket: 59_000, Policed: true}, 128, 1)
		random := rand.New(rand.NewPCG(seed, 0))
		for r.run(25 * time.Second); r.now < 5*time.Minute; r.run(2 * time.Second) {
			r.call(r.callers[0], Urgent, 80, 4500)
			r.run(time.Duration(520+random.IntN(80)) * time.Millisecond)
			r.stalled, r.wakesAt = r.ends[0], r.now+250*time.Millisecond
			r.run(time.Second)
			r.fetch(Urgent, 80, 2000)
		}
		if r.site.up.fellAt != longAgo {
			t.Errorf("seed %d: the rate fell after %v", seed, r.site.up.fellAt)
		}
	}
}

// The network passes a third of what it is sent for 0.9 s, and then all the rest at once.
func TestAFallIsTakenBackWhenTheLinkCatchesUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 400 * time.Millisecond}, 128, 1)
	r.run(30 * time.Second)
	from, until := r.now+time.Second, r.now+2800*time.Millisecond
	r.ends[1].config.Send = func(p Packet) {
		due, _ := r.link.Up.Enter(r.shape, r.now, len(p.Body)+SealBytes)
		p.Body = slices.Clone(p.Body)
		r.deliver(min(due+2*max(due-from, 0), max(due, until)), p, r.ends[0])
	}
	r.call(r.callers[0], Ordinary, 80, 60e3)
	r.run(until + 500*time.Millisecond - r.now)
	if w := &r.site.up; w.fellAt == longAgo || w.rate != w.usual {
		t.Errorf("the rate fell after %v, and is %.0f Kb/s", w.fellAt, w.rate/BytesPerKbit)
	}
	if r.site.up.odometer.hasLost(r.now) {
		t.Error("the share is still charged for the fall")
	}
}
