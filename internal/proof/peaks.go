package proof

import (
	"cmp"
	"math/bits"
	"runtime"
	"slices"
	"sync"

	"github.com/fernway/treetop/internal/item"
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
	// With sparseness buckets for each ceiling of a mean branch, chance alone brings few to the cut.
	sparseness = 64
	// workerCeilings is the least work that is worth another goroutine, which must visit every branch again.
	workerCeilings = 2_000_000
	// mostGathered bounds the memory of the ceilings that wait for their turn.
	mostGathered = 1 << 19
)

// findPeaks is Sum.Peaks for some covers. Each worker takes a range of the buckets.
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
	workers := min(runtime.GOMAXPROCS(0), 16, buckets, 1+total/workerCeilings)
	found, belows := make([][]Peak, workers), make([]uint64, workers)
	var wg sync.WaitGroup
	for w := range workers {
		wg.Go(func() {
			f := finder{tables: tablesPool.Get().(*tables), shift: uint(shift), cut: cut}
			f.search(covers, w*buckets/workers, (w+1)*buckets/workers)
			found[w], belows[w] = f.peaks, f.below
			tablesPool.Put(f.tables)
		})
	}
	wg.Wait()
	return keepHighest(slices.Concat(found...), slices.Max(belows))
}

// A finder gathers the peaks of some buckets. A fingerprint's bucket is fingerprint >> shift.
type finder struct {
	*tables
	shift uint
	cut   uint64

	peaks []Peak
	below uint64
	// spilled counts the fingerprints that reach the cut by what is spilled alone.
	spilled int
}

// tables are for up to 2^tableBits consecutive buckets, by the low bits of their numbers. All sums are 0 between uses.
type tables struct {
	// coarse has each bucket's sum. The bucket is large if that reaches the cut, and ahead says how far it is to the next that is.
	coarse [1 << tableBits]uint64
	ahead  [1 << tableBits]uint16
	// spills has what the cells spill onto each bucket, which the other sums leave out. At first each is its rise from the one before.
	spills [1 << tableBits]uint64
	// fine has the sums of one turn's large buckets' fingerprints. A bucket's place is its number among the large ones. summed lists those fingerprints.
	fine   [1 << tableBits]uint64
	places [1 << tableBits]uint16
	summed []item.Fingerprint
}

var tablesPool = sync.Pool{New: func() any { return new(tables) }}

// search looks in the buckets from first to end-1, one table of them at a time.
func (f *finder) search(covers []Cover, first, end int) {
	for first < end {
		next := min(end, first+len(f.coarse))
		celled := false
		for _, c := range covers {
			if c.Cells.Shift > 0 {
				celled = true
				f.addCelled(c, first, next)
			} else {
				f.addCoarse(c, first, next)
			}
		}
		for bucket, spill := first, uint64(0); celled && bucket < next; bucket++ {
			at := uint16(bucket)
			spill += f.spills[at]
			f.spills[at], f.coarse[at] = spill, saturate(f.coarse[at], spill)
		}
		f.refine(covers, first, next)
		first = next
		if celled {
			clear(f.spills[:])
		}
	}
}

// start returns a bucket's first fingerprint.
func (f *finder) start(bucket int) item.Fingerprint { return item.Fingerprint(bucket << f.shift) }

// addCoarse adds up the ceilings of c in the buckets from first to end-1.
func (f *finder) addCoarse(c Cover, first, end int) {
	coarse, shift, walk := &f.coarse, f.shift%32, c.Walk()
	for rest := walk.from(f.start(first)); len(rest) > 0; rest = walk.from(rest[len(rest)-1].Fingerprint() + 1) {
		for _, ceiling := range rest {
			bucket := ceiling.Fingerprint() >> shift
			if int(bucket) >= end {
				return
			}
			coarse[uint16(bucket)] = saturate(coarse[uint16(bucket)], ceiling.Level().Ceiling()-c.Threshold)
		}
	}
}

