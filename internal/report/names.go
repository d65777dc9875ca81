package report

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/wire"
)

// ShortNames are names as they travel: the first few bytes of each id. A branch
// may hold a stranger that starts with the same bytes. Its report then fails the
// check of its digest, which covers the whole ids, and is not used.
type ShortNames struct {
	// Names has whole ids at a coordinator. At a branch the bytes beyond width are 0.
	*proof.Names
	// short is the names as a branch has them.
	short  *proof.Names
	width  int
	packed []byte
	digest uint64
}

// Shorten cuts each name to width bytes, or to as many as tell the names apart.
func Shorten(names *proof.Names, width int) *ShortNames {
	ids := names.IDs()
	for i := 1; i < len(ids); i++ {
		for cut(ids[i-1], width) == cut(ids[i], width) {
			width++
		}
	}
	packed := make([]byte, 0, len(ids)*width+item.IDBytes)
	for i, id := range ids {
		packed = id.Append(packed)[:(i+1)*width]
	}
	short := names
	if slices.ContainsFunc(ids, func(id item.ID) bool { return cut(id, width) != id }) {
		cuts := make([]item.ID, len(ids))
		for i, id := range ids {
			cuts[i] = cut(id, width)
		}
		short = proof.NewNames(cuts)
	}
	return &ShortNames{names, short, width, packed, xxh3.HashSeed(packed, uint64(width))}
}

// Bytes is the length of all the names on the wire.
func (n *ShortNames) Bytes() int { return len(n.packed) }

// match compares names as a branch has them, so that both ends get the same. Those of different widths have nothing in common.
func (n *ShortNames) match(to *ShortNames) *proof.Match {
	if n.width != to.width {
		return proof.NewMatch(n.short, proof.NoNames)
	}
	return proof.NewMatch(n.short, to.short)
}

// cut zeroes all but the first width bytes of id.
func cut(id item.ID, width int) item.ID {
	const all = 1<<64 - 1
	if width <= 8 {
		return item.ID{Hi: id.Hi &^ (all >> (8 * width))}
	}
	return item.ID{Hi: id.Hi, Lo: id.Lo &^ (all >> (8 * (width - 8)))}
}

// A Renaming says how to get from one set of short names to another. The
// requests of a round share one for each set that their bases have.
type Renaming struct {
	to        *ShortNames
	drop, add []byte
	whole     bool
	// matches has, for the names of each base that it was asked with, how they differ from the new ones.
	matches map[*ShortNames]*proof.Match
}

// from returns how a base's names differ from the new ones. It is not safe for concurrent use.
func (r *Renaming) from(names *ShortNames) *proof.Match {
	if r.matches == nil {
		r.matches = map[*ShortNames]*proof.Match{}
	}
	if r.matches[names] == nil {
		r.matches[names] = names.match(r.to)
	}
	return r.matches[names]
}

// Whole names every item, so that the branch can answer whatever it has forgotten.
func Whole(names *ShortNames) *Renaming { return &Renaming{to: names, add: names.packed, whole: true} }

// Bytes is the renaming's length on the wire.
func (r *Renaming) Bytes() int { return len(r.drop) + len(r.add) }

// Width is the bytes of each new name.
func (r *Renaming) Width() int { return r.to.width }

// Added is how many names it carries.
func (r *Renaming) Added() int { return len(r.add) / r.to.width }

// A Renamer finds the shortest way to some names from those of each base.
type Renamer struct {
	names *proof.Names
	known map[*ShortNames]*Renaming
	// byWidth lets all the new reports of one width share their names.
	byWidth map[int]*ShortNames
	whole   map[int]*Renaming
}

// NewRenamer returns a Renamer towards names.
func NewRenamer(names *proof.Names) *Renamer {
	return &Renamer{names, map[*ShortNames]*Renaming{}, map[int]*ShortNames{}, map[int]*Renaming{}}
}

// Whole is the renaming for a branch without a base.
func (r *Renamer) Whole(width int) *Renaming {
	if r.whole[width] == nil {
		r.whole[width] = Whole(r.shorten(width))
	}
	return r.whole[width]
}

func (r *Renamer) shorten(width int) *ShortNames {
	if r.byWidth[width] == nil {
		r.byWidth[width] = Shorten(r.names, width)
	}
	return r.byWidth[width]
}

// From returns the renaming for a branch that has kept base.
func (r *Renamer) From(base *Report) *Renaming {
	from := base.names
	if r.known[from] != nil {
		return r.known[from]
	}
	if from.Names == r.names && r.byWidth[from.width] == nil {
		r.byWidth[from.width] = from
	}
	renaming := &Renaming{to: r.shorten(from.width)}
	var dropped []wire.Pair
	match := proof.NewMatch(from.Names, r.names)
	for _, i := range match.Dropped {
		dropped = append(dropped, wire.Pair{At: uint32(i)})
	}
	for _, i := range match.Added {
		renaming.add = append(renaming.add, renaming.to.packed[i*renaming.to.width:][:renaming.to.width]...)
	}
	if renaming.drop = wire.Pack(dropped); renaming.to.width != from.width {
		renaming = Whole(renaming.to)
	}
	r.known[from] = renaming
	return renaming
}

// rename is the branch's side of a Renaming. Base is nil if it has none.
func rename(base *Report, ask *wire.ReportAsk) (*ShortNames, error) {
	from, width := proof.NoNames, int(ask.NameBytes)
	if width == 0 {
		if from, width = base.Names, base.names.width; len(ask.Drop) == 0 && len(ask.Add) == 0 {
			return base.names, nil
		}
	}
	size := from.Len() + len(ask.Add)/width
	if width > item.IDBytes || len(ask.Add)%width != 0 || size > 2*MaxNames {
		return nil, errMalformed
	}
	ids, next := make([]item.ID, 0, size), 0
	err := wire.Unpack(ask.Drop, from.Len(), func(p wire.Pair) {
		ids, next = append(ids, from.IDs()[next:p.At]...), int(p.At)+1
	})
	ids = append(ids, from.IDs()[next:]...)
	for name := range slices.Chunk(ask.Add, width) {
		var whole [item.IDBytes]byte
		copy(whole[:], name)
		ids = append(ids, item.ReadID(whole[:]))
	}
	if err != nil || len(ids) > MaxNames {
		return nil, errMalformed
	}
	return Shorten(proof.NewNames(ids), width), nil
}
