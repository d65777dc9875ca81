package plan

import (
	"math"
	"slices"
	"sort"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/report"
)

// fewCeilings fit a packet with room to spare.
const fewCeilings = 200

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
		if c.lowest = level; count == 0 {
			c.highest = level
		} else if c.count[level] = float32(count); c.count[level] == c.count[level+1] {
			c.bytes[level] = c.bytes[level+1]
		} else {
			c.bytes[level] = float32(ceilingBytes(count-had, bits) + had/16)
		}
		if level == 0 {
			return c
		}
		if had += float64(have[level]); h != nil {
			all += part * float64(h[level])
		}
	}
}

// levelLeaving returns the lowest threshold that leaves at most n ceilings.
func (c *curve) levelLeaving(n float32) item.Level {
	level := c.lowest
	for c.count[level] > n {
		level++
	}
	return level
}

// A split is one threshold for each branch.
type split struct {
	levels []item.Level
	// seconds is when the last link would finish: infinite if no thresholds fit the allowance.
	seconds float64
	// ceilings and bytes are for all branches together.
	ceilings, bytes float64
}

// A splitter shares an allowance, the most that the thresholds may sum to,
// among the branches. Curves are nil for the branches that take no part.
type splitter struct {
	curves []*curve
	// down and up are the bytes that each branch moves whatever its threshold.
	down, up float64
}

func (s splitter) seconds(c *curve, level item.Level) float64 {
	return c.link.Seconds(s.down, s.up+float64(c.bytes[level]))
}

// A rule gives a branch's threshold for some x, knowing that it is from one level to another. It never rises with x.
type rule func(c *curve, x float64, from, to item.Level) item.Level

// A bracket is the lowest and the highest level that a branch may still be given.
type bracket struct{ from, to item.Level }

// brackets returns each branch's levels from its floor up. Floors may be nil.
func (s splitter) brackets(floors []item.Level) []bracket {
	all := make([]bracket, len(s.curves))
	for b, c := range s.curves {
		if c != nil && floors != nil {
			all[b] = bracket{floors[b], c.highest}
		} else if c != nil {
			all[b] = bracket{c.lowest, c.highest}
		}
	}
	return all
}

// follow returns the thresholds that a rule gives for x, and their sum.
func (s splitter) follow(r rule, x float64, brackets []bracket) (levels []item.Level, sum uint64) {
	levels = make([]item.Level, len(s.curves))
	for b, within := range brackets {
		if levels[b] = within.from; within.from < within.to {
			levels[b] = r(s.curves[b], x, within.from, within.to)
		}
		sum += levels[b].Ceiling()
	}
	return levels, sum
}

// bisect returns about the least x from low to high, on a log scale, for which a rule's
// thresholds are within the allowance. Each step narrows the brackets, so the later ones are cheap.
func (s splitter) bisect(r rule, low, high float64, steps int, brackets []bracket, allowance uint64) float64 {
	for range steps {
		middle := math.Sqrt(low * high)
		levels, sum := s.follow(r, middle, brackets)
		if sum <= allowance {
			high = middle
			for b, level := range levels {
				brackets[b].from = level
			}
		} else {
			low = middle
			for b, level := range levels {
				brackets[b].to = level
			}
		}
	}
	return high
}

// inTime is the rule of the lowest threshold that a branch can report within limit seconds.
func (s splitter) inTime(c *curve, limit float64, from, to item.Level) item.Level {
	return from + item.Level(sort.Search(int(to-from), func(i int) bool { return s.seconds(c, from+item.Level(i)) <= limit }))
}

// deepest returns the lowest threshold that each branch can report within limit seconds, and their sum.
func (s splitter) deepest(limit float64) (levels []item.Level, sum uint64) {
	return s.follow(s.inTime, limit, s.brackets(nil))
}

// soonest returns the least time in which all links can report thresholds within the allowance.
func (s splitter) soonest(allowance uint64) float64 {
	base, least := 0.0, uint64(0)
	for _, c := range s.curves {
		if c != nil {
			base, least = max(base, s.seconds(c, c.highest)), least+c.lowest.Ceiling()
		}
	}
	if least > allowance {
		return math.Inf(1)
	}
	after := func(c *curve, extra float64, from, to item.Level) item.Level {
		return s.inTime(c, base+extra, from, to)
	}
	return base + s.bisect(after, 1e-3, 1e9, 10, s.brackets(nil), allowance)
}

// split returns thresholds within the allowance with which all links finish
// about as soon as they can. Among those it takes the cheapest, by setting one
// price on each unit of threshold. A byte costs its time on its own link, which
// other questions need too, and as much again as it would on a mean link.
func (s splitter) split(allowance uint64) split {
	// With no thresholds at all, a branch's silence about an item means that it has none.
	if !slices.ContainsFunc(s.curves, func(c *curve) bool { return c != nil && (c.lowest > 0 || c.count[0] > fewCeilings) }) {
		return s.describe(make([]item.Level, len(s.curves)))
	}
	floors, _ := s.deepest(s.soonest(allowance)*1.02 + 0.03)
	var rates, links float64
	for _, c := range s.curves {
		if c != nil {
			rates, links = rates+c.link.Up, links+1
		}
	}
	cheapest := func(c *curve, price float64, from, to item.Level) (best item.Level) {
		least, weight := math.Inf(1), 1+rates/links/max(c.link.Up, 1)
		for level := from; level <= to; level++ {
			rent := price * float64(level.Ceiling())
			if rent > least {
				break
			} else if cost := rent + weight*float64(c.bytes[level]); cost < least {
				least, best = cost, level
			}
		}
		return best
	}
	brackets := s.brackets(floors)
	levels, sum := s.follow(cheapest, s.bisect(cheapest, 1e-18, 1e18, 13, brackets, allowance), brackets)
	if sum > allowance {
		return split{levels: levels, seconds: math.Inf(1)}
	}
	return s.describe(levels)
}

func (s splitter) describe(levels []item.Level) split {
	result := split{levels: levels}
	for b, c := range s.curves {
		if c != nil {
			level := result.levels[b]
			result.seconds = max(result.seconds, s.seconds(c, level))
			result.ceilings, result.bytes = result.ceilings+float64(c.count[level]), result.bytes+s.down+s.up+float64(c.bytes[level])
		}
	}
	return result
}
