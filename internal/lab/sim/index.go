package sim

import (
	"errors"
	"iter"
	"math"
	"math/bits"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/lab/workload"
)

// directories numbers the prefixes that can be asked about, in sorted order from "".
// So those under one prefix have consecutive numbers.
type directories struct {
	names   []string
	numbers map[string]uint16
	// parent is the nearest directory above, and end follows the last one below.
	parent, end []uint16
}

func newDirectories(prefixes []string) (*directories, error) {
	names := slices.Compact(slices.Sorted(slices.Values(append(slices.Clone(prefixes), ""))))
	if len(names) > math.MaxUint16 {
		return nil, errors.New("the traffic has too many directories to simulate")
	}
	d := &directories{names: names, numbers: map[string]uint16{}, parent: make([]uint16, len(names)), end: make([]uint16, len(names))}
	for i, name := range names {
		d.numbers[name] = uint16(i)
		above := uint16(max(i-1, 0))
		for !strings.HasPrefix(name, names[above]) {
			above = d.parent[above]
		}
		d.parent[i] = above
		for dir := range d.upwards(uint16(i)) {
			d.end[dir] = uint16(i + 1)
		}
	}
	return d, nil
}

// upwards yields a directory and those above it.
func (d *directories) upwards(dir uint16) iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for ; yield(dir) && dir != 0; dir = d.parent[dir] {
		}
	}
}

// of returns the longest prefix that a key has. Those of real counts need not end in a slash.
func (d *directories) of(key []byte) uint16 {
	// The last name that is not after the key is that prefix, or is under it.
	name := string(key)
	dir := uint16(sort.Search(len(d.names), func(i int) bool { return d.names[i] > name }) - 1)
	for !strings.HasPrefix(name, d.names[dir]) {
		dir = d.parent[dir]
	}
	return dir
}

// An index has the id and the directory of each item of one of the workload's
// catalogues. All branches that hold the catalogue share it.
type index struct {
	catalogue uint32
	// These are by rank, so the popular items, which most reads are about, lie together.
	ids  []item.ID
	dirs []uint16
	// order has the ranks in order of id, and starts the first place in it for each value of Hi >> shift.
	order, starts []uint32
	shift         int
}

// A library is what the counts of all branches share. It is safe for concurrent use.
type library struct {
	*directories
	workload *workload.Workload
	secret   item.Secret
	// indexes is by catalogue. Each is made when it is first needed.
	indexes map[uint32]func() *index
	// windows is how many windows each branch keeps counts for.
	windows int
}

func newLibrary(w *workload.Workload, secret item.Secret, d *directories) *library {
	lengths, all := map[uint32]int{}, map[uint32]func() *index{}
	bytes := 1
	for _, b := range w.Branches {
		for _, shelf := range b.Shelves {
			bytes += 4 * counters * shelf.Len
			lengths[shelf.Pool] = max(lengths[shelf.Pool], shelf.Len)
		}
	}
	for catalogue, n := range lengths {
		all[catalogue] = sync.OnceValue(func() *index {
			x := &index{catalogue: catalogue, ids: make([]item.ID, n), dirs: make([]uint16, n)}
			var key []byte
			for rank := range n {
				key = w.AppendKey(key[:0], workload.NewItem(catalogue, rank))
				x.ids[rank], x.dirs[rank] = secret.ID(key), d.of(key)
			}
			x.order, x.starts, x.shift = orderOf(x.ids)
			return x
		})
	}
	return &library{d, w, secret, all, min(max(windowMemory/bytes, fewestWindows), mostWindows)}
}

// orderOf returns the places of some ids in order of id, and where each value of Hi >> shift starts among them.
func orderOf(ids []item.ID) (order, starts []uint32, shift int) {
	width := max(1, bits.Len(uint(len(ids)))-2)
	order, starts, shift = make([]uint32, len(ids)), make([]uint32, 1<<width+1), 64-width
	for _, id := range ids {
		starts[id.Hi>>shift+1]++
	}
	for i := range 1 << width {
		starts[i+1] += starts[i]
	}
	// Ids are uniform, so sorting by their first bits leaves only a few to sort by insertion.
	next := slices.Clone(starts)
	for place, id := range ids {
		bucket := id.Hi >> shift
		at := next[bucket]
		for next[bucket]++; at > starts[bucket] && id.Compare(ids[order[at-1]]) < 0; at-- {
			order[at] = order[at-1]
		}
		order[at] = uint32(place)
	}
	return order, starts, shift
}

// near returns some ranks that include all whose ids have a Hi from first to last.
func (x *index) near(first, last uint64) []uint32 {
	return x.order[x.starts[first>>x.shift]:x.starts[last>>x.shift+1]]
}
