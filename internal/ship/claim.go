package ship

import (
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// claim shows the other shippers of this machine that this one reads the log under its name, and reports whether it must give way:
// one that takes up the log anew to any other, and any to such a one.
// The branch would tell them too, but only when both had counted some lines.
//
// The sign is a shared lock on a byte of the log's folder, and on the next too for one that is new. It needs no right to write there, and ends with the process.
// Where it cannot be had, the shipper goes on without it.
func (s *shipper) claim(anew bool) (taken bool) {
	if s.claimed == nil {
		s.claimed, _ = os.Open(filepath.Dir(s.Log))
	}
	lock := unix.Flock_t{Type: unix.F_RDLCK, Start: int64(xxh3.HashString(s.Name+"/"+filepath.Base(s.Log)) >> 2), Len: 1}
	rival := unix.Flock_t{Type: unix.F_WRLCK, Start: lock.Start + 1, Len: 1}
	if anew {
		lock.Len, rival.Start = 2, lock.Start
	}
	if s.claimed == nil || unix.FcntlFlock(s.claimed.Fd(), unix.F_OFD_SETLK, &lock) != nil {
		return false
	}
	return unix.FcntlFlock(s.claimed.Fd(), unix.F_OFD_GETLK, &rival) == nil && rival.Type != unix.F_UNLCK
}

// unclaim unlocks first, since a child process that is being started shares the open folder for a moment.
func (s *shipper) unclaim() {
	if s.claimed != nil {
		_ = unix.FcntlFlock(s.claimed.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK})
		s.claimed.Close()
	}
}
