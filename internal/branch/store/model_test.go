package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/branch/store/tail"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/sys/uptime"
)

var testSecret = item.Secret{1, 2, 3}

// tinyLimits make a few hundred keys go through every checkpoint and merge, and evict tallies by their number.
// Of two counters, one is dense and one sparse.
var tinyLimits = limits{
	denseCounters: 1, queueBytes: 1 << 20, minLogBytes: 1 << 10, maxLogBytes: 4 << 10, freshBytes: 2 << 10, keyFiles: 4, sortKeys: 30, invertSlots: 300,
	undoEntries: 1 << 20, checkpointUndo: 200, changes: 1 << 10, headSlots: 600, gatherSlots: 300, placedChunks: 1, knownSlots: 400, tallies: 6, cacheBytes: 2 << 20, groups: 1 << 20, keptDirectories: 200, codes: 5,
	treeBytes: 1 << 20, warmRest: warmEvery, retry: time.Millisecond, moveKeys: 1 << 12, spareKeys: 1 << 20, manyKeys: 1 << 20, digestFiles: 2,
	tail: tail.Limits{Grain: 2, MoveBytes: 4 << 10, RunKeys: 3000, RunBytes: 1 << 20, Head: 16, MostHead: 160, Sampled: 100, Known: 200, CacheBytes: 64 << 10, Groups: 1 << 20},
}

const (
	hour     = 3600
	midnight = 20_000 * 24 * hour
)

type clock struct{ atomic.Int64 }

func newClock() *clock {
	c := new(clock)
	c.Store(midnight + 10)
	return c
}

func (c *clock) now() time.Time { return time.Unix(c.Load(), 0) }

// uptime runs with the clock, so setting that lets time pass. A machine has clocks that go wrong.
func (c *clock) uptime() uptime.Reading {
	return uptime.Reading{Boot: "test", Elapsed: time.Duration(c.Load()) * time.Second}
}

// openAgreed opens a store, and has a coordinator agree with its clock.
func openAgreed(opts Options) (*Store, error) {
	s, err := Open(opts)
	if err == nil {
		s.HearTime(s.opts.Now(), nil)
	}
	return s, err
}

func testOptions(fs vfs.FS, c *clock) Options {
	return Options{Dir: "/data/b1", Branch: "b1", Secret: testSecret, Counters: item.TrafficCounters()[:2], FS: fs, Now: c.now, Uptime: c.uptime, limits: tinyLimits}
}

