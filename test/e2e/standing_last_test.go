//go:build e2e

package e2e

import (
	"fmt"
	"strings"
	"testing"
)

// Whether the fleet keeps such a window depends on the time of day, so a start that failed for it would fail only at times.
func TestAStandingWindowLongerThanTheRetentionDoesNotStopTheStart(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.retention = 7 * day
	c := r.coordinator(0, r.standing("week last=8d\nalmost k=1&last=180h"))
	r.branch("b1")
	r.eventually(func() error {
		list, err := c.api.StandingQuestions(t.Context())
		if err == nil && !strings.Contains(list[0].Error, "keeps nothing before") {
			return fmt.Errorf("got %+v", list)
		}
		return err
	})
}
