package sim

import (
	"iter"
	"slices"
	"sort"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/lab/workload"
)

// A group is the sum of the keys that share a text, under a selection with a depth.
type group struct {
	text  string
	id    item.ID
	value uint64
}

// match says of a key in the table's directories whether it is an item by itself, or else which group it is in, if any.
func (t *table) match(s slot) (alone bool, group []byte) {
	if t.matcher == nil {
		return true, nil
	}
	c := t.counts
	c.text = c.workload.AppendKey(c.text[:0], workload.NewItem(c.shelves[s.shelf()].catalogue, s.rank()))
	if !t.matcher.Keeps(c.text) {
		return false, nil
	}
	group = t.matcher.Group(c.text)
	return group == nil, group
}

// group returns the group that has a text, and adds it if it is new.
func (t *table) group(text []byte) *group {
	i := sort.Search(len(t.groups), func(i int) bool { return t.groups[i].text >= string(text) })
	if i == len(t.groups) || t.groups[i].text != string(text) {
		t.groups = slices.Insert(t.groups, i, group{text: string(text), id: t.counts.secret.ID(text)})
	}
	return &t.groups[i]
}

// grouped is a report.Table of a table's keys and its groups. Nothing asks for the directories of groups.
type grouped struct{ *table }

func (t grouped) Above(threshold uint64) iter.Seq2[item.ID, uint64] {
	return t.merge(t.table.Above(threshold), func(g group) bool { return g.value > threshold })
}

func (t grouped) Under(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	return t.merge(t.table.Under(fps, bits), func(g group) bool {
		_, found := slices.BinarySearch(fps, g.id.Fingerprint(bits))
		return found && g.value > 0
	})
}

// merge adds the chosen groups to some keys, in order of id.
func (t grouped) merge(keys iter.Seq2[item.ID, uint64], chosen func(group) bool) iter.Seq2[item.ID, uint64] {
	if len(t.groups) == 0 {
		return keys
	}
	all := slices.DeleteFunc(slices.Clone(t.groups), func(g group) bool { return !chosen(g) })
	for id, value := range keys {
		all = append(all, group{id: id, value: value})
	}
	slices.SortFunc(all, func(a, b group) int { return a.id.Compare(b.id) })
	return func(yield func(item.ID, uint64) bool) {
		for _, g := range all {
			if !yield(g.id, g.value) {
				return
			}
		}
	}
}

func (t grouped) place(id item.ID) int {
	return slices.IndexFunc(t.groups, func(g group) bool { return g.id == id })
}

func (t grouped) Value(id item.ID) uint64 {
	if i := t.place(id); i >= 0 {
		return t.groups[i].value
	}
	return t.table.Value(id)
}

func (t grouped) Key(id item.ID) (string, bool) {
	if i := t.place(id); i >= 0 {
		return t.groups[i].text, true
	}
	return t.table.Key(id)
}
