package branch

// The file that holds the store's note (store/note.go), beside the identity.
//
// Each note is one line with a serial number and a checksum. It is written in place, which takes
// one sync and as a rule no room, but never over the line before it. So a power cut can tear only
// a note that nothing has been acknowledged by. A line starts at 0, or at notePage times a power of two.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/anonymous"
	"github.com/fernway/treetop/internal/sys/durable"
	"github.com/fernway/treetop/internal/transport/pki"
)

// ProgressSuffix is added to an identity's path for Config.ProgressFile.
const ProgressSuffix = ".progress"

const (
	noteTag  = "treetop-progress-v2"
	notePage = 4096
	// maxNoteBytes is far more than the producers of any store take.
	maxNoteBytes = 64 << 20
)

var errUnread = errors.New("cannot read the note beside the identity, which may list batches that the data folder lacks")

// A noteLine is what one line of the file says.
type noteLine struct {
	// Serial is 0 in a file of version 1, which was never synced.
	Serial uint64 `json:"serial"`
	// Dir is the data folder's absolute path.
	Dir string `json:"dir"`
	manifest.Note
}

// A noteFile keeps the note and the birthmarks up to date. Only the store's committer calls save.
type noteFile struct {
	// path is "" if no note is kept.
	path, dir string
	identity  *pki.Identity
	log       *slog.Logger

	file *os.File // nil until it can be written
	// last is the newest line, which is in the file from start to end.
	last       noteLine
	start, end int
	// saved means that this process has written last, and has tried no other since.
	saved bool
	// ofFolder is the data folder's birthmark. ofNote is beside the file, if that is kept.
	ofFolder, ofNote birthmark
	warned           bool
}

// keepNote tells a store what the file at path and the birthmarks show, and has it keep them.
func keepNote(st *store.Store, path, dir string, identity *pki.Identity, log *slog.Logger) (*noteFile, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if path != "" {
		path, err = filepath.Abs(path)
		if err != nil {
			return nil, err
		}
	}
	n := &noteFile{path: path, dir: dir, identity: identity, log: log, ofFolder: birthmark(filepath.Join(dir, BirthmarkFile))}
	// A file that can only be read still shows a loss, and ready reports it.
	if err := n.open(path); errors.Is(err, errUnread) {
		return nil, err
	}
	if path != "" {
		n.last.Ancestry = n.readAncestry()
	}
	_, folderCopied, seq := n.ofFolder.check()
	original, noteCopied, serial := n.ofNote.check()
	found := store.Finding{
		Note: n.last.Note, Dir: dir, NoteDir: cmp.Or(n.last.Dir, dir), Ready: n.ready,
		// A note that is older than its birthmark has been put back, or has lost its newest line.
		Original: original && n.last.Serial >= max(serial, 1),
		// A copy of a running branch may have taken the log before a batch, and the birthmark after it.
		Copied: folderCopied || noteCopied || seq > st.Seq(),
	}
	wasBehind, lastDir := st.Health().Behind, n.last.Dir
	if err := st.KeepNote(found, n.save); err != nil && !errors.Is(err, store.ErrDisk) {
		n.close()
		return nil, fmt.Errorf("note what %s lacks: %w", dir, err)
	}
	switch debts := st.Debts(); {
	case wasBehind || !st.Health().Behind:
	case len(debts) > 0:
		log.Warn("the data folder lacks batches that this branch has acknowledged; it is behind until their producers replay them",
			"last_batches", anonymous.InWords(debts), "file", path, "last_data", lastDir)
	default:
		log.Warn("the data folder has been replaced by a copy, which may be old; the branch is behind until its producers have called")
	}
	return n, nil
}

// ready says why no note can be saved, after trying again to open a file that could not be written at the start.
func (n *noteFile) ready() error {
	if n.file != nil || n.path == "" {
		return nil
	}
	again := &noteFile{identity: n.identity}
	if err := again.open(n.path); err != nil {
		return fmt.Errorf("the branch must be able to write its note beside its identity: %w", err)
	} else if again.last.Serial != n.last.Serial && again.last.Serial != 0 {
		again.close()
		return fmt.Errorf("%s has changed since the branch read it: restart the branch", n.path)
	}
	n.file, n.start, n.end, n.ofNote = again.file, again.start, again.end, again.ofNote
	return nil
}

