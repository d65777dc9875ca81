package spool

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// After a reload, an old worker of nginx finishes its requests with the files that it had. If the
// spool was deleted before, their lines go to the deleted file, perhaps hours later.
//
// A reader that saw the deletion watches that file, and each write is a Break. The watch ends with
// the reader, so the header also notes the file until no old worker is left. While the note lasts,
// a reader with no watch reports all time as a Break. The reader or the Keeper takes the note away,
// whichever can see the cache's processes.

// An earlierFile had the spool's path, and may still be open.
type earlierFile struct {
	Inode uint64 `json:"inode"`
	// Reloaded is a Unix time by which the cache had opened the present file.
	Reloaded int64 `json:"reloaded"`
}

// workersTold is more than nginx takes from starting new workers to telling the old ones to end.
const workersTold = 2 * time.Second

const oldWorker = "an old worker of nginx may still write to an earlier spool"

// noteEarlier follows the Break for the time up to the cache's reload.
func (r *reading) noteEarlier() error {
	if r.Next.Earlier == 0 {
		return nil
	}
	r.header.Checks.Earlier = earlierFile{r.Next.Earlier, r.now.Unix()}
	err := errors.Join(r.save(), r.forgetEarlier())
	if r.header.Checks.Earlier == (earlierFile{}) {
		r.Next.Earlier = 0
	}
	return err
}

// checkEarlier reports what may have gone to an earlier file since the cache was reloaded.
func (r *reading) checkEarlier(watched bool) {
	if r.Next.Earlier == 0 || r.Next.Unfed != 0 {
		return
	}
	open := r.header.Checks.Earlier != earlierFile{}
	if !watched && (!open || r.now.Sub(time.Unix(r.Next.Unwatched, 0)).Abs() >= repeatEvery) {
		r.report(oldWorker)
		r.Next.Unwatched = r.now.Unix()
	}
	if !open {
		r.Next.Earlier, r.Next.Unwatched = 0, 0
	} else if !watched {
		r.Stalled = oldWorker + ": wait for it to end, or restart nginx"
	}
}

// forgetEarlier takes away the note of an earlier file, once nothing can have it open.
func (f *file) forgetEarlier() error {
	c := &f.header.Checks
	if c.Earlier == (earlierFile{}) {
		return nil
	}
	path, err := filepath.Abs(f.path)
	if err != nil || c.Earlier.mayBeOpen(procfs.DefaultMountPoint, path) {
		return err
	}
	c.Earlier = earlierFile{}
	return f.save()
}

// mayBeOpen looks through the processes in a folder such as /proc. path is the present spool's.
func (e earlierFile) mayBeOpen(folder, path string) bool {
	proc, err := procfs.NewFS(folder)
	if err != nil {
		return true
	}
	all, err := proc.AllProcs()
	// The first process is hidden together with those of other users.
	if _, hidden := os.ReadFile(folder + "/1/comm"); err != nil || hidden != nil {
		return true
	}
	for _, p := range all {
		command, _ := p.CmdLine() // it may have ended
		title := strings.Join(command, " ")
		if !strings.HasPrefix(title, "nginx: worker process") {
			continue
		}
		descriptors, err := p.FileDescriptors()
		hidden := os.IsPermission(err)
		for _, fd := range descriptors {
			link := fmt.Sprintf("%s/%d/fd/%d", folder, p.PID, fd)
			open, err := os.Stat(link)
			name, _ := os.Readlink(link) // it shows a file that was deleted before this one
			if name == path+" (deleted)" || err == nil && inodeOf(open) == e.Inode && name != path {
				return true
			}
			hidden = hidden || os.IsPermission(err)
		}
		if hidden && (strings.Contains(title, "is shutting down") || time.Since(time.Unix(e.Reloaded, 0)).Abs() <= workersTold) {
			return true
		}
	}
	return false
}
