package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

var (
	nestedDirs = []string{"/a/x/", "/a/x/", "/a/x/y/", "/a/z/", "/a/", "/b/", "/b/", "/c"}
	// wideOfNested are their wide directories, and otherPrefixes lie above, between, under and beside those.
	wideOfNested  = []string{"/a/", "/a/x/", "/a/x/y/", "/a/z/", "/b/"}
	otherPrefixes = []string{"/", "/a", "/a/x", "/a/x/1", "/a/x/y/2", "/a/1", "/b/3", "/c", "/z/"}
)

// nestedLines are randomLines in nestedDirs.
func nestedLines(rng *rand.Rand, n, first, keys int) []line {
	lines := make([]line, n)
	for i := range lines {
		k := first + rng.IntN(1+rng.IntN(keys))
		lines[i] = line{fmt.Sprint(nestedDirs[k%len(nestedDirs)], k), [2]uint64{rng.Uint64N(4), rng.Uint64N(1 << rng.IntN(30))}}
	}
	return lines
}

func wideOptions(fs vfs.FS, c *clock) Options {
	opts := testOptions(fs, c)
	opts.limits.wideDirectories, opts.limits.codes, opts.limits.tallies, opts.limits.changes = 5, 8, 100, 1<<13
	opts.limits.knownSlots = 1 << 13 // so that scans are remembered
	opts.limits.denseCounters = item.ReadyCounters
	return opts
}

