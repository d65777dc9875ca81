package spool

import (
	"errors"
	"os"
)

// ErrReplaced says that the spool is no longer the one that was opened.
var ErrReplaced = errors.New("the spool was emptied or replaced")

// A Note is what a Logger leaves in the header, so that the next can tell what it has missed.
type Note struct {
	// Source names the log that it copies, and Boot the start of the machine.
	Source uint64 `json:"source,omitzero"`
	Boot   uint64 `json:"boot,omitzero"`
	// After names the line that the spool's first line follows. 0 is the start of Source.
	After uint64 `json:"after,omitzero"`
	// Ended says that Source has ended, and that all of it is in the spool.
	Ended bool `json:"ended,omitzero"`
	// Absent says that the machine has since run with no Logger.
	Absent bool `json:"absent,omitzero"`
}

// A Logger appends to a spool for a cache that writes no file itself. Unlike a cache it can miss
// lines, so it has the means to say so, and the reader can see whether it runs.
type Logger struct {
	file *file
	out  *os.File
	id   string
}

// OpenLogger opens a spool for its one Logger.
func OpenLogger(path string) (*Logger, error) {
	f, err := openAs(path, loggerLock, "logger")
	if err != nil {
		return nil, err
	}
	out, err := f.appender()
	if err != nil {
		return nil, errors.Join(err, f.fd.Close())
	}
	return &Logger{file: f, out: out, id: f.header.ID}, nil
}

// Close tells the reader that the Logger is absent.
func (l *Logger) Close() error { return errors.Join(l.out.Close(), l.file.fd.Close()) }

// Write appends lines.
func (l *Logger) Write(lines []byte) (int, error) { return l.out.Write(lines) }

// Last returns the last Note and the last whole line. Either is nil if there is none.
func (l *Logger) Last() (note *Note, line []byte, _ error) {
	err := l.locked(func() error {
		lines, err := l.file.lastLines()
		if len(lines) > 0 {
			line = lines[len(lines)-1]
		}
		note = l.file.header.Logger
		return err
	})
	return note, line, err
}

// Save makes durable the lines that have been written, and then a Note.
func (l *Logger) Save(note Note) error {
	return l.locked(func() error {
		if err := l.out.Sync(); err != nil {
			return err
		}
		l.file.header.Logger = &note
		return l.file.save()
	})
}

// Lost has the reader report a Break. Call it before writing the lines that follow the loss.
func (l *Logger) Lost(cause Cause) error {
	return l.locked(func() error { return l.file.recordLoss(cause) })
}

// Check returns ErrReplaced if the Logger must be opened again.
func (l *Logger) Check() error { return l.locked(func() error { return nil }) }

func (l *Logger) locked(work func() error) error {
	if l.file.displaced() {
		return ErrReplaced
	}
	return l.file.locked(func() error {
		if l.file.header.ID != l.id {
			return ErrReplaced
		}
		return work()
	})
}

func (f *file) loggerIsAbsent() bool { return f.header.Logger != nil && !isLocked(f.fd, loggerLock) }
