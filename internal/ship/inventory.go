package ship

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// An inventory answers the question "which of this file's bytes have been counted?" for one look at the log.
//
// Rotation renames, copies and compresses files, in steps that can be seen half done.
// None of that changes the text, or the offset at which it starts. So there is one rule:
//
//	A file that begins like a known stretch is that stretch, and only what it holds beyond the
//	stretch's cursor is new. Any other file is a new stretch.
//
// A copy, whole, half made or compressed, therefore needs no recognising: it shares the original's
// cursor, and whichever is read first moves it. The rule has three checks, and a file that fails
// any is a doubt, which is not read until a person decides:
//
//   - it begins like a stretch, but contradicts it further on;
//   - what seems new in it contains counted bytes of another stretch;
//   - it seems new, but starts with the requests that start another stretch, or that end one.
//
// Timestamps keep real stretches from beginning alike. Where two do, see hasLeft and twin.
type inventory struct {
	*series
	source *source
	outbox *outbox
	// live is the cursor of the live file, once that has been read.
	live *cursor
	// began is a time before any of the files was opened.
	began time.Time
	// watched means that the last look was a moment ago. followed means that the live file has been
	// replaced since, however long ago that was, and that look has accounted for every file that took its place.
	watched, followed bool
	// copyGone means that since the last look the live file, which had no line, has been copied more often than there are copies left.
	copyGone bool
	parser   *parser
	// twins is nil until rotatedTwins has found them.
	twins map[*file]*file
}

// A doubt is a file of which the shipper cannot tell what it has counted.
type doubt struct {
	path, why string
	// id names this doubt and no later one, whatever the file is renamed to.
	id string
}

func (d *doubt) Error() string {
	return fmt.Sprintf("cannot tell which lines of %s have been counted, so it is not being read: %s. "+
		"Give --skip-file %[3]s to go on from its end, or --count-file %[3]s to count it from its start", d.path, d.why, d.id)
}

func newInventory(src *source, l *outbox) (*inventory, error) {
	series, err := src.open()
	if err != nil {
		return nil, err
	}
	for _, f := range series.files {
		finished := slices.ContainsFunc(l.cursors, func(c *cursor) bool { return c.finishedIn(f) })
		if !finished {
			series.unreadable = errors.Join(series.unreadable, l.readHead(f))
		}
	}
	return &inventory{series: series, source: src, outbox: l}, nil
}

// readHead reads f's head, and empties it if f is not a log. The live file is always one, and so is any that holds a known stretch.
func (l *outbox) readHead(f *file) error {
	if err := cmp.Or(f.readHead(), l.recoverHeads(f)); err != nil {
		return err
	}
	if !f.binary || f.live || slices.ContainsFunc(l.cursors, func(c *cursor) bool { return c.beginsLike(f) }) {
		return nil
	}
	f.head = nil
	if f.unlisted {
		return nil // it has been shredded
	}
	return fmt.Errorf("%s is neither text nor in gzip, zstd, bzip2 or xz: decompress it where it is, or move it away", f.path)
}

// dropNoise empties the head of a small rotated file that shred is overwriting, which would pass for the newest stretch.
// Such a file is garbled, and no line of it fits the format.
func (s *inventory) dropNoise() {
	fits := func(line []byte) bool { return !errors.Is(s.parser.split(bytes.TrimRight(line, "\r\n")), errUnfit) }
	for _, f := range s.files {
		if f.garbled && !f.live && s.outbox.isNew(f) && !slices.ContainsFunc(slices.Collect(bytes.Lines(f.head)), fits) {
			f.head = nil
		}
	}
}

