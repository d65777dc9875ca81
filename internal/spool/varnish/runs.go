package varnish

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// A runCounter notices a run of Varnish that began and ended between two looks, however short.
// Varnish makes ringFolder anew for each run, and inotify tells of that even after a pause.
// Its zero value notices nothing.
type runCounter struct {
	fd       int
	workdirs []string
	// unopened is how many runs have begun since a ring was last opened.
	unopened int
	// missed says that one of them has gone. Whoever reports that clears it.
	missed bool
}

func countRuns(workdirs []string) (runCounter, error) {
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return runCounter{}, os.NewSyscallError("inotify_init1", err)
	}
	return runCounter{fd: fd, workdirs: workdirs}, nil
}

func (c *runCounter) close() {
	if c.workdirs != nil {
		unix.Close(c.fd)
	}
}

// drain counts the runs that have begun since the last call.
func (c *runCounter) drain() {
	if c.workdirs == nil {
		return
	}
	for _, dir := range c.workdirs {
		// The folder may not exist yet. With no deletion between them, inotify merges two creations.
		_, _ = unix.InotifyAddWatch(c.fd, dir, unix.IN_CREATE|unix.IN_DELETE)
	}
	for events := make([]byte, 4096); ; {
		n, err := unix.Read(c.fd, events)
		if err != nil {
			return
		}
		for rest := events[:n]; len(rest) > 0; {
			var e unix.InotifyEvent
			_, _ = binary.Decode(rest, binary.NativeEndian, &e) // the kernel gives whole events
			name := bytes.TrimRight(rest[unix.SizeofInotifyEvent:][:e.Len], "\x00")
			rest = rest[unix.SizeofInotifyEvent+e.Len:]
			if e.Mask&unix.IN_CREATE != 0 && string(name) == ringFolder {
				c.unopened++
			}
		}
	}
}

// looked follows each search for a ring. Only the newest run can be the one that it opened, or be
// still starting.
func (c *runCounter) looked(opened bool) {
	c.drain()
	starting := 0
	if opened {
		c.unopened--
	} else if slices.ContainsFunc(c.workdirs, hasRingFolder) {
		starting = 1
	}
	c.missed = c.missed || c.unopened > starting
	c.unopened = min(max(c.unopened, 0), starting)
}

func hasRingFolder(workdir string) bool {
	_, err := os.Stat(filepath.Join(workdir, ringFolder))
	return err == nil
}
