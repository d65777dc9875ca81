package proof

import (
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

// MaxPeaks is the most fingerprints that are ever worth opening.
const MaxPeaks = 1 << 18

// These set only the speed.
const (
	// tableBits sizes the tables of sums, to stay in a core's cache.
	tableBits = 16
	// With sparseness buckets for each ceiling of a mean branch, chance alone brings few to the cut.
	sparseness = 64
	// workerCeilings is the least work that is worth another goroutine.
	workerCeilings = 400_000
)

// findPeaks is Sum.Peaks for some covers.
func findPeaks(covers []Cover, width int, cut uint64) (peaks []Peak, below uint64) {
	total := 0
	for _, c := range covers {
		total += len(c.Ceilings)
	}
	wanted := min(total, max(1<<tableBits-1, sparseness*total/max(1, len(covers))))
	f := finder{shift: min(max(width-bits.Len(uint(wanted)), 0), tableBits), cut: cut}
	n := min(runtime.GOMAXPROCS(0), 16, 1+total/workerCeilings)
	for i := range n {
		w := worker{tablesPool.Get().(*tables), slices.Clone(covers[i*len(covers)/n : (i+1)*len(covers)/n]), nil}
		defer tablesPool.Put(w.tables)
		f.workers = append(f.workers, &w)
	}
	f.tables = f.workers[0].tables
	for first, buckets := 0, 1<<(width-f.shift); first < buckets; {
		end := min(buckets, first+len(f.coarse))
		f.sumBuckets(first, end)
		for first < end {
			first = f.refine(first, end)
		}
	}
	return f.peaks, f.below
}

// A finder goes through the buckets one table at a time. A fingerprint's bucket is fingerprint >> shift.
type finder struct {
	shift   int
	cut     uint64
	workers []*worker
	// Its tables are those of the first worker, to which the sums of the others are added.
	*tables

	peaks []Peak
	below uint64
}

// A worker sums the covers of some branches.
type worker struct {
	*tables
	// rest has their ceilings that no table has taken yet, and taken those of this table that are yet to be refined.
	rest, taken []Cover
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

// inParallel does something with each worker.
func (f *finder) inParallel(do func(*worker)) {
	var wg sync.WaitGroup
	for _, w := range f.workers[1:] {
		wg.Go(func() { do(w) })
	}
	do(f.workers[0])
	wg.Wait()
}

// sumBuckets fills coarse for the buckets from first to end-1.
func (f *finder) sumBuckets(first, end int) {
	f.inParallel(func(w *worker) {
		w.taken = slices.Grow(w.taken[:0], len(w.rest))
		for i, c := range w.rest {
			n := w.addCoarse(c, f.shift, end)
			w.taken, w.rest[i].Ceilings = append(w.taken, Cover{c.Threshold, c.Ceilings[:n]}), c.Ceilings[n:]
		}
	})
	for _, w := range f.workers[1:] {
		for at := range end - first {
			f.coarse[at], w.coarse[at] = saturate(f.coarse[at], w.coarse[at]), 0
		}
	}
}

// addCoarse adds up the ceilings of c in the buckets before end, and returns how many they are.
func (t *tables) addCoarse(c Cover, shift, end int) int {
	for n, ceiling := range c.Ceilings {
		bucket := ceiling.Fingerprint() >> (shift & 31)
		if int(bucket) >= end {
			return n
		}
		t.coarse[uint16(bucket)] = saturate(t.coarse[uint16(bucket)], ceiling.Level().Ceiling()-c.Threshold)
	}
	return len(c.Ceilings)
}

// refine deals with the buckets from first on, until fine is full or they reach the end. It returns the first that is left.
func (f *finder) refine(first, end int) (next int) {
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
	if used > 0 {
		f.sumFingerprints(next)
	}
	for _, fp := range f.summed {
		if sum := f.takeFine(f.tables, fp); sum >= f.cut && len(f.peaks) < MaxPeaks {
			f.peaks = append(f.peaks, Peak{fp, sum})
		} else {
			f.below = max(f.below, sum)
		}
	}
	f.summed = f.summed[:0]
	return next
}

// sumFingerprints fills fine for the large buckets before end.
func (f *finder) sumFingerprints(end int) {
	f.inParallel(func(w *worker) {
		for i, c := range w.taken {
			rest := c.Ceilings
			for len(rest) > 0 && int(rest[0].Fingerprint()>>f.shift) < end {
				fp := rest[0].Fingerprint()
				if ahead := item.Fingerprint(f.ahead[uint16(fp>>f.shift)]); ahead > 0 {
					rest = rest[Before(rest, (fp>>f.shift+ahead)<<f.shift):]
				} else {
					f.addFine(w.tables, fp, rest[0].Level().Ceiling()-c.Threshold)
					rest = rest[1:]
				}
			}
			w.taken[i].Ceilings = rest
		}
	})
	for _, w := range f.workers[1:] {
		for _, fp := range w.summed {
			f.addFine(f.tables, fp, f.takeFine(w.tables, fp))
		}
		w.summed = w.summed[:0]
	}
}

func (f *finder) addFine(t *tables, fp item.Fingerprint, excess uint64) {
	sum := &t.fine[f.place(fp)]
	if *sum == 0 {
		t.summed = append(t.summed, fp)
	}
	*sum += excess
}

func (f *finder) takeFine(t *tables, fp item.Fingerprint) (sum uint64) {
	sum, t.fine[f.place(fp)] = t.fine[f.place(fp)], 0
	return sum
}

// place returns where a fingerprint of a large bucket is in fine.
func (f *finder) place(fp item.Fingerprint) uint16 {
	return f.places[uint16(fp>>f.shift)] + uint16(fp&(1<<f.shift-1))
}