// cursorFor returns the cursor from which f is to be read, or a *doubt. The cursor of a new stretch has no ID.
// It must be called for the live file first, and each file must be read before it is called for the next.
func (s *inventory) cursorFor(f *file) (*cursor, error) {
	var best, rival *cursor // the stretch that f fits and that is read furthest; the newest that it contradicts
	for _, c := range slices.Backward(s.outbox.cursors) {
		if !c.beginsLike(f) {
			continue
		}
		reach, err := c.reachOf(f)
		switch {
		case err != nil:
			return nil, err
		case f.live && s.hasLeft(c, f, reach):
			if s.isPutBack(c, f) {
				rival = cmp.Or(rival, c)
			}
		case reach == differs && shareLittle(c, f), !f.live && (s.isOlderThan(f, c) || s.isOfRotatedTwin(c, f)):
		case f.live && reach == whole && c.Inode == f.id.inode:
			return c, nil
		case s.contradicts(f, c, reach):
			rival = cmp.Or(rival, c)
		case best == nil || c.Offset > best.Offset:
			best = c
		}
	}
	// A stretch of a line or two, such as a header, fits too many files to clear one of doubt.
	if rival != nil && (best == nil || len(best.Head) < headBytes) {
		err := newDoubt(f, rival, "it begins like a file that has been read, but does not go on like it")
		if errors.As(err, new(*doubt)) && !rival.Edited {
			rival.Edited = true
			err = cmp.Or(s.outbox.commit(nil, rival), err)
		}
		return nil, err
	}
	c := cmp.Or(best, newCursor(f))
	if c.ID == 0 && slices.Contains(slices.Collect(maps.Values(s.rotatedTwins())), f) {
		c.Twin = f.id.inode
	}
	if other, err := s.countedIn(f, c); err != nil {
		return nil, err
	} else if other != nil {
		return nil, newDoubt(f, other, "what seems new in it contains lines of a file that has been read")
	}
	if other, err := s.madeFrom(f, c); err != nil {
		return nil, err
	} else if other != nil {
		return nil, newDoubt(f, other, "it starts with requests that are in another file")
	} else if c.ID == 0 && s.outbox.mayBeInBackup(f, s.series.live()) {
		return nil, newDoubt(f, c, "it starts before the end of the backup that was restored, which may have its lines")
	}
	return c, nil
}

func newCursor(f *file) *cursor { return &cursor{Begin: f.begin, Offset: f.begin} }

// shareLittle reports whether all that f has in common with c's stretch is a header, or a few lines.
func shareLittle(c *cursor, f *file) bool { return min(len(c.Head), len(f.head)) < headBytes }

// contradicts reports whether f, which begins like c's stretch, may hold old lines and new ones in their place.
func (s *inventory) contradicts(f *file, c *cursor, reach reach) bool {
	switch {
	case shareLittle(c, f):
		return false
	case reach == shorter:
		// A copy may be short, but the original has lost bytes.
		return f.live || c.Edited || c.writtenIn(f) || !s.mayBeCopy(f, c) || s.endsOtherwise(f, c)
	case reach == whole:
		// The live file has been replaced by one like it.
		return f.live && c.Inode != 0 && len(s.rotatedCopies(c)) > 0
	}
	return true
}

// mayBeCopy reports whether rotation explains a file that ends before c. It must have been seen at work while the stretch
// was live, or the whole stretch must still be there, or the file must end among the lines that the shipper remembers. Otherwise the file may have been cut, and have gained other lines.
func (s *inventory) mayBeCopy(f *file, c *cursor) bool {
	return c.Copied || c.Rotated || c.Inode == 0 || c == s.live || f.unlisted || slices.ContainsFunc(s.files, func(other *file) bool {
		if other == f || !c.finishedIn(other) && !c.beginsLike(other) {
			return false
		}
		reach, _ := c.reachOf(other)
		return reach == whole
	}) || s.watched && c.remembersEndOf(f)
}

// hasLeft reports whether rotation has taken c's stretch out of the live file. If the live
// file begins like it all the same, then the server has written the same lines again, and they are new, unless isPutBack.
func (s *inventory) hasLeft(c *cursor, live *file, reach reach) bool {
	copies := s.rotatedCopies(c)
	switch {
	case c.Inode != live.id.inode && s.isInTwin(c):
		return true
	case reach == shorter:
		return shareLittle(c, live) || len(copies) > 0
	}
	return len(copies) > 0 && c.Rotated && c.Inode != 0 || reach == whole && slices.ContainsFunc(copies, c.writtenIn)
}

