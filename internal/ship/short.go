package ship

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
	bolt "go.etcd.io/bbolt"
)

// A file that ends before its stretch's cursor is either a copy that was made early, or has been cut and has gained other lines.
// A copy ends with bytes that were counted. The shipper knows those by the sums of its batches, and keeps the last recentBytes as they were.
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
func (l *outbox) endsOtherwise(f *file, c *cursor) bool {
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
	if e := l.lastExtentWithin(c, size); e.Size > 0 {
		text, err = f.read(e.Start, e.Size)
		if err != nil || xxh3.Hash(text) != e.Sum {
			return err == nil && int64(len(text)) == e.Size
		}
	}
	c.copies = append(slices.DeleteFunc(c.copies, func(v version) bool { return v.Inode == f.version.Inode }), f.version)
	return false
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
