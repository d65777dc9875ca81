package outline

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

// roofPieces returns what the head's roofs say of a question's items. Those that start before batch
// end are lowered by their tiers. They are in order, so the closed step's can lower the open one's.
func (r *Record) roofPieces(q *proof.Question, b int, shelf *Shelf, end uint64) (pieces []*proof.Bounds) {
	for _, roof := range r.Roofs {
		piece := q.RoofPiece(r.Head, roof)
		if piece != nil && roof.Earlier > 0 && q.Selection.Depth == 0 && roof.SinceSeq < end {
			earlier := slices.Clone(pieces)
			for _, stored := range r.tile(q.Selection.Counter, roof.SinceSeq-roof.Earlier, roof.SinceSeq) {
				earlier = append(earlier, shelf.piece(q, r.Head.Branch, stored))
			}
			piece = q.LoweredRoofPiece(b, &r.History, r.Head, roof, earlier)
		}
		pieces = append(pieces, piece)
	}
	return pieces
}

func appendTiers(b []byte, roof item.Roof) []byte {
	if roof.Earlier == 0 {
		return b
	}
	for _, tiers := range roof.Tiers {
		b = append(b, byte(tiers.Top))
		for _, level := range tiers.Most {
			b = append(b, byte(level))
		}
	}
	return b
}

// readTiers gives a roof the tiers that were told, and reports whether they are well formed.
func readTiers(told *wire.Roof, roof *item.Roof) bool {
	const each = 1 + len(item.Tiers{}.Most)
	if told.Earlier == 0 {
		return len(told.Tiers) == 0
	}
	if told.Earlier > told.SinceSeq || len(told.Tiers) != each*item.TieredCounters {
		return false
	}
	roof.Earlier = told.Earlier
	for c := range roof.Tiers {
		levels := told.Tiers[c*each:][:each]
		roof.Tiers[c].Top = item.Level(levels[0])
		for t, level := range levels[1:] {
			roof.Tiers[c].Most[t] = item.Level(level)
		}
	}
	return true
}

// withoutTiers returns a recap as a head keeps it, given what was read of it. Every answer waits for all the heads
// to be saved, and the roofs hold without their tiers. The id still shows whether the edges are whole.
func withoutTiers(m *wire.Recap, read item.Recap, whole bool) *wire.Recap {
	m, read.Roofs = proto.CloneOf(m), slices.Clone(read.Roofs)
	for i, told := range m.Roofs {
		told.Tiers, told.Earlier, read.Roofs[i].Earlier = nil, 0, 0
	}
	if whole {
		m.Id = idOf(&read)
	}
	return m
}
