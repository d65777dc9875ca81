package roster

// A person may put a backup in place of fleet.db while the coordinator runs. That may be the only copy
// of a newer state, and memory may hold the only copy of another. So the store keeps both.

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A seal tells the contents of one fleet.db from those of another. It is zero for a file that cannot be read.
type seal struct {
	size int64
	tail [crc32.Size]byte
}

func sealOf(path string) (s seal) {
	file, err := os.Open(path)
	if err != nil {
		return s
	}
	defer file.Close()
	if stat, err := file.Stat(); err == nil {
		s.size = stat.Size()
		_, _ = file.ReadAt(s.tail[:], s.size-crc32.Size) // a shorter file has only its size
	}
	return s
}

// install renames temporary to path. It swaps the two and then looks at what was there, so that a file may arrive at any moment.
func (s *fileStore) install(temporary, path string) error {
	next := sealOf(temporary)
	if unix.Renameat2(unix.AT_FDCWD, temporary, unix.AT_FDCWD, path, unix.RENAME_EXCHANGE) == nil {
		last := s.seal
		s.seal = next
		if sealOf(temporary) != last {
			return s.setAside(temporary)
		}
		return os.Remove(temporary)
	}
	// There is no file yet, or the file system cannot swap.
	if sealOf(path) != s.seal {
		if err := s.setAside(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	err := os.Rename(temporary, path)
	if err == nil {
		s.seal = next
	}
	return err
}

// rescue finishes an install that stopped after it had swapped a backup out. The store's own temporary files are cut short or name themselves.
func (s *fileStore) rescue() error {
	temporary := s.path + temporarySuffix
	data, _ := os.ReadFile(temporary) // as a rule there is none
	records, err := decodeFile(data)
	if len(data) > 0 && !bytes.HasPrefix(data, []byte(fileTag)) {
		records, err = readBolt(temporary)
	}
	if err != nil || bytes.Equal(records[ownFileKey], identify(temporary)) {
		return nil
	}
	return s.setAside(temporary)
}

func (s *fileStore) setAside(from string) error {
	to := s.path + ".found-" + time.Now().UTC().Format("20060102T150405.000000000Z")
	if _, err := os.Lstat(to); err == nil {
		return &fs.PathError{Op: "set aside", Path: to, Err: fs.ErrExist}
	}
	err := os.Rename(from, to)
	if err == nil {
		s.log.Error("the store was replaced while the coordinator ran, and that file was set aside unread; to use it, stop the coordinator, put it back and start again",
			"store", s.path, "set_aside", to)
	}
	return err
}
