package ship

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/client"
)

// A backup that is restored under a new outbox has the batches of an old one, which is gone. So each batch
// takes a bookmark to the branch, and the new outbox goes on from the one in the backup.
//
// A bookmark is the place in the newest stretch, and the latest time in any. Each file must then be one of three kinds:
//
//   - it has the bookmark's place, and counts from there;
//   - it starts after that time, so the old outbox cannot have read it, and it counts from its start;
//   - it is rotated and ends by that time, so it may have been counted, and is skipped.
//
// Any other file needs a person. A skipped file may have had lines that were not counted, so answers admit a gap.
type bookmark struct {
	offset, tailBytes int64
	tailSum           uint64
	latest            int64 // in Unix milliseconds
	// Only a log whose clock was once ahead has these: the stretches that are dated after the newest, and their latest time.
	ahead   int64
	strayed stretchSet
}

// Earlier builds write and read only bookmarkFormat. Both together fit in client.MaxBookmarkBytes.
const bookmarkFormat, aheadFormat = "1 %d %d %x %d", " %d %x"

// noPlace is the bookmark while rotated files wait to be read. The live file is read first, so a place in it would have them skipped. It fits no files.
const noPlace = "backlog"

// A stretchSet is a Bloom filter of stretches' first lines. It may have one that was never added, and lacks none that was.
type stretchSet []byte

const stretchSetBytes = 24

// with returns the set with the stretch that begins with head.
func (set stretchSet) with(head []byte) stretchSet {
	first, _, _ := bytes.Cut(head, newline)
	more := make(stretchSet, stretchSetBytes)
	copy(more, set)
	for seed := range uint64(3) {
		bit := xxh3.HashSeed(first, seed) % (8 * stretchSetBytes)
		more[bit/8] |= 1 << (bit % 8)
	}
	return more
}

// mayHave is true of any stretch if there is no set, as when an earlier build made the bookmark.
func (set stretchSet) mayHave(head []byte) bool {
	return len(set) != stretchSetBytes || bytes.Equal(set, set.with(head))
}

var (
	errRestored   = errors.New("the branch has been restored from a backup of another outbox")
	errNoBookmark = errors.New("the bookmark does not fit the files")
)

// bookmark returns the outbox's bookmark, or "" if it has no stretch that could be told from others.
func (s *shipper) bookmark() string {
	c := s.outbox.lastLive()
	if c == nil || s.parser.mayBeHeader(c.Head) {
		return ""
	} else if s.hasUnreadRotated() {
		return noPlace
	}
	var b bookmark
	l := s.outbox
	// The outbox before this one may have read such stretches, which this one has never seen.
	if l.OthersAhead > max(l.OthersUntil, c.latest()) {
		b.ahead, b.strayed = l.OthersAhead, l.OthersStrayed
		if len(b.strayed) != stretchSetBytes {
			b.strayed = bytes.Repeat([]byte{0xff}, stretchSetBytes)
		}
	}
	for _, other := range l.cursors {
		b.latest = max(b.latest, other.latest())
		if other.latest() > c.latest() {
			b.ahead, b.strayed = max(b.ahead, other.latest()), b.strayed.with(other.Head)
		}
	}
	text := fmt.Sprintf(bookmarkFormat, c.Offset, len(c.Tail), xxh3.Hash(c.Tail), b.latest)
	if b.ahead > 0 {
		text += fmt.Sprintf(aheadFormat, b.ahead, []byte(b.strayed))
	}
	return text
}

// hasUnreadRotated reports whether a rotated file is known to have lines that are in no batch.
func (s *shipper) hasUnreadRotated() bool {
	if s.reading == nil {
		return len(s.outbox.Backlog) > 0
	}
	return slices.ContainsFunc(s.reading.files, func(f *file) bool {
		if f.live || f.unlisted || f.spent || len(f.head) == 0 {
			return false
		}
		furthest := newCursor(f)
		for _, c := range s.outbox.cursors {
			if c.beginsLike(f) && c.Offset > furthest.Offset {
				furthest = c
			}
		}
		if !f.compressed() && f.version.Size <= furthest.Offset {
			return false // the server may be adding to it all the time
		}
		next, err := furthest.next(f)
		return err != nil || len(next.data) > 0
	})
}

// mayBeHeader reports whether a head may be no more than any file of the log starts with.
func (p *parser) mayBeHeader(head []byte) bool {
	if len(head) >= headBytes {
		return false
	}
	_, lines := p.batch(chunk{data: head})
	return lines.counted == 0
}

// latest returns the latest time in the stretch's first and last lines, in Unix milliseconds, or 0.
func (c *cursor) latest() int64 {
	if c.timedAt != c.Offset {
		c.timedAt, c.time = c.Offset, 0
		_, tail, _ := bytes.Cut(c.Tail, newline)
		for line := range bytes.Lines(slices.Concat(c.Head, tail)) {
			c.time = max(c.time, momentOf(line).UnixMilli())
		}
	}
	return c.time
}

