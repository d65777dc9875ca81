package durable

import (
	"os"
	"syscall"
)

// ErrLocked is what TryLock returns if another open file has the lock.
const ErrLocked = syscall.EWOULDBLOCK

// Lock waits until the caller alone has the lock on an open file or folder. Closing the file gives it up.
func Lock(file *os.File) error { return flock(file, syscall.LOCK_EX) }

// LockShared is Lock for holders that need not shut each other out.
func LockShared(file *os.File) error { return flock(file, syscall.LOCK_SH) }

// TryLock is Lock without the wait.
func TryLock(file *os.File) error { return flock(file, syscall.LOCK_EX|syscall.LOCK_NB) }

// Unlock gives the lock up at once. Closing does not while a child that is being started shares the file.
func Unlock(file *os.File) error { return flock(file, syscall.LOCK_UN) }

func flock(file *os.File, how int) error { return syscall.Flock(int(file.Fd()), how) }
