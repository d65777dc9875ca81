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

// A watched value is parsed from some small files, and again when they change.
// A change that does not parse is logged, and the last good value stays.
type watched[T any] struct {
	paths []string
	parse func(files [][]byte) (T, error)
	log   *slog.Logger

	mu    sync.Mutex
	read  time.Time
	files [][]byte
	value T
}

func watch[T any](log *slog.Logger, parse func([][]byte) (T, error), paths ...string) (*watched[T], error) {
	w := &watched[T]{paths: paths, parse: parse, log: log}
	return w, w.reread()
}

func (w *watched[T]) get() T {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.read) >= rereadEvery {
		if err := w.reread(); err != nil {
			w.log.Error("cannot use a changed file, so its last good contents stay in force", "files", w.paths, "error", err)
		}
	}
	return w.value
}

func (w *watched[T]) reread() (err error) {
	w.read = time.Now()
	files := make([][]byte, len(w.paths))
	for i, path := range w.paths {
		files[i], err = os.ReadFile(path)
		if err != nil {
			return err
		}
	}
	if slices.EqualFunc(files, w.files, bytes.Equal) {
		return nil
	}
	w.files = files
	value, err := w.parse(files)
	if err == nil {
		w.value = value
	}
	return err
}
