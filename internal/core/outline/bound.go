package outline

import (
	"cmp"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
)

// A missing branch is never named at an older snapshot than some report that covers the question has had, since an older one could
// call a row certain that is known to have lost its place. For the reports that have been let go, one Point stands for all of a kind.

// A Point is a snapshot of a branch. The zero Point is before all.
type Point struct{ Epoch, Seq uint64 }

// Later returns a point that is not before p, nor before a snapshot. The numbers of
// two earlier processes cannot be compared, so it then takes the start of the head's.
func (r *Record) Later(p Point, s proof.Snapshot) Point {
	switch {
	case p.Epoch == s.Epoch:
		return Point{p.Epoch, max(p.Seq, s.Seq)}
	case p == Point{} || r == nil || s.Epoch == r.Head.Snapshot.Epoch:
		return Point{s.Epoch, s.Seq}
	case p.Epoch == r.Head.Snapshot.Epoch:
		return p
	}
	return Point{Epoch: r.Head.Snapshot.Epoch}
}

// Allows reports whether a report is known to have all that its window had at a point.
func (r *Record) Allows(s *proof.Source, forgotten Point) bool {
	if forgotten == (Point{}) {
		return true
	}
	if r == nil {
		return s.Snapshot.Epoch == forgotten.Epoch && s.Snapshot.Seq >= forgotten.Seq
	}
	if _, end, known := r.Window(s.Selection); known && r.Shares(s.Snapshot) >= end {
		return true
	}
	if s.Snapshot.Epoch == forgotten.Epoch {
		return s.Snapshot.Seq >= forgotten.Seq
	}
	return s.Snapshot.Epoch == r.Head.Snapshot.Epoch && s.Snapshot.Seq >= min(forgotten.Seq, r.Head.Snapshot.Seq)
}

// LastFlaw is that of the head's coverage.
func (r *Record) LastFlaw() uint64 {
	if r == nil || r.Head.Coverage == nil {
		return 0
	}
	return r.Head.Coverage.LastFlaw
}

// WithGap returns the record as it is to be saved, given the last batch that told of a gap. If that is after the head, it becomes the LastFlaw.
func (r *Record) WithGap(seq uint64) *Record {
	if r == nil || r.Head.Coverage == nil || seq <= r.Head.Snapshot.Seq {
		return r
	}
	next := *r
	next.Head.Coverage = new(*r.Head.Coverage)
	next.Head.Coverage.LastFlaw = seq
	return &next
}

// Vouches reports whether the branch knew of nothing amiss at the head, from the start of a selection's window on.
func (r *Record) Vouches(s item.Selection) bool {
	if r == nil {
		return false
	}
	_, known := r.Extent(s)
	return known
}

// Outdates reports whether a report was read before the branch found a flaw in its logs that may be in either of its windows.
func (r *Record) Outdates(s *proof.Source) bool {
	read := s.Snapshot.Seq
	if s.Coverage != nil {
		read = s.Coverage.Seq // the snapshot of a closed window stops at its end
	}
	return read < r.LastFlaw() && (!r.Vouches(s.Selection) || s.Before != nil && !r.Vouches(s.Selection.In(s.Before.Window)))
}

// Known is what a query has of a branch, beside its record. Any part may be nil.
type Known struct {
	// Newest is the newest report that covers the question, unless that is before Forgotten.
	Newest    *proof.Bounds
	Forgotten Point
	// Moved is the newest on the question's keys in any open window. Listing has what the catalogue says of its items, for all time.
	Moved, Listing *proof.Bounds
	// Reports has any others that may serve as pieces.
	Reports []*proof.Bounds
	Shelf   *Shelf
}

// Bound composes bounds on the branch with place b. It returns nil if it cannot, or if the newest report is better.
func (r *Record) Bound(q *proof.Question, b int, k Known) *proof.Bounds {
	x, known := r.Extent(q.Selection)
	if !known {
		return nil
	}
	at, worthIt := r.choose(q, b, k, x.Since, x.End)
	if !worthIt {
		return nil
	}
	pieces := append(slices.Clone(k.Reports), k.Listing, k.Moved)
	pieces = append(pieces, r.roofPieces(q, b, k.Shelf, min(at.Seq, x.To))...)
	for _, roof := range r.Older {
		pieces = append(pieces, q.RoofPiece(roof.Head.source(r.Head.Branch), roof.Roof))
	}
	from := x.From
	if k.Listing != nil && !q.Selection.Windowed() {
		from = max(from, r.Shares(k.Listing.Snapshot))
	}
	for _, stored := range r.tile(q.Selection.Counter, from, min(at.Seq, x.To)) {
		pieces = append(pieces, k.Shelf.piece(q, r.Head.Branch, stored))
	}
	// A report on more keys is a poor piece, whatever its threshold: its large items from outside the question all count as rivals.
	composed := q.Compose(b, &r.History, at, slices.DeleteFunc(slices.Clone(pieces), func(p *proof.Bounds) bool { return p == k.Newest && isWider(p, q) }))
	if composed == nil || k.Newest == nil || composed.Snapshot.Seq > k.Newest.Snapshot.Seq {
		return composed
	}
	if composed.Threshold >= crowd(k.Newest) {
		return nil
	}
	return composed.Naming(k.Newest)
}

