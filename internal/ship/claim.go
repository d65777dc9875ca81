package ship

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// A claim shows the other shippers of a machine that this one reads a log under a name, and that it
// adds the log's lines to some counters of a branch. Each is a shared lock on a byte of the log's
// folder, so it needs no right to write there.
type claim struct{ folder *os.File }

// claimLog fails if another shipper has any part of the claim. Where no lock can be had, it returns nil.
func claimLog(config Config) (*claim, error) {
	folder, err := os.Open(filepath.Dir(config.Log))
	if err != nil {
		return nil, nil
	}
	c := &claim{folder}
	isShared := func(parts ...string) bool {
		at := int64(xxh3.HashString(strings.Join(append(parts, filepath.Base(config.Log)), "/")) >> 2)
		rival := unix.Flock_t{Type: unix.F_WRLCK, Start: at, Len: 1}
		return unix.FcntlFlock(folder.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: at, Len: 1}) == nil &&
			unix.FcntlFlock(folder.Fd(), unix.F_OFD_GETLK, &rival) == nil && rival.Type != unix.F_UNLCK
	}
	isCounted := func(counter string) bool { return isShared(config.Branch, config.Rules.Pattern, counter) }
	if isShared(config.Name) || slices.ContainsFunc(config.Rules.Counters, isCounted) {
		c.release()
		return nil, fmt.Errorf("another shipper is reading %s, so its lines would count twice: stop that one first", config.Log)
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
