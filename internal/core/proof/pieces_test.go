package proof

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
)

// anyPiece has names, cells and singles among so few fingerprints that all of those meet.
func anyPiece(r *rand.Rand, bits, most int) *Bounds {
	threshold := item.Level(r.IntN(30))
	if r.IntN(40) == 0 {
		threshold = item.Levels - 12 // sums of these leave the scale
	}
	ids, values := make([]item.ID, r.IntN(2)*r.IntN(most)), []uint64(nil)
	for i := range ids {
		ids[i], values = item.ID{Hi: r.Uint64()}, append(values, r.Uint64N(min(3*threshold.Ceiling()+3, item.MaxValue)))
	}
	var all, singles []Ceiling
	for range r.IntN(most) {
		all = append(all, NewCeiling(item.Fingerprint(r.IntN(1<<bits)), threshold+item.Level(1+r.IntN(10))))
	}
	slices.Sort(all)
	all = Merge(nil, all)
	odds := 1 + r.IntN(3)
	for _, c := range all {
		if r.IntN(odds) == 0 {
			singles = append(singles, c)
		}
	}
	p := &Bounds{Names: NewNames(ids), Values: PackValues(values), Cover: Cover{Threshold: threshold.Ceiling(), Ceilings: PackCeilings(all)}, Singles: PackCeilings(singles), Bits: bits}
	if r.IntN(3) == 0 {
		p.Cells = Cells{uint8(1 + r.IntN(3)), threshold + item.Level(r.IntN(8))}
	}
	return p
}

// plainSingles counts the items that each fingerprint may have, where a ceiling that is not single stands for two.
func plainSingles(p *Bounds, named []Ceiling) map[item.Fingerprint]bool {
	items, singles := map[item.Fingerprint]int{}, map[item.Fingerprint]bool{}
	for _, c := range p.Ceilings.Unpack() {
		items[c.Fingerprint()] += 2
	}
	for _, c := range p.Singles.Unpack() {
		items[c.Fingerprint()]--
	}
	for _, c := range named {
		walk := p.Walk()
		items[c.Fingerprint()] += 1 + int(min(walk.spill(c.Fingerprint()), 1))
	}
	for fp, n := range items {
		singles[fp] = n == 1
	}
	return singles
}

// plainSum returns what addPieces should, by searching each piece for each fingerprint. It returns no ceilings if some sum leaves the scale.
func plainSum(pieces []*Bounds) (all, singles []Ceiling) {
	var covers []Cover
	single, celled := map[item.Fingerprint]bool{}, false
	for _, p := range pieces {
		match := NewMatch(p.Names, NoNames)
		if celled && p.Cells.Shift > 0 {
			p = p.withoutCells()
		}
		covers, celled = append(covers, p.Beyond(match)), celled || p.Cells.Shift > 0
		for fp, own := range plainSingles(p, p.dropped(match)) {
			others, shared := single[fp]
			single[fp] = own && (others || !shared)
		}
	}
	for _, fp := range slices.Sorted(maps.Keys(single)) {
		var most, spill uint64
		for _, cover := range covers {
			walk := cover.Walk()
			most, spill = most+cover.Threshold+cover.Excess(fp), spill+walk.spill(fp)
		}
		if most > item.MaxValue {
			return nil, nil
		}
		all = append(all, NewCeiling(fp, item.LevelOf(most)))
		if single[fp] && spill == 0 {
			singles = append(singles, all[len(all)-1])
		}
	}
	return all, singles
}

func TestPiecesAddUpAsBySearchingEachForEachFingerprint(t *testing.T) {
	t.Parallel()
	var celled, single, beyond, packed int
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 5))
		bits, most := 3+r.IntN(6), 40
		if seed < 4 {
			bits, most = 17, 2*mostPlain
		}
		pieces := make([]*Bounds, r.IntN(7))
		for i := range pieces {
			pieces[i] = anyPiece(r, bits, most)
		}
		whole := addPieces(pieces, item.Selection{})
		all, singles := plainSum(pieces)
		if got := whole.Ceilings.Unpack(); !slices.Equal(got, all) || !slices.Equal(whole.Singles.Unpack(), singles) {
			t.Fatalf("seed %d: it has %d ceilings and %d singles, which are not the %d and %d of the plain way", seed, len(got), whole.Singles.Len(), len(all), len(singles))
		}
		celled, single = celled+min(int(whole.Cells.Shift), 1), single+min(len(singles), 1)
		beyond, packed = beyond+int(whole.Threshold/item.MaxValue), packed+min(len(all)/mostPlain, 1)
	}
	if min(celled, single, beyond, packed) == 0 {
		t.Errorf("%d sums had cells, %d had singles, %d left the scale and %d were packed", celled, single, beyond, packed)
	}
}
