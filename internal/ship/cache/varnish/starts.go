package varnish

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/ship/spool"
	"github.com/fernway/treetop/internal/sys/durable"
)

// A run of Varnish leaves no trace if no logger reads it: the logger may be stopped, or look in
// another folder. So Varnish's unit notes each start on the spool, and then its end. It is a loss
// if a noted run ends unread, and for as long as one goes on where the logger does not find it.
//
// Each note is an extended attribute of its own. Those need no lock, so no paused process of ours
// can hold up Varnish's start.

const (
	startPrefix = "user.treetop.start."
	// These are the values of a note.
	running, ended = "running", "ended"
	// readNote names the last start whose ring the logger has opened, and the machine's boot.
	readNote = "user.treetop.read"
	// startPatience is how long a started Varnish may take to make its working folder's first files.
	startPatience = 15 * time.Second
	// compilePatience replaces it while Varnish compiles its first VCL, which comes before those.
	compilePatience = 10 * time.Minute
)

// NoteStart notes on a spool that Varnish is about to start, and that any earlier run has ended.
func NoteStart(path string) error {
	earlier := NoteEnd(path, true)
	name := fmt.Sprint(startPrefix, rand.Text()[:8], ".", time.Now().UnixMicro())
	err := unix.Lsetxattr(path, name, []byte(running), 0)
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
	switch getenv("EXIT_CODE") {
	case "exited":
		// Once it has started a worker, varnishd sets only the bits from 0x20 up. So does a shell
		// whose child is killed. From 200 up, systemd could not run the command.
		n, _ := strconv.Atoi(getenv("EXIT_STATUS")) // it is a number
		return n%0x20 == 0 || 0x20 < n && n < 200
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

// lastRead returns the two parts of readNote.
func lastRead(path string) (start, boot string) {
	start, boot, _ = strings.Cut(attribute(path, readNote), " ")
	return start, boot
}

// settleStarts notes which run the logger reads, takes away the notes of those that have ended, and
// reports any that it has missed.
func (c *copier) settleStarts() error {
	// The notes are read first: a worker that is alive after that is of no earlier run than theirs.
	starts, err := notedStarts(c.Spool)
	if err != nil {
		return err
	}
	read, boot := lastRead(c.Spool)
	hasRing := c.cursor != nil && !c.ring.deleted()
	isAlive, current := hasRing && c.worker.isAlive(c.ring), ""
	for name, isRunning := range starts {
		switch {
		case isRunning && (name != read || boot == c.boot): // a power cut notes no end
			current = name
			continue
		case name == read:
		case hasRing && !isAlive && c.hasNewRing: // a killed run leaves its ring
			c.hasNewRing = false
		case name == c.compiling: // it ran in this folder, where c.runs notices any worker
		default:
			if err := c.lose(spool.RunUnlogged); err != nil {
				return err
			}
		}
		if err := forgetStart(c.Spool, name); err != nil {
			return err
		}
	}
	if isAlive && current != "" && current != read {
		err := unix.Lsetxattr(c.Spool, readNote, []byte(current+" "+c.boot), 0)
		if err := errors.Join(os.NewSyscallError("setxattr", err), durable.Sync(c.Spool)); err != nil {
			return err
		}
	}
	c.hasNewRing = c.hasNewRing && !isAlive
	// A manager's worker may be stopped. A worker that stays without a ring keeps its log in some way
	// that this build does not know.
	_, hasManager := processIn(c.workdir(), managerFolder)
	_, hasWorker := processIn(c.workdir(), ringFolder)
	c.compiling = ""
	if current != read && !hasWorker && c.runs.workdirs != nil && hasCompiledSince(c.workdir(), current) {
		c.compiling = current
	}
	if current != c.awaitedStart { // a new start has its own time to come into sight
		c.awaitedStart, c.awaited = current, time.Time{}
	}
	return c.await(current != "" && !isAlive && !hasManager || hasWorker && c.cursor == nil && c.leftEnd == 0)
}

// hasCompiledSince reports whether a Varnish has begun to compile in a working folder since a start was noted.
func hasCompiledSince(workdir, start string) bool {
	noted, err := strconv.ParseInt(strings.TrimPrefix(filepath.Ext(start), "."), 10, 64)
	if err != nil {
		return false
	}
	entries, _ := os.ReadDir(workdir) // it may not exist yet
	return slices.ContainsFunc(entries, func(e os.DirEntry) bool {
		info, err := e.Info()
		return err == nil && strings.HasPrefix(e.Name(), "vcl_") && noted <= info.ModTime().UnixMicro() && !info.ModTime().After(time.Now())
	})
}

// await records a loss every startPatience, while a Varnish runs whose log the logger has not found.
func (c *copier) await(awaits bool) error {
	if !awaits {
		c.awaited = time.Time{}
	} else if c.awaited.IsZero() {
		c.awaited = time.Now()
	} else if time.Since(c.awaited) >= startPatience && (c.compiling == "" || time.Since(c.awaited) >= compilePatience) {
		if err := c.lose(spool.RunUnlogged); err != nil {
			return err
		}
		c.awaited = time.Now()
	}
	return nil
}
