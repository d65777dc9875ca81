package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/fernway/treetop/internal/item"
)

func loadedIncreases(s *Store) (n int) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, inc := range s.tallies.increases {
		if inc.loaded {
			n++
		}
	}
	return n
}

// unloadAll does to the increases what a spent budget would.
func unloadAll(s *Store) { _ = s.whileOpen(func() { s.tallies.unload(0) }) }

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

// windowed is a store with four hours of updates to two chunks of slots, and room for one whole increase.
type windowed struct {
	*scanned
	clock *clock
	rng   *rand.Rand
}

func newWindowed(t *testing.T) *windowed {
	w := &windowed{clock: newClock(), rng: rand.New(rand.NewPCG(1, 2))}
	opts := testOptions(newDisk(nil), w.clock)
	opts.limits.spareBytes, opts.limits.minLogBytes, opts.limits.maxLogBytes, opts.limits.freshBytes = 80<<10, 1<<20, 1<<20, 1<<20
	w.scanned = &scanned{T: t, Store: mustOpen(t, opts)}
	for range 4 {
		w.clock.Add(hour)
		var lines []line
		for i := range chunkSlots + 1000 {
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
		lines = append(lines, one(fmt.Sprint("/", w.rng.IntN(chunkSlots+1200)), 1<<(30+w.rng.IntN(12))))
	}
	w.send(lines)
}

func (w *windowed) ask(sel item.Selection) {
	w.Helper()
	p := w.Pin()
	defer p.Close()
	wantError(w.T, w.checkFamiliar(p, sel, 10), nil)
}

func TestWindowsThatDoNotFitAreScannedAndLoadedOnlyOnce(t *testing.T) {
	w := newWindowed(t)
	windows := []item.Selection{{Since: at(2)}, {Since: at(3)}, {Since: at(4)}, {Since: at(2), Until: at(4)}, {Since: at(3), Counter: 1}}
	for round := range 6 {
		for _, sel := range windows {
			w.update(3)
			w.ask(sel)
		}
		if loaded := loadedIncreases(w.Store); loaded > 2 || round > 0 && loaded > 0 {
			t.Fatalf("%d increases are loaded after round %d", loaded, round)
		}
		unloadAll(w.Store)
	}
	if scans := testutil.ToFloat64(w.metrics.scans); scans != float64(len(windows)) {
		t.Errorf("%v scans for %d windows", scans, len(windows))
	}
}

func TestDeferredUpdatesAreFewAndAnIdleOrLaggingWindowIsDropped(t *testing.T) {
	for what, end := range map[string]func(*windowed){
		"idle":    func(w *windowed) { w.clock.Add(int64(sparseIdle/time.Second) + 1); w.update(1) },
		"lagging": func(w *windowed) { w.update(tinyLimits.knownSlots + 1) },
	} {
		synctest.Test(t, func(t *testing.T) {
			w, sel := newWindowed(t), item.Selection{Since: at(3)}
			w.ask(sel)
			unloadAll(w.Store)
			for range 20 {
				w.update(20)
				if synctest.Wait(); len(w.tallies.increases[0].deferred) >= tinyLimits.deferredSlots {
					t.Fatalf("%d slots are deferred", len(w.tallies.increases[0].deferred))
				}
			}
			p := w.Pin()
			held := must(p.Select(sel))
			end(w)
			if len(w.tallies.increases) != 1 {
				t.Fatalf("an %s window is dropped under an open table", what)
			}
			wantError(t, checkTable(w.rng, held, w.sums(sel, held.SinceSeq(), held.Seq())), nil)
			p.Close()
			unloadAll(w.Store)
			if end(w); len(w.tallies.increases) != 0 {
				t.Errorf("an %s window is kept", what)
			}
		})
	}
}

func TestOnlySoManySparseIncreasesAreKept(t *testing.T) {
	c := newClock()
	opts := testOptions(vfs.NewMem(), c)
	opts.limits.tallies = 100
	s := mustOpen(t, opts)
	for h := range int64(2 * mostSparse) {
		mustSend(t, s, "", 0, one("/a", 1))
		c.Add(hour)
		wantValue(t, s, "/a", at(h), 0, 1)
	}
	for h := range int64(2*mostSparse - 1) {
		wantValue(t, s, "/a", at(h), at(h+1), 1)
	}
	_ = s.whileOpen(func() { s.evict(c.now()) })
	if len(s.tallies.increases) != mostSparse {
		t.Errorf("%d are kept", len(s.tallies.increases))
	}
}

// Windows are unloaded all the time, while old and new snapshots are read and keys come and are forgotten.
func TestSparseWindowsUnderLoad(t *testing.T) {
	for _, retention := range []time.Duration{0, 3 * time.Hour} {
		seed := rand.Uint64()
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
				unloadAll(s)
			}
			return err
		})
	}
}

func TestUpdatesDeferredBesideAnOpenTableReachItsNeighbours(t *testing.T) {
	w, sel := newWindowed(t), item.Selection{Since: at(3)}
	w.ask(sel)
	unloadAll(w.Store)
	held := must(w.Pin().Select(sel))
	held.Value(testSecret.ID([]byte("/0")))
	w.update(3)
	wantError(t, checkTable(w.rng, held, w.sums(sel, held.SinceSeq(), held.Seq())), nil) // which loads the increase
	w.ask(sel)
}

func TestASparseWindowWhoseValuesOutgrowItsHeadsIsScannedAgain(t *testing.T) {
	w, sel := newWindowed(t), item.Selection{Since: at(4)}
	w.ask(sel)
	unloadAll(w.Store)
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

func TestASparseWindowThatHasEndedIsLoadedToListMoreThanItsHeadsHave(t *testing.T) {
	w, sel := newWindowed(t), item.Selection{Since: at(2), Until: at(4)}
	w.ask(sel)
	unloadAll(w.Store)
	wantError(t, w.checkFamiliar(w.Pin(), sel, 550), nil)
}
