package varnish

import (
	"crypto/rand"
	"errors"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/durable"
	"github.com/fernway/treetop/internal/spool"
)

// A run of Varnish leaves no trace if no logger reads it: the logger may be stopped, or look in
// another folder. So Varnish's unit notes each start on the spool, and the logger takes the note
// away once it has that run's ring. A note that it cannot take away is a loss.
//
// Each note is an extended attribute of its own. Those need no lock, so no paused process of ours
// can hold up Varnish's start.

const (
	startPrefix = "user.treetop.start."
	// These are the values of a note.
	running, ended = "running", "ended"
	// startPatience is how long a started Varnish may take to make its working folder's first files.
	startPatience = 15 * time.Second
)

// NoteStart notes on a spool that Varnish is about to start, and that any earlier run has ended.
func NoteStart(path string) error {
	earlier := NoteEnd(path, true)
	err := unix.Lsetxattr(path, startPrefix+rand.Text()[:8], []byte(running), 0)
	return errors.Join(earlier, os.NewSyscallError("setxattr", err), durable.Sync(path))
}

// NoteEnd notes that Varnish has ended. If it cannot have served, its start is taken back.
func NoteEnd(path string, mayHaveServed bool) error {
	starts, err := notedStarts(path)
	for name, isRunning := range starts {
		if isRunning && !mayHaveServed {
			err = errors.Join(err, forgetStart(path, name))
		} else if isRunning {
			err = errors.Join(err, unlessGone(unix.Lsetxattr(path, name, []byte(ended), unix.XATTR_REPLACE)))
		}
	}
	return err
}

// MayHaveServed judges a run by the variables that systemd gives to an ExecStopPost step.
func MayHaveServed(getenv func(string) string) bool {
	switch status := getenv("EXIT_STATUS"); getenv("EXIT_CODE") {
	case "exited":
		// Once it has started a worker, varnishd sets only the bits from 0x20 up.
		n, _ := strconv.Atoi(status) // it is a number
		return n%0x20 == 0
	case "killed":
		return status != "TERM" // from then on, it catches that signal too
	case "":
		return getenv("SERVICE_RESULT") != "exit-code" // it failed before it had a main process
	}
	return true
}

// notedStarts returns the name of each note, and whether its run may still be going on.
func notedStarts(path string) (map[string]bool, error) {
	names := make([]byte, 64<<10) // the most that Linux lists
	n, err := unix.Llistxattr(path, names)
	if errors.Is(err, unix.ENOTSUP) {
		return nil, nil
	} else if err != nil {
		return nil, &os.PathError{Op: "listxattr", Path: path, Err: err}
	}
	starts := map[string]bool{}
	for name := range strings.SplitSeq(string(names[:n]), "\x00") {
		if !strings.HasPrefix(name, startPrefix) {
			continue
		} else if value := attribute(path, name); value != "" {
			starts[name] = value == running
		}
	}
	return starts, nil
}

func forgetStart(path, name string) error {
	return errors.Join(unlessGone(unix.Lremovexattr(path, name)), durable.Sync(path))
}

// unlessGone passes over the error for a note that somebody else has just taken away.
func unlessGone(err error) error {
	if errors.Is(err, unix.ENODATA) {
		return nil
	}
	return os.NewSyscallError("changing a note of Varnish's start", err)
}

// attribute returns one of a file's extended attributes, or "".
func attribute(path, name string) string {
	value := make([]byte, 2*unix.PathMax)
	n, err := unix.Lgetxattr(path, name, value)
	if err != nil {
		return ""
	}
	return string(value[:n])
}

// settleStarts takes away each note whose run the logger reads, and reports those that it has missed.
// The notes are read first: a worker that is alive after that is of no earlier run than theirs.
func (c *copier) settleStarts() error {
	starts, err := notedStarts(c.Spool)
	if err != nil {
		return err
	}
	hasRing := c.cursor != nil && !c.ring.deleted()
	isAlive := hasRing && c.worker.isAlive(c.ring)
	// A killed run leaves its ring, so a new one stands for one start even if that has ended.
	standsForEnded := hasRing && !isAlive && c.hasNewRing
	// A worker that stays without a ring keeps its log in some way that this build does not know.
	_, awaits := processIn(c.workdir(), ringFolder)
	awaits = awaits && c.cursor == nil && c.leftEnd == 0
	for name, isRunning := range starts {
		switch {
		case isRunning && isAlive:
			c.hasNewRing = false
		case isRunning:
			_, isHere := processIn(c.workdir(), managerFolder) // it may be compiling its VCL
			awaits = awaits || !isHere
			continue
		case standsForEnded:
			standsForEnded, c.hasNewRing = false, false
		default:
			err = c.lose(spool.RunUnlogged)
		}
		if err != nil {
			return err
		} else if err := forgetStart(c.Spool, name); err != nil {
			return err
		}
	}
	c.hasNewRing = c.hasNewRing && !isAlive
	return c.await(awaits)
}

// await records a loss every startPatience, while a Varnish runs whose log the logger has not found.
func (c *copier) await(awaits bool) error {
	if !awaits {
		c.awaited = time.Time{}
	} else if c.awaited.IsZero() {
		c.awaited = time.Now()
	} else if time.Since(c.awaited) >= startPatience {
		if err := c.lose(spool.RunUnlogged); err != nil {
			return err
		}
		c.awaited = time.Now()
	}
	return nil
}
