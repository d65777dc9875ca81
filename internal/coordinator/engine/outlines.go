package engine

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/coordinator/schedule"
)

// Outlines only make bounds tighter. So they are not synced, leave room for all else on the disk, and hold up no answer for long.
const (
	// None is written unless the disk has leastFree bytes.
	leastFree = 1 << 30
	// Reading may take half of the time, and save up readPatience of that.
	readPatience = 300 * time.Millisecond
	// mostReads is how many may be under way, or hang.
	mostReads = 16
)

type outlineReader struct {
	mu sync.Mutex
	// rested is when the disk will have made up for the reads so far.
	rested time.Time
	open   int
}

func (e *Engine) outlinesDir() string { return filepath.Join(e.config.Dir, "outlines") }

func (e *Engine) saveOutlines(time.Time) {
	var files []schedule.File
	e.locked(func(time.Time) { files = e.scheduler.UnsavedOutlines() })
	var failed error
	for _, f := range files {
		if err := e.saveOutline(f); err != nil {
			failed = err
		}
	}
	if failed != nil && time.Since(e.outlinesFailed) > time.Hour {
		e.outlinesFailed = time.Now()
		e.config.Logger.Warn("cannot save outlines: fewer rows will be certain while a branch is away", "error", failed)
	}
}

func (e *Engine) saveOutline(f schedule.File) error {
	path := filepath.Join(e.outlinesDir(), f.Name)
	if f.Write == nil {
		return os.RemoveAll(path)
	}
	if usage, err := vfs.Default.GetDiskUsage(e.config.Dir); err == nil && usage.AvailBytes < leastFree {
		return errors.New("the disk has under 1 GiB free")
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(e.write(file, f), file.Close())
}

// readOutline returns nil if the file is damaged, or the disk is slow.
func (e *Engine) readOutline(name string) (body []byte) {
	r, began := &e.outlineReader, time.Now()
	r.mu.Lock()
	if r.open >= mostReads || r.rested.Sub(began) > readPatience {
		r.mu.Unlock()
		return nil
	}
	r.open++
	r.mu.Unlock()
	read := make(chan []byte, 1)
	go func() {
		body, _ := e.readFile(filepath.Join(e.outlinesDir(), name))
		r.mu.Lock()
		defer r.mu.Unlock()
		r.open--
		read <- body
	}()
	select {
	case body = <-read:
	case <-time.After(readPatience):
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.rested.Before(began) {
		r.rested = began
	}
	r.rested = r.rested.Add(2 * time.Since(began))
	return body
}

// sweepOutlines removes the folders that no record refers to.
func (e *Engine) sweepOutlines() {
	var needed []string
	e.locked(func(time.Time) { needed = e.scheduler.OutlineFolders() })
	folders, _ := os.ReadDir(e.outlinesDir()) // there may be none
	for _, folder := range folders {
		if _, found := slices.BinarySearch(needed, folder.Name()); !found {
			_ = os.RemoveAll(filepath.Join(e.outlinesDir(), folder.Name())) // the next start tries again
		}
	}
}
