package spool

import (
	"errors"
	"hash/crc32"
	"os"
	"time"
)

// ErrReplaced says that the spool is no longer the one that was opened.
var ErrReplaced = errors.New("the spool was emptied or replaced")

// A LoggerNote is what a Logger leaves in the header, so that the next can go on from the same place.
type LoggerNote struct {
	// Source names the log that it copies, and Boot the start of the machine.
	Source string `json:"source,omitzero"`
	Boot   string `json:"boot,omitzero"`
	// Place is how much of Source is in the spool.
	Place int64 `json:"place,omitzero"`
	// Holds is the first place whose lines a Logger may have held back. An earlier release held none, and left 0.
	Holds int64 `json:"-"`
	// Ended says that Source has ended, and that nothing more is to be taken from it.
	Ended bool `json:"ended,omitzero"`
	// Absent says that the cache may since have run with no Logger.
	Absent bool `json:"absent,omitzero"`
}

// An intent goes in the header before a Logger appends. The spool's end then shows how much of the
// append was done. It needs no sync, since a power cut ends the Source too.
type intent struct {
	// The lines go between the offsets From and To, and have the checksum Sum.
	From int64  `json:"from"`
	To   int64  `json:"to"`
	Sum  uint32 `json:"sum"`
	// Place is the Note's once they are all there.
	Place int64 `json:"place"`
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
		return nil, errors.Join(err, f.release())
	}
	return &Logger{file: f, out: out, id: f.header.ID}, nil
}

// Close tells the reader that the Logger is absent.
func (l *Logger) Close() error { return errors.Join(l.out.Close(), l.file.release()) }

// Note returns the last Note, moved past each Append that was completed. It is nil if there is none.
func (l *Logger) Note() (note *LoggerNote, _ error) {
	err := l.locked(func() error {
		note = l.file.header.Logger
		if note != nil {
			note.Holds = l.file.header.Checks.Holds
		}
		return nil
	})
	return note, err
}

// Save makes durable the lines that have been appended, and then a Note.
func (l *Logger) Save(note LoggerNote) error {
	return l.locked(func() error {
		if err := l.out.Sync(); err != nil {
			return err
		}
		h := &l.file.header
		if h.Logger != nil && (h.Logger.Source != note.Source || h.Logger.Place != note.Place) {
			h.Intent = nil
		}
		h.Logger, h.Checks.Holds = &note, note.Holds
		return l.file.save()
	})
}

// Append adds the lines from the Note's Place up to another. If the last Append was cut short, by
// a kill or a full disk, these lines start with the same ones, and only the rest are written.
func (l *Logger) Append(lines []byte, place int64) error {
	f := l.file
	return l.locked(func() error {
		from := f.end
		if torn := f.header.Intent; torn != nil && torn.From < f.end {
			if n := torn.To - torn.From; n > int64(len(lines)) || crc32.ChecksumIEEE(lines[:n]) != torn.Sum {
				// The format has changed, so nothing shows which of them are here.
				f.header.Intent, f.header.Logger.Place = nil, place
				return f.recordLoss(LoggerLostPlace)
			}
			from = torn.From
		}
		f.header.Intent = &intent{from, from + int64(len(lines)), crc32.ChecksumIEEE(lines), place}
		f.header.Logger.Absent = false
		if err := f.putHeader(f.header, 0); err != nil {
			return err
		}
		_, err := l.out.Write(lines[f.end-from:])
		return err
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
		if h := &l.file.header; h.Intent != nil && h.Intent.To <= l.file.end {
			h.Logger.Place, h.Intent = h.Intent.Place, nil
		}
		return work()
	})
}

func (f *file) loggerIsAbsent() bool { return f.header.Logger != nil && !isLocked(f.fd, loggerLock) }

// LongestLag is how far a Logger may be behind before it counts as absent. A boot would lose what it has yet to copy.
const LongestLag = 10 * time.Second

func (f *file) loggerLags() bool {
	reached := f.loggerReached()
	return f.header.Logger != nil && !reached.IsZero() && time.Since(reached) > LongestLag
}

// VarnishLoggers starts the text that identifies the varnishncsa processes of a followed log.
const VarnishLoggers = "varnishncsa "
