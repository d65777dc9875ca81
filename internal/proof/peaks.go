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
// fingerprint's sum is above its bucket's, and only the buckets that reach the cut are
// then summed by fingerprint.

// A Peak is a fingerprint with the sum of its ceilings' excess over their thresholds.
type Peak struct {
	Fingerprint item.Fingerprint
	Excess      uint64
}

const (
	// MaxPeaks is the most fingerprints that are ever worth opening.
	MaxPeaks = 1 << 18
	// tableBits sizes the tables of sums, to stay in a core's cache.
	tableBits = 16
	// workerCeilings is the least work that is worth another goroutine.
	workerCeilings = 500_000
)

// findPeaks is Sum.Peaks for some covers. Each worker takes a range of the buckets.
func findPeaks(covers []Cover, width int, cut uint64) (peaks []Peak, below uint64) {
	total := 0
	for _, c := range covers {
		total += len(c.Ceilings)
	}
	// There are about as many buckets as ceilings, if the tables allow.
	shift := max(0, width-tableBits, min(tableBits, width-bits.Len(uint(total))))
	count := 1 << (width - shift)
	workers := min(runtime.GOMAXPROCS(0), 16, count, 1+total/workerCeilings)
	found, belows := make([][]Peak, workers), make([]uint64, workers)
	var wg sync.WaitGroup
	for w := range workers {
		wg.Go(func() {
			b := bucketsPool.Get().(*buckets)
			defer bucketsPool.Put(b)
			b.shift, b.first, b.end = shift, w*count/workers, (w+1)*count/workers
			found[w], belows[w] = b.peaks(covers, cut, MaxPeaks/workers)
		})
	}
	wg.Wait()
	return slices.Concat(found...), slices.Max(belows)
}

// buckets sums the fingerprints whose bucket, fingerprint >> shift, is from first to end-1.
type buckets struct {
	shift, first, end int
	// coarse has the sum of each bucket.
	coarse [1 << tableBits]uint64
	// large marks those that reach the cut. It is quicker to read than coarse.
	large [1 << tableBits]bool
	// fine has the sums of the fingerprints of some large buckets, each bucket's from its place. It is all 0 between uses.
	fine   [1 << tableBits]uint64
	places [1 << tableBits]uint16
	// summed has the fingerprints that are in fine.
	summed []item.Fingerprint
}

var bucketsPool = sync.Pool{New: func() any { return new(buckets) }}

// peaks is findPeaks for these buckets, with at most limit peaks.
func (b *buckets) peaks(all []Cover, cut uint64, limit int) (peaks []Peak, below uint64) {
	covers := make([]Cover, 0, len(all))
	clear(b.coarse[b.first:b.end])
	for _, c := range all {
		if b.first > 0 {
			i, _ := slices.BinarySearch(c.Ceilings, NewCeiling(item.Fingerprint(b.first<<b.shift), 0))
			c.Ceilings = c.Ceilings[i:]
		}
		if c.Ceilings = c.Ceilings[:b.addCoarse(c)]; len(c.Ceilings) > 0 {
			covers = append(covers, c)
		}
	}
	for next := b.first; next < b.end; {
		// Each turn takes as many large buckets as fine has room for.
		used := 0
		for ; next < b.end && used < len(b.fine); next++ {
			if b.large[next] = b.coarse[next] >= cut; b.large[next] {
				b.places[next], used = uint16(used), used+1<<b.shift
			} else {
				below = max(below, b.coarse[next])
			}
		}
		b.summed = b.summed[:0]
		for i := 0; used > 0 && i < len(covers); i++ {
			covers[i].Ceilings = covers[i].Ceilings[b.addFine(covers[i], next):]
		}
		for _, fp := range b.summed {
			sum := b.fineSum(fp)
			if *sum >= cut && len(peaks) < limit {
				peaks = append(peaks, Peak{fp, *sum})
			} else {
				below = max(below, *sum)
			}
			*sum = 0
		}
	}
	return peaks, below
}

// addCoarse adds up the ceilings of c that come before the end, and returns how many they are.
func (b *buckets) addCoarse(c Cover) int {
	shift, end := b.shift&31, item.Fingerprint(b.end)
	for n, ceiling := range c.Ceilings {
		bucket := ceiling.Fingerprint() >> shift
		if bucket >= end {
			return n
		}
		sum := &b.coarse[uint16(bucket)]
		*sum = saturate(*sum, ceiling.Level().Ceiling()-c.Threshold)
	}
	return len(c.Ceilings)
}

// addFine adds up the ceilings of c that are in large buckets before end, and returns how many it has passed.
func (b *buckets) addFine(c Cover, end int) int {
	shift := b.shift & 31
	for n, ceiling := range c.Ceilings {
		fp := ceiling.Fingerprint()
		if int(fp>>shift) >= end {
			return n
		} else if b.large[uint16(fp>>shift)] {
			sum := b.fineSum(fp)
			if *sum == 0 {
				b.summed = append(b.summed, fp)
			}
			*sum += ceiling.Level().Ceiling() - c.Threshold
		}
	}
	return len(c.Ceilings)
}

func (b *buckets) fineSum(fp item.Fingerprint) *uint64 {
	shift := b.shift & 31
	return &b.fine[b.places[uint16(fp>>shift)]+uint16(fp&(1<<shift-1))]
}
