package store

import (
	"bytes"
	"io"
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/disk"
)

// A hiccupReader fails one of its reads.
type hiccupReader struct {
	io.ReaderAt
	left int
}

func (r *hiccupReader) ReadAt(b []byte, at int64) (int, error) {
	r.left--
	if r.left == 0 {
		return 0, &fs.PathError{Op: "read", Path: "leeds.tar", Err: syscall.EIO}
	}
	return r.ReaderAt.ReadAt(b, at)
}

// The only backup is sound, but its file server fails a read just as that of an empty branch is to replace it.
func TestAFailedReadDoesNotMakeABackupSeemEmptyOrDamaged(t *testing.T) {
	backUp := func(batches uint64) *bytes.Reader {
		opts := testOptions(vfs.NewMem(), newClock())
		opts.limits = defaultLimits
		s := mustOpen(t, opts)
		for n := range batches {
			mustSend(t, s, "p", n+1, one("/a", 1))
		}
		var archive bytes.Buffer
		wantError(t, s.Backup(t.Context(), &archive), nil)
		return bytes.NewReader(archive.Bytes())
	}
	good, empty := backUp(2), backUp(0)
	fresh := must(ReadArchive(io.NewSectionReader(empty, 0, empty.Size())))
	for read, met := 1, true; met; read++ {
		file := &hiccupReader{good, read}
		old, err := ReadArchive(io.NewSectionReader(file, 0, good.Size()))
		if disk.IsDamage(err) || old != nil && fresh.Lacks(old) == nil {
			t.Errorf("the backup may be replaced after read %d has failed: %v", read, err)
		}
		met = file.left <= 0
	}
}