// mostStrangers is how many of a wider report's items may be from outside the question before they leave most rows in doubt.
const mostStrangers = 16

// crowd returns the value that all but a few of a report's items are under. In a report on more keys, that does the harm of a threshold.
func crowd(b *proof.Bounds) uint64 {
	var levels item.Histogram
	for _, c := range b.Beyond(proof.NewMatch(b.Names, proof.NoNames)).Ceilings.Unpack() {
		levels[c.Level()]++
	}
	return max(b.Threshold, levels.Leaving(mostStrangers, 0).Ceiling())
}

func isWider(p *proof.Bounds, q *proof.Question) bool {
	return p != nil && p.Selection.Prefix != q.Selection.Prefix
}

// choose returns the snapshot at which to bound the branch: the newest that a report or an outline reaches, so that a roof is needed
// only below that. It takes the head if none is in the window, which has the batches since+1 to end, or if a newer report has been forgotten.
func (r *Record) choose(q *proof.Question, b int, k Known, since, end uint64) (at proof.Snapshot, worthIt bool) {
	var ends []proof.Snapshot
	if q.Selection.Space == item.Objects { // no other has outlines
		ends = append(ends, r.Outlined(q.Selection.Counter, end))
	}
	for _, p := range []*proof.Bounds{k.Moved, k.Listing} {
		if q.IsPiece(b, p) && p.Selection.Windowed() == q.Selection.Windowed() {
			ends = append(ends, p.Snapshot)
		}
	}
	if k.Newest != nil {
		at = k.Newest.Snapshot
	}
	for _, later := range ends {
		if min(later.Seq, end) > max(at.Seq, since) && r.Shares(later) == later.Seq {
			at = later
		}
	}
	if k.Newest == nil {
		if at.Epoch == 0 || !r.Allows(&proof.Source{Selection: q.Selection, Snapshot: at}, k.Forgotten) {
			at = r.Head.Snapshot
		}
		return at, true
	}
	// A report on the question's own items has their exact values, which is worth more than a few minutes.
	const minutes = 10 * 60_000
	own := !isWider(k.Newest, q) && at.TakenAtMillis-k.Newest.Snapshot.TakenAtMillis < minutes
	return at, !own && r.Shares(at) == at.Seq
}

// Outlined returns the newest snapshot whose batches up to end are all before the end of one of a counter's outlines, or the zero Snapshot.
func (r *Record) Outlined(counter int, end uint64) proof.Snapshot {
	var reach uint64
	for _, o := range r.Outlines {
		if int(o.Counter) == counter && r.holds(o.Span) {
			reach = max(reach, o.Seq)
		}
	}
	for _, s := range append([]proof.Snapshot{r.Head.Snapshot}, r.Passed...) {
		if reach > 0 && min(s.Seq, end) <= reach && r.Shares(s) == s.Seq {
			return s
		}
	}
	return proof.Snapshot{}
}

// tile returns the outlines that cover the most of the batches from+1 to end, with the fewest batches from outside those.
func (r *Record) tile(counter int, from, end uint64) (tiles []Stored) {
	left := slices.DeleteFunc(slices.Clone(r.Outlines), func(o Stored) bool { return int(o.Counter) != counter || !r.holds(o.Span) })
	for {
		left = slices.DeleteFunc(left, func(o Stored) bool { return o.Seq <= from || o.SinceSeq >= end })
		if len(left) == 0 || from >= end {
			return tiles
		}
		waste := func(o Stored) uint64 { return from - min(from, o.SinceSeq) + o.Seq - min(o.Seq, end) }
		best := slices.MinFunc(left, func(a, b Stored) int {
			return cmp.Or(cmp.Compare(max(a.SinceSeq, from), max(b.SinceSeq, from)), cmp.Compare(waste(a), waste(b)), cmp.Compare(b.Seq, a.Seq))
		})
		tiles, from = append(tiles, best), best.Seq
	}
}

// holds reports whether all of some batches are known to be the head's.
func (r *Record) holds(s Span) bool {
	return r.Shares(proof.Snapshot{Epoch: s.Epoch, Seq: s.Seq}) == s.Seq
}
