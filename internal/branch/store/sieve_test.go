package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// someText is made of so few letters that keys have any number of slashes, end in one, and are each other's groups.
func someText(rng *rand.Rand, most int, more ...string) string {
	var text strings.Builder
	for range 1 + rng.IntN(most) {
		text.WriteString(pick(rng, append([]string{"/", "/", "a", "b", "é"}, more...)...))
	}
	return text.String()
}

// A few selections are asked about again and again, at new snapshots and old ones,
// while keys move from memory to files, are forgotten, and pass their slots on.
func TestFiltersAndDepthsAgainstModel(t *testing.T) { selectionsAgainstModel(t, 80, 0, 0) }

// Keys with digits have words that get stand-ins in the index.
func TestFiltersOfKeysWithNumbersAgainstModel(t *testing.T) {
	selectionsAgainstModel(t, 80, 0, 0, "1", "a0b1")
}

func TestPathsAgainstModel(t *testing.T) { selectionsAgainstModel(t, 80, 0, item.ByPath, "?") }

//test:heavy
func TestPathsWithATailAgainstModel(t *testing.T) {
	selectionsAgainstModel(t, 80, 80, item.ByPath, "?")
}

func selectionsAgainstModel(t *testing.T, steps, memoryKeys, byPath int, letters ...string) {
	t.Parallel()
	for seed := range tier.Size[uint64](2, 6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng, c, m := rand.New(rand.NewPCG(seed, 0)), newClock(), new(model)
			opts := testOptions(vfs.NewMem(), c)
			opts.Retention, opts.limits.tallies = time.Duration(seed%2)*2*time.Hour, 40
			opts.MemoryKeys = memoryKeys
			s := mustOpen(t, opts)
			texts := func() (texts []string) {
				for range rng.IntN(5) / 2 * rng.IntN(2) {
					texts = append(texts, someText(rng, 3))
				}
				return texts
			}
			var selections [4]item.Selection
			old, indexed := s.Pin(), 0
			for step := range steps {
				var lines []line
				for range 25 {
					lines = append(lines, one(someText(rng, 9, letters...), 1+rng.Uint64N(100)))
				}
				c.Add(rng.Int64N(hour / 4))
				mustSend(t, s, "", 0, lines...)
				m.add(c.Load(), lines)
				if memoryKeys > 0 && step%8 == 7 {
					settle(s)
				}
				// Some files have indexes, and others get theirs during the reads.
				var indexing sync.WaitGroup
				indexing.Go(s.indexWords)
				if rng.IntN(2) == 0 {
					indexing.Wait()
					indexed += s.indexedFiles()
				}
				if step%8 == 0 {
					selections[step/8%4] = item.Selection{Prefix: pick(rng, "", "", "/", "a", "/b/"), Filter: must(item.NewFilter(texts(), texts(), texts())), Depth: rng.IntN(4)}
					if sel := &selections[step/8%4]; byPath != 0 {
						sel.Depth, sel.Prefix = byPath+sel.Depth*rng.IntN(2), pick(rng, sel.Prefix, sel.Prefix, sel.Prefix, sel.Prefix+"?")
					}
				}
				p := s.Pin()
				for _, sel := range selections {
					if rng.IntN(2) == 0 {
						sel.Since = c.Load() / hour * hour
					}
					wantError(t, m.check(rng, p, sel), nil)
					wantError(t, m.check(rng, old, sel), nil)
				}
				old.Close()
				old = p
				indexing.Wait()
			}
			if indexed == 0 {
				t.Error("no key file ever had an index")
			}
			if spilled := must(old.Select(item.Selection{Depth: byPath})).Spilled(); seed == 0 && spilled != (memoryKeys > 0) {
				t.Errorf("it has a tail: %v", spilled)
			}
		})
	}
}

