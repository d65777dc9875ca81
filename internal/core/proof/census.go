package proof

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/core/item"
)

// Thresholds are low because any item might be at every branch. Where most keys are one branch's
// own, that is far from true, but only something that has seen all the keys can know it.
//
// A census cuts the ids into ranges, called lots, and permits each lot to at most a few branches.
// In its permitted lots a branch may keep quiet about items up to a higher threshold: its own,
// plus a lift. Any one item is in one lot, so only those few lifts can count in its total.
//
// The census does not keep who has which lot. It keeps a count for each lot, and for each branch a
// digest of its lots. A branch works out that digest from the lots that it has really used. If the two agree, then this census
// has counted each of them for that branch. No count ever falls, so that stays true. A census that is lost or copied therefore
// costs only time, and so does a branch that has forgotten its lots.

// A Lot is the first bits of an id.
type Lot = uint64

// MaxLotBits is the longest that a lot can be.
const MaxLotBits = 30

// LotOf returns an item's lot of so many bits.
func LotOf(id item.ID, bits int) Lot { return id.Hi >> (64 - bits) }

// Terms say what a census permits. They never change, and their address tells one census from another.
type Terms struct {
	// Lots have so many Bits, and each is permitted to at most so many Holders.
	Bits    int
	Holders uint8
}

// A Census counts to how many branches each lot has been permitted. It is not safe for concurrent use, but its permits are.
type Census struct {
	terms *Terms
	// No count is above Holders, or below the number of branches whose permits have that lot.
	counts []uint8
}

// NewCensus returns a census that has permitted nothing. It takes a byte for each lot.
func NewCensus(terms Terms) *Census { return &Census{&terms, make([]uint8, 1<<terms.Bits)} }

// A Permit stands for some lots that a census has counted for one branch.
type Permit struct {
	terms          *Terms
	branch         string
	number, digest uint64
	// later is the next that was made under the same number. The branch may have it by the time that it answers.
	later atomic.Pointer[Permit]
}

// NewPermit returns a permit for no lots. The branch keeps its lots under the number, which is not 0.
func (c *Census) NewPermit(branch string, number uint64) *Permit {
	return &Permit{terms: c.terms, branch: branch, number: number}
}

// Terms returns those of the permit's census.
func (p *Permit) Terms() Terms { return *p.terms }

// Number returns that under which the branch keeps the lots.
func (p *Permit) Number() uint64 { return p.number }

// Digest returns the sum of the lots' digests.
func (p *Permit) Digest() uint64 { return p.digest }

// LotDigest returns what a lot of so many bits adds to the digest of a permit with some number.
func LotDigest(lot Lot, bits int, number uint64) uint64 {
	var text [8]byte
	binary.LittleEndian.PutUint64(text[:], lot<<8|uint64(bits))
	return xxh3.HashSeed(text[:], number)
}

// Find returns the permit, or the later one, that has some digest. It returns nil if there is none, or if p is nil.
func (p *Permit) Find(digest uint64) *Permit {
	for p != nil && p.digest != digest {
		p = p.later.Load()
	}
	return p
}

// Extend returns a permit for p's lots, and for those of some more that have room. Refused has the places of the
// others. It returns nil if p is another census's.
func (c *Census) Extend(p *Permit, lots []Lot) (_ *Permit, refused []uint64) {
	if p.terms != c.terms {
		return nil, nil
	}
	digest := p.digest
	for i, lot := range lots {
		if c.counts[lot] >= c.terms.Holders {
			refused = append(refused, uint64(i))
			continue
		}
		c.counts[lot]++
		digest += LotDigest(lot, c.terms.Bits, p.number)
	}
	return p.follow(digest), refused
}

// Emptied returns a later permit for no lots, for a branch that has forgotten them.
func (p *Permit) Emptied() *Permit { return p.follow(0) }

func (p *Permit) follow(digest uint64) *Permit {
	next := &Permit{terms: p.terms, branch: p.branch, number: p.number, digest: digest}
	for !p.later.CompareAndSwap(nil, next) {
		p = p.later.Load()
	}
	return next
}

// lifted is what a branch has said with the help of a permit. An unnamed
// item is within the cover, or else it is in a permitted lot and at most lift above the cover's threshold.
type lifted struct {
	cover Cover
	lift  uint64
	// terms is nil unless that census has counted the lots for the branch with this name.
	terms  *Terms
	branch string
}

// Lift is for bounds whose branch has left out the items that are up to lift above the threshold, in the lots with some digest.
// It raises the threshold by as much, so that the bounds are true by themselves. If p, which may be nil, or
// a later permit is for just those lots, then a Sum counts the lift only as often as one item can have it.
func (b *Bounds) Lift(lift, digest uint64, p *Permit) {
	b.lifted = &lifted{cover: b.Cover, lift: min(lift, item.MaxValue-b.Threshold)}
	if used := p.Find(digest); used != nil {
		b.lifted.terms, b.lifted.branch = used.terms, used.branch
	}
	b.Threshold += b.lifted.lift
	allSingle := b.Singles.Len() == b.Ceilings.Len()
	b.Ceilings, b.Singles, b.Residual = b.Ceilings.above(b.Threshold), Ceilings{}, 0
	if allSingle {
		b.Singles = b.Ceilings
	}
}

// above returns the ceilings that are above a threshold.
func (c Ceilings) above(threshold uint64) Ceilings {
	return PackCeilings(slices.DeleteFunc(c.Unpack(), func(c Ceiling) bool { return c.Level().Ceiling() <= threshold }))
}

// Unlifted returns the cover as it was before any lift, and that lift. Such a cover alone bounds nothing.
func (b *Bounds) Unlifted() (_ Cover, lift uint64) {
	if b.lifted == nil {
		return b.Cover, 0
	}
	return b.lifted.cover, b.lifted.lift
}

// Alone returns the bounds without what only a Sum can use.
func (b Bounds) Alone() Bounds {
	b.lifted = nil
	return b
}

// permitted returns what the bounds, which may be nil, say under a permit of their own branch, or nil.
func (b *Bounds) permitted() *lifted {
	if b == nil || b.lifted == nil || b.lifted.terms == nil || b.lifted.branch != b.Branch {
		return nil
	}
	return b.lifted
}

// besideLifts is Beyond for a sum that also counts the lifts.
func (b *Bounds) besideLifts(match *Match) Cover {
	if l := b.permitted(); l != nil {
		unlifted := *b
		unlifted.Cover = l.cover
		return unlifted.Beyond(match)
	}
	return b.Beyond(match)
}

// lifts returns the most that one item can have of some branches' lifts: in each census, the largest that a lot has room for.
func lifts(branches []*Bounds) (sum uint64) {
	byCensus := map[*Terms][]uint64{}
	for _, b := range branches {
		if l := b.permitted(); l != nil {
			byCensus[l.terms] = append(byCensus[l.terms], l.lift)
		}
	}
	for terms, all := range byCensus {
		slices.Sort(all)
		for _, lift := range all[max(0, len(all)-int(terms.Holders)):] {
			sum += lift
		}
	}
	return sum
}
