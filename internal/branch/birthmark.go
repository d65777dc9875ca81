package branch

// A copy that was put in place of the data folder may lack batches that no coordinator saw. Its bytes cannot show
// that it is a copy, but the file system can: no program can give a file another's time of birth.

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/store"
)

// BirthmarkFile has its own time of birth, a space, and the folder's path. Each start makes it
// anew, so a copy shows even if it was written over the folder's files, or left unchanged ones alone.
const BirthmarkFile = "birthmark"

// birthOf returns when a file was made, or "" if its file system does not say. Some renumber their inodes at each mount, so those are no guide.
func birthOf(path string) string {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return ""
	}
	return fmt.Sprintf("%d.%09d", stat.Btime.Sec, stat.Btime.Nsec)
}

// checkBirthmark tells the store if its folder has been replaced by a copy. One that has another path now is taken to have been moved.
func checkBirthmark(dir string, st *store.Store, log *slog.Logger) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	path := filepath.Join(dir, BirthmarkFile)
	text, _ := os.ReadFile(path) // a folder without one shows nothing
	written, place, _ := strings.Cut(string(text), " ")
	if born := birthOf(path); place == dir && born != "" && written != "" && born != written {
		log.Warn("the data folder has been replaced by a copy, which may be old; the branch is behind until its producers have called")
		if err := st.Copied(); err != nil {
			return fmt.Errorf("note that %s is a copy: %w", dir, err)
		}
	}
	if err := renewBirthmark(path, dir); err != nil {
		log.Warn("could not renew the data folder's birthmark", "error", err)
	}
	return nil
}

func renewBirthmark(path, dir string) error {
	temporary := path + temporarySuffix
	_ = os.Remove(temporary) // a crash may have left one
	if err := os.WriteFile(temporary, nil, 0o600); err != nil {
		return err
	}
	return replaceFile(path, birthOf(temporary)+" "+dir)
}
