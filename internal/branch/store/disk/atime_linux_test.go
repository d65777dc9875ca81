package disk

import (
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func TestReadingAFileDoesNotChangeItsInode(t *testing.T) {
	f, name, long := Folder{vfs.Default, t.TempDir()}, FileName(BaselineKind, 1), time.Unix(1e9, 0)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	check(f.WriteBlocks(name, func(w *BlockWriter) error { w.Add([]byte("block")); return nil }))
	check(os.Chtimes(f.Path(name), long, time.Time{}))
	file, err := f.OpenBlocks(name)
	check(err)
	defer file.Close()
	again, err := file.OpenAgain(false)
	check(err)
	defer again.Close()
	_, err = again.Read(0, new([]byte))
	check(err)
	var stat unix.Stat_t
	check(unix.Stat(f.Path(name), &stat))
	if read := time.Unix(stat.Atim.Unix()); !read.Equal(long) {
		t.Errorf("its time of access has moved to %v", read)
	}
}
