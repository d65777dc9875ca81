package report

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/wire"
)

// A Form says how an id is shortened to a name: to its first Width bytes. With a Salt, the last four of those are
// a hash of the whole id instead. Then nobody who does not know the salt can make up an id with the name of another.
type Form struct {
	Width int
	Salt  uint64
}

const (
	hashBytes = 4
	// LeastSaltedWidth leaves room for a fingerprint.
	LeastSaltedWidth = item.FingerprintBits/8 + hashBytes
	// Rising names often share their first headBytes, or nearly. So those travel packed.
	headBytes = 2
)

// kept returns how many of a name's bytes are those of its id.
func (f Form) kept() int {
	if f.Salt != 0 {
		return f.Width - hashBytes
	}
	return f.Width
}

// name returns an id's name, with zeros beyond the width.
func (f Form) name(id item.ID) item.ID {
	if f.Salt == 0 {
		return cut(id, f.Width)
	}
	var text [item.IDBytes]byte
	hash := xxh3.HashSeed(id.Append(text[:0]), f.Salt)
	binary.BigEndian.PutUint32(text[f.kept():], uint32(hash))
	return cut(item.ReadID(text[:]), f.Width)
}

// ShortNames are names as they travel. A branch may hold a stranger whose id has one of
// them. Its report then fails the check of its digest, which covers the whole ids, and is not used.
type ShortNames struct {
	// Names has whole ids at a coordinator. At a branch it is the same as short.
	*proof.Names
	// short is the names as a branch has them. They differ in the bytes that they keep of their ids, and so are in the same order.
	short  *proof.Names
	form   Form
	digest uint64
}

// Shorten gives each id its name in some form, or in as much wider a one as tells them apart.
func Shorten(names *proof.Names, form Form) *ShortNames {
	ids := names.IDs()
	for i := 1; i < len(ids); i++ {
		for cut(ids[i-1], form.kept()) == cut(ids[i], form.kept()) {
			form.Width++
		}
	}
	if form.Width >= item.IDBytes {
		return newShortNames(names, names, Form{Width: item.IDBytes})
	}
	short := make([]item.ID, len(ids))
	for i, id := range ids {
		short[i] = form.name(id)
	}
	return newShortNames(names, proof.NewNames(short), form)
}

func newShortNames(names, short *proof.Names, form Form) *ShortNames {
	text := make([]byte, 0, short.Len()*form.Width+item.IDBytes)
	for i, name := range short.IDs() {
		text = name.Append(text)[:(i+1)*form.Width]
	}
	return &ShortNames{names, short, form, xxh3.HashSeed(text, uint64(form.Width)+form.Salt)}
}

// find returns the place of the name that an id has, if that is among them.
func (n *ShortNames) find(id item.ID) (i int, named bool) { return n.short.Index(n.form.name(id)) }

// searchBits is the length of the fingerprints under which a branch finds the names' items.
func (n *ShortNames) searchBits() int { return min(8*n.form.kept(), item.FingerprintBits) }

