package ship

import (
	"bytes"
	"slices"
	"time"
)

// A change of zone, with or without masked addresses, leaves what each line asked for and the pauses between the lines.
// A monitor repeats those too, hour after hour. So they show an edit only where rotation cannot have made the file:
// it covers the same hours as the known one, or it has come while the shipper saw no rotation that could make it.

// A visit is what such an edit leaves of a line.
type visit struct {
	path string
	at   time.Time
}

func (s *inventory) visits(text []byte) (all []visit) {
	for line := range bytes.Lines(text) {
		all = append(all, visit{s.parser.pathOf(line), momentOf(line)})
	}
	return all
}

// isShifted reports whether f has the requests of c's stretch, at other times and perhaps in other words.
func (s *inventory) isShifted(f *file, c *cursor) bool {
	replaced := len(c.Head) >= headBytes && c != s.live && !(f.live && c.Rotated) && c.MissedSince.IsZero() && len(s.rotatedCopies(c)) == 0
	stray := s.cameAlone(f)
	if !stray && !replaced {
		return false
	}
	ours, theirs := s.visits(f.head), s.visits(c.Head)
	shift, alike := shiftOf(ours, theirs)
	_, tail, _ := bytes.Cut(c.Tail, newline)
	ending := s.visits(wholeLines(tail))
	if !alike || len(ending) == 0 {
		return false
	}
	span := ending[len(ending)-1].at.Sub(theirs[0].at)
	if span <= 0 {
		return false // within one second a server can write the same lines twice
	} else if shift == 0 || shift.Abs() < span-zoneSlack {
		found, _ := s.find(f, ending, shift)
		return found
	} else if days := shift.Round(24 * time.Hour); days != 0 && (shift-days).Abs() < 10*time.Minute {
		return false // no two zones are whole days apart, but a monitor's days are
	} else if !stray && !s.hasJustGone(c) || s.isRoutine(c) {
		return false
	}
	paths := map[string]bool{}
	for _, v := range ours[:min(len(ours), len(theirs))] {
		paths[v.path] = true
	}
	varied := len(paths) > monitorLines
	if stray && varied {
		return true
	}
	found, last := s.find(f, ending, shift)
	return found && (varied || last)
}

// shiftOf reports whether two lists start with the same paths and pauses, and how much later ours is.
func shiftOf(ours, theirs []visit) (shift time.Duration, alike bool) {
	n := min(len(ours), len(theirs))
	if n < 2 || ours[0].at.IsZero() || theirs[0].at.IsZero() {
		return 0, false
	}
	shift = ours[0].at.Sub(theirs[0].at)
	return shift, slices.EqualFunc(ours[:n], theirs[:n], func(a, b visit) bool { return a.path == b.path && a.at.Sub(b.at) == shift })
}

// isRoutine reports whether another known stretch starts with the same requests as c's, as where a monitor is at work.
func (s *inventory) isRoutine(c *cursor) bool {
	ours := s.visits(c.Head)
	return slices.ContainsFunc(s.outbox.cursors, func(other *cursor) bool {
		_, alike := shiftOf(ours, s.visits(other.Head))
		return other != c && alike
	})
}

// hasJustGone reports whether c's stretch, which no file holds, was in the live file a moment ago. No server has had the time to write another like it.
func (s *inventory) hasJustGone(c *cursor) bool { return s.watched && !c.Rotated && c.Inode != 0 }

// cameAlone reports whether f, which is new, has come without a rotation. A file that was rotated empty may get lines until the server is told.
func (s *inventory) cameAlone(f *file) bool {
	return !f.live && s.isUnrotated() && s.outbox.IdleAfterEmpty[0] == 0
}

// isUnrotated reports whether the live file is still that of the last look that read every file. Rotation has then made no new stretch.
func (s *inventory) isUnrotated() bool {
	l, live := s.outbox, s.series.live()
	if s.live != nil {
		return l.Live != 0 && s.live.ID == l.Live
	}
	return l.Idle && live != nil && live.id.inode == l.IdleInode && live.born() == l.IdleBorn && live.version.Modified == l.IdleModified
}

// find reports whether f has some visits in a row, each later by shift, and whether it ends with them.
func (s *inventory) find(f *file, want []visit, shift time.Duration) (found, last bool) {
	var window [][]byte
	end := want[len(want)-1].at.Add(shift)
	for offset := f.begin; ; {
		data, _ := f.read(offset, chunkBytes) // a file that cannot be read is not counted either
		data = wholeLines(data)
		if len(data) == 0 {
			return found, last
		}
		for line := range bytes.Lines(data) {
			window = append(window[max(0, len(window)+1-len(want)):], line)
			last = momentOf(line).Equal(end) && slices.EqualFunc(s.visits(slices.Concat(window...)), want, func(ours, theirs visit) bool {
				return ours.path == theirs.path && ours.at.Equal(theirs.at.Add(shift))
			})
			found = found || last
		}
		offset += int64(len(data))
	}
}
