package check

import (
	"cmp"
	"net/http"
	"slices"
	"sort"
	"time"
)

// A history is a Life with what follows from its acknowledgements: which
// batches a given seq can stand for.
//
// A reply that never came leaves a batch in doubt. When two producers are in
// doubt at once, nothing outside the branch can tell which went first, so a seq
// may stand for more than one Progress. The judge accepts any of them.
type history struct {
	*Life
	parent *history
	// acks holds each producer's successful posts, in order of seq.
	acks [producers][]Post
	// progress is the acknowledged progress after each reply, in order of time.
	progress []ack
	// tried is the most that the life can have applied.
	tried Progress
	// unanswered counts the anonymous batches in doubt.
	unanswered uint64
	// slowest and fastest are the extremes of Skew over the life and its ancestors.
	slowest, fastest time.Duration
	// disk is the first life of an unbroken run of restarts.
	disk *history
}

// era returns the first life whose mark of an hour still binds this one. After its clock
// has gone back by a leap, a branch may disown the hours that lie ahead of it, and mark them again.
func (h *history) era(hour time.Time, leap time.Duration) *history {
	for ; h != h.disk; h = h.parent {
		if h.parent.Skew-h.Skew >= leap && hour.After(h.Started.Add(h.Skew)) {
			break
		}
	}
	return h
}

type ack struct {
	at    time.Time
	acked Progress
}

func newHistory(life *Life, parent *history) *history {
	h := &history{Life: life, parent: parent, tried: life.Base, slowest: life.Skew, fastest: life.Skew}
	h.disk = h
	if parent != nil {
		h.slowest, h.fastest = min(h.slowest, parent.slowest), max(h.fastest, parent.fastest)
		if life.Origin == fromOwnDisk {
			h.disk = parent.disk
		}
	}
	acked := life.Base
	for _, post := range slices.SortedFunc(slices.Values(life.Posts), func(a, b Post) int { return a.Received.Compare(b.Received) }) {
		p, ok := post.Producer, post.Status == http.StatusOK
		switch {
		case p == anonymous:
			h.tried[p]++
			post.Number = acked[p] + 1
			if !ok {
				h.unanswered++
			}
		case !post.Skips && !post.Changed && post.Status != http.StatusConflict:
			h.tried[p] = max(h.tried[p], post.Number)
		}
		if ok && post.Number > acked[p] {
			acked[p] = post.Number
			h.progress = append(h.progress, ack{post.Received, acked})
		}
		// A duplicate's seq is the branch's present one: it bounds the batch's own
		// from above, which is news only while that one is unknown.
		if ok && (!post.Duplicate || post.Number == acked[p] && post.Number > life.Base[p]) {
			h.acks[p] = append(h.acks[p], post)
		}
	}
	for _, acks := range h.acks {
		slices.SortStableFunc(acks, func(a, b Post) int { return cmp.Compare(a.Seq, b.Seq) })
	}
	return h
}

// at lists every Progress that seq can stand for on this life's disk. It lists
// none if no such snapshot can have existed.
func (h *history) at(seq uint64) []Progress {
	if seq < h.BaseSeq {
		if h.parent == nil {
			return nil
		}
		return slices.DeleteFunc(h.parent.at(seq), func(p Progress) bool { return !h.Base.covers(p) })
	}
	least, most := h.Base, h.tried
	for p, acks := range h.acks {
		after := sort.Search(len(acks), func(i int) bool { return acks[i].Seq > seq })
		if after > 0 {
			least[p] = acks[after-1].Number
		}
		if p == anonymous {
			most[p] = least[p] + h.unanswered
		} else if i := slices.IndexFunc(acks[after:], func(a Post) bool { return !a.Duplicate }); i >= 0 {
			most[p] = acks[after+i].Number - 1
		}
	}
	return between(least, most, seq, 0)
}

// between lists each Progress from least to most that sums to seq and equals
// least in the entries before first.
func between(least, most Progress, seq uint64, first int) (found []Progress) {
	if least.seq() > seq || !most.covers(least) {
		return nil
	}
	if least.seq() == seq {
		return []Progress{least}
	}
	for p := first; p < producers; p++ {
		next := least
		next[p]++
		found = append(found, between(next, most, seq, p)...)
	}
	return found
}

// ackedBefore is the part of this life's disk that was acknowledged before t.
func (h *history) ackedBefore(t time.Time) Progress {
	if i := sort.Search(len(h.progress), func(i int) bool { return !h.progress[i].at.Before(t) }); i > 0 {
		// Base may hold a batch that was in doubt, but the branch has owned up to it since.
		return h.progress[i-1].acked
	}
	if h.parent == nil {
		return Progress{}
	}
	return h.parent.ackedBefore(t).atMost(h.Base)
}

// A timetable holds, for each numbered batch of one branch, when it was first
// sent and first acknowledged in any life. Both rise with the number.
type timetable struct{ sent, acked [named][]time.Time }

func (t *timetable) add(life *Life) {
	note := func(times *[]time.Time, number uint64, at time.Time) {
		for uint64(len(*times)) < number {
			*times = append(*times, at)
		}
	}
	for _, post := range life.Posts {
		if p := post.Producer; p < named && !post.Skips && !post.Changed {
			note(&t.sent[p], post.Number, post.Sent)
			if post.Status == http.StatusOK {
				note(&t.acked[p], post.Number, post.Received)
			}
		}
	}
}

func (t *timetable) sentBefore(at time.Time) Progress  { return countBefore(t.sent, at) }
func (t *timetable) ackedBefore(at time.Time) Progress { return countBefore(t.acked, at) }

func countBefore(times [named][]time.Time, at time.Time) (count Progress) {
	for p, list := range times {
		count[p] = uint64(sort.Search(len(list), func(i int) bool { return !list[i].Before(at) }))
	}
	return count
}

// least and most are what all of the candidates hold, and what any of them does.
func least(candidates []Progress) Progress {
	p := candidates[0]
	for _, other := range candidates {
		p = p.atMost(other)
	}
	return p
}

func most(candidates []Progress) (p Progress) {
	for _, other := range candidates {
		p = p.atLeast(other)
	}
	return p
}
