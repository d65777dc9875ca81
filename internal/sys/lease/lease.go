// Package lease asks Linux whether a file is still being written.
package lease

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// HasWriter reports whether some process has the file open for writing, since the kernel then
// refuses a lease. It tells only the file's owner, or a process with CAP_LEASE. A network's file
// system refuses leases for other reasons too.
func HasWriter(file *os.File) (has, known bool) {
	var system unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &system) != nil ||
		slices.Contains([]uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC}, uint32(system.Type)) {
		return false, false
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // closing the file ends it too
	}
	has = errors.Is(err, unix.EAGAIN)
	return has, has || err == nil
}
