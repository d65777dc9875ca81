package spool

import (
	"errors"
	"io/fs"
	"os"
)

// A Hold keeps a spool open, so that a loss can be recorded by one who may no longer open it.
type Hold struct{ file *file }

// Renew opens the file that a path names now. If that is refused, it keeps the one that it has.
func (h *Hold) Renew(path string) {
	f, err := openExisting(path, os.O_RDWR)
	if errors.Is(err, fs.ErrPermission) {
		return
	} else if h.file != nil {
		_ = h.file.fd.Close() // each write was synced
	}
	h.file = f
}

// RecordLoss is like the function of that name, for the file that is held.
func (h *Hold) RecordLoss(cause Cause) error {
	if h.file == nil {
		return errors.New("the spool is not open")
	}
	return h.file.locked(func() error { return h.file.recordLoss(cause) })
}
