// Package spool keeps the file that a cache appends its log to, and that a shipper reads and frees.
//
// A log that is rotated can lose lines with no trace, and a pipe or a socket makes the cache wait
// for its reader. A spool is one file that is never renamed, so neither can happen:
//
//	| header | freed: a hole | read | unread | the reserve: allocated beyond the end |
//
// Four rules hold after a kill or a power cut at any point:
//
//   - A line is known by the spool's id and its offset. Offsets count from the spool's creation,
//     and do not change when the file's start is cut off.
//   - A line is synced before it is read, so no committed Position is beyond what survives.
//   - Bytes are freed only after the reader has committed a Position beyond them.
//   - Whatever is not proven continuous is reported as a Break, until the reader commits it.
//
// A power cut can take lines that were not yet synced, and leave a piece of one, or zeros. Those
// lines were never promised, so their remains are skipped with no Break. synced.go and sums.go
// tell them from damage.
//
// docs/reference/spool-format.md gives the format.
package spool

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/fernway/treetop/internal/sys/durable"
)

const (
	// Suffix ends the name of every spool.
	Suffix = ".spool"
	// MovedSuffix names the last file of a log that a spool has taken over from.
	MovedSuffix = ".before-spool"
	// SparedSuffix, after a spool's path, names the file that identifies the log daemons of Squid's
	// that wrote all their lines at the move's first reload.
	SparedSuffix = ".spared"
	// LineStart begins each line of the packaged formats, and occurs nowhere else in one. It shows
	// where a line begins that was appended to a torn one.
	LineStart = "\ttreetop "
	// DefaultReserve lasts about ten minutes at 3,000 requests a second.
	DefaultReserve = 256 << 20
)

// Each lock is on one byte of the file. They are advisory, so the cache never waits for one.
const (
	readerLock = iota // held by the one reader while it runs
	headerLock        // held while the header, or an offset that depends on it, is in use
	loggerLock        // held by a Logger while it runs
)

// lockPatience bounds the wait for a process that was paused while it held headerLock.
const lockPatience = 20 * time.Second

// Is reports whether a path names a spool, and not somebody else's log.
func Is(path string) bool { return strings.HasSuffix(path, Suffix) }

// A file is an open spool. Its reader, its keeper and its Logger each have their own.
type file struct {
	path  string
	fd    *os.File
	inode uint64
	born  int64
	// wasFull means that the disk may have refused lines, and the header too, so that this is yet to be recorded.
	wasFull bool

	// The rest is valid only inside locked.
	header header
	end    int64 // the offset after the last byte
}

// openFile opens a spool for reading and writing, and creates it if it is missing.
func openFile(path string) (*file, error) {
	if !Is(path) {
		return nil, fmt.Errorf("%s is no spool: its name must end in %s", path, Suffix)
	}
	f, err := openExisting(path, os.O_RDWR)
	if !errors.Is(err, fs.ErrNotExist) {
		return f, err
	}
	f, err = openExisting(path, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, fmt.Errorf("the spool is missing ('treetop spool setup' makes it): %w", err)
	}
	if err := errors.Join(f.giveToFoldersOwner(), durable.Sync(filepath.Dir(f.path))); err != nil {
		return nil, errors.Join(err, f.fd.Close())
	}
	return f, nil
}

// leasePatience is how long an open waits for a lease to end. HasWriter holds one for a moment.
const leasePatience = 5 * time.Second

// openPastLease does not block on a pipe that has taken a spool's place. Such an open also fails
// while somebody has a lease on the file, so it is tried again.
func openPastLease(path string, flags int) (*os.File, error) {
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		fd, err := os.OpenFile(path, flags|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0o660)
		if !errors.Is(err, syscall.EWOULDBLOCK) || time.Since(began) > leasePatience {
			return fd, err
		}
	}
}

func openExisting(path string, flags int) (*file, error) {
	path = Locate(path)
	fd, err := openPastLease(path, flags)
	if err != nil {
		return nil, err
	}
	info, err := fd.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%s is not a regular file", path)
	} else if err == nil {
		err = checkNotPlanted(path, info)
	}
	if err != nil {
		return nil, errors.Join(err, fd.Close())
	}
	return &file{path: path, fd: fd, inode: inodeOf(info), born: birthOf(fmt.Sprint("/proc/self/fd/", fd.Fd()))}, nil
}

// openAs opens a spool, takes the lock of a role that only one process may have, and makes sure
// that there is a header.
func openAs(path string, lock int64, role string) (*file, error) {
	f, err := openFile(path)
	if err != nil {
		return nil, err
	}
	taken, err := tryLock(f.fd, lock, syscall.F_WRLCK)
	if err == nil && !taken {
		err = fmt.Errorf("%s already has a %s", path, role)
	}
	if err == nil {
		err = f.locked(func() error { return nil })
	}
	if err != nil {
		return nil, errors.Join(err, f.release())
	}
	return f, nil
}

// release closes a file from openAs. Closing alone leaves its locks with any child that is being started.
func (f *file) release() error { return errors.Join(unlockAll(f.fd), f.fd.Close()) }

func inodeOf(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

// displaced reports whether the spool's path no longer names this file.
func (f *file) displaced() bool {
	info, err := os.Lstat(Locate(f.path))
	return err != nil || inodeOf(info) != f.inode
}

// locked runs work with headerLock held and the header loaded. It replaces a header that is gone.
func (f *file) locked(work func() error) error {
	return f.holding(syscall.F_WRLCK, func() error {
		err := f.load()
		if errors.Is(err, errNoHeader) {
			err = f.repair()
		}
		if err == nil {
			err = errors.Join(f.checkLength(), f.noteBoot())
		}
		if err != nil {
			return fmt.Errorf("%s: %w", f.path, err)
		}
		return work()
	})
}

func (f *file) holding(kind int16, work func() error) error {
	for start := time.Now(); time.Since(start) < lockPatience; time.Sleep(2 * time.Millisecond) {
		taken, err := tryLock(f.fd, headerLock, kind)
		if err != nil {
			return err
		}
		if taken {
			err := work()
			_, unlockErr := tryLock(f.fd, headerLock, syscall.F_UNLCK)
			return errors.Join(err, unlockErr)
		}
	}
	return fmt.Errorf("another process has held %s for %v", f.path, lockPatience)
}

// bytesAt returns the bytes between two offsets.
func (f *file) bytesAt(from, to int64) ([]byte, error) {
	b := make([]byte, to-from)
	if _, err := f.fd.ReadAt(b, from-f.header.Base); err != nil {
		return nil, fmt.Errorf("reading %s at %d: %w", f.path, from, err)
	}
	return b, nil
}
