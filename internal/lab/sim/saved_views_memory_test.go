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

// A coordinator is asked more kinds of question than it has memory for, and keeps to --memory by dropping reports.
// It must also keep to it when it starts again. Otherwise a host that has only that much kills it at every start.
func TestACoordinatorStartsWithinItsMemoryLimit(t *testing.T) {
	if knownbug.Open(t, 58) {
		return
	}
	const branches, views = 100, 600
	w, badTraffic := workload.New(workload.Spec{Shape: "mixed", Seed: 1, Branches: branches, Counters: 3000, Rate: 1, Interval: time.Second})
	sites, badSites := launch.Spec{Branches: branches, Seed: 1, Links: "2000kbps/200ms"}.Sites()
	f, err := New(Config{Workload: w, Sites: sites, Seed: 1, Cores: 8, Memory: schedule.LeastMemory})
	if err := errors.Join(badTraffic, badSites, err); err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	f.RunUntil(f.Now().Add(30 * time.Second))
	for i := range views {
		// Each is today's top 100, and its where gives it a view of its own.
		q, done := client.Question{By: "requests", K: 100, Since: Midnight(), Where: []string{fmt.Sprint("name=", i)}}, false
		for _, s := range sites {
			q.Where = append(q.Where, "name="+s.Name)
		}
		f.Ask(0, "operator", q, time.Hour, func(*client.Answer, error) { done = true })
		f.RunWhile(func() bool { return !done })
		f.RunUntil(f.Now().Add(300 * time.Millisecond))
	}
	running := f.PeakUsage().CacheBytes

	f.Kill(0, false)
	f.Revive(0)
	if loaded := f.coordinators[0].process.scheduler.Usage().CacheBytes; loaded > schedule.LeastMemory {
		t.Errorf("its views took at most %d MiB while it ran. As it starts they take %d MiB, and --memory is %d MiB", running>>20, loaded>>20, schedule.LeastMemory>>20)
	}
}
