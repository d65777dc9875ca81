package store

// A table with a depth has two kinds of item. Keys that have too few slashes are read from the
// rows, as in any table. The groups' sums come from the tally, and are merged in here.

import (
	"iter"
	"slices"

	"github.com/fernway/treetop/internal/item"
)

// A groupIndex numbers the ids of groups from 1. It is searched for nearly every key of a selection,
// and with many groups a map would spend most of a second waiting for memory.
type groupIndex struct {
	ids []item.ID // by number less one; it is only ever appended to
	// cells is a table like rows.index, with numbers in place of slots. len(ids) ≤ len(cells) / 2.
	cells []uint32

	prefetched uint64
}

func (x *groupIndex) bytes() int { return item.IDBytes*cap(x.ids) + 4*len(x.cells) }

// find returns an id's number, or 0.
func (x *groupIndex) find(id item.ID) uint32 {
	n, tag := len(x.cells), cellTag(id.Hi)
	for i := firstCell(id.Hi, n); n > 0 && x.cells[i] != 0; i = nextCell(i, n) {
		if cell := x.cells[i]; cell&^slotMask == tag && x.ids[cell&slotMask-1] == id {
			return cell & slotMask
		}
	}
	return 0
}

// add numbers a new id.
func (x *groupIndex) add(id item.ID) uint32 {
	if 2*len(x.ids) >= len(x.cells) {
		x.cells = make([]uint32, 4*len(x.ids)+2)
		for i, id := range x.ids {
			insert(x.cells, id, uint32(i))
		}
	}
	insert(x.cells, id, uint32(len(x.ids)))
	x.ids = append(x.ids, id)
	return uint32(len(x.ids))
}

// prefetch reads what finding some ids will need, in loops that wait for many cache lines at once.
func (x *groupIndex) prefetch(ids []item.ID) {
	if len(x.ids) == 0 {
		return
	}
	var sum uint64
	for _, id := range ids {
		sum += uint64(x.cells[firstCell(id.Hi, len(x.cells))])
	}
	for _, id := range ids {
		number := x.cells[firstCell(id.Hi, len(x.cells))] & slotMask
		sum += x.ids[max(number, 1)-1].Hi
	}
	x.prefetched = sum // only to keep the reads
}

// groupSums has the value of each group, by its number less one. Groups beyond its end are 0.
type groupSums []uint64

// add stops at twice the largest value, so that no sum wraps around.
func (sums *groupSums) add(group uint32, value uint64) {
	if more := int(group) - len(*sums); more > 0 {
		*sums = append(*sums, make([]uint64, more)...)
	}
	(*sums)[group-1] = min((*sums)[group-1]+value, 2*item.MaxValue)
}

func (sums groupSums) of(group uint32) uint64 {
	if int(group) > len(sums) {
		return 0
	}
	return sums[group-1]
}

func (sums groupSums) overflow() bool {
	return slices.ContainsFunc(sums, func(sum uint64) bool { return sum > item.MaxValue })
}

// eachGroup calls f for the groups whose values are not 0, in no order.
func (t *Table) eachGroup(f func(valued)) {
	if !t.ready() || t.tally.keys.depth == 0 {
		return
	}
	sums := t.summarize().groups
	var ids []item.ID
	if !t.ok(t.snapshot.read(func() { ids = t.tally.sieve.groups.ids })) {
		return
	}
	for i, sum := range sums {
		if sum > 0 {
			f(valued{ids[i], sum})
		}
	}
	t.Pace(len(sums))
}

// withGroups merges the groups that are wanted into some keys, in id order.
func (t *Table) withGroups(keys iter.Seq2[item.ID, uint64], wanted func(valued) bool) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		var groups []valued
		t.eachGroup(func(group valued) {
			if wanted(group) {
				groups = append(groups, group)
			}
		})
		slices.SortFunc(groups, byID)
		for id, value := range keys {
			for ; len(groups) > 0 && groups[0].id.Compare(id) < 0; groups = groups[1:] {
				if !yield(groups[0].id, groups[0].value) {
					return
				}
			}
			if !yield(id, value) {
				return
			}
		}
		for _, group := range groups {
			if !yield(group.id, group.value) {
				return
			}
		}
	}
}

// group returns the number of the group with an id, or 0 if there is none. The table is ready.
func (t *Table) group(id item.ID) (number uint32) {
	if t.tally.keys.depth > 0 {
		t.ok(t.snapshot.read(func() { number = t.tally.sieve.groups.find(id) }))
	}
	return number
}

// groupKey returns the text of a group, unless its value is 0.
func (t *Table) groupKey(number uint32) (string, bool) {
	if t.summarize().groups.of(number) == 0 {
		return "", false
	}
	sv := t.tally.sieve
	key, err := t.snapshot.key(func(r *rows) (uint32, bool) { return sv.memberOf(r, number) })
	if !t.ok(err) || key == "" {
		return "", false
	}
	return string(sv.matcher.Group([]byte(key))), true
}
