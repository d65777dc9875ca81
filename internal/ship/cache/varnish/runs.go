package varnish

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// shortestRun is less than Varnish needs to compile its VCL, serve a request and stop.
const shortestRun = 2 * pollEvery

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
	// absent has when each folder that cannot be watched yet was last looked for.
	absent map[string]time.Time
}

func countRuns(workdirs []string) (runCounter, error) {
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return runCounter{}, os.NewSyscallError("inotify_init1", err)
	}
	return runCounter{fd: fd, workdirs: workdirs, absent: map[string]time.Time{}}, nil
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
		if _, err := unix.InotifyAddWatch(c.fd, dir, unix.IN_CREATE|unix.IN_DELETE); err != nil {
			c.absent[dir] = time.Now()
		} else if since, isNew := c.absent[dir]; isNew {
			c.missed = c.missed || time.Since(since) > shortestRun && hadEarlierRun(dir)
			delete(c.absent, dir)
		}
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

func hasRingFolder(workdir string) bool { return exists(filepath.Join(workdir, ringFolder)) }

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// hadEarlierRun reports whether the Varnish that made a working folder has gone. Each makes a
// folder of its own in it at once, and deletes that as it exits.
func hadEarlierRun(workdir string) bool {
	born := func(path string) (at time.Time, exists bool) {
		var stat unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat)
		return time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)), err == nil
	}
	first, _ := born(workdir)
	latest, runs := born(filepath.Join(workdir, managerFolder))
	if !runs {
		latest = time.Now()
	}
	return latest.Sub(first) > shortestRun
}
