package cache

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// IsClosedDuring reports whether a writer closes a file while some steps run. One that is absent may have been closed.
func IsClosedDuring(path string, steps func() error) (bool, error) {
	events, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return false, os.NewSyscallError("inotify_init1", err)
	}
	defer unix.Close(events)
	if _, err := unix.InotifyAddWatch(events, path, unix.IN_CLOSE_WRITE); errors.Is(err, unix.ENOENT) {
		return true, steps()
	} else if err != nil {
		return false, os.NewSyscallError("inotify_add_watch", err)
	}
	if err := steps(); err != nil {
		return false, err
	}
	_, err = unix.Read(events, make([]byte, unix.SizeofInotifyEvent))
	return !errors.Is(err, unix.EAGAIN), nil
}
