package plan

import (
	"iter"
	"math"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
)

// groupEntries is about how many entries a group has, so that the map of its ids stays in a core's cache.
const groupEntries = 1 << 14

// A group is all that some lists have in one range of ids.
type group struct {
	// ids has each item once, in no order.
	ids []item.ID
	// listed is in order of list, and then of id.
	listed []listed
}

// A listed value is on the list with that index, for the item at that place among the group's ids.
type listed struct {
	list, item int32
	value      uint64
}

// groups finds the items that lists in id order have in common, by rising ranges of ids.
// It uses up the slice of lists, and each group is good only until the next.
func groups(lists [][]proof.Entry) iter.Seq[*group] {
	return func(yield func(*group) bool) {
		first, last, total := uint64(math.MaxUint64), uint64(0), 0
		for _, entries := range lists {
			if n := len(entries); n > 0 {
				first, last, total = min(first, entries[0].ID.Hi), max(last, entries[n-1].ID.Hi), total+n
			}
		}
		// Ids are hashes, so ranges of one width are about equally full.
		step := (last-first)/uint64(2+total/max(groupEntries, 4*len(lists))) + 1
		g, places := &group{}, map[item.ID]int32{}
		for end := first; total > 0; total -= len(g.listed) {
			end += min(step, last-end)
			g.ids, g.listed = g.ids[:0], g.listed[:0]
			clear(places)
			for i, entries := range lists {
				for ; len(entries) > 0 && entries[0].ID.Hi <= end; entries = entries[1:] {
					place, found := places[entries[0].ID]
					if !found {
						place, g.ids = int32(len(g.ids)), append(g.ids, entries[0].ID)
						places[entries[0].ID] = place
					}
					g.listed = append(g.listed, listed{int32(i), place, entries[0].Value})
				}
				lists[i] = entries
			}
			if !yield(g) {
				return
			}
		}
	}
}
