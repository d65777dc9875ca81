package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/repair"
)

// A copy is made of a disk that has lost a batch and does not know it yet. The original finds out, and is repaired.
func TestACopyLearnsOfTheLossesThatItsOriginalFoundLater(t *testing.T) {
	c := newClock()
	s := mustOpen(t, testOptions(vfs.NewMem(), c))
	for h := range int64(2) {
		c.Store(at(h) + 10)
		mustSend(t, s, "weekly", uint64(h+1), one("/a", 1))
	}
	s = reopen(t, s) // without weekly's batch 3, of hour 2
	for h := range int64(3) {
		c.Store(at(3+h) + 10)
		mustSend(t, s, "busy", uint64(h+1), one("/q", 1))
	}
	old := copyOf(t, s)
	wantGap(t, s, "weekly", 4, 3)
	mustSend(t, s, "weekly", 3, one("/b", 1000))
	// Each copy in turn is told only of the tip of the one before.
	for _, next := range []*Store{copyOf(t, old), old} {
		wantError(t, next.Owe(nil, tipOf(s)), nil)
		mustSend(t, next, "weekly", 3, one("/b", 1000))
		mustSend(t, next, "busy", 4)
		s = reopen(t, next)
		wantBehind(t, s, false)
		wantRefusal(t, s, at(2), at(3), ErrWindowLost)
		wantValue(t, s, "/a", at(0), at(1), 1)
	}
}

func TestACopyThatWasBehindAlreadyWaitsForItsProducersAgain(t *testing.T) {
	for _, evidence := range []string{"a mark", "a gap"} {
		t.Run(evidence, func(t *testing.T) {
			s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
			for _, producer := range []string{"p", "q", "r"} {
				mustSend(t, s, producer, 1)
			}
			wantError(t, s.Owe(map[string]uint64{"p": 2}), nil)
			old := copyOf(t, s)
			mustSend(t, s, "r", 2)
			seen := tipOf(s)
			mustSend(t, s, "q", 2, one("/unseen", 1))

			if evidence == "a mark" {
				wantError(t, old.Owe(nil, seen), nil)
			} else {
				wantGap(t, old, "r", 3, 2)
			}
			mustSend(t, old, "p", 2)
			mustSend(t, old, "r", 2)
			wantBehind(t, old, true)
			mustSend(t, old, "q", 2, one("/unseen", 1))
			wantBehind(t, old, false)
		})
	}
}

// waitingForQ returns a store that has found a loss, has had p's replay, and has yet to hear from q.
func waitingForQ(t *testing.T) *Store {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	mustSend(t, s, "p", 1)
	mustSend(t, s, "q", 1)
	s = reopen(t, s)
	wantGap(t, s, "p", 3, 2)
	mustSend(t, s, "p", 2)
	return s
}

// One loss is often found several times, and a producer that has called about it need not call each time.
func TestAnotherGapOfTheSameLossDoubtsNobodyAgain(t *testing.T) {
	s := waitingForQ(t)
	wantGap(t, s, "q", 3, 2)
	mustSend(t, s, "q", 2)
	wantBehind(t, s, false)
}

func TestARestartWhileBehindDoubtsNobodyAgain(t *testing.T) {
	s := reopen(t, waitingForQ(t))
	mustSend(t, s, "q", 1)
	wantBehind(t, s, false)
}

// The copy's only evidence is of the producer that it was waiting for anyway.
func TestACopyThatWasMadeWhileBehindMayBeOlderStill(t *testing.T) {
	for _, evidence := range []string{"a mark", "a gap"} {
		t.Run(evidence, func(t *testing.T) {
			s := waitingForQ(t)
			old := copyOf(t, s)
			mustSend(t, s, "q", 2)
			seen := tipOf(s)
			mustSend(t, s, "p", 3, one("/unseen", 1))

			if evidence == "a mark" {
				wantError(t, old.Owe(nil, seen), nil)
			} else {
				wantGap(t, old, "q", 3, 2)
			}
			mustSend(t, old, "q", 2)
			wantBehind(t, old, true)
			mustSend(t, old, "p", 3, one("/unseen", 1))
			wantBehind(t, old, false)
		})
	}
}

func TestAnAcceptedLossExcusesNoLaterGapUnderItsNumbers(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	wantGap(t, s, "p", 1000, 1)
	wantError(t, s.AcceptLoss(), nil)
	wantGap(t, s, "p", 900, 1)
	wantGap(t, s, "p", 1000, 1)
	wantBehind(t, s, false)
	mustSend(t, s, "p", 1, one("/a", 1))
	old := copyOf(t, s)
	mustSend(t, s, "p", 2, one("/a", 1))
	wantGap(t, old, "p", 3, 2)
	wantBehind(t, old, true)
}

