package store

// A table with a depth has two kinds of item. Keys that have too few slashes are read from the
// rows, as in any table. The groups' sums come from the tally, and are merged in here.

import (
	"iter"
	"slices"

	"github.com/fernway/treetop/internal/item"
)

// eachGroup calls f for the groups whose values are not 0, in no order.
func (t *Table) eachGroup(f func(valued)) {
	if !t.ready() || t.tally.keys.depth == 0 {
		return
	}
	sums := t.summarize().groups
	var ids []item.ID
	if !t.ok(t.snapshot.read(func() { ids = t.tally.sieve.ids })) { // it is only ever appended to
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
		t.ok(t.snapshot.read(func() { number = t.tally.sieve.numbers[id] }))
	}
	return number
}

// groupKey returns the text of a group whose value is not 0.
func (t *Table) groupKey(number uint32) (string, error) {
	sv := t.tally.sieve
	key, err := t.snapshot.key(func(r *rows) uint32 { return sv.memberOf(r, number) })
	if err != nil {
		return "", err
	}
	return string(sv.matcher.Group([]byte(key))), nil
}
