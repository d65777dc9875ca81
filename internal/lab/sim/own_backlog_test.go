package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/workload"
)

// The links are perfect, but the coordinator's one core handles only about 800 packets a second. Its probes wait there for seconds.
func TestACoordinatorsOwnBacklogMakesNoBranchSilent(t *testing.T) {
	t.Parallel()
	const branches = 39
	w, badTraffic := workload.New(workload.Spec{Shape: "mixed", Seed: 1, Branches: branches, Counters: 100, Rate: 1, Interval: time.Second})
	sites, badSites := launch.Spec{Branches: branches, Seed: 1, Links: launch.NoLinks}.Sites()
	costs := slowCosts
	for u := range costs {
		costs[u] *= 30
	}
	f, err := New(Config{Workload: w, Sites: sites, Seed: 1, Cores: 1, Costs: costs})
	if err := errors.Join(badTraffic, badSites, err); err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	for range 600 {
		f.RunUntil(f.Now().Add(100 * time.Millisecond))
		for _, p := range f.coordinators[0].peers {
			if p.conn != nil && p.conn.caller.Silent() {
				t.Fatalf("at %v, %s is taken for silent", f.now, p.branch.Name)
			}
		}
	}
}
