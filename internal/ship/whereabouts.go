package ship

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// noteOutrun finds out whether rotation may have deleted lines that the shipper never saw. It must come before any file is read.
//
// Rotation deletes the oldest file first, so nothing is missing while the newest from the last look is left. An older one
// shows nothing, since rotation may have forgotten it. If the live file had lines then, noteWhereabouts misses its stretch.
// This is for when it had none.
func (s *shipper) noteOutrun(inventory *inventory) error {
	l := s.outbox
	if !l.Idle || !inventory.isEmptiedWithNoCopy() && !inventory.mayBeEmptiedAgain() && (inventory.watched && !inventory.copyGone || inventory.followed && !inventory.isShredded() || !inventory.isOutrun()) {
		return nil
	}
	if inventory.missesNewest() {
		return nil // noteWhereabouts admits that
	}
	if err := cmp.Or(inventory.checkNoFirstWrite(), s.source.checkStill(inventory.series)); err != nil {
		return err
	}
	l.Idle = false
	return s.noteVanished("the newest files of the log have vanished since it was last read, so rotation may have deleted lines that are uncounted; keep rotated files for longer")
}

// missesNewest reports whether the newest stretch has just gone from every file, without having been seen rotated.
func (s *inventory) missesNewest() bool {
	return slices.ContainsFunc(s.outbox.cursors, func(c *cursor) bool {
		return c.ID == s.outbox.IdleAfter && c.Inode != 0 && !c.Rotated && c.MissedSince.IsZero() &&
			!slices.ContainsFunc(s.files, func(f *file) bool { return c.finishedIn(f) || s.holds(f, c) || f.unlisted && c.beginsLike(f) })
	})
}

// writeTakes is how long a write may be held up between giving a file its time and giving it its bytes.
const writeTakes = 250 * time.Millisecond

// checkNoFirstWrite returns errRotating if the live file only seemed truncated, because its first line was being written.
func (s *inventory) checkNoFirstWrite() error {
	live := s.writtenSinceIdle()
	if live == nil || live.version.Size > 0 {
		return nil
	}
	time.Sleep(min(writeTakes, time.Until(time.Unix(0, live.version.Modified).Add(writeTakes))))
	if info, err := live.disk.Stat(); err != nil || info.Size() > 0 {
		return cmp.Or(err, errRotating)
	}
	return nil
}

func (s *shipper) noteVanished(message string) error {
	s.vanished.Inc()
	s.Logger.Warn(message, "log", s.Log)
	s.outbox.Missed = true
	return s.outbox.commit(nil)
}

// writtenSinceIdle returns the live file if it is the one that had no line, and has been written or truncated since.
func (s *inventory) writtenSinceIdle() *file {
	l, live := s.outbox, s.series.live()
	if live == nil || live.id.inode != l.IdleInode || l.IdleModified == 0 || live.version.Modified <= l.IdleModified || live.born() != l.IdleBorn {
		return nil
	}
	return live
}

// isEmptiedWithNoCopy reports whether the live file has been truncated, and no rotated file was made just before.
func (s *inventory) isEmptiedWithNoCopy() bool {
	live := s.writtenSinceIdle()
	return live != nil && live.version.Size == 0 && s.unreadable == nil && !slices.ContainsFunc(s.files, func(f *file) bool {
		return !f.live && !f.unlisted && f.changed > live.version.Modified-int64(keptOpenFor)
	})
}

// mayBeEmptiedAgain reports whether a live file that was last emptied with no copy has been written while nobody watched.
// It may have been emptied once more in between, which would leave no trace. An empty copy from just before is
// copytruncate's, which had passed when the lines came.
func (s *inventory) mayBeEmptiedAgain() bool {
	live, last := s.writtenSinceIdle(), s.outbox.lastLive()
	copied := s.outbox.IdleAfterEmpty[0] > s.outbox.IdleModified-int64(keptOpenFor)
	return !s.watched && !copied && live != nil && last != nil && last.Inode == live.id.inode && !last.Rotated && !last.MissedSince.IsZero() &&
		!slices.ContainsFunc(s.files, func(f *file) bool { return !f.live && !f.unlisted && f.changed > s.outbox.IdleChanged })
}

