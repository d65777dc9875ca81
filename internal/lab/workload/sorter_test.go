package workload

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestKeysOfAKindAgreeInTheirDirectoryAndTheirTexts(t *testing.T) {
	for _, shape := range []string{"mixed,depth=2", "mixed", "mixed,depth=4", "mixed,depth=6"} {
		w, err := New(Spec{Shape: shape, Seed: 2, Branches: 1, Counters: 10, Rate: 1, Interval: time.Second})
		if err != nil {
			t.Fatal(err)
		}
		// The first two sets are settled by a key's stem, and the others are not.
		for _, texts := range [][]string{nil, {"sale", "ic", "e-g", "/0/", "n/", ".js", "mp4"}, {"0a"}, {"e_1"}, {"f.js"}, {"/red"}, {"/img/0/a"}, {"e-"}} {
			describe := func(key string) string {
				description := key[:strings.LastIndexByte(key, '/')]
				for _, text := range texts {
					description += fmt.Sprint(strings.HasPrefix(key, text), strings.Contains(key, text), strings.HasSuffix(key, text))
				}
				return description
			}
			sorter := NewSorter(w, nil, texts, describe)
			for rank := range 5000 {
				it := NewItem(0, rank)
				if key := string(w.AppendKey(nil, it)); *sorter.Of(it) != describe(key) {
					t.Fatalf("%s, %q: %s is taken for %s", shape, texts, key, *sorter.Of(it))
				}
			}
		}
	}
}

func TestOneItemOfTheLoadIsWhatItsBatchesAddUpTo(t *testing.T) {
	w, err := New(Spec{Shape: "young", Seed: 2, Branches: 2, Counters: 25_000, Today: time.Minute, Rate: 100, Interval: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	for _, span := range [][2]uint64{{0, 99}, {0, 3}, {3, 6}, {1, 5}, {6, 9}} {
		sums := map[Item]Values{}
		for n := span[0]; n < min(span[1], w.Branches[1].LoadBatches); n++ {
			for _, u := range w.AppendBatch(nil, 1, n+1) {
				sum := sums[u.Item]
				sum.Add(u.Values, 1)
				sums[u.Item] = sum
			}
		}
		for _, shelf := range append(w.Branches[0].Shelves, w.Branches[1].Shelves...) {
			for rank := range shelf.Len + 1 {
				if it := NewItem(shelf.Pool, rank); w.Loaded(1, it, span[0], span[1]) != sums[it] {
					t.Fatalf("in batches %v, %x has %v, not %v", span, it, w.Loaded(1, it, span[0], span[1]), sums[it])
				}
			}
		}
	}
}
