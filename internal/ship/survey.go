package ship

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// A source is a log, wherever rotation has put its parts.
type source struct {
	live string
	// heads are those of the compressed files last seen. Some formats must
	// decompress a megabyte to give the first byte, which is too much for every poll.
	heads map[name][]byte
}

// A series is the files of one log at one moment, open and oldest first.
type series struct {
	names []name
	files []*file
	// unreadable says why some names have no file.
	unreadable error
}

func (src *source) open() (*series, error) {
	names, err := list(src.live)
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("there is no file %s", src.live)
	}
	s, heads := &series{names: names}, map[name][]byte{}
	for _, n := range names {
		f, err := open(n, src.heads[n])
		switch {
		case errors.Is(err, errRotating):
			s.close()
			return nil, err
		case err != nil:
			s.unreadable = errors.Join(s.unreadable, err)
		default:
			if s.files = append(s.files, f); n.compressor != "" {
				heads[n] = f.head
			}
		}
	}
	src.heads = heads
	return s, nil
}

func (s *series) close() {
	if s != nil {
		for _, f := range s.files {
			f.close()
		}
	}
}

// A survey pairs each file with the cursor of its stretch.
type survey struct {
	*series
	// cursors[i] belongs to files[i]. It has no ID if the stretch is new, and is
	// nil if the file must be left alone for now.
	cursors []*cursor
}

// survey finds where each stretch is now, or returns errRotating.
//
// A folder cannot be read atomically, and one look taken across a rotation can
// mistake an old stretch for a new one, which would count it twice. So any
// change is believed only when a second look sees the same.
func (src *source) survey(known []*cursor) (*survey, error) {
	first, err := src.look(known)
	if err != nil || first.asBefore(known) {
		return first, err
	}
	defer first.close()
	second, err := src.look(known)
	if err != nil {
		return nil, err
	}
	same := func(a, b *cursor) bool { return a == b || a != nil && b != nil && a.ID == b.ID }
	if !slices.Equal(first.names, second.names) || !slices.EqualFunc(first.cursors, second.cursors, same) {
		second.close()
		return nil, errRotating
	}
	return second, nil
}

// asBefore reports whether every stretch is where it was, and none is new.
func (s *survey) asBefore(known []*cursor) bool {
	for i, c := range s.cursors {
		if c != nil && (c.ID == 0 || c.Inode != s.files[i].inode) {
			return false
		}
	}
	return !slices.ContainsFunc(known, func(c *cursor) bool { return c.missedSince.IsZero() && !slices.Contains(s.cursors, c) })
}

func (src *source) look(known []*cursor) (*survey, error) {
	series, err := src.open()
	if err != nil {
		return nil, err
	}
	s := &survey{series, make([]*cursor, len(series.files))}
	doubtful := make([]bool, len(s.files))
	for _, sameInode := range []bool{true, false} {
		for _, c := range slices.Backward(known) {
			for i, f := range s.files {
				if s.cursors[i] != nil || (f.inode == c.Inode) != sameInode || slices.Contains(s.cursors, c) {
					continue
				}
				if held, err := c.heldBy(f); err != nil {
					s.unreadable, doubtful[i] = errors.Join(s.unreadable, err), true
				} else if held {
					s.cursors[i] = c
				}
			}
		}
	}
	for i, f := range s.files {
		if s.cursors[i] == nil && len(f.head) > 0 && !doubtful[i] && !s.beingCopied(i) {
			s.cursors[i] = new(cursor)
		}
	}
	return s, nil
}

// beingCopied reports whether files[i] may be a copy of the live file, which is about to be truncated.
func (s *survey) beingCopied(i int) bool {
	f := s.files[i]
	if f.live() || f.compressor != "" || i != len(s.files)-2 {
		return false
	}
	live := s.files[i+1]
	if !live.live() || !agree(f.head, live.head) {
		return false
	}
	info, err := f.disk.Stat()
	if err != nil {
		return true
	}
	start := max(0, info.Size()-tailBytes)
	copied, err1 := f.read(start, info.Size()-start)
	original, err2 := live.read(start, info.Size()-start)
	return err1 != nil || err2 != nil || bytes.Equal(copied, original)
}
