package disk

import (
	"errors"
	"fmt"
	"syscall"
)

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

// ErrMalformed is for contents that have a good checksum, and cannot be decoded.
var ErrMalformed = errors.New("malformed contents")

// IsDamage reports whether err has a DamageError.
func IsDamage(err error) bool { return err != nil && errors.As(err, new(*DamageError)) }

// IsUnreadable also counts a disk that fails to read.
func IsUnreadable(err error) bool { return IsDamage(err) || errors.Is(err, syscall.EIO) }
