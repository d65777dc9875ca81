package spool

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

func allocate(f *os.File, from, n int64) error {
	return fallocate(f, unix.FALLOC_FL_KEEP_SIZE, from, n)
}

func punch(f *os.File, from, n int64) error {
	return fallocate(f, unix.FALLOC_FL_KEEP_SIZE|unix.FALLOC_FL_PUNCH_HOLE, from, n)
}

// collapse cuts n bytes from the start of a file.
func collapse(f *os.File, n int64) error { return fallocate(f, unix.FALLOC_FL_COLLAPSE_RANGE, 0, n) }

func fallocate(f *os.File, mode uint32, from, n int64) error {
	for {
		if err := unix.Fallocate(int(f.Fd()), mode, from, n); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("fallocate", err)
		}
	}
}

// collapses reports whether a file is on ext4, whose files end at 16 TiB. XFS has no such need,
// and moves each extent in a transaction of its own, which a power cut could leave half done.
func collapses(f *os.File) bool {
	var disk unix.Statfs_t
	return unix.Fstatfs(int(f.Fd()), &disk) == nil && disk.Type == unix.EXT4_SUPER_MAGIC
}

// WriteInPlace asks a file system that copies on write not to, for an empty file or for a folder's
// new files. Only then can btrfs append to reserved room on a full disk. Others refuse, and need no such thing.
func WriteInPlace(f *os.File) {
	const noCopy = 0x800000 // FS_NOCOW_FL
	if flags, err := unix.IoctlGetUint32(int(f.Fd()), unix.FS_IOC_GETFLAGS); err == nil && !holdsReserve(f) {
		_ = unix.IoctlSetPointerInt(int(f.Fd()), unix.FS_IOC_SETFLAGS, int(flags|noCopy)) // nothing relies on it, since a snapshot undoes it
	}
}

// diskRoom returns how many bytes of a file's disk any user may still take, and its size.
// It is a variable for tests.
var diskRoom = func(f *os.File) (free, size int64, _ error) {
	var disk unix.Statfs_t
	err := os.NewSyscallError("fstatfs", unix.Fstatfs(int(f.Fd()), &disk))
	block := uint64(disk.Bsize)
	return int64(disk.Bavail * block), int64(disk.Blocks * block), err
}

// birthOf returns when a file was made, in Unix nanoseconds, or 0 if that is not known.
func birthOf(path string) int64 {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)
}

// firstData returns the length of the hole that a file starts with, if data follows it.
func firstData(f *os.File) int64 {
	place, _ := f.Seek(0, unix.SEEK_DATA) // 0 if there is no data
	return place
}

// tryLock sets or clears the lock on one byte. The lock belongs to the open file, not the process.
func tryLock(f *os.File, lock int64, kind int16) (bool, error) {
	err := unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: lock, Len: 1})
	if errors.Is(err, unix.EAGAIN) {
		return false, nil
	}
	return err == nil, os.NewSyscallError("fcntl", err)
}

// unlockAll clears every lock of an open file.
func unlockAll(f *os.File) error {
	return os.NewSyscallError("fcntl", unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}))
}

// HasWriter reports whether any process has a file open for writing. Only root, or the file's
// owner, may ask.
func HasWriter(path string) (bool, error) {
	flags := os.O_RDONLY
	if Is(path) {
		path, flags = Locate(path), flags|unix.O_NOFOLLOW|unix.O_NONBLOCK
	}
	f, err := os.OpenFile(path, flags, 0)
	if err != nil {
		return false, err
	}
	defer f.Close()
	// The kernel refuses a read lease just then. Closing the file ends the lease.
	_, err = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if errors.Is(err, unix.EAGAIN) {
		return true, nil
	}
	return false, os.NewSyscallError("fcntl", err)
}

// isLocked reports whether another open file has a lock.
func isLocked(f *os.File, lock int64) bool {
	probe := unix.Flock_t{Type: unix.F_RDLCK, Start: lock, Len: 1}
	return unix.FcntlFlock(f.Fd(), unix.F_OFD_GETLK, &probe) == nil && probe.Type != unix.F_UNLCK
}

// holdsReserve reports whether appends to a file's allocated room succeed on a full disk. A file
// system that copies on write, such as btrfs or ZFS, needs a new block for each.
// It is a variable for tests.
var holdsReserve = func(f *os.File) bool {
	var disk unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &disk) != nil {
		return false
	}
	// An overlay passes on all figures of the disk below but its type. btrfs counts no inodes, and ZFS has large blocks.
	if disk.Type == unix.OVERLAYFS_SUPER_MAGIC {
		return disk.Files != 0 && disk.Bsize <= headerSize
	}
	return disk.Type == unix.EXT4_SUPER_MAGIC || disk.Type == unix.XFS_SUPER_MAGIC || disk.Type == unix.TMPFS_MAGIC
}

// A writeWatch notices writes to files without holding them open, so a deleted one takes no room.
// The zero value watches none.
type writeWatch struct{ fd int }

func (w *writeWatch) add(f *os.File) (err error) {
	if w.fd <= 0 {
		w.fd, err = unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	}
	if err == nil {
		_, err = unix.InotifyAddWatch(w.fd, fmt.Sprint("/proc/self/fd/", f.Fd()), unix.IN_MODIFY)
	}
	return os.NewSyscallError("inotify", err)
}

// written reports whether one of the files has been written since the last call.
func (w *writeWatch) written() (yes bool) {
	for event := make([]byte, unix.SizeofInotifyEvent); w.fd > 0; {
		if _, err := unix.Read(w.fd, event); err != nil {
			break
		}
		yes = yes || binary.NativeEndian.Uint32(event[4:])&unix.IN_MODIFY != 0
	}
	return yes
}

func (w *writeWatch) close() {
	if w.fd > 0 {
		unix.Close(w.fd)
	}
	w.fd = 0
}
