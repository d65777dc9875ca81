package spool

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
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
//
// Workers from before the spool's set-up log to no spool at all. They get the same note.

// An earlierFile had the spool's path, and may still be open.
type earlierFile struct {
	Inode uint64 `json:"inode"`
	// Born tells it from a later file with that Inode, unless it is 0.
	Born int64 `json:"born,omitzero"`
	// Reloaded is a Unix time by which the cache had opened the present file.
	Reloaded int64 `json:"reloaded"`
	// Master, if not 0, says that there was no such file. The old workers are then those of this
	// process that began by the tick Started of this boot.
	Master  int    `json:"master,omitzero"`
	Started uint64 `json:"started,omitzero"`
}

const workersTitle = "nginx: worker process"

// NoteOldWorkers follows the reload that gives nginx a spool. If some workers go on without it, the reader
// reports a Break until they have ended. Only root can find them.
func NoteOldWorkers(path string) (found bool, _ error) {
	old := oldWorkers(path)
	for end := time.Now().Add(workersTold); old.Master != 0 && time.Now().Before(end); old = oldWorkers(path) {
		time.Sleep(50 * time.Millisecond)
	}
	if old.Master == 0 {
		return false, nil
	}
	return true, change(path, func(f *file) error {
		old.Inode = f.inode
		f.header.Checks.Earlier = old
		return f.save()
	})
}

// oldWorkers describes the workers that lack a spool which their master has.
func oldWorkers(path string) (old earlierFile) {
	path, _ = filepath.EvalSymlinks(path) // a spool that is gone is open nowhere
	has := func(pid int) bool {
		p, _ := procfs.NewProc(pid) // one that has ended has no files
		names, _ := p.FileDescriptorTargets()
		return slices.Contains(names, path) || slices.Contains(names, path+" (deleted)")
	}
	all, _ := procfs.AllProcs() // hidden ones cannot be waited for
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && strings.HasPrefix(titleOf(p), workersTitle) && has(stat.PPID) && !has(p.PID) {
			old.Master, old.Started = stat.PPID, max(old.Started, stat.Starttime)
		}
	}
	return old
}

func titleOf(p procfs.Proc) string {
	command, _ := p.CmdLine() // it may have ended
	return strings.Join(command, " ")
}

// workersTold is more than nginx takes from starting new workers to telling the old ones to end.
const workersTold = 2 * time.Second

const oldWorker = "an old worker of the cache has gone on serving, and does not log to this spool"

// noteEarlier follows the Break for the time up to the cache's reload.
func (r *chunkBuilder) noteEarlier() error {
	if r.Next.Earlier == 0 {
		return nil
	}
	r.header.Checks.Earlier = earlierFile{Inode: r.Next.Earlier, Born: r.Next.EarlierBorn, Reloaded: r.now.Unix()}
	err := errors.Join(r.save(), r.forgetEarlier())
	if r.header.Checks.Earlier == (earlierFile{}) {
		r.Next.Earlier, r.Next.EarlierBorn = 0, 0
	}
	return err
}

// checkEarlier reports what may have gone to an earlier file since the cache was reloaded.
func (r *chunkBuilder) checkEarlier(watched bool) {
	if e := r.header.Checks.Earlier; e.Master != 0 || r.Next.Earlier == 0 {
		r.Next.Earlier, r.Next.EarlierBorn, watched = e.Inode, e.Born, false
	}
	if r.Next.Earlier == 0 || r.Next.Unfed != 0 {
		return
	}
	open := r.header.Checks.Earlier != earlierFile{}
	if !watched && (!open || r.now.Sub(time.Unix(r.Next.Unwatched, 0)).Abs() >= repeatEvery) {
		r.report(oldWorker)
		r.Next.Unwatched = r.now.Unix()
	}
	if !open {
		r.Next.Earlier, r.Next.EarlierBorn, r.Next.Unwatched = 0, 0, 0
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
	hadNoSpool := c.Earlier.Master != 0
	c.Earlier = earlierFile{}
	if hadNoSpool { // the reader may not have run yet
		return f.recordLoss(OldWorkers)
	}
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
		title := titleOf(p)
		if !strings.HasPrefix(title, workersTitle) {
			continue
		} else if e.Master != 0 {
			if stat, err := p.Stat(); err == nil && stat.PPID == e.Master && stat.Starttime <= e.Started {
				return true
			}
			continue
		}
		descriptors, err := p.FileDescriptors()
		hidden := os.IsPermission(err)
		for _, fd := range descriptors {
			link := fmt.Sprintf("%s/%d/fd/%d", folder, p.PID, fd)
			open, err := os.Stat(link)
			name, _ := os.Readlink(link) // it shows a file that was deleted before this one
			if name == path+" (deleted)" || err == nil && inodeOf(open) == e.Inode && name != path && (e.Born == 0 || birthOf(link) == e.Born) {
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
