package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// checkFamiliar reads what a familiar question does: the summary, the n largest items and a few others.
func (m *model) checkFamiliar(p *Snapshot, sel item.Selection, n int) error {
	table, err := p.Select(sel)
	if err != nil {
		return err
	}
	defer table.Close()
	var all []valued
	var levels item.Histogram
	var total float64
	for key, v := range m.sums(sel, table.SinceSeq(), table.Seq()) {
		all, total = append(all, valued{testSecret.ID([]byte(key)), v}), total+float64(v)
		levels[item.LevelOf(v)]++
	}
	if table.Total() != total || *table.Histogram() != levels {
		return fmt.Errorf("%+v has the total %v, want %v, or another histogram (%v)", sel, table.Total(), total, table.Err())
	}
	slices.SortFunc(all, func(a, b valued) int { return a.id.Compare(b.id) })
	for _, name := range all[:min(5, len(all))] {
		var under uint64
		for _, under = range table.Under([]item.Fingerprint{name.id.Fingerprint(item.FingerprintBits)}, item.FingerprintBits) {
		}
		if under != name.value || table.Value(name.id) != name.value {
			return fmt.Errorf("%+v has the values %d and %d, want %d (%v)", sel, under, table.Value(name.id), name.value, table.Err())
		}
	}
	threshold := levels.Leaving(n, 0).Ceiling()
	var got []valued
	for id, v := range table.Above(threshold) {
		got = append(got, valued{id, v})
	}
	if want := slices.DeleteFunc(all, func(v valued) bool { return v.value <= threshold }); !slices.Equal(got, want) {
		return fmt.Errorf("%+v has %d items above %d, want %d, or they differ (%v)", sel, len(got), threshold, len(want), table.Err())
	}
	return table.Err()
}

// windowed is a store with four hours of updates to two chunks of slots.
type windowed struct {
	*scanned
	clock *clock
	rng   *rand.Rand
	reads atomic.Int64 // of baselines
}

func newWindowed(t *testing.T) *windowed {
	w := &windowed{clock: newClock(), rng: rand.New(rand.NewPCG(1, 2))}
	opts := testOptions(readsFS{newDisk(nil), disk.BaselineKind, &w.reads}, w.clock)
	opts.limits.minLogBytes, opts.limits.maxLogBytes, opts.limits.freshBytes = 1<<20, 1<<20, 1<<20
	opts.limits.tallies, opts.limits.knownSlots = 20, 4000
	w.scanned = &scanned{T: t, Store: mustOpen(t, opts)}
	for range 4 {
		w.clock.Add(hour)
		var lines []line
		for i := range rows.ChunkSlots + 1000 {
			lines = append(lines, one(fmt.Sprint("/", i), w.rng.Uint64N(1<<(28+i%13))))
		}
		w.send(lines)
		settle(w.Store)
	}
	return w
}

func (w *windowed) send(lines []line) {
	mustSend(w.T, w.Store, "", 0, lines...)
	w.add(w.clock.Load(), lines)
}

// update changes so many keys, and lifts about one in ten among the largest.
func (w *windowed) update(keys int) {
	var lines []line
	for range keys {
		lines = append(lines, one(fmt.Sprint("/", w.rng.IntN(rows.ChunkSlots+1200)), 1<<(30+w.rng.IntN(12))))
	}
	w.send(lines)
}

func (w *windowed) ask(sel item.Selection) {
	w.Helper()
	p := w.Pin()
	defer p.Close()
	wantError(w.T, w.checkFamiliar(p, sel, 10), nil)
}

func (s *scanned) scans() int { return int(testutil.ToFloat64(s.metrics.scans)) }

