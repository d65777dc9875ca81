package report

import (
	"iter"
	"math/bits"
	"slices"
	"sort"
	"strings"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
)

// A Dictionary has some keys in rising order, so that a prefix is a range of places.
// The listings of many branches share one, and so hold each key once. It never changes.
type Dictionary struct {
	// The key at some place is text[starts[place]:starts[place+1]]. The collector has nothing to follow in either.
	text   string
	starts []int
	ids    []item.ID
	// slots is a hash table of the places, each plus 1, in about the order of the ids. At least half of it is empty.
	slots []int32
}

// PlaceBytes is the most memory that a dictionary takes for a key, beside its text.
const PlaceBytes = 8 + item.IDBytes + 16

// NewDictionary takes over some keys, which may be in any order.
func NewDictionary(secret item.Secret, keys []string) *Dictionary {
	return new(Dictionary).With(secret, nil, keys)
}

// With returns a dictionary of d's keys at the places that are kept, and of some more, which it takes over. Only those are sorted and hashed.
func (d *Dictionary) With(secret item.Secret, kept []bool, more []string) *Dictionary {
	slices.Sort(more)
	more = slices.Compact(more)
	n, size := len(more), 0
	for _, key := range more {
		size += len(key)
	}
	for at, keep := range kept {
		if keep {
			n, size = n+1, size+len(d.Key(int32(at)))
		}
	}
	made := &Dictionary{starts: make([]int, 1, n+1), ids: make([]item.ID, 0, n), slots: make([]int32, 2<<bits.Len(uint(n)))}
	var text strings.Builder
	text.Grow(size)
	add := func(key string, id item.ID) {
		text.WriteString(key)
		made.starts, made.ids = append(made.starts, text.Len()), append(made.ids, id)
	}
	var buffer []byte
	for at := int32(0); int(at) < len(kept) || len(more) > 0; {
		switch {
		case int(at) < len(kept) && (!kept[at] || len(more) > 0 && d.Key(at) == more[0]):
			at++
		case int(at) < len(kept) && (len(more) == 0 || d.Key(at) < more[0]):
			add(d.Key(at), d.ids[at])
			at++
		default:
			buffer = append(buffer[:0], more[0]...)
			add(more[0], secret.ID(buffer))
			more = more[1:]
		}
	}
	made.text = text.String()
	for at, id := range made.ids {
		*made.slot(id) = int32(at + 1)
	}
	return made
}

// home returns the first slot that can have an item's place.
func (d *Dictionary) home(id item.ID) uint64 {
	return id.Hi >> bits.LeadingZeros64(uint64(len(d.slots)-1))
}