// mayResume reports whether the branch has another outbox's batches in the place of this one's, and knows where those end.
// An outbox that has batches beside them may be running at the same time as the other, and a new one may be of another log.
func (s *shipper) mayResume(others client.Namesakes) bool {
	return others.Bookmark != "" && !s.FromEnd && s.outbox.Producer != "" && !slices.Contains(others.Producers, s.outbox.Producer)
}

// isOlder reports whether the branch has fewer of another outbox's batches than this one has gone on from. The lines between are then in neither.
func (l *outbox) isOlder(others client.Namesakes) bool {
	for producer, last := range l.OthersUpTo {
		if others.Batches[producer] < last {
			return true
		}
	}
	return false
}

// mayBeInBackup reports whether f, which is new to the outbox, starts before the bookmark that the outbox has gone on from. It was out of sight then.
// A clock that was ahead must not put the files of the present in doubt until its date. The live file, which may be nil, helps to tell the present.
func (l *outbox) mayBeInBackup(f, live *file) bool {
	if f.live || l.OthersUntil == 0 {
		return false
	}
	at, present := f.firstMoment().UnixMilli(), time.Now().UnixMilli()
	if live != nil {
		present = max(present, live.firstMoment().UnixMilli())
	}
	if l.OthersUntil < at && at <= present && present <= l.OthersAhead {
		return l.OthersStrayed.mayHave(f.head)
	}
	return at > 0 && at <= max(l.OthersUntil, l.OthersAhead)
}

func (f *file) firstMoment() time.Time {
	first, _, _ := bytes.Cut(f.head, newline)
	return momentOf(first)
}

// resume moves the cursors to a bookmark, without saving any. After an error they are as they were.
func (s *shipper) resume(text string) error {
	var b bookmark
	const required = 4
	fields, _ := fmt.Sscanf(text, bookmarkFormat+aheadFormat, &b.offset, &b.tailBytes, &b.tailSum, &b.latest, &b.ahead, (*[]byte)(&b.strayed))
	if fields < required || b.tailBytes <= 0 || b.tailBytes > min(b.offset, chunkBytes) {
		return errNoBookmark
	}
	inventory, err := newInventory(s.source, s.outbox)
	if err != nil {
		return err
	}
	defer inventory.close()
	if inventory.unreadable != nil {
		return inventory.unreadable
	}
	var placed []*cursor
	var marked *cursor
	var markedIn *file
	for _, f := range inventory.files {
		if err := s.outbox.readHead(f); err != nil {
			return err
		} else if len(f.head) == 0 {
			continue
		}
		c, isMarked, err := b.place(f)
		switch {
		case err != nil:
			return err
		case isMarked && marked != nil && (b.tailBytes < tailBytes || !marked.beginsLike(f)):
			return errNoBookmark
		case isMarked && marked != nil && c.latest() == f.firstMoment().UnixMilli() && sharedMoments(f, markedIn) <= 1:
			return errNoBookmark // two files that are alike for just one moment may be twins
		case isMarked && marked == nil:
			marked, markedIn = c, f
		}
		if c == nil {
			continue
		} else if i := slices.IndexFunc(placed, func(other *cursor) bool { return other.beginsLike(f) }); i < 0 {
			placed = append(placed, c)
		} else if c.Offset > placed[i].Offset {
			placed[i] = c
		}
	}
	inventory.parser = s.parser
	// A place that is in the live file's twin may be in either of the two.
	if marked == nil || !slices.Contains(placed, marked) || inventory.isInTwin(marked) {
		return errNoBookmark
	} else if err := s.source.checkStill(inventory.series); err != nil {
		return err
	}
	l := s.outbox
	l.cursors = slices.DeleteFunc(l.cursors, func(c *cursor) bool { return slices.ContainsFunc(inventory.files, c.beginsLike) })
	for _, c := range placed {
		l.adopt(c)
	}
	l.idleness, l.Backlog = idleness{}, nil
	l.OthersUntil = min(b.latest, max(time.Now().UnixMilli(), marked.latest()))
	l.OthersAhead, l.OthersStrayed = max(b.latest, b.ahead), b.strayed
	return nil
}

// place returns the cursor from which f counts, or nil if that is its start.
func (b bookmark) place(f *file) (_ *cursor, isMarked bool, _ error) {
	c := newCursor(f)
	tail, err := f.read(b.offset-b.tailBytes, b.tailBytes)
	if err != nil {
		return nil, false, err
	} else if b.offset > f.begin && xxh3.Hash(tail) == b.tailSum {
		c.Offset, c.Tail, c.Head = b.offset, bytes.Clone(tail), bytes.Clone(f.head[:min(int64(len(f.head)), b.offset-f.begin)])
		c.Copied = true // nobody knows now whether a copy was being made
		if f.live {
			c.Inode = f.id.inode
		}
		return c, true, f.sync()
	}
	if at := f.firstMoment(); at.IsZero() || b.latest == 0 {
		return nil, false, errNoBookmark
	} else if at.After(time.UnixMilli(b.latest)) {
		return nil, false, nil
	}
	for {
		next, err := c.next(f)
		if err != nil {
			return nil, false, err
		} else if len(next.data) == 0 {
			break
		}
		c.advance(next.data)
	}
	if f.live || c.latest() > b.latest {
		return nil, false, errNoBookmark
	}
	return c, false, f.sync()
}
