package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// readyExtent returns that of the tree which upkeep holds.
func readyExtent(s *Store) (e extent) {
	must(0, s.whileOpen(func() {
		if tr := s.tallies.ready.held; tr != nil {
			e = tr.whole.extent
		}
	}))
	return e
}

// Selections are asked about at new snapshots and old ones, while keys move to files and to the tail, are forgotten and pass
// their slots on. The ready tree has room for all directories or for few, is made beside readers, and is lost in restarts.
//
//test:heavy
func TestTheReadyTreeAgainstModel(t *testing.T) {
	t.Parallel()
	for run := range tier.Size[uint64](6, 18) {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			t.Parallel()
			rng, c, m := rand.New(rand.NewPCG(tier.Seed(t), run)), newClock(), new(model)
			opts := testOptions(vfs.NewMem(), c)
			opts.Retention, opts.MemoryKeys = time.Duration(run%2)*2*time.Hour, []int{0, 0, 80}[run/2%3]
			opts.limits.tallies, opts.limits.keptDirectories, opts.limits.readyDirectories = 40, 5000, []int{4000, 4000, 150}[run%3]
			s, served := mustOpen(t, opts), 0
			old := s.Pin()
			for step := range 60 {
				var lines []line
				for range 25 {
					lines = append(lines, one(someText(rng, 9, []string{"?", "?", "c"}[run%3:]...), 1+rng.Uint64N(100)))
					if step < 10 && run%4 == 0 { // the first query comes late
						lines[len(lines)-1].key = someText(rng, 9)
					}
				}
				c.Add(rng.Int64N(hour / 4))
				mustSend(t, s, "", 0, lines...)
				m.add(c.Load(), lines)
				switch {
				case step%20 == 19:
					wantError(t, s.Close(), nil)
					s = mustOpen(t, opts)
					old = s.Pin()
				case step%8 == 7:
					settle(s)
				}
				warmed := make(chan struct{})
				go func() { s.warmTree(); close(warmed) }()
				if step%2 == 0 {
					<-warmed
				}
				p := s.Pin()
				for range 4 {
					sel := item.Selection{Prefix: pick(rng, "", "", "/", "a", "/b/", "/?", "?"), Depth: rng.IntN(4) + item.ByPath*rng.IntN(2)}
					sel.Filter = pick(rng, item.Filter{}, item.Filter{}, item.Filter{Contains: "a"}, item.Filter{Exclude: "ab"}, item.Filter{Suffix: "/"})
					sel.Since = pick(rng, 0, c.Load()/hour*hour)
					wantError(t, m.check(rng, p, sel), nil)
					wantError(t, m.check(rng, old, sel), nil)
				}
				<-warmed
				must(0, p.read(func() {
					for _, t := range p.held {
						if t.tree != nil && t.reach.matcher == nil {
							served++
						}
					}
				}))
				old.Close()
				old = p
			}
			if served == 0 && opts.limits.readyDirectories > 150 {
				t.Error("the ready tree served no table")
			}
		})
	}
}

func readyStore(t *testing.T) (*scanned, *clock) {
	c := newClock()
	opts := testOptions(vfs.NewMem(), c)
	opts.limits.tallies, opts.limits.keptDirectories, opts.limits.readyDirectories = 100, 1000, 500
	return &scanned{T: t, Store: mustOpen(t, opts)}, c
}

// readsKeys checks a selection, and reports whether some table of it has a reach of its own.
func (s *scanned) readsKeys(sel item.Selection) (reads bool) {
	s.Helper()
	p := s.Pin()
	defer p.Close()
	must(p.Select(sel))
	wantError(s.T, s.check(rand.New(rand.NewPCG(1, 2)), p, sel), nil)
	must(0, p.read(func() {
		for _, t := range p.held {
			reads = reads || t.tree != nil && t.reach.matcher != nil
		}
	}))
	return reads
}

func TestTheReadyTreeHasAsMuchAsFits(t *testing.T) {
	for _, c := range []struct {
		format string
		want   extent
	}{
		{"/a/b/%d", fullExtent},
		{"/a/b/c?%d", fullExtent},
		{"/a/b/%d?v=1", extent{everyLevel, false}},
		{"/a/b/%d/c", extent{3, true}},
		{"/a/b/c?d/%d/", extent{4, true}},
		{"/a/b/%d/c?v=1", extent{3, false}},
		{"%d/c?v=1", extent{}},
	} {
		t.Run(c.format, func(t *testing.T) {
			t.Parallel()
			s, _ := readyStore(t)
			s.sendNumbered(c.format, 0, 600)
			settle(s.Store)
			s.warmTree()
			if got := readyExtent(s.Store); got != c.want {
				t.Fatalf("it has %+v, not %+v", got, c.want)
			}
			for _, sel := range []item.Selection{{Depth: 1}, {Depth: 3}, {Prefix: "/a/", Depth: 1}, {Prefix: "/a/b", Depth: 2}, {Depth: 5}} {
				if level := sel.Depth + min(len(sel.Prefix), 2); s.readsKeys(sel) != (level > c.want.levels) {
					t.Errorf("%+v: the tree serves the wrong levels", sel)
				}
			}
			s.Close()
		})
	}
}

