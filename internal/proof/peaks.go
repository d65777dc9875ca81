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
// then summed by fingerprint.

// A Peak is a fingerprint with the sum of its ceilings' excess over their thresholds.
type Peak struct {
	Fingerprint item.Fingerprint
	Excess      uint64
}

func byFingerprint(a, b Peak) int { return cmp.Compare(a.Fingerprint, b.Fingerprint) }

// MaxPeaks is the most fingerprints that are ever worth opening.
const MaxPeaks = 1 << 18

// These set only the speed.
const (
	// tableBits sizes the tables of sums, to stay in a core's cache.
	tableBits = 16
	// With sparseness buckets for each ceiling of a mean branch, chance alone brings few to the cut.
	sparseness = 64
	// workerCeilings is the least work that is worth another goroutine, which must visit every branch again.
	workerCeilings = 2_000_000
)

// findPeaks is Sum.Peaks for some covers. Each worker takes a range of the buckets.
func findPeaks(covers []Cover, width int, cut uint64) (peaks []Peak, below uint64) {
	total := 0
	for _, c := range covers {
		total += c.Ceilings.Len()
	}
	wanted := min(total, max(1<<tableBits-1, sparseness*total/max(1, len(covers))))
	shift := min(max(width-bits.Len(uint(wanted)), 0), tableBits)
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
}

// tables are for up to 2^tableBits consecutive buckets, by the low bits of their numbers. All sums are 0 between uses.
type tables struct {
	// coarse has each bucket's sum. The bucket is large if that reaches the cut, and ahead says how far it is to the next that is.
	coarse [1 << tableBits]uint64
	ahead  [1 << tableBits]uint16
	// fine has the sums of some large buckets' fingerprints, each bucket's from its place. summed lists those fingerprints.
	fine   [1 << tableBits]uint64
	places [1 << tableBits]uint16
	summed []item.Fingerprint
}

var tablesPool = sync.Pool{New: func() any { return new(tables) }}

// search looks in the buckets from first to end-1, one table of them at a time.
func (f *finder) search(covers []Cover, first, end int) {
	for first < end {
		next := min(end, first+len(f.coarse))
		for _, c := range covers {
			f.addCoarse(c, first, next)
		}
		for first < next {
			first = f.refine(covers, first, next)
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

// refine deals with the buckets from first on, until fine is full or they reach the
// end. It returns the first bucket that is left.
func (f *finder) refine(covers []Cover, first, end int) (next int) {
	used := 0
	for next = first; next < end && used < len(f.fine); next++ {
		if sum := f.coarse[uint16(next)]; sum >= f.cut {
			f.places[uint16(next)], used = uint16(used), used+1<<f.shift
		} else {
			f.below = max(f.below, sum)
		}
	}
	for bucket, large := next-1, next; bucket >= first; bucket-- {
		if f.coarse[uint16(bucket)] >= f.cut {
			large = bucket
		}
		f.ahead[uint16(bucket)], f.coarse[uint16(bucket)] = uint16(large-bucket), 0
	}
	for i := 0; used > 0 && i < len(covers); i++ {
		f.addFine(covers[i], first, next)
	}
	for _, fp := range f.summed {
		sum := f.fineSum(fp)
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
	return next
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

// addFine adds up the ceilings of c in those of the buckets from first to end-1 that are large.
func (f *finder) addFine(c Cover, first, end int) {
	walk := c.Walk()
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
		sum := f.fineSum(fp)
		if *sum == 0 {
			f.summed = append(f.summed, fp)
		}
		*sum += rest[0].Level().Ceiling() - c.Threshold
		rest = walk.from(fp + 1)
	}
}

func (f *finder) fineSum(fp item.Fingerprint) *uint64 {
	return &f.fine[f.places[uint16(fp>>f.shift)]+uint16(fp&(1<<f.shift-1))]
}
