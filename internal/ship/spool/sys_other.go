//go:build !linux

package spool

import (
	"errors"
	"os"
)

var errNotLinux = errors.New("a spool needs Linux")

func allocate(*os.File, int64, int64) error         { return errNotLinux }
func punch(*os.File, int64, int64) error            { return errNotLinux }
func collapse(*os.File, int64) error                { return errNotLinux }
func collapses(*os.File) bool                       { return false }
func diskRoom(*os.File) (free, size int64, _ error) { return 0, 0, errNotLinux }
func firstData(*os.File) int64                      { return 0 }
func unlockAll(*os.File) error                      { return errNotLinux }
func tryLock(*os.File, int64, int16) (bool, error)  { return false, errNotLinux }
func isLocked(*os.File, int64) bool                 { return false }

// WriteInPlace asks a file system that copies on write not to.
func WriteInPlace(*os.File) {}

// HasWriter reports whether any process has a file open for writing.
func HasWriter(string) (bool, error) { return false, errNotLinux }

func holdsReserve(*os.File) bool { return false }
func birthOf(string) int64       { return 0 }

type writeWatch struct{}

func (*writeWatch) add(*os.File) error { return nil }
func (*writeWatch) written() bool      { return false }
func (*writeWatch) close()             {}
