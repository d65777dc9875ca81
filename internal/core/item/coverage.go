package item

import (
	"cmp"
	"slices"
)

// A Coverage says what a branch has really counted in its batches 1 to Seq. A counter that a batch
// leaves out gains 0, so its totals alone cannot tell "none" from "not counted".
//
// The branch's store records it, every reply carries it, and coordinators keep it with each report that
// they make of the reply. Values are shared between goroutines, so they are replaced and never changed.
type Coverage struct {
	Seq uint64 `json:"seq,omitempty"`
	// Epoch is that of the process that told it. A coordinator fills it in.
	Epoch uint64 `json:"epoch,omitempty"`
	// Counters is how many counters the branch has. Every batch has left out any later ones.
	Counters int `json:"counters"`
	// Gaps has the counters that some batch has left out.
	Gaps []Omission `json:"gaps,omitempty"` // the name is part of the saved formats
	// KeptSince is a time, in Unix seconds, since which the branch keeps every batch. It is 0 if that is all of them.
	KeptSince int64 `json:"kept_since,omitempty"`
	// BytesServed spans the batches whose logs gave only the bytes that were served, and not those that were fetched.
	BytesServed Span `json:"bytes_served,omitzero"`
	// NotFed means that one of the branch's feeds had stopped, or was far behind. A coordinator fills it in for a report.
	NotFed bool `json:"not_fed,omitempty"`
	// LastFlaw is the last batch that told of a gap or had misplaced lines, or 0. A coordinator fills that in for a report too.
	LastFlaw uint64 `json:"-"`
	// Revision is the number of the branch's last window.Revision. It is 0 in a coverage that has been saved.
	Revision uint64 `json:"-"`
}

// An Omission describes counters that some of a branch's batches have left out. Those with the same spans share one.
type Omission struct {
	Counters CounterSet `json:"counters"`
	// LeftOut spans the batches that left them out, and Named those that named them.
	LeftOut Span `json:"left_out"`
	Named   Span `json:"named,omitzero"`
	// Since is when the first batch after LeftOut arrived that named them, in Unix seconds.
	// It is 0 if there is no such batch yet, or if the branch is not sure of the time.
	Since int64 `json:"since,omitempty"`
}

// A Span is the first and the last of some batches. The zero Span has none.
type Span [2]uint64

// Join returns the shortest span that holds both.
func (s Span) Join(other Span) Span {
	if s[1] == 0 {
		return other
	}
	if other[1] == 0 {
		return s
	}
	return Span{min(s[0], other[0]), max(s[1], other[1])}
}

// Overlaps reports whether the span shares a batch with the window sinceSeq+1 to seq.
func (s Span) Overlaps(sinceSeq, seq uint64) bool { return max(s[0], sinceSeq+1) <= min(s[1], seq) }

// AddOmission gives a counter an omission, while the coverage is being made.
func (c *Coverage) AddOmission(counter int, omission Omission) {
	for i, other := range c.Gaps {
		if other.LeftOut == omission.LeftOut && other.Named == omission.Named && other.Since == omission.Since {
			c.Gaps[i].Counters = other.Counters.With(counter)
			return
		}
	}
	omission.Counters = CounterSet(0).With(counter)
	c.Gaps = append(c.Gaps, omission)
}

// Omission returns a counter's omission, whose LeftOut is empty if no batch has left the counter out.
func (c *Coverage) Omission(counter int) Omission {
	if counter >= c.Counters {
		return Omission{LeftOut: Span{1, c.Seq}}
	}
	for _, omission := range c.Gaps {
		if omission.Counters.Has(counter) {
			return omission
		}
	}
	return Omission{}
}

// Compare orders the coverages of one branch from old to new, with nil first. Of two at the same
// seq, the one with the later times counts as the newer, since it claims less.
func (c *Coverage) Compare(other *Coverage) int {
	switch {
	case c == other:
		return 0
	case c == nil:
		return -1
	case other == nil:
		return 1
	}
	gaps := slices.CompareFunc(c.Gaps, other.Gaps, func(a, b Omission) int {
		return cmp.Or(cmp.Compare(a.Since, b.Since), cmp.Compare(a.Counters, b.Counters), slices.Compare(a.LeftOut[:], b.LeftOut[:]), slices.Compare(a.Named[:], b.Named[:]))
	})
	return cmp.Or(cmp.Compare(c.Seq, other.Seq), cmp.Compare(c.Counters, other.Counters), cmp.Compare(c.KeptSince, other.KeptSince), gaps, cmp.Compare(c.Epoch, other.Epoch))
}