// isPutBack reports whether the live file, which c's stretch has left, has been made of a rotated one.
// A server can write the same lines again only within one moment.
func (s *inventory) isPutBack(c *cursor, live *file) bool {
	return !s.parser.mayBeHeader(c.Head) && slices.ContainsFunc(s.rotatedCopies(c), func(f *file) bool { return sharedMoments(live, f) > 1 })
}

// holds reports whether f has c's stretch, or the start of it. A file that is the start of two different stretches is only their header.
func (s *inventory) holds(f *file, c *cursor) bool {
	sharesHeader := func(other *cursor) bool { return other.beginsLike(f) && !agree(other.Head, c.Head) }
	return c.beginsLike(f) && (len(f.head) >= len(c.Head) || !slices.ContainsFunc(s.outbox.cursors, sharesHeader))
}

// rotatedCopies returns the listed files, other than the live one, that hold c's stretch.
func (s *inventory) rotatedCopies(c *cursor) (copies []*file) {
	for _, f := range s.files {
		if !f.live && !f.unlisted && (c.finishedIn(f) || s.holds(f, c)) {
			copies = append(copies, f)
		}
	}
	return copies
}

// recheckFinished is for when c's head has grown. A compressed file that held all of it may now be only a header.
func (s *inventory) recheckFinished(c *cursor) {
	for _, f := range s.files {
		if c.finishedIn(f) && f.readHead() == nil && !s.holds(f, c) {
			c.Finished = slices.DeleteFunc(c.Finished, func(v version) bool { return v == f.version })
		}
	}
}

// countedIn returns another stretch of which f has whole lines beyond c. A server can write the same
// lines twice within a second, so this is asked only where rotation does not explain the bytes.
func (s *inventory) countedIn(f *file, c *cursor) (*cursor, error) {
	type part struct {
		of    *cursor
		lines []byte // with the newline before the first
	}
	var parts []part
	var longest int
	for _, other := range s.outbox.cursors {
		var lines []byte
		switch {
		case other.Forgotten || other.Head == nil || len(other.Tail) < tailBytes || c.Begin == other.Begin && agree(c.Head, other.Head):
		case c.ID == 0 && other != s.live && len(s.rotatedCopies(other)) == 0:
			// One file has gone and another has come: it may be the same, trimmed or edited near its start.
			_, lines, _ = bytes.Cut(other.Tail, newline)
		case c.Rotated && c.Inode != f.id.inode:
			// A copy has outgrown a stretch that was over: other files may have been joined to it.
			lines = other.Head
		}
		lines = wholeLines(lines)
		if len(bytes.TrimSpace(lines)) > 0 {
			parts, longest = append(parts, part{other, slices.Concat(newline, lines)}), max(longest, len(lines))
		}
	}
	text := newline
	for offset := c.Offset; len(parts) > 0; offset += chunkBytes {
		data, err := f.read(offset, chunkBytes)
		if err != nil {
			return nil, err
		}
		text = slices.Concat(text[max(0, len(text)-longest):], data)
		if i := slices.IndexFunc(parts, func(p part) bool { return bytes.Contains(text, p.lines) }); i >= 0 {
			return parts[i].of, nil
		}
		if len(data) < chunkBytes {
			break
		}
	}
	return nil, nil
}

// newDoubt returns a *doubt, unless f seems odd only because it changed while it was being read.
func newDoubt(f *file, rival *cursor, why string) error {
	head, err := f.read(f.begin, int64(len(f.head)))
	if err != nil {
		return err
	} else if !bytes.Equal(head, f.head) {
		return errRotating
	}
	line, _, _ := bytes.Cut(head, newline)
	return &doubt{f.path, why, fmt.Sprintf("%08x", uint32(xxh3.HashSeed(line, rival.ID)))}
}
