package proof

import (
	"runtime"
	"slices"
	"sync"

	"github.com/fernway/treetop/internal/item"
)

// A Sum is what the bounds of all branches add up to. It is made afresh for
// every proof, so no running total can go wrong as branches come and go.
type Sum struct {
	names *Names
	bits  int
	// branches has nil for a branch of which nothing is known.
	branches []*Bounds
	// lower[i] ≤ the total of the i-th name ≤ upper[i].
	lower, upper []uint64

	// The total of an item that is not named is at most floor, the sum of the
	// thresholds, plus the sum of its fingerprint's excess in covers.
	covers []Cover
	floor  uint64
	// peaks has some fingerprints' excess, and below bounds that of all others.
	peaks  []Peak
	below  uint64
	peaked bool
}

// A Peak is a fingerprint with the sum of its ceilings' excess over their thresholds.
type Peak struct {
	Fingerprint item.Fingerprint
	Excess      uint64
}

// Add sums the bounds of the branches, whose fingerprints all have so many bits.
// The names need not be those that the branches were asked for.
func Add(names *Names, branches []*Bounds, bits int) *Sum {
	s := &Sum{
		names: names, bits: bits, branches: slices.Clone(branches), covers: make([]Cover, len(branches)),
		lower: make([]uint64, names.Len()), upper: make([]uint64, names.Len()),
	}
	for b, bounds := range branches {
		if bounds != nil {
			s.addNamed(bounds)
			s.covers[b] = bounds.Beyond(names)
			s.floor += bounds.Threshold
		}
	}
	return s
}

func (s *Sum) addNamed(b *Bounds) {
	if b.Names.Equal(s.names) {
		for i, value := range b.Values {
			s.lower[i] += value
			s.upper[i] += value
		}
		return
	}
	Join(b.Names, s.names, func(i, j int) {
		if i >= 0 && j >= 0 {
			s.lower[j] += b.Values[i]
			s.upper[j] += b.Values[i]
		} else if j >= 0 {
			s.upper[j] += b.Threshold + b.Excess(s.names.ids[j].Fingerprint(s.bits))
		}
	})
}

// Names returns the items that are summed one by one.
func (s *Sum) Names() *Names { return s.names }

// Named bounds the total of the i-th name.
func (s *Sum) Named(i int) (lower, upper uint64) { return s.lower[i], s.upper[i] }

// Cover returns a branch's cover for the items that are not named. The caller must not change it.
func (s *Sum) Cover(b int) Cover { return s.covers[b] }

// Peaks returns the fingerprints whose excess is at least cut ≥ 1, or about
// MaxPeaks of them, and the largest excess among all others.
func (s *Sum) Peaks(cut uint64) (peaks []Peak, below uint64) {
	if !s.peaked || s.below >= cut {
		s.peaks, s.below = findPeaks(s.covers, s.bits, cut)
		s.peaked = true
	}
	return slices.Clone(s.peaks), s.below
}

const (
	// MaxPeaks is the most fingerprints that are ever worth opening.
	MaxPeaks = 1 << 18
	// stripBits sizes the strip of fingerprints that is summed at a time, to stay in a core's cache.
	stripBits = 16
	// workerCeilings is the least work that is worth another goroutine.
	workerCeilings = 200_000
)

func findPeaks(covers []Cover, bits int, cut uint64) (peaks []Peak, below uint64) {
	total := 0
	for _, c := range covers {
		total += len(c.Ceilings)
	}
	strips := 1 << max(0, bits-stripBits)
	workers := min(runtime.GOMAXPROCS(0), 16, strips, 1+total/workerCeilings)
	found, highest := make([][]Peak, workers), make([]uint64, workers)
	var wg sync.WaitGroup
	for w := range workers {
		wg.Go(func() {
			found[w], highest[w] = sumStrips(covers, w*strips/workers, (w+1)*strips/workers, cut, MaxPeaks/workers)
		})
	}
	wg.Wait()
	return slices.Concat(found...), slices.Max(highest)
}

// A strip's sums are all 0 while it is in the pool.
var stripPool = sync.Pool{New: func() any { return new([1 << stripBits]uint64) }}

// sumStrips is findPeaks for the strips from first to end-1, and at most limit peaks.
func sumStrips(covers []Cover, first, end int, cut uint64, limit int) (peaks []Peak, below uint64) {
	rest := make([]Cover, 0, len(covers))
	for _, c := range covers {
		if i, _ := slices.BinarySearch(c.Ceilings, NewCeiling(item.Fingerprint(first<<stripBits), 0)); i < len(c.Ceilings) {
			rest = append(rest, Cover{c.Threshold, c.Ceilings[i:]})
		}
	}
	sums := stripPool.Get().(*[1 << stripBits]uint64)
	defer stripPool.Put(sums)
	var touched []uint16
	for strip := first; strip < end; strip++ {
		touched = touched[:0]
		for i := range rest {
			c, n := rest[i], 0
			for ; n < len(c.Ceilings) && int(c.Ceilings[n].Fingerprint()>>stripBits) == strip; n++ {
				at := uint16(c.Ceilings[n].Fingerprint())
				sums[at] += c.Ceilings[n].Level().Ceiling() - c.Threshold
				touched = append(touched, at)
			}
			rest[i].Ceilings = c.Ceilings[n:]
		}
		for _, at := range touched {
			if sum := sums[at]; sum >= cut && len(peaks) < limit {
				peaks = append(peaks, Peak{item.Fingerprint(strip<<stripBits | int(at)), sum})
			} else {
				below = max(below, sum)
			}
			sums[at] = 0
		}
	}
	return peaks, below
}