func TestTheWidestDirectoriesComeFirstAndAreBounded(t *testing.T) {
	keys := func(n int, key string) []string { return slices.Repeat([]string{key}, n) }
	site := slices.Concat(keys(60, "http://h/a/x/1"), keys(10, "http://h/a/2"), keys(29, "http://h/b/3"), keys(1, "http://h/c/4"))
	chains := slices.Concat(keys(60, strings.Repeat("/a", 2000)), keys(40, strings.Repeat("/b", 2000)))
	for _, c := range []struct {
		sample []string
		most   int
		want   []string
	}{
		{nil, 32, nil},
		{site, 32, []string{"http://h/a/", "http://h/a/x/", "http://h/b/"}},
		{site, 1, []string{"http://h/a/"}},
		{chains, 32, []string{"/a/", "/a/a/", "/a/a/a/", "/a/a/a/a/", "/a/a/a/a/a/"}},
	} {
		if got := widest(c.sample, c.most); !slices.Equal(got, c.want) {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

// wideStore has three steps of traffic, and its wide directories ready.
func wideStore(t *testing.T, fs vfs.FS) (*Store, *model, *clock, *rand.Rand) {
	rng, c, m := rand.New(rand.NewPCG(tier.Seed(t), 1)), newClock(), new(model)
	opts := wideOptions(fs, c)
	opts.limits.headSlots = defaultLimits.headSlots
	s := mustOpen(t, opts)
	for range 3 {
		c.Add(step)
		lines := nestedLines(rng, 8000, 0, 20_000)
		mustSend(t, s, "", 0, lines...)
		m.add(c.Load(), lines)
		settle(s)
	}
	s.warmWide()
	if got := slices.Sorted(slices.Values(s.findWide())); !slices.Equal(got, wideOfNested) {
		t.Fatalf("the wide directories are %q", got)
	}
	return s, m, c, rng
}

// checkLargest compares a selection's histogram, total and 20 or so largest items with the model.
func (m *model) checkLargest(t *testing.T, p *Snapshot, sel item.Selection) {
	t.Helper()
	table := must(p.Select(sel))
	defer table.Close()
	if sel.Until == 0 && table.Seq() != p.Seq() {
		t.Errorf("%+v ends at batch %d, want the snapshot's %d", sel, table.Seq(), p.Seq())
	}
	var levels item.Histogram
	var total uint64
	threshold, largest := table.Histogram().Leaving(20, 0).Ceiling(), map[item.ID]uint64{}
	for key, value := range m.sums(sel, table.SinceSeq(), table.Seq()) {
		levels[item.LevelOf(value)]++
		total += value
		if value > threshold {
			largest[testSecret.ID([]byte(key))] = value
		}
	}
	if *table.Histogram() != levels || table.Total() != float64(total) || !maps.Equal(maps.Collect(table.Above(threshold)), largest) {
		t.Errorf("%+v differs from the model: its total is %v, want %d (%v)", sel, table.Total(), total, table.Err())
	}
}

func TestTheWideDirectoriesOfAWindowShareTheirScans(t *testing.T) {
	t.Parallel()
	s, m, c, rng := wideStore(t, vfs.NewMem())
	scansFor := func(counter int, since int64, prefixes ...string) float64 {
		before := testutil.ToFloat64(s.metrics.scans)
		for _, prefix := range prefixes {
			lines := nestedLines(rng, 5, 0, 21_000)
			mustSend(t, s, "", 0, lines...)
			m.add(c.Load(), lines)
			p := s.Pin()
			m.checkLargest(t, p, item.Selection{Counter: counter, Prefix: prefix, Since: since})
			p.Close()
		}
		return testutil.ToFloat64(s.metrics.scans) - before
	}
	last := c.Load() / step * step
	for _, c := range []struct {
		what        string
		scans, want float64
	}{
		{"all time", scansFor(1, 0, wideOfNested...), 0},
		{"a window", scansFor(1, last, wideOfNested...), 2},
		{"all keys in that window", scansFor(1, last, ""), 0},
		{"a window whose first panel has all keys", scansFor(1, last-step, append([]string{""}, wideOfNested...)...), 1},
		{"the other counter in those windows", scansFor(0, last, wideOfNested...) + scansFor(0, last-step, "", "/b/"), 0},
		{"a narrow prefix", scansFor(1, last, "/a/x/1"), 1},
	} {
		if c.scans != c.want {
			t.Errorf("%s took %v scans, want %v", c.what, c.scans, c.want)
		}
	}
	c.Add(int64(sharedScanLife/time.Second) + 1)
	s.evict()
	must(0, s.whileOpen(func() {
		if left := s.tallies.sharing; len(left.scans)+len(left.windows) > 0 {
			t.Errorf("%+v is still kept", left)
		}
	}))
}

// Each poll asks at once about many prefixes of one window, at snapshots from before and after its shared scan. Meanwhile batches
// come, codes pass to other prefixes, and keys are forgotten or move to the tail.
func TestSharedScansAgainstModel(t *testing.T) {
	t.Parallel()
	for run := range tier.Size(4, 12) {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			t.Parallel()
			seed := tier.Seed(t) + uint64(run)
			t.Logf("seed %d", seed)
			rng, c, m := rand.New(rand.NewPCG(seed, 2)), newClock(), new(model)
			opts := wideOptions(vfs.NewMem(), c)
			keys, size, polls := 1500, 150, 30
			switch run % 4 {
			case 1:
				opts.Retention, opts.limits.changes = 4*time.Hour, 2*pageChanges
			case 2:
				opts.MemoryKeys = 400
			case 3: // several chunks, and parts that outgrow their heads
				keys, size, polls, opts.limits.headSlots = 20_000, 3000, 6, 4000
			}
			if run%5 == 2 { // the second counter has scans of its own
				opts.limits.denseCounters = 1
			}
			s, shared := mustOpen(t, opts), map[*sharedScan]bool{}
			noteShared := func() {
				must(0, s.whileOpen(func() {
					for _, sc := range s.tallies.sharing.scans {
						shared[sc] = true
					}
				}))
			}
			mustSend(t, s, "", 0, one("/first", 1))
			m.add(c.Load(), []line{one("/first", 1)})
			c.Add(5 * hour)
			for poll := range polls {
				sendSome := func(n int) {
					lines := nestedLines(rng, n, poll*30, keys)
					mustSend(t, s, "", 0, lines...)
					m.add(c.Load(), lines)
				}
				for range 2 {
					c.Add(rng.Int64N(hour / 2))
					sendSome(size)
				}
				settle(s)
				s.warmWide()
				var pins []*Snapshot
				for range 3 {
					sendSome(rng.IntN(100))
					pins = append(pins, s.Pin())
				}
				sel, past := randomSelection(rng, pins[0], 4), &model{slices.Clone(m.batches), slices.Clone(m.times)}
				if poll%2 == 1 || sel.Since == 0 && opts.Retention == 0 {
					sel.Since, sel.Until = (c.Load()/step-rng.Int64N(2))*step, 0
				}
				if poll%2 == 1 { // this one surely makes a shared scan
					wantError(t, past.check(rng, pick(rng, pins...), item.Selection{Counter: sel.Counter, Since: sel.Since}), nil)
					noteShared()
				}
				var panels sync.WaitGroup
				for range 3 { // no more than there are spare codes
					rng := rand.New(rand.NewPCG(rng.Uint64(), 0))
					panels.Go(func() {
						for range 3 {
							sel := sel
							if rng.IntN(4) > 0 {
								sel.Filter, sel.Depth = item.Filter{}, 0
							}
							if rng.IntN(3) == 0 {
								sel.Counter = rng.IntN(2)
							}
							sel.Prefix = pick(rng, pick(rng, wideOfNested, wideOfNested, otherPrefixes, []string{""})...)
							var p *Snapshot
							pin := pick(rng, pins...)
							must(0, pin.write(func() { p = pin.duplicateLocked() }))
							if err := past.check(rng, p, sel); err != nil {
								t.Error(err)
							}
							p.Close()
						}
					})
				}
				sendSome(size / 3)
				panels.Wait()
				noteShared()
				for _, p := range pins {
					p.Close()
				}
			}
			if len(shared) < polls/5 {
				t.Errorf("%d polls had only %d shared scans", polls, len(shared))
			}
		})
	}
}

// A scan lets go of the rows while it reads a baseline. These prefixes take their codes just then.
func TestCodesMayChangeDuringASharedScan(t *testing.T) {
	t.Parallel()
	for name, prefixes := range map[string][]string{"given": {"/a/x/1", "/a/1"}, "taken from wide directories": otherPrefixes} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fs, duringScan := interruptedFS()
			s, m, c, _ := wideStore(t, fs)
			c.Add(1)
			p, recoded := s.Pin(), false
			defer p.Close()
			duringScan(func() {
				for _, prefix := range prefixes {
					table := must(p.Select(item.Selection{Prefix: prefix}))
					recoded = table.ready()
					table.Close()
				}
			})
			for _, prefix := range append([]string{""}, wideOfNested...) {
				m.checkLargest(t, p, item.Selection{Prefix: prefix, Since: c.Load() / step * step})
			}
			if !recoded {
				t.Error("no prefix was loaded during the scan")
			}
		})
	}
}

