package ship

import "testing"

func TestLinesThatMayBeSubrequestsAreAGap(t *testing.T) {
	w := newWorld(t)
	w.config.LogsSubrequests = func(string) bool { return true }
	w.expectExact()
	w.serve("/a", 3)
	w.expectGap("subrequests")
	w.expectCounted()
}
