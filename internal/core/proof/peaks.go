package proof

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"weak"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/sys/prefetch"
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
	sparseness = 32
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
	covers = byCells(covers)
	buckets := 1 << (width - shift)
	f := finder{tables: takeTables(), shift: uint(shift), cut: cut, n: min(buckets, tableLen)}
	defer f.release()
	for ; f.first < buckets; f.first += f.n {
		f.sumBuckets(covers)
		f.refine(covers)
	}
	return keepHighest(f.peaks, f.below)
}

// byCells returns the covers that have ceilings, in order of the size of their cells.
func byCells(covers []Cover) []Cover {
	sorted, shifts := make([]Cover, 0, len(covers)), uint64(0)
	for i := range covers {
		shifts |= 1 << covers[i].Cells.Shift
	}
	for ; shifts != 0; shifts &= shifts - 1 {
		for i := range covers {
			if c := &covers[i]; int(c.Cells.Shift) == bits.TrailingZeros64(shifts) && c.Ceilings.Len() > 0 {
				sorted = append(sorted, *c)
			}
		}
	}
	return sorted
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
	// sums has a bound on the excess of each bucket's fingerprints.
	sums [tableLen]uint64
	// A bucket is large if that reaches the cut. Places has how many before it are.
	places [tableLen + 1]uint32
	// spills has what the cells spill onto each large bucket, by its place. Until its turn has ended, that is as
	// a rise from the one before. Before there are places, it has such rises of what is still to be added to the sums.
	spills [tableLen + 1]uint64
	// fine has the sums of one turn's large buckets' fingerprints, and is 0 between turns.
	fine [tableLen]uint64
}

// spareTables are few and large, and a sync.Pool would make one for each processor. They last until the next collection.
var spareTables = make(chan weak.Pointer[tables], 8)

func takeTables() *tables {
	for {
		select {
		case spare := <-spareTables:
			if t := spare.Value(); t != nil {
				return t
			}
		default:
			return new(tables)
		}
	}
}

func (t *tables) release() {
	select {
	case spareTables <- weak.Make(t):
	default:
	}
}

// start returns the first fingerprint of the tables' i-th bucket.
func (f *finder) start(i int) item.Fingerprint { return item.Fingerprint((f.first + i) << f.shift) }

// index returns where the tables have a fingerprint's bucket.
func (f *finder) index(fp item.Fingerprint) int { return int(uint16(fp >> (f.shift % 32))) }

func (f *finder) isLarge(i int) bool { return f.places[i+1] > f.places[i] }

// cellLen returns how many of the tables' buckets are in a cell.
func (f *finder) cellLen(c Cells) int { return min(max(1<<c.Shift>>f.shift, 1), f.n) }

// sumBuckets fills the sums from some covers, in order of the size of their cells. To tell a cell's ceiling from any
// other would take longer than to add it. So all that the covers with one size add to a cell's first bucket is spilled.
func (f *finder) sumBuckets(covers []Cover) {
	clear(f.sums[:f.n])
	clear(f.spills[:f.n+1])
	var all uint64
	for i := 0; i < len(covers); {
		size := f.cellLen(covers[i].Cells)
		f.spillFirsts(size, 1)
		for ; i < len(covers) && f.cellLen(covers[i].Cells) == size; i++ {
			f.prefetchAfter(covers, i)
			all |= f.addCoarse(&covers[i])
		}
		f.spillFirsts(size, size)
	}
	for i, spill := 0, uint64(0); i < f.n; i++ {
		spill += f.spills[i]
		f.sums[i] += spill
		// A fingerprint's sum fits 64 bits, but a bucket's may not. It has at most two parts for each size.
		if all > math.MaxUint64/(2*(tableBits+1)) {
			f.sums[i] = math.MaxUint64
		}
	}
}

// spillFirsts takes the sum out of the first bucket of each cell of some size, and spills it onto so many buckets.
func (f *finder) spillFirsts(size, onto int) {
	for i := 0; i < f.n && size > 1; i += size {
		f.spills[i] += f.sums[i]
		f.spills[i+onto] -= f.sums[i]
		f.sums[i] = 0
	}
}

