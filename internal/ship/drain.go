package ship

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// Finding a doubt can take a pass over the whole file, so it is remembered for warnEvery.
type (
	doubtKey struct {
		id   fileID
		head string
	}
	datedDoubt struct {
		*doubt
		at time.Time
	}
)

// shipFile ships what f holds that has not been counted.
func (s *shipper) shipFile(ctx context.Context, inventory *inventory, f *file) error {
	if f.isEmpty() {
		return s.noteCutEnd(f, f.begin)
	} else if len(f.head) == 0 || f.spent {
		return nil
	}
	key := doubtKey{f.id, string(f.head)}
	if d, known := s.doubts[key]; known {
		return d.doubt
	}
	c, err := inventory.cursorFor(f)
	if d, ok := errors.AsType[*doubt](err); ok {
		c, err = s.resolve(f, d)
		if c == nil {
			s.doubts[key] = datedDoubt{d, time.Now()}
		}
		if doubted := c == nil && (!f.unlisted || s.outbox.Doubted); doubted != s.outbox.Doubted {
			s.outbox.Doubted = doubted
			err = cmp.Or(s.outbox.commit(nil), err)
		}
	}
	if err != nil {
		return err
	}
	var changed bool
	if f.live {
		// If it was truncated just now, its stretch would seem to be in no file at all.
		if err := cmp.Or(c.recall(f), f.checkHead()); err != nil {
			return err
		}
		copied := c.Copied || len(inventory.rotatedCopies(c)) > 0
		changed = c.Inode != f.id.inode || c.Rotated || c.Copied != copied
		inventory.live, c.Inode, c.Rotated, c.Copied, s.outbox.Idle = c, f.id.inode, false, copied, false
	}
	if changed && c.ID != 0 {
		if err := s.outbox.commit(nil, c); err != nil {
			return err
		}
	}
	if err := s.drain(ctx, inventory, f, c); err != nil {
		return err
	}
	if err := s.noteCutEnd(f, c.Offset); err != nil || !f.compressed() || c.ID == 0 || c.finishedIn(f) {
		return err
	}
	// The file will not be read again, so each stretch that it holds must remember it.
	held := slices.DeleteFunc(slices.Clone(s.outbox.cursors), func(c *cursor) bool { return !inventory.holds(f, c) })
	if len(held) == 0 {
		return nil
	}
	for _, c := range held {
		c.Finished = append(c.Finished, f.version)
	}
	return s.outbox.commit(nil, held...)
}

// resolve starts a new stretch for a doubtful file if a person has said where, and otherwise returns the doubt.
func (s *shipper) resolve(f *file, d *doubt) (*cursor, error) {
	c := newCursor(f)
	switch {
	case slices.Contains(s.SkipFiles, d.id):
		if err := s.skip(f, c); err != nil || c.ID == 0 {
			return c, err
		}
		return c, s.outbox.commit(nil, c)
	case slices.Contains(s.CountFiles, d.id):
		s.Logger.Warn("counting a doubtful file from its start", "file", f.path)
		return c, nil
	case !f.unlisted:
		s.Logger.Error("stopped reading a file", "error", d)
	}
	return nil, d
}

// skip moves c to the end of f, without saving it.
func (s *shipper) skip(f *file, c *cursor) error {
	if f.live {
		c.Inode = f.id.inode
	}
	for from := c.Offset; ; {
		next, err := c.next(f)
		if err != nil {
			return err
		} else if len(next.data) == 0 {
			s.Logger.Warn("skipped what a file holds now", "file", f.path, "bytes", c.Offset-from)
			return f.sync() // as in drain
		}
		s.outbox.adopt(c)
		c.advance(next.data)
	}
}

// drain ships what f holds beyond c.
func (s *shipper) drain(ctx context.Context, inventory *inventory, f *file, c *cursor) error {
	for more := true; more; {
		next, err := c.next(f)
		if err != nil || len(next.data) == 0 {
			return err
		}
		// Lines that a power cut could still take from the log must not be in the outbox.
		if err := f.sync(); err != nil {
			return err
		}
		// The branch may have gained counters since the last batch, and these lines must count in them.
		if len(s.parser.Counters) < len(s.Rules.Counters) {
			if _, err := s.fitCounters(ctx); err != nil {
				return err
			}
		}
		s.outbox.adopt(c)
		if l := s.outbox; !l.Sampled {
			l.StatusAt, l.Sampled = cmp.Or(l.StatusAt, inventory.firstStatus(next.data, c.Tail)), true
		}
		next.statusAt, next.unfit = s.outbox.StatusAt, s.outbox.Unfit
		batch, lines := s.parser.batch(next)
		if f.live || s.outbox.StatusAt == 0 { // a rotated file may be in an earlier format
			s.outbox.StatusAt = lines.statusAt
		}
		e := extent{Rules: s.rules} // a batch that counts nothing can be made again without the log
		if batch.Len() > 0 || lines.cut > 0 {
			e = extent{
				Cursor: c.ID, Start: c.Offset, Size: int64(len(next.data)), Sum: xxh3.Hash(next.data),
				Rules: s.rules, MidLine: next.midLine, StatusAt: next.statusAt,
			}
		}
		hadLittle := len(c.Head) < headBytes
		c.advance(next.data)
		if hadLittle {
			inventory.recheckFinished(c)
		}
		// A copy that has been begun by now may end before these lines.
		c.Copied = c.Copied || !f.live || len(inventory.rotatedCopies(c)) > 0 || inventory.isFilling() || s.source.checkStill(inventory.series) != nil
		s.note(f, lines)
		// The warning that the format has changed ends with the first good line, but the others stay uncounted.
		// Only the first look may meet files that are older than the format.
		if l := s.outbox; c.Inode != 0 || l.IdleInode != 0 || l.IdleAbsent {
			l.Missed, l.Unfit = l.Missed || lines.spell || lines.skippedRequest, lines.unfit
		}
		if next.last {
			s.outbox.strike(f)
		}
		if err := s.send(ctx, batch, e, c); err != nil {
			return err
		}
		// A busy live file always has a little more. That can wait for the next poll.
		more = !next.last
	}
	return nil
}
