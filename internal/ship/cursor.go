package ship

import (
	"bytes"
	"cmp"
	"slices"
	"time"
)

const (
	headBytes = 1024
	tailBytes = 256
	// chunkBytes bounds a batch, and so a line.
	chunkBytes = 1 << 20
)

// A cursor is how far the shipper has got in one stretch of log: all that was
// written between two rotations. Rotation changes a stretch's name, its inode
// and its encoding, and hands the old name and inode to the next stretch. So a
// cursor knows its stretch by content, and uses the inode only to break ties.
type cursor struct {
	ID     uint64
	Offset int64  // every byte before it is in exactly one batch, or was skipped on request
	Head   []byte // the first min(Offset, headBytes) bytes
	Tail   []byte // the min(Offset, tailBytes) bytes before Offset
	Inode  uint64 // of the file that held it last
	// Rotated means that it was read to its end after it had stopped being the
	// live file, and Sealed that it was then compressed, and so can grow no more.
	Rotated, Sealed bool
	// Forgotten means that the ledger has dropped its extents.
	Forgotten bool

	missedSince time.Time // zero while some file holds it
}

// A chunk is the bytes of one batch: whole lines, or part of one that is too long.
type chunk struct {
	data    []byte
	midLine bool // it starts within a line that was too long
	last    bool // the file ended before the chunk was full
}

// agree reports whether one of two heads starts with the other.
func agree(a, b []byte) bool {
	n := min(len(a), len(b))
	return n > 0 && bytes.Equal(a[:n], b[:n])
}

// sealedIn reports whether f is a compressed file that c has read to its end.
func (c *cursor) sealedIn(f *file) bool {
	return c.Sealed && f.compressor != "" && c.Inode == f.inode
}

// heldBy reports whether f has c's stretch. A copy may end before Offset, since
// the shipper can read lines that arrive between the copy and the truncation.
func (c *cursor) heldBy(f *file) (bool, error) {
	if !agree(c.Head, f.head) {
		return false, nil
	}
	if c.sealedIn(f) {
		return true, nil
	}
	tail, err := f.read(c.Offset-int64(len(c.Tail)), int64(len(c.Tail)))
	return bytes.Equal(tail, c.Tail) || !f.live() && bytes.HasPrefix(c.Tail, tail), err
}

// next returns the chunk of f that follows c, which is empty if no line is complete yet.
func (c *cursor) next(f *file) (chunk, error) {
	data, err := f.read(c.Offset, chunkBytes)
	if err != nil {
		return chunk{}, err
	}
	last := len(data) < chunkBytes
	if end := bytes.LastIndexByte(data, '\n') + 1; end > 0 || last {
		data = data[:end]
	}
	if f.live() && len(data) > 0 {
		// Had the file been truncated and filled again, these bytes would be of another stretch.
		if f.head, err = f.read(0, headBytes); err != nil {
			return chunk{}, err
		}
		held := agree(data, f.head)
		if c.Offset > 0 {
			held, err = c.heldBy(f)
		}
		if !held {
			return chunk{}, cmp.Or(err, errRotating)
		}
	}
	midLine := c.Offset > 0 && c.Tail[len(c.Tail)-1] != '\n' && c.Tail[len(c.Tail)-1] != 0
	return chunk{data, midLine, last}, nil
}

// advance moves c past data, which f holds.
func (c *cursor) advance(f *file, data []byte) {
	c.Head = append(c.Head, data[:min(len(data), headBytes-len(c.Head))]...)
	c.Tail = slices.Concat(c.Tail, data[max(0, len(data)-tailBytes):])
	c.Tail = c.Tail[max(0, len(c.Tail)-tailBytes):]
	c.Offset, c.Inode, c.Forgotten = c.Offset+int64(len(data)), f.inode, false
}
