package ship

import (
	"bytes"
	"slices"
	"time"
)

const (
	// A stretch is known by its first and its last lines: as many as cover these sizes. The lines are whole,
	// because a web client chooses any amount of a line, but not the time that the server writes in it.
	headBytes = 1024
	tailBytes = 512
	// chunkBytes bounds a batch, and so a line.
	chunkBytes = 1 << 20
)

// lineEnds are the bytes after which a line starts. Zeros are the hole that a truncation or a power cut leaves.
const lineEnds = "\n\x00"

var newline = []byte{'\n'}

// A cursor is how far the shipper has got in one stretch of log: all that was written to one
// file between two truncations. Any number of files may hold a stretch, or the start of it.
type cursor struct {
	ID     uint64
	Offset int64  // every byte before it is in exactly one batch, or was skipped on request
	Begin  int64  // where the text starts; as file.begin
	Head   []byte // headOf the text before Offset
	Tail   []byte // tailOf the text before Offset
	Inode  uint64 // of the live file in which it was written, or 0 if that was never seen
	// Twin is the inode of the file in which it was written, if that was first seen as the younger of two rotated twins.
	Twin uint64 `json:",omitempty"`
	// Rotated means that it has been seen in a rotated file while the live file did not hold it.
	Rotated bool
	// Held means that the server had not closed that file at the last look, so it may have gained more lines.
	Held bool `json:",omitempty"`
	// Copied means that a rotated file was being made of it while it was read. Only then can a copy be short.
	Copied bool `json:",omitempty"`
	// Early has the times of the copies that were seen finished while the live file still held it. Those do not show that it was rotated.
	Early []int64 `json:",omitempty"`
	// Settled is the Offset at which rotation had made all its short copies, or 0. Ends are the sizes of those.
	Settled int64   `json:",omitempty"`
	Ends    []int64 `json:",omitempty"`
	// NotesEnds is false for a stretch of an earlier build, which did not note where a compressed copy ends.
	NotesEnds bool `json:",omitempty"`
	// Sums are the lineSums of its last lines at that time, which start at SumsFrom.
	Sums     []byte `json:",omitempty"`
	SumsFrom int64  `json:",omitempty"`
	// Edited means that a file has contradicted it. A shorter file that begins like it is then no longer taken for a copy.
	Edited bool `json:",omitempty"`
	// Picked names the files that were made of some of its lines while it was live.
	Picked []headSum `json:",omitempty"`
	// Finished lists compressed files that hold it and have nothing beyond Offset.
	Finished []version `json:",omitempty"`
	// MissedSince is zero while some listed file holds it.
	MissedSince time.Time `json:",omitzero"`
	// Forgotten means that the outbox has dropped its extents.
	Forgotten bool

	// These are not saved. recent is the text just before Offset, until the stretch has been seen rotated.
	recent []byte
	// copies are the short files that have been checked against the recorded batches.
	copies []version
	// time is what latest found when the Offset was timedAt.
	time, timedAt int64
}

// A chunk is the bytes of one batch: whole lines, or part of one that is too long.
type chunk struct {
	data     []byte
	midLine  bool   // it starts within a line that was too long
	last     bool   // the file ended before the chunk was full
	statusAt places // as the lines before it have shown
	unfit    int    // as lineCounts.unfit of the lines before it
}

// headOf returns the whole lines that start in the first headBytes of text. It cuts a line that is too long.
func headOf(text []byte) []byte {
	text = text[:min(len(text), chunkBytes)]
	from := min(len(text), headBytes-1)
	if end := bytes.IndexAny(text[from:], lineEnds); end >= 0 {
		text = text[:from+end+1]
	} else if len(text) < chunkBytes {
		text = wholeLines(text)
	}
	return bytes.Clone(text)
}

// tailOf returns the last tailBytes of text, and more before them, back to the end of the previous line.
func tailOf(text []byte) []byte {
	text = text[max(0, len(text)-chunkBytes):]
	start := bytes.LastIndexAny(text[:max(0, len(text)-tailBytes)], lineEnds)
	return bytes.Clone(text[max(0, start):])
}

func wholeLines(text []byte) []byte { return text[:bytes.LastIndexByte(text, '\n')+1] }

// agree reports whether one of two heads starts with the other.
func agree(a, b []byte) bool {
	n := min(len(a), len(b))
	return n > 0 && bytes.Equal(a[:n], b[:n])
}

// beginsLike reports whether f starts as c's stretch does.
func (c *cursor) beginsLike(f *file) bool { return f.begin == c.Begin && agree(c.Head, f.head) }

// writtenIn reports whether f, which begins like c's stretch, is the file that the server wrote it to.
func (c *cursor) writtenIn(f *file) bool { return f.id.inode == c.Inode && !f.compressed() }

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
	}
	// A file that has just been wiped may have no line, and must not pass for one that has been read to its end.
	if err := f.checkHead(); err != nil {
		return chunk{}, err
	}
	midLine := len(c.Tail) > 0 && c.Tail[len(c.Tail)-1] != '\n' && c.Tail[len(c.Tail)-1] != 0
	return chunk{data: data, midLine: midLine, last: last}, nil
}

// advance moves c past data.
func (c *cursor) advance(data []byte) {
	if len(c.Head) < headBytes {
		c.Head = headOf(slices.Concat(c.Head, data))
	}
	if c.recent != nil {
		if len(c.recent) > 2*recentBytes {
			c.recent = bytes.Clone(c.recent[len(c.recent)-recentBytes:])
		}
		c.recent = append(c.recent, data...)
	}
	c.Tail = tailOf(slices.Concat(c.Tail, data))
	c.Offset, c.Forgotten = c.Offset+int64(len(data)), false
}
