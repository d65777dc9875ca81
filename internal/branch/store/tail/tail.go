// Package tail keeps on disk the counts of the keys for which a branch has no room in memory.
//
// A key's value in any window is its part in memory plus its part in the tail. So an update never reads
// the tail, and a key that returns keeps its whole count. Three invariants carry the rest:
//
//   - A Tail never changes. Moving keys into it (move.go) or merging its files (merge.go) makes another,
//     so a snapshot just points to one, and whatever is learned about a selection stays true.
//   - A key has at most one live record in a Tail. When it moves a second time, the new record takes
//     over the old one's history, and the old one is marked dead.
//   - A history is cut only at the edges that windows can have (history.go), so it is exact in each.
//
// Records are kept in runs: files that have them in the order of their keys, for prefixes, filters and
// groups, and again in the order of their ids (run.go). A Selection reads some of them (selection.go),
// and a Join adds that to what memory has (join.go).
//
// The package knows files only as lists of blocks. Their names, checksums and syncs are the store's.
package tail

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
)

// MaxTotal bounds each counter of a record, over its whole history. A larger key stays in memory.
const MaxTotal = 1 << 40

// Limits affect cost, never an answer.
type Limits struct {
	Grain      int // keys in a block of a new run
	MoveBytes  int // of the histories that one move holds in memory
	RunKeys    int // beyond which runs are not merged
	RunBytes   int64
	Head       int // how many of its largest records a selection remembers, unless it needs more
	MostHead   int // a longer result is streamed
	Sampled    int // keys under a prefix, beyond which a filter reads them all only if it must
	Known      int // ids or fingerprints whose records are remembered
	CacheBytes int // of all selections
	Groups     int
}

// DefaultLimits suit 100 million keys.
var DefaultLimits = Limits{
	Grain: 128, MoveBytes: 40 << 20, RunKeys: 20_000_000, RunBytes: 2 << 30, Head: 1 << 12, MostHead: 1 << 17,
	Sampled: 1 << 20, Known: 1 << 17, CacheBytes: 12 << 20, Groups: 5 << 18,
}

// A Config is what all the Tails of one store share.
type Config struct {
	Secret   item.Secret
	Counters int
	Limits
	// These are called between the steps of a long read, a move and a merge. An error ends the work.
	Read, Moving, Background func() error

	// These are held for a pass over a column, and over the keys. Several at once would all end late.
	columnTurn, keysTurn sync.Mutex
}

// A Tail is a set of runs, and says which of their records are live. It is safe for concurrent use.
type Tail struct {
	config *Config
	parts  []*runPart // oldest first

	mu          sync.Mutex
	records     map[item.ID]*liveRecord // of the ids that were looked up lately; nil if there is none
	recordBytes int
	selections  map[Query]*Selection
	uses        uint64
}

// A runPart is a run as one Tail has it.
type runPart struct {
	*Run
	dead bitmap // by rank; nil if none is
	// live counts the other records by the last cut of their history.
	live []int
}

func newTail(config *Config, parts []*runPart) *Tail {
	return &Tail{config: config, parts: parts, selections: map[Query]*Selection{}}
}

// Empty returns a Tail with no records.
func Empty(config *Config) *Tail { return newTail(config, nil) }

// A PartInfo is what a checkpoint says of a run.
type PartInfo struct {
	RunInfo
	Live []int `json:"live"`
}

// Info describes the runs. With WriteDead, it is all that Open needs.
func (t *Tail) Info() (parts []PartInfo) {
	for _, p := range t.parts {
		parts = append(parts, PartInfo{p.RunInfo, p.live})
	}
	return parts
}

// Runs returns the runs, oldest first.
func (t *Tail) Runs() (runs []*Run) {
	for _, p := range t.parts {
		runs = append(runs, p.Run)
	}
	return runs
}

// WriteDead writes a block for each run, which says which of its records are dead.
func (t *Tail) WriteDead(add Writer) error {
	var block []byte
	for _, p := range t.parts {
		block = binary.AppendUvarint(block[:0], uint64(len(p.dead)))
		for _, word := range p.dead {
			block = binary.LittleEndian.AppendUint64(block, word)
		}
		if err := add(block); err != nil {
			return err
		}
	}
	return nil
}

// Open returns the Tail that had this Info, these runs and this file from WriteDead.
func Open(config *Config, infos []PartInfo, runs []*Run, dead File) (*Tail, error) {
	var parts []*runPart
	read := dead.Reader(false)
	for i, run := range runs {
		block, err := read(i)
		if err != nil {
			return nil, err
		}
		p, d := &runPart{Run: run, live: infos[i].Live}, coding.Decoder{Rest: block}
		words := d.Uvarint()
		if d.Bad || uint64(len(d.Rest)) != 8*words || words != 0 && int(words) != wordsFor(run.Keys) || len(p.live) != len(run.Cuts) {
			return nil, dead.Malformed(i)
		}
		if words > 0 {
			p.dead = newBitmap(run.Keys)
		}
		for w := range p.dead {
			p.dead[w] = binary.LittleEndian.Uint64(d.Rest[8*w:])
		}
		parts = append(parts, p)
	}
	return newTail(config, parts), nil
}

// Keys returns how many records have a value after a horizon.
func (t *Tail) Keys(horizon uint64) (keys int) {
	for _, p := range t.parts {
		keys += p.liveAfter(horizon)
	}
	return keys
}

// Bytes returns the size of the runs.
func (t *Tail) Bytes() (size int64) {
	for _, p := range t.parts {
		size += p.file.Size()
	}
	return size
}

func (p *runPart) liveAfter(horizon uint64) (keys int) {
	for _, n := range p.live[cutsUpTo(p.Cuts, horizon):] {
		keys += n
	}
	return keys
}

// clone returns a part in which records may be marked dead.
func (p *runPart) clone() *runPart {
	c := &runPart{Run: p.Run, dead: newBitmap(p.Keys), live: slices.Clone(p.live)}
	copy(c.dead, p.dead)
	return c
}

// A bitmap is a set of ranks. A nil one is empty.
type bitmap []uint64

func wordsFor(n int) int { return (n + 63) / 64 }

func newBitmap(n int) bitmap { return make(bitmap, wordsFor(n)) }

func (b bitmap) has(i int) bool { return b != nil && b[i/64]>>(i%64)&1 == 1 }

func (b bitmap) set(i int) { b[i/64] |= 1 << (i % 64) }

// nth returns the member that has n others between from and itself. There must be one.
func (b bitmap) nth(from, n int) int {
	i := from / 64
	word := b[i] >> (from % 64) << (from % 64)
	for ; n >= bits.OnesCount64(word); word = b[i] {
		n, i = n-bits.OnesCount64(word), i+1
	}
	for range n {
		word &= word - 1
	}
	return 64*i + bits.TrailingZeros64(word)
}
