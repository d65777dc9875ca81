//go:build e2e

package e2e

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
)

// A file of standing questions that was right when it was written must not keep
// the coordinator from starting later, only because one question's window has aged.
func TestACoordinatorRestartsAfterAStandingWindowHasAged(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		retention time.Duration
		since     time.Time
		hours     int
	}{
		"since a midnight that has left the retention": {7 * 24 * time.Hour, noon.Add(-12 * time.Hour), 9 * 24},
		"since a quarter past, three hours later":      {0, noon.Add(15 * time.Minute), 3},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "b1")
			r.retention = story.retention
			r.setHour(0)
			standing := r.standing("sale by=requests&k=10&since=" + story.since.Format(time.RFC3339) + "\nhot by=requests&k=10&last=15m\n")
			c := r.coordinator(0, standing)
			r.branch("b1").send("p", 1, "/a", 1)
			c.await("b1", client.StateUp)
			r.eventually(func() error {
				_, err := c.api.StandingAnswer(t.Context(), "sale")
				return err
			})
			c.stop()

			r.setHour(story.hours)
			config := r.coordinatorConfig(0)
			standing(&config)
			// The port is not the point here, and another process may still hold a copy of the old one.
			config.BranchAddr = "127.0.0.1:0"
			opened, err := coordinator.Open(config)
			if err != nil {
				t.Fatalf("with the same settings and the same file, the coordinator no longer starts: %v", err)
			}
			r.run(opened.URL(), opened.Run).awaitReady()
		})
	}
}
