package store

import (
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/branch/store/disk"
)

func TestNewKeysAreFoundAndSortedWhateverTheirSlots(t *testing.T) {
	f, slots := new(freshKeys), []uint32{5, 6, 7, 9, 20, 21, 2, 3, 8}
	defer f.free()
	keyOf := func(slot uint32) string { return string(rune('z' - slot)) }
	for n, slot := range slots {
		f.add(slot, []byte(keyOf(slot)))
		for _, slot := range slots[:n+1] {
			if got := string(f.keyOf(slot)); got != keyOf(slot) {
				t.Fatalf("of %d keys, slot %d has %q", n+1, slot, got)
			}
		}
	}
	next := f.sorted(make([]uint16, len(slots)), 4, func() {})
	for _, want := range slices.Backward(slices.Sorted(slices.Values(slots))) {
		if key, slot, _ := next(); slot != want || string(key) != keyOf(want) {
			t.Fatalf("got %q in slot %d, want slot %d", key, slot, want)
		}
	}
}

func TestAMergeStopsAtTheErrorOfAnySource(t *testing.T) {
	endless := func() ([]byte, uint32, error) { return []byte("/a"), 0, nil }
	_, _, err := mergeKeys([]keySource{endless, func() ([]byte, uint32, error) { return nil, 0, disk.ErrMalformed }})()
	wantError(t, err, disk.ErrMalformed)
}
