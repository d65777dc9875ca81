package spool

import (
	"errors"
	"os"
	"syscall"
	"time"
)

// A State is what a spool is like now. Sizes are in bytes.
type State struct {
	// Held is what has not been freed. Up to about 1 MiB of it may have been read.
	Held int64
	// Reserve is what can be appended even if the disk is full.
	Reserve int64
	// Taken says that a shipper may have counted some of the lines.
	Taken bool
	// Overlaps says that its first lines may be in the log that it takes over from too.
	Overlaps bool
	// HasReader says that a shipper has the spool open.
	HasReader bool
	// HasLogger says that a Logger has begun to write it, and LoggerAbsent that it is not running.
	HasLogger, LoggerAbsent bool
	// Vouched is the time up to which a running Logger or SquidWitness has accounted for each request, or zero.
	Vouched time.Time
	// Last has the newest whole lines, with their newlines.
	Last [][]byte
}

// Look returns the state of a spool, and changes nothing.
func Look(path string) (s State, _ error) {
	f, err := openExisting(path, os.O_RDONLY)
	if err != nil {
		return s, err
	}
	err = f.holding(syscall.F_RDLCK, func() (err error) {
		if err := f.load(); err != nil {
			return err
		}
		s.Held, s.Reserve = f.end-f.header.Freed, max(f.header.Reserved-f.end, 0)
		s.Taken, s.HasReader = f.header.Taken, isLocked(f.fd, readerLock)
		s.HasLogger, s.LoggerAbsent = f.header.Logger != nil, f.loggerIsAbsent()
		s.Vouched = f.loggerReached()
		s.Overlaps = f.header.Cause == MoveOverlapped
		s.Last, err = f.lastLines()
		return err
	})
	return s, errors.Join(err, f.fd.Close())
}

// lastLines returns the newest whole lines, as a reader would get them. It looks back over any
// run of zeros to find some.
func (f *file) lastLines() (lines [][]byte, _ error) {
	for size, from := defaultSteps.kept, f.end; len(lines) == 0 && from > f.firstOffset(); size *= 4 {
		from = max(f.end-size, f.firstOffset())
		text, err := f.bytesAt(from-1, f.end)
		if err != nil {
			return nil, err
		}
		for at := 1; ; {
			skipped := remains(text[at-1], text[at:], false)
			at += skipped
			if n := wholeLines(text[at:], 1); n > 0 {
				lines = append(lines, text[at:at+n])
				at += n
			} else if skipped == 0 {
				break
			}
		}
	}
	return lines, nil
}
