package branch

// A copy that is put in place of a folder may be old. Its bytes cannot show that it is a copy, but
// the file system can: no program can give a file another's time of birth.
//
// A birthmark is a file that holds its own time of birth. It is made anew whenever what it stands
// beside has changed, so an older copy shows even if it is written over the files. It needs no sync:
// after a power cut it is an earlier birthmark or an empty file, and neither looks like a copy.

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// BirthmarkFile is the name of the data folder's birthmark.
const BirthmarkFile = "birthmark"

// A birthmark is the absolute path of a file with its own time of birth, a space, its folder's
// path, a newline, and a count: the store's seq, or the note's serial number. A last line has their checksum.
type birthmark string

// birthOf returns when a file was made, or "" if its file system does not say.
// Some renumber their inodes at each mount, so those are no guide.
func birthOf(path string) string {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return ""
	}
	return fmt.Sprintf("%d.%09d", stat.Btime.Sec, stat.Btime.Nsec)
}

// check reports whether the file is the one that renew made, and whether it is a copy in that one's
// place. A copy under another path is neither, since that is how a folder moves between disks.
// It also returns the count that renew was given.
func (b birthmark) check() (original, copied bool, count uint64) {
	text, err := os.ReadFile(string(b))
	line, rest, _ := strings.Cut(string(text), "\n")
	rest, _, _ = strings.Cut(rest, "\n")
	written, place, _ := strings.Cut(line, " ")
	born := birthOf(string(b))
	other := born != "" && written != "" && born != written
	if place == filepath.Dir(string(b)) {
		count, _ = strconv.ParseUint(rest, 10, 64)
		copied = other
	}
	return err == nil && !other, copied, count
}

func (b birthmark) renew(count uint64) error {
	temporary := string(b) + temporarySuffix
	_ = os.Remove(temporary) // a crash may have left one
	file, err := os.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	text := fmt.Sprintf("%s %s\n%d", birthOf(temporary), filepath.Dir(string(b)), count)
	if _, err := file.Write(withSum([]byte(text))); err != nil {
		return err
	}
	return os.Rename(temporary, string(b))
}

// isSoundBirthmark allows for a power cut, and for earlier releases, whose birthmarks have no checksum.
func isSoundBirthmark(text string) bool {
	body := text[:max(len(text)-len(withSum(nil)), 0)]
	return strings.Count(text, "\n") < 2 || text == string(withSum([]byte(body)))
}
