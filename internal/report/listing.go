package report

import (
	"math/bits"
	"slices"
	"sort"
	"strings"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
)

// A Dictionary has some keys in rising order, so that a prefix is a range of places.
// The listings of many branches share one, and so hold each key once. It never changes.
type Dictionary struct {
	keys []string
	ids  []item.ID
	// slots is a hash table of the places, each plus 1. At least half of it is empty.
	slots []int32
}

// NewDictionary takes over some keys, which may be in any order.
func NewDictionary(secret item.Secret, keys []string) *Dictionary {
	slices.Sort(keys)
	keys = joined(slices.Compact(keys))
	d := &Dictionary{keys, make([]item.ID, len(keys)), make([]int32, 2<<bits.Len(uint(len(keys))))}
	for at, key := range keys {
		d.ids[at] = secret.ID([]byte(key))
		*d.slot(d.ids[at]) = int32(at + 1)
	}
	return d
}

// joined returns a copy of some keys that lie one after another in memory. The collector then has one object to visit, and not a million.
func joined(keys []string) []string {
	all, copies := strings.Join(keys, ""), make([]string, len(keys))
	for i, key := range keys {
		copies[i], all = all[:len(key)], all[len(key):]
	}
	return copies
}

// slot returns the slot that has an item's place, or else the empty one where that belongs.
func (d *Dictionary) slot(id item.ID) *int32 {
	for i := id.Lo; ; i++ {
		slot := &d.slots[i&uint64(len(d.slots)-1)]
		if *slot == 0 || d.ids[*slot-1] == id {
			return slot
		}
	}
}

// Find returns an item's place.
func (d *Dictionary) Find(id item.ID) (at int32, found bool) {
	at = *d.slot(id) - 1
	return at, at >= 0
}

// Keys returns the keys by place. The caller must not change them, and should clone any that it keeps: one holds all in memory.
func (d *Dictionary) Keys() []string { return d.keys }

// ID returns the id of the item at a place.
func (d *Dictionary) ID(at int32) item.ID { return d.ids[at] }

// Under returns the places of the keys that start with prefix: from first to end-1.
func (d *Dictionary) Under(prefix string) (first, end int32) {
	from, _ := slices.BinarySearch(d.keys, prefix)
	n := sort.Search(len(d.keys)-from, func(i int) bool { return !strings.HasPrefix(d.keys[from+i], prefix) })
	return int32(from), int32(from + n)
}

// A Listing is a branch's leaders with their keys, and an outline of all its other items, at one
// snapshot. Unlike a report, it can bound the keys under a prefix without those outside. It never changes.
type Listing struct {
	// Total, Rest and Histogram are those of the reply and its leaders. They guide plans, and prove nothing.
	Total     float64
	Rest      uint64
	Histogram *item.Histogram

	source     proof.Source
	dictionary *Dictionary
	// items are rising places in the dictionary, and values their exact values.
	items   []int32
	values  []uint64
	outline *proof.Outline
}

// A Lister makes listings in one dictionary.
type Lister struct {
	*Dictionary
	// dirs has the directory of each place, for each set of directories so far.
	dirs map[*string][]uint16
	// The rest are reused from one listing to the next. Each of order is a place << 32 | an index in kept.
	kept     []proof.Entry
	keptDirs []uint16
	order    []uint64
}

// NewLister returns a Lister.
func NewLister(d *Dictionary) *Lister { return &Lister{Dictionary: d, dirs: map[*string][]uint16{}} }

// directoryOfEach lets each directory overwrite the shorter ones that it starts with, which come before it.
func (d *Lister) directoryOfEach(dirs item.Directories) []uint16 {
	of := d.dirs[&dirs[0]]
	if of == nil {
		of = make([]uint16, len(d.keys))
		for dir, name := range dirs {
			for at, end := d.Under(name); at < end; at++ {
				of[at] = uint16(dir)
			}
		}
		d.dirs[&dirs[0]] = of
	}
	return of
}

