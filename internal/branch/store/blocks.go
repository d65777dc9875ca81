package store

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Every file but the log is a list of checksummed blocks, then an index of
// their lengths, then a trailer that finds the index.

const (
	trailerBytes = 12
	// syncBytes paces the writing of a large file. Left to the end, its sync
	// would hold up the log's for as long as the disk needs to write it all.
	// Each part goes to the disk while the next is being made.
	syncBytes = 1 << 20
)

// A blockWriter adds blocks to a file. Its first error is sticky.
type blockWriter struct {
	name           string
	file           vfs.File
	out            *bufio.Writer
	offset, synced int64
	index          []byte
	err            error
}

func (f folder) writeBlocks(name string, fill func(*blockWriter) error) error {
	return f.publish(name, func(file vfs.File) error {
		w := &blockWriter{name: name, file: file, out: bufio.NewWriterSize(file, 64<<10)}
		w.write(fileHeader(name))
		if err := fill(w); err != nil {
			return err
		}
		indexAt := w.offset
		w.write(seal(name, indexAt, w.index))
		w.write(seal(name, w.offset, binary.LittleEndian.AppendUint64(nil, uint64(indexAt))))
		if w.err != nil {
			return w.err
		}
		return w.out.Flush()
	})
}

func (w *blockWriter) write(b []byte) {
	if w.err == nil {
		_, w.err = w.out.Write(b)
	}
	w.offset += int64(len(b))
	if w.err == nil && w.offset-w.synced >= syncBytes {
		w.synced = w.offset
		_, w.err = w.file.SyncTo((w.offset - int64(w.out.Buffered())) &^ (64<<10 - 1)) // whole pages, which will not change
	}
}

// add writes a block, and returns it emptied for the next.
func (w *blockWriter) add(block []byte) []byte {
	w.index = binary.AppendUvarint(w.index, uint64(len(block)))
	block = seal(w.name, w.offset, block)
	w.write(block)
	return block[:0]
}

// A blockFile reads blocks by number. It is safe for concurrent use.
type blockFile struct {
	folder  folder
	name    string
	file    vfs.File
	size    int64
	format  uint32
	offsets []int64 // of each block, and then of the index
}

func (f folder) openBlocks(name string) (*blockFile, error) {
	file, size, format, err := f.open(name)
	if err != nil {
		return nil, err
	}
	b := &blockFile{folder: f, name: name, file: file, size: size, format: format}
	if err := b.readIndex(size - trailerBytes); err != nil {
		b.close()
		return nil, err
	}
	return b, nil
}

func (b *blockFile) readIndex(trailerAt int64) error {
	trailer, err := b.folder.readSealed(b.file, b.name, trailerAt, make([]byte, trailerBytes))
	if err != nil {
		return err
	}
	indexAt := int64(binary.LittleEndian.Uint64(trailer))
	if indexAt < headerBytes || indexAt > trailerAt {
		return b.folder.damage(b.name, trailerAt, "the index is outside the file")
	}
	index, err := b.folder.readSealed(b.file, b.name, indexAt, make([]byte, trailerAt-indexAt))
	if err != nil {
		return err
	}
	b.offsets = append(make([]int64, 0, 2+len(index)/2), headerBytes) // most lengths take two bytes
	offsets, at := b.offsets, int64(headerBytes)
	for len(index) > 0 {
		length, n := binary.Uvarint(index) // lengths are so alike that its branches are foreseen
		if n <= 0 {
			return b.folder.damage(b.name, indexAt, "the index does not fit the blocks")
		}
		at += int64(min(length, uint64(indexAt))) + 4
		offsets, index = append(offsets, at), index[n:]
	}
	b.offsets = offsets
	if b.offsets[b.blocks()] != indexAt {
		return b.folder.damage(b.name, indexAt, "the index does not fit the blocks")
	}
	return nil
}

func (b *blockFile) close() { _ = b.file.Close() } // nothing was written

func (b *blockFile) blocks() int { return len(b.offsets) - 1 }

// read returns a block, in *buf, with packRoom of capacity after it.
func (b *blockFile) read(block int, buf *[]byte) ([]byte, error) {
	if block < 0 || block >= b.blocks() {
		return nil, b.malformed(block)
	}
	n := int(b.offsets[block+1] - b.offsets[block])
	*buf = slices.Grow((*buf)[:0], n+packRoom)[:n]
	return b.folder.readSealed(b.file, b.name, b.offsets[block], *buf)
}

// aheadBytes of blocks are read at once by a reader that will need most of them.
const aheadBytes = 128 << 10

// A blockBuffer reads the blocks of one file, and keeps those that came with the last.
type blockBuffer struct {
	*blockFile
	// With ahead it reads many blocks at once, and with early it has the kernel fetch the next meanwhile.
	ahead, early bool
	first, end   int // the blocks in buf
	buf          []byte
}

// spareBuffers has the memory of closed blockBuffers. One poll of a dashboard opens dozens.
var spareBuffers = sync.Pool{New: func() any { return new([]byte) }}

func newBlockBuffer(file *blockFile) blockBuffer {
	return blockBuffer{blockFile: file, buf: *spareBuffers.Get().(*[]byte)}
}

// close closes the file. No block may be used after it.
func (b *blockBuffer) close() {
	b.blockFile.close()
	buf := b.buf
	b.buf, b.first, b.end = nil, 0, 0
	spareBuffers.Put(&buf)
}

// get returns a block, with packRoom of capacity after it. It is valid until the next call.
func (b *blockBuffer) get(block int) ([]byte, error) {
	if !b.ahead || block < 0 || block >= b.blocks() {
		return b.read(block, &b.buf)
	}
	if block < b.first || block >= b.end {
		end, most := block+1, int64(aheadBytes)
		if b.early { // a move has dozens open
			most /= 4
		}
		for end < b.blocks() && b.offsets[end+1]-b.offsets[block] <= most {
			end++
		}
		size := int(b.offsets[end] - b.offsets[block])
		b.buf, b.first, b.end = slices.Grow(b.buf[:0], size+packRoom)[:size], 0, 0
		if n, _ := b.file.ReadAt(b.buf, b.offsets[block]); n < size {
			return b.read(block, &b.buf) // the fault may lie in a later block
		}
		b.first, b.end = block, end
		if part := b.offsets[end] / aheadBytes; b.early && (block == 0 || part != b.offsets[block]/aheadBytes) {
			_ = b.file.Prefetch(part*aheadBytes, 2*aheadBytes) // only a hint
		}
	}
	start := b.offsets[b.first]
	return b.folder.unseal(b.name, b.offsets[block], b.buf[b.offsets[block]-start:b.offsets[block+1]-start])
}

// copyTo writes out the whole file, each part once its checksum has matched.
func (b *blockFile) copyTo(w io.Writer) error {
	var buf []byte
	var start int64
	for _, end := range slices.Concat(b.offsets, []int64{b.size - trailerBytes, b.size}) {
		buf = slices.Grow(buf[:0], int(end-start))[:end-start]
		if _, err := b.folder.readSealed(b.file, b.name, start, buf); err != nil {
			return err
		}
		if _, err := w.Write(buf); err != nil {
			return err
		}
		start = end
	}
	return nil
}

// length returns how many bytes a block has, without its seal.
func (b *blockFile) length(block int) int { return int(b.offsets[block+1] - b.offsets[block] - 4) }

func (b *blockFile) malformed(block int) error {
	return b.folder.damage(b.name, b.offsets[max(0, min(block, b.blocks()))], "block %d is missing or malformed", block)
}