func TestGroupsMayOutnumberTwoBytes(t *testing.T) {
	t.Parallel()
	opts := testOptions(vfs.NewMem(), newClock())
	opts.limits = defaultLimits
	s := &scanned{T: t, Store: mustOpen(t, opts)}
	for _, groups := range []int{250, 260, 1<<16 + 10} {
		var lines []line
		for i := range groups {
			lines = append(lines, one(fmt.Sprint(i, "/", groups), uint64(1+i)))
		}
		mustSend(t, s.Store, "", 0, lines...)
		s.add(midnight, lines)
		wantError(t, s.checkFamiliar(s.Pin(), item.Selection{Depth: 1}, 300), nil)
	}
	if s.scans() != 1 {
		t.Errorf("%d scans", s.scans())
	}
}

func TestAGroupKeepsItsKeyWhenSomeOfItsMembersAreForgotten(t *testing.T) {
	c := newClock()
	opts := testOptions(vfs.NewMem(), c)
	opts.Retention = time.Hour
	s := mustOpen(t, opts)
	mustSend(t, s, "", 0, one("/a/stays", 1), one("/a/then", 1))
	for h := range 6 {
		p := s.Pin()
		key, _ := must(p.Select(item.Selection{Depth: 2})).Key(testSecret.ID([]byte("/a/")))
		if key != "/a/" {
			t.Fatalf("in hour %d its key is %q", h, key)
		}
		p.Close()
		c.Add(hour)
		mustSend(t, s, "", 0, one("/a/stays", 1), one(fmt.Sprint("/b/", h), 1))
		settle(s)
	}
}

func TestGroupsThatCannotBeServedAreRefused(t *testing.T) {
	opts := testOptions(vfs.NewMem(), newClock())
	opts.limits.groups = 300
	s := mustOpen(t, opts)
	lines := []line{one("/huge/a", item.MaxValue), one("/huge/b", 1)}
	for i := range 400 {
		lines = append(lines, one(fmt.Sprint("/many/", i, "/"), 1))
	}
	mustSend(t, s, "", 0, lines...)
	settle(s)
	for sel, want := range map[item.Selection]error{
		{Prefix: "/huge", Depth: 1}: ErrGroupOverflow, {Prefix: "/huge", Depth: 2}: nil,
		{Prefix: "/many", Depth: 2}: ErrTooManyGroups, {Prefix: "/many", Depth: 1}: nil,
	} {
		table := must(s.Pin().Select(sel))
		table.Histogram()
		wantError(t, table.Err(), want)
	}
	for _, sel := range []item.Selection{{Depth: item.MaxDepth + 1}, {Depth: -1}, {Filter: item.Filter{Suffix: "a\x00"}}} {
		if _, err := s.Pin().Select(sel); err == nil {
			t.Errorf("%+v is served", sel)
		}
	}
}

// manyDirectories returns a store with 10,000 keys in 100 directories, each in a directory of its own.
func manyDirectories(t *testing.T, c *clock, cacheBytes int) (_ *scanned, keyReads *atomic.Int64) {
	keyReads = new(atomic.Int64)
	opts := testOptions(readsFS{vfs.NewMem(), disk.KeysKind, keyReads}, c)
	opts.limits.cacheBytes, opts.limits.tallies, opts.limits.keptDirectories = cacheBytes, 20, 1000
	s := &scanned{T: t, Store: mustOpen(t, opts)}
	var lines []line
	for i := range 10_000 {
		lines = append(lines, one(fmt.Sprintf("/%d/%d/key", i%100, i), uint64(1+i)))
	}
	mustSend(t, s.Store, "", 0, lines...)
	s.add(midnight, lines)
	settle(s.Store)
	return s, keyReads
}

func (s *scanned) askInTurn(rounds int, selections ...item.Selection) {
	s.Helper()
	for _, sel := range slices.Repeat(selections, rounds) {
		p := s.Pin()
		wantError(s.T, s.checkFamiliar(p, sel, 10), nil)
		p.Close()
		s.evict()
	}
}

func TestSelectionsWithADepthShareOneTree(t *testing.T) {
	s, keyReads := manyDirectories(t, newClock(), 50_000)
	s.askInTurn(1, item.Selection{Prefix: "/1"}, item.Selection{Depth: 2})
	keyReads.Store(0)
	s.askInTurn(1, item.Selection{Prefix: "/1", Depth: 1}, item.Selection{Counter: 1, Depth: 2})
	if keyReads.Load() > 0 {
		t.Error("the keys were read again for directories that are known")
	}
	s.askInTurn(2, item.Selection{Prefix: "/7/", Depth: 1}, item.Selection{Depth: 1}, item.Selection{Depth: 2})
	if s.scans() != 6 || len(s.tallies.trees) != 1 {
		t.Errorf("%d scans, and %d trees", s.scans(), len(s.tallies.trees))
	}
}

