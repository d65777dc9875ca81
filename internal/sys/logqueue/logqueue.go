// Package logqueue keeps a log that nobody reads, or whose disk hangs, from stopping the process that writes it.
package logqueue

import (
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	// patience is how long lines are waited for, from the start of a backlog.
	patience = 250 * time.Millisecond
	// mostBytes bounds the backlog. Further lines are counted and left out.
	mostBytes = 1 << 20
)

// A Writer passes lines on in their order. While the log keeps up, each is written before Write returns,
// so an exit or a crash loses none. It is safe for concurrent use.
type Writer struct {
	out io.Writer

	mu      sync.Mutex
	backlog []byte
	leftOut int
	// emptied is closed once all has been written, which is overdue after due. It is nil if all has been.
	emptied chan struct{}
	due     time.Time
}

// New returns a Writer to out.
func New(out io.Writer) *Writer { return &Writer{out: out} }

// Write takes whole lines. It never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	if len(w.backlog) < mostBytes {
		w.backlog = append(w.backlog, line...)
	} else {
		w.leftOut++
	}
	if w.emptied == nil {
		w.emptied, w.due = make(chan struct{}), time.Now().Add(patience)
		go func() {
			for lines := w.take(); len(lines) > 0; lines = w.take() {
				_, _ = w.out.Write(lines) // there is nowhere to report a failure
			}
		}()
	}
	emptied, due := w.emptied, w.due
	w.mu.Unlock()
	select {
	case <-emptied:
	case <-time.After(time.Until(due)):
	}
	return len(line), nil
}

// take returns the backlog. If there is none, its caller must stop.
func (w *Writer) take() []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	lines := w.backlog
	if w.leftOut > 0 {
		lines = fmt.Appendf(lines, "level=WARN msg=\"the log was blocked, so lines were left out\" lines=%d\n", w.leftOut)
	}
	w.backlog, w.leftOut = nil, 0
	if len(lines) == 0 {
		close(w.emptied)
		w.emptied = nil
	}
	return lines
}
