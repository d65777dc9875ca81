package protocol

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

var fastAndNear = netmodel.Shape{Kbps: 20_000, RTT: 40 * time.Millisecond}

// slowedFor makes small calls for 12 s, and returns how long after their start the link last counted as slowed.
func (r *rig) slowedFor() (last time.Duration) {
	began := r.now
	for i := 0; r.now < began+12*time.Second; i++ {
		if i%14 == 0 {
			r.call(r.callers[0], Urgent, 200, 1500)
		}
		r.run(50 * time.Millisecond)
		if r.callers[0].Stats(r.now).Slowed {
			last = r.now - began
		}
	}
	return last
}

// A host on the way passes a packet only now and then, for a second or so, while long replies wait.
func TestALinkIsSlowedOnlyBrieflyAfterAStall(t *testing.T) {
	t.Parallel()
	slowed := 0
	for seed := range uint64(40) {
		r, random := newRig(t, fastAndNear, fastAndNear.Kbps, 2), rand.New(rand.NewPCG(seed, 0))
		upTo := func(ms int) time.Duration { return time.Duration(random.IntN(ms)) * time.Millisecond }
		r.run(30 * time.Second)
		until, passes := r.now+300*time.Millisecond+upTo(1500), r.now
		r.detour = func() time.Duration {
			passes = min(max(passes, r.now)+upTo(40), max(until, passes)) + time.Millisecond
			return passes - r.now
		}
		for ; r.now < until; r.run(upTo(150)) {
			r.call(r.callers[random.IntN(2)], Urgent, 200, 1000<<random.IntN(8))
		}
		r.detour = nil
		took := r.slowedFor()
		if took > 2500*time.Millisecond {
			t.Errorf("seed %d: the link was slowed for %v", seed, took)
		}
		slowed += bit(took > 0)
	}
	if slowed == 0 {
		t.Error("no stall made the link seem slowed")
	}
}

// What a deep fall is charged leaves the share no room for a test.
func TestAWrongFallIsTestedThoughItHasFilledTheShare(t *testing.T) {
	t.Parallel()
	r := newRig(t, fastAndNear, fastAndNear.Kbps, 2)
	r.run(time.Minute)
	for range strikes {
		r.ends[1].observe(r.now, sample{bytes: 40_000, took: 2 * time.Second})
	}
	if !r.site.up.slowed() || !r.site.up.isFull(r.now) {
		t.Fatalf("the rate is %.0f Kb/s, and the share may have room", r.site.up.rate/BytesPerKbit)
	}
	if took := r.slowedFor(); took > 2*time.Second {
		t.Errorf("the link was slowed for %v", took)
	}
}

// The link's rate is only assumed, and is so near the roster's that a test's result would be rounded up.
func TestARestartDoesNotRaiseARateToTheRosters(t *testing.T) {
	t.Parallel()
	r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 400 * time.Millisecond}, 134, 1)
	r.run(5 * time.Second)
	before := r.site.up.usual
	r.restart()
	r.run(5 * time.Second)
	if w := &r.site.up; before != slowestRate || w.usual != before || w.rate != before {
		t.Errorf("the link had %.0f bytes a second, and now has %.0f", before, w.rate)
	}
}
