package store

import (
	"errors"
	"fmt"

	"github.com/fernway/treetop/internal/branch/store/tail"
)

// Reasons to refuse a batch. A refused batch changes no counter, except that
// after ErrDisk, as after any lost reply, a crash may find it in the log.
var (
	ErrInvalid    = errors.New("invalid batch")
	ErrOverflow   = errors.New("a counter would reach 2^50; count in larger units")
	ErrOverloaded = errors.New("the branch is overloaded; try again shortly")
	ErrDisk       = errors.New("the branch cannot write to its disk; make room or replace the disk")
	ErrFull       = errors.New("the branch is full")
	ErrCondition  = errors.New("the batch's condition does not hold")
)

// Reasons why a snapshot cannot be read.
var (
	ErrWindowNotKept   = errors.New("the branch does not keep that window")
	ErrWindowLost      = errors.New("the window overlaps a loss of data at the branch that was replayed, and so counts at another time")
	ErrWindowMisplaced = errors.New("some lines of its log came late, and count in this window though they may be from another time: ask for one that starts earlier")
	ErrTimeUnknown     = errors.New("the branch's clock was, or is, in doubt")
	ErrTooManyGroups   = tail.ErrTooManyGroups
	ErrGroupOverflow   = tail.ErrGroupOverflow
	ErrSnapshotLost    = errors.New("the snapshot is no longer pinned")
	ErrClosed          = errors.New("the store is closed")
)

// A SkipError refuses a batch whose predecessors have not been applied, or one that is TooOld to
// be compared with the batch under its number. The receipt that comes with it has the epoch.
type SkipError struct {
	Expected uint64
	TooOld   bool
}

func (e *SkipError) Error() string {
	if e.TooOld {
		return fmt.Sprintf("the branch has a batch of this number, but it is too old to be compared with this one: go on from batch %d", e.Expected)
	}
	return fmt.Sprintf("this batch skips a number: send again from batch %d", e.Expected)
}

// A TakenError refuses a batch because another has its number.
type TakenError struct {
	// Last is the producer's last batch in the store, and Owed the last that it has lost, or 0.
	Last, Owed uint64
	// Lost means that the other batch is one of those that are lost, and this one was called new.
	Lost bool
}

func (e *TakenError) Error() string {
	if e.Lost {
		return fmt.Sprintf("this batch is not new: the branch once had this producer's batches up to %d, and has lost them", e.Owed)
	}
	return fmt.Sprintf("the branch has other contents under this number, and nothing was applied: send what is new as batch %d", max(e.Last, e.Owed)+1)
}

// An OverflowError is an ErrOverflow that names the first key at fault.
type OverflowError struct{ Key string }

func (e *OverflowError) Error() string { return ErrOverflow.Error() }
func (e *OverflowError) Unwrap() error { return ErrOverflow }
