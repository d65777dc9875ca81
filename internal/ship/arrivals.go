package ship

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// An arrivals counts the files that take the live file's name, since a look sees only the last of them.
// The kernel queues the events, so they are counted however long the shipper is kept from looking.
type arrivals struct {
	fd     int // of inotify, or -1 if there is no watch
	folder int // the watch on the live file's folder
	source *source
	since  time.Time // when the count began
	count  int
	// copies counts the rotated files that have been created, since copytruncate brings no new live file. One rotation
	// may create several, so they are counted apart by their names without the numbers. pollOnce clears it.
	copies map[string]int
	// unclosed has, by their watches, the files that no writer has closed since they were last seen live.
	unclosed map[int]fileID
}

const arrival, departure = unix.IN_CREATE | unix.IN_MOVED_TO, unix.IN_DELETE | unix.IN_MOVED_FROM

// watch starts counting, unless it is. Without a watch the shipper has only what the files show.
func (a *arrivals) watch(src *source) error {
	if a.fd >= 0 {
		return nil
	}
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return err
	}
	// The kernel merges events that are alike and in a row, so a departure must stand between two arrivals.
	folder, err := unix.InotifyAddWatch(fd, filepath.Dir(src.live), arrival|departure|unix.IN_MOVE_SELF)
	if err != nil {
		return errors.Join(err, unix.Close(fd))
	}
	*a = arrivals{fd: fd, folder: folder, source: src, since: time.Now(), copies: map[string]int{}, unclosed: map[int]fileID{}}
	return nil
}

// watchRotated also counts the copies that are made in the other folders that the globs name.
func (a *arrivals) watchRotated() {
	if a.fd < 0 {
		return
	}
	for _, glob := range a.source.globs {
		if !filepath.IsAbs(glob) {
			glob = filepath.Join(filepath.Dir(a.source.live), glob)
		}
		_, _ = unix.InotifyAddWatch(a.fd, filepath.Dir(glob), unix.IN_CREATE|departure|unix.IN_MASK_ADD) // it may not have been made yet
	}
}

// awaitClose watches for the server to close the live file, wherever that is moved to.
func (a *arrivals) awaitClose(live *file) {
	if a.fd < 0 || live == nil {
		return
	}
	if watch, err := unix.InotifyAddWatch(a.fd, fmt.Sprint("/proc/self/fd/", live.disk.Fd()), unix.IN_CLOSE_WRITE|unix.IN_ONESHOT); err == nil {
		a.unclosed[watch] = live.id
	}
}

func (a *arrivals) isUnclosed(id fileID) bool {
	return a.fd >= 0 && slices.Contains(slices.Collect(maps.Values(a.unclosed)), id)
}

func (a *arrivals) close() {
	if a.fd >= 0 {
		unix.Close(a.fd)
	}
	a.fd = -1
}

// read takes in the events so far, and reports whether a file has arrived. It ends a watch that has lost events, or its folder.
func (a *arrivals) read() (arrived bool) {
	var buffer [4096]byte
	for a.fd >= 0 {
		n, err := unix.Read(a.fd, buffer[:])
		if err != nil {
			break
		}
		for events := buffer[:n]; len(events) > 0; {
			mask, end := binary.NativeEndian.Uint32(events[4:]), unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(events[12:])
			watch, name := int(binary.NativeEndian.Uint32(events)), string(bytes.TrimRight(events[unix.SizeofInotifyEvent:end], "\x00"))
			beside := watch == a.folder
			delete(a.unclosed, watch)
			switch {
			case mask&unix.IN_Q_OVERFLOW != 0, beside && mask&(unix.IN_IGNORED|unix.IN_MOVE_SELF) != 0:
				a.close()
			case mask&arrival != 0 && beside && name == filepath.Base(a.source.live):
				a.count, arrived = a.count+1, true
			case mask&unix.IN_CREATE != 0 && a.source.mayBeRotated(name) && !compressedName.MatchString(name):
				a.copies[digits.ReplaceAllString(name, "0")]++
			}
			events = events[end:]
		}
	}
	return arrived
}

