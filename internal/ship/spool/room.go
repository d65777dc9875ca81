package spool

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
)

const (
	// slack is more than one write of a cache. A write that does not fit may be refused whole.
	slack = 64 << 10
	// Keep leaves a twentieth of the disk free, or this much if that is less.
	diskFloor = 1 << 30
	// Where a reserve does not hold, a disk with less free room than this may refuse lines.
	copyRoom = 64 << 20
	// The cache's writes wait while the kernel drops a spool's pages from memory, so no call has it drop more than this.
	mostDropped = 16 << 20
	// longestHole is cut out however much is unread, since a file on ext4 ends at 16 TiB.
	longestHole = 8 << 40
)

// steps are the sizes in which a spool is freed.
type steps struct {
	// kept is how much stays before the reader's Position: its tail, and some lines to Look at.
	kept int64
	// punch is the least that is freed at once.
	punch int64
	// collapse is the least hole that is cut out of the file. That holds up the cache's writes
	// for some milliseconds, so it is done seldom.
	collapse int64
}

var defaultSteps = steps{kept: 128 << 10, punch: 1 << 20, collapse: 64 << 20}

// Free gives back the room of the lines before a Position, which the reader must have committed.
// It does nothing until there is enough to be worth a sync.
func (s *Spool) Free(upTo Position) error {
	f, to := s.file, upTo.Offset-s.steps.kept
	return f.locked(func() error {
		// The rest of a stretch can be checked only together with its start.
		if start, _, ok := f.header.stretchAt(upTo.Offset); ok {
			to = min(to, start.Offset)
		}
		to -= to % headerSize
		if upTo.ID != f.header.ID || upTo.Offset > f.end || to-f.header.Freed < s.steps.punch {
			return nil
		}
		f.header.Dropped = false
		if err := f.free(to); err != nil {
			return err
		}
		// Cutting drops all the pages after the hole, so it waits for the reader to catch up.
		hole := to - f.header.Base - headerSize
		if (hole >= s.steps.collapse && f.end-to <= mostDropped || hole >= longestHole) && collapses(f.fd) {
			return f.cutOut(hole)
		}
		return nil
	})
}

// free punches a hole from the header to an offset. The header says so first, or else the hole
// could pass for the zeros of a power cut.
func (f *file) free(to int64) error {
	if err := f.countBeforeFreeing(to); err != nil {
		return err
	}
	end := f.header.Freed
	f.header.Freed = to
	if err := f.save(); err != nil {
		return err
	}
	for end < to {
		end = min(end+mostDropped, to)
		if err := punch(f.fd, headerSize, end-f.header.Base-headerSize); err != nil {
			return fmt.Errorf("freeing %s: %w", f.path, err)
		}
	}
	return nil
}

// cutOut removes the hole, so that the file never reaches ext4's greatest size. The next header
// goes in the hole's last block, so the one call that moves the lines also brings their new Base.
func (f *file) cutOut(hole int64) error {
	next := f.header
	next.Base += hole
	err := f.writeHeader(next, hole)
	if err == nil {
		err = collapse(f.fd, hole)
	}
	// The hole takes no room, so it can stay if the disk is full or cannot do this.
	if noRoom(err) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return errors.Join(err, f.fd.Sync())
}

func noRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// renewReserve allocates room beyond the end, so that a full disk refuses none of the cache's
// writes. It takes at most half of what is left. If the lines have outrun the last reserve,
// nothing proves that they were all written, and it records a loss.
func (f *file) renewReserve(reserve int64) error {
	free, _, err := diskRoom(f.fd)
	if err != nil {
		return err
	}
	was := f.header.Reserved
	held := max(was-f.end, 0)
	if free < copyRoom && !holdsReserve(f.fd) {
		f.header.Reserved = min(was, f.end)
	} else if want := min(reserve, (held+free)/2); want > 2*slack && want-held > want/16 {
		if err := allocate(f.fd, f.end-f.header.Base, want); err == nil {
			// The header must not claim room that a power cut could take back.
			if err := f.fd.Sync(); err != nil {
				return err
			}
			f.header.Reserved = f.end + want
		} else if !noRoom(err) {
			return fmt.Errorf("reserving room in %s: %w", f.path, err)
		}
		if err := f.measure(); err != nil {
			return err
		}
	}
	renewed := f.header.Reserved != was
	usedUp := f.end+slack > min(was, f.header.Reserved) && (was != 0 || !renewed)
	if f.wasFull || usedUp && (renewed || time.Since(time.Unix(f.header.LostAt, 0)).Abs() >= repeatEvery) {
		err := f.recordLoss(ReserveUsedUp)
		f.wasFull = err != nil
		return err
	}
	if renewed {
		return f.save()
	}
	return nil
}

