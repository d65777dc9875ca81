package sim

import (
	"iter"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/workload"
)

// A group is the sum of the keys that share a text, under a selection with a depth.
type group struct {
	text  string
	id    item.ID
	value uint64
}

// A sieve sorts keys by a selection's filter and depth. All branches share it.
type sieve struct {
	*workload.Sorter[fate]
	// byDir has the fate of each directory that is all in one group, and is otherwise nil.
	byDir []*fate
}

// A fate says of a key whether it is an item by itself, or else which group it is in, if any.
type fate struct {
	alone bool
	// number tells apart the groups of one sieve, and is 0 for none.
	number int
	group  group
}

// sieveOf returns nil for a selection that has only a prefix.
func (l *library) sieveOf(keys item.Selection) *sieve {
	if keys == (item.Selection{Prefix: keys.Prefix}) {
		return nil
	}
	if s, known := l.sieves.Load(keys); known {
		return s.(*sieve)
	}
	matcher, numbers, filter := keys.Matcher(), map[string]int{}, keys.Filter
	describe := func(key string) fate {
		if !matcher.Keeps([]byte(key)) {
			return fate{}
		}
		text := matcher.Group([]byte(key))
		if text == nil {
			return fate{alone: true}
		}
		if numbers[string(text)] == 0 {
			numbers[string(text)] = len(numbers) + 1
		}
		return fate{number: numbers[string(text)], group: group{text: string(text), id: l.secret.ID(text)}}
	}
	texts := slices.Concat(filter.Contains.List(), filter.Exclude.List(), filter.Suffix.List())
	s := &sieve{workload.NewSorter(l.workload, []string{keys.Prefix}, texts, describe), make([]*fate, len(l.names))}
	for dir := 0; dir < len(l.names) && len(texts) == 0; dir++ {
		if f := describe(l.names[dir]); f.number > 0 {
			s.byDir[dir] = &f
		}
	}
	first, _ := l.sieves.LoadOrStore(keys, s)
	return first.(*sieve)
}

// fate needs the table to have a sieve.
func (t *table) fate(s slot) *fate {
	shelf := &t.counts.shelves[s.shelf()]
	if f := t.sieve.byDir[shelf.dirs[s.rank()]]; f != nil {
		return f
	}
	return t.sieve.Of(workload.NewItem(shelf.catalogue, s.rank()))
}

// alone reports whether a key in the table's directories is an item by itself.
func (t *table) alone(s slot) bool { return t.sieve == nil || t.fate(s).alone }

// sift is alone for a key whose value changes, and passes the change on to the key's group.
func (t *table) sift(s slot, old, value uint64) bool {
	f := t.fate(s)
	if f.number > 0 {
		g := t.groupOf(f)
		t.move(g.value, g.value+value-old)
		g.value += value - old
	}
	return f.alone
}

// groupOf returns the group of a fate that has one, and adds it if it is new.
func (t *table) groupOf(f *fate) *group {
	if f.number >= len(t.groups) || t.groups[f.number].text == "" {
		t.groups = append(t.groups, make([]group, max(0, f.number+1-len(t.groups)))...)
		t.groups[f.number] = f.group
	}
	return &t.groups[f.number]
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
	return slices.IndexFunc(t.groups, func(g group) bool { return g.id == id && g.text != "" })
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