func TestAnOvergrownTreePushesOutNothingAndIsNotKept(t *testing.T) {
	t.Parallel()
	c := newClock()
	s, _ := manyDirectories(t, c, 50_000)
	s.askInTurn(1, item.Selection{})
	p := s.Pin()
	must(p.Select(item.Selection{Depth: 3})).Total()
	s.askInTurn(2, item.Selection{})
	p.Close()
	s.askInTurn(1, item.Selection{}, item.Selection{Depth: 3})
	c.Add(int64(overgrownFor/time.Second) + 1)
	s.askInTurn(2, item.Selection{})
	if s.scans() != 2 || len(s.tallies.trees) > 0 {
		t.Errorf("%d scans, and %d trees are kept", s.scans(), len(s.tallies.trees))
	}
}

func TestNewKeysThatFillATreeSpoilNoTable(t *testing.T) {
	opts := testOptions(vfs.NewMem(), newClock())
	opts.limits.groups, opts.limits.keptDirectories = 20, 100
	s, sel, rng := &scanned{T: t, Store: mustOpen(t, opts)}, item.Selection{Depth: 2}, rand.New(rand.NewPCG(1, 2))
	send := func(directories int) {
		var lines []line
		for i := range directories {
			lines = append(lines, one(fmt.Sprint("/", i, "/", directories), 1))
		}
		mustSend(t, s.Store, "", 0, lines...)
		s.add(midnight, lines)
	}
	send(10)
	old := s.Pin()
	wantError(t, s.check(rng, old, sel), nil)
	held := must(old.Select(sel))
	send(600)
	s.catchUp()
	wantError(t, checkTable(rng, held, s.sums(sel, 0, 1)), nil)
	table := must(s.Pin().Select(sel))
	table.Total()
	wantError(t, table.Err(), ErrTooManyGroups)
	wantError(t, s.check(rng, s.Pin(), item.Selection{Depth: 1}), nil)
	if n := len(held.tally.tree.ids); n > 30 {
		t.Errorf("the full tree has grown to %d directories", n)
	}
}

func TestARoundOfQuestionsThatIsTooLargeLosesOnlyItsLargest(t *testing.T) {
	s, _ := manyDirectories(t, newClock(), 20_000)
	selections := []item.Selection{{Prefix: "/11/"}, {Prefix: "/12/"}, {Prefix: "/13/"}, {Prefix: "/14/"}}
	for _, text := range []string{"123", "456"} { // each takes over 10,000 bytes
		selections = append(selections, item.Selection{Filter: item.Filter{Contains: item.NewTexts(text)}})
	}
	s.askInTurn(4, selections...)
	if s.scans() > 4+2*4 {
		t.Errorf("%d scans", s.scans())
	}
}

func (s *scanned) reopenWith(change func(*limits)) {
	wantError(s.T, s.Close(), nil)
	opts := s.opts
	change(&opts.limits)
	s.Store = mustOpen(s.T, opts)
}

func TestOnlyItsOwnGroupsGetASelectionRefused(t *testing.T) {
	t.Parallel()
	s, _ := manyDirectories(t, newClock(), 1<<20)
	s.reopenWith(func(l *limits) { l.groups = 2500 })
	p, rng := s.Pin(), rand.New(rand.NewPCG(1, 2))
	small, huge := item.Selection{Depth: 2}, item.Selection{Depth: 3}
	waiting, refused := must(p.Select(small)), must(p.Select(huge))
	refused.Total()
	wantError(t, refused.Err(), ErrTooManyGroups)
	wantError(t, checkTable(rng, waiting, s.sums(small, 0, 1)), nil)
	// Each of these has 1,100 groups, and no three fit in one tree.
	for _, prefix := range []string{"/1", "/2", "/3"} {
		wantError(t, s.check(rng, p, item.Selection{Prefix: prefix, Depth: 2}), nil)
	}
}

