package store

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

var (
	crashes   = flag.Int("crashes", tier.Size(20, 600), "how many power losses TestPowerLoss checks, at least")
	crashSeed = flag.Uint64("seed", 0, "the seed of TestPowerLoss's first run; 0 draws one")
)

// TestPowerLoss cuts the power before every operation that changes the disk,
// and checks what recovery makes of each. Runs differ in whether keys are
// forgotten, checkpoints overlap batches, and operations fail.
//
//test:heavy
func TestPowerLoss(t *testing.T) { losePower(t, 0) }

// Here the power also fails at each step of moving keys to the tail, and of merging its runs.
//
//test:heavy
func TestPowerLossWithATail(t *testing.T) { losePower(t, tier.Size(60, 30)) }

func losePower(t *testing.T, memoryKeys int) {
	t.Parallel()
	seed := *crashSeed
	if seed == 0 {
		seed = rand.Uint64() >> 1 &^ 7
	}
	var checked, inRecovery atomic.Int64
	run := func(seed uint64) {
		r := &crashRun{seed: seed, rng: rand.New(rand.NewPCG(seed, 1)), clock: newClock(), memoryKeys: memoryKeys}
		if err := r.run(min(40, max(6, *crashes/100))); err != nil {
			t.Errorf("-seed %d: %v", seed, err)
		}
		checked.Add(int64(r.checked))
		inRecovery.Add(int64(r.inRecovery))
	}
	// The first runs are always needed, so they go side by side.
	least := tier.Size[uint64](2, 8)
	var first sync.WaitGroup
	for i := range least {
		first.Go(func() { run(seed + i) })
	}
	first.Wait()
	for next := seed + least; checked.Load() < int64(*crashes) && !t.Failed(); next++ {
		run(next)
	}
	t.Logf("%d power losses, %d of them while recovering from another", checked.Load(), inRecovery.Load())
}

type crashRun struct {
	seed       uint64
	rng        *rand.Rand
	clock      *clock
	model      model
	memoryKeys int

	store atomic.Pointer[Store]
	// promised is the most batches that were acknowledged or shown.
	promised atomic.Uint64

	mu                  sync.Mutex
	losses              []powerLoss
	checked, inRecovery int
}

type powerLoss struct {
	files    image
	promised uint64
	before   string
}

func (r *crashRun) options(d *faultyDisk) Options {
	opts := testOptions(d, r.clock)
	opts.limits.keyFiles, opts.MemoryKeys = 3, r.memoryKeys
	if r.seed&1 != 0 {
		opts.Retention = 2 * time.Hour
	}
	return opts
}

func (r *crashRun) promise(seq uint64) {
	for old := r.promised.Load(); old < seq && !r.promised.CompareAndSwap(old, seq); {
		old = r.promised.Load()
	}
}

