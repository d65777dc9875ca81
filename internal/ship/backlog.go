package ship

import (
	"os"
	"slices"

	"github.com/zeebo/xxh3"
)

// A headSum names a file by its head, which may yet grow.
type headSum struct {
	Size int
	Sum  uint64
}

func sumOf(head []byte) headSum { return headSum{len(head), xxh3.Hash(head)} }

func (h headSum) begins(f *file) bool {
	return len(f.head) >= h.Size && xxh3.Hash(f.head[:h.Size]) == h.Sum
}

// noteBacklog records the rotated files that have not been read at all, and admits those that have gone before they were read to the end.
// It must come before any file is read: reading the live one ends what noteOutrun goes by, and the shipper may then be killed.
func (s *shipper) noteBacklog(inventory *inventory) error {
	l := s.outbox
	isGone := func(h headSum) bool { return !slices.ContainsFunc(inventory.files, h.begins) }
	if inventory.unreadable == nil && slices.ContainsFunc(l.Backlog, isGone) {
		if err := s.source.checkStill(inventory.series); err != nil {
			return err
		}
		l.Backlog = slices.DeleteFunc(l.Backlog, isGone)
		if err := s.noteVanished("a file was deleted or emptied before it had been read, so its lines are uncounted; keep rotated files for longer"); err != nil {
			return err
		}
	}
	known := len(l.Backlog)
	for _, f := range inventory.files {
		h := sumOf(f.head)
		if !f.live && l.isNew(f) && !slices.Contains(l.Backlog, h) {
			l.Backlog = append(l.Backlog, h)
		}
	}
	if len(l.Backlog) == known {
		return nil
	}
	return l.commit(nil)
}

// noteWaitingLines puts a live file that has not been read at all on the backlog. It is for a shipper that waits for its branch and
// does not look: the file may be emptied meanwhile, and nothing else would show that it had lines.
func (s *shipper) noteWaitingLines() {
	l := s.outbox
	info, err := os.Stat(s.Log)
	if err != nil || !info.Mode().IsRegular() || l.Producer == "" {
		return
	}
	f, err := open(name{path: s.Log, id: idOf(info), live: true})
	if err != nil {
		return
	}
	defer f.close()
	if f.readHead() != nil || f.binary || f.garbled || s.parser.mayBeHeader(f.head) ||
		slices.ContainsFunc(l.Backlog, func(h headSum) bool { return h.begins(f) && !s.parser.mayBeHeader(f.head[:h.Size]) }) ||
		slices.ContainsFunc(l.cursors, func(c *cursor) bool { return c.beginsLike(f) && !s.parser.mayBeHeader(c.Head) }) {
		return
	}
	l.Backlog = append(l.Backlog, sumOf(f.head))
	_ = l.commit(nil) // the disk may be full, and the next commit saves it too
}

// isNew reports whether f has lines, and begins like no known stretch.
func (l *outbox) isNew(f *file) bool {
	return len(f.head) > 0 && !slices.ContainsFunc(l.cursors, func(c *cursor) bool { return c.beginsLike(f) })
}

// strike takes f off the backlog, without saving that, and reports whether it was on it.
func (l *outbox) strike(f *file) bool {
	before := len(l.Backlog)
	l.Backlog = slices.DeleteFunc(l.Backlog, func(h headSum) bool { return h.begins(f) })
	return len(l.Backlog) < before
}
