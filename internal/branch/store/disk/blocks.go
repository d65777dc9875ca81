package disk

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Every file but the log is a list of checksummed blocks, then an index of
// their lengths, then a trailer that finds the index.

const (
	TrailerBytes = 12
	// syncBytes paces the writing of a large file. Left to the end, its sync
	// would hold up the log's for as long as the disk needs to write it all.
	// Each part goes to the disk while the next is being made.
	syncBytes = 1 << 20
)

// A BlockWriter adds blocks to a file. Its first error is sticky.
type BlockWriter struct {
	name           string
	file           vfs.File
	out            *bufio.Writer
	Offset, synced int64
	index          []byte
	Err            error
}

func (f Folder) WriteBlocks(name string, fill func(*BlockWriter) error) error {
	return f.publish(name, func(file vfs.File) error {
		w := &BlockWriter{name: name, file: file, out: bufio.NewWriterSize(file, 64<<10)}
		w.write(fileHeader(name))
		if err := fill(w); err != nil {
			return err
		}
		indexAt := w.Offset
		w.write(Seal(name, indexAt, w.index))
		w.write(Seal(name, w.Offset, binary.LittleEndian.AppendUint64(nil, uint64(indexAt))))
		if w.Err != nil {
			return w.Err
		}
		return w.out.Flush()
	})
}

func (w *BlockWriter) write(b []byte) {
	if w.Err == nil {
		_, w.Err = w.out.Write(b)
	}
	w.Offset += int64(len(b))
	if w.Err == nil && w.Offset-w.synced >= syncBytes {
		w.synced = w.Offset
		_, w.Err = w.file.SyncTo((w.Offset - int64(w.out.Buffered())) &^ (64<<10 - 1)) // whole pages, which will not change
	}
}

// Add writes a block, and returns it emptied for the next.
func (w *BlockWriter) Add(block []byte) []byte {
	w.index = binary.AppendUvarint(w.index, uint64(len(block)))
	block = Seal(w.name, w.Offset, block)
	w.write(block)
	return block[:0]
}

// A BlockFile reads blocks by number. It is safe for concurrent use.
type BlockFile struct {
	folder  Folder
	Name    string
	File    vfs.File
	Size    int64
	Format  uint32
	Offsets []int64 // of each block, and then of the index
}

func (f Folder) OpenBlocks(name string) (*BlockFile, error) {
	return f.openBlocks(name, new(blockMemory))
}

func (f Folder) openBlocks(name string, m *blockMemory) (*BlockFile, error) {
	file, size, format, err := f.open(name)
	if err != nil {
		return nil, err
	}
	b := &BlockFile{folder: f, Name: name, File: file, Size: size, Format: format}
	if err := b.readIndex(size-TrailerBytes, m); err != nil {
		b.Close()
		return nil, err
	}
	return b, nil
}

func (b *BlockFile) readIndex(trailerAt int64, m *blockMemory) error {
	trailer, err := b.folder.readSealed(b.File, b.Name, trailerAt, make([]byte, TrailerBytes))
	if err != nil {
		return err
	}
	indexAt := int64(binary.LittleEndian.Uint64(trailer))
	if indexAt < HeaderBytes || indexAt > trailerAt {
		return b.folder.Damage(b.Name, trailerAt, "the index is outside the file")
	}
	m.buf = slices.Grow(m.buf[:0], int(trailerAt-indexAt))
	index, err := b.folder.readSealed(b.File, b.Name, indexAt, m.buf[:trailerAt-indexAt])
	if err != nil {
		return err
	}
	offsets, at := append(slices.Grow(m.offsets[:0], 2+len(index)/2), HeaderBytes), int64(HeaderBytes) // most lengths take two bytes
	for len(index) > 0 {
		// Lengths are so alike that the branches are foreseen. Each read of a window opens two files, of 7,000 blocks each.
		for len(index) > 2 && index[0] >= 0x80 && index[1] < 0x80 {
			at += int64(index[0]&0x7f) + int64(index[1])<<7 + 4
			offsets, index = append(offsets, at), index[2:]
		}
		length, n := binary.Uvarint(index)
		if n <= 0 {
			return b.folder.Damage(b.Name, indexAt, "the index does not fit the blocks")
		}
		at += int64(min(length, uint64(indexAt))) + 4
		offsets, index = append(offsets, at), index[n:]
	}
	b.Offsets, m.offsets = offsets, offsets
	if b.Offsets[b.Blocks()] != indexAt {
		return b.folder.Damage(b.Name, indexAt, "the index does not fit the blocks")
	}
	return nil
}

func (b *BlockFile) Close() { _ = b.File.Close() } // nothing was written

func (b *BlockFile) Blocks() int { return len(b.Offsets) - 1 }

// Read returns a block, in *buf, with packRoom of capacity after it.
func (b *BlockFile) Read(block int, buf *[]byte) ([]byte, error) {
	if block < 0 || block >= b.Blocks() {
		return nil, b.Malformed(block)
	}
	n := int(b.Offsets[block+1] - b.Offsets[block])
	*buf = slices.Grow((*buf)[:0], n+packRoom)[:n]
	return b.folder.readSealed(b.File, b.Name, b.Offsets[block], *buf)
}

