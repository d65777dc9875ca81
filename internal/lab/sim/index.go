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

	"github.com/fernway/treetop/internal/core/item"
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

// An index finds the items of one of the workload's catalogues by directory and by id. All branches
// that hold the catalogue share it. It keeps no whole ids, which can be worked out for the few items that need them.
type index struct {
	catalogue uint32
	// dirs and tops are by rank. A top is the first 32 bits of an id.
	dirs []uint16
	tops []uint32
	// byDir has the ranks of each directory in turn, rising, and dirStarts the first place in it for each directory.
	byDir, dirStarts []uint32
	// byTop has the ranks in buckets by the first bucketBits of their tops, and topStarts the first place of each
	// bucket. Above its rankBits, an entry has as many of the top's next bits as fit.
	byTop, topStarts     []uint32
	bucketBits, rankBits int
}

// A library is what the counts of all branches share. It is safe for concurrent use.
type library struct {
	// ordered has some branches' slots in order of id, by the branch's index.
	ordered sync.Map
	*directories
	workload *workload.Workload
	secret   item.Secret
	// indexes is by catalogue. Each is made when it is first needed.
	indexes map[uint32]func() *index
	// windows is how many windows each branch keeps counts for.
	windows int
	// dirOf gives a key's directory. It is nil for real counts, where that would be no quicker.
	dirOf *workload.Sorter[uint16]
	// sieves has one for each selection of keys that has a filter or a depth.
	sieves sync.Map
}

func newLibrary(w *workload.Workload, secret item.Secret, d *directories) *library {
	lengths, cells := map[uint32]int{}, 1
	for _, b := range w.Branches[:w.Models()] {
		for _, shelf := range b.Shelves {
			cells += shelf.Len
			lengths[shelf.Pool] = max(lengths[shelf.Pool], shelf.Len)
		}
	}
	l := &library{directories: d, workload: w, secret: secret, indexes: map[uint32]func() *index{}}
	l.windows = min(max(windowMemory/(cellBytes*cells), fewestWindows), mostWindows)
	if w.Spec.Data == "" {
		l.dirOf = workload.NewSorter(w, d.names, nil, func(key string) uint16 { return d.of([]byte(key)) })
	}
	for catalogue, n := range lengths {
		l.indexes[catalogue] = sync.OnceValue(func() *index { return l.newIndex(catalogue, n) })
	}
	return l
}

func (l *library) newIndex(catalogue uint32, n int) *index {
	x := &index{catalogue: catalogue, dirs: make([]uint16, n), tops: make([]uint32, n), rankBits: bits.Len(uint(n))}
	x.bucketBits = max(x.rankBits-5, 0)
	x.dirStarts, x.topStarts = make([]uint32, len(l.names)+1), make([]uint32, 1<<x.bucketBits+1)
	var key []byte
	for rank := range n {
		key = l.workload.AppendKey(key[:0], workload.NewItem(catalogue, rank))
		x.tops[rank] = uint32(l.secret.ID(key).Hi >> 32)
		if l.dirOf == nil {
			x.dirs[rank] = l.of(key)
		} else {
			x.dirs[rank] = *l.dirOf.Of(workload.NewItem(catalogue, rank))
		}
	}
	for rank, top := range x.tops {
		x.dirStarts[x.dirs[rank]+1]++
		x.topStarts[x.bucket(top)+1]++
	}
	nextOfDir, nextOfBucket := accumulate(x.dirStarts), accumulate(x.topStarts)
	x.byDir, x.byTop = make([]uint32, n), make([]uint32, n)
	for rank, top := range x.tops {
		inDir, inBucket := &nextOfDir[x.dirs[rank]], &nextOfBucket[x.bucket(top)]
		x.byDir[*inDir], x.byTop[*inBucket] = uint32(rank), x.hint(top)<<x.rankBits|uint32(rank)
		*inDir, *inBucket = *inDir+1, *inBucket+1
	}
	return x
}

// accumulate turns counts into running sums, and returns a copy of them.
func accumulate(counts []uint32) []uint32 {
	for i := 1; i < len(counts); i++ {
		counts[i] += counts[i-1]
	}
	return slices.Clone(counts)
}

func (x *index) bucket(top uint32) uint32 { return top >> (32 - x.bucketBits) }
func (x *index) hint(top uint32) uint32   { return top << x.bucketBits >> x.rankBits }

// between yields the ranks whose tops are from first to last.
func (x *index) between(first, last uint32) iter.Seq[int] {
	return func(yield func(int) bool) {
		least, most := uint32(0), uint32(math.MaxUint32)
		if x.bucket(first) == x.bucket(last) {
			least, most = x.hint(first), x.hint(last)
		}
		for _, entry := range x.byTop[x.topStarts[x.bucket(first)]:x.topStarts[x.bucket(last)+1]] {
			if rank := entry & (1<<x.rankBits - 1); entry>>x.rankBits-least <= most-least && x.tops[rank]-first <= last-first && !yield(int(rank)) {
				return
			}
		}
	}
}
