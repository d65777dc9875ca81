package tail

import (
	"iter"
	"math"

	"github.com/fernway/treetop/internal/core/item"
)

// A Sum adds up any two parts of a selection, in the way that a Join does. Each may be a Join itself.
// Their histograms may be guides, whose highest items must bound the largest.
type Sum struct {
	A, B Hot
	Fail func(error)
}

func itemsOf(values iter.Seq2[item.ID, uint64]) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		values(func(id item.ID, value uint64) bool { return yield(Item{id, value}) })
	}
}

// split returns B's share of a threshold, and about how many items the two will list.
func (s Sum) split(threshold uint64) (share uint64, listed int) {
	ha, hb := s.A.Histogram(), s.B.Histogram()
	listed = math.MaxInt
	for level := item.Level(0); level < item.Levels && level.Ceiling() <= threshold/2; level++ {
		for _, b := range [2]uint64{level.Ceiling(), threshold - level.Ceiling()} {
			if n := countAbove(ha, threshold-b) + countAbove(hb, b); n < listed {
				share, listed = b, n
			}
		}
	}
	return share, listed
}

// Above yields in id order the items whose value is above a threshold.
func (s Sum) Above(threshold uint64) iter.Seq2[item.ID, uint64] {
	b, _ := s.split(threshold)
	return Join{Hot: s.A, Fail: s.Fail}.above(threshold, b, itemsOf(s.B.Above(b)), func(batch []pair) error {
		lookUp(s.B, batch, func(p *pair) *uint64 { return &p.cold })
		return nil
	})
}

// Under yields in id order the items that have one of some rising fingerprints of so many bits.
func (s Sum) Under(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	return Join{Fail: s.Fail}.sums(pairs(s.A.Under(fps, bits), itemsOf(s.B.Under(fps, bits))))
}

// mostNearTheTop is how many items a Sum lists to find its two largest.
const mostNearTheTop = 1 << 12

// Histogram returns a guide, as a Join's does.
func (s Sum) Histogram() *item.Histogram {
	h, other := *s.A.Histogram(), s.B.Histogram()
	bound := item.LevelOf(min(h.Leaving(0, 0).Ceiling()+other.Leaving(0, 0).Ceiling(), item.MaxValue))
	raise(&h, other)
	_, listed := s.split(h.Leaving(1, 0).Ceiling())
	raiseTop(&h, bound, listed <= mostNearTheTop, s.Above)
	return &h
}

// raiseTop makes a histogram's two highest items bound the two largest: by listing those above its second if that is cheap, and else by a bound on all.
func raiseTop(h *item.Histogram, bound item.Level, cheap bool, above func(uint64) iter.Seq2[item.ID, uint64]) {
	second, top := h.Leaving(1, 0), new(item.Histogram)
	if cheap {
		for _, value := range above(second.Ceiling()) {
			top[item.LevelOf(value)]++
		}
	} else if bound > second {
		top[bound] = 2
	}
	raise(h, top)
}
