package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/core/anonymous"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func one(key string, v uint64) line { return line{key, [2]uint64{v, v}} }

// valueOf reads a key's first counter in a window of a fresh snapshot.
func valueOf(s *Store, key string, since, until int64) (uint64, error) {
	return valueAt(s.Pin(), key, since, until)
}

// valueAt is valueOf for a given snapshot, which it closes.
func valueAt(p *Snapshot, key string, since, until int64) (uint64, error) {
	defer p.Close()
	table, err := p.Select(item.Selection{Since: since, Until: until})
	if err != nil {
		return 0, err
	}
	value := table.Value(testSecret.ID([]byte(key)))
	if table.Err() == nil && table.Lost().Any() {
		return value, errWrittenOff
	}
	return value, table.Err()
}

// errWrittenOff keeps what is left of a window from passing for all of it.
var errWrittenOff = errors.New("the window overlaps a loss that was written off")

func wantValue(t *testing.T, s *Store, key string, since, until int64, want uint64) {
	t.Helper()
	if got, err := valueOf(s, key, since, until); got != want || err != nil {
		t.Fatalf("%s from %d to %d is %d (%v), want %d", key, since, until, got, err, want)
	}
}

func wantError(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

// wantGap leaves a gap with an empty batch, so only the batches before that one can be owed.
func wantGap(t *testing.T, s *Store, producer string, number, expected uint64) {
	t.Helper()
	_, err := send(s, producer, number)
	if gap, ok := errors.AsType[*SkipError](err); !ok || gap.Expected != expected {
		t.Fatalf("batch %d of %s: got %v, want a gap from %d", number, producer, err, expected)
	}
}

func wantBehind(t *testing.T, s *Store, want bool) {
	t.Helper()
	p := s.Pin()
	defer p.Close()
	if p.Behind() != want || s.Health().Behind != want {
		t.Fatalf("behind is %v, want %v: %+v", p.Behind(), want, s.Health())
	}
}

func reopen(t *testing.T, s *Store) *Store {
	t.Helper()
	if err := s.Close(); err != nil {
		t.Fatal(err)
	}
	return mustOpen(t, s.opts)
}

func TestOpenRefuses(t *testing.T) {
	opts := Options{Dir: t.TempDir() + "/new/folder", Branch: "b1", Secret: testSecret, Counters: item.TrafficCounters()[:2]}
	s := mustOpen(t, opts)
	if _, err := Open(opts); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("a folder in use: %v", err)
	}
	s.Close()
	for want, change := range map[string]func(*Options){
		`branch "b1"`:    func(o *Options) { o.Branch = "b2" },
		"another secret": func(o *Options) { o.Secret[0]++ },
		"counters":       func(o *Options) { o.Counters = []string{"bytes_saved", "requests"} },
		"whole number":   func(o *Options) { o.Hour = time.Millisecond },
	} {
		other := opts
		change(&other)
		if _, err := Open(other); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a word about %s", err, want)
		}
	}
	mustOpen(t, opts)
}

func TestBatchNumbers(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	first := mustSend(t, s, "p", 1, one("/a", 1), one("/a", 2))
	before := s.Pin()
	mustSend(t, s, "", 0, one("/a", 10))
	mustSend(t, s, "", 0, one("/a", 10))
	mustSend(t, s, "q", 1)
	wantGap(t, s, "p", 3, 2)
	wantBehind(t, s, false) // not its first request, so only its mistake
	for _, name := range []string{anonymous.Producer, "a\n"} {
		_, err := send(s, name, 3)
		wantError(t, err, ErrInvalid)
	}
	if got := before.Progress(0); !maps.Equal(got, map[string]uint64{"p": 1}) {
		t.Errorf("progress at seq 1 is %v", got)
	}

	s = reopen(t, s)
	if r := mustSend(t, s, "p", 1, one("/a", 3)); !r.Duplicate || r.Seq != 4 || r.Epoch == first.Epoch {
		t.Errorf("a duplicate after a restart got %+v", r)
	}
	wantBehind(t, s, false)
	wantGap(t, s, "p", 3, 2)
	wantBehind(t, s, true) // a duplicate does not show that the disk has all that the producer was told of
	wantValue(t, s, "/a", 0, 0, 23)
	if got := s.Pin().Progress(1); !maps.Equal(got, map[string]uint64{anonymous.Producer: 2, "q": 1}) {
		t.Errorf("progress after seq 1 is %v", got)
	}
}

