package varnish

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// managerFolder, in a working folder, has the shared memory of Varnish's manager.
const managerFolder = "_.vsm_mgt"

// A process is Varnish's manager or worker, as the index of its shared memory names it.
type process struct {
	pid   int
	began time.Time
}

// processIn returns the owner of a folder of shared memory, if any, and whether that is seen to run.
func processIn(workdir, folder string) (p process, alive bool) {
	index, _, err := openShared(workdir, filepath.Join(folder, "_.index"))
	if err != nil {
		return process{}, false
	}
	defer index.Close()
	var at int64
	if _, err := fmt.Fscanf(bufio.NewReader(io.LimitReader(index, 100)), "# %d %d", &p.pid, &at); err != nil || p.pid <= 0 {
		return process{}, false
	}
	p.began = time.Unix(at, 0)
	return p, runs(p.pid)
}

// runs is false for a process that has exited, even if nobody has reaped it yet.
func runs(pid int) bool {
	handle, err := unix.PidfdOpen(pid, 0)
	if err != nil { // as before Linux 5.3
		return !errors.Is(unix.Kill(pid, 0), unix.ESRCH)
	}
	defer unix.Close(handle)
	return !hasExited(handle)
}

func hasExited(handle int) bool {
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(handle), Events: unix.POLLIN}}, 0) // the next look tries again
	return n > 0
}

// worker returns when the run began, and whether it may still be going on.
func (r *ring) worker() (began time.Time, alive bool) {
	p, alive := processIn(r.workdir(), ringFolder)
	return p.began, alive || p.pid == 0
}

// longestSilence is more than the time between two pings, each of which a live worker logs.
const longestSilence = 5 * time.Second

// A workerWatch finds the death of one ring's worker. A killed Varnish leaves its ring in place.
// A worker in another container is out of sight too, but its ring goes on growing.
type workerWatch struct {
	// seen says that its process has been in sight, and hidden that it has logged while that was not.
	seen, hidden bool
	// missedAt is when it was first out of sight, unless it is hidden, and end where the ring ended then.
	missedAt time.Time
	end      int64
}

// isAlive reports whether the worker is known to run. If it is not known to be dead either, time will tell.
func (w *workerWatch) isAlive(r *ring) bool {
	if p, alive := processIn(r.workdir(), ringFolder); alive || w.hidden || p.pid == 0 {
		w.seen = w.seen || alive
		return true
	}
	end := r.endFrom(w.end)
	if w.missedAt.IsZero() {
		w.missedAt, w.end = time.Now(), end
	} else if end != w.end {
		w.missedAt, w.hidden = time.Time{}, true
	}
	return w.hidden
}

func (w *workerWatch) isDead(r *ring) bool {
	return !w.isAlive(r) && (w.seen || time.Since(w.missedAt) > longestSilence)
}
