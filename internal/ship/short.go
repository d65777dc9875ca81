package ship

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	bolt "go.etcd.io/bbolt"
)

// A file that ends before its stretch's cursor is either a copy that was made early, or has been cut and has gained other lines.
// A copy ends with bytes that were counted. The shipper knows those by the sums of its batches, and keeps the last recentBytes as they were.
// Neither shows how a file ends within an older batch. But rotation makes short copies only for a moment, so a later one is doubted.
const recentBytes = 4 << 20

// recall starts to keep the recent text of the stretch that the live file holds.
func (c *cursor) recall(live *file) error {
	if c.recent != nil {
		return nil
	}
	size := min(recentBytes, c.Offset-c.Begin)
	text, err := live.read(c.Offset-size, size)
	if err != nil {
		return err
	} else if int64(len(text)) < size || size > 0 && !bytes.HasSuffix(text, c.Tail[max(0, len(c.Tail)-len(text)):]) {
		return errRotating
	}
	c.recent = append([]byte{}, text...)
	return nil
}

// remembersEndOf reports whether f, which is short, ends within the recent text.
func (c *cursor) remembersEndOf(f *file) bool {
	if len(c.recent) == 0 {
		return false
	}
	text, _ := f.read(c.Offset-int64(len(c.recent)), int64(len(c.recent)))
	return len(text) > 0
}

// endsOtherwise reports whether f, which is short, ends with other bytes than were counted there. A file that cannot be read shows nothing.
func (s *inventory) endsOtherwise(f *file, c *cursor) bool {
	if f.unlisted || slices.Contains(c.copies, f.version) {
		return false
	}
	text, err := f.read(c.Offset-int64(len(c.recent)), int64(len(c.recent)))
	if err != nil || !bytes.HasPrefix(c.recent, text) {
		return err == nil
	}
	size := f.version.Size
	if f.compressed() {
		size = f.start + int64(len(f.ahead)) // it has been read to its end
	}
	if e := s.outbox.lastExtentWithin(c, size); e.Size > 0 {
		text, err = f.read(e.Start, e.Size)
		if err != nil || xxh3.Hash(text) != e.Sum {
			return err == nil && int64(len(text)) == e.Size
		}
	}
	if size < c.Settled && !slices.Contains(c.Ends, size) && !s.explainsEnd(f, c, size) {
		// A plain file that is still being written may be on its way back from an archive. The next look checks it again.
		return f.compressed() || time.Since(time.Unix(0, f.version.Modified)).Abs() >= keptOpenFor
	} else if f.compressed() {
		c.addEnd(size)
	}
	c.copies = append(slices.DeleteFunc(c.copies, func(v version) bool { return v.Inode == f.version.Inode }), f.version)
	return false
}

// explainsEnd reports whether f, which has been made since its stretch settled, ends with bytes that the cursor or a longer file has too.
func (s *inventory) explainsEnd(f *file, c *cursor, size int64) bool {
	if size > c.Offset-int64(len(c.Tail)) || s.isOnItsWayOut(f) {
		return true // reachOf has compared the first, and the second is being decompressed
	}
	if len(c.Sums) > 0 && size > c.SumsFrom {
		text, err := f.read(c.SumsFrom, size-c.SumsFrom)
		if sums := lineSums(text); err != nil || len(sums) > 0 && bytes.HasPrefix(c.Sums, sums) {
			return true
		}
	}
	from := max(c.Begin, size-chunkBytes)
	ours, err := f.read(from, size-from)
	return err != nil || slices.ContainsFunc(s.files, func(other *file) bool {
		if other == f || !c.finishedIn(other) && !c.beginsLike(other) {
			return false
		}
		theirs, err := other.read(from, size-from)
		return err != nil || bytes.Equal(ours, theirs)
	})
}

func (c *cursor) addEnd(size int64) {
	if !slices.Contains(c.Ends, size) {
		c.Ends = append(c.Ends, size)
	}
}

// settle notes that rotation will make no more short copies of a rotated stretch. If lines were read
// while it was being copied, that is known only once its files have been quiet for a while.
func (s *inventory) settle(c *cursor, copies []*file) {
	if !c.Rotated || c.Settled == c.Offset || len(copies) == 0 || slices.ContainsFunc(copies, func(f *file) bool {
		return s.isOnItsWayOut(f) || f.compressed() && !c.NotesEnds || c.Copied && time.Since(time.Unix(0, f.version.Modified)) < keptOpenFor
	}) {
		return
	}
	c.Settled = c.Offset
	var longest int64
	for _, f := range copies {
		if f.compressed() {
			continue // endsOtherwise has noted its end
		}
		size := min(f.version.Size, c.Offset)
		if size < c.Offset {
			c.addEnd(size)
		}
		from := max(c.Begin, size-summedBytes)
		if text, err := f.read(from, size-from); err == nil && size > longest {
			longest, c.SumsFrom, c.Sums = size, from, lineSums(text)
		}
	}
}

// summedBytes is how much of the end of a settled stretch is known line by line.
const summedBytes = 256 << 10

// lineSums returns two bytes for each whole line of text: a sum of that line and all before it.
func lineSums(text []byte) (sums []byte) {
	var sum uint64
	for line := range bytes.Lines(wholeLines(text)) {
		sum = xxh3.HashSeed(line, sum)
		sums = binary.BigEndian.AppendUint16(sums, uint16(sum))
	}
	return sums
}

// lastExtentWithin returns the newest of c's extents that end within size bytes, or the zero extent.
func (l *outbox) lastExtentWithin(c *cursor, size int64) (found extent) {
	_ = l.db.View(func(tx *bolt.Tx) (err error) { // without it the file is only checked less
		all := tx.Bucket(extentBucket).Cursor()
		for key, raw := all.Last(); key != nil && err == nil; key, raw = all.Prev() {
			if binary.BigEndian.Uint64(raw) != c.ID {
				continue
			}
			var e extent
			e, err = decodeExtent(raw)
			if e.Start+e.Size <= size {
				found = e
				break
			}
		}
		return err
	})
	return found
}
