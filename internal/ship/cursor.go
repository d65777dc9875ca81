package ship

import (
	"bytes"
	"slices"
	"time"
)

const (
	headBytes = 1024
	tailBytes = 512
	// chunkBytes bounds a batch, and so a line.
	chunkBytes = 1 << 20
)

// A cursor is how far the shipper has got in one stretch of log: all that was written to one
// file between two truncations. Any number of files may hold a stretch, or the start of it.
type cursor struct {
	ID     uint64
	Offset int64  // every byte before it is in exactly one batch, or was skipped on request
	Begin  int64  // where the text starts; as file.begin
	Head   []byte // the first min(Offset-Begin, headBytes) bytes of text
	Tail   []byte // at most tailBytes before Offset
	Inode  uint64 // of the live file in which it was written, or 0 if that was never seen
	// Rotated means that it has been seen in a rotated file while the live file did not hold it.
	Rotated bool
	// Finished lists compressed files that hold it and have nothing beyond Offset.
	Finished []version `json:",omitempty"`
	// MissedSince is zero while some listed file holds it.
	MissedSince time.Time `json:",omitzero"`
	// Forgotten means that the ledger has dropped its extents.
	Forgotten bool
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

// beginsLike reports whether f starts as c's stretch does.
func (c *cursor) beginsLike(f *file) bool { return f.begin == c.Begin && agree(c.Head, f.head) }

// finishedIn reports whether f is known to hold c's stretch and nothing new.
func (c *cursor) finishedIn(f *file) bool {
	return f.compressed() && slices.Contains(c.Finished, f.version)
}

// A reach is how a file that begins like a stretch compares with it at the cursor.
type reach int

const (
	differs reach = iota // it has other bytes there
	shorter              // it ends before the cursor, as a copy may
	whole                // it has all that was counted
)

func (c *cursor) reachOf(f *file) (reach, error) {
	tail, err := f.read(c.Offset-int64(len(c.Tail)), int64(len(c.Tail)))
	switch {
	case err != nil || !bytes.HasPrefix(c.Tail, tail):
		return differs, err
	case len(tail) < len(c.Tail):
		return shorter, nil
	}
	return whole, nil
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
	} else if end := bytes.LastIndexByte(data, 0) + 1; end > 0 {
		data = data[:end] // a line starts where a hole ends
	}
	if len(data) > 0 && !f.compressed() {
		// Had the file been truncated and filled again, these bytes would be of another stretch.
		if reach, err := c.reachOf(f); err != nil {
			return chunk{}, err
		} else if reach != whole {
			return chunk{}, errRotating
		}
		if err := f.checkHead(); err != nil {
			return chunk{}, err
		}
	}
	midLine := len(c.Tail) > 0 && c.Tail[len(c.Tail)-1] != '\n' && c.Tail[len(c.Tail)-1] != 0
	return chunk{data, midLine, last}, nil
}

// advance moves c past data.
func (c *cursor) advance(data []byte) {
	c.Head = append(c.Head, data[:min(len(data), headBytes-len(c.Head))]...)
	c.Tail = slices.Concat(c.Tail, data[max(0, len(data)-tailBytes):])
	c.Tail = c.Tail[max(0, len(c.Tail)-tailBytes):]
	c.Offset, c.Forgotten = c.Offset+int64(len(data)), false
}
