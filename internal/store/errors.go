package store

import (
	"errors"
	"fmt"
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
	ErrWindowNotKept = errors.New("the branch does not keep that window")
	ErrWindowLost    = errors.New("the window overlaps a loss of data at the branch, or its replay")
	ErrTimeUnknown   = errors.New("the branch's clock was, or is, in doubt")
	ErrTooManyGroups = errors.New("the selection has over a million groups; give a longer prefix or a smaller depth")
	ErrGroupOverflow = errors.New("a group's total at the branch reaches 2^50; give a greater depth or a shorter window")
	ErrSnapshotLost  = errors.New("the snapshot is no longer pinned")
	ErrClosed        = errors.New("the store is closed")
)

// A GapError refuses a batch whose predecessors have not been applied. The receipt that comes with it has the epoch.
type GapError struct{ Expected uint64 }

func (e *GapError) Error() string {
	return fmt.Sprintf("earlier batches are missing; send again from batch %d", e.Expected)
}

// A NotNewError refuses a batch that its producer calls new, although another has had its number.
type NotNewError struct {
	// Owed is the producer's last batch if the store has lost the other, and 0 if the store has it.
	Owed uint64
}

func (e *NotNewError) Error() string {
	if e.Owed == 0 {
		return "this batch is not new: the branch has another one of this producer under its number"
	}
	return fmt.Sprintf("this batch is not new: the branch once had this producer's batches up to %d, and has lost them", e.Owed)
}

// An OverflowError is an ErrOverflow that names the first key at fault.
type OverflowError struct{ Key string }

func (e *OverflowError) Error() string { return ErrOverflow.Error() }
func (e *OverflowError) Unwrap() error { return ErrOverflow }

// A DamageError says where the data folder differs from what was written.
type DamageError struct {
	File   string
	Offset int64
	Detail string
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("%s is damaged at offset %d: %s; restore a backup, or empty the folder and have the producers replay",
		e.File, e.Offset, e.Detail)
}
