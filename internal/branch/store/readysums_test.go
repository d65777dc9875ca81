package store

import (
	"math/rand/v2"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
)

func TestReadySumsSpareAScanUnlessKeysHaveTooFewSlashes(t *testing.T) {
	t.Parallel()
	s, _ := readyStore(t)
	s.sendNumbered("/a/%d/x", 0, 100)
	s.warmTree()
	s.sendNumbered("/b/%d/y/z?v=1", 0, 50)
	s.sendNumbered("/a/%d/x", 50, 120)
	for sel, want := range map[item.Selection]int{
		{Depth: 2}: 0, {Depth: 3}: 0, {Prefix: "/a/1", Depth: 1}: 0, {Depth: 4}: 1,
		{Depth: item.ByPath}: 1, {Prefix: "/b/2", Depth: 2 | item.ByPath}: 1, // that of the keys without a query
	} {
		before := s.scans()
		p := s.Pin()
		must(p.Select(sel)).Total()
		p.Close()
		if got := s.scans() - before; got != want || s.readsKeys(sel) {
			t.Errorf("%+v took %d scans, not %d", sel, got, want)
		}
	}
	before, p := s.scans(), s.Pin()
	if got := must(p.Select(item.Selection{Prefix: "/", Depth: 3})).Value(testSecret.ID([]byte("/b/7/y/"))); got != 8 || s.scans() > before {
		t.Errorf("a named group has %d, after %d scans", got, s.scans()-before)
	}
	p.Close()
	for range leastFlood/100 + 1 {
		s.sendNumbered("/a/%d/x", 0, 100)
	}
	s.evict()
	for key := range s.tallies.all {
		if key.depth == eachDirectory {
			t.Error("sums are kept in a flood")
		}
	}
}

func TestReadySumsHoldWhileAQuestionDeepensTheTree(t *testing.T) {
	t.Parallel()
	s, _ := readyStore(t)
	s.sendNumbered("/a/b/%d/c", 0, 600)
	s.warmTree()
	old := s.Pin()
	s.sendNumbered("/a/b/%d/c", 0, 600)
	s.askInTurn(1, item.Selection{Depth: 2}, item.Selection{Prefix: "/a/b/1", Depth: 1})
	wantError(t, s.check(rand.New(rand.NewPCG(1, 2)), old, item.Selection{Depth: 3}), nil)
}
