package roster

// A person may put a backup in place of fleet.db while the coordinator runs. That may be the only copy
// of a newer state, and memory may hold the only copy of another. So the store keeps both.

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A seal tells the contents of one fleet.db from those of another. It is zero for a file that is not there, or is another user's.
type seal struct {
	size int64
	tail [crc32.Size]byte
}

func sealOf(path string) (s seal, err error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return s, nil
	} else if err != nil {
		return s, err
	}
	defer file.Close()
	stat, err := file.Stat()
	if err != nil {
		return s, err
	}
	s.size = stat.Size()
	// A shorter file has only its size.
	if stat.Mode().IsRegular() && s.size >= crc32.Size {
		_, err = file.ReadAt(s.tail[:], s.size-crc32.Size)
	}
	return s, err
}

// install renames temporary to path. It swaps the two and then looks at what was there, so that a file may arrive at any moment.
func (s *fileStore) install(temporary, path string) error {
	next, err := sealOf(temporary)
	if err != nil {
		return err
	}
	if unix.Renameat2(unix.AT_FDCWD, temporary, unix.AT_FDCWD, path, unix.RENAME_EXCHANGE) == nil {
		last := s.seal
		s.seal = next
		if found, err := sealOf(temporary); err != nil {
			return err // rescue looks again
		} else if found != last {
			return s.setAside(temporary)
		}
		return os.Remove(temporary)
	}
	// There is no file yet, or the file system cannot swap.
	if found, err := sealOf(path); err != nil {
		return err
	} else if found != s.seal {
		if err := s.setAside(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	err = os.Rename(temporary, path)
	if err == nil {
		s.seal = next
	} else if errors.Is(err, unix.EBUSY) {
		err = fmt.Errorf("%w: each write replaces %s, so it cannot be a mount point: put it in a folder, and mount that", err, FileName)
	}
	return err
}

// rescue finishes an install that stopped after it had swapped a backup out. The store's own temporary files are cut short or name themselves.
func (s *fileStore) rescue() error {
	temporary := s.path + temporarySuffix
	if stat, err := os.Lstat(temporary); err != nil || stat.IsDir() {
		return nil // as a rule there is none
	}
	data, err := os.ReadFile(temporary)
	if errors.Is(err, fs.ErrPermission) {
		return s.setAside(temporary)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	records, err := decodeFile(data)
	if len(data) > 0 && !hasFileTag(data) {
		records, err = readBolt(temporary)
	}
	if errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) {
		return err
	} else if err != nil || namesItself(temporary, records) {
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
