package ship

import (
	"bytes"
	"slices"
	"time"
)

// A change of zone, with or without masked addresses, leaves what each line asked for and the pauses between the lines.
// A monitor repeats those too, day after day. So they show an edit only where rotation does not explain the file.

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
	stray := !f.live && s.isUnrotated()
	replaced := len(c.Head) >= headBytes && c != s.live && !(f.live && c.Rotated) && c.MissedSince.IsZero() && len(s.rotatedCopies(c)) == 0
	if !stray && !replaced {
		return false
	}
	ours, theirs := s.visits(f.head), s.visits(c.Head)
	n := min(len(ours), len(theirs))
	if n < 2 {
		return false
	}
	shift, paths, evenly := ours[0].at.Sub(theirs[0].at), map[string]bool{}, !ours[0].at.IsZero() && !theirs[0].at.IsZero()
	if days := shift.Round(24 * time.Hour); days != 0 && (shift-days).Abs() < 10*time.Minute {
		return false // no two zones are whole days apart, but a monitor's days are
	}
	for i := range n {
		if ours[i].path != theirs[i].path {
			return false
		}
		paths[ours[i].path], evenly = true, evenly && ours[i].at.Sub(theirs[i].at) == shift
	}
	varied := len(paths) > monitorLines
	if stray && varied {
		return true
	} else if !evenly {
		return false
	}
	_, tail, _ := bytes.Cut(c.Tail, newline)
	ending := s.visits(wholeLines(tail))
	// Within one second a server can write the same lines twice.
	if len(ending) == 0 || !ending[len(ending)-1].at.After(theirs[0].at) {
		return false
	}
	found, last := s.find(f, ending, shift)
	return found && (varied || last && (stray || !c.Rotated && c.Inode != 0))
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
