package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
)

// copyOf opens another store on a copy of the folder, which knows nothing of being one.
func copyOf(t *testing.T, s *Store) *Store {
	settle(s)
	opts := s.opts
	opts.FS = vfs.NewMem()
	must(vfs.Clone(s.opts.FS, opts.FS, opts.Dir, opts.Dir))
	return mustOpen(t, opts)
}

func tipOf(s *Store) lineage.Tip {
	p := s.Pin()
	defer p.Close()
	return p.Tip(0)
}

func wantHeld(t *testing.T, s *Store, tip lineage.Tip, want bool) {
	t.Helper()
	p := s.Pin()
	defer p.Close()
	if got := p.Holds(tip); got != want {
		t.Fatalf("that it holds %+v is %t; it is %+v", tip.Point, got, s.Health())
	}
}

func sendNumbered(t *testing.T, s *Store, how repair.Numbering, isNew bool, producer string, number, value uint64) (Receipt, error) {
	b := s.NewBatch(producer, number)
	wantError(t, b.Add([]byte("/a"), []uint64{value, 0}), nil)
	b.Numbered(how, isNew)
	return s.Apply(t.Context(), b)
}

func TestAStoreHoldsEveryTipThatItHasHad(t *testing.T) {
	t.Parallel()
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	var tips []lineage.Tip
	for range 100 {
		mustSend(t, s, "", 0, one("/a", 1))
		tips = append(tips, tipOf(s))
		s = reopen(t, s)
	}
	for _, tip := range tips {
		wantHeld(t, s, tip, true)
	}
	if last := tipOf(s); len(last.Claims) != 1 || len(last.Past) > 7 {
		t.Errorf("restarts have made its tip %+v", last)
	}
}

func TestOnlyTheSameBatchesPayForLostOnes(t *testing.T) {
	for _, toldAfter := range []uint64{1, 2, 3, 4} {
		for _, value := range []uint64{2, 7} {
			t.Run(fmt.Sprintf("told after batch %d, and batch 2 has %d", toldAfter, value), func(t *testing.T) {
				c := newClock()
				s := mustOpen(t, testOptions(vfs.NewMem(), c))
				mustSend(t, s, "p", 1, one("/a", 1))
				old := copyOf(t, s)
				mustSend(t, s, "p", 2, one("/a", 1), one("/b", 5), one("/a", 1))
				mustSend(t, s, "p", 3, one("/a", 3))
				seen := tipOf(s)
				batches := [][]line{2: {one("/b", 5), one("/a", value)}, 3: {one("/a", 3)}, 4: nil}
				for n := uint64(1); n <= 4; n++ {
					if n > 1 {
						mustSend(t, old, "p", n, batches[n]...)
					}
					if n == toldAfter {
						wantHeld(t, old, seen, false)
						wantError(t, old.Owe(nil, seen), nil)
					}
					old = reopen(t, old)
				}
				wantHeld(t, old, seen, value == 2)
				wantBehind(t, old, value != 2)
				wantError(t, old.AcceptLoss(), nil)
				wantHeld(t, old, seen, true)
				if value == 2 {
					wantValue(t, old, "/a", at(0), 0, 6)
				} else {
					wantRefusal(t, old, at(0), 0, map[bool]error{true: ErrWindowLost, false: errWrittenOff}[toldAfter > 2])
				}
			})
		}
	}
}

func TestNoAnonymousBatchPaysForALostOne(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	old := copyOf(t, s)
	mustSend(t, s, "", 0, one("/a", 1))
	mustSend(t, old, "", 0, one("/a", 1))
	wantError(t, old.Owe(nil, tipOf(s)), nil)
	wantBehind(t, old, true)
}

func TestAnOldDiskWaitsForEveryProducerThatCanSayHowFarItHadGot(t *testing.T) {
	for _, how := range []repair.Numbering{repair.Unstated, repair.Asked} {
		for _, callsFirst := range []bool{false, true} {
			s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
			mustSend(t, s, "p", 1)
			mustSend(t, s, "q", 1, one("/a", 1))
			s = reopen(t, s)
			if callsFirst {
				must(sendNumbered(t, s, how, true, "q", 2, 1))
			}
			wantGap(t, s, "p", 3, 2)
			mustSend(t, s, "p", 2)
			if !callsFirst {
				s = reopen(t, s)
				sendOther(t, s, repair.Newest, "q", 1)
				wantBehind(t, s, true)
				must(sendNumbered(t, s, how, true, "q", 2, 1))
			}
			mustSend(t, s, "q", 3)
			wantBehind(t, s, how == repair.Asked)
		}
	}
}

