package ship

import (
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// claim shows the other shippers of this machine that this one reads the log under its name, and reports whether another does.
// The branch would tell them too, but only when both had counted some lines.
//
// The sign is a shared lock on one byte of the log's folder. It needs no right to write there, and ends with the process.
// Where it cannot be had, the shipper goes on without it.
func (s *shipper) claim() (shared bool) {
	if s.claimed == nil {
		s.claimed, _ = os.Open(filepath.Dir(s.Log))
	}
	lock := unix.Flock_t{Type: unix.F_RDLCK, Start: int64(xxh3.HashString(s.Name+"/"+filepath.Base(s.Log)) >> 2), Len: 1}
	if s.claimed == nil || unix.FcntlFlock(s.claimed.Fd(), unix.F_OFD_SETLK, &lock) != nil {
		return false
	}
	lock.Type = unix.F_WRLCK
	return unix.FcntlFlock(s.claimed.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}

// unclaim unlocks first, since a child process that is being started shares the open folder for a moment.
func (s *shipper) unclaim() {
	if s.claimed != nil {
		_ = unix.FcntlFlock(s.claimed.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK})
		s.claimed.Close()
	}
}
