package ship

import (
	"bytes"
	"slices"
)

// A rotation can fall among equal requests. If the log was empty before them, the rotated file and the new live one begin alike,
// and each would pass for a copy of the other. The rotated one is then the live file's twin: it is known by being older, as no copy is.

// twin returns the file that the server wrote to before the live one, if the two begin with the same requests of one moment. Otherwise it returns nil.
func (s *inventory) twin() *file {
	live := s.series.live()
	if live == nil {
		return nil
	}
	for _, f := range s.files {
		if !f.live && !f.spent && s.cameBefore(f, live) && s.shareOneMoment(f, live) {
			return f
		}
	}
	return nil
}

// shareOneMoment reports whether two files begin with the same requests, which are all of one moment.
func (s *inventory) shareOneMoment(f, younger *file) bool {
	if f.readHead() != nil || f.begin != younger.begin || !agree(f.head, younger.head) {
		return false
	}
	common := f.head[:min(len(f.head), len(younger.head))]
	last := common[bytes.LastIndexByte(bytes.TrimSpace(common), '\n')+1:]
	return !s.parser.mayBeHeader(common) && (timeOf(last) != "" || !spansMoments(common)) && sharedMoments(younger, f) <= 1
}

// rotatedTwins returns the twins of which both have been rotated, as the younger for each older.
//
// A copy of the older would be younger too, but not longer. The later of two copies of one file may be both. So there must be no third
// file like them, and either the older was live at the last look, or the younger was written for longer than a copy takes.
func (s *inventory) rotatedTwins() map[*file]*file {
	live := s.series.live()
	if s.twins != nil || live == nil {
		return s.twins
	}
	s.twins = map[*file]*file{}
	for _, younger := range s.files {
		if younger.live || younger.unlisted || younger.compressed() || len(younger.head) == 0 {
			continue
		}
		born := younger.born()
		if born == 0 || born >= live.born() {
			continue
		}
		like := slices.DeleteFunc(slices.Clone(s.outbox.cursors), func(c *cursor) bool { return !c.beginsLike(younger) })
		var alike []*file
		for _, f := range s.files {
			// A finished file has no head until it is read, which is worth it only if its time and its stretch fit.
			fits := func(c *cursor) bool { return c.finishedIn(f) }
			if f != younger && !f.unlisted && (f.hasHead || f.version.Modified > born-int64(fileTimeTick) && slices.ContainsFunc(like, fits) && f.readHead() == nil) && agree(f.head, younger.head) {
				alike = append(alike, f)
			}
		}
		if len(alike) != 1 || !s.cameBefore(alike[0], younger) || !s.shareOneMoment(alike[0], younger) || s.outbox.mayBeInBackup(alike[0], live) {
			continue
		}
		older := alike[0]
		wasLive := older.id.inode == s.outbox.IdleInode && older.born() == s.outbox.IdleBorn
		if !wasLive && younger.version.Modified < born+int64(fileTimeTick) {
			continue
		}
		if more, err := older.read(younger.version.Size-1, 1); err == nil && len(more) == 0 {
			s.twins[older] = younger
		}
	}
	return s.twins
}

// isOfRotatedTwin reports whether c, which f begins like, is the stretch of f's twin.
func (s *inventory) isOfRotatedTwin(c *cursor, f *file) bool {
	for older, younger := range s.rotatedTwins() {
		ofYounger := c.writtenIn(younger) || c.Twin == younger.id.inode
		if f == older {
			return ofYounger
		} else if f == younger && !ofYounger {
			has := func(c *cursor) bool {
				reach, _ := c.reachOf(older) // a file that cannot be read shows nothing
				return reach == whole
			}
			// If the older has a stretch of its own, c's file has only been given another inode, as by a copy of the folder.
			return has(c) && (c.writtenIn(older) || !slices.ContainsFunc(s.outbox.cursors, func(other *cursor) bool {
				return other != c && other.Offset >= c.Offset && other.Rotated && other.beginsLike(older) && !s.parser.mayBeHeader(other.Head) && has(other)
			}))
		}
	}
	return false
}

// cameBefore reports whether rotation has put the live file in the place of f. Either f was live at the last look, or it
// is older and was written until the live file came. A compressed file has only the time of writing of its original.
func (s *inventory) cameBefore(f, live *file) bool {
	written := f.version.Modified
	// An edit also leaves a deleted file that is older than the live one, but no compressed copy of it.
	if f.unlisted && !slices.ContainsFunc(s.files, func(other *file) bool { return other.compressed() && other.version.Modified == written }) {
		return false
	}
	if live.born() == 0 {
		// An inode shows nothing unless the shipper has kept the file open, since a copy may get that of a deleted file.
		for id, k := range s.source.kept {
			if info := deleted(k.disk); k.wasLive && (id == f.id || f.compressed() && info != nil && info.ModTime().UnixNano() == written) {
				return true
			}
		}
		return false
	}
	born := f.born()
	if f.compressed() {
		born = written
	}
	return f.id.inode == s.outbox.IdleInode && born == s.outbox.IdleBorn || born != 0 && born < live.born() && written > live.born()-int64(fileTimeTick)
}

// isInTwin reports whether all of c's stretch is in the live file's twin.
func (s *inventory) isInTwin(c *cursor) bool {
	twin := s.twin()
	has := func(c *cursor) bool {
		reach, _ := c.reachOf(twin) // a file that cannot be read shows nothing
		return c.beginsLike(twin) && reach == whole
	}
	if twin == nil || !has(c) {
		return false
	}
	// If the twin has a stretch of its own, the one that was live has only been given another inode, as by a copy of the folder.
	return c != s.outbox.lastLive() || c.writtenIn(twin) || !slices.ContainsFunc(s.outbox.cursors, func(other *cursor) bool {
		return other != c && other.Rotated && other.beginsLike(twin) && !s.parser.mayBeHeader(other.Head) && has(other)
	})
}

// isOlderThan reports whether c is the live file's stretch, and f, which begins like it, is its twin or a copy of that.
// A backup that was restored may have the twin's lines, and has no cursor for them.
func (s *inventory) isOlderThan(f *file, c *cursor) bool {
	live := s.series.live()
	return live != nil && c == s.outbox.lastLive() && c.writtenIn(live) && !c.Rotated &&
		s.twin() != nil && sharedMoments(live, f) <= 1 && !s.outbox.mayBeInBackup(f, live)
}
