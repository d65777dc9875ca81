package branch

// A copy that was put in place of the data folder may lack batches that no coordinator saw. Its bytes cannot show
// that it is a copy, but the file system can: no program can give a file another's time of birth.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/store"
)

// BirthmarkFile has its own time of birth, a space, and the folder's path. It is made anew at each start and
// after new batches, so an older copy shows even if it was written over the folder's files, or left unchanged ones alone.
const BirthmarkFile = "birthmark"

// renewEvery is how often the birthmark is made anew while batches come.
const renewEvery = 5 * time.Second

type birthmark struct {
	dir   string
	store *store.Store
	log   *slog.Logger
	// seq is the store's when this process last made the file, if it has.
	seq          uint64
	made, warned bool
}

// birthOf returns when a file was made, or "" if its file system does not say. Some renumber their inodes at each mount, so those are no guide.
func birthOf(path string) string {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return ""
	}
	return fmt.Sprintf("%d.%09d", stat.Btime.Sec, stat.Btime.Nsec)
}

// checkBirthmark tells the store if its folder has been replaced by a copy. One that has another path now is taken to have been moved.
func checkBirthmark(dir string, st *store.Store, log *slog.Logger) (*birthmark, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, BirthmarkFile)
	text, _ := os.ReadFile(path) // a folder without one shows nothing
	written, place, _ := strings.Cut(string(text), " ")
	if born := birthOf(path); place == dir && born != "" && written != "" && born != written {
		log.Warn("the data folder has been replaced by a copy, which may be old; the branch is behind until its producers have called")
		if err := st.Copied(); err != nil && !errors.Is(err, store.ErrDisk) {
			return nil, fmt.Errorf("note that %s is a copy: %w", dir, err)
		}
	}
	b := &birthmark{dir: dir, store: st, log: log}
	b.renew()
	return b, nil
}

// keepFresh renews the birthmark until ctx ends.
func (b *birthmark) keepFresh(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(renewEvery):
			b.renew()
		}
	}
}

// renew makes the file anew if there have been batches. While the store cannot write, the old file may be all that shows a copy.
func (b *birthmark) renew() {
	seq := b.store.Seq()
	if b.made && seq == b.seq || b.store.Health().DiskError != nil {
		return
	}
	err := renewBirthmark(filepath.Join(b.dir, BirthmarkFile), b.dir)
	if err == nil {
		b.seq, b.made = seq, true
	} else if !b.warned {
		b.log.Warn("could not renew the data folder's birthmark", "error", err)
	}
	b.warned = err != nil
}

func renewBirthmark(path, dir string) error {
	temporary := path + temporarySuffix
	_ = os.Remove(temporary) // a crash may have left one
	if err := os.WriteFile(temporary, nil, 0o600); err != nil {
		return err
	}
	return replaceFile(path, birthOf(temporary)+" "+dir)
}