func TestANewBatchIsNeverCalledADuplicateOfAnother(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	for n := uint64(1); n <= 3; n++ {
		must(sendNumbered(t, s, repair.Newest, true, "p", n, n))
	}
	s = reopen(t, s)
	for n := uint64(1); n <= 3; n++ {
		if r := must(sendNumbered(t, s, repair.Newest, true, "p", n, n)); !r.Duplicate {
			t.Errorf("batch %d again got %+v", n, r)
		}
		if _, err := sendNumbered(t, s, repair.Newest, true, "p", n, 9); !errors.As(err, new(*TakenError)) {
			t.Errorf("another batch %d got %v", n, err)
		}
	}
}

func TestAProcessThatHasLostItsOwnBatchesStartsAnotherEpoch(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	first := mustSend(t, s, "p", 1, one("/a", 1))
	// Before it was reverted, it had another second batch.
	mustSend(t, s, "p", 2, one("/a", 1))
	seen := tipOf(s)
	seen.Digest++
	seen.Claims = map[string]lineage.Claim{"p": {Batch: 2, Sum: 1}}
	wantHeld(t, s, seen, false)
	wantError(t, s.Owe(nil, seen), nil)
	if r := mustSend(t, s, "p", 3); r.Epoch == first.Epoch || tipOf(s).Run == seen.Run {
		t.Errorf("it goes on with %+v in the run %d", r, seen.Run)
	}
	wantBehind(t, s, true)
}

func TestOnlyAReplaySpoilsWindowsAfterAnAcceptedLoss(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		c := newClock()
		s := mustOpen(t, testOptions(vfs.NewMem(), c))
		wantGap(t, s, "p", 3, 1)
		wantError(t, s.AcceptLoss(), nil)
		wantGap(t, s, "p", 3, 1)
		wantBehind(t, s, false)
		for n := uint64(1); n <= 3; n++ {
			c.Store(at(int64(n)) + 10)
			must(sendNumbered(t, s, repair.Unstated, isNew, "p", n, 1))
			s = reopen(t, s)
		}
		if isNew {
			wantValue(t, s, "/a", at(1), 0, 3)
		} else {
			wantRefusal(t, s, at(2), 0, ErrWindowLost)
		}
		wantValue(t, s, "/a", at(3), 0, 1)
	}
}

func TestOnlyAPersonEndsAnUnconfirmedRestore(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	mustSend(t, s, "p", 1)
	var backup bytes.Buffer
	wantError(t, s.Backup(t.Context(), &backup), nil)
	opts := s.opts
	opts.FS = vfs.NewMem()
	must(RestoreUnconfirmed(opts.FS, opts.Dir, &backup))
	r := mustOpen(t, opts)
	mustSend(t, r, "p", 2)
	wantError(t, r.Vouch(nil, tipOf(s)), nil)
	if h := r.Health(); !h.Behind || !h.Unconfirmed() || !slices.Equal(h.Unheard, []string{repair.Unconfirmed}) {
		t.Fatalf("it is %+v", h)
	}
	wantError(t, r.AcceptLoss(), nil)
	wantBehind(t, r, false)
}

// The folder's first batches have no digests, so a replay from batch 1 has a longer sum than the lost disk had.
func TestAnUpgradedFoldersBatchesCanBeReplayed(t *testing.T) {
	for _, value := range []uint64{1, 2} {
		c := newClock()
		s := mustOpen(t, testOptions(newDisk(readImage("testdata/format3-chunks")), c))
		next := s.NextBatch("p")
		mustSend(t, s, "p", next, one("/a", 1))
		empty := mustOpen(t, testOptions(vfs.NewMem(), c))
		for n := uint64(1); n <= next; n++ {
			mustSend(t, empty, "p", n, one("/a", value))
		}
		wantError(t, empty.Owe(nil, tipOf(s)), nil)
		wantBehind(t, empty, value != 1 || next == 1)
	}
}

// Every key and both leading counters are the same, so only the misses tell the new batch from the lost one.
func TestABatchThatDiffersOnlyInALaterCounterDoesNotPayForALostOne(t *testing.T) {
	withMisses := func(misses uint64) *Store {
		opts := testOptions(vfs.NewMem(), newClock())
		opts.Counters = item.TrafficCounters()
		s := mustOpen(t, opts)
		b := s.NewBatch("p", 1)
		wantError(t, b.Add([]byte("/a"), []uint64{2, 10, misses, 0}), nil)
		must(s.Apply(t.Context(), b))
		return s
	}
	s := withMisses(0)
	wantError(t, s.Owe(nil, tipOf(withMisses(1))), nil)
	wantBehind(t, s, true)
}