// isShredded reports whether the file that had no line has been deleted, and wiped of what it may have gained since.
func (s *inventory) isShredded() bool {
	return slices.ContainsFunc(s.files, func(f *file) bool {
		return f.unlisted && f.id.inode == s.outbox.IdleInode && len(f.head) == 0 && f.version.Modified != s.outbox.IdleModified
	})
}

// isOutrun reports whether the log has been rotated since it had no line, and none of the files that were then the newest is left.
func (s *inventory) isOutrun() bool {
	l, written := s.outbox, s.writtenSinceIdle()
	var copied bool // a rotated file has been made of the live one
	// With never a live file, the server begins each of the others itself. One that it has only gone on with was the newest.
	// That excuses only empty files, since the server may also have emptied an old file to use it again.
	var begun, continued bool
	// With no live file, the inode is that of an earlier one, which is gone too.
	liveGone := l.IdleInode != 0 && !slices.ContainsFunc(s.names, func(n name) bool { return n.id.inode == l.IdleInode })
	for _, f := range s.files {
		switch {
		case f.unlisted:
			continue
		case f.live:
		case f.id.inode == l.IdleInode && l.IdleBorn != 0 && f.born() == l.IdleBorn:
			return false
		case s.isBare(f) && (f.version.Modified == l.IdleModified || f.version.Modified != 0 && slices.Contains(l.IdleAfterEmpty[:], f.version.Modified) && !s.isStray(f)):
			return false // logrotate keeps the time of a file that it compresses
		case written != nil && !s.isBare(f) && len(f.head) > 0 && bytes.HasPrefix(written.head, f.head):
			// The live file still has these lines.
		case s.isBare(f):
			// A first copy may only have been begun, if the live file still has something.
			copied = copied || written != nil && s.isAdded(f) && (l.IdleChanged != 0 || written.version.Size == 0)
		case len(f.head) > 0:
			copied = copied || (l.IdleAfter != 0 || written != nil && s.isAdded(f)) && l.isNew(f)
		}
		if !f.live && l.IdleAbsent && l.IdleInode == 0 && l.IdleChanged != 0 {
			added := s.isAdded(f)
			begun, continued = begun || added, continued || !added && min(f.version.Modified, f.changed) > l.IdleChanged
		}
		liveGone = liveGone || f.id.inode == l.IdleInode && l.IdleBorn != 0 && f.born() != l.IdleBorn
	}
	newestLeft := !l.IdleAfterOld && slices.ContainsFunc(l.cursors, func(c *cursor) bool {
		return (c.ID == l.IdleAfter || c.ID == l.IdleAfterKept) && slices.ContainsFunc(s.rotatedCopies(c), func(f *file) bool { return !s.isStray(f) })
	})
	return !newestLeft && (liveGone || copied || begun && !continued)
}

// isAdded reports whether a rotated file has been made since the live file had no line.
func (s *inventory) isAdded(f *file) bool { return cmp.Or(f.born(), f.changed) > s.outbox.IdleChanged }

var digits = regexp.MustCompile(`\d+`)

// isStray reports whether rotation has forgotten f: it has not been touched since the live file had no line, and no file that has continues its name.
func (s *inventory) isStray(f *file) bool {
	since := s.outbox.IdleChanged
	if f.changed > since {
		return false
	}
	var touched, added bool
	for _, other := range s.files {
		// New lines show a change even if it came within the same tick of the clock.
		if !other.live && !other.unlisted && (other.changed > since || s.outbox.isNew(other)) {
			if continuesName(other, f) {
				return false
			}
			touched, added = true, added || s.isAdded(other) && !s.isOnItsWayOut(other)
		}
	}
	// A file that is being shredded or copied does not show that a rotation has passed f by. Nor does a live file where there was none.
	return added || !touched && !s.outbox.IdleAbsent
}