func mustOpen(t testing.TB, opts Options) *Store {
	t.Helper()
	s, err := openAgreed(opts)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

type line struct {
	key    string
	values [2]uint64
}

// send sends a batch as a producer that says nothing of its number.
func send(s *Store, producer string, number uint64, lines ...line) (Receipt, error) {
	return sendAs(s, repair.Unstated, producer, number, lines...)
}

func sendAs(s *Store, how repair.Numbering, producer string, number uint64, lines ...line) (Receipt, error) {
	b := s.NewBatch(producer, number)
	b.Numbered(how, false)
	for _, l := range lines {
		if err := b.Add([]byte(l.key), l.values[:]); err != nil {
			return Receipt{}, err
		}
	}
	return s.Apply(context.Background(), b)
}

// mustSend sends a batch as its producer's newest.
func mustSend(t testing.TB, s *Store, producer string, number uint64, lines ...line) Receipt {
	t.Helper()
	r, err := sendAs(s, repair.Newest, producer, number, lines...)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// settle waits until no checkpoint, move or merge is due or under way, unless one has failed or waits for a snapshot.
func settle(s *Store) {
	for settleCheckpoints(s); isMoving(s) || isInUpkeep(s); settleCheckpoints(s) {
		wake(s.mover.mergeDue)
		time.Sleep(50 * time.Microsecond)
	}
}

// isInUpkeep reports whether upkeep has a snapshot, which delays forgetting. On a busy machine a test's clock could run hours ahead of that.
func isInUpkeep(s *Store) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.ContainsFunc(s.undo.pins, func(p *Snapshot) bool { return p.upkeep })
}

func isMoving(s *Store) bool {
	select {
	case <-s.stop:
		return false
	default:
	}
	crowded, freeable := s.freeable()
	due, merging := s.moveDue() || crowded && freeable > s.forgetting.moved.Load(), s.nextMerge() != nil
	s.mu.RLock()
	defer s.mu.RUnlock()
	return due && s.mover.failed() == nil || merging || len(s.editions.making) > 0 || s.mover.untidy.Load()
}

func settleCheckpoints(s *Store) {
	for idle := false; !idle; {
		var running chan struct{}
		if s.alone(func(g *group) { running, idle = s.committer.checkpointed, len(g.entries) == 0 && !s.checkpointDue() }) != nil {
			return
		}
		if running != nil {
			<-running
			idle = false
		}
	}
}

// randomLines draws skewed updates from the keys first to first+keys.
func randomLines(rng *rand.Rand, n, first, keys int) []line {
	lines := make([]line, n)
	for i := range lines {
		k := first + rng.IntN(1+rng.IntN(keys))
		lines[i] = line{fmt.Sprintf("/%c/%d/é", 'a'+k%3, k), [2]uint64{rng.Uint64N(4), rng.Uint64N(1 << rng.IntN(30))}}
	}
	return lines
}

// A model is the slow, obvious twin of a store: every batch, and when it came.
type model struct {
	batches [][]line
	times   []int64
}

func (m *model) add(at int64, lines []line) {
	m.batches, m.times = append(m.batches, lines), append(m.times, at)
}

// before counts the batches, of the first seq, that arrived before a time.
func (m *model) before(t int64, seq uint64) uint64 {
	n, _ := slices.BinarySearch(m.times[:seq], t)
	return uint64(n)
}

// keeps and itemOf are the twins of item.Matcher.
func keeps(sel item.Selection, key string) bool {
	key = textOf(sel, key)
	kept := strings.HasPrefix(key, sel.Prefix)
	for _, text := range sel.Filter.Contains.List() {
		kept = kept && strings.Contains(key, text)
	}
	for _, text := range sel.Filter.Exclude.List() {
		kept = kept && !strings.Contains(key, text)
	}
	ends := sel.Filter.Suffix == ""
	for _, text := range sel.Filter.Suffix.List() {
		ends = ends || strings.HasSuffix(key, text)
	}
	return kept && ends
}

func textOf(sel item.Selection, key string) string {
	if path, _, _ := strings.Cut(key, "?"); sel.Paths() && path != "" {
		return path
	}
	return key
}

func itemOf(sel item.Selection, key string) string {
	key, sel.Depth = textOf(sel, key), sel.Slashes()
	if sel.Depth == 0 {
		return key
	}
	parts := strings.SplitAfter(key[len(sel.Prefix):], "/")
	return sel.Prefix + strings.Join(parts[:min(sel.Depth, len(parts))], "")
}

func (m *model) sums(sel item.Selection, since, until uint64) map[string]uint64 {
	sums := map[string]uint64{}
	for _, batch := range m.batches[since:until] {
		for _, l := range batch {
			if v := l.values[sel.Counter]; v > 0 && keeps(sel, l.key) {
				sums[itemOf(sel, l.key)] += v
			}
		}
	}
	return sums
}

// checkTable compares every method of a table with the sums that it should hold.
func checkTable(rng *rand.Rand, table *Table, sums map[string]uint64) error {
	guessed := table.halves != nil && table.Sampled() // its first list makes the histograms of its halves
	var all []valued
	var levels item.Histogram
	var total float64
	for _, key := range slices.Sorted(maps.Keys(sums)) {
		id, v := testSecret.ID([]byte(key)), sums[key]
		all, total = append(all, valued{id, v}), total+float64(v)
		levels[item.LevelOf(v)]++
		if got := table.Value(id); got != v {
			return fmt.Errorf("Value(%s) = %d, want %d (%v)", key, got, v, table.Err())
		}
		if rng.IntN(1+len(sums)/20) == 0 {
			if got, _ := table.Key(id); got != key {
				return fmt.Errorf("Key(%s) = %q (%v)", key, got, table.Err())
			}
		}
	}
	slices.SortFunc(all, func(a, b valued) int { return a.id.Compare(b.id) })
	compare := func(what string, items func(func(item.ID, uint64) bool), wanted func(valued) bool) error {
		var got []valued
		for id, v := range items {
			got = append(got, valued{id, v})
		}
		if want := slices.DeleteFunc(slices.Clone(all), func(v valued) bool { return !wanted(v) }); !slices.Equal(got, want) {
			return fmt.Errorf("%s has %d items, want %d, or they differ (%v)", what, len(got), len(want), table.Err())
		}
		return nil
	}
	for range 3 {
		some := valued{item.ID{Hi: rng.Uint64()}, 0}
		if len(all) > 0 && rng.IntN(8) > 0 {
			some = all[rng.IntN(len(all))]
		}
		threshold, bits := some.value<<rng.IntN(4), 1+rng.IntN(24)
		if err := compare(fmt.Sprintf("Above(%d)", threshold), table.Above(threshold), func(v valued) bool { return v.value > threshold }); err != nil {
			return err
		}
		fps := []item.Fingerprint{some.id.Fingerprint(bits)}
		for range rng.IntN(2) * min(len(all), 2*rows.PrefetchUpdates) {
			fps = append(fps, all[rng.IntN(len(all))].id.Fingerprint(bits))
		}
		fps = slices.Compact(slices.Sorted(slices.Values(fps)))
		if err := compare("Under", table.Under(fps, bits), func(v valued) bool { return slices.Contains(fps, v.id.Fingerprint(bits)) }); err != nil {
			return err
		}
	}
	dirs, homes := item.Directories{""}, map[item.ID]string{}
	for _, key := range slices.Sorted(maps.Keys(sums)) {
		homes[testSecret.ID([]byte(key))] = key
		if rng.IntN(1+len(sums)/6) == 0 {
			dirs = append(dirs, key[:rng.IntN(len(key)+1)])
		}
	}
	dirs = slices.Compact(slices.Sorted(slices.Values(dirs)))
	var placed []valued
	rests := table.ByDirectory(dirs, func(dir int, id item.ID, value uint64) {
		if dir != dirs.Of(homes[id]) {
			value = 0
		}
		placed = append(placed, valued{id, value})
	})
	slices.SortFunc(placed, func(a, b valued) int { return a.id.Compare(b.id) })
	if table.join != nil || table.halves != nil {
		if err := table.Err(); err != nil {
			return err
		}
		return cmp.Or(checkRests(dirs, rests, placed, sums), checkGuides(table, &levels, total, guessed), table.Err())
	}
	if !slices.Equal(placed, all) || rests != nil {
		return fmt.Errorf("ByDirectory(%q) has %d items, want %d, or some are misplaced (%v)", dirs, len(placed), len(all), table.Err())
	}
	if *table.Histogram() != levels || table.Total() != total {
		return fmt.Errorf("histogram %v and total %v, want %v and %v (%v)", table.Histogram(), table.Total(), levels, total, table.Err())
	}
	return table.Err()
}

// checkRests demands that the rests cover all that ByDirectory has left out, and that it has given nothing else.
func checkRests(dirs item.Directories, rests []item.Rest, placed []valued, sums map[string]uint64) error {
	given, left := map[item.ID]uint64{}, make([]uint64, len(dirs))
	for _, v := range placed {
		if given[v.id] > 0 || v.value == 0 {
			return fmt.Errorf("ByDirectory(%q) gives an item twice, or misplaces it", dirs)
		}
		given[v.id] = v.value
	}
	for key, value := range sums {
		id, dir := testSecret.ID([]byte(key)), dirs.Of(key)
		left[dir] += value - given[id]
		if given[id] > value || value-given[id] > rests[dir].Most || min(left[dir], item.MaxValue) > rests[dir].Sum {
			return fmt.Errorf("ByDirectory(%q) gives %d of the %d of %s, and %+v in %q", dirs, given[id], value, key, rests[dir], dirs[dir])
		}
		delete(given, id)
	}
	if len(given) > 0 {
		return fmt.Errorf("ByDirectory(%q) gives %d items that do not exist", dirs, len(given))
	}
	return nil
}

// checkGuides checks the histogram and the total of a table with a tail. Only a filter's may rest on a sample.
func checkGuides(table *Table, levels *item.Histogram, total float64, guessed bool) error {
	sampled := table.Sampled() // first, since making the histogram may read every key
	h, filtered := table.Histogram(), table.halves != nil || table.tally.keys.filter != item.Filter{} && table.tally.depth == 0
	if sampled && !filtered || !sampled && table.Total() != total {
		return fmt.Errorf("the total is %v, want %v (sampled: %v)", table.Total(), total, sampled)
	}
	sampled = sampled || guessed
	for level := range item.Level(item.Levels) {
		if got, want := h.Above(level), levels.Above(level); got < min(want, 2) || got > max(want, 2) && !sampled {
			return fmt.Errorf("the histogram has %d items above level %d, and there are %d", got, level, want)
		}
	}
	parts := 2
	if table.halves != nil && table.Spilled() {
		parts = 4
	}
	if !sampled && parts*h.Above(0) < levels.Above(0) {
		return fmt.Errorf("%d items and the total %v, want %d and %v", h.Above(0), table.Total(), levels.Above(0), total)
	}
	return nil
}

// check compares one selection of a snapshot with the model.
func (m *model) check(rng *rand.Rand, p *Snapshot, sel item.Selection) error {
	table, err := p.Select(sel)
	if err != nil {
		return fmt.Errorf("%+v: %w", sel, err)
	}
	start, until := sel.Since, p.Seq()
	if opts := p.store.opts; start == 0 && opts.Retention > 0 {
		start = window.OldestKept(p.TakenAt(), opts.Hour, opts.Retention)
	}
	if sel.Until != 0 {
		until = m.before(sel.Until, p.Seq())
	}
	since := min(m.before(start, p.Seq()), until)
	if table.SinceSeq() != since || table.Seq() != until {
		return fmt.Errorf("%+v covers batches %d to %d, want %d to %d", sel, table.SinceSeq(), table.Seq(), since, until)
	}
	sums := m.sums(sel, since, until)
	if sum, known := p.KnownSum(sel); known {
		for _, value := range sums {
			sum -= value
		}
		if sum != 0 {
			return fmt.Errorf("%+v at seq %d: the known sum is off by %d", sel, p.Seq(), int64(sum))
		}
	}
	if err := checkTable(rng, table, sums); err != nil {
		return fmt.Errorf("%+v at seq %d: %w", sel, p.Seq(), err)
	}
	return nil
}

// randomSelection picks one whose window, if it has one, is within so many hours.
func randomSelection(rng *rand.Rand, p *Snapshot, hours int64) item.Selection {
	sel := item.Selection{Counter: rng.IntN(2), Prefix: []string{"", "", "/a", "/b/1", "/", "/z", "!"}[rng.IntN(7)]}
	if rng.IntN(4) == 0 {
		sel.Filter = pick(rng, item.Filter{Contains: item.NewTexts("1")}, item.Filter{Exclude: item.NewTexts("/a", "2"), Suffix: item.NewTexts("é", "7")})
	}
	if rng.IntN(4) == 0 {
		sel.Depth = 1 + rng.IntN(4)
	}
	if thisHour := p.TakenAt().Unix() / hour * hour; rng.IntN(2) == 0 {
		sel.Since = thisHour - rng.Int64N(hours)*hour
		if rng.IntN(3) == 0 {
			sel.Since = (p.TakenAt().Unix()/step - rng.Int64N(12*min(hours, 2)-11)) * step
		}
		if rng.IntN(2) == 0 {
			sel.Until = sel.Since + (1+rng.Int64N(hours))*hour
		}
	}
	return sel
}

// TestAgainstModel reads old and new snapshots while batches, hours,
// checkpoints and restarts go by, with and without forgetting.
func TestAgainstModel(t *testing.T) { againstModel(t, 0) }

// With so little memory, keys move to the tail and come back all the time.
//
//test:heavy
func TestATailAgainstModel(t *testing.T) { againstModel(t, 80) }

func againstModel(t *testing.T, memoryKeys int) {
	t.Parallel()
	for run := range tier.Size(4, 16) {
		seed := tier.Seed(t) + uint64(run)
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			t.Parallel()
			t.Logf("seed %d", seed)
			rng, c, m := rand.New(rand.NewPCG(seed, 0)), newClock(), new(model)
			opts := testOptions(vfs.NewMem(), c)
			hours, keys, size := int64(40), 1500, 60
			if run%2 == 1 {
				opts.Retention, hours = 4*time.Hour, 4
			}
			if run == 10 || run == 11 { // several chunks of slots
				keys, size = 20_000, 300
				opts.limits.headSlots = 4000
			}
			opts.MemoryKeys = memoryKeys * keys / 1500
			// Only in these runs are caches evicted by size, and old snapshots lost.
			tight := run >= 12
			if tight {
				opts.limits.cacheBytes, opts.limits.undoEntries, opts.limits.changes = 8<<10, 300, pageChanges
			}
			s := mustOpen(t, opts)
			var pins []*Snapshot
			// An old snapshot can hold up the moves for all the usual steps, so the run goes on until there have been some.
			lacksMoves := func() bool { return memoryKeys > 0 && s.editions.now.Load().Moved.Number < 3 }
			for step := 0; step < 300 || step < 1500 && lacksMoves(); step++ {
				switch n := rng.IntN(100); {
				case n < 55:
					lines := randomLines(rng, rng.IntN(size), step*5, keys)
					mustSend(t, s, "", 0, lines...)
					m.add(c.Load(), lines)
					if memoryKeys > 0 && rng.IntN(3) == 0 {
						settle(s)
					}
				case n < 70:
					c.Add(rng.Int64N(2 * hour))
				case n < 78:
					pins = append(pins, s.Pin())
				case (n < 85 || memoryKeys > 0 && n < 88 && step%2 == 0) && len(pins) > 0:
					i := rng.IntN(len(pins))
					pins[i].Close()
					pins = slices.Delete(pins, i, i+1)
				case n == 85:
					s.Close()
					s, pins = mustOpen(t, opts), nil
				default:
					now := s.Pin()
					p := append(pins, now)[rng.IntN(len(pins)+1)]
					err := m.check(rng, p, randomSelection(rng, p, hours))
					if mayBeLost := tight && p.Seq() < now.Seq(); err != nil && !(mayBeLost && errors.Is(err, ErrSnapshotLost)) {
						t.Fatal(err)
					}
					now.Close()
				}
			}
			s.Close()
			if moves := s.saved.Tail.Last; memoryKeys > 0 && moves < 3 {
				t.Errorf("the tail has changed only %d times", moves)
			}
			if _, err := Verify(opts.FS, opts.Dir); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// published returns the manifest, which the committer may be replacing: it logs an agreement without being waited for.
func (s *Store) published() *manifest.Manifest {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.manifest
}
