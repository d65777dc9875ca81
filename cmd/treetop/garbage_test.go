package main

import "testing"

// A full-size branch is within a few megabytes of its limit, so only a small heap may have more garbage.
func TestOnlyASmallHeapGetsMoreGarbage(t *testing.T) {
	for megabytes, want := range map[uint64]int{0: 100, 5: 100, 10: 50, 20: 25, 100: 25} {
		if got := percentFor(megabytes<<20, branchGCPercent); got != want {
			t.Errorf("a heap of %d MB may grow by %d%%, want %d%%", megabytes, got, want)
		}
	}
}
