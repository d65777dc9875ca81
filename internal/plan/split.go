package plan

import (
	"math"
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/report"
)

const (
	// fewCeilings fit a packet with room to spare.
	fewCeilings = 200
	// Ceilings that take up to evenSeconds hardly hold up a round.
	evenSeconds = 0.1
)

// A curve is what each possible threshold would cost one branch.
type curve struct {
	link Link
	// Levels from lowest to highest may be chosen. At highest there are no ceilings.
	lowest, highest item.Level
	// count and bytes are by level, and never rise with it. Ceilings that the
	// coordinator already holds take almost no bytes.
	count, bytes [item.Levels]float32
}

// newCurve draws on a histogram, of which the selection is some part, on the
// report that the coordinator holds, or on both.
func newCurve(link Link, h *item.Histogram, part float64, held *report.Report, bits int) *curve {
	c, have, heldLevel := &curve{link: link}, &item.Histogram{}, item.Level(item.Levels)
	if held != nil {
		have, heldLevel = held.Levels(), item.LevelOf(held.Threshold)
	}
	var all, had float64
	for level := item.Level(item.Levels - 1); ; level-- {
		count := had
		if level < heldLevel && h != nil {
			count = max(all, had)
		} else if level < heldLevel && held != nil {
			// Nothing is known below a report's threshold. Suppose the least skew that is worth a plan.
			count = (had + 1) * math.Pow(float64(held.Threshold+1)/float64(level.Ceiling()+1), 2)
		}
		if count > report.MaxCeilings/2 && level < heldLevel && level < item.Levels-1 {
			return c
		}
		c.lowest, c.count[level] = level, float32(count)
		switch {
		case count == 0:
			c.highest = level
		case c.count[level] == c.count[level+1]:
			c.bytes[level] = c.bytes[level+1]
		default:
			c.bytes[level] = float32(ceilingBytes(count-had, bits) + had/16)
		}
		if level == 0 {
			return c
		}
		had += float64(have[level])
		if h != nil {
			all += part * float64(h[level])
		}
	}
}

// A split is one threshold for each branch that has a curve.
type split struct {
	levels []item.Level
	// down and up are the bytes that each branch moves whatever its threshold.
	down, up float64
	// seconds is when the last link would finish. It is infinite if no curve goes low enough, and the thresholds are then even.
	seconds float64
	// ceilings and bytes are for all branches together.
	ceilings, bytes float64
}

func (s split) secondsOf(c *curve, level item.Level) float64 {
	return c.link.Seconds(s.down, s.up+float64(c.bytes[level]))
}

// splitAllowance returns the cheapest thresholds that sum to at most an allowance.
func splitAllowance(curves []*curve, allowance uint64, down, up float64) split {
	s := split{levels: make([]item.Level, len(curves)), down: down, up: up}
	var least, branches uint64
	few := true
	for _, c := range curves {
		if c != nil {
			least, branches, few = least+c.lowest.Ceiling(), branches+1, few && c.lowest == 0 && c.count[0] <= fewCeilings
		}
	}
	if least > allowance {
		even := item.LevelOf(min(allowance/branches+1, item.MaxValue)) - 1
		s.levels, s.seconds = slices.Repeat([]item.Level{even}, len(curves)), math.Inf(1)
		return s
	}
	// With few items there are no thresholds at all. A branch's silence about an item then means that it has none.
	if !few || off("few") {
		s.levels = cheapestLevels(curves, allowance)
	}
	for b, c := range curves {
		if c != nil {
			level := s.levels[b]
			s.seconds = max(s.seconds, s.secondsOf(c, level))
			s.ceilings, s.bytes = s.ceilings+float64(c.count[level]), s.bytes+down+up+float64(c.bytes[level])
		}
	}
	return s
}

// cheapestLevels sets one price on each unit of threshold, and lets each branch take the level at which that and its
// ceilings cost the least. It looks for the lowest price at which the thresholds are within the allowance.
//
// Ceilings cost their time on their own link, and as much again as they would take on a mean one, since all reach the
// coordinator. A round waits for its slowest link, so beyond evenSeconds that link's time counts as its square.
func cheapestLevels(curves []*curve, allowance uint64) []item.Level {
	// A branch's level is from[b] at the high price, and to[b] at the low one.
	from, to := make([]item.Level, len(curves)), make([]item.Level, len(curves))
	var rates, links float64
	for b, c := range curves {
		if c != nil {
			from[b], to[b], rates, links = c.lowest, c.highest, rates+max(c.link.Up, 1), links+1
		}
	}
	cheapest := func(b int, price float64) (best item.Level) {
		least, c := math.Inf(1), curves[b]
		for level := from[b]; level <= to[b] && price*float64(level.Ceiling()) < least; level++ {
			own := float64(c.bytes[level]) / max(c.link.Up, 1)
			if cost := price*float64(level.Ceiling()) + own*(1+own/evenSeconds) + float64(c.bytes[level])*links/rates; cost < least {
				least, best = cost, level
			}
		}
		return best
	}
	low, high := 1e-24, 1e18
	for range 14 {
		price, levels, sum := math.Sqrt(low*high), slices.Clone(from), uint64(0)
		for b := range curves {
			if from[b] < to[b] {
				levels[b] = cheapest(b, price)
			}
			sum += levels[b].Ceiling()
		}
		if sum <= allowance {
			high, from = price, levels
		} else {
			low, to = price, levels
		}
	}
	return from
}
