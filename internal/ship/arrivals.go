package ship

import (
	"bytes"
	"encoding/binary"
	"errors"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// An arrivals counts the files that take the live file's name, since a look sees only the last of them.
// The kernel queues the events, so they are counted however long the shipper is kept from looking.
type arrivals struct {
	fd    int // of inotify, or -1 if there is no watch
	name  string
	since time.Time // when the count began
	count int
}

const arrival = unix.IN_CREATE | unix.IN_MOVED_TO

// watch starts counting, unless it is. Without a watch the shipper has only what the files show.
func (a *arrivals) watch(live string) error {
	if a.fd >= 0 {
		return nil
	}
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return err
	}
	// The kernel merges events that are alike and in a row, so a departure must stand between two arrivals.
	if _, err := unix.InotifyAddWatch(fd, filepath.Dir(live), arrival|unix.IN_DELETE|unix.IN_MOVED_FROM|unix.IN_MOVE_SELF); err != nil {
		return errors.Join(err, unix.Close(fd))
	}
	*a = arrivals{fd: fd, name: filepath.Base(live), since: time.Now()}
	return nil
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
			if mask&(unix.IN_Q_OVERFLOW|unix.IN_IGNORED|unix.IN_MOVE_SELF) != 0 {
				a.close()
			} else if mask&arrival != 0 && string(bytes.TrimRight(events[unix.SizeofInotifyEvent:end], "\x00")) == a.name {
				a.count, arrived = a.count+1, true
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
		if err := a.watch(s.Log); err != nil && !s.Once && !s.warnedOfWatch && !errors.Is(err, unix.ENOENT) {
			s.warnedOfWatch = true
			s.Logger.Warn("cannot watch the log's folder, so a file that comes and goes within a minute would go unnoticed", "error", err)
		}
	}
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
	s.renamed = s.renamed || a.count > 0
	inventory.watched, inventory.parser = began.Sub(s.looked) < keptOpenFor, s.parser
	inventory.followed = s.unbroken && s.renamed && a.fd >= 0
	// Each arrival has been written since the count began. Rotation deletes the oldest first, so as many files as are that new are left.
	left := len(inventory.names)
	for _, f := range inventory.files {
		if !f.live && !f.unlisted && f.version.Modified < a.since.Add(-fileTimeTick).UnixNano() {
			left--
		}
	}
	if a.count > left {
		if err := s.noteVanished("a log file came and went between two looks, so its lines are uncounted; keep rotated files for longer"); err != nil {
			inventory.close()
			return nil, err
		}
	}
	a.since, a.count = began, 0
	return inventory, nil
}

// isLink reports whether path is a second name for a file.
func isLink(path string) bool {
	var stat unix.Stat_t
	return unix.Lstat(path, &stat) == nil && (stat.Mode&unix.S_IFMT == unix.S_IFLNK || stat.Nlink > 1)
}

// fileTimeTick is how far a file's time can lag behind the clock.
const fileTimeTick = 2 * time.Second
