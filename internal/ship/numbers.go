package ship

import (
	"bytes"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Rotation that numbers its files moves each up by one, and gives the first number to the live file. So a
// missing number shows a file that a person has deleted out of turn, which noteOutrun cannot see.

// A numbering is how the rotated files were numbered at a look.
type numbering int

const (
	fromOne    numbering = iota
	fromZero             // as Squid has them
	uneven               // a missing number shows nothing
	fromLowest           // the first number is not known, so only one that is missing between two others shows anything
	unnumbered           // there were none yet, and they probably start at 1
)

// numberOf returns the number in a rotated file's name, or -1.
func (src *source) numberOf(path string) int {
	m := src.numbered.FindStringSubmatch(filepath.Base(path))
	if m == nil {
		return -1
	}
	n, _ := strconv.Atoi(m[1])
	return n
}

// numbers returns those of a series' files, in order and each once.
func (src *source) numbers(s *series) (numbers []int) {
	for _, name := range s.names {
		if n := src.numberOf(name.path); n >= 0 && !name.live {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// numberingAt says what a missing number will show after a look, and which number its newest stretch had, if that was rotated.
// The gaps that there are now will move up with that stretch, and so will not pass for new ones.
func (s *shipper) numberingAt(inventory *inventory, look idleness) (_ numbering, last int) {
	numbers := s.source.numbers(inventory.series)
	if look.Idle {
		last = s.lastRead(inventory, look)
	}
	switch n := len(numbers); {
	case n == 0:
		return unnumbered, 0
	case last < 0 && (numbers[0] > 1 || numbers[n-1]-numbers[0] >= n):
		return uneven, 0
	case numbers[0] == 0:
		return fromZero, max(0, last)
	case numbers[0] == 1:
		return fromOne, max(0, last)
	}
	return fromLowest, last
}

// lastRead returns the lowest number of a file that holds the newest stretch of a look, or -1.
func (s *shipper) lastRead(inventory *inventory, look idleness) int {
	id, lowest := look.Live, -1
	if look.Idle {
		id = look.IdleAfter
	}
	if i := slices.IndexFunc(s.outbox.cursors, func(c *cursor) bool { return c.ID == id }); i >= 0 {
		for _, f := range inventory.rotatedCopies(s.outbox.cursors[i]) {
			if n := s.source.numberOf(f.path); n >= 0 && (lowest < 0 || n < lowest) {
				lowest = n
			}
		}
	}
	return lowest
}

// growOlder reports whether the numbers rise with age, as days or hours do not. They do if a file was moved up after a newer one
// with a lower number was written. Failing that, they must start at 0 or 1, and no file with lines below number last may be older.
func (s *shipper) growOlder(inventory *inventory, last int) bool {
	files := slices.DeleteFunc(slices.Clone(inventory.files), func(f *file) bool { return f.live || s.source.numberOf(f.path) < 0 })
	i := slices.IndexFunc(files, func(f *file) bool { return s.source.numberOf(f.path) == last })
	if i < 0 {
		return false
	}
	read, movedUp, disorder := files[i], false, false
	for _, f := range files {
		switch n := s.source.numberOf(f.path); {
		case n > last:
			movedUp = movedUp || f.version.Modified <= read.version.Modified && read.version.Modified < f.changed
		case n < last && f.version.Modified >= read.version.Modified:
			movedUp = movedUp || f.version.Modified < read.changed
		case 0 < n && n < last:
			disorder = disorder || !inventory.isBare(f)
		}
	}
	return movedUp || !disorder && s.outbox.Numbering != fromLowest
}

// leftoverBelow returns a number below last that only a leftover has, or -1. Such a file is compressed if file last is not, or the other
// way round, and has not moved since that was written. If several numbers have only older files, they may be days or hours.
func (s *inventory) leftoverBelow(last int) int {
	numbered := func(n int) []*file {
		return slices.DeleteFunc(slices.Clone(s.files), func(f *file) bool { return f.live || f.unlisted || s.source.numberOf(f.path) != n })
	}
	var read *file
	for _, f := range numbered(last) {
		if read == nil || f.version.Modified > read.version.Modified {
			read = f
		}
	}
	var stale []*file
	for n := 1; n < last && read != nil; n++ {
		if files := numbered(n); !slices.ContainsFunc(files, func(f *file) bool { return f.changed >= read.version.Modified }) {
			stale = append(stale, files...)
		}
	}
	if len(stale) != 1 || stale[0].compressed() == read.compressed() {
		return -1
	}
	return s.source.numberOf(stale[0].path)
}

// isBeingRotated is isOnItsWayOut, but not for a file that only shares its number with another, as after compression was turned on or off.
func (s *inventory) isBeingRotated(f *file) bool {
	return s.isOnItsWayOut(f) && !slices.ContainsFunc(s.files, func(other *file) bool {
		return strings.HasPrefix(other.path, f.path+".") && min(len(f.head), len(other.head)) > 0 && !agree(f.head, other.head)
	})
}

// A gap is a missing number, with the files on either side.
type gap struct {
	number int
	newer  *file // has the number before, if any does
	older  []*file
}

// An openGap is a gap that the shipper found too soon to judge. Moved is as gap.moved, in Unix nanoseconds.
type openGap struct {
	Number int
	Moved  int64
}

// gapAt returns the gap at number n of a numbering that starts at first.
func (s *inventory) gapAt(n, first int) gap {
	g := gap{number: n}
	for _, f := range s.files {
		if number := s.source.numberOf(f.path); f.live || f.unlisted || number < 0 {
			continue
		} else if number > n {
			g.older = append(g.older, f)
		} else if number == n-1 && n > first {
			g.newer = f
		}
	}
	return g
}

// admitGap ends what the outbox knows of the numbers, so that one gap is admitted once.
func (s *shipper) admitGap(inventory *inventory) error {
	if err := s.source.checkStill(inventory.series); err != nil {
		return err
	}
	s.outbox.Numbering, s.outbox.Gap = uneven, openGap{}
	return s.noteVanished("a numbered file is missing that was rotated while the shipper was away, so its lines are uncounted; delete only the oldest files")
}

// noteMissingNumber admits a numbered file that was rotated and deleted while the shipper was away. It must come before any file is read.
func (s *shipper) noteMissingNumber(inventory *inventory) error {
	l, numbers := s.outbox, s.source.numbers(inventory.series)
	if open := l.Gap; open.Moved != 0 {
		moved := inventory.gapAt(open.Number, open.Number).moved()
		if slices.Contains(numbers, open.Number) || moved.UnixNano() != open.Moved {
			l.Gap = openGap{}
			// A rotation moves the gap up with the files.
			g := inventory.gapAt(open.Number+1, open.Number)
			if moved.UnixNano() != open.Moved && !slices.Contains(numbers, g.number) && len(g.older) > 0 && !inventory.isBridged(g) {
				l.Gap = openGap{g.number, g.moved().UnixNano()}
			}
			if err := l.commit(nil); err != nil {
				return err
			}
		} else if time.Since(moved) >= keptOpenFor {
			return s.admitGap(inventory)
		}
	}
	if inventory.watched || inventory.followed || l.Numbering == uneven || len(numbers) == 0 || slices.ContainsFunc(inventory.files, inventory.isBeingRotated) {
		return nil
	}
	// A missing file is unread if it is newer than the last stretch that was read.
	first, last := 1, s.lastRead(inventory, l.idleness)
	if l.Idle && l.IdleAfter == 0 {
		last = numbers[len(numbers)-1]
	}
	if !s.growOlder(inventory, last) {
		return nil
	}
	leftover := inventory.leftoverBelow(last)
	numbers = slices.DeleteFunc(numbers, func(n int) bool { return n == leftover })
	switch l.Numbering {
	case fromZero:
		first = 0
	case fromLowest:
		first = numbers[0]
	}
	for n := first; n < min(last, first+last-l.IdleAfterNumber); n++ {
		// A run of missing numbers is one gap.
		if slices.Contains(numbers, n) || n > first && !slices.Contains(numbers, n-1) {
			continue
		}
		switch g := inventory.gapAt(n, first); {
		case inventory.isBridged(g):
		case inventory.isBehindNewLive(g) || inventory.hasOutlastedRotation(g, time.Since(g.moved())):
			return s.admitGap(inventory)
		case l.Gap.Moved == 0 && inventory.hasOutlastedRotation(g, keptOpenFor):
			l.Gap = openGap{n, g.moved().UnixNano()}
			if err := l.commit(nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// moved returns when the files above a gap were last renamed, or changed in any other way.
func (g gap) moved() (at time.Time) {
	for _, f := range g.older {
		if changed := time.Unix(0, f.changed); changed.After(at) {
			at = changed
		}
	}
	return at
}

// isBridged reports whether no unread file can have been in a gap, as after a rotation that was abandoned. Either the file below it is the
// one that was live at the last look, or it was made while the server was still writing to one above.
func (s *inventory) isBridged(g gap) bool {
	if g.newer == nil || g.newer.compressed() || g.newer.born() == 0 {
		return false
	}
	born := g.newer.born()
	return g.newer.id.inode == s.outbox.IdleInode && born == s.outbox.IdleBorn || slices.ContainsFunc(g.older, func(f *file) bool {
		late := time.Duration(f.version.Modified - born)
		return 0 < late && late < fileTimeTick
	})
}

// A number is also missing while a rotation is under way. isBehindNewLive reports whether that
// one is over, since the live file was made just after the files above the gap were moved.
func (s *inventory) isBehindNewLive(g gap) bool {
	live := s.series.live()
	if live == nil || s.outbox.IdleBorn == 0 || live.born() == s.outbox.IdleBorn {
		return false
	}
	lead := time.Unix(0, live.born()).Sub(g.moved())
	return lead < keptOpenFor && (lead > 0 || lead == 0 && time.Since(g.moved()) >= fileTimeTick)
}

// hasOutlastedRotation shows the same without a time of birth, which copytruncate does not change. Rotation moves the files up in a moment, so
// a gap between two of them does not last. The first number stays free while a script runs, but the live file then still has its old lines.
// age is how long the gap has lasted.
func (s *inventory) hasOutlastedRotation(g gap, age time.Duration) bool {
	l, live, moved := s.outbox, s.series.live(), g.moved()
	switch {
	case len(g.older) == 0 || moved.UnixNano() <= l.IdleChanged:
		return false // nothing has been rotated
	case live != nil && slices.ContainsFunc(s.files, func(f *file) bool {
		return !f.live && len(f.head) >= min(len(live.head), headBytes) && agree(f.head, live.head)
	}):
		return false // logrotate's copy leaves every line in the live file
	case g.newer != nil:
		return age >= keptOpenFor || age >= fileTimeTick && g.newer.changed >= moved.UnixNano()
	}
	return live != nil && l.Numbering != unnumbered && age >= keptOpenFor && live.hasBegunSince(moved)
}

// hasBegunSince reports whether f has been emptied since t, or has only lines that are dated since.
func (f *file) hasBegunSince(t time.Time) bool {
	modified := time.Unix(0, f.version.Modified)
	for line := range bytes.Lines(f.head) {
		// A time that is later than the last write is in a zone that the line does not name.
		if at := momentOf(line); !at.IsZero() {
			return !at.Before(t.Truncate(time.Second)) && at.Before(modified.Add(fileTimeTick))
		}
	}
	return f.isEmpty() && !modified.Before(t)
}
