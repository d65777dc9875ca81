package tail

// A run has its records in the order of their keys, in which a record's place is its rank. A block of text
// has Grain keys, a chunk has chunkBlocks of those, and a stripe has stripeChunks chunks. The file has:
//
//	for each stripe   its blocks of text; then for each counter, and for the shapes, a block for each chunk
//	the buckets       the records again by id, each with its rank and history; after each group, their tags
//	the index         the first key of each chunk
//
// So one counter is read in long stretches, and an id is found by one read, with nothing in memory to find it by.
// A move looks up a million ids that are mostly new, and reads only the tags for those: an eleventh of the bytes.

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sort"
	"strings"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
)

const chunkBlocks, stripeChunks, groupBuckets = 32, 16, 256

// A File is a list of blocks that have checksums. It is safe for concurrent use, also with Close.
type File interface {
	// Reader returns a function that reads a block, which is valid until its next call.
	// With ahead, most of the blocks that follow will be read too.
	Reader(ahead bool) func(block int) ([]byte, error)
	// Malformed returns the error for a block that is not what it should be.
	Malformed(block int) error
	Size() int64
	Close()
}

// A Writer adds a block to a file, and does not keep it.
type Writer func(block []byte) error

// RunInfo is what must be known of a run to read it.
type RunInfo struct {
	Number   uint64 `json:"number"`
	Keys     int    `json:"keys"`
	Grain    int    `json:"grain"`
	Counters int    `json:"counters"`
	// Cuts are those that its histories may name, and First is the place of the first that one does.
	Cuts  []uint64 `json:"cuts"`
	First int      `json:"first"`
}

func ceilDiv(n, by int) int { return (n + by - 1) / by }

func (r *RunInfo) chunkKeys() int { return r.Grain * chunkBlocks }

func (r *RunInfo) chunks() int { return ceilDiv(r.Keys, r.chunkKeys()) }

// ranksOf returns the first rank of a chunk, and the one after its last.
func (r *RunInfo) ranksOf(chunk int) (first, end int) {
	return chunk * r.chunkKeys(), min((chunk+1)*r.chunkKeys(), r.Keys)
}

// buckets is also the number of blocks of text.
func (r *RunInfo) buckets() int { return ceilDiv(r.Keys, r.Grain) }

func (r *RunInfo) bucketOf(hi uint64) int {
	bucket, _ := bits.Mul64(hi, uint64(r.buckets()))
	return int(bucket)
}

func (r *RunInfo) textBlock(i int) int {
	return i + i/(stripeChunks*chunkBlocks)*stripeChunks*(r.Counters+1)
}

// columnBlock takes a counter, or r.Counters for the shapes.
func (r *RunInfo) columnBlock(column, chunk int) int {
	first := chunk - chunk%stripeChunks
	text := min((first+stripeChunks)*chunkBlocks, r.buckets())
	return text + first*(r.Counters+1) + column*min(stripeChunks, r.chunks()-first) + chunk - first
}

func (r *RunInfo) bucketBlock(bucket int) int {
	return r.buckets() + r.chunks()*(r.Counters+1) + bucket + bucket/groupBuckets
}

func (r *RunInfo) tagsBlock(group int) int {
	return r.bucketBlock(min((group+1)*groupBuckets, r.buckets())-1) + 1
}

func (r *RunInfo) indexBlock() int { return r.tagsBlock((r.buckets()-1)/groupBuckets) + 1 }

// tagOf returns where an id lies among all buckets, to tagBits bits after the point. Tags rise with ids.
// A block of tags has as uvarints the step to each from the one before, or from the start of its group.
func (r *RunInfo) tagOf(hi uint64) uint64 {
	tag, _ := bits.Mul64(hi, uint64(r.buckets())<<tagBits)
	return tag
}

// tagBits makes an id meet another's tag about once in 130,000 look-ups.
const tagBits = 24

// A Run is one file of records.
type Run struct {
	RunInfo
	file      File
	firstKeys []string // of each chunk
	zstd      *zstd.Decoder
	// unmergeable is set once a merge has failed to read it.
	unmergeable atomic.Bool
}