// The process is reverted with its memory to hour 1, takes q's batches, and restarts before it meets a coordinator.
func TestARestartDoesNotHideWhereARevertedProcessWentBackTo(t *testing.T) {
	c := newClock()
	s := mustOpen(t, testOptions(vfs.NewMem(), c))
	mustSend(t, s, "p", 1, one("/a", 1))
	lost := copyOf(t, s)
	c.Store(at(1) + 10)
	for n := uint64(2); n <= 9; n++ {
		mustSend(t, lost, "p", n, one("/a", 1))
	}
	seen := tipOf(lost)
	seen.Run, seen.Past = tipOf(s).Run, nil
	for h := range int64(3) {
		c.Store(at(2+h) + 10)
		mustSend(t, s, "q", uint64(h+1))
	}
	s = reopen(t, s)
	mustSend(t, s, "q", 4)
	wantError(t, s.Owe(nil, seen), nil)
	for n := uint64(2); n <= 9; n++ {
		mustSend(t, s, "p", n, one("/a", 1))
	}
	wantBehind(t, s, false)
	wantRefusal(t, s, at(1), at(2), ErrWindowLost)
}

// p has only the branch's word for its number, so what it had sent before is unknown when q shows that the disk is old.
func TestAProducerThatAskedAnOldDiskNeverVouchesForIt(t *testing.T) {
	for _, between := range []string{"a revert with memory", "a restart"} {
		t.Run(between, func(t *testing.T) {
			s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
			mustSend(t, s, "p", 1)
			mustSend(t, s, "q", 1)
			must(sendNumbered(t, s, repair.Asked, true, "p", 2, 1))
			if between == "a restart" {
				s = reopen(t, s)
			}
			if _, err := sendNumbered(t, s, repair.Newest, true, "q", 3, 1); err == nil {
				t.Fatal("a gap was taken")
			}
			mustSend(t, s, "q", 2)
			must(sendNumbered(t, s, repair.Newest, true, "p", 3, 1))
			wantBehind(t, s, true)
		})
	}
}

// After a restart, it matters whether p asked the old disk, or the healthy one before the copy was made.
func TestOnlyAProducerThatMayHaveAskedTheOldDiskNeedsAPerson(t *testing.T) {
	for _, evidence := range []string{"a mark", "a gap"} {
		for asked, needsPerson := range map[string]bool{"the healthy disk": false, "the old disk": true} {
			t.Run(evidence+", and it asked "+asked, func(t *testing.T) {
				s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
				must(sendNumbered(t, s, repair.Asked, true, "p", 1, 1))
				s = reopen(t, s)
				wantBehind(t, s, false)
				mustSend(t, s, "q", 1)
				old := copyOf(t, s)
				mustSend(t, s, "q", 2)
				how := repair.Newest
				if needsPerson {
					how = repair.Asked
				}
				must(sendNumbered(t, old, how, true, "p", 2, 1))
				old = reopen(t, old)
				wantBehind(t, old, false)
				if evidence == "a mark" {
					wantError(t, old.Owe(nil, tipOf(s)), nil)
				} else {
					wantGap(t, old, "q", 3, 2)
				}
				mustSend(t, old, "q", 2)
				mustSend(t, old, "p", 3)
				wantBehind(t, old, needsPerson)

				// An acceptance settles it, even for a loss that may reach back to the start.
				wantError(t, old.AcceptLoss(), nil)
				if needsPerson {
					old = reopen(t, old)
					wantGap(t, old, "r", 2, 1)
					mustSend(t, old, "r", 1)
					mustSend(t, old, "q", 3)
					mustSend(t, old, "p", 4)
					wantBehind(t, old, false)
				}
			})
		}
	}
}

// The disk had gone on from where it parted from the mark's lineage, and has lost a batch of its own since.
func TestABatchFromBeforeTheStartIsNoCall(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	mustSend(t, s, "p", 1)
	sibling := copyOf(t, s)
	mustSend(t, s, "p", 2)
	mustSend(t, sibling, "q", 1)
	old := copyOf(t, sibling)
	mustSend(t, sibling, "q", 2, one("/unseen", 1))
	wantError(t, old.Owe(nil, tipOf(s)), nil)
	mustSend(t, old, "p", 2)
	wantBehind(t, old, true)
	mustSend(t, old, "q", 2, one("/unseen", 1))
	wantBehind(t, old, false)
}

// Whoever sends anonymous batches can never say how far it had got.
func TestAnOldDiskWithAnonymousBatchesWaitsForAPerson(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	mustSend(t, s, "", 0, one("/a", 1))
	old := copyOf(t, s)
	mustSend(t, s, "", 0, one("/unseen", 1))
	wantGap(t, old, "p", 2, 1)
	mustSend(t, old, "p", 1)
	wantBehind(t, old, true)
}

// The copy is from after the acceptance. The producer has since used the written-off numbers for new batches.
func TestARepeatedBatchExcusesNoGapUnderWrittenOffNumbers(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	mustSend(t, s, "p", 1, one("/a", 1))
	s = reopen(t, s)
	wantGap(t, s, "p", 1000, 2)
	wantError(t, s.AcceptLoss(), nil)
	s = reopen(t, s) // without p's new batch 2
	mustSend(t, s, "p", 1, one("/a", 1))
	wantGap(t, s, "p", 3, 2)
	wantBehind(t, s, true)
	mustSend(t, s, "p", 2, one("/a", 1))
	wantBehind(t, s, false)
}
