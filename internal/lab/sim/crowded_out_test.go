package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/knownbug"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/workload"
	"github.com/fernway/treetop/internal/schedule"
)

// Every branch and link is healthy. One asker keeps three first-time questions going. Another has one question, which it
// asks again each second, as Retry-After tells it to. The first asker must leave it room.
func TestAQuestionThatIsAskedAgainIsAdmittedBesideASteadyAsker(t *testing.T) {
	if knownbug.Open(t, 71) {
		return
	}
	for _, test := range []struct{ coordinators, k int }{{3, 200}, {2, 500}} {
		t.Run(fmt.Sprintf("k=%d with %d coordinators", test.k, test.coordinators), func(t *testing.T) {
			w, badTraffic := workload.New(workload.Spec{Shape: "mixed", Seed: 1, Branches: 4, Counters: 5000, Rate: 1, Interval: time.Second})
			sites, badSites := launch.Spec{Branches: 4, Seed: 1, Links: "128kbps/400ms"}.Sites()
			f, err := New(Config{Workload: w, Sites: sites, Seed: 1, Cores: 8, Coordinators: test.coordinators})
			if err := errors.Join(badTraffic, badSites, err); err != nil {
				t.Fatal(err)
			}
			defer f.Close()
			f.RunUntil(f.Now().Add(2 * time.Minute))
			ask := func() (took time.Duration, failure error) {
				sent, done := f.Now(), false
				f.askEach(f.coordinators[:1], "modest", client.Question{By: "requests", K: test.k, Cold: true}, time.Hour, func(_ *client.Answer, err error) {
					took, failure, done = f.Now().Sub(sent), err, true
				})
				f.RunWhile(func() bool { return !done })
				return took, failure
			}
			alone, err := ask()
			if err != nil {
				t.Fatal(err)
			}
			f.RunUntil(f.Now().Add(time.Minute))

			var steady func()
			steady = func() {
				f.askEach(f.coordinators[:1], "steady", client.Question{By: "requests", K: 100, Cold: true}, time.Hour, func(*client.Answer, error) {
					f.At(f.Now().Add(100*time.Millisecond), steady)
				})
			}
			for range 3 {
				steady()
			}
			f.RunUntil(f.Now().Add(30 * time.Second))
			for range 300 {
				if _, err := ask(); !errors.Is(err, schedule.ErrBusy) {
					return
				}
				f.RunUntil(f.Now().Add(time.Second))
			}
			t.Errorf("a question that takes %v alone has been refused for five minutes on end", alone.Round(time.Second))
		})
	}
}