// slot returns the slot that has an item's place, or else the empty one where that belongs.
func (d *Dictionary) slot(id item.ID) *int32 {
	for i := d.home(id); ; i++ {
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

// Alike yields the places of the other items that have an item's fingerprint.
func (d *Dictionary) Alike(id item.ID) iter.Seq[int32] {
	const rest = 1<<(64-item.FingerprintBits) - 1
	return func(yield func(int32) bool) {
		last, mask := d.home(item.ID{Hi: id.Hi | rest}), uint64(len(d.slots)-1)
		for i := d.home(item.ID{Hi: id.Hi &^ rest}); i <= last || d.slots[i&mask] != 0; i++ {
			if at := d.slots[i&mask] - 1; at >= 0 && d.ids[at] != id && d.ids[at].Hi^id.Hi <= rest && !yield(at) {
				return
			}
		}
	}
}

// Len returns how many keys there are.
func (d *Dictionary) Len() int { return len(d.ids) }

// Bytes is the memory that the dictionary holds.
func (d *Dictionary) Bytes() int { return len(d.text) + (8+item.IDBytes)*len(d.ids) + 4*len(d.slots) }

// Key returns the key at a place. The caller should clone one that it keeps, since it holds all in memory.
func (d *Dictionary) Key(at int32) string { return d.text[d.starts[at]:d.starts[at+1]] }

// Keys returns a new list of every Key.
func (d *Dictionary) Keys() []string {
	keys := make([]string, d.Len())
	for at := range keys {
		keys[at] = d.Key(int32(at))
	}
	return keys
}

// ID returns the id of the item at a place.
func (d *Dictionary) ID(at int32) item.ID { return d.ids[at] }

// Under returns the places of the keys that start with prefix: from first to end-1.
func (d *Dictionary) Under(prefix string) (first, end int32) {
	from := sort.Search(d.Len(), func(at int) bool { return d.Key(int32(at)) >= prefix })
	n := sort.Search(d.Len()-from, func(i int) bool { return !strings.HasPrefix(d.Key(int32(from+i)), prefix) })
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
	kept, left []proof.Entry
	keptDirs   []uint16
	order      []uint64
}

// NewLister returns a Lister.
func NewLister(d *Dictionary) *Lister { return &Lister{Dictionary: d, dirs: map[*string][]uint16{}} }

// directoryOfEach lets each directory overwrite the shorter ones that it starts with, which come before it.
func (d *Lister) directoryOfEach(dirs item.Directories) []uint16 {
	of := d.dirs[&dirs[0]]
	if of == nil {
		of = make([]uint16, d.Len())
		for dir, name := range dirs {
			for at, end := d.Under(name); at < end; at++ {
				of[at] = uint16(dir)
			}
		}
		d.dirs[&dirs[0]] = of
	}
	return of
}

// List takes a reply that has leaders, and the place of each. Those that are not at that place, or have -1, are left to the outline.
func (d *Lister) List(reply *Reply, places []int32) *Listing {
	leaders := reply.Leaders
	d.kept, d.order, d.left = d.kept[:0], d.order[:0], d.left[:0]
	for i, e := range leaders.Entries {
		if at := places[i]; at >= 0 && d.ids[at] == e.ID {
			d.kept, d.order = append(d.kept, e), append(d.order, uint64(at)<<32|uint64(len(d.kept)))
		} else {
			d.left = append(d.left, e)
		}
	}
	l := &Listing{
		Total: reply.Total, Rest: leaders.Rest, Histogram: leaders.Histogram, source: reply.Source, dictionary: d.Dictionary,
		items: make([]int32, len(d.kept)), values: make([]uint64, len(d.kept)),
	}
	if reply.Outline == nil || leaders.Rest == 0 && len(d.left) == 0 {
		l.outline = (&Leaders{Entries: d.left, Rest: leaders.Rest}).Outline(reply.bits)
	} else {
		of := d.directoryOfEach(reply.Outline.Directories)
		d.keptDirs = d.keptDirs[:0]
		for _, placed := range d.order {
			d.keptDirs = append(d.keptDirs, of[placed>>32])
		}
		l.outline = reply.Outline.Without(d.kept, d.keptDirs)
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

// Entries returns the items' places and their values. The caller must not change them. The listing may be nil.
func (l *Listing) Entries() (items []int32, values []uint64) {
	if l == nil {
		return nil, nil
	}
	return l.items, l.values
}

// within returns the Entries whose places are from first to end-1.
func (l *Listing) within(first, end int32) (items []int32, values []uint64) {
	from, _ := slices.BinarySearch(l.items, first)
	to, _ := slices.BinarySearch(l.items, end)
	return l.items[from:to], l.values[from:to]
}

// Report returns what the listing proves about the keys under a prefix. It returns nil if it has not covered them all.
func (l *Listing) Report(prefix string) *Report {
	if !strings.HasPrefix(prefix, l.source.Selection.Prefix) {
		return nil
	}
	items, values := l.within(l.dictionary.Under(prefix))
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
	items, values := l.within(l.dictionary.Under(s.Prefix))
	leaders := make([]proof.Entry, len(items))
	for i, at := range items {
		leaders[i] = proof.Entry{Key: l.dictionary.Key(at), Value: values[i]}
	}
	groups := l.outline.Groups(s, secret, leaders)
	if groups == nil || l.source.Selection != (item.Selection{Counter: l.source.Selection.Counter}) {
		return nil
	}
	groups.Source = l.source
	groups.Selection.Prefix, groups.Selection.Filter, groups.Selection.Depth = s.Prefix, s.Filter, s.Depth
	return groups
}
