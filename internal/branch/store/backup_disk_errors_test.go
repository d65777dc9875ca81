package store

import (
	"bytes"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/disk"
)

// An onceCachedFS has one bad byte in each key file. The first read of it comes from the kernel's cache, and is right.
type onceCachedFS struct {
	vfs.FS
	armed *atomic.Bool
}

type onceCachedFile struct {
	vfs.File
	fs    onceCachedFS
	reads *atomic.Int64
}

func (fs onceCachedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	if err != nil || !strings.HasPrefix(path.Base(name), disk.KeysKind) {
		return f, err
	}
	return onceCachedFile{f, fs, new(atomic.Int64)}, nil
}

func (f onceCachedFile) ReadAt(b []byte, at int64) (int, error) {
	const bad = disk.HeaderBytes + 3
	n, err := f.File.ReadAt(b, at)
	if f.fs.armed.Load() && at <= bad && bad < at+int64(n) && f.reads.Add(1) > 1 {
		b[bad-at] ^= 1
	}
	return n, err
}

// "Every block is checked on the way." A backup that the branch and `treetop backup` both
// pass replaces the last good one, so it must restore, whatever the disk did meanwhile.
func TestABackupThatIsCalledGoodRestores(t *testing.T) {
	fs := onceCachedFS{vfs.NewMem(), new(atomic.Bool)}
	s := mustOpen(t, testOptions(fs, newClock()))
	mustSend(t, s, "p", 1, one("/"+strings.Repeat("a", 1500), 1))
	settle(s)

	fs.armed.Store(true)
	var archive bytes.Buffer
	if s.Backup(t.Context(), &archive) != nil || CheckBackup(bytes.NewReader(archive.Bytes())) != nil {
		return
	}
	if _, err := Restore(vfs.NewMem(), "/restored", &archive); err != nil {
		t.Errorf("the backup was called good, but: %v", err)
	}
}

func TestAStreamedBackupThatHasChangedIsNotCalledGood(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	mustSend(t, s, "p", 1, one("/the-key", 1))
	var archive bytes.Buffer
	wantError(t, s.Backup(t.Context(), &archive), nil)
	wantError(t, CheckBackup(bytes.NewReader(archive.Bytes())), nil)
	for _, text := range []string{"/the-key", "secret_check"} {
		harmed := bytes.Clone(archive.Bytes())
		harmed[bytes.Index(harmed, []byte(text))] ^= 1
		if CheckBackup(bytes.NewReader(harmed)) == nil {
			t.Errorf("a bit of %q is flipped, and the backup is called good", text)
		}
	}
}
