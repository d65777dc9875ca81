package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/workload"
)

// burst asks some questions that find nothing, one after another. Then it asks 200 dear ones at once, spread over the coordinators.
func burst(t *testing.T, coordinators, cheap int, outOfTouch bool) {
	w, badTraffic := workload.New(workload.Spec{Shape: "scattered", Seed: 2, Branches: 8, Counters: 5000, Rate: 1, Interval: time.Second})
	sites, badSites := launch.Spec{Branches: 8, Seed: 2, Links: "128kbps/400ms"}.Sites()
	f, err := New(Config{Workload: w, Sites: sites, Seed: 2, Cores: 8, Coordinators: coordinators, OutOfTouch: outOfTouch})
	if err := errors.Join(badTraffic, badSites, err); err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	f.RunUntil(f.Now().Add(2 * time.Minute))
	for range cheap {
		f.Ask(0, "cheap", client.Question{By: "requests", K: 100, Cold: true, Contains: []string{"nothing"}}, time.Hour, func(*client.Answer, error) {})
		f.RunUntil(f.Now().Add(3 * time.Second))
	}
	left, answered, incomplete := 200, 0, 0
	for i := range left {
		f.Ask(i, fmt.Sprint(i), client.Question{By: "requests", K: 100, Cold: true}, time.Hour, func(a *client.Answer, err error) {
			left--
			if err == nil {
				answered, incomplete = answered+1, incomplete+min(len(a.Missing), 1)
			} else if !errors.Is(err, schedule.ErrBusy) {
				t.Error(err)
			}
		})
	}
	f.RunWhile(func() bool { return left > 0 })
	if incomplete > 0 || answered == 0 {
		t.Errorf("%d of %d answers lack a healthy branch", incomplete, answered)
	}
}

func TestCheapQuestionsLetInNoBurstOfDearOnes(t *testing.T) {
	t.Parallel()
	burst(t, 1, 40, false)
}

// Each coordinator prices the links by the share that it has while the others are idle.
func TestBurstsAtAllCoordinatorsAtOnceMakeNoHealthyBranchLate(t *testing.T) {
	t.Parallel()
	burst(t, 3, 0, true)
}

func TestBurstsThatAreForwardedMakeNoHealthyBranchLate(t *testing.T) {
	t.Parallel()
	burst(t, 3, 0, false)
}
