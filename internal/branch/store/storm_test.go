package store

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

var (
	storms    = flag.Uint64("storms", 3, "how many runs TestEverythingAtOnce makes; every fourth is large")
	stormSeed = flag.Uint64("storm", 0, "the seed of the first")
)

// TestEverythingAtOnce has readers, upkeep and backups race with batches and checkpoints on a disk that
// often fails. Keys are forgotten, limits are tiny, and each life ends in a power loss.
//
//test:onheap
func TestEverythingAtOnce(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for seed := *stormSeed; seed < *stormSeed+*storms; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			st := &storm{T: t, rng: rand.New(rand.NewPCG(seed, 9)), clock: newClock(), keys: 300}
			if seed%4 == 3 {
				st.keys = 2 * rows.ChunkSlots
			}
			st.retention = time.Duration(min(seed%3, 1)) * 2 * time.Hour
			var files image
			for range 3 {
				files = st.live(files)
			}
			if st.checked.Load() == 0 {
				t.Error("no table was checked")
			}
			t.Logf("%d batches, %d tables right, %d refused", len(st.model.batches), st.checked.Load(), st.refused.Load())
		})
	}
}

type storm struct {
	*testing.T
	rng       *rand.Rand
	clock     *clock
	keys      int
	retention time.Duration

	// model has each batch from before it is sent.
	mu               sync.Mutex
	model            model
	checked, refused atomic.Int64
}

func (st *storm) sent() *model {
	st.mu.Lock()
	defer st.mu.Unlock()
	return new(st.model)
}

// live opens a folder, works on it, and returns what a power loss leaves.
func (st *storm) live(files image) image {
	d, rng := newDisk(files), st.rng
	opts := testOptions(d, st.clock)
	opts.Retention = st.retention
	l := &opts.limits
	l.tallies, l.cacheBytes, l.codes = pick(rng, 1, 6, 60), pick(rng, 8<<10, 2<<20), pick(rng, 3, 4)
	l.changes, l.undoEntries, l.knownSlots = pick(rng, pageChanges, 1<<10, 1<<14), pick(rng, 300, 1<<20), pick(rng, 5, 400)
	l.headSlots, l.gatherSlots, l.groups = pick(rng, 20, 600, 5000), pick(rng, 7, 300), pick(rng, 150, 1<<20)
	l.keptDirectories = pick(rng, 100, 200)
	l.readyDirectories = 200 - l.keptDirectories // so that half of the lives have a ready tree
	s := mustOpen(st, opts)
	if got, want := s.NextBatch("p")-1, uint64(len(st.model.batches)); got != want {
		st.Fatalf("it has %d of %d batches", got, want)
	}
	var failing atomic.Bool
	settle(s)
	d.before = func(string) error {
		if failing.Load() && rand.IntN(30) == 0 {
			return diskErrors[rand.IntN(len(diskErrors))]
		}
		return nil
	}
	failing.Store(rng.IntN(2) == 0)

	var others sync.WaitGroup
	var done atomic.Bool
	repeat := func(work func(*rand.Rand)) {
		rng := rand.New(rand.NewPCG(rng.Uint64(), 0))
		others.Go(func() {
			for ; !done.Load() && !st.Failed(); time.Sleep(time.Millisecond) {
				work(rng)
			}
		})
	}
	for range 3 {
		repeat(func(rng *rand.Rand) { st.read(rng, s) })
	}
	repeat(func(rng *rand.Rand) {
		s.catchUp()
		if l.readyDirectories > 0 {
			s.warmTree()
		}
		if rng.IntN(30) == 0 {
			st.restore(rng, s)
		}
	})
	for range 60 {
		st.write(s)
	}
	files = d.powerLoss(rng)
	done.Store(true)
	others.Wait()
	wantError(st.T, errors.Join(s.Health().Damage, s.Close()), nil)
	return files
}

func (st *storm) write(s *Store) {
	st.clock.Add(st.rng.Int64N(pick[int64](st.rng, 10, 10, step, hour)))
	lines := randomLines(st.rng, st.rng.IntN(st.keys/5), len(st.model.batches)*st.keys/30, st.keys)
	st.mu.Lock()
	st.model.add(st.clock.Load(), lines)
	st.mu.Unlock()
	for ; ; time.Sleep(time.Millisecond) {
		_, err := send(s, "p", uint64(len(st.model.batches)), lines...)
		if !errors.Is(err, ErrDisk) {
			if err != nil {
				st.Error(err)
			}
			time.Sleep(time.Millisecond)
			return
		}
	}
}

// read asks a few questions of one snapshot, which grows old meanwhile.
func (st *storm) read(rng *rand.Rand, s *Store) {
	p := s.Pin()
	defer p.Close()
	for range 1 + rng.IntN(4) {
		sel := randomSelection(rng, p, 2)
		table, err := p.Select(sel)
		if err == nil {
			err = checkTable(rng, table, st.sent().sums(sel, table.SinceSeq(), table.Seq()))
			if failure := table.Err(); failure != nil {
				err = failure
			}
			table.Close()
		}
		switch {
		case err == nil:
			st.checked.Add(1)
		case errors.Is(err, ErrSnapshotLost), errors.Is(err, ErrTooManyGroups) && sel.Depth > 0 && s.opts.limits.groups < 1<<20:
			st.refused.Add(1)
		default:
			st.Errorf("%+v at seq %d: %v", sel, p.Seq(), err)
		}
	}
}

// restore checks that a backup opens, and has all that was acknowledged before it.
func (st *storm) restore(rng *rand.Rand, s *Store) {
	opts, acknowledged := s.opts, s.NextBatch("p")-1
	opts.FS, opts.limits = vfs.NewMem(), tinyLimits
	var archive bytes.Buffer
	err := s.Backup(st.Context(), &archive)
	if err == nil {
		_, err = Restore(opts.FS, opts.Dir, &archive)
	}
	if err == nil {
		s, err = openAgreed(opts)
	}
	if err == nil {
		defer s.Close()
		p := s.Pin()
		table := must(p.Select(item.Selection{Counter: 1}))
		err = checkTable(rng, table, st.sent().sums(item.Selection{Counter: 1}, table.SinceSeq(), max(p.Seq(), acknowledged)))
	}
	if err != nil {
		st.Errorf("a backup after %d batches: %v", acknowledged, err)
	}
}
