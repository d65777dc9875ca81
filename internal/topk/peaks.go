package topk

import (
	"runtime"
	"slices"
	"sync"

	"github.com/fernway/treetop/internal/item"
)

// A peak is a fingerprint with the sum of its ceilings' excess over their
// thresholds. An item under it is at most that plus the sum of the thresholds.
type peak struct {
	fp     item.Fingerprint
	excess uint64
}

const (
	// maxPeaks is the most fingerprints that are ever worth opening.
	maxPeaks = 1 << 18
	// stripBits sizes the strip of fingerprints that is summed at a time, to stay in a core's cache.
	stripBits = 16
	// workerCeilings is the least work that is worth another goroutine.
	workerCeilings = 200_000
)

// findPeaks adds up covers. It returns the fingerprints whose excess is at least
// cut ≥ 1, or about maxPeaks of them, and the largest excess among all others.
//
// The sums are made afresh for every proof. That takes a few nanoseconds a
// ceiling, and leaves no running state to go wrong as branches come and go.
func findPeaks(covers []cover, bits int, cut uint64) (peaks []peak, below uint64) {
	total := 0
	for _, c := range covers {
		total += len(c.ceilings)
	}
	strips := 1 << max(0, bits-stripBits)
	workers := min(runtime.GOMAXPROCS(0), 16, strips, 1+total/workerCeilings)
	var mu sync.Mutex
	var wg sync.WaitGroup
	for w := range workers {
		wg.Go(func() {
			found, highest := sumStrips(covers, w*strips/workers, (w+1)*strips/workers, cut, maxPeaks/workers)
			mu.Lock()
			defer mu.Unlock()
			peaks, below = append(peaks, found...), max(below, highest)
		})
	}
	wg.Wait()
	return peaks, below
}

// sumStrips is findPeaks for the strips from first to end-1, and at most limit peaks.
func sumStrips(covers []cover, first, end int, cut uint64, limit int) (peaks []peak, below uint64) {
	rest := make([]cover, 0, len(covers))
	for _, c := range covers {
		if i, _ := slices.BinarySearch(c.ceilings, newCeiling(item.Fingerprint(first<<stripBits), 0)); i < len(c.ceilings) {
			rest = append(rest, cover{c.threshold, c.ceilings[i:]})
		}
	}
	sums := new([1 << stripBits]uint64)
	var touched []uint16
	for strip := first; strip < end; strip++ {
		touched = touched[:0]
		for i := range rest {
			c, n := rest[i], 0
			for ; n < len(c.ceilings) && int(c.ceilings[n].fingerprint()>>stripBits) == strip; n++ {
				at := uint16(c.ceilings[n].fingerprint())
				sums[at] += c.ceilings[n].level().Ceiling() - c.threshold
				touched = append(touched, at)
			}
			rest[i].ceilings = c.ceilings[n:]
		}
		for _, at := range touched {
			if sum := sums[at]; sum >= cut && len(peaks) < limit {
				peaks = append(peaks, peak{item.Fingerprint(strip<<stripBits | int(at)), sum})
			} else {
				below = max(below, sum)
			}
			sums[at] = 0
		}
	}
	return peaks, below
}
