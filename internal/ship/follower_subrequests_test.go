package ship

import (
	"testing"
	"time"
)

func TestLinesThatMayBeSubrequestsAreAGap(t *testing.T) {
	w := newWorld(t)
	w.config.LogsSubrequests = func(string, time.Time) bool { return true }
	w.expectExact()
	w.serve("/a", 3)
	w.expectGap("subrequests")
	w.expectCounted()
}
