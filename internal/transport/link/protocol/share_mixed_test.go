package protocol

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// awkwardLink returns a link that has several of the traits which the reference links lack, and a roster that may be far out.
func awkwardLink(random *rand.Rand) (_ netmodel.Shape, rosterKbps int) {
	kbps := 128 + random.IntN(2)*random.IntN(1+random.IntN(2000))
	shape := netmodel.Shape{
		Kbps: kbps, RTT: time.Duration(50+random.IntN(550)) * time.Millisecond,
		Jitter: time.Duration(random.IntN(2)*random.IntN(60)) * time.Millisecond,
		Queue:  time.Duration(random.IntN(2)*random.IntN(4)) * time.Second,
		Loss:   []float64{0, 0.001, 0.02}[random.IntN(3)], Burst: float64(random.IntN(6)),
	}
	if random.IntN(4) > 0 {
		shape.Bucket, shape.Policed = min(netmodel.MTU+random.IntN(2*largestBucket), largestBucket), random.IntN(2) == 0
	}
	return shape, kbps * []int{50, 100, 105, 120, 200, 1000}[random.IntN(6)] / 100
}

// One coordinator of up to three asks for far more than the share. At some moment it dies and another
// takes over, or the branch restarts.
func TestAwkwardLinksKeepTheirShareThroughTakeoversAndRestarts(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for i := range *referenceLinks {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(*referenceSeed, uint64(i)))
			shape, roster := awkwardLink(random)
			r := newRig(t, shape, roster, 0)
			r.link = netmodel.NewLink(*referenceSeed, i)
			for range 1 + random.IntN(3) {
				r.connect()
			}
			sizes := [][]int{{900}, {30e3}, {100, 900, 3000, 30e3}}[random.IntN(3)]
			r.run(time.Duration(random.IntN(2) * random.IntN(int(25*time.Second))))
			r.overask(time.Duration(random.IntN(int(30*time.Second))), sizes, random)
			change := "restart"
			if len(r.callers) > 1 && random.IntN(3) > 0 {
				change = "takeover"
				r.killFirstCoordinator(random.IntN(2) == 0)
			} else {
				note := r.site.RecentTraffic(r.now)
				r.restart()
				r.site.Recall(r.now, 2*shape.RTT, note, len(r.callers))
			}
			r.overask(40*time.Second, sizes, random)
			if used := r.busiest(); used > 0.5 {
				t.Errorf("%.1f%% of %+v, with %d Kb/s in the roster, calls of %v bytes and a %s", 100*used, shape, roster, sizes, change)
			}
		})
	}
}

// killFirstCoordinator ends its connection. A branch that is not told of that finds out after IdleTimeout.
func (r *rig) killFirstCoordinator(told bool) {
	branch := r.ends[1]
	r.ends[0].Stop(io.EOF)
	r.callers, r.ends = r.callers[1:], r.ends[2:]
	at := r.now + IdleTimeout*time.Duration(bit(!told))
	r.events = append(r.events, event{at, func() { branch.Stop(io.EOF) }})
	slices.SortStableFunc(r.events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
}

// overask has the first coordinator keep 20 calls open for some time.
func (r *rig) overask(lasts time.Duration, sizes []int, random *rand.Rand) {
	var open []*Call
	for end := r.now + lasts; r.now < end; r.run(100 * time.Millisecond) {
		open = slices.DeleteFunc(open, func(call *Call) bool { return call.err != nil })
		for len(open) < 20 {
			size, up := sizes[random.IntN(len(sizes))], random.IntN(2)
			body := make([]byte, 80+size*(1-up))
			binary.BigEndian.PutUint32(body, uint32(80+size*up))
			open = append(open, r.callers[0].Call(r.now, Request{Body: body, Deliver: func([]byte, error) {}}))
		}
	}
}
