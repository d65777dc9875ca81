package disk

// The lock is on the directory itself, so nothing that is deleted or linked in it can undo or misdirect it.
// Files are reached by their paths, though, so a store also checks that its path still leads to that directory.

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errFolderTaken = errors.New("the data folder has been moved or deleted; put it back, or restart the branch")

// Lock locks the folder, as syscall.LOCK_EX or LOCK_SH say, and writes nothing. The folder
// that it returns refuses to be used while its path leads elsewhere.
func (f Folder) Lock(how int) (Folder, io.Closer, error) {
	dir, err := f.FS.OpenDir(f.Dir)
	if err != nil {
		return f, nil, err
	}
	inUse := func(err error) error {
		return fmt.Errorf("cannot lock the folder; if it is in use, stop that branch or choose another: %w", err)
	}
	if dir.Fd() == vfs.InvalidFd { // it is in memory
		dir.Close()
		lock, err := f.FS.Lock(f.Path(LockName))
		if err != nil {
			return f, nil, inUse(err)
		}
		return f, lock, nil
	}
	held := &heldFS{FS: f.FS, path: f.Dir, dir: dir}
	err = syscall.Flock(int(dir.Fd()), how|syscall.LOCK_NB)
	if err == nil {
		err = syscall.Fstat(int(dir.Fd()), &held.identity)
	}
	if err == nil {
		err = held.takeOlderLock(f.Path(LockName))
	}
	if err != nil {
		dir.Close()
		return f, nil, inUse(err)
	}
	return Folder{held, f.Dir}, held, nil
}

// takeOlderLock fails if a release from before format 5 is running on the folder, and keeps one from starting.
// Those lock a file, which every folder of theirs has.
func (h *heldFS) takeOlderLock(path string) error {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil
	}
	err = syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK})
	if errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EACCES) {
		file.Close()
		return syscall.EWOULDBLOCK
	}
	h.older = file
	return nil
}

// A heldFS is the file system of a locked folder.
type heldFS struct {
	vfs.FS
	path     string
	dir      vfs.File
	identity syscall.Stat_t
	older    *os.File // the lock file, if there is one
}

// Close unlocks first, since a child process that is just starting has a copy of the descriptor.
func (h *heldFS) Close() error {
	if h.older != nil {
		h.older.Close()
	}
	return errors.Join(syscall.Flock(int(h.dir.Fd()), syscall.LOCK_UN), h.dir.Close())
}

func (h *heldFS) check() error {
	var now syscall.Stat_t
	if syscall.Stat(h.path, &now) != nil || now.Dev != h.identity.Dev || now.Ino != h.identity.Ino {
		return errFolderTaken
	}
	return nil
}

// checked does something if the folder is still the one that was locked.
func checked[T any](h *heldFS, do func() (T, error)) (none T, _ error) {
	if err := h.check(); err != nil {
		return none, err
	}
	return do()
}

func (h *heldFS) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return checked(h, func() (vfs.File, error) { return h.FS.Create(name, c) })
}

func (h *heldFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return checked(h, func() (vfs.File, error) { return h.FS.Open(name, opts...) })
}

func (h *heldFS) OpenReadWrite(name string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return checked(h, func() (vfs.File, error) { return h.FS.OpenReadWrite(name, c, opts...) })
}

func (h *heldFS) OpenDir(name string) (vfs.File, error) {
	return checked(h, func() (vfs.File, error) { return h.FS.OpenDir(name) })
}

func (h *heldFS) Stat(name string) (vfs.FileInfo, error) {
	return checked(h, func() (vfs.FileInfo, error) { return h.FS.Stat(name) })
}

func (h *heldFS) Rename(from, to string) error {
	if err := h.check(); err != nil {
		return err
	}
	return h.FS.Rename(from, to)
}

func (h *heldFS) Remove(name string) error {
	if err := h.check(); err != nil {
		return err
	}
	return h.FS.Remove(name)
}
