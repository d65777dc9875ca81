package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// keepAccessTime opens a file so that reading it writes nothing. Otherwise its first read changes its inode, and on ext4
// that can wait for another file's sync, even if all that is read is in the kernel's cache.
type keepAccessTime struct{}

func (keepAccessTime) Apply(file vfs.File) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_, _ = unix.FcntlInt(fd, unix.F_SETFL, unix.O_NOATIME) // only the file's owner may
	}
}
