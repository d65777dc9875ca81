package branch

// A copy that was put in place of the data folder may lack batches that no coordinator saw. Its bytes cannot show
// that it is a copy, but the file system can: no program can give a file another's time of birth.

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/store"
	"github.com/fernway/treetop/internal/wire"
)

// BirthmarkFile has its own time of birth, a space, the folder's path, a newline, and the store's seq. It is made anew at each start and
// before a batch is acknowledged, so an older copy shows even if it was written over the folder's files, or left unchanged ones alone.
const BirthmarkFile = "birthmark"

type birthmark struct {
	dir   string
	store *store.Store
	log   *slog.Logger

	mu sync.Mutex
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
	line, rest, _ := strings.Cut(string(text), "\n")
	written, place, _ := strings.Cut(line, " ")
	seq, _ := strconv.ParseUint(rest, 10, 64) // earlier builds wrote none
	// A copy of a running branch may have taken the log before the last batch, and this file after it.
	if born := birthOf(path); place == dir && (born != "" && written != "" && born != written || seq > st.Seq()) {
		log.Warn("the data folder has been replaced by a copy, which may be old; the branch is behind until its producers have called")
		if err := st.Copied(); err != nil && !errors.Is(err, store.ErrDisk) {
			return nil, fmt.Errorf("note that %s is a copy: %w", dir, err)
		}
	}
	b := &birthmark{dir: dir, store: st, log: log}
	b.renew()
	return b, nil
}

// renew makes the file anew if there have been batches. While the store cannot write, the old file may be all that shows a copy.
// Callers that wait together share one new file.
func (b *birthmark) renew() {
	needed := b.store.Seq()
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.made && needed <= b.seq || b.store.Health().DiskError != nil {
		return
	}
	seq := b.store.Seq()
	err := renewBirthmark(filepath.Join(b.dir, BirthmarkFile), b.dir, seq)
	if err == nil {
		b.seq, b.made = seq, true
	} else if !b.warned {
		b.log.Warn("could not renew the data folder's birthmark", "error", err)
	}
	b.warned = err != nil
}

// acceptLoss also renews a birthmark that a full disk has kept old, or the next start would find the same copy again.
func (n *Node) acceptLoss(debt *wire.Debt) error {
	defer n.birthmark.renew()
	if err := n.losses.acceptLoss(debt); err != nil {
		return err
	}
	n.progress.writeOff()
	return nil
}

func renewBirthmark(path, dir string, seq uint64) error {
	temporary := path + temporarySuffix
	_ = os.Remove(temporary) // a crash may have left one
	if err := os.WriteFile(temporary, nil, 0o600); err != nil {
		return err
	}
	return replaceFile(path, fmt.Sprintf("%s %s\n%d", birthOf(temporary), dir, seq))
}
