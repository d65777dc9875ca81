package proof

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/core/item"
)

// A missing branch has seldom reported on just the window that is asked about. But no count is negative, so whatever
// bounds some batches bounds any part of them, and bounds on batches that follow one another add up. A piece is such a
// bound: a report, an outline or a roof. Pieces may overlap, or begin early. They must leave no gap, and
// be of one lineage. Only numbers of batches decide that, and never times: a finished step can still gain a batch.

// A History is what a branch has said of its own past, as of the newest snapshot that was heard of. It never changes.
type History struct {
	// Head is that snapshot, with no selection.
	Head Source
	// Step is the start of the step in which it was taken.
	Step int64
	// Edges, Further and Gaps are as in item.Recap.
	Edges, Further item.Edges
	Gaps           [][2]int64
	// Doubted has edges that rest on the branch's clock alone, since no request has confirmed it after them.
	Doubted item.Edges
	// Earlier has, by the epochs of some earlier processes, how many batches the branch has shown that it shares with each.
	Earlier map[uint64]uint64
}

// Window returns the batches that the head has in a selection's window: since+1 to end. They
// are known only if the branch has answered for those very edges, so not if it left before the window began.
func (h *History) Window(s item.Selection) (since, end uint64, known bool) {
	return h.windowBy(h.Edges, s)
}

func (h *History) windowBy(edges item.Edges, s item.Selection) (since, end uint64, known bool) {
	start := s.Since
	if s.Since == 0 && s.Until != 0 {
		start = item.NoStart
	}
	at := func(time int64) (uint64, bool) {
		if seq, known := edges.At(time); known {
			return seq, true
		}
		if slices.ContainsFunc(h.Gaps, func(gap [2]int64) bool { return gap[1] >= s.Since && (s.Until == 0 || gap[0] < s.Until) }) {
			return 0, false
		}
		return h.Further.At(time)
	}
	since, known = at(start)
	end = h.Head.Snapshot.Seq
	if known && s.Until != 0 && s.Until <= max(h.Step, h.Head.Snapshot.TakenAtMillis/1000) {
		end, known = at(s.Until)
	}
	return min(since, end), end, known
}

// An Extent has a window's batches: Since+1 to End by the branch's clock, and surely none outside From+1 to To.
type Extent struct{ From, Since, End, To uint64 }

// Extent is Window with the doubted edges too. Wherever such an edge really is,
// the window starts no sooner than any confirmed edge before it, and ends no later than the head.
func (h *History) Extent(s item.Selection) (x Extent, known bool) {
	if since, end, known := h.Window(s); known || len(h.Doubted) == 0 {
		return Extent{since, since, end, end}, known
	}
	x.Since, x.End, known = h.windowBy(slices.Concat(h.Edges, h.Doubted), s)
	if !known {
		return x, false
	}
	x.To = h.Head.Snapshot.Seq
	for _, e := range h.Edges {
		if item.NoWindow < e.Time && e.Time <= s.Since {
			x.From = max(x.From, min(e.Seq, x.Since))
		}
	}
	return x, true
}

// Shares returns how many of a snapshot's batches are known to be the head's too.
func (h *History) Shares(s Snapshot) uint64 {
	if s.Epoch == h.Head.Snapshot.Epoch {
		return min(s.Seq, h.Head.Snapshot.Seq)
	}
	return min(s.Seq, h.Earlier[s.Epoch])
}

// RoofPiece returns what a roof, which came from a source, says of the question's items, or nil. Only the sum bounds a group.
func (q *Question) RoofPiece(source Source, roof item.Roof) *Bounds {
	if q.Selection.Space != item.Objects { // branches make roofs only of those
		return nil
	}
	p := &Bounds{Source: source, Names: NoNames, Bits: q.Bits}
	p.Selection, p.Snapshot.SinceSeq, p.Unnamed = q.Selection, roof.SinceSeq, item.Unnamed{}
	if !roof.Open {
		p.Snapshot.Seq = roof.Seq
	}
	level := roof.Most[q.Selection.Counter]
	if q.Selection.Depth != 0 {
		level = roof.Sum[q.Selection.Counter]
		p.Residual = level.Ceiling()
	} else if roof.Full {
		p.Unnamed.Set(q.Selection.Counter, level, 0)
	}
	if level >= item.Levels {
		return nil
	}
	p.Threshold = level.Ceiling()
	return p
}

// LoweredRoofPiece is RoofPiece for the branch with place b. If some pieces, of which any may be nil, cover the roof's earlier
// batches, none of the question's keys had more in those than their highest ceiling. The tier for that much then holds for all.
func (q *Question) LoweredRoofPiece(b int, h *History, source Source, roof item.Roof, pieces []*Bounds) *Bounds {
	p, s := q.RoofPiece(source, roof), q.Selection
	if p == nil || s.Depth != 0 || s.Counter >= item.TieredCounters || roof.Earlier > roof.SinceSeq {
		return p
	}
	chain, covered := h.cheapest(q.piecesAmong(b, pieces), roof.SinceSeq-roof.Earlier, roof.SinceSeq)
	if !covered {
		return p
	}
	earlier := addPieces(chain, s)
	before := earlier.Threshold
	for _, c := range earlier.Ceilings.Unpack() {
		before = max(before, c.Level().Ceiling())
	}
	// Pieces leave out OtherKey where it holds unnamed traffic. In the roof's batches it may be a producer's own key.
	if strings.HasPrefix(item.OtherKey, s.Prefix) {
		before = saturate(before, earlier.Unnamed.Amount(s.Counter).Ceiling())
	}
	p.Threshold = min(p.Threshold, roof.Tiers[s.Counter].After(before).Ceiling())
	return p
}