// addCelled is addCoarse for a cover with cells. The first cell may start before the first bucket.
func (f *finder) addCelled(c Cover, first, end int) {
	walk, cell, spill := c.Walk(), item.Fingerprint(0), uint64(0)
	for rest := walk.from(c.Cells.First(f.start(first))); len(rest) > 0; rest = walk.from(rest[len(rest)-1].Fingerprint() + 1) {
		for _, ceiling := range rest {
			fp := ceiling.Fingerprint()
			at := int(fp >> f.shift)
			if at >= end {
				return
			}
			if start := c.Cells.First(fp); start == fp {
				cell, spill = fp, c.spillOf(ceiling)
				f.spills[uint16(max(at, first))] += spill
				if after := at + 1<<(uint(c.Cells.Shift)-f.shift); after < end {
					f.spills[uint16(after)] -= spill
				}
			} else if start != cell {
				spill = 0
			}
			if excess := ceiling.Level().Ceiling() - c.Threshold; excess > spill && at >= first {
				f.coarse[uint16(at)] = saturate(f.coarse[uint16(at)], excess-spill)
			}
		}
	}
}

// refine deals with the buckets from first to end-1, in turns of as many large ones as fine has room for.
func (f *finder) refine(covers []Cover, first, end int) {
	var starts []int
	for bucket, used := first, 0; bucket < end; bucket++ {
		if sum := f.coarse[uint16(bucket)]; sum >= f.cut {
			if used<<f.shift%len(f.fine) == 0 {
				starts = append(starts, bucket)
			}
			f.places[uint16(bucket)], used = uint16(used), used+1
		} else {
			f.below = max(f.below, sum)
		}
	}
	for bucket, large := end-1, end; bucket >= first; bucket-- {
		if f.coarse[uint16(bucket)] >= f.cut {
			large = bucket
		}
		f.ahead[uint16(bucket)], f.coarse[uint16(bucket)] = uint16(large-bucket), 0
	}
	// A low cut makes hundreds of turns, and a cover has few ceilings in each. So covers are read only once while there is room.
	gathered, room := make([][]Peak, len(starts)), mostGathered
	if len(starts) > 1 {
		covers = slices.DeleteFunc(slices.Clone(covers), func(c Cover) bool {
			if c.Ceilings.Len() > room {
				return false
			}
			f.eachInLarge(c, first, end, func(p Peak) {
				turn := int(f.places[uint16(p.Fingerprint>>f.shift)]) << f.shift / len(f.fine)
				gathered[turn], room = append(gathered[turn], p), room-1
			})
			return true
		})
	}
	starts = append(starts, end)
	for turn, excesses := range gathered {
		for _, p := range excesses {
			f.addFine(p)
		}
		for _, c := range covers {
			f.eachInLarge(c, starts[turn], starts[turn+1], f.addFine)
		}
		f.endTurn(starts[turn], starts[turn+1])
	}
}

// endTurn takes the peaks of the buckets from first to next-1 out of fine.
func (f *finder) endTurn(first, next int) {
	for bucket := first; bucket < next; bucket += max(1, int(f.ahead[uint16(bucket)])) {
		if f.ahead[uint16(bucket)] == 0 {
			f.addSpilled(bucket)
		}
	}
	for _, fp := range f.summed {
		sum := f.fineSum(fp)
		*sum += f.spills[uint16(fp>>f.shift)]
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
	spill := f.spills[uint16(bucket)]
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
	walk, cells := c.Walk(), c.Walk()
	for rest := walk.from(f.start(first + int(f.ahead[uint16(first)]))); len(rest) > 0; {
		fp := rest[0].Fingerprint()
		bucket := int(fp >> f.shift)
		if bucket >= end {
			return
		}
		if ahead := int(f.ahead[uint16(bucket)]); ahead > 0 {
			rest = walk.from(f.start(bucket + ahead))
			continue
		}
		if excess, spill := rest[0].Level().Ceiling()-c.Threshold, cells.spill(fp); excess > spill {
			each(Peak{fp, excess - spill})
		}
		rest = walk.from(fp + 1)
	}
}

func (f *finder) addFine(p Peak) {
	sum := f.fineSum(p.Fingerprint)
	if *sum == 0 {
		f.summed = append(f.summed, p.Fingerprint)
	}
	*sum += p.Excess
}

func (f *finder) fineSum(fp item.Fingerprint) *uint64 {
	return &f.fine[f.places[uint16(fp>>f.shift)]<<f.shift+uint16(fp&(1<<f.shift-1))]
}
