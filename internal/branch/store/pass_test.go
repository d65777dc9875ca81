package store

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/core/item"
)

func containing(text string) item.Selection {
	return item.Selection{Filter: item.Filter{Contains: item.NewTexts(text)}}
}

func TestFiltersThatAreWaitedForShareAPass(t *testing.T) {
	s, keyReads := manyDirectories(t, newClock(), 1<<20)
	p, rng := s.Pin(), rand.New(rand.NewPCG(1, 2))
	selections := []item.Selection{containing("12"), containing("7/7"), {Filter: item.Filter{Exclude: item.NewTexts("3/")}}}
	var tables []*Table
	for _, sel := range selections {
		tables = append(tables, must(p.Select(sel)))
	}
	tables[0].Total()
	keyReads.Store(0)
	for _, table := range tables {
		table.Total()
	}
	if keyReads.Load() > 0 {
		t.Error("the keys were read again")
	}
	for i, table := range tables {
		wantError(t, checkTable(rng, table, s.sums(selections[i], 0, 1)), nil)
	}
}

func TestAPassLeavesOutTheFilterOfATableThatWasAbandonedInTheQueue(t *testing.T) {
	s, _ := manyDirectories(t, newClock(), 1<<20)
	p := s.Pin()
	abandoned, wanted := must(p.Select(containing("12"))), must(p.Select(containing("7/7")))
	sieve := abandoned.tally.sieve
	// The turn is held, as by a long pass, until the table has queued for it.
	s.keysTurn.Lock()
	var reads sync.WaitGroup
	reads.Go(func() { abandoned.Total() })
	for queued := false; !queued; runtime.Gosched() {
		wantError(t, p.read(func() { queued = len(sieve.queued) > 0 }), nil)
	}
	abandoned.Abandon()
	ps := &pass{Snapshot: p}
	wantError(t, ps.gather(), nil)
	if len(ps.readers) != 1 || ps.readers[0].progress() != &wanted.tally.sieve.keyReading {
		t.Errorf("the pass has %d readers", len(ps.readers))
	}
	s.keysTurn.Unlock()
	reads.Wait()
}

// Filters join passes that are under way, and are dropped from under them, while new keys come and files are merged.
//
//test:onheap
func TestFiltersThatJoinAPassLateMissNoKey(t *testing.T) {
	t.Parallel()
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	var keys []string
	var askers sync.WaitGroup
	for batch := range 40 {
		var lines []line
		for i := range 150 {
			// Some share more bytes with their neighbours than one byte can count, and some have that many of their own.
			key := fmt.Sprint("/", i%7, "/", strings.Repeat("q", i%3*100), batch, "-", i, strings.Repeat("z", i%5*40))
			keys, lines = append(keys, key), append(lines, one(key, 1))
		}
		mustSend(t, s, "", 0, lines...)
		for _, text := range []string{fmt.Sprint("q", batch/2), fmt.Sprint(batch, "-1"), fmt.Sprint(batch%10, "zz")} {
			p, want := s.Pin(), 0
			for _, key := range keys {
				if strings.Contains(key, text) {
					want++
				}
			}
			askers.Go(func() {
				defer p.Close()
				unread := must(p.Select(containing(text + "!")))
				table := must(p.Select(containing(text)))
				askers.Go(unread.Close)
				if got := table.Total(); table.Err() == nil && got != float64(want) {
					t.Errorf("%v keys contain %q, want %d", got, text, want)
				} else if table.Err() != ErrSnapshotLost { // the tests' undo log is tiny
					wantError(t, table.Err(), nil)
				}
			})
		}
	}
	askers.Wait()
}

func TestGroupsThatFillWholeStepsOfAPass(t *testing.T) {
	t.Parallel()
	opts := testOptions(vfs.NewMem(), newClock())
	s := &scanned{T: t, Store: mustOpen(t, opts)}
	var lines []line
	for i := range 5 * slotsPerBlock {
		lines = append(lines, one(fmt.Sprint([]string{"/a/", "/a/", "/a/b/", "/a", "/c/"}[i%5], i), uint64(1+i%9)))
	}
	mustSend(t, s.Store, "", 0, lines...)
	s.add(midnight, lines)
	settle(s.Store)
	s.askInTurn(1, item.Selection{Prefix: "/a/1", Depth: 1}, item.Selection{Depth: 2}, item.Selection{Prefix: "/a", Depth: 2}, item.Selection{Depth: 1})
}

// Each directory has two whole steps, and parts of two more.
func TestExcludedTextsThatFillWholeStepsOfAPass(t *testing.T) {
	t.Parallel()
	opts := testOptions(vfs.NewMem(), newClock())
	s := &scanned{T: t, Store: mustOpen(t, opts)}
	var lines []line
	for i := range 9*slotsPerBlock + 300 {
		lines = append(lines, one(fmt.Sprint([]string{"/a/x/", "/b/y/", "/c?y/"}[i%3], i), uint64(1+i%9)))
	}
	mustSend(t, s.Store, "", 0, lines...)
	s.add(midnight, lines)
	settle(s.Store)
	if len(s.keyFiles) != 1 || s.keyFiles[0].Keys != len(lines) {
		t.Fatal("the keys are not in one file")
	}
	filter := func(contains, exclude string) item.Filter {
		return item.Filter{Contains: item.Texts(contains), Exclude: item.Texts(exclude)}
	}
	s.askInTurn(1, item.Selection{Filter: filter("", "/a/")}, item.Selection{Filter: filter("", "/b/y/1")}, item.Selection{Filter: filter("/b/", "")},
		item.Selection{Filter: filter("7", "y/")}, item.Selection{Filter: filter("", "x"), Prefix: "/a/x/1"}, item.Selection{Filter: filter("", "/b/"), Depth: 3})
	wantError(t, s.check(rand.New(rand.NewPCG(1, 2)), s.Pin(), item.Selection{Filter: filter("", "y/"), Depth: item.ByPath}), nil)
}