func TestEachWindowIsScannedOnlyOnce(t *testing.T) {
	t.Parallel()
	w := newWindowed(t)
	windows := []item.Selection{{Since: at(2)}, {Since: at(3)}, {Since: at(3), Prefix: "/1"}, {Since: at(2), Until: at(4)}, {Since: at(3), Counter: 1}}
	for range 6 {
		for _, sel := range windows {
			w.update(30)
			w.ask(sel)
		}
	}
	if w.scans() != len(windows) {
		t.Errorf("%v scans for %d windows", w.scans(), len(windows))
	}
}

// readsFS counts the reads of one kind of file.
type readsFS struct {
	vfs.FS
	kind  string
	reads *atomic.Int64
}

type readsFile struct {
	vfs.File
	reads *atomic.Int64
}

func (fs readsFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	if err != nil || !strings.Contains(name, fs.kind) {
		return f, err
	}
	return readsFile{f, fs.reads}, nil
}

func (f readsFile) ReadAt(b []byte, offset int64) (int, error) {
	f.reads.Add(1)
	return f.File.ReadAt(b, offset)
}

func TestTheSelectionsOfAWindowShareOnePassOverItsBaseline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, prefixes := newWindowed(t), []string{"", "/1", "/2", "/3"}
		for _, prefix := range prefixes {
			w.ask(item.Selection{Since: at(3), Prefix: prefix})
		}
		w.send([]line{one("/1", 1), one("/2", 1), one("/3", 1)})
		for i, prefix := range prefixes {
			synctest.Wait()
			w.reads.Store(0)
			w.ask(item.Selection{Since: at(3), Prefix: prefix})
			if reads := w.reads.Load(); reads > 0 != (i == 0) {
				t.Errorf("selection %d read the baseline %d times", i, reads)
			}
		}
	})
}

func TestAKeyWithoutTrafficInAWindowNeedsNoBaseline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWindowed(t)
		w.clock.Add(step)
		since := w.clock.Load() / step * step
		w.send([]line{one("/1", 7)})
		w.clock.Add(step)
		w.send([]line{one("/2", 9)})
		settle(w.Store)
		open, ended := item.Selection{Since: since}, item.Selection{Since: since, Until: since + step}
		check := func(sel item.Selection, key string, want uint64, reads bool) {
			t.Helper()
			synctest.Wait()
			w.reads.Store(0)
			p := w.Pin()
			defer p.Close()
			if got := must(p.Select(sel)).Value(testSecret.ID([]byte(key))); got != want || w.reads.Load() > 0 != reads {
				t.Errorf("%s has %d in %+v after %d reads, want %d", key, got, sel, w.reads.Load(), want)
			}
		}
		check(open, "/1", 7, true)
		check(open, "/2", 9, true)
		check(ended, "/1", 7, true)
		check(ended, "/2", 0, true)
		check(item.Selection{Since: since, Counter: 1}, "/none", 0, false)
		check(open, "/3", 0, false)
		check(ended, "/3", 0, false)
		w.send([]line{one("/3", 5)})
		check(open, "/3", 5, false)
		check(ended, "/3", 0, false)
	})
}

func TestAWindowIsKeptUpToDateUntilItIsIdle(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w, sel := newWindowed(t), item.Selection{Since: at(3)}
		flow := func() {
			for range 30 {
				w.update(tinyLimits.changes / 10)
				synctest.Wait()
			}
		}
		w.ask(sel)
		flow()
		w.ask(sel)
		if w.scans() != 1 {
			t.Errorf("%d scans", w.scans())
		}
		p := w.Pin()
		held := must(p.Select(sel))
		held.Total()
		w.clock.Add(int64(windowIdle/time.Second) + 1)
		for range 5 {
			w.send(slices.Repeat([]line{one("/1", 1)}, tinyLimits.changes/4))
			synctest.Wait()
		}
		if size := w.tallies.bytes(); size > 0 {
			t.Errorf("an idle window takes %d bytes", size)
		}
		wantError(t, checkTable(w.rng, held, w.sums(sel, held.SinceSeq(), held.Seq())), nil)
	})
}

