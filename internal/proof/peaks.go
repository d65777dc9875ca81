package proof

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/prefetch"
)

// A question has millions of ceilings, and nearly all their sums are too small to
// matter. So they are first summed by bucket, which is a range of fingerprints. No
// fingerprint's sum is above its bucket's, so only the buckets that reach the cut are
// then summed by fingerprint. No bucket is larger than a cell, so what the cells spill is the same all over a bucket.

// A Peak is a fingerprint with the sum of its ceilings' excess over their thresholds.
type Peak struct {
	Fingerprint item.Fingerprint
	Excess      uint64
}

func byFingerprint(a, b Peak) int { return cmp.Compare(a.Fingerprint, b.Fingerprint) }

// MaxPeaks is the most fingerprints that are ever worth opening.
const MaxPeaks = 1 << 18

// mostSpilled bounds the peaks that are made of cells alone. Beside a missing branch's high threshold, a low cut could make millions.
const mostSpilled = 1 << 13

// These set only the speed.
const (
	// tableBits sizes the tables of sums, to stay in a core's cache.
	tableBits = 16
	tableLen  = 1 << tableBits
	// With sparseness buckets for each ceiling of a mean branch, chance alone brings few to the cut.
	sparseness = 16
	// mostGathered bounds the memory of the ceilings that wait for their turn.
	mostGathered = 1 << 19
)

// findPeaks is Sum.Peaks for some covers.
func findPeaks(covers []Cover, width int, cut uint64) (peaks []Peak, below uint64) {
	total := 0
	for _, c := range covers {
		total += c.Ceilings.Len()
	}
	wanted := min(total, max(1<<tableBits-1, sparseness*total/max(1, len(covers))))
	shift := min(max(width-bits.Len(uint(wanted)), 0), tableBits)
	for _, c := range covers {
		if c.Cells.Shift > 0 {
			shift = min(shift, int(c.Cells.Shift))
		}
	}
	buckets := 1 << (width - shift)
	f := finder{tables: takeTables(), shift: uint(shift), cut: cut, n: min(buckets, tableLen)}
	defer f.release()
	for ; f.first < buckets; f.first += f.n {
		f.sumBuckets(covers)
		f.refine(covers)
	}
	return keepHighest(f.peaks, f.below)
}

// A finder gathers the peaks of some buckets. A fingerprint's bucket is fingerprint >> shift.
type finder struct {
	*tables
	shift uint
	cut   uint64
	// The tables are for n buckets from first on, which is a multiple of n.
	first, n int

	// summed lists the fingerprints that have a sum in fine.
	summed []item.Fingerprint
	peaks  []Peak
	below  uint64
	// spilled counts the fingerprints that reach the cut by what is spilled alone.
	spilled int
}

// tables are for some consecutive buckets, by the low bits of their numbers.
type tables struct {
	adder
	// sums has, for each bucket, the sum of what its fingerprints have beyond what cells spill onto them. Then come the
	// sums of the cells: see cellAt. In the end that of one bucket has all that is spilled onto it.
	sums [3 * tableLen]uint64
	// A bucket is large if those two together reach the cut. Places has how many before it are.
	places [tableLen + 1]uint32
	// fine has the sums of one turn's large buckets' fingerprints, and is 0 between turns.
	fine [tableLen]uint64
}

// cellAt returns where the sums have the cell of so many buckets that starts at the i-th. A larger one is told by its middle.
func cellAt(i, buckets int) int {
	if buckets == 1 {
		return tableLen + i
	}
	return 2*tableLen + i + buckets/2
}

// spareTables are few and large, so a sync.Pool would keep making them anew.
var spareTables = make(chan *tables, 8)

func takeTables() *tables {
	select {
	case t := <-spareTables:
		return t
	default:
		return new(tables)
	}
}

func (t *tables) release() {
	select {
	case spareTables <- t:
	default:
	}
}

// start returns the first fingerprint of the tables' i-th bucket.
func (f *finder) start(i int) item.Fingerprint { return item.Fingerprint((f.first + i) << f.shift) }

// spill returns what the cells spill onto a fingerprint.
func (f *finder) spill(fp item.Fingerprint) uint64 { return f.sums[cellAt(f.index(fp), 1)] }

// index returns where the tables have a fingerprint's bucket.
func (f *finder) index(fp item.Fingerprint) int { return int(uint16(fp >> (f.shift % 32))) }

func (f *finder) isLarge(i int) bool { return f.places[i+1] > f.places[i] }

// sumBuckets fills the sums.
func (f *finder) sumBuckets(covers []Cover) {
	for third := range slices.Chunk(f.sums[:], tableLen) {
		clear(third[:f.n])
	}
	for i := range covers {
		f.prefetchAfter(covers, i)
		f.addCoarse(&covers[i])
	}
	for half := f.n / 2; half > 0; half /= 2 {
		cells, halves := f.sums[cellAt(0, 2*half):], f.sums[cellAt(0, half):]
		for i := 0; i < f.n; i += 2 * half {
			halves[i] += cells[i]
			halves[i+half] += cells[i]
		}
	}
}

// addCoarse adds the ceilings of c to the sums.
func (f *finder) addCoarse(c *Cover) {
	if c.Ceilings.Len() == 0 {
		return
	}
	walk, end := c.Walk(), f.start(f.n)
	f.adder = adder{threshold: c.Threshold, toBucket: f.shift + 8}
	if c.Cells.Shift > 0 {
		f.inCell, f.overCap = NewCeiling(1<<c.Cells.Shift-1, math.MaxUint8), int64(c.Cells.Cap)+1
		f.levelsOverCap = 1<<8 - f.overCap
		f.toCell = int64(cellAt(0, min(1<<(uint(c.Cells.Shift)-f.shift), f.n)))
	}
	// A cell that starts before the tables covers them all.
	if c.Cells.First(f.start(0)) < f.start(0) {
		f.sums[cellAt(0, f.n)] += walk.spill(f.start(0))
	}
	for some := walk.from(f.start(0)); len(some) > 0 && some[0].Fingerprint() < end; some = walk.after(some) {
		some = some[:Before(some, end)]
		for n := f.addUsual(some); n < len(some); n += 1 + f.addUsual(some[n+1:]) {
			f.addAny(c, some[n])
		}
	}
}

// addAny is addCoarse for one ceiling. A fingerprint's sum fits 64 bits, but a bucket's may not.
func (f *finder) addAny(c *Cover, ceiling Ceiling) {
	fp, excess := ceiling.Fingerprint(), ceiling.Level().Ceiling()-c.Threshold
	i := f.index(fp)
	if c.Cells.Shift > 0 && c.Cells.First(fp) == fp {
		f.sums[i+int(f.toCell)] += c.spillOf(ceiling)
		excess -= c.spillOf(ceiling)
	}
	f.sums[i] = saturate(f.sums[i], excess)
}

// An adder has what addUsual needs to know of a cover.
type adder struct {
	threshold uint64
	// A ceiling >> toBucket is its bucket. A cell's sum is toCell after that of its first bucket.
	toBucket uint
	toCell   int64
	// Of a cell's ceiling, the mask inCell leaves only the level. Of any other it leaves more.
	inCell Ceiling
	// overCap is the lowest of the levels above the cap.
	overCap, levelsOverCap int64
}

// addUsual does the work of addAny for as long as each excess goes to one sum, and that is far from full. It returns how many it has added.
// Those of cells come in no order among the others, so it tells them apart without a branch.
//
//go:noinline
func (t *tables) addUsual(ceilings []Ceiling) int {
	toBucket, inCell, overCap, levels := t.toBucket%32, t.inCell, t.overCap, uint64(t.levelsOverCap)
	for n, c := range ceilings {
		over := int64(c&inCell) - overCap
		at := int64(uint16(c>>toBucket)) + over>>63&t.toCell
		sum := t.sums[at]
		if uint64(over) < levels || int64(sum) < 0 {
			return n
		}
		t.sums[at] = sum + c.Level().Ceiling() - t.threshold
	}
	return len(ceilings)
}

// prefetchAfter asks for about those ceilings of the next cover that are in the tables' buckets.
func (f *finder) prefetchAfter(covers []Cover, i int) {
	if i+1 < len(covers) {
		plain := covers[i+1].Ceilings.plain
		prefetch.Slice(plain[len(plain)*int(f.start(0)>>8)>>(item.FingerprintBits-8):])
	}
}

// refine deals with the tables' buckets, in turns of as many large ones as fine has room for.
func (f *finder) refine(covers []Cover) {
	var starts []int
	large, below, spills := 0, f.below, f.sums[cellAt(0, 1):][:f.n]
	for i, sum := range f.sums[:f.n] {
		if sum := saturate(sum, spills[i]); sum < f.cut {
			below = max(below, sum)
		} else {
			if large<<f.shift%len(f.fine) == 0 {
				starts = append(starts, i)
			}
			large++
		}
		f.places[i+1] = uint32(large)
	}
	f.below = below
	// A low cut makes hundreds of turns, and a cover has few ceilings in each. So covers are read only once while there is room.
	gathered, room := make([][]Peak, len(starts)), mostGathered
	if len(starts) > 1 {
		covers = slices.DeleteFunc(slices.Clone(covers), func(c Cover) bool {
			if c.Ceilings.Len() > room {
				return false
			}
			f.eachInLarge(c, 0, f.n, func(p Peak) {
				turn := int(f.places[f.index(p.Fingerprint)]) << f.shift / len(f.fine)
				gathered[turn], room = append(gathered[turn], p), room-1
			})
			return true
		})
	}
	starts = append(starts, f.n)
	for turn, excesses := range gathered {
		for _, p := range excesses {
			f.addFine(p)
		}
		for i, c := range covers {
			if len(gathered) == 1 {
				f.prefetchAfter(covers, i)
			}
			f.eachInLarge(c, starts[turn], starts[turn+1], f.addFine)
		}
		f.endTurn(starts[turn], starts[turn+1])
	}
}

