package protocol

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch"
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
