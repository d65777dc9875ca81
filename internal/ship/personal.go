package ship

// An outbox keeps its batches for a month, to mend a branch that has lost its disk. Their counts by client
// and agent must go sooner, so each segment is written again without them once it is older than the fleet's
// retention of those. A branch takes such a batch for the same one, since it tells a log's by their objects.

import (
	"maps"
	"os"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/sys/durable"
)

// personalHasExpired reports whether a segment may have personal counts that are to be deleted. The caller holds o.mu.
func (o *outbox) personalHasExpired(s *segment) bool {
	st := &o.state
	return st.FirstPersonal > 0 && s.first <= st.LastPersonal && time.Since(s.modified) >= time.Duration(st.PersonalSeconds)*time.Second
}

// deletePersonal deletes the expired personal counts of one segment, if there are any.
func (o *outbox) deletePersonal(counters []string) error {
	isLast, err := o.deletePersonalUnlessLast()
	if isLast { // the state has that one's length, so another must follow it first
		return o.commit(nil, storedBatch{client.NewLogBatch(0, counters...), label{Earliest: noLines}})
	}
	return err
}

func (o *outbox) deletePersonalUnlessLast() (isLast bool, _ error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.segments) == 0 {
		return false, nil
	}
	i := slices.IndexFunc(o.segments[1:], func(s segment) bool { return s.first > o.state.FirstPersonal })
	if i < 0 {
		return o.personalHasExpired(&o.segments[len(o.segments)-1]), nil
	} else if s := &o.segments[i]; o.personalHasExpired(s) {
		if err := o.rewriteWithoutPersonal(s); err != nil {
			return false, o.unwritten(err)
		}
	} else if s.first <= o.state.LastPersonal || o.state.FirstPersonal == 0 {
		return false, nil
	}
	next := o.state
	next.FirstPersonal = o.segments[i+1].first
	if next.FirstPersonal > next.LastPersonal {
		next.FirstPersonal, next.LastPersonal = 0, 0
	}
	return false, o.save(next)
}

func (o *outbox) rewriteWithoutPersonal(s *segment) error {
	path := s.path(o.dir)
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	frames := map[uint64]extent{}
	indexFrames(frames, data, 0)
	var kept []byte
	for _, index := range slices.Sorted(maps.Keys(frames)) {
		b, err := o.unpack(data[frames[index].offset:])
		if err != nil {
			return err
		}
		b.Batch = b.WithoutPersonal()
		kept = o.appendFrame(kept, index, b)
	}
	o.frames = nil
	if err := durable.Replace(path, kept); err != nil {
		return err
	}
	s.size = int64(len(kept))
	return os.Chtimes(path, time.Time{}, s.modified)
}
