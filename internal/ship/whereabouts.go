package ship

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// noteOutrun finds out whether rotation may have deleted a file that the shipper never saw. It must come before any file is read.
//
// Rotation deletes the oldest file first, so nothing is missing while the newest from the last look is left. An older one
// shows nothing, since rotation may have forgotten it. If the live file had lines then, noteWhereabouts misses its stretch.
// This is for when it had none.
func (s *shipper) noteOutrun(inventory *inventory) error {
	l := s.outbox
	if !l.Idle || inventory.watched {
		return nil
	}
	var unknown bool // a rotated file has lines that were not there
	// With no live file, the inode is that of an earlier one, which is gone too.
	liveGone := l.IdleInode != 0 && !slices.ContainsFunc(inventory.names, func(n name) bool { return n.id.inode == l.IdleInode })
	for _, f := range inventory.files {
		switch {
		case f.unlisted:
			continue
		case f.live:
		case f.id.inode == l.IdleInode && l.IdleBorn != 0 && f.born() == l.IdleBorn:
			return nil
		case inventory.isBare(f) && (f.version.Modified == l.IdleModified || f.version.Modified != 0 && slices.Contains(l.IdleAfterEmpty[:], f.version.Modified)):
			return nil // logrotate keeps the time of a file that it compresses
		case len(f.head) > 0:
			unknown = unknown || !slices.ContainsFunc(l.cursors, func(c *cursor) bool { return c.beginsLike(f) })
		}
		liveGone = liveGone || f.id.inode == l.IdleInode && l.IdleBorn != 0 && f.born() != l.IdleBorn
	}
	newestLeft := !l.IdleAfterOld && slices.ContainsFunc(l.cursors, func(c *cursor) bool {
		return (c.ID == l.IdleAfter || c.ID == l.IdleAfterKept) && len(inventory.rotatedCopies(c)) > 0
	})
	if newestLeft || !liveGone && !(l.IdleAfter != 0 && unknown) {
		return nil
	}
	if err := s.source.checkStill(inventory.series); err != nil {
		return err
	}
	s.vanished.Inc()
	s.Logger.Warn("the newest files of the log have vanished since it was last read, so rotation may have deleted lines that are uncounted; keep rotated files for longer", "log", s.Log)
	l.Idle, l.Missed = false, true
	return l.commit(nil)
}

// noteWhereabouts records which stretches have been rotated and which are gone. It forgets those that have been
// gone for long. The inventory must have read every file.
func (s *shipper) noteWhereabouts(inventory *inventory) error {
	l, live := s.outbox, inventory.series.live()
	hasLive := live != nil
	now := idleness{Idle: inventory.live == nil}
	var newest, newestKept int64
	for _, c := range slices.Clone(s.outbox.cursors) {
		before, copies := *c, inventory.rotatedCopies(c)
		if hasLive && len(copies) > 0 && c != inventory.live && !c.Rotated {
			if err := s.syncRotation(live); err != nil {
				return err
			}
		}
		for _, f := range copies {
			if now.Idle && f.version.Modified >= newest {
				now.IdleAfter, newest = c.ID, f.version.Modified
			}
			// Of two files with one time, this takes the other.
			if now.Idle && f.version.Modified > newestKept && !inventory.isOnItsWayOut(f) {
				now.IdleAfterKept, newestKept = c.ID, f.version.Modified
			}
		}
		c.Finished = slices.DeleteFunc(c.Finished, func(v version) bool {
			return !slices.ContainsFunc(copies, func(f *file) bool { return f.version == v })
		})
		switch {
		case c == inventory.live || len(copies) > 0:
			c.MissedSince, c.Rotated = time.Time{}, c.Rotated || hasLive && c != inventory.live
		case c.MissedSince.IsZero() || c.MissedSince.After(time.Now()):
			if c.MissedSince.IsZero() && !c.Rotated && c.Inode != 0 {
				s.vanished.Inc()
				s.Logger.Warn("a log file vanished before it was seen rotated, so its last lines and any files after it may be uncounted; keep rotated files, and give --rotated if they are not beside the log",
					"log", s.Log, "read_bytes", c.Offset-c.Begin)
				// One that is still open has been read to its end, and only a shipper that was away can have missed those after it.
				stillOpen := slices.ContainsFunc(inventory.files, func(f *file) bool { return f.unlisted && c.writtenIn(f) && c.beginsLike(f) })
				l.Missed = l.Missed || !stillOpen || !inventory.watched
			}
			c.MissedSince = time.Now()
		case time.Since(c.MissedSince) > forgetAfter && !c.Forgotten, c.Forgotten && s.outbox.Cursors-c.ID >= keptCursors:
			if err := s.outbox.forget(c); err != nil {
				return err
			}
			continue
		}
		if c.Rotated != before.Rotated || !c.MissedSince.Equal(before.MissedSince) || len(c.Finished) != len(before.Finished) {
			if err := s.outbox.commit(nil, c); err != nil {
				return err
			}
		}
	}
	var empty []int64
	for _, f := range inventory.files {
		// An empty file has the time when it was made, and the server writes to the one before it until it is told.
		if now.Idle && !f.live && !f.unlisted && inventory.isBare(f) && f.version.Modified > newest-int64(keptOpenFor) {
			empty = append(empty, f.version.Modified)
		}
	}
	slices.Sort(empty)
	slices.Reverse(empty)
	// Their times change only while they are rotated, and until the server has moved to the new file.
	if hasLive && time.Since(time.Unix(0, live.version.Modified)) > keptOpenFor && !slices.ContainsFunc(inventory.files, inventory.isOnItsWayOut) {
		empty = empty[:min(len(empty), 1)]
		now.IdleAfterOld = len(empty) > 0 && empty[0] > newest+int64(keptOpenFor)
	}
	copy(now.IdleAfterEmpty[:], empty)
	now.IdleInode, now.IdleBorn, now.IdleModified = l.IdleInode, l.IdleBorn, l.IdleModified
	if hasLive && !live.spent {
		now.IdleInode, now.IdleBorn = live.id.inode, live.born()
	}
	if hasLive && now.Idle {
		now.IdleModified = live.version.Modified
	}
	s.logGone = !hasLive && (now.IdleInode != 0 || l.lastLive() != nil)
	if !l.Doubted && now == l.idleness {
		return nil
	}
	// A doubt that has ended by itself has gone with its file, and so with the new lines in it.
	l.Missed, l.Doubted, l.idleness = l.Missed || l.Doubted, false, now
	return l.commit(nil)
}

