package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/workload"
)

// Sixty-four operators each ask a first-time question at one moment, and nothing fails. Each question would be exact alone.
// A question may be refused, or answered late. But only evidence may drop a branch, however long our own traffic holds it up.
func TestABurstOfQuestionsMakesNoHealthyBranchLate(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, shape string
		held        bool
	}{
		{"they are dearer than expected", "scattered", false},
		{"they have waited for the coordinator to be ready", "mixed", true},
	} {
		t.Run(test.name, func(t *testing.T) {
			w, badTraffic := workload.New(workload.Spec{Shape: test.shape, Seed: 1, Branches: 8, Counters: 5000, Rate: 1, Interval: time.Second})
			sites, badSites := launch.Spec{Branches: 8, Seed: 1, Links: "128kbps/400ms"}.Sites()
			f, err := New(Config{Workload: w, Sites: sites, Seed: 1, Cores: 8})
			if err := errors.Join(badTraffic, badSites, err); err != nil {
				t.Fatal(err)
			}
			defer f.Close()
			f.RunUntil(f.Now().Add(2 * time.Minute))

			left, answered, incomplete, longest := 64, 0, 0, time.Duration(0)
			var example client.Missing
			for i := range left {
				q := scheduled(client.Question{By: "requests", K: 100, Cold: true}, fmt.Sprint("operator ", i))
				q.Admitted = test.held
				sent, terms := f.Now(), q.Terms(f.Now())
				f.coordinators[0].process.ask(q, f.now+time.Hour, func(outcome *answer.Outcome, refusal error) {
					left--
					if refusal != nil {
						return
					}
					a, err := outcome.Top(terms, workload.CounterNames[:])
					answered, longest = answered+1, max(longest, f.Now().Sub(sent))
					if err != nil {
						t.Error(err)
					} else if len(a.Missing) > 0 {
						incomplete, example = incomplete+1, a.Missing[0]
					}
				})
			}
			f.RunWhile(func() bool { return left > 0 })
			if incomplete > 0 {
				t.Errorf("%d of %d answers lack a healthy branch, such as %s (%s); the longest wait was %v", incomplete, answered, example.Branch, example.Reason, longest.Round(time.Second))
			}
		})
	}
}
