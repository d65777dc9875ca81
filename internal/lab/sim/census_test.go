package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/fault"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/lab/workload"
)

// slowFleet has just enough branches for a census, on links so slow that a few thousand keys are dear.
func slowFleet(t *testing.T, shape string) *Fleet {
	w, badTraffic := workload.New(workload.Spec{Shape: shape, Seed: 1, Branches: 112, Counters: 8000, Rate: 1, Age: 80 * time.Minute, Interval: time.Second})
	sites, badSites := launch.Spec{Branches: 112, Seed: 1, Links: "32kbps/300ms"}.Sites()
	f, err := New(Config{Workload: w, Sites: sites, Seed: 1, Cores: 8})
	if err := errors.Join(badTraffic, badSites, err); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.Close)
	f.RunUntil(f.Now().Add(time.Minute))
	return f
}

func (f *Fleet) covered() float64 { return f.coordinators[0].process.scheduler.Usage().Covered }

// bytesOfAnswer asks a question that must be exact, and returns its items and the bytes of its replies.
func bytesOfAnswer(t *testing.T, f *Fleet, q client.Question) (items []client.Item, bytes int64) {
	t.Helper()
	q.Explain = true
	f.Ask(0, "operator", q, time.Minute, func(a *client.Answer, err error) {
		if err != nil || a.Status != client.Exact {
			t.Fatalf("%+v: %v", a, err)
		}
		items = a.Items
		for _, round := range a.Explain.Rounds {
			bytes += round.BytesReceived
		}
	})
	f.RunWhile(func() bool { return items == nil })
	return items, bytes
}

//test:heavy
func TestACensusComesByItselfAndOutlivesRestarts(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := slowFleet(t, "scattered")
	_, cold := bytesOfAnswer(t, f, client.Question{By: "requests", K: 10, Cold: true})
	// Every restart counts the lots again, so the first census wears out on the way.
	for restart := range 5 {
		where := []string{"name!=" + f.branches[restart].Name}
		_, bytes := bytesOfAnswer(t, f, client.Question{By: "requests", K: 10, Where: where})
		if f.covered() < .8 || bytes > cold/2 {
			t.Fatalf("after %d restarts, %.2f of the keys are covered, and a new view takes %d bytes, against %d cold", restart, f.covered(), bytes, cold)
		}
		for _, b := range f.branches {
			b.setState(fault.State{Killed: true})
			b.setState(fault.State{})
		}
		f.RunUntil(f.Now().Add(90 * time.Second))
	}
}

func TestOrdinaryTrafficGetsNoCensus(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	if f := slowFleet(t, "mixed"); f.covered() > 0 {
		t.Errorf("%.2f of the keys are covered", f.covered())
	}
}
