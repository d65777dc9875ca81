package oldlogs

// An import opens each log several times, by its name, while the cache writes and logrotate renames.

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/sys/lease"
)

const (
	// A file is known again by its inode and so many of its first bytes.
	knownBytes = 1024
	// If the kernel does not say whether a file has a writer, one that has changed within liveFor is taken to,
	// unless its lines are that much older than the change: it has then only been copied.
	liveFor = time.Hour
)

// A storedFile is what a log's name led to when the import began.
type storedFile struct {
	info  os.FileInfo
	start []byte
	// isLive means that it may end inside a line. isGuess means that only its age says so.
	isLive, isGuess bool
}

func identify(path string) (s storedFile, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return s, err
	}
	defer file.Close()
	s.info, err = file.Stat()
	if err != nil {
		return s, err
	}
	has, known := lease.HasWriter(file)
	s.isLive, s.isGuess = has || !known && time.Since(s.info.ModTime()) < liveFor, !known
	s.start, err = io.ReadAll(io.NewSectionReader(file, 0, knownBytes))
	return s, err
}

func (s storedFile) is(file *os.File) bool {
	info, err := file.Stat()
	start, _ := io.ReadAll(io.NewSectionReader(file, 0, int64(len(s.start))))
	return err == nil && os.SameFile(info, s.info) && bytes.Equal(start, s.start)
}

func (f *file) errReplaced() error {
	return fmt.Errorf("%s was rotated or cut while it was being imported: name the logs as they are now", f.path)
}

// read calls use with the file, and with its text.
func (f *file) read(use func(stored *os.File, text io.Reader) error) error {
	stored, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer stored.Close()
	if !f.stored.is(stored) {
		return f.errReplaced()
	}
	text, err := accesslog.Open(stored)
	if err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	defer text.Close()
	return use(stored, text)
}
