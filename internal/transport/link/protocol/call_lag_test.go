package protocol

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/netmodel"
)

// Each of these links is policed at 128 Kb/s upwards, with a large bucket. A test has just used up the branch's room.
func TestAHealthyLinkDoesNotLagWhileItWaitsForItsShare(t *testing.T) {
	t.Parallel()
	sites := must(launch.Spec{Branches: 1200, Coordinators: 1, Seed: 3}.Sites())
	for _, i := range []int{7, 445, 573} {
		dice, r := rand.New(rand.NewPCG(1, uint64(i))), newRig(t, sites[i].Shape, sites[i].NominalKbps, 2)
		var open []*Call
		var worst time.Duration
		for r.run(70 * time.Second); r.now < 100*time.Second; r.run(50 * time.Millisecond) {
			if dice.IntN(4) == 0 {
				open = append(open, r.call(r.callers[0], Priority(dice.IntN(2)), 200, 1000))
			}
			open = slices.DeleteFunc(open, func(call *Call) bool { return call.err != nil })
			for _, call := range open {
				worst = max(worst, call.Progress(r.now).Lag)
			}
		}
		// This is the lag for which the scheduler leaves a branch out.
		if worst >= sites[i].Shape.RTT+250*time.Millisecond {
			t.Errorf("%s lagged by %v", sites[i].Shape.Describe(), worst)
		}
	}
}

func TestTheReportOfAnEarlierReleaseIsRead(t *testing.T) {
	want := report{rate: slowestRate, part: 1, due: 1}
	encoded := want.appendTo(nil)
	if got, err := decode(encoded[:len(encoded)-1]); err != nil || got != frame(want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

// The branch has spent its room on replies for the other coordinator, of which the successor knows nothing.
func TestAHealthyLinkDoesNotLagForASuccessor(t *testing.T) {
	t.Parallel()
	for _, kbps := range []int{128, 160, 200} {
		for _, earlier := range []int{1500, 2500, 3500} {
			r := newRig(t, netmodel.Shape{Kbps: kbps, RTT: 400 * time.Millisecond}, kbps, 2)
			for r.run(time.Minute); r.now < 70*time.Second; r.run(250 * time.Millisecond) {
				r.call(r.callers[1], Ordinary, 200, earlier)
			}
			r.ends = append(r.ends[:2:2], r.ends[3])
			var open []*Call
			var worst time.Duration
			for ; r.now < 80*time.Second; r.run(50 * time.Millisecond) {
				if r.now%(250*time.Millisecond) == 0 {
					open = append(open, r.call(r.callers[0], Ordinary, 200, 3000))
				}
				for _, call := range open {
					worst = max(worst, call.Progress(r.now).Lag)
				}
			}
			if worst >= r.shape.RTT+250*time.Millisecond {
				t.Errorf("at %d Kb/s, after replies of %d bytes, it lagged by %v", kbps, earlier, worst)
			}
		}
	}
}

func TestAWaitForTheShareIsNoLagOnceItIsOver(t *testing.T) {
	t.Parallel()
	r := newRig(t, netmodel.Shape{Kbps: 128, RTT: 400 * time.Millisecond}, 128, 1)
	r.run(time.Minute)
	c := r.callers[0]
	cramped, roomy := c.reported, c.reported
	cramped.cramped = true
	call := r.call(c, Ordinary, 200, 1000)
	c.Advance(r.now)
	must(0, c.receive(r.now, cramped, smallWire))
	r.now += 3 * time.Second
	must(0, c.receive(r.now, roomy, smallWire))
	if lag := call.Progress(r.now).Lag; lag > 0 || !call.Sent() {
		t.Errorf("the call lags by %v", lag)
	}
}