// addCoarse adds the ceilings of c to the sums, and returns every bit that one of those has had.
func (f *finder) addCoarse(c *Cover) (all uint64) {
	walk, end := c.Walk(), f.start(f.n)
	// A cell may start before the tables.
	if c.Cells.First(f.start(0)) < f.start(0) {
		f.sums[0] += walk.spill(f.start(0))
	}
	for some := walk.from(f.start(0)); len(some) > 0 && some[0].Fingerprint() < end; some = walk.after(some) {
		all |= addExcess(&f.sums, some[:Before(some, end)], c.Threshold, f.shift)
	}
	return all | f.sums[0]
}

// addExcess is most of a search. Kept apart, its loop stays in registers.
//
//go:noinline
func addExcess(sums *[tableLen]uint64, ceilings []Ceiling, threshold uint64, shift uint) (all uint64) {
	scale := uint64(1) << (32 - 8) >> shift // quicker than a shift by a variable
	_ = sums[0]
	for _, c := range ceilings {
		i := uint16(uint64(c) * scale >> 32)
		sum := sums[i] + c.Level().Ceiling() - threshold
		sums[i], all = sum, all|sum
	}
	return all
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
	large, below := 0, f.below
	for i, sum := range f.sums[:f.n] {
		if sum < f.cut {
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
	if large == 0 {
		return
	}
	// The first turn takes in the cells that start before its first large bucket.
	starts[0] = 0
	clear(f.spills[:large+1])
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
			f.spills[f.places[bucket]+1] += f.spills[f.places[bucket]]
			f.addSpilled(bucket)
		}
	}
	for _, fp := range f.summed {
		sum := f.fineSum(fp)
		*sum += f.spills[f.places[f.index(fp)]]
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
	spill := f.spills[f.places[bucket]]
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

// eachInLarge gives the own excess of each ceiling of c in those of the buckets from first to end-1 that
// are large. It adds to the spills those of the cells that start there.
func (f *finder) eachInLarge(c Cover, first, end int, each func(Peak)) {
	walk, limit, size := c.Walk(), f.start(end), f.cellLen(c.Cells)
	cell, spill := c.Cells.First(f.start(first)), walk.spill(f.start(first))
	if first == 0 && cell < f.start(0) {
		f.spills[0] += spill
	}
	for some := walk.from(f.start(first)); len(some) > 0 && some[0].Fingerprint() < limit; some = walk.after(some) {
		for rest := f.nearLarge(some[:Before(some, limit)], size); len(rest) > 0; rest = f.nearLarge(rest[1:], size) {
			fp, excess := rest[0].Fingerprint(), rest[0].Level().Ceiling()-c.Threshold
			if c.Cells.Shift > 0 && c.Cells.First(fp) == fp {
				cell, spill = fp, c.spillOf(rest[0])
				f.spills[f.places[f.index(fp)]] += spill
				f.spills[f.places[f.index(fp)+size]] -= spill
			}
			if c.Cells.First(fp) == cell {
				excess -= min(excess, spill)
			}
			if excess > 0 && f.isLarge(f.index(fp)) {
				each(Peak{fp, excess})
			}
		}
	}
}

// nearLarge returns some ceilings from the first that has a large bucket between itself and the end
// of its cell of some size. Such buckets are mostly rare, so it passes many ceilings at a step.
func (f *finder) nearLarge(ceilings []Ceiling, size int) []Ceiling {
	const stride = 16
	places, shift := &f.places, f.shift%32
	// through returns how many buckets are large up to the end of a ceiling's cell.
	through := func(c Ceiling) uint32 { return places[1+int(uint16(c.Fingerprint()>>shift)|uint16(size-1))] }
	for i := 0; i < len(ceilings); {
		passed := places[f.index(ceilings[i].Fingerprint())]
		if through(ceilings[i]) > passed {
			return ceilings[i:]
		}
		for i+stride < len(ceilings) && through(ceilings[i+stride]) == passed {
			i += stride
		}
		for i < len(ceilings) && through(ceilings[i]) == passed {
			i++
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
