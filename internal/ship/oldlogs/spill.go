package oldlogs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// A spill is a temporary file with no name, which holds parsed chunks from the survey until they are counted.
// They take about a fifth of their text. It only saves time: a log for which it has no room is parsed again.
type spill struct {
	file *os.File
	room int64
	used atomic.Int64
}

// newSpill returns one that takes at most a quarter of what is free in a folder, or none if it cannot write there.
func newSpill(dir string) *spill {
	var disk unix.Statfs_t
	if unix.Statfs(dir, &disk) != nil {
		return new(spill)
	}
	file, err := os.CreateTemp(dir, "treetop-import-")
	if err != nil {
		return new(spill)
	}
	_ = os.Remove(file.Name()) // whoever can make a file can remove it
	return &spill{file: file, room: int64(disk.Bavail) * int64(disk.Bsize) / 4}
}

func (s *spill) close() {
	if s.file != nil {
		_ = s.file.Close() // nobody reads it again
	}
}

// keptChunks are those of one log, in order.
type keptChunks struct {
	spill  *spill
	chunks []keptChunk
}

// A keptChunk lacks its packed records, which are in the spill at an offset.
type keptChunk struct {
	chunk
	at, size int64
	sum      uint64
}

// add reports whether there was room.
func (k *keptChunks) add(c *chunk) bool {
	kept := keptChunk{chunk: *c, size: int64(len(c.packed)), sum: xxh3.Hash(c.packed)}
	end := k.spill.used.Add(kept.size)
	if end > k.spill.room {
		return false
	}
	kept.at, kept.packed = end-kept.size, nil
	k.chunks = append(k.chunks, kept)
	_, err := k.spill.file.WriteAt(c.packed, kept.at)
	return err == nil
}

// read calls each with the chunks.
func (k *keptChunks) read(ctx context.Context, each func(*chunk)) error {
	var packed []byte
	for _, kept := range k.chunks {
		if err := ctx.Err(); err != nil {
			return err
		}
		packed = slices.Grow(packed[:0], int(kept.size))[:kept.size]
		_, err := k.spill.file.ReadAt(packed, kept.at)
		if err == nil && xxh3.Hash(packed) != kept.sum {
			err = errors.New("it is damaged")
		}
		if err != nil {
			return fmt.Errorf("read the temporary file %s: %w", k.spill.file.Name(), err)
		}
		kept.packed = packed
		each(&kept.chunk)
	}
	return nil
}