// recordLoss notes a loss in the header, where it needs no room on the disk.
func (f *file) recordLoss(cause Cause) error {
	if f.header.Cause == MoveOverlapped && !f.header.Taken { // the reader has yet to act on that
		cause = MoveOverlapped
	}
	f.header.Losses++
	f.header.Cause, f.header.LostAt = cause, time.Now().Unix()
	return f.save()
}

// RecordLoss has the reader of a spool report a Break, whenever it next reads.
func RecordLoss(path string, cause Cause) error {
	return change(path, func(f *file) error { return f.recordLoss(cause) })
}

// SetOff notes whether the spool is out of the cache's settings. Both changes are a loss, and
// between them the reader is stalled.
func SetOff(path string, off bool) error {
	return change(path, func(f *file) error {
		if f.header.Checks.Off == off {
			return nil
		}
		f.header.Checks.Off, f.header.Checks.Squid = off, squidCounter{}
		return f.recordLoss(Removed)
	})
}

func change(path string, work func(*file) error) error {
	f, err := openFile(path)
	if err != nil {
		return err
	}
	return errors.Join(f.locked(func() error { return work(f) }), f.fd.Close())
}

// A Keeper looks after a spool whether or not its reader runs.
type Keeper struct {
	Path    string
	Reserve int64

	// seen is the spool as Pause last found it.
	seen                     os.FileInfo
	loggerWasAbsent, wasFull bool
}

// Keep is one look of a new Keeper.
func Keep(path string, reserve int64) (dropped int64, _ error) {
	return (&Keeper{Path: path, Reserve: reserve}).Keep()
}

// Keep creates the spool if it is missing.
// It renews the reserve, so that a long outage of the reader is no Break. It syncs the new
// lines and notes them, so that later damage to them is one.
//
// If the disk is nearly full, it drops the oldest lines beyond one reserve's worth, since the
// cache and the branch need the disk too. It returns how many bytes. The reader reports a Break.
func (k *Keeper) Keep() (dropped int64, _ error) {
	f, err := openFile(k.Path)
	if err != nil {
		return 0, err
	}
	f.wasFull = k.wasFull
	defer func() { k.wasFull = f.wasFull }()
	err = f.locked(func() error {
		free, size, err := diskRoom(f.fd)
		if err != nil {
			return err
		}
		dropped, err = f.drop(min(size/20, diskFloor)-free, k.Reserve)
		if err != nil {
			return err
		}
		// One look may fall in the moment of a restart.
		was := k.loggerWasAbsent
		k.loggerWasAbsent = f.loggerIsAbsent() || f.loggerLags()
		if was && k.loggerWasAbsent && !f.header.Logger.Absent {
			f.header.Logger.Absent = true
			if err := f.save(); err != nil {
				return err
			}
		}
		if err := f.renewReserve(k.Reserve); err != nil {
			return err
		}
		return errors.Join(f.forgetEarlier(), f.noteSynced())
	})
	return dropped, errors.Join(err, f.giveBackToSquid(), f.fd.Close())
}

// drop frees up to need bytes of the oldest lines, read or not, and spares the newest.
func (f *file) drop(need, spared int64) (int64, error) {
	n := min(need, f.end-f.header.Freed-spared) / headerSize * headerSize
	if n <= 0 {
		return 0, nil
	}
	f.header.Dropped = true
	return n, f.free(f.header.Freed + n)
}
