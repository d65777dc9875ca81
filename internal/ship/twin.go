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
	if live == nil || live.born() == 0 {
		return nil
	}
	for _, f := range s.files {
		if f.live || f.spent || !s.cameBefore(f, live) || f.readHead() != nil || f.begin != live.begin || !agree(f.head, live.head) {
			continue
		}
		common := f.head[:min(len(f.head), len(live.head))]
		last := common[bytes.LastIndexByte(bytes.TrimSpace(common), '\n')+1:]
		if !s.parser.mayBeHeader(common) && (timeOf(last) != "" || !spansMoments(common)) && sharedMoments(live, f) <= 1 {
			return f
		}
	}
	return nil
}

// cameBefore reports whether rotation has put the live file in the place of f. Either f was live at the last look, or it
// is older and was written until the live file came. A compressed file has only the time of writing of its original.
func (s *inventory) cameBefore(f, live *file) bool {
	written := f.version.Modified
	// An edit also leaves a deleted file that is older than the live one, but no compressed copy of it.
	if f.unlisted && !slices.ContainsFunc(s.files, func(other *file) bool { return other.compressed() && other.version.Modified == written }) {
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
	if twin == nil || !c.beginsLike(twin) {
		return false
	}
	reach, _ := c.reachOf(twin) // a file that cannot be read shows nothing
	return reach == whole
}

// isOlderThan reports whether c is the live file's stretch, and f, which begins like it, is its twin or a copy of that.
// A backup that was restored may have the twin's lines, and has no cursor for them.
func (s *inventory) isOlderThan(f *file, c *cursor) bool {
	live := s.series.live()
	return live != nil && c == s.outbox.lastLive() && c.writtenIn(live) && !c.Rotated &&
		s.twin() != nil && sharedMoments(live, f) <= 1 && !s.outbox.mayBeInBackup(f, live)
}
