package spool

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// whereAttribute is the extended attribute that says how to find a spool's Squid.
const whereAttribute = "user.treetop.squid"

// ErrOvertaken says that a comparison was dropped, since another process has counted lines meanwhile.
var ErrOvertaken = errors.New("another process counted the spool's lines meanwhile")

// A SquidWitness compares a spool's lines with Squid's own count of its requests (squid_counter.go). It keeps
// the file open, so it goes on even if the folder is closed to it later.
type SquidWitness struct {
	Path string

	file *file
}

// Open opens the file that the path names now. It makes no spool.
func (w *SquidWitness) Open() error {
	if w.file != nil {
		if _, err := os.Lstat(w.file.path); errors.Is(err, fs.ErrPermission) || !w.file.displaced() {
			return nil
		}
		w.Close()
	}
	var err error
	w.file, err = openExisting(w.Path, os.O_RDWR)
	return err
}

// Close ends the SquidWitness's vouching.
func (w *SquidWitness) Close() {
	if w.file != nil {
		_ = w.file.release() // a loss is synced as it is recorded
		w.file = nil
	}
}

// SquidAddress says how to find a Squid. Either part may be empty.
type SquidAddress struct {
	// Address is the host and port at which its manager answers.
	Address string
	// Settings is the file that it starts from.
	Settings string
}

// Where returns what SetWhere last noted.
func (w *SquidWitness) Where() SquidAddress {
	text := make([]byte, unix.PathMax)
	n, _ := unix.Fgetxattr(int(w.file.fd.Fd()), whereAttribute, text) // there may be none
	address, settings, _ := strings.Cut(string(text[:max(n, 0)]), " ")
	return SquidAddress{address, settings}
}

// SetWhere notes how to find Squid, for a keeper that may not read its settings.
func (w *SquidWitness) SetWhere(where SquidAddress) error {
	err := unix.Fsetxattr(int(w.file.fd.Fd()), whereAttribute, []byte(where.Address+" "+where.Settings), 0)
	return errors.Join(os.NewSyscallError("fsetxattr", err), w.file.fd.Sync())
}

// A Comparison is what one question to Squid has shown.
type Comparison struct {
	// Lost says that a loss was recorded.
	Lost bool
	// Vouched says that each request which ended before the question is a line, or a recorded loss.
	Vouched bool
	// Outdated says that Squid has an earlier release's settings, and so logs each question.
	Outdated bool
}

// Compare calls ask, with the spool unlocked, and compares its answer with the lines.
func (w *SquidWitness) Compare(ask func() SquidAnswer) (c Comparison, _ error) {
	f := w.file
	var before squidCounter
	var end int64
	err := f.locked(func() error {
		err := f.expectWitness()
		before, end = f.header.Checks.Squid, f.end
		return err
	})
	if err != nil || f.header.Checks.Off {
		return c, err
	}
	id, asked := f.header.ID, time.Now()
	answer := ask()
	err = f.locked(func() (err error) {
		now := f.header.Checks.Squid
		before.Silent = now.Silent
		if now != before || f.header.ID != id || f.end < end {
			return ErrOvertaken
		}
		c, err = f.compare(answer, asked, end)
		return err
	})
	return c, err
}

// NoteDeath leaves the counters of a time partly counted, since one of Squid's processes has died with any requests that it had open.
// A run that was asked just before its stop is judged by that answer.
func (w *SquidWitness) NoteDeath(at time.Time) error {
	f := w.file
	if f == nil {
		return fs.ErrClosed
	}
	return f.locked(func() error {
		if f.header.Checks.Off || f.header.Checks.Squid.Stopped || f.appendCutOff(at) == nil {
			return nil
		}
		return f.recordLoss(Unlogged)
	})
}

// Vouch lets the reader be caught up to a time, while the SquidWitness is open.
func (w *SquidWitness) Vouch(t time.Time) error { return w.file.reach(t) }