// isBare reports whether f is empty, or only a header that no stretch is known by. Only its time tells it from others.
func (s *inventory) isBare(f *file) bool {
	return f.isEmpty() || slices.ContainsFunc(s.outbox.cursors, func(c *cursor) bool { return c.beginsLike(f) }) &&
		!slices.ContainsFunc(s.outbox.cursors, func(c *cursor) bool { return s.holds(f, c) })
}

// isOnItsWayOut reports whether f is renamecopy's, or is being compressed. What a server writes to it now goes with it.
func (s *series) isOnItsWayOut(f *file) bool {
	return !f.live && !f.unlisted && (strings.HasSuffix(f.path, ".tmp") ||
		slices.ContainsFunc(s.names, func(other name) bool { return strings.HasPrefix(other.path, f.path+".") }))
}

// syncRotation puts on disk the truncation or the renaming that the shipper has seen. If a power cut undid one
// that the outbox had recorded, the old lines would pass for new ones.
func (s *shipper) syncRotation(live *file) error {
	if live == nil {
		return nil
	}
	if err := live.sync(); err != nil {
		return err
	}
	err := syncDir(filepath.Dir(live.path))
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}

// letGo closes the files that have been deleted with all their lines counted, since the branch may be waiting for their room.
func (s *shipper) letGo() {
	var open []*file
	if s.reading != nil {
		open = s.reading.files
	}
	for _, f := range open {
		if !f.spent && !f.borrowed && s.source.kept[f.id] == nil && s.isSpent(f) {
			f.close()
			f.spent, f.stream = true, nil
		}
	}
	for id, k := range s.source.kept {
		if f := (&file{name: name{id: id, live: true}, disk: k.disk}); s.isSpent(f) {
			for _, same := range open {
				if same.id == id {
					same.close()
					same.spent = true
				}
			}
			k.disk.Close()
			delete(s.source.kept, id)
		}
	}
}

func (s *shipper) isSpent(f *file) bool {
	info := deleted(f.disk)
	// The server may still be writing to one that was live.
	if info == nil || f.live && time.Since(info.ModTime()) < keptOpenFor {
		return false
	}
	return slices.ContainsFunc(s.outbox.cursors, func(c *cursor) bool {
		return c.finishedIn(f) || !f.compressed() && f.readHead() == nil && c.beginsLike(f) && info.Size() <= c.Offset
	})
}
