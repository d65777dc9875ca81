package ship

import (
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

// Rotation that numbers its files moves each up by one, and gives the first number to the live file. So a
// missing number shows a file that a person has deleted out of turn, which noteOutrun cannot see.

// A numbering is how the rotated files were numbered at a look.
type numbering int

const (
	fromOne  numbering = iota // or none had a number
	fromZero                  // as Squid has them
	uneven                    // a missing number shows nothing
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

func numberingOf(numbers []int) numbering {
	switch n := len(numbers); {
	case n == 0 || numbers[0] == 1 && numbers[n-1] == n:
		return fromOne
	case numbers[n-1] == n-1:
		return fromZero
	}
	return uneven
}

// noteMissingNumber admits a numbered file that was rotated and deleted while the shipper was away. It must come before any file is read.
func (s *shipper) noteMissingNumber(inventory *inventory) error {
	l, live := s.outbox, inventory.series.live()
	if inventory.watched || inventory.followed || l.Numbering == uneven || live == nil || l.IdleBorn == 0 || live.born() == l.IdleBorn ||
		slices.ContainsFunc(inventory.files, inventory.isOnItsWayOut) {
		return nil
	}
	missing := 1
	if l.Numbering == fromZero {
		missing = 0
	}
	for numbers := s.source.numbers(inventory.series); slices.Contains(numbers, missing); {
		missing++
	}
	// The missing file is unread if it is newer than the last stretch that was read.
	last := l.Live
	if l.Idle {
		last = l.IdleAfter
	}
	var lastRead []*file
	if i := slices.IndexFunc(l.cursors, func(c *cursor) bool { return c.ID == last }); i >= 0 {
		lastRead = inventory.rotatedCopies(l.cursors[i])
	}
	unread, movedUp := l.Idle && last == 0, false
	for _, f := range inventory.files {
		if f.live || f.unlisted || s.source.numberOf(f.path) <= missing {
			continue
		}
		unread = unread || slices.Contains(lastRead, f)
		// A number is also missing while a rotation is under way. That one is over, if the live file was made just after f was moved.
		lead := time.Duration(live.born() - f.changed)
		if lead < 0 || lead == 0 && time.Since(time.Unix(0, f.changed)) < fileTimeTick {
			return nil
		}
		movedUp = movedUp || lead < keptOpenFor
	}
	if !unread || !movedUp {
		return nil
	}
	if err := s.source.checkStill(inventory.series); err != nil {
		return err
	}
	l.Numbering = uneven
	return s.noteVanished("a numbered file is missing that was rotated while the shipper was away, so its lines are uncounted; delete only the oldest files")
}