// open follows no link and waits for no pipe, since others may write to the identity's folder.
// It reads the note even if it fails because it cannot write to it.
func (n *noteFile) open(path string) (err error) {
	if path == "" {
		return nil
	}
	const guarded = syscall.O_NOFOLLOW | syscall.O_NONBLOCK
	file, unwritable := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_DSYNC|guarded, 0o600)
	if unwritable != nil {
		file, err = os.OpenFile(path, os.O_RDONLY|guarded, 0)
		if err != nil {
			if info, _ := os.Lstat(path); info != nil && info.Mode().IsRegular() {
				return fmt.Errorf("%w: %w", errUnread, err)
			}
			return unwritable
		}
	}
	defer func() {
		if err != nil {
			file.Close()
		}
	}()
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", path)
	}
	if err := durable.TryLock(file); errors.Is(err, durable.ErrLocked) {
		unwritable = fmt.Errorf("another branch with this identity is using %s", path)
	}
	text, err := io.ReadAll(io.LimitReader(file, maxNoteBytes))
	if err != nil {
		return fmt.Errorf("%w: %w", errUnread, err)
	}
	n.ofNote = birthmark(path + "." + BirthmarkFile)
	_ = durable.Sync(filepath.Dir(path)) // a folder that may not be listed cannot be synced, and a lost file only shows less
	for start := 0; start < len(text); start = max(notePage, 2*start) {
		raw, _, _ := bytes.Cut(text[start:], []byte("\n"))
		if line, ok := n.parse(raw); ok && line.Serial >= n.last.Serial {
			n.last, n.start, n.end = line, start, start+len(raw)+1
		}
	}
	if unwritable == nil && n.last.Serial == 0 { // with its room set aside, a disk that fills stops no note
		err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, 2*notePage)
		if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
			unwritable = fmt.Errorf("%s: %w", path, err)
		}
	}
	if unwritable != nil {
		return unwritable
	}
	n.file = file
	return nil
}

// sum is keyed by the fleet's secret and the branch's name, so the note of another branch fails it.
func (n *noteFile) sum(text []byte) string {
	return fmt.Sprintf("%016x", n.identity.Secret().ID(fmt.Appendf(nil, "\x00progress %s %s", n.identity.Name(), text)).Hi)
}

func (n *noteFile) parse(raw []byte) (line noteLine, ok bool) {
	words := bytes.SplitN(raw, []byte(" "), 3)
	ok = len(words) == 3 && string(words[1]) == n.sum(words[2]) && json.Unmarshal(words[2], &line) == nil
	return line, ok
}

// save makes a note durable, and then renews the birthmarks. By then the store has logged what
// the old ones showed.
func (n *noteFile) save(note manifest.Note) error {
	if n.saved && reflect.DeepEqual(note, n.last.Note) {
		return nil
	}
	line := noteLine{n.last.Serial + 1, n.dir, note}
	n.saved = false
	if err := n.write(line); err != nil {
		return err
	}
	if n.file != nil && note.Ancestry != nil && note.Ancestry != n.last.Ancestry {
		n.saveAncestry(note.Ancestry)
	}
	n.last, n.saved = line, true

	// Each has its own, since either may outlive the other.
	err := n.ofFolder.renew(note.Seq)
	if n.file != nil {
		err = errors.Join(err, n.ofNote.renew(line.Serial))
	}
	if err != nil && !n.warned {
		n.log.Warn("could not renew a birthmark, so a copy of the data folder may go unnoticed", "error", err)
	}
	n.warned = err != nil
	return nil
}

// write returns once the line is on the disk, since the file was opened with O_DSYNC.
func (n *noteFile) write(line noteLine) error {
	if err := n.ready(); err != nil || n.file == nil {
		return err
	}
	text, err := json.Marshal(line)
	if err != nil {
		return err
	}
	text = fmt.Appendf(nil, "%s %s %s\n", noteTag, n.sum(text), text)
	start := 0
	for len(text) > n.start && start < n.end {
		start = max(notePage, 2*start)
	}
	if _, err := n.file.WriteAt(text, int64(start)); err != nil {
		return err
	}
	n.start, n.end = start, start+len(text)
	return nil
}

// close must follow the store's Close.
func (n *noteFile) close() {
	if n.file != nil {
		_ = durable.Unlock(n.file) // a child that is being started may share the descriptor
		_ = n.file.Close()         // every write was synced
	}
}
