package plan

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
)

// A plan picks a few thousand items out of a million. This file does that without sorting them, or putting them in a map.

// selectNth puts at list[n] what sorting would put there, with nothing later before it.
func selectNth[T any](list []T, n int, order func(a, b T) int) {
	// An order that defeats the pivots costs no more than a sort.
	for tries := 4 * bits.Len(uint(len(list))); len(list) > 12 && tries > 0; tries-- {
		pivot, i, j := list[len(list)/2], 0, len(list)-1
		for i <= j {
			for order(list[i], pivot) < 0 {
				i++
			}
			for order(list[j], pivot) > 0 {
				j--
			}
			if i <= j {
				list[i], list[j] = list[j], list[i]
				i, j = i+1, j-1
			}
		}
		switch {
		case n <= j:
			list = list[:j+1]
		case n >= i:
			list, n = list[i:], n-i
		default:
			return
		}
	}
	slices.SortFunc(list, order)
}

// kth returns the k-th largest of values, and at least 1. It reorders them.
func kth[T uint64 | float64](values []T, k int) T {
	if len(values) < k {
		return 1
	}
	selectNth(values, len(values)-k, cmp.Compare)
	return max(1, values[len(values)-k])
}

// kthOf returns the k-th largest of some figure of the candidates, and at least 1.
func kthOf[T uint64 | float64](candidates []candidate, k int, figure func(candidate) T) T {
	values := make([]T, len(candidates))
	for i, c := range candidates {
		values[i] = figure(c)
	}
	return kth(values, k)
}

// A shortlist keeps the n candidates that might be the largest, of any number that it is given.
type shortlist struct {
	n    int
	kept []candidate
	// If k is not 0, it also drops those beyond the first 4k that are too small to be named for the top k.
	k int
	// No candidate whose high is below floor is kept. It rises once there are limit of them.
	floor float64
	limit int
}

// hopeless is the fraction of τ below which no candidate is named.
const hopeless = 0.2

func (s *shortlist) add(c candidate) {
	if c.high >= s.floor {
		s.kept = append(s.kept, c)
	}
	if len(s.kept) > s.limit {
		s.trim()
		s.limit = 2*len(s.kept) + 64
		s.kept = slices.Grow(s.kept, s.limit+1-len(s.kept))
	}
}

func (s *shortlist) trim() {
	if len(s.kept) > s.n {
		selectNth(s.kept, s.n, byPromise)
		s.kept, s.floor = s.kept[:s.n], s.kept[s.n].high
	}
	if s.k > 0 && len(s.kept) > 4*s.k {
		tau, last := kthOf(s.kept, s.k, func(c candidate) float64 { return c.low }), kthOf(s.kept, 4*s.k, func(c candidate) float64 { return c.high })
		s.floor = max(s.floor, min(hopeless*tau, last))
		s.kept = slices.DeleteFunc(s.kept, func(c candidate) bool { return c.high < s.floor })
	}
}

// sorted returns them, the best first.
func (s *shortlist) sorted() []candidate {
	s.trim()
	slices.SortFunc(s.kept, byPromise)
	return s.kept
}

func byPromise(a, b candidate) int {
	if a.high != b.high {
		return cmp.Compare(b.high, a.high)
	}
	return a.id.Compare(b.id)
}

// merged returns the n best of some estimates and some candidates whose totals are known. Those replace any estimate of theirs.
func merged(estimates, known []candidate, n int) []candidate {
	best, isKnown := shortlist{n: n}, numbering{}
	for _, c := range known {
		isKnown.number(c.id)
	}
	for _, c := range estimates {
		if _, found := isKnown.find(c.id); !found {
			best.add(c)
		}
	}
	for _, c := range known {
		best.add(c)
	}
	return best.sorted()
}

// A numbering gives ids the numbers from 0 up, in the order in which it first sees them. The zero value is empty.
type numbering struct {
	ids []item.ID
	// slots is a hash table of the numbers, each plus 1. At least three quarters of it are empty.
	slots []int32
}

// A branch can list any ids, but cannot know which of them share a slot.
var slotSeeds = [2]uint64{rand.Uint64(), rand.Uint64()}

func (n *numbering) slot(id item.ID) *int32 {
	high, low := bits.Mul64(id.Hi^slotSeeds[0], id.Lo^slotSeeds[1])
	for i := (high ^ low) * 0x9e3779b97f4a7c15 >> 32; ; i++ {
		slot := &n.slots[i&uint64(len(n.slots)-1)]
		if *slot == 0 || n.ids[*slot-1] == id {
			return slot
		}
	}
}

// number returns an id's number, and whether it had none before.
func (n *numbering) number(id item.ID) (number int, isNew bool) {
	if 4*len(n.ids) >= len(n.slots) {
		n.slots = make([]int32, max(64, 4*len(n.slots)))
		n.ids = slices.Grow(n.ids, len(n.slots)/4-len(n.ids))
		for i, id := range n.ids {
			*n.slot(id) = int32(i + 1)
		}
	}
	slot := n.slot(id)
	isNew = *slot == 0
	if isNew {
		n.ids = append(n.ids, id)
		*slot = int32(len(n.ids))
	}
	return int(*slot - 1), isNew
}

func (n *numbering) find(id item.ID) (number int, found bool) {
	if len(n.ids) == 0 {
		return 0, false
	}
	number = int(*n.slot(id) - 1)
	return number, number >= 0
}

func (n *numbering) reset() {
	n.ids = n.ids[:0]
	clear(n.slots)
}

// rangeBitsFor returns by how many of their ids' first bits so many entries are to be divided, for a numbering of each part to stay in the processor's cache.
func rangeBitsFor(entries int) int { return bits.Len(uint(entries / (16 << 10))) }
