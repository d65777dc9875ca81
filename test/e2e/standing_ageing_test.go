//go:build e2e

package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
)

// Nobody has touched the file, and it had no mistake. The coordinator runs on while the window ages, so
// the first that anyone knows of it is a reboot or an upgrade after which no question at all is answered.
func TestAStandingQuestionWhoseWindowHasAgedDoesNotStopTheNextStart(t *testing.T) {
	t.Parallel()
	began := time.Now().UTC().Truncate(24 * time.Hour).Add(-11*time.Hour - 30*time.Minute)
	for name, c := range map[string]struct {
		since            time.Time
		retention, later time.Duration
	}{
		"its start has left the retention":  {began.Truncate(24 * time.Hour), 35 * 24 * time.Hour, 40 * 24 * time.Hour},
		"its start was not on a whole hour": {began, 0, 3 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "a")
			r.retention = c.retention
			r.clock.Store(began.Unix())
			r.check(os.WriteFile(r.path("standing"), []byte("sale k=10&since="+c.since.Format(time.RFC3339)+"\n"), 0o600))
			standing := func(c *coordinator.Config) { c.StandingFile = r.path("standing") }
			hq := r.coordinator(0, standing)
			r.branch("a").send("p", 1, "/a", 1)
			hq.await("a", client.StateUp)
			hq.want("", "exact /a=1")

			r.clock.Store(began.Add(c.later).Unix())
			hq.stop()
			r.coordinator(0, standing).await("a", client.StateUp)
		})
	}
}
