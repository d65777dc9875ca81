package spool

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// nginx's module reports the lines that it loses, but an nginx without the module reports nothing.
// So each worker that has it locks a byte of the spool, and the keeper records a loss for one that
// holds none. While no worker holds a lock, only the keeper can tell whether nginx is down.

const (
	// firstWorkerLock plus its process id is the byte that a worker locks.
	firstWorkerLock = 1 << 32
	// nginxWitnessLock is held by a keeper that looks at nginx's workers.
	nginxWitnessLock = 1 << 9
	// nginxAttribute is the spool's extended attribute that has its NginxNote.
	nginxAttribute = "user.treetop.nginx"
	// unwatchedAttribute has its Unwatched.
	unwatchedAttribute = "user.treetop.unwatched"
)

// An NginxNote says which workers must write to a spool.
type NginxNote struct {
	// Settings tells their nginx from any other on the machine.
	Settings string `json:"settings"`
	// Workers that had started by this Tick of this Boot are from before the module's set-up.
	Boot string `json:"boot"`
	Tick uint64 `json:"tick"`
}

// NginxLocks is a spool that is open for a look at the locks of nginx's workers.
type NginxLocks struct{ file *file }

// OpenNginxLocks opens a spool that exists.
func OpenNginxLocks(path string) (NginxLocks, error) {
	f, err := openExisting(path, os.O_RDWR)
	return NginxLocks{f}, err
}

// Close ends any Vouch.
func (l NginxLocks) Close() error { return l.file.release() }

// Displaced reports whether the spool's path now names another file, or none.
func (l NginxLocks) Displaced() bool { return l.file.displaced() }

// HeldBy reports whether a worker writes to this spool through the module.
func (l NginxLocks) HeldBy(pid int) bool { return isLocked(l.file.fd, firstWorkerLock+int64(pid)) }

// AreHeld reports whether any worker does.
func (l NginxLocks) AreHeld() bool { return l.file.hasNginxWorker() }

// Vouch tells the reader that a worker with no lock will be recorded as a loss.
func (l NginxLocks) Vouch() error {
	_, err := tryLock(l.file.fd, nginxWitnessLock, unix.F_WRLCK)
	return err
}

// RecordLoss notes that a worker has no lock. It works even if the spool may no longer be opened.
func (l NginxLocks) RecordLoss() error {
	return l.file.locked(func() error { return l.file.recordLoss(Bypassed) })
}

// Note returns the zero NginxNote unless nginx's module has been set up for the spool.
func (l NginxLocks) Note() NginxNote { return l.file.nginxNote() }

// SetNote makes a note durable. The zero one says that no nginx need write to the spool.
// Either ends the time that is Unwatched.
func (l NginxLocks) SetNote(note NginxNote) error {
	return errors.Join(l.file.setAttribute(nginxAttribute, note), l.endUnwatched(), l.file.fd.Sync())
}

// Unwatched has the Unix times from an upgrade until the module's set-up, in which nginx wrote a spool
// with an earlier release's settings. Until is 0 while that lasts, and both are 0 if it never began.
type Unwatched struct {
	Since int64 `json:"since"`
	Until int64 `json:"until"`
}

// NoteUnwatched begins that time if the last line is of such settings. It reports whether there was a line to go by.
func (l NginxLocks) NoteUnwatched() (judged bool, _ error) {
	state, err := Look(l.file.path)
	if err != nil || len(state.Last) == 0 {
		return false, nil // the keeper reports a spool that cannot be read
	}
	if !bytes.HasPrefix(state.Last[len(state.Last)-1], []byte(LineStart+"nginx1 ")) || l.file.unwatched().Since != 0 {
		return true, nil
	}
	err = l.file.setAttribute(unwatchedAttribute, Unwatched{Since: time.Now().Unix()})
	if l.Note().Settings != "" { // the set-up has run meanwhile
		err = errors.Join(err, l.endUnwatched())
	}
	return err == nil, errors.Join(err, l.file.fd.Sync())
}

// endUnwatched ends that time now, unless it has ended or never began.
func (l NginxLocks) endUnwatched() error {
	p := l.file.unwatched()
	if p.Since == 0 || p.Until != 0 {
		return nil
	}
	return l.file.setAttribute(unwatchedAttribute, Unwatched{p.Since, max(time.Now().Unix(), p.Since)})
}

func (f *file) unwatched() Unwatched { return attribute[Unwatched](f, unwatchedAttribute) }

func (f *file) nginxNote() NginxNote { return attribute[NginxNote](f, nginxAttribute) }

// attribute returns the zero value if the spool has none that can be read.
func attribute[T any](f *file, name string) (value T) {
	text := make([]byte, 2*unix.PathMax)
	n, err := unix.Fgetxattr(int(f.fd.Fd()), name, text)
	if err != nil || json.Unmarshal(text[:n], &value) != nil {
		return *new(T)
	}
	return value
}

func (f *file) setAttribute(name string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.NewSyscallError("fsetxattr", unix.Fsetxattr(int(f.fd.Fd()), name, text, 0))
}

// nginxIsUnwitnessed reports whether an nginx without the module could be serving unseen.
func (f *file) nginxIsUnwitnessed() bool {
	return !isLocked(f.fd, nginxWitnessLock) && f.nginxNote().Settings != "" && !f.hasNginxWorker()
}

const nginxUnwitnessed = "no worker of nginx writes to the spool, and no keeper runs to tell whether nginx is down: start treetop-spool@nginx"

// hasNginxWorker looks for a lock of a process's. That of an open file, as a Logger's, has the id -1.
func (f *file) hasNginxWorker() bool {
	probe := unix.Flock_t{Type: unix.F_RDLCK, Start: firstWorkerLock}
	return unix.FcntlFlock(f.fd.Fd(), unix.F_GETLK, &probe) == nil && probe.Type != unix.F_UNLCK && probe.Pid >= 0
}
