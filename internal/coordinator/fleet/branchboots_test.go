package fleet

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/sys/uptime"
)

// What a branch shows after the coordinator's night, if not a step.
const rebooted, unheard = math.MaxInt32, math.MaxInt32 + 1

// afterNight returns the steps of a coordinator that has booted after a night of so many seconds, by its wall clock.
func afterNight(night int64, shown ...int64) (*clockSteps, uptime.Reading) {
	evening, morning := map[string]branchBoot{}, map[string]branchBoot{}
	for i, step := range shown {
		name := fmt.Sprint("b", i)
		evening[name], morning[name] = branchBoot{1, -500}, branchBoot{1, -500 - night + step}
		switch step {
		case rebooted:
			morning[name] = branchBoot{2, 0}
		case unheard:
			morning[name] = branchBoot{}
		}
	}
	up := uptime.Reading{Boot: "evening"}
	steps := (&clockSteps{ID: 1}).after(time.Unix(1e9, 0), up, 1, 0).afterBoots(up, evening, 30)
	up.Boot = "morning"
	return steps.after(time.Unix(1e9+night, 0), up, 1, 0).afterBoots(up, morning, 30), up
}

func TestAStepWhileOffNeedsMostOfTheBranchesThatMayHaveStayedUp(t *testing.T) {
	for _, c := range []struct {
		shown []int64
		want  int64
		open  bool
	}{
		{[]int64{-7200, -7200, rebooted, rebooted, rebooted}, -7200, false},
		{[]int64{7200, 7190, 7210, 0, unheard}, 7200, false},
		{[]int64{-7200, -7200, unheard, unheard}, 0, true},
		{[]int64{-7200, unheard}, 0, true},
		{[]int64{-7200, rebooted, rebooted}, 0, false},
		{[]int64{-7200, 0}, 0, false},
		{[]int64{-7200, -3600}, 0, false},
		{[]int64{math.MinInt64, 3, -20, unheard}, 0, true},
		{[]int64{math.MaxInt64, 3, -20}, 0, false},
		{[]int64{rebooted, rebooted}, 0, false},
	} {
		steps, up := afterNight(30000, c.shown...)
		if got := steps.sumAt(time.Unix(1e9+30000, 0), up); got != c.want || steps.isOpen(up) != c.open {
			t.Errorf("%v give the sum %d, open: %t", c.shown, got, steps.isOpen(up))
		}
		up.Elapsed = longestVote + 1
		if steps.afterBoots(up, nil, 30).isOpen(up) {
			t.Errorf("the vote on %v never ends", c.shown)
		}
	}
}

// The clocks are set two hours back in a night of eight. Or the night has six hours, and the uptimes of a few branches are wrong.
func TestAStepThatTooFewBranchesSawIsTheTwinOfTheirWrongUptimes(t *testing.T) {
	for few, others := range map[int][]int64{1: {rebooted, rebooted}, 2: {rebooted, unheard, unheard}} {
		history := func(night, step, uptimeError int64) *clockSteps {
			steps, _ := afterNight(night+step, append(slices.Repeat([]int64{step - uptimeError}, few), others...)...)
			return steps
		}
		if harmful, harmless := history(8*3600, -7200, 0), history(6*3600, 0, 7200); !reflect.DeepEqual(harmful, harmless) || harmless.Sum != 0 {
			t.Errorf("the coordinator has %+v after one, and %+v after the other", harmful, harmless)
		}
	}
}
