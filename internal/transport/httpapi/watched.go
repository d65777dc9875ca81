package httpapi

import (
	"bytes"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"
)

const rereadEvery = time.Second

// A fallback is what becomes of a watched value when its files cannot be read or parsed, in the words of the log.
type fallback string

const (
	// keepLastGood is for what a node shows to others.
	keepLastGood fallback = "cannot use a changed file, so its last good contents stay in force"
	// keepWhatParses is for whom a node trusts: nothing stays in force that the files do not hold now.
	keepWhatParses fallback = "cannot use all of a file, so only the lines that can be read are in force"
)

// A watched value is parsed from some small files, and again when they change.
type watched[T any] struct {
	paths    []string
	parse    func(files [][]byte) (T, error)
	fallback fallback
	log      *slog.Logger

	mu    sync.Mutex
	read  time.Time
	files [][]byte // nil while they cannot be read
	value T
	// first is how the first file was just before it was read, or nil.
	first os.FileInfo
}

func watch[T any](log *slog.Logger, fallback fallback, parse func([][]byte) (T, error), paths ...string) (*watched[T], error) {
	w := &watched[T]{paths: paths, parse: parse, fallback: fallback, log: log}
	return w, w.reread()
}

func (w *watched[T]) get() T {
	w.mu.Lock()
	defer w.mu.Unlock()
	// A file that an editor has moved away for a moment counts again as soon as it is back.
	if missing := w.files == nil; missing || time.Since(w.read) >= rereadEvery {
		if err := w.reread(); err != nil && (!missing || w.files != nil) {
			w.log.Error(string(w.fallback), "files", w.paths, "error", err)
		}
	}
	return w.value
}

// getNewest is get for a caller that has not found what it needs. It looks at the first file now, and reads it only if it has changed.
func (w *watched[T]) getNewest() T {
	now, err := os.Stat(w.paths[0])
	w.mu.Lock()
	if err == nil && (!os.SameFile(now, w.first) || now.Size() != w.first.Size() || !now.ModTime().Equal(w.first.ModTime())) {
		w.read = time.Time{}
	}
	w.mu.Unlock()
	return w.get()
}

func (w *watched[T]) reread() (err error) {
	w.read = time.Now()
	w.first, _ = os.Stat(w.paths[0]) // reading it fails too
	files := make([][]byte, len(w.paths))
	for i, path := range w.paths {
		files[i], err = os.ReadFile(path)
		if err != nil {
			files = nil
			break
		}
	}
	var value T
	if err == nil {
		if slices.EqualFunc(files, w.files, bytes.Equal) {
			return nil
		}
		value, err = w.parse(files)
	}
	w.files = files
	if err == nil || w.fallback == keepWhatParses {
		w.value = value
	}
	return err
}
