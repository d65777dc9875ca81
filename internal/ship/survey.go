package ship

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

// A survey answers the question "which of this file's bytes have been counted?" for one look at the log.
//
// Rotation renames, copies and compresses files, in steps that can be seen half done.
// None of that changes the text, or the offset at which it starts. So there is one rule:
//
//	A file that begins like a known stretch is that stretch, and only what it holds beyond the
//	stretch's cursor is new. Any other file is a new stretch.
//
// A copy, whole, half made or compressed, therefore needs no recognising: it shares the original's
// cursor, and whichever is read first moves it. The rule has two checks, and a file that fails
// either is a doubt, which is not read until a person decides:
//
//   - it begins like a stretch, but has other bytes at the cursor;
//   - what seems new in it contains counted bytes of another stretch.
//
// Timestamps keep real stretches from beginning alike. Where two do, see hasLeft.
type survey struct {
	*series
	ledger *ledger
	// live is the cursor of the live file, once that has been read.
	live *cursor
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

func newSurvey(src *source, l *ledger) (*survey, error) {
	series, err := src.open()
	if err != nil {
		return nil, err
	}
	for _, f := range series.files {
		finished := slices.ContainsFunc(l.cursors, func(c *cursor) bool { return c.finishedIn(f) })
		if !finished {
			series.unreadable = errors.Join(series.unreadable, f.readHead(), l.recoverHeads(f))
		}
	}
	return &survey{series: series, ledger: l}, nil
}

// cursorFor returns the cursor from which f is to be read, or a *doubt. The cursor of a new stretch has no ID.
// It must be called for the live file first, and each file must be read before it is called for the next.
func (s *survey) cursorFor(f *file) (*cursor, error) {
	var best, rival *cursor // the stretch that f fits and that is read furthest; the newest that it contradicts
	for _, c := range slices.Backward(s.ledger.cursors) {
		if !c.beginsLike(f) {
			continue
		}
		reach, err := c.reachOf(f)
		switch {
		case err != nil:
			return nil, err
		case f.live && s.hasLeft(c, f, reach):
		case f.live && reach == whole && c.Inode == f.id.inode:
			return c, nil
		case reach == differs,
			// A live file that has lost bytes, or been replaced by one like it, may hold old lines or new.
			f.live && (reach == shorter || c.Inode != 0 && len(s.rotatedCopies(c)) > 0):
			rival = cmp.Or(rival, c)
		case best == nil || c.Offset > best.Offset:
			best = c
		}
	}
	// A stretch of a line or two, such as a header, fits too many files to clear one of doubt.
	if rival != nil && (best == nil || len(best.Head) < headBytes) {
		return nil, newDoubt(f, rival, "it begins like a file that has been read, but does not go on like it")
	}
	c := cmp.Or(best, newCursor(f))
	if other, err := s.countedIn(f, c); err != nil {
		return nil, err
	} else if other != nil {
		return nil, newDoubt(f, other, "what seems new in it contains lines of a file that has been read")
	}
	return c, nil
}

func newCursor(f *file) *cursor { return &cursor{Begin: f.begin, Offset: f.begin} }

// hasLeft reports whether rotation has provably taken c's stretch out of the live file. If the live
// file begins like it all the same, then the server has written the same lines again, and they are new.
func (s *survey) hasLeft(c *cursor, live *file, reach reach) bool {
	copies := s.rotatedCopies(c)
	if len(copies) == 0 {
		// All that a new file has in common with one that is long gone is a header.
		return reach == shorter && len(live.head) < headBytes && (c.Rotated || !c.MissedSince.IsZero())
	}
	renamed := slices.ContainsFunc(copies, func(f *file) bool { return f.id.inode == c.Inode && !f.compressed() })
	return reach == shorter || c.Rotated && c.Inode != 0 || renamed && reach == whole
}

// rotatedCopies returns the listed files, other than the live one, that hold c's stretch.
func (s *survey) rotatedCopies(c *cursor) (copies []*file) {
	for _, f := range s.files {
		if !f.live && !f.unlisted && (c.finishedIn(f) || c.beginsLike(f)) {
			copies = append(copies, f)
		}
	}
	return copies
}

// countedIn returns another stretch of which f has a part beyond c. A server can write the same
// lines twice within a second, so this is asked only where rotation does not explain the bytes.
func (s *survey) countedIn(f *file, c *cursor) (*cursor, error) {
	type part struct {
		of    *cursor
		bytes []byte
	}
	var parts []part
	for _, other := range s.ledger.cursors {
		switch {
		case other.Forgotten || other.Head == nil || len(other.Tail) < tailBytes || c.Begin == other.Begin && agree(c.Head, other.Head):
		case c.ID == 0 && other != s.live && len(s.rotatedCopies(other)) == 0:
			// One file has gone and another has come: it may be the same, trimmed or edited near its start.
			parts = append(parts, part{other, other.Tail})
		case c.Rotated && c.Inode != f.id.inode:
			// A copy has outgrown a stretch that was over: other files may have been joined to it.
			parts = append(parts, part{other, other.Head})
		}
	}
	for offset := c.Offset; len(parts) > 0; offset += chunkBytes - headBytes {
		data, err := f.read(offset, chunkBytes)
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(parts, func(p part) bool { return bytes.Contains(data, p.bytes) }); i >= 0 {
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
	head, err := f.read(f.begin, headBytes)
	if err != nil {
		return err
	} else if !bytes.Equal(head, f.head) {
		return errRotating
	}
	line, _, _ := bytes.Cut(head, []byte("\n"))
	return &doubt{f.path, why, fmt.Sprintf("%08x", uint32(xxh3.HashSeed(line, rival.ID)))}
}
