package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/lineage"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// runJob sends batches that are all alike.
func runJob(t *testing.T, s *Store, isNew bool, first, last uint64) {
	t.Helper()
	for n := first; n <= last; n++ {
		must(sendNumbered(t, s, Remembered, isNew, "job", n, 1))
	}
}

// forkedJob returns a store with five batches of a job, and a copy with two.
func forkedJob(t *testing.T) (s, old *Store) {
	s = mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	runJob(t, s, true, 1, 2)
	old = copyOf(t, s)
	runJob(t, s, true, 3, 5)
	return s, old
}

// Bug 494. The job has gone back with the disk, and runs again before a coordinator is met.
func TestNewBatchesDoNotPassForAReplayWithTheSameContents(t *testing.T) {
	for last := uint64(3); last <= 6; last++ {
		s, old := forkedJob(t)
		runJob(t, old, true, 3, last)
		wantError(t, old.Owe(nil, tipOf(s)), nil)
		runJob(t, old, false, last+1, 7)
		old = reopen(t, old)
		wantBehind(t, old, true)
		wantError(t, old.AcceptLoss(), nil)
		wantError(t, old.Owe(nil, tipOf(s)), nil)
		wantHeld(t, old, tipOf(s), true)
	}
}

func TestARestartDoesNotLetNewBatchesPassForAReplay(t *testing.T) {
	s, old := forkedJob(t)
	runJob(t, old, true, 3, 5)
	old = reopen(t, old)
	wantError(t, old.Owe(nil, tipOf(s)), nil)
	runJob(t, old, true, 6, 6)
	wantBehind(t, old, true)
}

// The lost disk ends with an empty batch, and the old one restarts after each batch.
func TestAnOriginOutlastsEmptyBatchesAndLaterRuns(t *testing.T) {
	s, old := forkedJob(t)
	for n := uint64(3); n <= 5; n++ {
		runJob(t, old, true, n, n)
		old = reopen(t, old)
	}
	for _, disk := range []*Store{s, old} {
		must(disk.Apply(t.Context(), disk.NewBatch("job", 6)))
	}
	runJob(t, old, true, 7, 7)
	old = reopen(t, old)
	wantError(t, old.Owe(nil, tipOf(s)), nil)
	runJob(t, old, true, 8, 8)
	wantBehind(t, old, true)
}

// Either disk has taken the last lost number in a retry, which does not say that it is new.
func TestARetryDoesNotLetNewBatchesPassForAReplay(t *testing.T) {
	for _, retried := range [][2]bool{{true, false}, {false, true}, {true, true}} {
		s, old := forkedJob(t)
		runJob(t, s, !retried[0], 6, 6)
		runJob(t, old, true, 3, 5)
		runJob(t, old, !retried[1], 6, 6)
		old = reopen(t, old)
		wantError(t, old.Owe(nil, tipOf(s)), nil)
		runJob(t, old, true, 7, 7)
		wantBehind(t, old, true)
	}
}

// The copy stands for a process that was reverted with its memory. The lost batches came in a later run.
func TestAReplayAfterAGapIsNoRetry(t *testing.T) {
	old := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	runJob(t, old, true, 1, 2)
	s := copyOf(t, old)
	runJob(t, s, true, 3, 4)
	_, err := sendNumbered(t, old, Unstated, true, "job", 5, 1)
	if !errors.As(err, new(*GapError)) {
		t.Fatal(err)
	}
	runJob(t, old, false, 3, 4)
	old = reopen(t, old)
	wantError(t, old.Owe(nil, tipOf(s)), nil)
	runJob(t, old, true, 5, 5)
	wantBehind(t, old, false)
}

func TestARetryAfterARestartDoesNotLetNewBatchesPassForAReplay(t *testing.T) {
	s, old := forkedJob(t)
	runJob(t, old, true, 3, 4)
	old = reopen(t, old)
	runJob(t, old, false, 5, 5)
	wantError(t, old.Owe(nil, tipOf(s)), nil)
	runJob(t, old, true, 6, 6)
	wantBehind(t, old, true)
}

func TestManyRestartsDoNotLetNewBatchesPassForAReplay(t *testing.T) {
	s, old := forkedJob(t)
	for n := uint64(3); n <= 45; n++ {
		runJob(t, old, true, n, n)
		old = reopen(t, old)
	}
	wantError(t, old.Owe(nil, tipOf(s)), nil)
	runJob(t, old, true, 46, 46)
	wantBehind(t, old, true)
}

