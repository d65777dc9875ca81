package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/branch/store/disk"
)

// Until its first write the upgraded branch has left the folder in a format that the older release opens.
func TestAnOlderReleaseAndThisOneShutEachOtherOut(t *testing.T) {
	opts := testOptions(vfs.Default, newClock())
	opts.Dir = t.TempDir()
	file := must(os.Create(filepath.Join(opts.Dir, disk.LockName)))
	defer file.Close()
	// This kind of lock conflicts as one of another process would.
	lock := func(how int16) error { return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: how}) }

	wantError(t, lock(unix.F_WRLCK), nil)
	_, err := Open(opts)
	wantError(t, err, unix.EWOULDBLOCK)
	wantError(t, lock(unix.F_UNLCK), nil)

	s := mustOpen(t, opts)
	wantError(t, lock(unix.F_WRLCK), unix.EWOULDBLOCK)
	wantError(t, s.Close(), nil)
	wantError(t, lock(unix.F_WRLCK), nil)
}
