package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/repair"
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
		wantError(t, markCopied(old), nil)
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
	old := beforeTheNumberWasUsedAgain(t)
	wantGap(t, old, "p", 3, 2)
	wantBehind(t, old, true)
}

func TestARestartAfterARepeatedBatchExcusesNoGap(t *testing.T) {
	old := beforeTheNumberWasUsedAgain(t)
	wantError(t, markCopied(old), nil)
	mustSend(t, old, "p", 1, one("/a", 1))
	old = reopen(t, old)
	wantBehind(t, old, false)
	wantGap(t, old, "p", 3, 2)
	wantBehind(t, old, true)
	wantError(t, old.AcceptLoss(), nil)
	wantGap(t, old, "p", 3, 2)
	wantBehind(t, old, false)
}

// The folder of a later process may be a copy from before the numbers were used again.
func TestAnAcceptanceExcusesAGapOnlyUntilTheProcessEnds(t *testing.T) {
	for _, how := range []repair.Numbering{repair.Unstated, repair.Newest} {
		s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
		mustSend(t, s, "p", 1, one("/a", 1))
		for range 2 {
			s = reopen(t, s)
			leaveGap(t, s, how, 7)
			wantBehind(t, s, true)
			wantError(t, s.AcceptLoss(), nil)
			leaveGap(t, s, how, 7)
			wantBehind(t, s, false)
		}
	}
}

// The producer has used number 1 again, and says that number 2 was acknowledged after that.
func TestAnAcceptanceExcusesNoGapAfterItsNumbersWereUsedAgain(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	wantGap(t, s, "p", 9, 1)
	wantError(t, s.AcceptLoss(), nil)
	must(sendNumbered(t, s, repair.Newest, true, "p", 1, 1))
	leaveGap(t, s, repair.Newest, 7)
	wantBehind(t, s, true)
}

func leaveGap(t *testing.T, s *Store, how repair.Numbering, value uint64) {
	t.Helper()
	if _, err := sendNumbered(t, s, how, false, "p", 3, value); !errors.As(err, new(*GapError)) {
		t.Fatalf("got %v, want a gap", err)
	}
}