// AheadBytes of blocks are read at once by a reader that will need most of them.
const AheadBytes = 128 << 10

// A BlockBuffer reads the blocks of one file, and keeps those that came with the last.
type BlockBuffer struct {
	*BlockFile
	// With ahead it reads many blocks at once, and with early it has the kernel fetch the next meanwhile.
	Ahead, Early bool
	First, End   int // the blocks in buf
	Buf          []byte
	borrowed     *blockMemory
}

// blockMemory is the room for a file's blocks and for its index.
type blockMemory struct {
	buf     []byte
	offsets []int64
}

// spareMemory has that of closed BlockBuffers. One poll of a dashboard opens hundreds.
var spareMemory = sync.Pool{New: func() any { return new(blockMemory) }}

func NewBlockBuffer(file *BlockFile) BlockBuffer {
	m := spareMemory.Get().(*blockMemory)
	return BlockBuffer{BlockFile: file, Buf: m.buf, borrowed: m}
}

// OpenBuffered opens a file for one reader, which leaves little garbage.
func (f Folder) OpenBuffered(name string) (BlockBuffer, error) {
	m := spareMemory.Get().(*blockMemory)
	file, err := f.openBlocks(name, m)
	return BlockBuffer{BlockFile: file, Buf: m.buf, borrowed: m}, err
}

// Close closes the file. No block may be used after it, and no offset.
func (b *BlockBuffer) Close() {
	b.BlockFile.Close()
	if b.borrowed != nil {
		b.borrowed.buf = b.Buf
		spareMemory.Put(b.borrowed)
	}
	b.Buf, b.borrowed, b.First, b.End = nil, nil, 0, 0
}

// Get returns a block, with packRoom of capacity after it. It is valid until the next call.
func (b *BlockBuffer) Get(block int) ([]byte, error) {
	if !b.Ahead || block < 0 || block >= b.Blocks() {
		return b.Read(block, &b.Buf)
	}
	if block < b.First || block >= b.End {
		end, most := block+1, int64(AheadBytes)
		if b.Early { // a move has dozens open
			most /= 4
		}
		for end < b.Blocks() && b.Offsets[end+1]-b.Offsets[block] <= most {
			end++
		}
		size := int(b.Offsets[end] - b.Offsets[block])
		b.Buf, b.First, b.End = slices.Grow(b.Buf[:0], size+packRoom)[:size], 0, 0
		if n, _ := b.File.ReadAt(b.Buf, b.Offsets[block]); n < size {
			return b.Read(block, &b.Buf) // the fault may lie in a later block
		}
		b.First, b.End = block, end
		if part := b.Offsets[end] / AheadBytes; b.Early && (block == 0 || part != b.Offsets[block]/AheadBytes) {
			_ = b.File.Prefetch(part*AheadBytes, 2*AheadBytes) // only a hint
		}
	}
	start := b.Offsets[b.First]
	return b.folder.unseal(b.Name, b.Offsets[block], b.Buf[b.Offsets[block]-start:b.Offsets[block+1]-start])
}

// CopyTo writes out the whole file, each part once its checksum has matched.
func (b *BlockFile) CopyTo(w io.Writer) error {
	var buf []byte
	var start int64
	for _, end := range slices.Concat(b.Offsets, []int64{b.Size - TrailerBytes, b.Size}) {
		buf = slices.Grow(buf[:0], int(end-start))[:end-start]
		if _, err := b.folder.readSealed(b.File, b.Name, start, buf); err != nil {
			return err
		}
		if _, err := w.Write(buf); err != nil {
			return err
		}
		start = end
	}
	return nil
}

// Length returns how many bytes a block has, without its seal.
func (b *BlockFile) Length(block int) int { return int(b.Offsets[block+1] - b.Offsets[block] - 4) }

func (b *BlockFile) Malformed(block int) error {
	return b.folder.Damage(b.Name, b.Offsets[max(0, min(block, b.Blocks()))], "block %d is missing or malformed", block)
}

// VerifyBlocks reads all of a file, and checks every checksum.
func (f Folder) VerifyBlocks(name string) error {
	file, err := f.OpenBlocks(name)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.CopyTo(io.Discard)
}

// OpenAgain opens the file for a reader that may outlive k. Its header and index were read before, and may have gone bad since.
// With borrow, one that has been deleted is read through k's own handle, which fails once k is closed.
func (k *BlockFile) OpenAgain(borrow bool) (*BlockFile, error) {
	again := *k
	file, err := k.folder.FS.Open(k.folder.Path(k.Name), keepAccessTime{})
	if errors.Is(err, fs.ErrNotExist) && borrow {
		file, err = borrowedFile{k.File}, nil
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil, k.folder.Damage(k.Name, 0, "the file is missing")
	}
	again.File = file
	return &again, err
}

// A borrowedFile is closed by its owner.
type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }
