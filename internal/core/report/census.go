package report

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

// A branch takes part in a census (proof/census.go) by pages, in two steps each. It declares some lots in which it has items
// and which it has not declared before. It is then told which of those were refused, and keeps the others as permitted.
// All of it is a cache, in memory: a branch that has lost it sends reports with no lift, and declares its lots again.
const (
	// MaxDeclared is how many lots one page may have, and MaxLots how many a branch declares under one number.
	MaxDeclared, MaxLots = 1 << 17, 8 << 20
	// lotListBytes bounds the lots of all coordinators, at a byte or two each, and mostLotLists their numbers.
	lotListBytes, mostLotLists = 32 << 20, 16
	// A lotList is dropped once others have had idleDeclarations since its last. Its coordinator has then stopped, or begun another.
	idleDeclarations = 64
)

// A lotList has the lots that a branch has declared under one number. It never changes.
type lotList struct {
	number uint64
	bits   int
	// lots has a varint for each: its distance from the one before, and in the lowest bit whether it is permitted.
	lots                []byte
	declared, permitted int
	// digest is that of the permitted lots.
	digest uint64
	// pending have been declared, but not yet answered. They were the branch's turn-th declaration.
	pending []proof.Lot
	turn    int
}

// A lotWalk reads a lotList's lots in order. After the last, lot is math.MaxUint64.
type lotWalk struct {
	rest      []byte
	lot       proof.Lot
	permitted bool
}

func (l *lotList) walk() lotWalk {
	w := lotWalk{rest: l.lots}
	w.next()
	return w
}

func (w *lotWalk) next() {
	n, size := binary.Uvarint(w.rest)
	w.rest, w.lot, w.permitted = w.rest[size:], w.lot+n>>1, n&1 == 1
	if size == 0 {
		w.lot = math.MaxUint64
	}
}

// seek reports whether the lotList has a lot, which is no lower than the last that was sought.
func (w *lotWalk) seek(lot proof.Lot) bool {
	for w.lot < lot {
		w.next()
	}
	return w.lot == lot
}

// with returns the lotList with its pending lots, of which those at some places were refused.
func (l *lotList) with(refused []uint64) *lotList {
	next := &lotList{number: l.number, bits: l.bits, turn: l.turn, lots: make([]byte, 0, len(l.lots)+2*len(l.pending))}
	var last proof.Lot
	add := func(lot proof.Lot, permitted bool) {
		n := (lot - last) << 1
		if permitted {
			n, next.permitted, next.digest = n|1, next.permitted+1, next.digest+proof.LotDigest(lot, l.bits, l.number)
		}
		next.lots, next.declared, last = binary.AppendUvarint(next.lots, n), next.declared+1, lot
	}
	w := l.walk()
	addBefore := func(end proof.Lot) {
		for ; w.lot < end; w.next() {
			add(w.lot, w.permitted)
		}
	}
	for i, lot := range l.pending {
		addBefore(lot)
		_, isRefused := slices.BinarySearch(refused, uint64(i))
		add(lot, !isRefused)
	}
	addBefore(math.MaxUint64)
	return next
}

// unpermitted leaves out of some items, whose ids rise, those that are in permitted lots and not above a value. The lotList may be nil.
func (l *lotList) unpermitted(items iter.Seq2[item.ID, uint64], quiet uint64) iter.Seq2[item.ID, uint64] {
	if l == nil {
		return items
	}
	return func(yield func(item.ID, uint64) bool) {
		w := l.walk()
		items(func(id item.ID, value uint64) bool {
			return value <= quiet && w.seek(proof.LotOf(id, l.bits)) && w.permitted || yield(id, value)
		})
	}
}

// lotLists has one for each number that coordinators have lately used.
type lotLists struct {
	mu    sync.Mutex
	all   []*lotList
	turns int
}

