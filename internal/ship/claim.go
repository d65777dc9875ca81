package ship

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// A claim shows the other shippers of a machine that this one reads a log under a name. It is a
// shared lock on a byte of the log's folder, so it needs no right to write there.
type claim struct{ folder *os.File }

// claimLog fails if another shipper has the claim. Where no lock can be had, it returns nil.
func claimLog(log, name string) (*claim, error) {
	folder, err := os.Open(filepath.Dir(log))
	if err != nil {
		return nil, nil
	}
	c, at := &claim{folder}, int64(xxh3.HashString(name+"/"+filepath.Base(log))>>2)
	rival := unix.Flock_t{Type: unix.F_WRLCK, Start: at, Len: 1}
	if unix.FcntlFlock(folder.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: at, Len: 1}) == nil &&
		unix.FcntlFlock(folder.Fd(), unix.F_OFD_GETLK, &rival) == nil && rival.Type != unix.F_UNLCK {
		c.release()
		return nil, fmt.Errorf("another shipper is reading %s as %q, so its lines would count twice: stop that one first", log, name)
	}
	return c, nil
}

// release unlocks first, since a child process that is being started shares the folder for a moment.
func (c *claim) release() {
	if c != nil {
		_ = unix.FcntlFlock(c.folder.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK})
		c.folder.Close()
	}
}
