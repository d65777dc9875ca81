package store

import (
	"testing"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// The job goes back with the disk. The lost disk took its only lost batch in a retry, which is not called new.
func TestANewBatchDoesNotPayForALostOneThatCameInARetry(t *testing.T) {
	if knownbug.Open(t, 1904, "behind is false, want true") {
		return
	}
	s, _ := forkedJob(t)
	s = reopen(t, s)
	old := copyOf(t, s)
	runJob(t, s, false, 6, 6)
	runJob(t, old, true, 6, 6)
	old = reopen(t, old)
	wantError(t, old.Owe(nil, tipOf(s)), nil)
	runJob(t, old, true, 7, 7)
	wantBehind(t, old, true)
}