// endTurn takes the peaks of the buckets from first to next-1 out of fine.
func (f *finder) endTurn(first, next int) {
	for bucket := first; bucket < next; bucket++ {
		if f.isLarge(bucket) {
			f.addSpilled(bucket)
		}
	}
	for _, fp := range f.summed {
		sum := f.fineSum(fp)
		*sum += f.spill(fp)
		if *sum >= f.cut {
			f.peaks = append(f.peaks, Peak{fp, *sum})
		} else {
			f.below = max(f.below, *sum)
		}
		*sum = 0
	}
	f.summed = f.summed[:0]
	if len(f.peaks) > 2*MaxPeaks {
		f.peaks, f.below = keepHighest(f.peaks, f.below)
		f.cut = max(f.cut, saturate(f.below, 1))
	}
}

// addSpilled deals with the fingerprints of a large bucket that have only what is spilled onto it.
func (f *finder) addSpilled(bucket int) {
	spill := f.spill(f.start(bucket))
	for fp := f.start(bucket); fp < f.start(bucket+1); fp++ {
		if *f.fineSum(fp) > 0 {
			continue
		}
		if spill < f.cut || f.spilled == mostSpilled {
			f.below = max(f.below, spill)
			return
		}
		f.summed, f.spilled = append(f.summed, fp), f.spilled+1
	}
}

// keepHighest returns at most MaxPeaks of some peaks, and raises below to the highest of the others.
func keepHighest(peaks []Peak, below uint64) ([]Peak, uint64) {
	if len(peaks) <= MaxPeaks {
		return peaks, below
	}
	excesses := make([]uint64, len(peaks))
	for i, p := range peaks {
		excesses[i] = p.Excess
	}
	slices.Sort(excesses)
	highest := excesses[len(peaks)-MaxPeaks-1]
	// Of the peaks that tie with the highest that is left out, the first are kept.
	ties, _ := slices.BinarySearch(excesses[len(peaks)-MaxPeaks:], highest+1)
	return slices.DeleteFunc(peaks, func(p Peak) bool {
		if p.Excess == highest {
			ties--
		}
		return p.Excess < highest || p.Excess == highest && ties < 0
	}), max(below, highest)
}

// eachInLarge gives the own excess of each ceiling of c in those of the buckets from first to end-1 that are large.
func (f *finder) eachInLarge(c Cover, first, end int, each func(Peak)) {
	walk, cells, limit := c.Walk(), c.Walk(), f.start(end)
	for some := walk.from(f.start(first)); len(some) > 0 && some[0].Fingerprint() < limit; some = walk.after(some) {
		some = some[:Before(some, limit)]
		for rest := f.fromLarge(some); len(rest) > 0; rest = f.fromLarge(rest[1:]) {
			fp := rest[0].Fingerprint()
			if excess, spill := rest[0].Level().Ceiling()-c.Threshold, cells.spill(fp); excess > spill {
				each(Peak{fp, excess - spill})
			}
		}
	}
}

// fromLarge returns some ceilings from the first that is in a large bucket. Such buckets are mostly rare, so it passes many ceilings at a step.
func (f *finder) fromLarge(ceilings []Ceiling) []Ceiling {
	const stride = 16
	places, shift := &f.places, (f.shift+8)%32
	for i := 0; i < len(ceilings); {
		passed := places[uint16(ceilings[i]>>shift)]
		for i+stride < len(ceilings) && places[1+int(uint16(ceilings[i+stride]>>shift))] == passed {
			i += stride
		}
		for i < len(ceilings) && places[1+int(uint16(ceilings[i]>>shift))] == passed {
			i++
		}
		if i < len(ceilings) && f.isLarge(f.index(ceilings[i].Fingerprint())) {
			return ceilings[i:]
		}
	}
	return nil
}

func (f *finder) addFine(p Peak) {
	sum := f.fineSum(p.Fingerprint)
	if *sum == 0 {
		f.summed = append(f.summed, p.Fingerprint)
	}
	*sum += p.Excess
}

func (f *finder) fineSum(fp item.Fingerprint) *uint64 {
	return &f.fine[uint16(f.places[f.index(fp)])<<f.shift+uint16(fp&(1<<f.shift-1))]
}
