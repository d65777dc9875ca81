package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/core/item"
)

func TestTheSumOfAWindowIsKnownAcrossMovesAndRestarts(t *testing.T) {
	c := newClock()
	s := mustOpen(t, smallMemory(vfs.NewMem(), c, 20))
	for n := range int64(4) {
		c.Store(at(n) + 10)
		crowdOut(t, s, fmt.Sprint("/", n%3, "/"), 30, 1<<n)
		s = reopen(t, s)
	}
	for sel, want := range map[item.Selection]uint64{{}: 450, {Since: at(2)}: 360, {Counter: 1, Since: at(1), Until: at(3)}: 180} {
		if got, known := s.Pin().KnownSum(sel); !known || got != want {
			t.Errorf("%+v has %d (known: %v), want %d", sel, got, known, want)
		}
	}
}

func TestASumIsNotKnownFromAnOldBaselineOrBeyond63Bits(t *testing.T) {
	c := newClock()
	c.Store(at(2) + 10)
	s := mustOpen(t, testOptions(newDisk(readImage("testdata/format3-chunks")), c))
	if _, known := s.Pin().KnownSum(item.Selection{Since: at(1)}); known {
		t.Error("a baseline of format 3 has a sum")
	}
	crowdOut(t, s, "/", 1<<14+1, item.MaxValue)
	if sum, known := s.Pin().KnownSum(item.Selection{}); known {
		t.Errorf("a sum of over 2^64 is known to be %d", sum)
	}
}
