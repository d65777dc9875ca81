package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/core/item"
)

// sendNumbered sends one batch of the keys that a format makes of some numbers.
func (s *scanned) sendNumbered(format string, first, end int) {
	var lines []line
	for i := first; i < end; i++ {
		lines = append(lines, one(fmt.Sprintf(format, i), uint64(1+i)))
	}
	mustSend(s.T, s.Store, "", 0, lines...)
	s.add(midnight, lines)
}

func TestIdleTreesMakeWayForANewOne(t *testing.T) {
	t.Parallel()
	opts := testOptions(vfs.NewMem(), newClock())
	opts.limits.tallies, opts.limits.treeBytes = 100, 250_000 // two of these
	s := &scanned{T: t, Store: mustOpen(t, opts)}
	s.sendNumbered("/%d/key?v=3", 0, 2000)
	first := item.Selection{Depth: item.ByPath}
	held := must(s.Pin().Select(first))
	held.Total()
	for depth := 2; depth <= 10; depth++ {
		sel := item.Selection{Depth: depth | item.ByPath}
		s.askInTurn(1, sel)
		scans := s.scans()
		s.askInTurn(1, sel)
		if n := len(s.tallies.trees); n > 3 || s.scans() > scans { // with that of the keys without a query
			t.Fatalf("depth %d: %d trees, and %d scans in a second round", depth, n, s.scans()-scans)
		}
	}
	wantError(t, checkTable(rand.New(rand.NewPCG(1, 2)), held, s.sums(first, 0, 1)), nil)
}

func TestTheDirectoriesAboveGroupsDoNotGetThemRefused(t *testing.T) {
	t.Parallel()
	opts := testOptions(vfs.NewMem(), newClock())
	opts.limits.groups = 1300
	s, rng := &scanned{T: t, Store: mustOpen(t, opts)}, rand.New(rand.NewPCG(1, 2))
	for round := range 3 {
		s.sendNumbered("shop/p/%d/img/large/a.jpg", 800*min(round, 1), 800+100*round)
		wantError(t, s.check(rng, s.Pin(), item.Selection{Depth: 5}), nil)
	}
	scans := s.scans()
	s.askInTurn(2, item.Selection{Depth: 5})
	if n := len(s.tallies.trees); n != 1 || s.scans() > scans {
		t.Errorf("%d trees, and %d more scans", n, s.scans()-scans)
	}
	settle(s.Store)
	for _, sel := range []item.Selection{{Depth: 4}, {Depth: 3}, {Depth: 6}, {Prefix: "shop/p/1", Depth: 3}, {Prefix: "shop/", Depth: 4}} {
		wantError(t, s.check(rng, s.Pin(), sel), nil)
	}
}

func TestANewTreeWaitsWhileTablesHoldTheRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opts := testOptions(vfs.NewMem(), newClock())
		opts.limits.treeBytes, opts.limits.retry = 1000, time.Second
		s := &scanned{T: t, Store: mustOpen(t, opts)}
		s.sendNumbered("/%d/key?v=3", 0, 2000)
		first, second := must(s.Pin().Select(item.Selection{Depth: item.ByPath})), must(s.Pin().Select(item.Selection{Depth: 3 | item.ByPath}))
		want, began := first.Total(), time.Now()
		time.AfterFunc(3*time.Second, first.Close)
		if got := second.Total(); got != want || time.Since(began).Round(time.Second) != 3*time.Second {
			t.Errorf("got %v of %v after %v", got, want, time.Since(began))
		}
	})
}
