package store

// Work in the background is tried until it succeeds. A pause between tries is long only if
// the store will notice the end of its cause, or if that is damage, which does not end.

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"time"
)

// A pause doubles with each failure, up to so many times.
const longBackOff, shortBackOff = 9, 3

// retrying calls work whenever it is due, until the store closes.
func (s *Store) retrying(due chan struct{}, what string, work func() (again bool, err error)) {
	for failures := 0; ; {
		again, err := work()
		if errors.Is(err, ErrClosed) {
			return
		}
		if err != nil {
			s.noteDamage(err)
			if failures == 0 {
				s.opts.Logger.Warn(what+" failed, and will be tried again", "error", err)
			}
			if !s.awaitRetry(err, failures, backOffFor(err)) {
				return
			}
			failures++
			continue
		}
		failures = 0
		var pause <-chan time.Time
		if again {
			pause = time.After(s.opts.limits.retry / 8)
		}
		select {
		case <-s.stop:
			return
		case <-pause:
		case <-due:
		}
	}
}

// backOffFor returns how often the pause after a failed move or merge may double.
func backOffFor(failure error) int {
	switch {
	case errors.Is(failure, errNoRoom): // finding that out has cost nothing
		return 0
	case isLasting(failure):
		return longBackOff
	}
	return shortBackOff
}

// awaitRetry waits after a failure that has followed some earlier ones, and returns false if the store closes.
// A try that fills the disk every second would wear it out, so after one the pause is long, but ends once there is more room.
func (s *Store) awaitRetry(failure error, earlier, backOff int) bool {
	had, err := s.folder.FS.GetDiskUsage(s.folder.Dir)
	if err != nil || !filledDisk(failure) {
		return s.rest(s.opts.limits.retry << min(earlier, backOff))
	}
	for range 1 << min(earlier, longBackOff) {
		if !s.rest(s.opts.limits.retry) {
			return false
		}
		if uint64(s.room()) > had.AvailBytes {
			break
		}
	}
	return true
}

// filledDisk reports whether a try has run out of free bytes. If it could not make or name a file, the disk may lack only inodes.
func filledDisk(failure error) bool {
	call, known := errors.AsType[*fs.PathError](failure)
	_, naming := errors.AsType[*os.LinkError](failure)
	return errors.Is(failure, syscall.ENOSPC) && !errors.Is(failure, errNoRoom) && !naming && (!known || call.Op != "open")
}
