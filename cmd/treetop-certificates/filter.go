package main

import (
	"fmt"
	"math"

	"github.com/fernway/treetop/internal/item"
)

// A filter has one ceiling for each cell, which is a range of fingerprints. The items in a cell are Poisson.
type filter struct {
	name string
	// Cells grow by so many octaves at a time, and their levels are rounded up to one of the strides.
	octaves float64
	strides []int
	// rice means the code of wire.Pack, in place of the entropy.
	rice bool
}

func riceBits(mean float64) float64 {
	best, q := math.Inf(1), mean/(1+mean)
	for order := range 24 {
		best, q = min(best, float64(order)+1/(1-q)), q*q
	}
	return best
}

func (k filter) options(h *item.Histogram, fair float64) (all []option) {
	for t := range item.Levels - 32 {
		base, n := float64(item.Level(t).Ceiling()), float64(h.Above(item.Level(t)))
		all = append(all, option{ceilingBytes(n), base, n})
		if n < 100 || base > 40*fair || base > 0 && base < fair/100 {
			continue
		}
		for _, stride := range k.strides {
			top := t + 16/stride*stride
			large := float64(h.Above(item.Level(top)))
			for bits := math.Ceil(math.Log2(n / 2)); bits < min(24, math.Log2(n)+9); bits += k.octaves {
				cells, above := math.Exp2(bits), n-large
				below := math.Exp(-above / cells)
				empty, mean, entropy, steps := below, below*base, -below*math.Log2(below), 0.0
				for l := t + stride; l <= top; l += stride {
					for i := range stride {
						above -= float64(h[l-i])
					}
					p := math.Exp(-above/cells) - below
					if p > 0 {
						below, mean, entropy = below+p, mean+p*float64(item.Level(l).Ceiling()), entropy-p*math.Log2(p)
						steps += p * float64((l-t)/stride-1)
					}
				}
				if k.rice && empty < 1 {
					entropy = (1 - empty) * (riceBits(empty/(1-empty)) + riceBits(steps/(1-empty)))
				}
				all = append(all, option{cells*entropy/8 + ceilingBytes(large), mean, cells*(1-empty) + large})
			}
		}
	}
	return all
}

func (f *fleet) filters() {
	for _, kind := range []filter{
		{"thresholds alone", 1, nil, true},
		{"cells of 2^n, Rice", 1, []int{1}, true},
		{"cells of 2^n, Rice, coarse levels", 1, []int{1, 2, 4}, true},
		{"cells of 2^n, entropy, coarse levels", 1, []int{1, 2, 4}, false},
		{"any cells, entropy, coarse levels", 0.25, []int{1, 2, 4}, false},
	} {
		options := make([][]option, len(f.histograms))
		parallel(len(options), func(b int) { options[b] = kind.options(f.histograms[b], float64(f.tau)/float64(len(options))) })
		fmt.Printf("  %-38s", kind.name)
		for _, alpha := range []float64{0.5, 0.65, 0.8} {
			seconds, chosen := f.shortest(options, alpha*float64(f.tau))
			var bytes, numbers float64
			for b, i := range chosen {
				bytes, numbers = bytes+options[b][i].bytes, numbers+options[b][i].numbers
			}
			fmt.Printf(" | %.2f: %6.1f KB, fleet %4.0f MB %4.0fM", alpha, 16*seconds, bytes/1e6, numbers/1e6)
		}
		fmt.Println()
	}
}
