package spool

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/fernway/treetop/internal/sys/durable"
	"github.com/fernway/treetop/internal/sys/uptime"
)

// goneEvery is short, since a cache that makes its spool itself makes one that the shipper may not open.
const goneEvery = 100 * time.Millisecond

// Pause waits between two looks. It ends early if the spool is deleted, after making an empty one
// with the same owner and mode if it may. It also does if the owner or the mode changes.
func (k *Keeper) Pause(ctx context.Context, d time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	for {
		info, err := os.Lstat(Locate(k.Path))
		was := k.seen
		k.seen = info
		if was != nil && errors.Is(err, fs.ErrNotExist) {
			_ = makeLike(Locate(k.Path), was) // the next look reports a spool that is missing
			return
		}
		if was != nil && err == nil && (ownerOf(was) != ownerOf(info) || was.Mode() != info.Mode()) || !uptime.Sleep(ctx, goneEvery) {
			return
		}
	}
}

func makeLike(path string, old fs.FileInfo) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	owner := old.Sys().(*syscall.Stat_t)
	return errors.Join(file.Chown(int(owner.Uid), int(owner.Gid)), file.Chmod(old.Mode().Perm()), file.Close(), durable.Sync(filepath.Dir(path)))
}