// OpenRun reads a run's index. The run owns the file, unless that fails.
func OpenRun(info RunInfo, file File) (*Run, error) {
	if info.Keys < 1 || info.Grain < 1 || info.Counters > item.MaxCounters || info.First >= len(info.Cuts) {
		return nil, file.Malformed(0)
	}
	r, index := &Run{RunInfo: info, file: file}, info.indexBlock()
	block, err := file.Reader(false)(index)
	if err != nil {
		return nil, err
	}
	d := coding.Decoder{Rest: block}
	for len(d.Rest) > 0 {
		r.firstKeys = append(r.firstKeys, string(d.Bytes()))
	}
	if d.Bad || len(r.firstKeys) != r.chunks() {
		return nil, file.Malformed(index)
	}
	r.zstd, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(2), zstd.WithDecoderMaxMemory(64<<20))
	return r, err
}

// Index returns the number and the contents of the one block that OpenRun reads.
func (r *Run) Index() (block int, contents []byte) {
	for _, key := range r.firstKeys {
		contents = coding.AppendBytes(contents, []byte(key))
	}
	return r.indexBlock(), contents
}

// File returns the file that the run was opened with.
func (r *Run) File() File { return r.file }

// Close closes the file. Whoever is still reading it fails.
func (r *Run) Close() { r.file.Close() }

// A keyCursor reads keys by rank, fastest in rising order.
type keyCursor struct {
	*Run
	read      func(int) ([]byte, error)
	key, text []byte
	some      []byte // see many
	block     coding.Decoder
	next      int // the rank after that of key; 0 before the first read
}

func (r *Run) keyCursor(ahead bool) *keyCursor { return &keyCursor{Run: r, read: r.file.Reader(ahead)} }

// at returns a key, which is valid until the next call.
func (c *keyCursor) at(rank int) ([]byte, error) {
	i := rank / c.Grain
	if c.next > 0 && i == (c.next-1)/c.Grain && rank < c.next-1 {
		c.block, c.next, c.key = coding.Decoder{Rest: c.text}, i*c.Grain, c.key[:0]
	} else if c.next == 0 || i != (c.next-1)/c.Grain {
		c.next = 0
		block, err := c.read(c.textBlock(i))
		if err != nil {
			return nil, err
		}
		c.text, err = c.zstd.DecodeAll(block, c.text[:0])
		if err != nil {
			return nil, c.file.Malformed(c.textBlock(i))
		}
		c.block, c.next, c.key = coding.Decoder{Rest: c.text}, i*c.Grain, c.key[:0]
	}
	for ; c.next <= rank; c.next++ {
		shared, rest := c.block.FrontCoded()
		if c.block.Bad || shared > uint64(len(c.key)) {
			c.next = 0
			return nil, c.file.Malformed(c.textBlock(i))
		}
		c.key = append(c.key[:shared], rest...)
	}
	return c.key, nil
}

// many gives keys the n from a rank on, which must be in one block. They are valid until the next call.
func (c *keyCursor) many(rank, n int, keys *item.Keys) error {
	first, err := c.at(rank)
	if err != nil {
		return err
	}
	var parts [item.MaxKeys][3]int
	rest, length := c.block.Rest, len(first)
	parts[0] = [3]int{0, 0, length}
	for i := 1; i < n; i++ {
		shared, text := c.block.FrontCoded()
		if c.block.Bad || shared > uint64(length) {
			c.next = 0
			return c.file.Malformed(c.textBlock(rank / c.Grain))
		}
		end := len(first) + len(rest) - len(c.block.Rest)
		parts[i], length = [3]int{int(shared), end - len(text), end}, int(shared)+len(text)
	}
	c.some = append(append(c.some[:0], first...), rest[:len(rest)-len(c.block.Rest)]...)
	keys.Reset(c.some)
	for _, p := range parts[:n] {
		keys.Add(p[0], p[1], p[2])
	}
	c.key, c.next = append(c.key[:0], keys.Key(n-1)...), rank+n
	return nil
}

// search returns the first rank whose key is past, or the number of keys.
func (c *keyCursor) search(past func(key string) bool) (rank int, err error) {
	chunk := sort.Search(len(c.firstKeys), func(i int) bool { return past(c.firstKeys[i]) })
	if chunk == 0 {
		return 0, nil
	}
	first, end := c.ranksOf(chunk - 1)
	rank = first + sort.Search(end-first, func(i int) bool {
		var key []byte
		if err == nil {
			key, err = c.at(first + i)
		}
		return err != nil || past(string(key))
	})
	return rank, err
}

// ranksWith returns the range of the keys that have a prefix.
func (r *Run) ranksWith(prefix string) (first, end int, err error) {
	if prefix == "" {
		return 0, r.Keys, nil
	}
	c := r.keyCursor(false)
	first, err = c.search(func(key string) bool { return key >= prefix })
	if err == nil {
		end, err = c.search(func(key string) bool { return key >= prefix && !strings.HasPrefix(key, prefix) })
	}
	return first, end, err
}

