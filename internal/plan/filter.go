package plan

import (
	"math"
	"os"

	"github.com/fernway/treetop/internal/item"
)

// useFilters is an experiment: cells so few that they collide, in place of a census.
var useFilters = os.Getenv("TREETOP_FILTERS") != ""

// A filter is one way to bound a branch's small items. Mean is what it adds to the bound of a random id.
type filter struct {
	bytes, mean float64
	level, cap  item.Level
	shift       uint8
}

func riceBits(mean float64) float64 {
	best, q := math.Inf(1), mean/(1+mean)
	for order := range 12 {
		best, q = min(best, float64(order)+1/(1-q)), q*q
	}
	return best
}

func (c *curve) filters(fair float64) (all []filter) {
	for t := range item.Level(item.Levels - 32) {
		base, n, top := float64(t.Ceiling()), float64(c.count[t]), t+12
		all = append(all, filter{ceilingBytes(n, 24) - n/6, base, t, 0, 0})
		if n < 100 || base > 20*fair || base < fair/50-1 || t > 8 && t%2 == 1 {
			continue
		}
		large := float64(c.count[top])
		for bits := math.Ceil(math.Log2(n)); bits < min(22, math.Log2(n)+8); bits++ {
			cells := math.Exp2(bits)
			below := math.Exp((large - n) / cells)
			empty, mean, steps := below, below*base, 0.0
			for l := t + 1; l <= top; l++ {
				p := math.Exp((large-float64(c.count[l]))/cells) - below
				below, mean, steps = below+p, mean+p*float64(l.Ceiling()), steps+p*float64(l-t-1)
			}
			if empty < 1 {
				bytes := cells * (1 - empty) * (riceBits(empty/(1-empty)) + riceBits(steps/(1-empty))) / 8
				all = append(all, filter{bytes + ceilingBytes(large, 24), mean, t, top, uint8(24 - bits)})
			}
		}
	}
	return all
}

// filtered gives every link the same time, and each the tightest filter that it can send in that.
func (q *Query) filtered(plain split, tau float64, limit uint64) split {
	options, rates := make([][]filter, len(plain.curves)), q.spareRates()
	for b, c := range plain.curves {
		if c != nil {
			options[b] = c.filters(tau / float64(len(options)))
		}
	}
	fastest, best, short, long := kth(q.spareRates(), 1+len(rates)/2), plain, 1e-3, plain.seconds
	for range 10 {
		s, seconds, mean := plain, math.Sqrt(short*long), 0.0
		n := len(options)
		s.levels, s.caps, s.filters, s.thresholdSum = make([]item.Level, n), make([]item.Level, n), make([]filter, n), 0
		for b, all := range options {
			f := filter{mean: math.Inf(1)}
			for _, o := range all {
				if o.bytes <= seconds*min(rates[b], fastest) && o.mean < f.mean {
					f = o
				}
			}
			if all != nil {
				s.levels[b], s.caps[b], s.filters[b], s.thresholdSum, mean = f.level, f.cap, f, s.thresholdSum+f.level.Ceiling(), mean+f.mean
			}
		}
		if mean < highAlpha*tau && s.thresholdSum < limit {
			s.haze = uint64(mean) - s.thresholdSum
			best, long = s, seconds
		} else {
			short = seconds
		}
	}
	return best
}
