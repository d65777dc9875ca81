package spool

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A Logger that runs may still be paused or failing, so it shows how far it has come. It holds a
// lock that starts at reachedLock, and whose length is that time in Unix milliseconds. Unlike a
// field of the header, this costs an idle cache no writes, and ends with the Logger.
// A SquidWitness does the same.
const reachedLock = 1 << 10

// Reach tells the reader that each request which ended before a time is appended, or recorded as lost.
func (l *Logger) Reach(t time.Time) error { return l.file.reach(t) }

func (f *file) reach(t time.Time) error {
	fd, length := f.fd.Fd(), max(t.UnixMilli(), 1)
	err := unix.FcntlFlock(fd, unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: reachedLock, Len: length})
	if err == nil { // the clock may have been set back
		err = unix.FcntlFlock(fd, unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK, Start: reachedLock + length})
	}
	return os.NewSyscallError("fcntl", err)
}

// loggerReached returns the time of the running Logger's last Reach, or the zero time.
func (f *file) loggerReached() time.Time {
	probe := unix.Flock_t{Type: unix.F_RDLCK, Start: reachedLock, Len: 1}
	if unix.FcntlFlock(f.fd.Fd(), unix.F_OFD_GETLK, &probe) != nil || probe.Type == unix.F_UNLCK {
		return time.Time{}
	}
	return time.UnixMilli(probe.Len)
}
