package ship

// An outbox keeps its batches for a month, to mend a branch that has lost its disk. Their counts by client
// and agent must go sooner, so a segment is written again without those whose lines are older than the fleet's
// retention. A branch takes such a batch for the same one, since it tells a log's by their objects.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/sys/durable"
)

// noPersonal is the oldestPersonal of a segment that has no such counts.
const noPersonal = math.MaxInt64

// expiry returns the Unix time up to which personal counts have expired, if they are kept for so many seconds longer. The caller holds o.mu.
func (o *outbox) expiry(longer int64) int64 {
	kept := window.Personal{Seconds: o.state.PersonalSeconds, Since: o.state.PersonalSince}
	if kept.Seconds > 0 {
		kept.Seconds += longer
	}
	return kept.Expired(time.Now().Unix())
}

// oldestLine returns the time by which a batch's personal counts expire, if it was stored by some time.
func (l label) oldestLine(stored time.Time) int64 {
	return min(cmp.Or(l.Earliest, noLines), stored.Unix())
}

// admitPersonal returns a batch that is to be stored under the index next.Last, without its personal counts if those have expired.
// It notes any others. The caller holds o.mu.
func (o *outbox) admitPersonal(b storedBatch, next *state) storedBatch {
	oldest := b.oldestLine(time.Now())
	switch {
	case !b.HasPersonal():
	case oldest <= o.expiry(0):
		b.Batch = b.WithoutPersonal()
	default:
		next.FirstPersonal, next.LastPersonal = cmp.Or(next.FirstPersonal, next.Last), next.Last
		if n := len(o.segments); n > 0 { // if the batch goes to a new one, this is only read once more
			o.segments[n-1].oldestPersonal = min(o.segments[n-1].oldestPersonal, oldest)
		}
	}
	return b
}

// deletePersonal deletes the expired personal counts of at most one segment, and reports whether there may be more.
// It waits until the oldest have been expired for an hour, so that a segment is seldom written.
func (o *outbox) deletePersonal() (more bool, _ error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	next, hour := o.state, cmp.Or(o.state.HourSeconds, int64(time.Hour/time.Second))
	for i := range o.segments {
		s, isLast := &o.segments[i], i == len(o.segments)-1
		if next.FirstPersonal == 0 || s.first > next.LastPersonal {
			break
		} else if !isLast && o.segments[i+1].first <= next.FirstPersonal {
			continue
		}
		expiry, due := o.expiry(0), o.expiry(hour)
		if s.modified.Unix() > time.Now().Unix()+hour { // the clock has gone back, so their age is not known
			expiry, due = window.AllExpired, window.AllExpired
		}
		switch {
		case s.oldestPersonal <= due:
			if err := o.rewriteWithoutPersonal(s, expiry); err != nil {
				return false, o.unwritten(err)
			}
			return true, nil
		case s.oldestPersonal < noPersonal || s.first > next.FirstPersonal:
		case isLast || o.segments[i+1].first > next.LastPersonal:
			next.FirstPersonal, next.LastPersonal = 0, 0
		default:
			next.FirstPersonal = o.segments[i+1].first
		}
	}
	if next.FirstPersonal == o.state.FirstPersonal {
		return false, nil
	}
	return false, o.save(next)
}

// rewriteWithoutPersonal deletes a segment's personal counts up to a time, and notes the oldest that are left.
func (o *outbox) rewriteWithoutPersonal(s *segment, expiry int64) error {
	path := s.path(o.dir)
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	frames, left, changed := map[uint64]extent{}, int64(noPersonal), false
	indexFrames(frames, data[:min(s.size, int64(len(data)))], 0)
	var kept []byte
	for _, index := range slices.Sorted(maps.Keys(frames)) {
		frame := data[frames[index].offset:][:frames[index].length]
		head, _ := frameAt(frame)
		if oldest := head.oldestLine(s.storedAt(frame)); oldest > expiry {
			left = min(left, oldest)
		} else if b, err := o.unpack(frame); err != nil {
			return err
		} else if b.HasPersonal() {
			b.Batch, changed = b.WithoutPersonal(), true
			frame = o.appendFrame(nil, index, b)
		}
		kept = append(kept, frame...)
	}
	// Frames that were replaced or are damaged go too.
	if changed || len(kept) < len(data) {
		if err := o.replaceSegment(s, kept); err != nil {
			return err
		}
	}
	s.oldestPersonal = left
	return nil
}

// replaceSegment gives a segment other contents. A start cuts the last segment to the length in the state, so that must never be too short.
func (o *outbox) replaceSegment(s *segment, frames []byte) error {
	if longer := o.state; s.first == longer.Segment && int64(len(frames)) > longer.SegmentBytes {
		longer.SegmentBytes = int64(len(frames))
		if err := saveState(o.dir, longer); err != nil {
			return err
		}
	}
	o.frames = nil
	err := durable.Replace(s.path(o.dir), frames)
	if info, unknown := os.Stat(s.path(o.dir)); unknown == nil { // a failure may have come after the renaming
		s.size = info.Size()
	}
	if err == nil && s.first == o.state.Segment {
		err = o.save(o.state)
	}
	return errors.Join(err, os.Chtimes(s.path(o.dir), time.Time{}, s.modified))
}

// askPatience is how long ExpirePersonal waits for the branch.
const askPatience = 10 * time.Second

// askRetention returns what the outbox's own branch says of the fleet's settings.
func askRetention(ctx context.Context, st state, connect func(server string) (*client.Client, error)) (client.Namesakes, error) {
	c, err := connect(st.Server)
	if err != nil {
		return client.Namesakes{}, err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	branch, err := c.Namesakes(ctx, nameOf(st.Producer))
	if err == nil && st.Branch != "" && branch.Branch != st.Branch {
		err = fmt.Errorf("the outbox is of the branch %q, but %q answered", st.Branch, branch.Branch)
	}
	return branch, err
}

// ExpirePersonal deletes the expired personal counts in the outbox of a shipper that has stopped.
// It does nothing if there is no outbox, or if the shipper runs, and so sees to them itself.
//
// The retention may have changed since the stop, so it asks the branch. Connect is given the URL
// that the shipper last had, or "" if the outbox does not know that.
func ExpirePersonal(ctx context.Context, dir string, connect func(server string) (*client.Client, error), logger *slog.Logger) error {
	st, err := loadState(dir)
	if errors.Is(err, fs.ErrNotExist) || err == nil && st.FirstPersonal == 0 {
		return nil
	} else if err != nil {
		return err
	}
	branch, unheard := askRetention(ctx, st, connect) // before the lock, for which a shipper that starts cannot wait long
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	o := &outbox{codec: newCodec(), dir: dir, folder: folder}
	defer o.close()
	if err := durable.TryLock(folder); errors.Is(err, durable.ErrLocked) {
		return nil
	} else if err != nil {
		return err
	}
	o.state, err = loadState(dir)
	if err == nil {
		err = o.dropUncommitted()
	}
	if unheard != nil {
		logger.Warn("the branch could not be asked how long clients are kept, so the outbox goes by what it last heard", "error", unheard)
	} else if err == nil {
		err = o.hear(branch)
	}
	for more := true; more && err == nil; {
		more, err = o.deletePersonal()
	}
	return err
}
