package ship

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A movedFile was live, and now has a name that the shipper does not list, so the server may still be writing to it.
// The shipper reads it while it has it open. After that it only admits its new lines, since it may have become another shipper's log.
type movedFile struct {
	Path  string
	Inode uint64
	// Born and Head tell it from a later file with its inode. Either may be zero, which fits any file.
	Born int64 `json:",omitempty"`
	Head headSum
	// Admitted is its size when it was last found to have uncounted lines.
	Admitted int64 `json:",omitempty"`
}

// noteMoved records where such files are. It must come before any file is read, which ends what it goes by.
func (s *shipper) noteMoved(inventory *inventory) error {
	l := s.outbox
	moved := slices.Clone(l.Moved)
	index := func(inode uint64) int {
		return slices.IndexFunc(moved, func(m movedFile) bool { return m.Inode == inode })
	}
	// The kernel tells the name of an open file, in whichever folder.
	for _, f := range inventory.files {
		if !f.unlisted || deleted(f.disk) != nil {
			continue
		}
		if path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", f.disk.Fd())); err == nil {
			m := movedFile{Path: path, Inode: f.id.inode, Born: f.born(), Head: sumOf(f.head)}
			if i := index(m.Inode); i >= 0 {
				moved[i] = m
			} else {
				moved = append(moved, m)
			}
		}
	}
	// One that was renamed while the shipper did not have it open can be found only beside the live file.
	var sought []movedFile
	if c := l.lastLive(); c != nil && len(c.Head) > 0 && len(inventory.rotatedCopies(c)) == 0 {
		sought = append(sought, movedFile{Path: s.Log, Inode: c.Inode, Head: sumOf(c.Head)})
	}
	if l.IdleBorn != 0 {
		sought = append(sought, movedFile{Path: s.Log, Inode: l.IdleInode, Born: l.IdleBorn})
	}
	for _, m := range sought {
		if index(m.Inode) >= 0 || inventory.lists(m.Inode) || inventory.hasOpen(m.Inode) {
			continue
		}
		if f, _ := m.find(); f != nil {
			m.Path = f.path
			moved = append(moved, m)
			f.close()
		}
	}
	return l.setMoved(moved)
}

// noteLinesInMoved admits the uncounted lines of the moved files that the shipper does not have open.
// It forgets those that are gone or listed, and those that the server has left for the live file.
func (s *shipper) noteLinesInMoved(inventory *inventory) error {
	l := s.outbox
	var moved []movedFile
	var lost bool
	for _, m := range l.Moved {
		if inventory.lists(m.Inode) {
			continue
		} else if inventory.hasOpen(m.Inode) {
			moved = append(moved, m)
			continue
		}
		f, err := m.find()
		if f != nil {
			m.Path = f.path
			if f.hasHead {
				m.Head = sumOf(f.head)
			}
			if l.hasLinesBeyond(f, m) {
				m.Admitted, lost = f.version.Size, true
				s.vanished.Inc()
				s.warn("the server has written to a log that was moved away, so those lines are uncounted; have it open its log again, or give --rotated", "file", f.path)
			}
			f.close()
		}
		if f != nil && time.Since(time.Unix(0, f.changed)) < keptOpenFor || inventory.live == nil && (f != nil || err != nil) {
			moved = append(moved, m)
		}
	}
	if lost {
		l.Missed, l.Moved = true, moved
		return l.commit(nil)
	}
	return l.setMoved(moved)
}

func (l *outbox) setMoved(moved []movedFile) error {
	if slices.Equal(moved, l.Moved) {
		return nil
	}
	l.Moved = moved
	return l.commit(nil)
}

// hasLinesBeyond reports whether an uncounted line of f ends after what m has admitted. If f may not be read, any byte is taken for a line.
func (l *outbox) hasLinesBeyond(f *file, m movedFile) bool {
	offset := m.Admitted
	for _, c := range l.cursors {
		if c.beginsLike(f) || !f.hasHead && (c.writtenIn(f) && !c.Rotated || m.Head.Size > 0 && m.Head.begins(&file{head: c.Head})) {
			offset = max(offset, c.Offset)
		}
	}
	if !f.hasHead {
		return f.version.Size > offset
	}
	text, _ := f.read(max(offset, f.begin), chunkBytes) // the next look tries again
	return bytes.Contains(text, newline)
}

// find opens the file, under its last name or another in that folder. With neither a file nor an error, it is not there.
func (m movedFile) find() (*file, error) {
	if f, err := m.openAt(m.Path); f != nil || err != nil || m.Born == 0 && m.Head.Size == 0 {
		return f, err
	}
	dir := filepath.Dir(m.Path)
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if f, err := m.openAt(filepath.Join(dir, entry.Name())); f != nil || err != nil {
			return f, err
		}
	}
	return nil, err
}

func (m movedFile) openAt(path string) (*file, error) {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && (!info.Mode().IsRegular() || idOf(info).inode != m.Inode) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	f, err := open(name{path: path, id: idOf(info)})
	if errors.Is(err, fs.ErrPermission) && (m.Born != 0 || path == m.Path) {
		return m.openUnreadable(name{path: path, id: idOf(info)})
	} else if err != nil {
		return nil, err
	}
	if err := f.readHead(); err != nil || f.compressed() || m.Born != 0 && f.born() != m.Born || m.Head.Size > 0 && !m.Head.begins(f) {
		f.close()
		return nil, err
	}
	return f, nil
}

// openUnreadable returns a file that has a size and times, but no head.
func (m movedFile) openUnreadable(n name) (*file, error) {
	disk, err := os.OpenFile(n.path, unix.O_PATH, 0)
	if err != nil {
		return nil, err
	}
	f := &file{name: n, disk: disk}
	if err := f.stat(); err != nil || m.Born != 0 && f.born() != m.Born {
		f.close()
		return nil, err
	}
	return f, nil
}

func (s *series) lists(inode uint64) bool {
	return slices.ContainsFunc(s.names, func(n name) bool { return n.id.inode == inode })
}

func (s *series) hasOpen(inode uint64) bool {
	return slices.ContainsFunc(s.files, func(f *file) bool { return f.id.inode == inode })
}