func (q *Question) piecesAmong(b int, bounds []*Bounds) []*Bounds {
	return slices.DeleteFunc(slices.Clone(bounds), func(p *Bounds) bool { return !q.IsPiece(b, p) })
}

// IsPiece reports whether some bounds, which may be nil, hold for the question's items in their own batches.
func (q *Question) IsPiece(b int, p *Bounds) bool {
	if p == nil || p.Unnamed.Level(q.Selection.Counter) >= item.Levels {
		return false
	}
	moved := *p
	moved.Selection.Since, moved.Selection.Until = q.Selection.Since, q.Selection.Until
	return q.Admits(b, &moved)
}

// Compose bounds the branch with place b at a snapshot of its lineage, by the tightest of some pieces.
// It returns nil unless they cover the batches that the snapshot has in the question's window. Any piece may be nil.
//
// The bounds have no names, so they add nothing to a lower bound. They were never asked for, so the branch is missing.
func (q *Question) Compose(b int, h *History, at Snapshot, pieces []*Bounds) *Bounds {
	x, known := h.Extent(q.Selection)
	if !known || h.Shares(at) < at.Seq || at.Seq < x.Since {
		return nil
	}
	chain, covered := h.cheapest(q.piecesAmong(b, pieces), x.From, min(at.Seq, x.To))
	if !covered {
		return nil
	}
	at.SinceSeq, at.Seq = x.Since, min(at.Seq, x.End)
	whole := addPieces(chain, q.Selection)
	if whole == nil {
		return nil
	}
	whole.Branch, whole.Sender, whole.Generation, whole.Coverage = h.Head.Branch, h.Head.Sender, h.Head.Generation, h.Head.Coverage
	whole.Selection, whole.Snapshot, whole.Bits, whole.Sharers = q.Selection, at, q.Bits, max(1, whole.Sharers)
	if !q.Admits(b, whole) {
		return nil
	}
	return whole
}

// cheapest returns the pieces that cover the batches since+1 to end and are the least loose.
func (h *History) cheapest(pieces []*Bounds, since, end uint64) (chain []*Bounds, covered bool) {
	// A way covers the batches from since+1 to reach.
	type way struct {
		reach, cost uint64
		last        *Bounds
		before      *way
	}
	ways := []*way{{reach: since}}
	cheapestTo := func(seq uint64) (best *way) {
		for _, w := range ways {
			if w.reach >= seq && (best == nil || w.cost < best.cost) {
				best = w
			}
		}
		return best
	}
	slices.SortStableFunc(pieces, func(a, b *Bounds) int { return cmp.Compare(a.Snapshot.SinceSeq, b.Snapshot.SinceSeq) })
	for _, p := range pieces {
		if before := cheapestTo(p.Snapshot.SinceSeq); before != nil {
			ways = append(ways, &way{h.Shares(p.Snapshot), saturate(before.cost, p.looseness(since, end)), p, before})
		}
	}
	w := cheapestTo(end)
	for covered = w != nil; covered && w.last != nil; w = w.before {
		chain = append(chain, w.last)
	}
	return chain, covered
}

// looseness only chooses among pieces. It is mostly the threshold. But what a piece's large items
// have had outside the batches since+1 to end makes rivals too, which a hundred rows or so share.
func (b *Bounds) looseness(since, end uint64) uint64 {
	s := b.Snapshot
	outside := since - min(since, s.SinceSeq) + s.Seq - min(s.Seq, end)
	var large float64
	if outside > 0 {
		for _, c := range b.Beyond(NewMatch(b.Names, NoNames)).Ceilings.Unpack() {
			large += float64(c.Level().Ceiling())
		}
	}
	return 1 + b.Threshold + uint64(min(item.MaxValue, large/100*float64(outside)/float64(1+s.Seq-s.SinceSeq)))
}

// Naming returns composed bounds with the values of a report on the same batches, or b if the report is on others.
func (b *Bounds) Naming(report *Bounds) *Bounds {
	at, own := report.Snapshot, b.Snapshot
	if at.Epoch != own.Epoch || at.SinceSeq != own.SinceSeq || at.Seq != own.Seq || report.Branch != b.Branch || !report.Selection.Includes(b.Selection) {
		return b
	}
	named := *b
	named.Source, named.Names, named.Values, named.Also = report.Source, report.Names, report.Values, report.Also
	named.Selection, named.Asked, named.Rough = b.Selection, b.Asked, report.Rough
	return &named
}
