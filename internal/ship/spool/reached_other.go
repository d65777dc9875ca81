//go:build !linux

package spool

import (
	"errors"
	"time"
)

// Reach needs Linux.
func (*Logger) Reach(time.Time) error { return errors.ErrUnsupported }

func (*file) reach(time.Time) error { return errors.ErrUnsupported }

func (*file) loggerReached() time.Time { return time.Time{} }
