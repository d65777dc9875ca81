package ship

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// A logClaim shows the other shippers of a machine that this one reads a log under a name, and that it
// adds the log's lines to some counters of a branch. Each is a shared lock on a byte of the log's
// folder, so it needs no right to write there.
type logClaim struct{ folder *os.File }

// claimLog fails if another shipper has any part of the claim. Where no lock can be had, it returns nil.
func claimLog(config Config) (*logClaim, error) {
	folder, err := os.Open(filepath.Dir(config.Log))
	if err != nil {
		return nil, nil
	}
	c := &logClaim{folder}
	isShared := func(parts ...string) bool {
		at := claimedByte(config.Log, parts...)
		return unix.FcntlFlock(folder.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: at, Len: 1}) == nil && isHeld(folder, at)
	}
	isShared() // every shipper of the log holds this byte, for isOfNeighbour
	isCounted := func(counter string) bool { return isShared(config.Branch, config.Rules.Pattern, counter) }
	if isShared(config.Name) || slices.ContainsFunc(config.Rules.Counters, isCounted) {
		c.release()
		return nil, fmt.Errorf("another shipper is reading %s, so its lines would count twice: stop that one first", config.Log)
	}
	return c, nil
}

// isClaimed reports whether some shipper has a claim on a log.
func isClaimed(log string) bool {
	folder, err := os.Open(filepath.Dir(log))
	if err != nil {
		return false
	}
	defer folder.Close()
	return isHeld(folder, claimedByte(log))
}

// isShipped is isClaimed for a log that may be a link to the claimed one.
func isShipped(log string) bool { return slices.ContainsFunc(livePaths(log), isClaimed) }

// release unlocks first, since a child process that is being started shares the folder for a moment.
func (c *logClaim) release() {
	if c != nil {
		_ = unix.FcntlFlock(c.folder.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK})
		c.folder.Close()
	}
}

func claimedByte(log string, parts ...string) int64 {
	return int64(xxh3.HashString(strings.Join(append(parts, filepath.Base(log)), "/")) >> 2)
}

// isHeld reports whether somebody else has locked a byte of a folder.
func isHeld(folder *os.File, at int64) bool {
	rival := unix.Flock_t{Type: unix.F_WRLCK, Start: at, Len: 1}
	return unix.FcntlFlock(folder.Fd(), unix.F_OFD_GETLK, &rival) == nil && rival.Type != unix.F_UNLCK
}

// portSuffix matches a separator and a number from 80 to 99999, at the start of the rest of a name.
var portSuffix = regexp.MustCompile(`^([._-](?:[89]\d|[1-9]\d{2,4}))(?:\D|$)`)

// isOfNeighbour reports whether a file with one of the usual rotated names, such as access.log.8080
// or access.log.8080.1, is of another log: one that a shipper follows, or a cache has open.
func (f *follower) isOfNeighbour(path string) bool {
	port := portSuffix.FindStringSubmatch(strings.TrimPrefix(path, f.Log))
	if port == nil || len(f.Rotated) > 0 {
		return false
	}
	if !slices.Contains(f.Neighbours, port[1]) && f.isInUse(f.Log+port[1]) {
		f.Neighbours = append(slices.Clip(f.Neighbours), port[1])
		f.logger.Warn("leaving out a file that seems to be another log; if it is not, give --rotated", "file", f.Log+port[1])
	}
	return slices.Contains(f.Neighbours, port[1])
}

func (f *follower) isInUse(log string) bool {
	if isClaimed(log) {
		return true
	}
	other, err := openFile(log)
	if err != nil {
		return false
	}
	defer other.disk.Close()
	has, _ := f.hasWriter(other)
	// A cache that has not yet reopened its log has only the rotated file open.
	if live := f.live(); has && live != nil && live.file != nil {
		has, _ = f.hasWriter(live.file)
		return has
	}
	return false
}