func TestTheReadyTreeServesPathsAndMakesWay(t *testing.T) {
	t.Parallel()
	s, c := readyStore(t)
	s.sendNumbered("/a/%d", 0, 100)
	s.warmTree()
	paths := item.Selection{Depth: item.ByPath}
	if table := must(s.Pin().Select(paths)); table.halves != nil {
		t.Error("keys without a query are read as two halves")
	}
	s.sendNumbered("/a/%d?v=1", 50, 150)
	if s.readsKeys(paths) || s.readsKeys(item.Selection{Prefix: "/a/1", Depth: item.ByPath}) {
		t.Error("paths are not ready")
	}
	s.sendNumbered("/b/%d?v=1", 0, 2000)
	s.evict()
	if readyExtent(s.Store) != (extent{}) {
		t.Error("upkeep holds an overgrown tree")
	}
	c.Add(int64(2 * overgrownFor / time.Second))
	s.evict()
	s.warmTree()
	if got := readyExtent(s.Store); got != (extent{levels: everyLevel}) || s.readsKeys(item.Selection{Depth: 2}) || !s.readsKeys(paths) {
		t.Errorf("the next tree has %+v", got)
	}
}

func TestALoadIsSparedTheReadyTree(t *testing.T) {
	t.Parallel()
	s, _ := readyStore(t)
	s.warmTree()
	s.sendNumbered("/a/%d", 0, loadingKeys+1)
	s.evict()
	if n := len(s.tallies.trees); n > 0 {
		t.Errorf("%d trees are kept", n)
	}
}

func TestQueriesThatOnlyTheTailHasAreJoined(t *testing.T) {
	t.Parallel()
	opts := testOptions(vfs.NewMem(), newClock())
	opts.MemoryKeys, opts.limits.readyDirectories = 80, 150
	s := &scanned{T: t, Store: mustOpen(t, opts)}
	s.sendNumbered("/a?%d", 0, 5)
	for first := 100; first < 1000; first += 100 {
		s.sendNumbered("/b/%d", first, first+100)
		settle(s.Store)
	}
	s.warmTree()
	if readyExtent(s.Store) != fullExtent || s.tallies.ready.held.hasPaths {
		t.Fatal("the keys with a query are still in memory")
	}
	s.readsKeys(item.Selection{Depth: item.ByPath})
}

// A cache's clients choose its URLs, and each of these brings 500 directories.
func TestDeepKeysCannotSwellTheReadyTree(t *testing.T) {
	t.Parallel()
	s, _ := readyStore(t)
	s.sendNumbered("/a/%d", 0, 100)
	s.warmTree()
	tr, old := s.tallies.ready.held, s.Pin()
	table := must(old.Select(item.Selection{Depth: 2}))
	s.sendNumbered("/b/%d"+strings.Repeat("/c", 500), 0, 100)
	wantError(t, checkTable(rand.New(rand.NewPCG(1, 2)), table, s.sums(item.Selection{Depth: 2}, 0, 1)), nil)
	if n := len(tr.ids); n > 2000 {
		t.Errorf("new keys have given it %d directories", n)
	}
	s.readsKeys(item.Selection{Depth: 3})

	settle(s.Store)
	reader := &wholeDeepening{deepening: deepening{tree: newTree(&s.opts, treeKind{})}, wholeReach: &wholeReach{extent: fullExtent}}
	defer reader.free()
	wantError(t, s.Pin().readKeysOnce("", keyReaders{reader}, func() error { return nil }), errTooWide)
	if n := len(reader.ids); n > 2000 {
		t.Errorf("reading the keys has given it %d directories", n)
	}
}

// Each try may read all keys, and a cache's clients choose those.
func TestTheReadyTreeTakesFewTries(t *testing.T) {
	deep := strings.Repeat("/", 300)
	for name, send := range map[string]func(s *scanned){
		"deep paths":   func(s *scanned) { s.sendNumbered("/z%d"+deep+"?y", 0, 4) },
		"deep queries": func(s *scanned) { s.sendNumbered("/z%d?y"+deep, 0, 4) },
		"a wide directory at each level": func(s *scanned) {
			var lines []line
			for i := range 20 * slotsPerBlock { // the deepest are read first, a block at a time
				lines = append(lines, one(fmt.Sprint(deep[:21-i/slotsPerBlock], i, "/"), 1))
			}
			mustSend(s.T, s.Store, "", 0, lines...)
			s.add(midnight, lines)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := readyStore(t)
			defer s.Close()
			send(s)
			settle(s.Store)
			tries := 1
			for errors.Is(s.makeReadyTree(), errTooWide) {
				tries++
			}
			if got := readyExtent(s.Store); tries > fewLevels+2 || got.levels < 2 {
				t.Errorf("it has %+v after %d tries", got, tries)
			}
			s.readsKeys(item.Selection{Depth: 2})
		})
	}
}