// A tally has room for the sum of every directory up to its last, however few are its own.
func TestTheTalliesOfAnOvergrownTreeHaveALimitToo(t *testing.T) {
	t.Parallel()
	s, _ := manyDirectories(t, newClock(), 50_000)
	s.reopenWith(func(l *limits) { l.groups, l.tallies, l.codes = 12_000, 1000, 255 })
	s.askInTurn(1, item.Selection{Depth: 3})
	for i := range 100 {
		s.askInTurn(1, item.Selection{Prefix: fmt.Sprint("/", i, "/"), Depth: 1})
	}
	if size := s.tallies.bytes(); size > 500_000 {
		t.Errorf("%d tallies take %d bytes", len(s.tallies.all), size)
	}
}

func TestWhatWasAskedUnderAWrongClockIsNotKeptForEver(t *testing.T) {
	m := newMachine(t)
	m.wallError.Store(400 * day)
	m.reboot(0)
	mustSend(t, m.s, "", 0, one("/a/b", 1))
	p := m.s.Pin()
	must(p.Select(item.Selection{Depth: 2})).Total()
	p.Close()
	m.wallError.Store(0)
	m.Add(int64(tallyIdle/time.Second) + 1)
	m.s.evict()
	if n := len(m.s.tallies.all) + len(m.s.tallies.trees); n > 0 {
		t.Errorf("%d tallies and trees are kept", n)
	}
}

// Looking for a member goes through all slots, which must not happen once for each group.
func TestOneSearchFindsAMemberForEveryGroup(t *testing.T) {
	s, _ := manyDirectories(t, newClock(), 1<<20)
	table := must(s.Pin().Select(item.Selection{Depth: 3}))
	table.Total()
	tr := table.tally.tree
	for i := range tr.directories {
		tr.directories[i].member = 0 // as if it had been forgotten
	}
	if key, _ := table.Key(testSecret.ID([]byte("/7/107/"))); key != "/7/107/" {
		t.Errorf("the key is %q", key)
	}
	for number, d := range tr.directories {
		if tr.groupOf(d.member, &reach{level: int(d.level)}) != uint32(number) {
			t.Fatalf("directory %d still lacks a member", number)
		}
	}
}

// That is how the other counters of a question are read.
func TestLookingUpKeysNeedsNoScan(t *testing.T) {
	s, _ := manyDirectories(t, newClock(), 1<<20)
	table, fp := must(s.Pin().Select(item.Selection{})), testSecret.ID([]byte("/0/0/key")).Fingerprint(item.FingerprintBits)
	if found := maps.Collect(table.Under([]item.Fingerprint{fp}, item.FingerprintBits)); len(found) != 1 || s.scans() > 0 {
		t.Errorf("it found %v with %d scans", found, s.scans())
	}
}

func TestALargeTreeOfPathsIsKeptWhileItIsAskedAbout(t *testing.T) {
	t.Parallel()
	c := newClock()
	s, _ := manyDirectories(t, c, 50_000)
	var lines []line
	for i := range 4000 {
		lines = append(lines, one(fmt.Sprintf("/%d/%d/key?sig=%d", i/2%100, i/2, i), 7))
	}
	mustSend(t, s.Store, "", 0, lines...)
	s.add(midnight, lines)
	for range 3 {
		p := s.Pin()
		if total := must(p.Select(item.Selection{Depth: item.ByPath})).Total(); total != 10_000*10_001/2+7*4000 {
			t.Errorf("the total is %v", total)
		}
		p.Close()
		c.Add(hour / 2)
		s.evict()
	}
	// The 8,000 paths that have no query are not in the tree.
	if s.scans() != 2 || len(s.tallies.trees[0].ids) != 1+2000 {
		t.Errorf("%d scans, and %d paths", s.scans(), len(s.tallies.trees[0].ids))
	}
	c.Add(hour)
	s.evict()
	if len(s.tallies.trees) > 0 {
		t.Error("the tree is still kept")
	}
}