// continuesName reports whether newer has the name of older, but for another date, a higher count, or the count just before.
func continuesName(newer, older *file) bool {
	if strings.HasPrefix(newer.path, older.path+".") || strings.HasPrefix(older.path, newer.path+".") {
		return true // one is being compressed into the other
	}
	shape, ours := nameParts(newer)
	otherShape, theirs := nameParts(older)
	if shape != otherShape {
		return false
	}
	for i := range ours {
		if ours[i] != theirs[i] {
			isDate := max(ours[i], theirs[i]) >= 1000 || !slices.Equal(ours[i+1:], theirs[i+1:])
			return isDate || ours[i] >= theirs[i]-1
		}
	}
	return true
}

// nameParts splits a file's path into its numbers and the rest, without any ending that compression has added.
func nameParts(f *file) (shape string, numbers []int) {
	path := f.path
	if f.compressed() {
		path = strings.TrimSuffix(path, filepath.Ext(path))
	}
	return digits.ReplaceAllStringFunc(path, func(text string) string {
		n, _ := strconv.Atoi(text)
		numbers = append(numbers, n)
		return "0"
	}), numbers
}

// noteWhereabouts records which stretches have been rotated and which are gone. It forgets those that have been
// gone for long. The inventory must have read every file.
func (s *shipper) noteWhereabouts(inventory *inventory) error {
	l, live := s.outbox, inventory.series.live()
	hasLive := live != nil
	now := idleness{Idle: inventory.live == nil, IdleAbsent: !hasLive}
	if inventory.live != nil {
		now.Live, now.LiveAlone = inventory.live.ID, !slices.ContainsFunc(inventory.files, inventory.awaitsLateLines)
	}
	var newest, newestKept int64
	for _, c := range slices.Clone(s.outbox.cursors) {
		before, copies := *c, inventory.rotatedCopies(c)
		if hasLive && len(copies) > 0 && c != inventory.live && !c.Rotated {
			if err := s.syncRotation(live); err != nil {
				return err
			}
			if inventory.hasOnlyEarlyCopies(c, copies) {
				s.vanished.Inc()
				s.Logger.Warn("the log was emptied or deleted long after its last copy was made, so its last lines may be uncounted", "log", s.Log)
				l.Missed = true
			}
		}
		if c == inventory.live {
			c.Early = inventory.finishedTimes(copies)
		}
		for _, f := range copies {
			if now.Idle && f.version.Modified >= newest {
				now.IdleAfter, newest = c.ID, f.version.Modified
			}
			// Of two files with one time, this takes the other. What is being made of a file on its way out may not hold the stretch in the end.
			if now.Idle && f.version.Modified > newestKept && !slices.ContainsFunc(copies, inventory.isOnItsWayOut) {
				now.IdleAfterKept, newestKept = c.ID, f.version.Modified
			}
		}
		c.Finished = slices.DeleteFunc(c.Finished, func(v version) bool {
			return !slices.ContainsFunc(copies, func(f *file) bool { return f.version == v })
		})
		switch {
		case c == inventory.live || len(copies) > 0:
			c.MissedSince, c.Rotated = time.Time{}, c.Rotated || hasLive && c != inventory.live
			// A writer that opens the log for each line never closes the rotated file, but shows in the live one that it has moved on.
			c.Held = slices.ContainsFunc(copies, func(f *file) bool {
				// A shipper that has only just started has not watched the file. A copy that is being made is younger than the live file.
				unwatched := (!before.Rotated || before.Held) && (c.writtenIn(f) || hasLive && f.born() < live.born())
				return (s.arrivals.isUnclosed(f.id) || unwatched && f.hasWriter()) && len(f.head) >= len(c.Head) && !inventory.isOnItsWayOut(f) && (now.Idle || time.Since(time.Unix(0, f.version.Modified)) < keptOpenFor)
			})
		case c.MissedSince.IsZero() || c.MissedSince.After(time.Now()):
			// If its start is left, the file is still open, or was compressed at once, which drops late lines whatever the shipper does.
			startLeft := slices.ContainsFunc(inventory.files, func(f *file) bool { return !f.live && c.beginsLike(f) })
			if c.MissedSince.IsZero() && c.Rotated && c.Held && !startLeft && !inventory.watched {
				s.vanished.Inc()
				s.Logger.Warn("a rotated file vanished that the server had not been seen to close, so its last lines may be uncounted; keep rotated files for longer", "log", s.Log)
				l.Missed = true
			} else if c.MissedSince.IsZero() && !c.Rotated && c.Inode != 0 {
				s.vanished.Inc()
				s.Logger.Warn("a log file vanished before it was seen rotated, so its last lines and any files after it may be uncounted; keep rotated files, and give --rotated if they are not beside the log",
					"log", s.Log, "read_bytes", c.Offset-c.Begin)
				l.Missed = l.Missed || !inventory.hasReadToItsEnd(c)
			}
			c.MissedSince = time.Now()
		case time.Since(c.MissedSince) > forgetAfter && !c.Forgotten, c.Forgotten && s.outbox.Cursors-c.ID >= keptCursors:
			if err := s.outbox.forget(c); err != nil {
				return err
			}
			continue
		}
		if c != inventory.live && (c.Rotated || len(copies) == 0) {
			c.recent = nil
		}
		inventory.settle(c, copies)
		if c.Rotated != before.Rotated || c.Held != before.Held || c.Settled != before.Settled || !c.MissedSince.Equal(before.MissedSince) || len(c.Finished) != len(before.Finished) || !slices.Equal(c.Early, before.Early) {
			if err := s.outbox.commit(nil, c); err != nil {
				return err
			}
		}
	}
	now.Numbering, now.IdleAfterNumber = s.numberingAt(inventory, now)
	var empty []int64
	for _, f := range inventory.files {
		if !now.Idle || f.live || f.unlisted {
			continue
		}
		now.IdleChanged = max(now.IdleChanged, f.changed)
		// An empty file has the time when it was made, and the server writes to the one before it until it is told.
		// A copy of only a header becomes as bare as that, if its stretch gains such a line.
		bare := inventory.isBare(f) || f.version.Modified == newest && bytes.Count(f.head, newline) == 1
		if bare && f.version.Modified > newest-int64(keptOpenFor) {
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

// hasReadToItsEnd reports whether c's file has been deleted but is still open. Only a shipper that was away can have missed the files after it.
func (s *inventory) hasReadToItsEnd(c *cursor) bool {
	return (s.watched || s.followed) && slices.ContainsFunc(s.files, func(f *file) bool { return f.unlisted && c.writtenIn(f) && c.beginsLike(f) })
}

// finishedTimes returns the times of those copies that had not been written for a while. copytruncate empties the live file as soon as its copy is on disk.
func (s *inventory) finishedTimes(copies []*file) (times []int64) {
	for _, f := range copies {
		if !f.mayBeWrittenSince(s.began) {
			times = append(times, f.version.Modified)
		}
	}
	return times
}

// hasOnlyEarlyCopies reports whether c's stretch has left the live file with no copy made for that.
func (s *inventory) hasOnlyEarlyCopies(c *cursor, copies []*file) bool {
	return !s.hasReadToItsEnd(c) && !slices.ContainsFunc(copies, func(f *file) bool {
		return c.writtenIn(f) || !slices.Contains(c.Early, f.version.Modified) || s.series.live().version.Modified < f.version.Modified+int64(keptOpenFor)
	})
}

// awaitsLateLines reports whether f is empty, and may be the file that was live before the present one.
func (s *inventory) awaitsLateLines(f *file) bool {
	live := s.series.live()
	return f != live && f.isEmpty() && f.born() <= live.born() && !slices.ContainsFunc(s.files, func(other *file) bool {
		return !other.live && other.version.Modified > f.version.Modified+int64(keptOpenFor)
	})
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
	s.auditing.letGo()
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
			s.writes.state -= stateOf(k.disk.Stat()) // that it leaves the sum must not excuse a write to it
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
