package proof

import (
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

// A Question says what a proof is about. It never changes, and its Verdict refers to it.
type Question struct {
	Selection item.Selection
	// Also has the other counters that each row is to have.
	Also item.CounterSet
	// Before is the window of item.Before.
	Before item.Window
	// Branches has the name of each branch whose counts belong in the totals. A branch's place is its index here.
	Branches []string
	// Generations, if not nil, has for each branch how many of its losses have been accepted. What it said before the last no longer holds.
	Generations []uint64
	// Revoked has the senders whose reports bound nothing.
	Revoked Senders
	// Start is when the question began. A branch is missing unless its snapshot was asked for since then.
	Start  time.Time
	Secret item.Secret
	// Bits is the length of a fingerprint.
	Bits int
}

// counters returns all that the question asks for.
func (q *Question) counters() item.CounterSet { return q.Also.With(q.Selection.Counter) }

// A Snapshot names one state of a branch: batches SinceSeq+1 to Seq.
type Snapshot struct {
	Epoch, Seq, SinceSeq uint64
	TakenAtMillis        int64
}

// A Sender is a digest of the serial number of the certificate under which a reply came.
type Sender uint64

// Senders is a set, which never changes once it is shared.
type Senders struct {
	// Listed says of some senders whether they are in it.
	Listed map[Sender]bool
	// AllOthersOf names the branches whose unlisted senders are in it.
	AllOthersOf map[string]bool
	// Tag, unless it is 0, puts in it every sender that has other TagBits.
	Tag Sender
}

// TagBits are those of a sender that can say since which theft it was admitted.
const TagBits Sender = 0xffffff << 40

// Has reports whether the sender of a reply is in the set.
func (s Senders) Has(reply *Source) bool {
	in, listed := s.Listed[reply.Sender]
	return in || !listed && s.AllOthersOf[reply.Branch] || s.Tag != 0 && reply.Sender&TagBits != s.Tag
}

// A Source says what a reply speaks for. It is noted where the reply arrives, from
// the connection and from the request that was really sent, and stays with all that is made of the reply.
type Source struct {
	Branch    string
	Selection item.Selection
	Snapshot  Snapshot
	Sender    Sender
	// Asked is when the coordinator asked for the snapshot, by its own clock. It is zero if that is not known.
	Asked time.Time
	// Generation is how many of the branch's losses had been accepted by then.
	Generation uint64
	// Coverage is what the branch said that this very snapshot had counted, or nil.
	Coverage *item.Coverage
	// SpaceCoverage is the same for the selection's space, unless that is of objects.
	SpaceCoverage *item.Coverage
	// Unnamed is the window's traffic that is in none of the reply's items.
	Unnamed item.Unnamed
	// Lost says when the window had batches that were written off. The snapshot has none of those.
	Lost item.Loss
	// Before is nil unless the request compared with an earlier window.
	Before *Earlier
}

// Counted returns what the snapshot had counted in the selection's space, or nil if that is not known.
func (s *Source) Counted() *item.Coverage {
	if s.Selection.Space != item.Objects {
		return s.SpaceCoverage
	}
	return s.Coverage
}

// Admits reports whether some bounds, which may be nil, hold for the question at the branch with place b.
// They must be that branch's, from after its last accepted loss, from a sender that is not revoked,
// and on the same space, counter and window. They may be on more keys.
func (q *Question) Admits(b int, bounds *Bounds) bool {
	if bounds == nil || bounds.Branch != q.Branches[b] || bounds.Bits != q.Bits || q.Generations != nil && bounds.Generation < q.Generations[b] {
		return false
	}
	// An unlisted machine may have been admitted since the question began.
	if q.Revoked.Has(&bounds.Source) && (q.Revoked.Listed[bounds.Sender] || bounds.Asked.Compare(q.Start) < 0) {
		return false
	}
	// Late lines can put a window's counts above the truth. Only a branch that answers is listed with that warning.
	if bounds.Unnamed.Reason(0) == item.LinesMisplaced && q.Start.After(bounds.Asked) {
		return false
	}
	return bounds.Selection.Includes(q.Selection)
}

// A Part is one branch's part in a verdict.
type Part struct {
	// Source is that of the branch's figures. It is nil if nothing is known of the branch.
	Source  *Source
	Missing bool
}

// parts returns each branch's part. A branch is missing if it has been given up, has no
// bounds from a snapshot that was asked for since the question's start, is Unlike, or has not finished the list.
func (s *Sum) parts(list *List, givenUp []int) []Part {
	q, parts := s.question, make([]Part, len(s.branches))
	for _, b := range givenUp {
		parts[b].Missing = true
	}
	// The sources are copied, so that a verdict does not keep the bounds in memory.
	sources := make([]Source, len(parts))
	for b, bounds := range s.branches {
		prefetchAfter(s.branches, b)
		p := &parts[b]
		p.Missing = p.Missing || bounds == nil || bounds.Asked.Before(q.Start) || bounds.Unlike() || list.readers[b].finished < list.passes
		if bounds != nil && !(p.Missing && bounds.precedesWindow()) {
			sources[b] = bounds.in(q)
			p.Source = &sources[b]
		}
	}
	return parts
}

// precedesWindow reports whether the snapshot is empty because the window had not begun. It then says nothing of what came later.
func (s *Source) precedesWindow() bool {
	return s.Snapshot.TakenAtMillis < 1000*s.Selection.Since && s.Snapshot.SinceSeq == s.Snapshot.Seq
}

// agrees reports whether the list is for the sum's question, and has each branch's values from the snapshot of its bounds.
func (s *Sum) agrees(list *List) bool {
	if list.question != s.question {
		return false
	}
	for b, r := range list.readers {
		if r.heard && (s.branches[b] == nil || s.branches[b].Snapshot != r.snapshot) {
			return false
		}
	}
	return true
}