func TestAWindowThatFallsOutOfTheLogOfChangesIsScannedAgain(t *testing.T) {
	t.Parallel()
	w, sel := newWindowed(t), item.Selection{Since: at(3)}
	w.ask(sel)
	w.update(2 * tinyLimits.changes)
	w.ask(sel)
}

func TestAnOlderSnapshotIsReadWithoutAScan(t *testing.T) {
	w, sel := newWindowed(t), item.Selection{Since: at(3)}
	old := w.Pin()
	w.update(100)
	w.ask(sel)
	wantError(t, w.checkFamiliar(old, sel, 10), nil)
	if w.scans() != 1 {
		t.Errorf("%d scans", w.scans())
	}
}

func TestASnapshotThatIsOlderThanTheLogOfChangesIsScanned(t *testing.T) {
	w, sel := newWindowed(t), item.Selection{Since: at(3)}
	old := w.Pin()
	w.update(2 * tinyLimits.changes)
	w.ask(sel)
	wantError(t, w.checkFamiliar(old, sel, 10), nil)
}

// A dashboard asks for the last quarter of an hour and the last three hours, by each counter.
func TestASlidingWindowIsScannedBeforeItMoves(t *testing.T) {
	t.Parallel()
	w := newWindowed(t)
	poll := func() (scans int) {
		before, grid := w.scans(), window.At(w.clock.now(), hour)
		for _, last := range []time.Duration{15 * time.Minute, 3 * time.Hour} {
			for counter := range 2 {
				w.ask(item.Selection{Counter: counter, Since: grid.Floor(w.clock.now().Add(-last))})
			}
		}
		return w.scans() - before
	}
	for minute := range int64(70) {
		w.clock.Store(at(4) + 60*minute + 20)
		w.update(20)
		if scans := poll(); scans > 0 && minute > 0 {
			t.Errorf("the poll in minute %d waited for %d scans", minute, scans)
		}
		w.slide()
	}
	// The windows move 14 times and once, and the first of them stays at one baseline for three steps.
	if w.scans() > 2*(2+14+1) {
		t.Errorf("%d scans", w.scans())
	}
}

// Old and new snapshots are read while keys come and are forgotten.
func TestWindowsUnderLoad(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for run, retention := range []time.Duration{0, 3 * time.Hour} {
		seed := tier.Seed(t) + uint64(run)
		t.Logf("seed %d", seed)
		rng, c, m := rand.New(rand.NewPCG(seed, 0)), newClock(), new(model)
		for i := range 500 {
			m.add(midnight+int64(i)*60, randomLines(rng, 30, i*10, 3000))
		}
		opts := testOptions(vfs.NewMem(), c)
		opts.Retention, opts.limits.tallies = retention, 40
		s := mustOpen(t, opts)
		m.replayBesideReaders(t, s, c, seed, 2, func(rng *rand.Rand, p *Snapshot) (err error) {
			for i := rng.IntN(4); i >= 0 && err == nil; i-- {
				err = m.checkFamiliar(p, randomSelection(rng, p, 3), 1<<rng.IntN(9))
			}
			return err
		})
	}
}

func TestAWindowWhoseValuesOutgrowItsHeads(t *testing.T) {
	w, sel := newWindowed(t), item.Selection{Since: at(4)}
	w.ask(sel)
	for first := 0; first < 1000; first += 20 {
		var lines []line
		for i := first; i < first+20; i++ {
			lines = append(lines, one(fmt.Sprint("/", i), 1<<41+uint64(i)<<32))
		}
		w.send(lines)
		wantValue(t, w.Store, "/4000", at(4), 0, w.batches[3][4000].values[0])
	}
	w.ask(sel)
}

func TestAWindowThatHasEndedListsMoreThanItsHeadsHave(t *testing.T) {
	t.Parallel()
	w, sel := newWindowed(t), item.Selection{Since: at(2), Until: at(4)}
	w.ask(sel)
	wantError(t, w.checkFamiliar(w.Pin(), sel, 550), nil)
}