// A key's shape is a byte: 16 × how many slashes it has, plus how many it shares with the key before it.
// Both stop at mostSlashes. So groups are added up without their keys' text.
const mostSlashes = 15

// A bucketCursor reads records by id, fastest in rising order.
type bucketCursor struct {
	*Run
	read   func(int) ([]byte, error)
	bucket int    // -1 before the first read
	ids    []byte // of the bucket
	at     int    // every id before it is below the last range
	// The records from decoded on are in rest.
	decoded int
	rest    coding.Decoder
}

func (r *Run) bucketCursor(ahead bool) *bucketCursor {
	return &bucketCursor{Run: r, read: r.file.Reader(ahead), bucket: -1}
}

func (c *bucketCursor) load(bucket int) error {
	if bucket == c.bucket {
		return nil
	}
	c.bucket = -1
	block, err := c.read(c.bucketBlock(bucket))
	if err != nil {
		return err
	}
	c.rest = coding.Decoder{Rest: block}
	c.ids, c.at, c.decoded = c.rest.Bytes(), 0, 0
	if c.rest.Bad || len(c.ids)%item.IDBytes != 0 {
		return c.file.Malformed(c.bucketBlock(bucket))
	}
	c.bucket = bucket
	return nil
}

// An idRange has the ids with first ≤ Hi ≤ last.
type idRange struct{ first, last uint64 }

// within calls f for each record in a range, dead or not, in id order. Each range must lie after the one
// before it. The history is valid only during the call.
func (c *bucketCursor) within(r idRange, f func(id item.ID, rank int, history []byte)) error {
	for bucket := c.bucketOf(r.first); bucket <= c.bucketOf(r.last); bucket++ {
		if err := c.load(bucket); err != nil {
			return err
		}
		for ; c.at < len(c.ids)/item.IDBytes; c.at++ {
			id := c.ids[c.at*item.IDBytes:]
			if hi := binary.BigEndian.Uint64(id); hi < r.first {
				continue
			} else if hi > r.last {
				break
			}
			var rank uint64
			var history []byte
			for ; c.decoded <= c.at; c.decoded++ {
				rank, history = c.rest.Uvarint(), c.rest.Bytes()
			}
			if c.rest.Bad || rank >= uint64(c.Keys) {
				c.bucket = -1
				return c.file.Malformed(c.bucketBlock(bucket))
			}
			f(item.ReadID(id), int(rank), history)
		}
	}
	return nil
}

// A tagCursor tells which of some rising ranges of ids may have a record.
type tagCursor struct {
	*Run
	read  func(int) ([]byte, error)
	tags  uint64 // how many there can be, which spares tagOf's division
	group int    // -1 before the first read
	// tag is the first that is not below the last range, or the largest number if the group has none.
	tag  uint64
	rest coding.Decoder
}

func (r *Run) tagCursor() *tagCursor {
	return &tagCursor{Run: r, read: r.file.Reader(false), tags: uint64(r.buckets()) << tagBits, group: -1}
}

// mayHave errs towards yes, also if it cannot read the tags.
func (c *tagCursor) mayHave(r idRange) bool {
	first, _ := bits.Mul64(r.first, c.tags)
	last, _ := bits.Mul64(r.last, c.tags)
	group := int(first >> tagBits / groupBuckets)
	if group != c.group {
		block, err := c.read(c.tagsBlock(group))
		c.group, c.tag, c.rest = group, uint64(group)*groupBuckets<<tagBits, coding.Decoder{Rest: block, Bad: err != nil}
		c.next()
	}
	for c.tag < first {
		c.next()
	}
	return c.tag <= last || c.rest.Bad || int(last>>tagBits/groupBuckets) != group
}

func (c *tagCursor) next() {
	if len(c.rest.Rest) == 0 {
		c.tag = math.MaxUint64
	} else {
		c.tag += c.rest.Uvarint()
	}
}

// idSteps yields ranges that cover all ids, and each have about so many of some records.
func idSteps(records, each int) func(yield func(idRange) bool) {
	return func(yield func(idRange) bool) {
		width := ^uint64(0) >> bits.Len(uint(records/each))
		for first := uint64(0); yield(idRange{first, first + width}) && first+width != ^uint64(0); {
			first += width + 1
		}
	}
}
