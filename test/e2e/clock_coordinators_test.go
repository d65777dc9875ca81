//go:build e2e

package e2e

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// docs/reference/time.md, of a coordinator whose clock is wrong: "other coordinators are answered as usual".
// That must hold while both are being asked.
func TestAWrongCoordinatorCostsARightOneNoWindow(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	r.useEtcd()
	r.setHour(0)
	config := r.coordinatorConfig(1)
	config.Now = r.wallClock(10 * time.Minute).now
	opened := r.openCoordinator(config)
	right, wrong := r.coordinator(0), r.run(opened.URL(), opened.Run)
	for _, name := range []string{"b1", "b2"} {
		b := r.branch(name)
		right.await(name, client.StateUp)
		wrong.await(name, client.StateUp, "clock_skew")
		b.send("p", 1, "/a", 1)
	}
	wrong.awaitReady()
	var done atomic.Bool
	var askers sync.WaitGroup
	defer askers.Wait()
	defer done.Store(true)
	for _, path := range []string{"/v1/top", "/v1/top?by=requests", "/v1/item?key=/a"} {
		askers.Go(func() {
			for !done.Load() {
				wrong.do("GET", path, "")
			}
		})
	}
	for asked, start := 1, time.Now(); time.Since(start) < 20*time.Second; asked++ {
		if answer := right.top("last=1m&until=" + r.now().Add(5*time.Minute).UTC().Format(time.RFC3339)); answer.Status != client.Exact {
			t.Fatalf("question %d at the right coordinator: %s: %s", asked, summary(answer), answer.Missing[0].Detail)
		}
	}
}
