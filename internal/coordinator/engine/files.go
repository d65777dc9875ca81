package engine

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/coordinator/schedule"
)

// A file is what the scheduler has written, and then an 8-byte checksum. The
// checksum also covers the format, the secret and the counters, so a file from
// another version or fleet looks damaged, and is dropped.
const (
	savedFormat = "treetop view 11"
	saveEvery   = 250 * time.Millisecond
)

func (e *Engine) viewsDir() string { return filepath.Join(e.config.Dir, "views") }

func (e *Engine) newChecksum(counters []string) *xxh3.Hasher {
	return xxh3.NewSeed(e.config.Secret.ID(fmt.Appendf(nil, "%s\n%q", savedFormat, counters)).Lo)
}

// saveFiles writes and removes the files that are due.
func (e *Engine) saveFiles(stopping bool) {
	var files []schedule.File
	e.locked(func(now time.Time) {
		if len(e.unwritten) > 0 && (stopping || now.Sub(e.rewritten) >= resaveEvery) {
			e.scheduler.NotSaved(e.unwritten)
			clear(e.unwritten)
			e.rewritten = now
		}
		files = e.scheduler.Unsaved(now, stopping)
	})
	for _, next := range files {
		// The heads bound a window only on top of recent records, so on a slow disk those do not wait for all the views.
		var records []schedule.File
		e.locked(func(now time.Time) { records = e.scheduler.UnsavedRecords(now, false) })
		for _, file := range append([]schedule.File{next}, records...) {
			err, first := e.save(file), false
			if err != nil {
				e.locked(func(time.Time) { first, e.unwritten[file.Name] = len(e.unwritten) == 0, true })
			}
			if first {
				e.config.Logger.Warn("cannot save a view: after a restart, branches that are away may be unbounded", "error", err)
			}
		}
	}
}

// save writes or removes a file. Until the folder is synced, a power cut may undo that.
func (e *Engine) save(f schedule.File) error {
	path := filepath.Join(e.viewsDir(), f.Name)
	if f.Write == nil {
		_ = os.Remove(path) // one that stays is dropped at the next start
		return nil
	}
	draft, err := os.CreateTemp(e.viewsDir(), "."+f.Name)
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	err = e.write(draft, f)
	if f.Name == schedule.HeadsFile && err == nil {
		err = repeat(draft)
	}
	if err := errors.Join(err, e.syncFile(draft), draft.Close()); err != nil {
		return err
	}
	return os.Rename(draft.Name(), path)
}

var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 64<<10) }}

func (e *Engine) write(w io.Writer, f schedule.File) error {
	checksum, buffered := e.newChecksum(e.config.Counters), writers.Get().(*bufio.Writer)
	defer writers.Put(buffered)
	buffered.Reset(w)
	if err := f.Write(io.MultiWriter(buffered, checksum)); err != nil {
		return err
	}
	return errors.Join(binary.Write(buffered, binary.LittleEndian, checksum.Sum64()), buffered.Flush())
}

// Load reads what an earlier engine saved, and removes whatever else is in its folder.
// It must end before the first question. For 10,000 branches it takes about ten seconds.
func (e *Engine) Load() error {
	// The default limit must wait for the roster.
	if e.config.LimitMemory != nil && e.config.Memory > 0 {
		e.config.LimitMemory(schedule.CollectorLimit(e.config.Memory))
	}
	files, err := os.ReadDir(e.viewsDir())
	if e.loadNewestHeads() != nil {
		if len(files) > 0 {
			e.config.Logger.Warn("dropping all saved views, since they are from another version or may be older than the last answers: branches that are away are unbounded until they are back")
		}
		e.dropAll(files)
		files = nil
	}
	for _, file := range files {
		if file.Name() == headsRoom || slices.Contains(headFiles, file.Name()) {
			continue
		}
		path := filepath.Join(e.viewsDir(), file.Name())
		if err := e.load(path); err != nil {
			e.config.Logger.Warn("dropping a saved view, which will be learned again", "file", path, "error", err)
			_ = os.Remove(path)
		}
	}
	e.sweepOutlines()
	// The folder gets its heads and its version before the first answer needs them.
	_ = e.awaitDisk(context.Background())
	return err
}

func (e *Engine) load(path string) error {
	body, err := e.readFile(path)
	if err == nil {
		e.locked(func(now time.Time) { err = e.scheduler.Load(now, filepath.Base(path), body) })
	}
	return err
}

// readFile returns what the scheduler has written to a file.
func (e *Engine) readFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return e.verify(data)
}

// verify takes the checksum off a file's contents.
func (e *Engine) verify(data []byte) ([]byte, error) {
	body := data[:max(0, len(data)-8)]
	// It may be from before some counters were added.
	for n := len(e.config.Counters); n > 0; n-- {
		checksum := e.newChecksum(e.config.Counters[:n])
		_, _ = checksum.Write(body) // a hash cannot fail
		if bytes.Equal(data[len(body):], binary.LittleEndian.AppendUint64(nil, checksum.Sum64())) {
			return body, nil
		}
	}
	return nil, errors.New("it is damaged, or from another version or fleet")
}
