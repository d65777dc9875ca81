package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
	"github.com/fernway/treetop/internal/sys/uptime"
)

// The job has gone back with the disk, and runs again. Either disk restarts after any of its batches.
func TestNewBatchesDoNotPassForAReplayAfterRestarts(t *testing.T) {
	for restarts := range 1 << 6 {
		_, s := forkedJob(t)
		lost := copyOf(t, s)
		for n := uint64(3); n <= 5; n++ {
			for i, disk := range []**Store{&lost, &s} {
				runJob(t, *disk, true, n, n)
				if restarts>>(2*int(n-3)+i)&1 == 1 {
					*disk = reopen(t, *disk)
				}
			}
		}
		// The last batch reaches each only in a retry.
		runJob(t, lost, false, 6, 6)
		runJob(t, s, false, 6, 6)
		s = reopen(t, s)
		wantError(t, s.Owe(nil, tipOf(lost)), nil)
		if !s.Health().BeyondReplay() {
			t.Fatalf("with the restarts %06b it is %+v", restarts, s.Health())
		}
	}
}

// The disk that a coordinator saw last had the job's batches only from a replay.
func TestAReplayPassesOnWhichBatchesWereNew(t *testing.T) {
	first, s := forkedJob(t)
	second := copyOf(t, s)
	wantError(t, second.Owe(nil, tipOf(first)), nil)
	runJob(t, second, false, 3, 5)
	seen := tipOf(reopen(t, second))
	runJob(t, s, true, 3, 5)
	for disk, reused := range map[*Store]bool{reopen(t, s): true, reopen(t, first): false} {
		wantError(t, disk.Owe(nil, seen), nil)
		if disk.Health().BeyondReplay() != reused {
			t.Errorf("it is %+v; its numbers were used again: %t", disk.Health(), reused)
		}
	}
}

// Two copies of a disk take an equal batch 6, one as new and one in a retry. Only a retry that comes later can be of the same batch.
func TestANewBatchDoesNotPayForALostOneThatCameInARetry(t *testing.T) {
	for _, retriedFirst := range []bool{true, false} {
		clock := newClock()
		first := mustOpen(t, testOptions(vfs.NewMem(), clock))
		runJob(t, first, true, 1, 5)
		first = reopen(t, first)
		second, replayed := copyOf(t, first), copyOf(t, first)
		runJob(t, first, !retriedFirst, 6, 6)
		clock.Add(1)
		runJob(t, second, retriedFirst, 6, 6)
		clock.Add(1)
		wantError(t, replayed.Owe(nil, tipOf(first)), nil)
		runJob(t, replayed, false, 6, 6)
		for _, c := range []struct{ kept, lost *Store }{{second, first}, {first, second}, {second, replayed}} {
			s := copyOf(t, c.kept)
			wantError(t, s.Owe(nil, tipOf(c.lost)), nil)
			runJob(t, s, true, 7, 7)
			wantBehind(t, s, retriedFirst)
		}
	}
}

// sendWithID sends the job's newest batch.
func sendWithID(t *testing.T, s *Store, isNew bool, number uint64, id string) {
	t.Helper()
	b := s.NewBatch("job", number)
	wantError(t, b.Add([]byte("/a"), []uint64{1, 0}), nil)
	b.Numbered(repair.Newest, isNew)
	b.Identify(id)
	must(s.Apply(t.Context(), b))
}

// The job and the clock go back with the disk, so the times of two equal batches show nothing. Either may come in a retry.
func TestOnlyABatchWithItsIDPaysForALostOne(t *testing.T) {
	for _, isNew := range [][2]bool{{false, true}, {true, false}, {false, false}} {
		for _, id := range []string{"lost", "another"} {
			s, _ := forkedJob(t)
			s = reopen(t, s)
			old, replayed := copyOf(t, s), copyOf(t, s)
			sendWithID(t, s, isNew[0], 6, "lost")
			sendWithID(t, old, isNew[1], 6, id)
			// A replay without the id passes it on.
			wantError(t, replayed.Owe(nil, tipOf(s)), nil)
			replayJob(t, replayed, 6, 6)
			for _, lost := range []*Store{reopen(t, s), reopen(t, replayed)} {
				kept := copyOf(t, old)
				wantError(t, kept.Owe(nil, tipOf(lost)), nil)
				sendWithID(t, kept, true, 7, "next")
				wantBehind(t, kept, id != "lost")
			}
		}
	}
}

// The lost disk was of a release that kept no ids.
func TestAReplayWithIDsPaysForBatchesWithout(t *testing.T) {
	lost, s := forkedJob(t)
	wantError(t, s.Owe(nil, tipOf(lost)), nil)
	for n := uint64(3); n <= 5; n++ {
		sendWithID(t, s, false, n, fmt.Sprint(n))
	}
	wantBehind(t, s, false)
}

// The lost disk took its retry just after a boot, before any coordinator had confirmed its time.
func TestANewBatchDoesNotPayForARetryFromBeforeAnyContact(t *testing.T) {
	clock := newClock()
	s := mustOpen(t, testOptions(vfs.NewMem(), clock))
	runJob(t, s, true, 1, 5)
	old, opts := copyOf(t, s), s.opts
	wantError(t, s.Close(), nil)
	opts.Uptime = func() uptime.Reading { return uptime.Reading{Boot: "next", Elapsed: clock.uptime().Elapsed} }
	lost := must(Open(opts))
	defer lost.Close()
	runJob(t, lost, false, 6, 6)
	clock.Add(5)
	runJob(t, old, true, 6, 6)
	old = reopen(t, old)
	wantError(t, old.Owe(nil, tipOf(lost)), nil)
	runJob(t, old, true, 7, 7)
	wantBehind(t, old, true)
}

// A job's only batch is lost with its disk. The replacement gets the retry 5 s later, before it meets a coordinator.
// Only an id can show that if the replacement's clock is slow.
func TestATrueRetryPaysForALostBatch(t *testing.T) {
	replace := func(t *testing.T, slowSeconds int64, id string) {
		lost, clock := mustOpen(t, testOptions(vfs.NewMem(), newClock())), newClock()
		sendWithID(t, lost, true, 1, id)
		clock.Add(5 - slowSeconds)
		s := must(Open(testOptions(vfs.NewMem(), clock)))
		defer s.Close()
		sendWithID(t, s, false, 1, id)
		wantError(t, s.Owe(nil, tipOf(lost)), nil)
		wantBehind(t, s, false)
	}
	t.Run("right", func(t *testing.T) { replace(t, 0, "") })
	t.Run("slow", func(t *testing.T) { replace(t, 20, "only") })
	t.Run("slow, with no id", func(t *testing.T) {
		if knownbug.Open(t, 2061, "behind is true, want false.*~reused") {
			return
		}
		replace(t, 20, "")
	})
}

func BenchmarkNewBatches(b *testing.B) {
	s := must(Open(testOptions(vfs.NewMem(), newClock())))
	defer s.Close()
	for n := uint64(1); b.Loop(); n++ {
		batch := s.NewBatch("job", n)
		batch.Numbered(repair.Newest, true)
		if err := batch.Add([]byte("/a"), slices.Repeat([]uint64{1}, batch.counters)); err != nil {
			b.Fatal(err)
		}
		must(s.Apply(b.Context(), batch))
		s.published().Tip(0)
	}
}
