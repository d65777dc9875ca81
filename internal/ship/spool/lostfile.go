package spool

import (
	"errors"
	"io/fs"
	"os"
)

// LostSuffix, after a spool's path, names the file in which nginx's module notes that a write has
// failed. The module sets its length to one byte, which takes no room on a full disk and outlasts
// the worker. So the file is empty until a line is lost, and its time is that of the latest loss.
const LostSuffix = ".lost"

// checkLostFile reports a loss that nginx has noted since the last one that was reported.
func (r *chunkBuilder) checkLostFile() error {
	info, err := os.Stat(r.path + LostSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if lost := info.ModTime().UnixNano(); info.Size() > 0 && lost != r.Next.LostAt {
		r.report("nginx could not write some lines to the spool, as on a full disk: see its error log")
		r.Next.LostAt, r.start.LostAt = lost, lost
	}
	return nil
}
