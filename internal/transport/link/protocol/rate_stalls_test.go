package protocol

import (
	"math/rand/v2"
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