func TestBehind(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	mustSend(t, s, "p", 1)
	s = reopen(t, s)
	wantGap(t, s, "p", 4, 2)
	s = reopen(t, s)
	for n := uint64(2); n <= 3; n++ {
		wantBehind(t, s, true)
		mustSend(t, s, "p", n)
	}
	wantBehind(t, s, false)

	wantError(t, s.Owe(map[string]uint64{"p": 3}), nil)
	wantBehind(t, s, false)
	wantError(t, s.Owe(map[string]uint64{"p": 4, anonymous.Producer: 1}), nil)
	mustSend(t, s, "p", 4)
	mustSend(t, s, "", 0)
	s = reopen(t, s)
	wantBehind(t, s, true)
	wantError(t, s.AcceptLoss(), nil)
	wantBehind(t, reopen(t, s), false)
}

func TestRefusedBatchChangesNothing(t *testing.T) {
	opts := testOptions(vfs.NewMem(), newClock())
	opts.KeyLimit = 4
	s := mustOpen(t, opts)
	mustSend(t, s, "p", 1, one("/a", item.MaxValue-2), one("/b", item.MaxValue))
	if s.Health().NearKeyLimit() {
		t.Error("warned at half the limit")
	}
	_, err := send(s, "p", 2, one("/c", 1), one("/a", 2), one("/a", 1))
	wantError(t, err, ErrOverflow)
	mustSend(t, s, "p", 2, one("/e", 5))
	if !s.Health().NearKeyLimit() {
		t.Error("no warning at three quarters of the limit")
	}
	mustSend(t, s, "p", 3, one("/f", 1))
	_, err = send(s, "p", 4, one("/a", 1), one("/c", 1), one("/d", 1), one("/e", 1))
	wantError(t, err, ErrFull)
	mustSend(t, s, "p", 4, one("/a", 2))
	s = reopen(t, s)
	for key, want := range map[string]uint64{"/a": item.MaxValue, "/c": 0, "/d": 0, "/e": 5} {
		wantValue(t, s, key, 0, 0, want)
	}
}

// While a sync hangs, batches queue up to a limit and then share the next sync,
// in which each is judged against those before it.
func TestGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDisk(nil)
		opts := testOptions(d, newClock())
		opts.limits.queueBytes = 6*requestBytes + 500
		s := mustOpen(t, opts)
		mustSend(t, s, "", 0)
		syncs, release := 0, make(chan struct{})
		d.before = func(op string) error {
			if op == "sync" {
				<-release
				syncs++
			}
			return nil
		}
		var results [7]string
		for i, b := range []struct {
			number uint64
			line   line
		}{{1, one("/a", 1)}, {2, one("/b", item.MaxValue)}, {2, one("/b", item.MaxValue)}, {3, one("/b", 1)}, {4, one("/a", 1)}, {3, one("/a", 1)}, {4, one("/a", 1)}} {
			go func() {
				r, err := send(s, "p", b.number, b.line)
				results[i] = fmt.Sprint(r.Seq, r.Duplicate, err)
			}()
			synctest.Wait()
		}
		wantValue(t, s, "/a", 0, 0, 0)
		close(release)
		synctest.Wait()
		refused := func(err error) string { return fmt.Sprint(0, false, err) }
		want := [...]string{"2 false <nil>", "3 false <nil>", "3 true <nil>", refused(ErrOverflow), refused(&SkipError{Expected: 3}), "4 false <nil>", refused(ErrOverloaded)}
		if results != want || syncs != 4 { // a group syncs its entries, and then the watermark
			t.Errorf("got %q in %d syncs, want %q in 4", results, syncs, want)
		}
	})
}

func TestALongBatchOfTinyUpdatesStaysSmallAndAppliesWhole(t *testing.T) {
	t.Parallel()
	s := mustOpen(t, testOptions(newDisk(nil), newClock()))
	const updates = 16*hashedAhead + 1
	fill := func(last uint64) *Batch {
		b := s.NewBatch("", 0)
		for range updates - 1 {
			must(0, b.Add([]byte("a"), []uint64{1, 1}))
		}
		must(0, b.Add([]byte("b"), []uint64{1, last}))
		return b
	}
	b := fill(1)
	if b.bytes() > 6*updates {
		t.Errorf("%d updates take %d bytes", updates, b.bytes())
	}
	must(s.Apply(t.Context(), b))
	_, err := s.Apply(t.Context(), fill(item.MaxValue))
	wantError(t, err, ErrOverflow)
	wantValue(t, s, "a", 0, 0, updates-1)
	wantValue(t, s, "b", 0, 0, 1)
}

func TestDiskFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDisk(nil)
		var full atomic.Bool
		d.before = func(op string) error {
			if full.Load() && (op == "write" || op == "create") {
				return syscall.ENOSPC
			}
			return nil
		}
		s := mustOpen(t, testOptions(d, newClock()))
		mustSend(t, s, "p", 1, one("/a", 1))
		full.Store(true)
		_, err := send(s, "p", 2, one("/a", 10))
		wantError(t, err, ErrDisk)
		wantError(t, s.Health().DiskError, syscall.ENOSPC)

		// It still starts and answers, and believes evidence that it cannot save.
		s = reopen(t, s)
		wantValue(t, s, "/a", 0, 0, 1)
		_, err = send(s, "q", 2)
		wantError(t, err, ErrDisk)
		wantBehind(t, s, true)

		full.Store(false)
		time.Sleep(time.Second)
		wantError(t, s.Health().DiskError, nil)
		mustSend(t, s, "p", 2, one("/a", 100))
		s = reopen(t, s)
		wantValue(t, s, "/a", 0, 0, 101)
		wantBehind(t, s, true)
	})
}

// With room for the log but not for a checkpoint, new keys would fill memory.
func TestFailingCheckpointStopsUpdates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var full atomic.Bool
		full.Store(true)
		s := mustOpen(t, testOptions(noKeyFiles{vfs.NewMem(), &full}, newClock()))
		n, err := uint64(0), error(nil)
		for err == nil && n < 1000 {
			n++
			_, err = send(s, "p", n, one(fmt.Sprint("/key/", n), n))
		}
		wantError(t, err, ErrDisk)
		full.Store(false)
		time.Sleep(time.Second)
		mustSend(t, s, "p", n, one("/last", 1))
		wantValue(t, reopen(t, s), "/key/7", 0, 0, 7)
	})
}

type noKeyFiles struct {
	vfs.FS
	full *atomic.Bool
}

func (f noKeyFiles) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	if f.full.Load() && strings.Contains(name, disk.KeysKind) {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name, c)
}

func TestLostSnapshotSaysSo(t *testing.T) {
	opts := testOptions(vfs.NewMem(), newClock())
	opts.limits.undoEntries = 2
	s := mustOpen(t, opts)
	lines := []line{one("/a", 1), one("/b", 1), one("/c", 1)}
	for want, lose := range []func(*Snapshot){(*Snapshot).Close, func(*Snapshot) { mustSend(t, s, "", 0, lines...) }, func(*Snapshot) { s.Close() }} {
		mustSend(t, s, "", 0, lines...)
		p := s.Pin()
		table, _ := p.Select(item.Selection{})
		lose(p)
		for range table.Above(0) {
			t.Error("a lost snapshot was read")
		}
		wantError(t, table.Err(), []error{ErrSnapshotLost, ErrSnapshotLost, ErrClosed}[want])
	}
}

// A row's stamp has only 14 bits.
func TestSnapshotOutlivesStamps(t *testing.T) {
	t.Parallel()
	opts := testOptions(vfs.NewMem(), newClock())
	opts.limits = defaultLimits
	s := mustOpen(t, opts)
	mustSend(t, s, "", 0, one("/a", 1))
	table, _ := s.Pin().Select(item.Selection{})
	for i := range generationMask + 3 {
		s.Pin().Close()
		mustSend(t, s, "", 0, one("/a", 1))
		if v := table.Value(testSecret.ID([]byte("/a"))); v != 1 {
			t.Fatalf("read %d after %d generations", v, i)
		}
	}
}