// interruptedFS returns a file system, and a function that leaves some work for the next time that a scan reads a file.
func interruptedFS() (vfs.FS, func(func())) {
	var pending atomic.Pointer[func()]
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if pending.Load() != nil && op.Kind == errorfs.OpFileReadAt && calledFrom("(*chunkReader).read") {
			if do := pending.Swap(nil); do != nil {
				(*do)()
			}
		}
		return nil
	})), func(do func()) { pending.Store(&do) }
}

func TestTheFirstQuestionAboutALongWindowIsScannedAlone(t *testing.T) {
	t.Parallel()
	s, m, c, rng := wideStore(t, vfs.NewMem())
	since := c.Load() / step * step
	for range 4 {
		c.Add(step)
		lines := nestedLines(rng, 100, 0, 20_000)
		mustSend(t, s, "", 0, lines...)
		m.add(c.Load(), lines)
	}
	p := s.Pin()
	defer p.Close()
	for i, prefix := range []string{"", "/a/"} {
		m.checkLargest(t, p, item.Selection{Prefix: prefix, Since: since})
		must(0, p.read(func() {
			if got := len(s.tallies.sharing.scans); got != 2*i {
				t.Errorf("%d questions left %d shared scans", 1+i, got)
			}
		}))
	}
}

func TestTheSharedScansOfEarlierQuestionsMakeRoom(t *testing.T) {
	t.Parallel()
	s, m, c, rng := wideStore(t, vfs.NewMem())
	c.Add(step)
	lines := nestedLines(rng, 100, 0, 20_000)
	mustSend(t, s, "", 0, lines...)
	m.add(c.Load(), lines)
	p, last := s.Pin(), c.Load()/step*step
	defer p.Close()
	for i, want := range []int{2, 4, mostSharedScans, mostSharedScans, 1} {
		sel := item.Selection{Since: last - int64(i%3)*step}
		if i > 2 {
			sel.Until, sel.Since = last, last-int64(i-2)*step
		}
		if want == 1 {
			c.Add(int64(crowdedScanLife/time.Second) + 1)
		}
		m.checkLargest(t, p, sel)
		must(0, p.read(func() {
			if got := len(s.tallies.sharing.scans); got != want {
				t.Errorf("%d windows left %d shared scans, want %d", 1+i, got, want)
			}
		}))
	}
}