// find returns the lotList with a number, or nil, and the memory of all.
func (c *lotLists) find(number uint64) (found *lotList, bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.all {
		bytes += len(l.lots)
		if l.number == number {
			found = l
		}
	}
	return found, bytes
}

// forReport returns the lotList that a report may use, or nil.
func (c *lotLists) forReport(ask *wire.ReportAsk) *lotList {
	if ask.Lift == 0 {
		return nil
	}
	// The digest 0 says that no lot was used.
	if l, _ := c.find(ask.Permit); l != nil && l.digest != 0 {
		return l
	}
	return nil
}

// keep puts a new lotList in place of the one with its number.
func (c *lotLists) keep(l *lotList) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.turns++
	l.turn = c.turns
	c.all = slices.DeleteFunc(c.all, func(old *lotList) bool { return old.number == l.number || old.turn+2*idleDeclarations < c.turns })
	c.all = append(slices.Delete(c.all, 0, max(0, len(c.all)+1-mostLotLists)), l)
}

// tell takes either step of a page.
func (c *lotLists) tell(t Table, ask *wire.CensusAsk) (*wire.Declaration, error) {
	l, bytes := c.find(ask.Permit)
	if l == nil {
		l = &lotList{number: ask.Permit, bits: int(ask.Bits)}
	}
	if ask.Bits == 0 || ask.Bits > proof.MaxLotBits || l.bits != int(ask.Bits) || ask.Most > MaxDeclared {
		return nil, errMalformed
	}
	if ask.Most == 0 {
		refused, err := wire.UnpackSet(ask.Refused, MaxDeclared, MaxDeclared)
		// An answer that comes late may be to another page.
		if next := l.with(refused); err == nil && next.digest == ask.Digest {
			c.keep(next)
			l = next
		}
		return &wire.Declaration{Digest: l.digest}, err
	}
	told, next := &wire.Declaration{Digest: l.digest}, *l
	most := min(int(ask.Most), MaxLots-l.declared, lotListBytes-bytes)
	next.pending = nil
	// To go through the items on disk would take minutes each time.
	if !isSpilled(t) {
		w := l.walk()
		for id := range t.Above(0) {
			told.Items++
			switch lot, n := proof.LotOf(id, l.bits), len(next.pending); {
			case w.seek(lot):
				if w.permitted {
					told.Permitted++
				}
			case n < most && (n == 0 || next.pending[n-1] != lot):
				next.pending = append(next.pending, lot)
			}
		}
	}
	told.Lots = wire.PackSet(next.pending)
	c.keep(&next)
	return told, nil
}

// A Declaration is a branch's reply to either step of a page.
type Declaration struct {
	// Digest is that of the lots that it now takes to be permitted.
	Digest uint64
	// Of its selected Items, so many are Permitted. Both guide plans, and prove nothing.
	Items, Permitted float64

	lots []byte
	ask  *wire.CensusAsk
}

func readDeclaration(told *wire.Declaration, ask *wire.CensusAsk) (*Declaration, error) {
	if told == nil || told.Permitted > told.Items {
		return nil, errMalformed
	}
	return &Declaration{told.Digest, float64(told.Items), float64(told.Permitted), told.Lots, ask}, nil
}

// Most returns how many lots the branch was allowed to declare.
func (d *Declaration) Most() int { return int(d.ask.Most) }

// Lots unpacks those that the branch has declared, which takes several times their memory.
func (d *Declaration) Lots() ([]proof.Lot, error) {
	return wire.UnpackSet(d.lots, 1<<d.ask.Bits, d.Most())
}

// AskToLift lets the request's report use a permit.
func (r *Request) AskToLift(p *proof.Permit, lift uint64) {
	r.Ask.Report.Permit, r.Ask.Report.Lift, r.permit = p.Number(), lift, p
}

// Told returns the report's cover as the branch has told it, which is without any lift.
func (r *Report) Told() proof.Cover {
	cover, _ := r.Unlifted()
	return cover
}