func (r *crashRun) run(batches int) error {
	overlapping, failing := r.seed&2 != 0, r.seed&4 != 0
	d, faults := newDisk(nil), rand.New(rand.NewPCG(r.seed, 2))
	d.before = func(op string) error {
		if s := r.store.Load(); s != nil {
			p := s.Pin()
			r.promise(p.Seq())
			p.Close()
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		promised := r.promised.Load()
		r.losses = append(r.losses, powerLoss{d.powerLoss(faults), promised, op})
		if failing && faults.IntN(40) == 0 {
			return diskErrors[faults.IntN(len(diskErrors))]
		}
		return nil
	}
	restart := func() error {
		if s := r.store.Swap(nil); s != nil {
			s.Close()
		}
		for {
			s, err := openAgreed(r.options(d))
			if err == nil {
				r.store.Store(s)
			}
			if !failing || !isInjected(err) {
				return err
			}
		}
	}
	if err := restart(); err != nil {
		return err
	}
	defer func() { r.store.Load().Close() }()

	for n := uint64(1); n <= uint64(batches); n++ {
		if r.rng.IntN(3) == 0 {
			r.clock.Add(r.rng.Int64N(5 * hour))
		}
		lines := randomLines(r.rng, r.rng.IntN(50), int(n)*20, 150)
		r.model.add(r.clock.Load(), lines)
		for {
			receipt, err := send(r.store.Load(), "p", n, lines...)
			if err == nil && receipt.Seq != n {
				return fmt.Errorf("batch %d has seq %d", n, receipt.Seq)
			} else if err == nil {
				break
			} else if !failing || !errors.Is(err, ErrDisk) {
				return err
			}
			if r.rng.IntN(2) == 0 {
				if err := restart(); err != nil {
					return err
				}
			}
		}
		r.promise(n)
		if !overlapping {
			settle(r.store.Load())
		}
		if r.rng.IntN(10) == 0 {
			if err := restart(); err != nil {
				return err
			}
		}
		r.mu.Lock()
		losses := r.losses
		r.losses = nil
		r.mu.Unlock()
		for _, loss := range losses { // moves have many more steps, so the quick tier follows fewer of those by a second loss
			if err := r.check(loss, r.rng.IntN(20+tier.Size(10*r.memoryKeys, 0)) == 0); err != nil {
				return fmt.Errorf("power loss before a %s, at batch %d: %w", loss.before, n, err)
			}
		}
	}
	return nil
}

func isInjected(err error) bool {
	for _, injected := range diskErrors {
		if errors.Is(err, injected) {
			return true
		}
	}
	return false
}

// check recovers from a power loss, has the producer send its last batches
// again, and compares with the model before and after. If again is set it also
// checks a second power loss at each step of that.
func (r *crashRun) check(loss powerLoss, again bool) error {
	r.checked++
	d, rng := newDisk(loss.files), rand.New(rand.NewPCG(r.rng.Uint64(), 3))
	var promised atomic.Uint64
	promised.Store(loss.promised)
	var mu sync.Mutex
	var second []powerLoss
	if again {
		tears := rand.New(rand.NewPCG(rng.Uint64(), 4))
		d.before = func(op string) error {
			mu.Lock()
			defer mu.Unlock()
			seq := promised.Load()
			second = append(second, powerLoss{d.powerLoss(tears), seq, op})
			return nil
		}
	}
	s, err := openAgreed(r.options(d))
	if err != nil {
		return err
	}
	defer s.Close()
	compare := func(least uint64) (uint64, error) {
		p := s.Pin()
		defer p.Close()
		if p.Seq() < least || p.Seq() > uint64(len(r.model.batches)) || p.Behind() {
			return 0, fmt.Errorf("recovered %d batches of %d promised; behind: %v", p.Seq(), least, p.Behind())
		}
		promised.Store(p.Seq())
		return p.Seq(), errors.Join(r.model.check(rng, p, item.Selection{Counter: rng.IntN(2)}), r.model.check(rng, p, randomSelection(rng, p, 2)))
	}
	recovered, err := compare(loss.promised)
	if err != nil {
		return err
	}
	for n := max(loss.promised, 1); n <= uint64(len(r.model.batches)); n++ {
		receipt, err := send(s, "p", n, r.model.batches[n-1]...)
		if err != nil || receipt.Duplicate != (n <= recovered) {
			return fmt.Errorf("sending batch %d again after recovering %d: %+v, %v", n, recovered, receipt, err)
		}
		promised.Store(receipt.Seq)
	}
	settle(s)
	if _, err := compare(uint64(len(r.model.batches))); err != nil {
		return err
	}
	s.Close()
	for _, loss := range second {
		r.inRecovery++
		if err := r.check(loss, false); err != nil {
			return fmt.Errorf("and again before a %s: %w", loss.before, err)
		}
	}
	return nil
}

// TestFailureThenPowerLoss fails each operation of a short scenario in turn,
// either alone or with all that follow, as when the process is killed. What is
// then only in the page cache must be synced before anything comes to rest on it.
func TestFailureThenPowerLoss(t *testing.T) { failEachOperation(t, 0) }

//test:heavy
func TestFailureThenPowerLossWithATail(t *testing.T) {
	tier.Slow(t)
	failEachOperation(t, 12)
}

func failEachOperation(t *testing.T, memoryKeys int) {
	t.Parallel()
	seed := rand.Uint64() &^ 1
	t.Logf("seed %d", seed)
	const parts = 8
	for part := range parts {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			t.Parallel()
			for fatal, met := part, true; met; fatal += parts {
				for _, killed := range []bool{false, true} {
					synctest.Test(t, func(t *testing.T) { met = failThenLosePower(t, seed, fatal, killed, memoryKeys) })
				}
			}
		})
	}
}

func failThenLosePower(t *testing.T, seed uint64, fatal int, killed bool, memoryKeys int) (met bool) {
	r := &crashRun{rng: rand.New(rand.NewPCG(seed, 1)), clock: newClock(), memoryKeys: memoryKeys}
	d := newDisk(nil)
	s := mustOpen(t, r.options(d))
	var ops atomic.Int64
	d.before = func(string) error {
		if n := int(ops.Add(1)) - 1; n == fatal || n > fatal && killed {
			return syscall.EIO
		}
		return nil
	}
	var acknowledged uint64
	next := func() {
		if int(acknowledged) == len(r.model.batches) {
			r.model.add(r.clock.Load(), randomLines(r.rng, 15, 0, 150))
		}
		if _, err := send(s, "p", acknowledged+1, r.model.batches[acknowledged]...); err == nil {
			acknowledged++
		}
		if memoryKeys > 0 {
			time.Sleep(4 * tinyLimits.retry) // a move takes several steps
		}
		synctest.Wait()
	}
	for i := 0; i < 6 && int(ops.Load()) <= fatal; i++ {
		next()
	}
	met = int(ops.Load()) > fatal
	if killed {
		s.Close()
		d.before = func(string) error { return nil }
		s = mustOpen(t, r.options(d))
	}
	for range 2 {
		p := s.Pin()
		for range 3 {
			if err := r.check(powerLoss{d.powerLoss(r.rng), p.Seq(), ""}, false); err != nil {
				t.Fatalf("operation %d failed (killed: %v): %v", fatal, killed, err)
			}
		}
		p.Close()
		next()
	}
	return met
}

// The last run may have been killed between renaming a file and syncing the folder.
func TestOpeningSyncsTheNamesThatItFinds(t *testing.T) {
	d := newDisk(nil)
	opts := testOptions(d, newClock())
	wantError(t, must(Open(opts)).Close(), nil)
	clear(d.syncedNames)
	wantError(t, must(Open(opts)).Close(), nil)
	if d.syncedNames[disk.StateName] == nil {
		t.Error("a power loss could still take the state that it read")
	}
}