func TestALoneScanGivesWayToASharedOneWhenAnotherPanelComes(t *testing.T) {
	t.Parallel()
	fs, duringScan := interruptedFS()
	s, m, c, _ := wideStore(t, fs)
	p, since := s.Pin(), c.Load()/step*step
	defer p.Close()
	var other sync.WaitGroup
	duringScan(func() {
		other.Go(func() { m.checkLargest(t, p, item.Selection{Counter: 1, Prefix: "/b/", Since: since}) })
		for joined := false; !joined; runtime.Gosched() {
			must(0, p.read(func() {
				for _, d := range s.tallies.sharing.windows {
					joined = d.tallies.Load() > 1
				}
			}))
		}
	})
	var scansByFirst int
	first := must(p.Select(item.Selection{Prefix: "/a/", Since: since}))
	first.Histogram()
	must(0, p.read(func() { scansByFirst = len(s.tallies.sharing.scans) }))
	m.checkLargest(t, p, item.Selection{Prefix: "/a/", Since: since})
	other.Wait()
	if scansByFirst != 2 {
		t.Errorf("the first panel left %d shared scans, want one for each counter", scansByFirst)
	}
}

func calledFrom(function string) bool { return strings.Contains(string(debug.Stack()), function) }

// The largest values come first, in a directory that has few items. A scan drops some of them before it meets
// the many small ones, for whose sake it would have listed more.
func TestAHeadClaimsNoValuesThatItsScanHasDropped(t *testing.T) {
	t.Parallel()
	for _, shared := range []bool{false, true} {
		c := newClock()
		opts := wideOptions(vfs.NewMem(), c)
		opts.limits.headSlots = defaultLimits.headSlots
		s := mustOpen(t, opts)
		mustSend(t, s, "", 0, one("/earlier", 1))
		c.Add(step)
		var lines []line
		for i := range 12 * rows.ChunkSlots {
			switch {
			case i < 600:
				lines = append(lines, one(fmt.Sprint("/a/", i), uint64(1<<30/(1+i))))
			case i < rows.ChunkSlots:
				lines = append(lines, line{fmt.Sprint("/a/", i), [2]uint64{0, 1}})
			default:
				lines = append(lines, one(fmt.Sprint("/b/", i), 1))
			}
		}
		mustSend(t, s, "", 0, lines...)
		settle(s)
		if shared {
			p := s.Pin()
			for _, prefix := range s.findWide() {
				must(p.Select(item.Selection{Prefix: prefix})).ready()
			}
		}
		p := s.Pin()
		if got := len(maps.Collect(must(p.Select(item.Selection{Since: midnight + step})).Above(1 << 30 / 500))); got != 499 {
			t.Errorf("with a shared scan (%t), %d of the 499 largest items were read", shared, got)
		}
	}
}
