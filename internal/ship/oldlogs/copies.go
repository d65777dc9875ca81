package oldlogs

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

// Requests can leave equal lines on both sides of a rotation, but only within a second, and not tellingLines different ones.
const tellingLines = 64

// An opening has a file's first requests, by which a copy of them is known.
type opening struct {
	// sums has the XXH3 of each line, up to openingLines.
	sums []uint64
	// telling is how many whole ones another file cannot have by chance, or 0 if it can have all.
	telling int

	first    int64
	distinct int
}

// whole leaves out the first line, since a copy may start inside it.
func (o *opening) whole() []uint64 { return o.sums[1:] }

func (o *opening) add(line []byte, at int64) {
	sum := xxh3.Hash(line)
	if len(o.sums) == 1 {
		o.first = at
	}
	if o.telling == 0 && len(o.sums) > 0 && !slices.Contains(o.whole(), sum) {
		o.distinct++
		if o.distinct == tellingLines || at != o.first {
			o.telling = len(o.whole()) + 1
		}
	}
	o.sums = append(o.sums, sum)
}

// startsLike reports whether one of two files seems to be a copy of the other, which may have grown since.
func (f *file) startsLike(other *file) bool {
	n := min(len(f.opening.sums), len(other.opening.sums))
	return f.head == other.head || slices.Equal(f.opening.sums[:n], other.opening.sums[:n])
}

// An overlap finds other files that start inside one: it has all of their opening, or ends within that.
type overlap struct {
	path     string
	matched  map[*file]int
	awaiting map[uint64][]*file
	atEnd    []*file
}

func newOverlap(f *file, others []*file) *overlap {
	o := &overlap{path: f.path, matched: map[*file]int{}, awaiting: map[uint64][]*file{}}
	for _, g := range others {
		if g != f {
			o.await(g)
		}
	}
	return o
}

func (o *overlap) await(g *file) {
	if rest := g.opening.whole()[o.matched[g]:]; len(rest) > 0 && g.opening.telling > 0 {
		o.awaiting[rest[0]] = append(o.awaiting[rest[0]], g)
	}
}

// add takes the next lines of the file.
func (o *overlap) add(text []byte) {
	if len(o.awaiting) == 0 { // every other file has matched in full, or there is none
		return
	}
	for line := range bytes.Lines(text) {
		sum := xxh3.Hash(bytes.TrimRight(line, "\r\n"))
		if o.awaiting[sum] == nil && (line[len(line)-1] != '\n' || len(bytes.TrimSpace(line)) == 0) {
			continue // a copy may end inside a line, or with a blank one
		}
		o.atEnd = o.awaiting[sum]
		delete(o.awaiting, sum)
		for _, g := range o.atEnd {
			o.matched[g]++
			o.await(g)
		}
	}
}

// check fails if one of some files starts inside this one, all of whose lines have been added.
func (o *overlap) check(others []*file) error {
	for _, g := range others {
		if n := o.matched[g]; n > 0 && n >= g.opening.telling && (n == len(g.opening.whole()) || slices.Contains(o.atEnd, g)) {
			return fmt.Errorf("%s starts with lines that are in %s too, so they would count twice: leave them out of one. If they are other requests, such as health checks, join the two files and import that", g.path, o.path)
		}
	}
	return nil
}