func TestOriginsAreKeptAsLongAsDigests(t *testing.T) {
	l := &manifest{Producers: map[string]progress{}}
	const digests = 10
	for n := uint64(1); n <= 100; n++ {
		// A crash may come between an origin and its batch.
		l.addOrigin(&originChange{"job", origin{n, 1}})
		l.addOrigin(&originChange{"job", origin{n, uint32(n)}})
		l.Producers["job"] = progress{Batch: n, Sums: make(trail, min(n, digests))}
	}
	if kept, oldest := len(l.Origins["job"]), l.originOf("job", 100-digests+1); kept > 2*(digests+2) || oldest != 100-digests+1 {
		t.Errorf("%d origins are kept, and that of the oldest digest is %d", kept, oldest)
	}
}

// An honest job moves among copies of a disk, with restarts and retries. It replays what each lacks.
func TestNoHonestJobsOriginsAreDoubted(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 494))
		disks := []*Store{mustOpen(t, testOptions(vfs.NewMem(), newClock()))}
		var tips []lineage.Tip
		for n, at := uint64(1), 0; n <= 20; n++ {
			switch random.IntN(4) {
			case 0:
				disks = append(disks, copyOf(t, disks[at]))
			case 1:
				at = random.IntN(len(disks))
				disks[at] = reopen(t, disks[at])
			}
			s := disks[at]
			runJob(t, s, false, tipOf(s).Claims["job"].Batch+1, n-1)
			runJob(t, s, random.IntN(3) > 0, n, n)
			tips = append(tips, tipOf(s))
			for _, tip := range tips {
				if claim := tip.Claims["job"]; s.manifest.hasOtherOrigin("job", claim) {
					t.Fatalf("seed %d: after batch %d, %+v is doubted", seed, n, claim)
				}
			}
		}
	}
}

// Both disks took batch 2 in one run, and the claim of an earlier build names no run.
func TestASharedOrUnknownOriginIsNotDoubted(t *testing.T) {
	for _, known := range []bool{true, false} {
		s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
		runJob(t, s, true, 1, 2)
		old := copyOf(t, s)
		for _, disk := range []*Store{s, old} {
			mustSend(t, disk, "other", 1, one("/a", 1))
		}
		tip := tipOf(s)
		if claim := tip.Claims["job"]; !known {
			claim.Origin = 0
			tip.Claims["job"] = claim
		}
		old = reopen(t, old)
		wantError(t, old.Owe(nil, tip), nil)
		runJob(t, old, true, 3, 3)
		wantBehind(t, old, false)
	}
}

// The job has gone back with the disk, and does not say that its batches are new.
func TestNewBatchesWithoutTheHeaderDoNotPassForAReplay(t *testing.T) {
	if knownbug.Open(t, 494) {
		return
	}
	s, old := forkedJob(t)
	runJob(t, old, false, 3, 5)
	wantError(t, old.Owe(nil, tipOf(s)), nil)
	runJob(t, old, false, 6, 6)
	wantBehind(t, old, true)
}

// The job says that its batches are new, where it can. Each case returns the old disk, and the tip that it has lost.
func TestNewBatchesWithNoOtherOriginDoNotPassForAReplay(t *testing.T) {
	if knownbug.Open(t, 494) {
		return
	}
	for name, lose := range map[string]func(*testing.T) (*Store, lineage.Tip){
		"the process was reverted with its memory, and then restarted": func(t *testing.T) (*Store, lineage.Tip) {
			s, old, c := revertedJob(t)
			runJob(t, s, true, 3, 5)
			c.Add(60)
			runJob(t, old, true, 3, 5)
			return reopen(t, old), tipOf(s)
		},
		"the process was reverted with its memory, and the last lost number came in a retry": func(t *testing.T) (*Store, lineage.Tip) {
			s, old, c := revertedJob(t)
			runJob(t, s, true, 3, 4)
			runJob(t, s, false, 5, 5)
			c.Add(60)
			runJob(t, old, true, 3, 5)
			return old, tipOf(s)
		},
		"the process was reverted with its memory, and has many producers": func(t *testing.T) (*Store, lineage.Tip) {
			s, old, c := revertedJob(t)
			for _, disk := range []*Store{s, old} {
				runJob(t, disk, true, 3, 5)
				for i := range mostTagged {
					mustSend(t, disk, strconv.Itoa(i), 1, one("/a", 1))
				}
				c.Add(60)
			}
			return old, tipOf(s)
		},
		"an earlier build made the claim": func(t *testing.T) (*Store, lineage.Tip) {
			s, old := forkedJob(t)
			runJob(t, old, true, 3, 5)
			tip := tipOf(s)
			claim := tip.Claims["job"]
			claim.Origin, claim.OriginFrom = 0, 0
			tip.Claims["job"] = claim
			return reopen(t, old), tip
		},
		"the lost disk took the only lost number in a retry after a start": func(t *testing.T) (*Store, lineage.Tip) {
			s, _ := forkedJob(t)
			s = reopen(t, s)
			old := copyOf(t, s)
			runJob(t, s, false, 6, 6)
			runJob(t, old, true, 6, 6)
			return reopen(t, old), tipOf(s)
		},
		"the lost disk has had many starts since the old disk's last new batch": func(t *testing.T) (*Store, lineage.Tip) {
			s, old := forkedJob(t)
			runJob(t, old, true, 3, 5)
			for n := uint64(6); n <= 12; n++ {
				s, old = reopen(t, s), reopen(t, old)
				runJob(t, s, true, n, n)
				runJob(t, old, false, n, n)
			}
			return old, tipOf(s)
		},
		"the old disk took the only lost number in a retry after a gap": func(t *testing.T) (*Store, lineage.Tip) {
			s, _ := forkedJob(t)
			s = reopen(t, s)
			runJob(t, s, true, 6, 6)
			old := copyOf(t, s)
			runJob(t, s, true, 7, 7)
			wantGap(t, old, "job", 8, 7)
			runJob(t, old, false, 7, 7)
			return reopen(t, old), tipOf(s)
		},
	} {
		t.Run(name, func(t *testing.T) {
			old, tip := lose(t)
			wantError(t, old.Owe(nil, tip), nil)
			runJob(t, old, true, old.NextBatch("job"), old.NextBatch("job"))
			wantBehind(t, old, true)
		})
	}
}

