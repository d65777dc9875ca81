package oldlogs

import (
	"bytes"
	"context"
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

// checkApart fails if one of some other files starts inside f: if f has all of its opening, or ends within that.
func (f *file) checkApart(ctx context.Context, others []*file) error {
	matched, awaiting := map[*file]int{}, map[uint64][]*file{}
	await := func(g *file) {
		if rest := g.opening.whole()[matched[g]:]; len(rest) > 0 && g.opening.telling > 0 {
			awaiting[rest[0]] = append(awaiting[rest[0]], g)
		}
	}
	for _, g := range others {
		if g != f {
			await(g)
		}
	}
	if len(awaiting) == 0 {
		return nil
	}
	var atEnd []*file
	// The import itself meets any damage, after it has counted the lines before.
	_ = f.chunks(ctx, func(text []byte, _ int64) error {
		for line := range bytes.Lines(text) {
			sum := xxh3.Hash(bytes.TrimRight(line, "\r\n"))
			if awaiting[sum] == nil && (line[len(line)-1] != '\n' || len(bytes.TrimSpace(line)) == 0) {
				continue // a copy may end inside a line, or with a blank one
			}
			atEnd = awaiting[sum]
			delete(awaiting, sum)
			for _, g := range atEnd {
				matched[g]++
				await(g)
			}
		}
		return nil
	})
	for _, g := range others {
		if n := matched[g]; n > 0 && n >= g.opening.telling && (n == len(g.opening.whole()) || slices.Contains(atEnd, g)) {
			return fmt.Errorf("%s starts with lines that are in %s too, so they would count twice: leave them out of one. If they are other requests, such as health checks, join the two files and import that", g.path, f.path)
		}
	}
	return ctx.Err()
}