// List takes a reply that has leaders. Those whose keys are not in the dictionary are left to the outline.
func (d *Lister) List(reply *Reply) *Listing {
	leaders := reply.Leaders
	// These loads miss the processor's cache. In a loop of their own the misses overlap.
	d.order = d.order[:0]
	for i := range leaders.Entries {
		d.order = append(d.order, uint64(d.slots[leaders.Entries[i].ID.Lo&uint64(len(d.slots)-1)]))
	}
	likely := d.order
	d.kept, d.order = d.kept[:0], d.order[:0]
	for i, e := range leaders.Entries {
		at := int32(likely[i]) - 1
		if at >= 0 && d.ids[at] != e.ID {
			at, _ = d.Find(e.ID)
		}
		if at >= 0 {
			d.kept, d.order = append(d.kept, e), append(d.order, uint64(at)<<32|uint64(len(d.kept)))
		}
	}
	outline, n := reply.Outline, len(d.kept)
	if outline == nil || leaders.Rest == 0 && n == len(leaders.Entries) {
		outline = leaders.Outline(reply.bits)
	}
	d.keptDirs = append(d.keptDirs[:0], make([]uint16, n)...)
	if len(outline.Directories) > 1 {
		of := d.directoryOfEach(outline.Directories)
		for i, placed := range d.order {
			d.keptDirs[i] = of[placed>>32]
		}
	}
	l := &Listing{
		Total: reply.Total, Rest: leaders.Rest, Histogram: leaders.Histogram, source: reply.Source, dictionary: d.Dictionary,
		items: make([]int32, n), values: make([]uint64, n), outline: outline.Without(d.kept, d.keptDirs),
	}
	slices.Sort(d.order)
	for i, placed := range d.order {
		l.items[i], l.values[i] = int32(placed>>32), d.kept[uint32(placed)].Value
	}
	return l
}

// In returns the same listing in another dictionary, or nil if that lacks one of its keys.
func (l *Listing) In(d *Dictionary) *Listing {
	moved := *l
	moved.dictionary, moved.items = d, make([]int32, len(l.items))
	for i, old := range l.items {
		at, found := d.Find(l.dictionary.ids[old])
		if !found {
			return nil
		}
		moved.items[i] = at
	}
	return &moved
}

// Snapshot returns the snapshot that the listing is of.
func (l *Listing) Snapshot() Snapshot { return l.source.Snapshot }

// Source returns what the listing speaks for. The caller must not change it.
func (l *Listing) Source() *proof.Source { return &l.source }

// Len returns how many items have their keys and values.
func (l *Listing) Len() int { return len(l.items) }

// Bytes is roughly the memory that the listing holds, without its dictionary.
func (l *Listing) Bytes() int {
	return 1024 + 12*len(l.items) + OutlinedBytes*len(l.outline.Ceilings) + DirectoryBytes*len(l.outline.Ends)
}

// Within returns the items whose places are from first to end-1, and their values. The caller must not change them.
func (l *Listing) Within(first, end int32) (items []int32, values []uint64) {
	from, _ := slices.BinarySearch(l.items, first)
	to, _ := slices.BinarySearch(l.items, end)
	return l.items[from:to], l.values[from:to]
}

// Report returns what the listing proves about the keys under a prefix. It returns nil if it has not covered them all.
func (l *Listing) Report(prefix string) *Report {
	if !strings.HasPrefix(prefix, l.source.Selection.Prefix) {
		return nil
	}
	items, values := l.Within(l.dictionary.Under(prefix))
	ids := make([]item.ID, len(items))
	for i, at := range items {
		ids[i] = l.dictionary.ids[at]
	}
	r := &Report{Bounds: l.outline.Under(prefix), ownsNames: true}
	r.Source, r.Names = l.source, proof.NewNames(ids)
	r.Selection.Prefix = prefix
	byName := make([]uint64, len(ids))
	for i, at := range items {
		place, _ := r.Names.Index(l.dictionary.ids[at])
		byName[place] = values[i]
	}
	r.Values = proof.PackValues(byName)
	if prefix == l.source.Selection.Prefix {
		r.Total = l.Total
	}
	return r
}

// Groups returns what the listing proves about the items of a selection with a depth, but for its window, or nil.
func (l *Listing) Groups(s item.Selection, secret item.Secret) *proof.Bounds {
	items, values := l.Within(l.dictionary.Under(s.Prefix))
	leaders := make([]proof.Entry, len(items))
	for i, at := range items {
		leaders[i] = proof.Entry{Key: l.dictionary.keys[at], Value: values[i]}
	}
	groups := l.outline.Groups(s, secret, leaders)
	if groups == nil || l.source.Selection != (item.Selection{Counter: l.source.Selection.Counter}) {
		return nil
	}
	groups.Source = l.source
	groups.Selection.Prefix, groups.Selection.Filter, groups.Selection.Depth = s.Prefix, s.Filter, s.Depth
	return groups
}
