package tail

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/klauspost/compress/zstd"

	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
)

var errDisorder = errors.New("the records of a new run are out of order, or differ between its two halves")

// A runWriter takes a run's records in the order of their keys, and then again in that of their ids.
// Its first error is sticky.
type runWriter struct {
	info RunInfo
	live []int
	add  Writer
	pace func() error
	err  error
	zstd *zstd.Encoder

	previous, text, packed, index []byte
	// columns has the stripe's blocks, by column and chunk.
	columns [item.MaxCounters + 1][stripeChunks][]byte
	empty   [item.MaxCounters]int // lists that are still to be added to each counter's block
	pieces  []Piece

	bucket, placed     int
	lastID             item.ID
	lastTag            uint64
	ids, records, tags []byte
}

func newRunWriter(config *Config, number uint64, edges Edges, add Writer, pace func() error) *runWriter {
	w := &runWriter{
		info: RunInfo{Number: number, Grain: config.Grain, Counters: config.Counters, Cuts: edges.Cuts, First: len(edges.Cuts)},
		live: make([]int, len(edges.Cuts)), add: add, pace: pace,
	}
	w.zstd, w.err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(64<<10), zstd.WithLowerEncoderMem(true))
	return w
}

func (w *runWriter) write(block []byte) {
	if w.err == nil {
		w.err = cmp.Or(w.add(block), w.pace())
	}
}

// addKey takes a history that Edges.append has encoded, and returns the record's rank.
func (w *runWriter) addKey(key, history []byte) (rank int) {
	r := &w.info
	rank, shared := r.Keys, coding.SharedPrefix(w.previous, key)
	if bytes.Compare(key[shared:], w.previous[shared:]) <= 0 {
		w.err = cmp.Or(w.err, errDisorder)
	}
	chunk := rank / r.chunkKeys() % stripeChunks
	shapes := &w.columns[r.Counters][chunk]
	if rank%r.chunkKeys() == 0 {
		w.index, *shapes = coding.AppendBytes(w.index, key), append(*shapes, 0) // so that no block of shapes is all 0xFF
	}
	slashes := bytes.Count(key[:shared], slash)
	*shapes = append(*shapes, byte(16*min(slashes+bytes.Count(key[shared:], slash), mostSlashes)+min(slashes, mostSlashes)))
	w.previous = append(w.previous[:shared], key[shared:]...)
	if rank%r.Grain == 0 {
		shared = 0
	}
	w.text = coding.AppendFrontCoded(w.text, key, shared)

	d := coding.Decoder{Rest: history}
	w.pieces = w.pieces[:0]
	for counter := range r.Counters {
		list := d.Rest
		if len(list) > 0 {
			w.pieces = readList(&d, w.pieces, counter, r.Cuts)
		}
		if len(list) == 0 || list[0] == 0 {
			w.empty[counter]++
			continue
		}
		column := &w.columns[counter][chunk]
		*column, w.empty[counter] = append(appendEmpty(*column, w.empty[counter]), list[:len(list)-len(d.Rest)]...), 0
	}
	first, last := cutsOf(w.pieces)
	r.First = min(r.First, cutsUpTo(r.Cuts, first)-1)
	w.live[cutsUpTo(r.Cuts, last)-1]++

	r.Keys++
	if r.Keys%r.Grain == 0 {
		w.flushText()
	}
	if r.Keys%r.chunkKeys() == 0 {
		w.endChunk()
	}
	if r.Keys%(stripeChunks*r.chunkKeys()) == 0 {
		w.flushStripe()
	}
	return rank
}

var slash = []byte{'/'}

// cutsOf returns the first and the last cut of a history that is not empty.
func cutsOf(history []Piece) (first, last uint64) {
	first = history[0].Cut
	for _, p := range history {
		first, last = min(first, p.Cut), max(last, p.Cut)
	}
	return first, last
}

func (w *runWriter) flushText() {
	if len(w.text) > 0 && w.err == nil {
		w.packed = w.zstd.EncodeAll(w.text, w.packed[:0])
		w.write(w.packed)
	}
	w.text = w.text[:0]
}

// endChunk adds the empty lists at the end of the last key's chunk.
func (w *runWriter) endChunk() {
	chunk := (w.info.Keys - 1) / w.info.chunkKeys() % stripeChunks
	for counter, lists := range w.empty {
		w.columns[counter][chunk], w.empty[counter] = appendEmpty(w.columns[counter][chunk], lists), 0
	}
}

func (w *runWriter) flushStripe() {
	for column := range w.columns {
		for chunk, block := range &w.columns[column] {
			if len(block) > 0 {
				w.write(block)
				w.columns[column][chunk] = block[:0]
			}
		}
	}
}

// endKeys is called after the last addKey.
func (w *runWriter) endKeys() {
	w.flushText()
	w.endChunk()
	w.flushStripe()
}

func (w *runWriter) addID(id item.ID, rank int, history []byte) {
	if w.placed > 0 && id.Compare(w.lastID) <= 0 {
		w.err = cmp.Or(w.err, errDisorder)
	}
	w.flushBuckets(w.info.bucketOf(id.Hi))
	w.ids, w.records = id.Append(w.ids), coding.AppendBytes(binary.AppendUvarint(w.records, uint64(rank)), history)
	w.tags = binary.AppendUvarint(w.tags, w.info.tagOf(id.Hi)-w.lastTag)
	w.lastID, w.lastTag = id, w.info.tagOf(id.Hi)
	w.placed++
}

func (w *runWriter) flushBuckets(end int) {
	for ; w.bucket < end; w.bucket++ {
		w.packed = append(coding.AppendBytes(w.packed[:0], w.ids), w.records...)
		w.write(w.packed)
		w.ids, w.records = w.ids[:0], w.records[:0]
		if next := w.bucket + 1; next%groupBuckets == 0 || next == w.info.buckets() {
			w.write(w.tags)
			w.tags, w.lastTag = w.tags[:0], uint64(next)<<tagBits
		}
	}
}

func (w *runWriter) finish() (PartInfo, error) {
	if w.placed != w.info.Keys {
		w.err = cmp.Or(w.err, errDisorder)
	}
	w.flushBuckets(w.info.buckets())
	w.write(w.index)
	return PartInfo{w.info, w.live}, w.err
}