// look opens the log's files, and notes whether one has come and gone since the last look.
func (s *shipper) look() (*inventory, error) {
	a, began := &s.arrivals, time.Now()
	a.read()
	if a.fd < 0 {
		s.unbroken = false
		if err := a.watch(s.source); err != nil && !s.Once && !s.warnedOfWatch && !errors.Is(err, unix.ENOENT) {
			s.warnedOfWatch = true
			s.Logger.Warn("cannot watch the log's folder, so a file that comes and goes within a minute would go unnoticed", "error", err)
		}
	}
	a.watchRotated()
	inventory, err := newInventory(s.source, s.outbox)
	if err != nil {
		return nil, err
	}
	if a.read() || a.count > 0 && s.source.checkStill(inventory.series) != nil {
		inventory.close()
		return nil, errRotating
	}
	if a.count > 0 && isLink(s.Log) {
		a.count, s.unbroken = 0, false // a link is made again at each reload, so its arrivals are not files
	}
	a.awaitClose(inventory.series.live())
	s.renamed = s.renamed || a.count > 0
	inventory.began, inventory.watched, inventory.parser = began, began.Sub(s.looked) < keptOpenFor, s.parser
	inventory.dropNoise()
	if inventory.unreadable != nil {
		s.unbroken = false // a file that is only listed can go unread
	}
	inventory.followed = s.unbroken && s.renamed && a.fd >= 0
	// Each arrival has been written since the count began. Rotation deletes the oldest first, so as many files as are that new are left.
	left := inventory.rotatedSince(a.since)
	if inventory.series.live() != nil {
		left++
	}
	for _, f := range inventory.files {
		if a.count > 0 && !f.live && !f.unlisted && f.mayBeWrittenSince(a.since) && inventory.wasLiveBefore(f) {
			left-- // it is as new, but is no arrival
		}
	}
	inventory.copyGone = inventory.writtenSinceIdle() != nil && a.mostCopies() > max(1, inventory.rotatedSince(s.looked))
	if a.count > left {
		if err := s.noteVanished("a log file came and went between two looks, so its lines are uncounted; keep rotated files for longer"); err != nil {
			inventory.close()
			return nil, err
		}
	}
	a.since, a.count = began, 0
	return inventory, nil
}

func (a *arrivals) mostCopies() (most int) {
	for _, n := range a.copies {
		most = max(most, n)
	}
	return most
}

// rotatedSince returns how many of the rotated files may have been written since t.
func (s *series) rotatedSince(t time.Time) int {
	n := len(s.names)
	for _, f := range s.files {
		if f.live || !f.unlisted && !f.mayBeWrittenSince(t) {
			n--
		}
	}
	return n
}

func (f *file) mayBeWrittenSince(t time.Time) bool {
	return f.version.Modified >= t.Add(-fileTimeTick).UnixNano()
}

// wasLiveBefore reports whether f was the live file at an earlier look or before it, or is a copy of that.
func (s *inventory) wasLiveBefore(f *file) bool {
	startsWith := func(head []byte) bool { return bytes.HasPrefix(f.head, head) && !s.parser.mayBeHeader(head) }
	return s.source.kept[f.id] != nil ||
		slices.ContainsFunc(s.files, func(kept *file) bool {
			info := deleted(kept.disk)
			if !kept.unlisted || info == nil || !f.compressed() {
				return kept.unlisted && startsWith(kept.head)
			}
			// shred wipes a file once its copy has been made, and before any later file is compressed.
			written := info.ModTime().UnixNano()
			wiped := len(kept.head) == 0 && written != s.outbox.IdleModified
			copied := written
			if wiped && info.Size() == 0 && info.Sys().(*syscall.Stat_t).Ctim.Nano()-written < int64(fileTimeTick) {
				copied = s.timeBeforeWiping(kept, written, s.source.kept[kept.id].modified)
				// With no times of birth, two wiped files can pick one copy. The other is the next, if that too is older than the first wiping.
				if kept.born() == 0 && f.version.Modified < written && s.isWipedAfter(written) && f.version.Modified == s.timeBeforeWiping(kept, written, copied+1) {
					return true
				}
			}
			return startsWith(kept.head) || f.version.Modified == copied || wiped && f.born() != 0 && f.born() <= written
		}) ||
		slices.ContainsFunc(s.outbox.cursors, func(c *cursor) bool { return c.finishedIn(f) || startsWith(c.Head) })
}

// timeBeforeWiping returns the time of the copy of a file that was emptied just as it was deleted. Of the compressed files that hold
// no other file's stretch, that is the oldest to have been written since from, when the shipper last saw the file in use.
func (s *inventory) timeBeforeWiping(kept *file, wiped, from int64) int64 {
	oldest := wiped
	for _, f := range s.files {
		ofAnother := func(c *cursor) bool {
			return c.Inode != kept.id.inode && (c.finishedIn(f) || c.beginsLike(f) && !s.parser.mayBeHeader(c.Head))
		}
		if f.compressed() && f.version.Modified >= from && !slices.ContainsFunc(s.outbox.cursors, ofAnother) {
			oldest = min(oldest, f.version.Modified)
		}
	}
	return oldest
}

// isWipedAfter reports whether the file that was live at the last look has been deleted and wiped after t.
func (s *inventory) isWipedAfter(t int64) bool {
	return slices.ContainsFunc(s.files, func(f *file) bool {
		info := deleted(f.disk)
		return f.unlisted && f.id.inode == s.outbox.IdleInode && len(f.head) == 0 && info != nil && info.ModTime().UnixNano() > t
	})
}

// isLink reports whether path is a second name for a file.
func isLink(path string) bool {
	var stat unix.Stat_t
	return unix.Lstat(path, &stat) == nil && (stat.Mode&unix.S_IFMT == unix.S_IFLNK || stat.Nlink > 1)
}

// fileTimeTick is how far a file's time can lag behind the clock.
const fileTimeTick = 2 * time.Second