// match compares names as a branch has them, so that both ends get the same. Those of different forms have nothing in common.
func (n *ShortNames) match(to *ShortNames) *proof.Match {
	if n.form != to.form {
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

// packNames returns some rising names as an ask's heads and add.
func packNames(names []item.ID, width int) (heads, rest []byte) {
	var counts []wire.Pair
	for _, name := range names {
		text := name.Append(make([]byte, 0, item.IDBytes))
		head, last := uint32(binary.BigEndian.Uint16(text)), len(counts)-1
		if last >= 0 && counts[last].At == head {
			counts[last].N++
		} else {
			counts = append(counts, wire.Pair{At: head})
		}
		rest = append(rest, text[headBytes:max(width, headBytes)]...)
	}
	return wire.Pack(counts), rest
}

// unpackNames appends what packNames took to some names, unless they would be over MaxNames.
func unpackNames(names []item.ID, heads, rest []byte, width int) ([]item.ID, error) {
	each, fits := max(width-headBytes, 0), true
	err := wire.Unpack(heads, 1<<(8*headBytes), func(p wire.Pair) {
		fits = fits && uint64(len(names))+p.N < MaxNames && int(p.N+1)*each <= len(rest)
		for i := uint64(0); fits && i <= p.N; i++ {
			var text [item.IDBytes]byte
			binary.BigEndian.PutUint16(text[:], uint16(p.At))
			copy(text[headBytes:], rest[:each])
			names, rest = append(names, item.ReadID(text[:])), rest[each:]
		}
	})
	if err != nil || !fits || len(rest) > 0 {
		return nil, errMalformed
	}
	return names, nil
}

// A Renaming says how to get from one set of short names to another. The
// requests of a round share one for each set that their bases have.
type Renaming struct {
	to               *ShortNames
	drop, heads, add []byte
	added            int
	whole            bool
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
func Whole(names *ShortNames) *Renaming {
	heads, add := packNames(names.short.IDs(), names.form.Width)
	return &Renaming{to: names, heads: heads, add: add, added: names.Len(), whole: true}
}

// Bytes is the renaming's length on the wire.
func (r *Renaming) Bytes() int { return len(r.drop) + len(r.heads) + len(r.add) }

// Width is the bytes of each new name.
func (r *Renaming) Width() int { return r.to.form.Width }

// Added is how many names it carries.
func (r *Renaming) Added() int { return r.added }

// A Renamer finds the shortest way to some names from those of each base.
type Renamer struct {
	names *proof.Names
	known map[*ShortNames]*Renaming
	// byForm lets all the new reports of one form share their names.
	byForm map[Form]*ShortNames
	whole  map[Form]*Renaming
}

// NewRenamer returns a Renamer towards names.
func NewRenamer(names *proof.Names) *Renamer {
	return &Renamer{names, map[*ShortNames]*Renaming{}, map[Form]*ShortNames{}, map[Form]*Renaming{}}
}

// Whole is the renaming for a branch without a base.
func (r *Renamer) Whole(form Form) *Renaming {
	if r.whole[form] == nil {
		r.whole[form] = Whole(r.shorten(form))
	}
	return r.whole[form]
}

func (r *Renamer) shorten(form Form) *ShortNames {
	if r.byForm[form] == nil {
		r.byForm[form] = Shorten(r.names, form)
	}
	return r.byForm[form]
}

// Keeps reports whether the names include all of a report's.
func (r *Renamer) Keeps(old *Report) bool {
	return old.Names == r.names || len(proof.NewMatch(old.Names, r.names).Dropped) == 0
}

// From returns the renaming for a branch that has kept base.
func (r *Renamer) From(base *Report) *Renaming {
	from := base.names
	if r.known[from] == nil {
		r.known[from] = r.newRenaming(from)
	}
	return r.known[from]
}

func (r *Renamer) newRenaming(from *ShortNames) *Renaming {
	if from.Names == r.names && r.byForm[from.form] == nil {
		r.byForm[from.form] = from
	}
	to := r.shorten(from.form)
	if to.form != from.form {
		return r.Whole(from.form)
	}
	match := proof.NewMatch(from.Names, r.names)
	dropped, added := make([]wire.Pair, len(match.Dropped)), make([]item.ID, len(match.Added))
	for i, place := range match.Dropped {
		dropped[i].At = uint32(place)
	}
	for i, place := range match.Added {
		added[i] = to.short.IDs()[place]
	}
	heads, add := packNames(added, to.form.Width)
	return &Renaming{to: to, drop: wire.Pack(dropped), heads: heads, add: add, added: len(added)}
}

// rename is the branch's side of a Renaming. Base is nil if it has none.
func rename(base *Report, ask *wire.ReportAsk) (*ShortNames, error) {
	from, form := proof.NoNames, Form{int(ask.NameBytes), ask.Salt}
	if form.Width == 0 {
		from, form = base.Names, base.names.form
		if len(ask.Drop)+len(ask.Heads)+len(ask.Add) == 0 {
			return base.names, nil
		}
	}
	ids, next := make([]item.ID, 0, from.Len()+min(wire.Count(ask.Heads), MaxNames)), 0
	err := wire.Unpack(ask.Drop, from.Len(), func(p wire.Pair) {
		ids, next = append(ids, from.IDs()[next:p.At]...), int(p.At)+1
	})
	if err != nil || form.Width > item.IDBytes || form.kept() < 1 {
		return nil, errMalformed
	}
	ids, err = unpackNames(append(ids, from.IDs()[next:]...), ask.Heads, ask.Add, form.Width)
	if err != nil {
		return nil, err
	}
	names := proof.NewNames(ids)
	return newShortNames(names, names, form), nil
}