// TestConcurrentReaders has readers build tallies and heads in the midst of
// updates, baselines, checkpoints and forgetting.
//
//test:onheap
func TestConcurrentReaders(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for run, retention := range []time.Duration{0, 3 * time.Hour} {
		t.Run(retention.String(), func(t *testing.T) {
			t.Parallel()
			seed := tier.Seed(t) + uint64(run)
			t.Logf("seed %d", seed)
			rng, c, m := rand.New(rand.NewPCG(seed, 0)), newClock(), new(model)
			for i := range 400 {
				m.add(midnight+int64(i)*150, randomLines(rng, 150, i*25, 12_000))
			}
			opts := testOptions(vfs.NewMem(), c)
			opts.Retention, opts.limits.headSlots = retention, 3000
			opts.limits.minLogBytes, opts.limits.maxLogBytes, opts.limits.freshBytes = 32<<10, 32<<10, 32<<10
			m.replayBesideReaders(t, mustOpen(t, opts), c, seed, 4, func(rng *rand.Rand, p *Snapshot) error {
				return m.check(rng, p, randomSelection(rng, p, 3))
			})
		})
	}
}

// replayBesideReaders sends the model's batches while four readers check snapshots, at least one for every so many batches.
func (m *model) replayBesideReaders(t *testing.T, s *Store, c *clock, seed uint64, every int, check func(*rand.Rand, *Snapshot) error) {
	ctx, stop := context.WithCancel(t.Context())
	turns := make(chan struct{}, 4)
	var readers sync.WaitGroup
	for reader := range uint64(4) {
		readers.Go(func() {
			defer stop()
			for rng := rand.New(rand.NewPCG(seed, reader+1)); ctx.Err() == nil; {
				p := s.Pin()
				if err := check(rng, p); err != nil {
					t.Error(err)
					return
				}
				p.Close()
				select {
				case turns <- struct{}{}:
				default:
				}
			}
		})
	}
	for i, lines := range m.batches {
		c.Store(m.times[i])
		mustSend(t, s, "", 0, lines...)
		if i%every == 0 {
			select {
			case <-turns:
			case <-ctx.Done():
			}
		}
	}
	stop()
	readers.Wait()
}

func TestAFailingDiskDoesNotFillWithSegments(t *testing.T) {
	d := newDisk(nil)
	w := &disk.LogWriter{Folder: disk.Folder{FS: d, Dir: testDir}}
	defer w.Close()
	for range 5 {
		wantError(t, w.Rotate(), nil)
	}
	if files := d.files(); len(files) != 1 {
		t.Errorf("%d segments hold nothing", len(files))
	}
}

func TestABatchIsRefusedIfItsOwnGroupHasFilledTheStore(t *testing.T) {
	opts := testOptions(vfs.NewMem(), newClock())
	opts.KeyLimit = 2
	s := mustOpen(t, opts)
	var errs []error
	wantError(t, s.alone(func(g *group) {
		for _, keys := range []string{"a b", "b c", "b"} {
			b := s.NewBatch("", 0)
			for key := range strings.FieldsSeq(keys) {
				must(0, b.Add([]byte(key), []uint64{1, 1}))
			}
			_, err := g.addBatch(b)
			errs = append(errs, err)
		}
	}), nil)
	wantError(t, errs[0], nil)
	wantError(t, errs[1], ErrFull)
	wantError(t, errs[2], nil)
	wantValue(t, s, "b", 0, 0, 2)
	wantValue(t, s, "c", 0, 0, 0)
}

func TestANewKeyHasOneSlotHoweverManyOthersItsGroupBinds(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	wantError(t, s.alone(func(g *group) {
		for _, keys := range []int{1, 500} {
			b := s.NewBatch("", 0)
			for i := keys - 1; i >= 0; i-- {
				must(0, b.Add(fmt.Append(nil, "/", i), []uint64{1, 1}))
			}
			must(g.addBatch(b))
		}
	}), nil)
	wantValue(t, s, "/0", 0, 0, 2)
}

func TestACounterFromACheckpointCannotOverflow(t *testing.T) {
	c := newClock()
	s := mustOpen(t, testOptions(vfs.NewMem(), c))
	mustSend(t, s, "", 0, one("/a", item.MaxValue))
	c.Add(hour)
	mustSend(t, s, "", 0) // it brings a baseline, and so a checkpoint
	settle(s)
	_, err := send(reopen(t, s), "", 0, one("/a", 1))
	wantError(t, err, ErrOverflow)
}

func TestABaselineOutlivesTheUndoLogsLimit(t *testing.T) {
	c := newClock()
	opts := testOptions(vfs.NewMem(), c)
	opts.limits.undoEntries = 1
	s := mustOpen(t, opts)
	for range 2 {
		mustSend(t, s, "", 0, one("/a", 1), one("/b", 1), one("/c", 1))
		c.Add(hour)
	}
	wantValue(t, s, "/a", at(1), 0, 1)
}