// Only an origin from before the claim's last shows the other batches.
func TestAnEarlierOriginDoesNotLetNewBatchesPassForAReplay(t *testing.T) {
	for name, lose := range map[string]func(*testing.T) (*Store, lineage.Tip){
		"the lost disk ended with a retry after a start": func(t *testing.T) (*Store, lineage.Tip) {
			s, old := forkedJob(t)
			s = reopen(t, s)
			runJob(t, s, false, 6, 6)
			runJob(t, old, true, 3, 6)
			return reopen(t, old), tipOf(s)
		},
		"the old disk took its last new batch before the lost disk's last start": func(t *testing.T) (*Store, lineage.Tip) {
			s, old := forkedJob(t)
			s = reopen(t, s)
			runJob(t, s, true, 6, 6)
			runJob(t, old, true, 3, 5)
			old = reopen(t, old)
			runJob(t, old, false, 6, 6)
			return old, tipOf(s)
		},
	} {
		t.Run(name, func(t *testing.T) {
			old, tip := lose(t)
			wantError(t, old.Owe(nil, tip), nil)
			runJob(t, old, true, old.NextBatch("job"), old.NextBatch("job"))
			wantBehind(t, old, true)
		})
	}
}

func TestNewBatchesThatWereReplayedFaithfullyAreNotDoubted(t *testing.T) {
	for _, restarted := range []bool{true, false} {
		s, old := forkedJob(t)
		runJob(t, old, false, 3, 5)
		runJob(t, old, true, 6, 6)
		wantError(t, old.Owe(nil, tipOf(s)), nil)
		wantBehind(t, old, false)

		// The first disk returns.
		if restarted {
			s = reopen(t, s)
		}
		wantError(t, s.Owe(nil, tipOf(old)), nil)
		runJob(t, s, false, 6, 6)
		wantBehind(t, s, false)
	}
}

// An empty batch is like any other, so nothing is lost if a new one takes its number.
func TestANewEmptyBatchMayStandForALostOne(t *testing.T) {
	s, _ := forkedJob(t)
	old := copyOf(t, s)
	for _, disk := range []*Store{s, old} {
		b := disk.NewBatch("job", 6)
		b.Numbered(Remembered, true)
		must(disk.Apply(t.Context(), b))
	}
	wantError(t, old.Owe(nil, tipOf(s)), nil)
	wantBehind(t, old, false)
}

// Bug 493. The producer has sent five batches, and starts its replay at the first that the backup lacks.
func TestAReplayThatLeavesNoGapIsNotCountedBeforeItsEnd(t *testing.T) {
	if knownbug.Open(t, 20) {
		return
	}
	s := restoredJob(t)
	mustSend(t, s, "job", 3, one("/a", 1))
	wantBehind(t, s, true)
}

// This is what 'treetop restore' tells producers to do.
func TestAReplayThatOpensWithTheNewestBatchIsCountedAtItsEnd(t *testing.T) {
	s := restoredJob(t)
	wantGap(t, s, "job", 5, 3)
	for n := uint64(3); n <= 5; n++ {
		wantBehind(t, s, n < 5)
		mustSend(t, s, "job", n, one("/a", 1))
	}
	wantBehind(t, s, false)
}

// restoredJob returns a restored store that has two batches of a job, and waits only for that.
func restoredJob(t *testing.T) *Store {
	s, old := forkedJob(t)
	opts := s.opts
	opts.FS = vfs.NewMem()
	must(Restore(opts.FS, testDir, bytes.NewReader(backupOf(t, old))))
	restored := mustOpen(t, opts)
	wantError(t, restored.Vouch(nil), nil)
	wantBehind(t, restored, true)
	return restored
}
