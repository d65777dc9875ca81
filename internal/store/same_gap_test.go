package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/testkit/knownbug"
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

func TestARestartAfterARepeatedBatchExcusesNoGap(t *testing.T) {
	old := beforeTheNumberWasUsedAgain(t)
	wantError(t, old.Copied(), nil)
	mustSend(t, old, "p", 1, one("/a", 1))
	old = reopen(t, old)
	wantBehind(t, old, false)
	wantGap(t, old, "p", 3, 2)
	wantBehind(t, old, true)
	wantError(t, old.AcceptLoss(), nil)
	old = reopen(t, old)
	wantGap(t, old, "p", 3, 2)
	wantBehind(t, old, false)
}

// The producer sends its refused batch again as number 2, and its next as number 3.
func TestAnAcceptedLossExcusesNoGapOfAnotherBatch(t *testing.T) {
	for _, gapFirst := range []bool{false, true} {
		s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
		mustSend(t, s, "p", 1, one("/a", 1))
		s = reopen(t, s)
		if gapFirst {
			wantGap(t, s, "p", 3, 2)
		}
		wantError(t, s.Owe(map[string]uint64{"p": 2}), nil)
		wantError(t, s.AcceptLoss(), nil)
		if !gapFirst {
			wantGap(t, s, "p", 3, 2)
		}
		// A plain restart undoes no acceptance.
		s = reopen(t, s)
		wantGap(t, s, "p", 3, 2)
		wantBehind(t, s, false)

		old := copyOf(t, s)
		mustSend(t, s, "p", 2, one("/gap", 1))
		leaveGap(t, old, Unstated, 7)
		wantBehind(t, old, true)
		replayed := copyOf(t, old)
		mustSend(t, replayed, "p", 2, one("/gap", 1))
		wantBehind(t, replayed, false)

		wantError(t, old.AcceptLoss(), nil)
		old = reopen(t, old)
		leaveGap(t, old, Unstated, 7)
		wantBehind(t, old, false)
		// A producer may add to a batch that is refused, unless it says that it remembers its numbers.
		leaveGap(t, old, Unstated, 8)
		wantBehind(t, old, false)
		leaveGap(t, old, Remembered, 9)
		wantBehind(t, old, true)
	}
}

func leaveGap(t *testing.T, s *Store, how Numbering, value uint64) {
	t.Helper()
	if _, err := sendNumbered(t, s, how, false, "p", 3, value); !errors.As(err, new(*GapError)) {
		t.Fatalf("got %v, want a gap", err)
	}
}
