package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/knownbug"
)

// beforeTheNumberWasUsedAgain returns a copy that lacks a batch 2, which came after the loss of another batch 2 was accepted.
func beforeTheNumberWasUsedAgain(t *testing.T) *Store {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	mustSend(t, s, "p", 1, one("/a", 1))
	s = reopen(t, s)
	wantGap(t, s, "p", 3, 2)
	wantError(t, s.AcceptLoss(), nil)
	old := copyOf(t, s)
	mustSend(t, s, "p", 2, one("/b", 100))
	return old
}

// Bug 296.
func TestAnAcceptedLossExcusesNoGapAtADiskThatMayBeOld(t *testing.T) {
	for _, repeats := range []bool{false, true} {
		old := beforeTheNumberWasUsedAgain(t)
		wantError(t, old.Copied(), nil)
		if repeats {
			mustSend(t, old, "p", 1, one("/a", 1))
		}
		wantGap(t, old, "p", 3, 2)
		wantBehind(t, old, true)
		replayed := copyOf(t, old)
		mustSend(t, replayed, "p", 2, one("/b", 100))
		wantBehind(t, replayed, false)
		wantError(t, old.AcceptLoss(), nil)
		wantGap(t, old, "p", 3, 2)
		wantBehind(t, old, false)
	}
}

func TestAnAcceptedLossExcusesNoGapAtASnapshotOfTheDisk(t *testing.T) {
	if knownbug.Open(t, 296) {
		return
	}
	old := beforeTheNumberWasUsedAgain(t)
	wantGap(t, old, "p", 3, 2)
	wantBehind(t, old, true)
}
