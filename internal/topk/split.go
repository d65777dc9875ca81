package topk

import (
	"math"
	"sort"

	"github.com/fernway/treetop/internal/item"
)

// A Link is what is known of a branch's link. It guides plans and proves
// nothing: wrong figures cost time.
type Link struct {
	// RTT is in seconds. Up, towards the coordinator, and Down are in bytes a second.
	RTT, Up, Down float64
	// After UpCredit or DownCredit bytes, only Share of that rate may be used.
	UpCredit, DownCredit, Share float64
}

// seconds estimates a round in which down bytes are sent and up bytes come back.
func (l Link) seconds(down, up float64) float64 {
	send := func(bytes, credit, rate float64) float64 {
		burst := min(bytes, max(0, credit))
		return (burst + (bytes-burst)/max(l.Share, 0.01)) / max(rate, 1)
	}
	return l.RTT + send(down, l.DownCredit, l.Down) + send(up, l.UpCredit, l.Up)
}

// Sizes on the wire in bytes, for estimates.
const (
	entryBytes = item.IDBytes + 4
	valueBytes = 3
	keyBytes   = 100
)

// setBytes estimates n packed ceilings.
func setBytes(n float64, bits int) float64 {
	return n * (max(0, float64(bits)-math.Log2(max(n, 1))) + 5.5) / 8
}

// A curve is what each possible threshold would cost one branch.
type curve struct {
	link Link
	// Levels from lowest to highest may be chosen. At highest there are no ceilings.
	lowest, highest item.Level
	// count and bytes are by level, and never rise with it. Ceilings that the
	// coordinator already holds take almost no bytes.
	count, bytes [item.Levels]float32
}

// newCurve draws on a histogram, on the report that the coordinator holds, or on both.
func newCurve(link Link, h *item.Histogram, held *Report, bits int) *curve {
	c := &curve{link: link}
	var have item.Histogram
	heldLevel := item.Level(item.Levels)
	if held != nil {
		for _, ceiling := range held.ceilings {
			have[ceiling.level()]++
		}
		heldLevel = item.LevelOf(held.threshold)
	}
	var all, had float64
	for level := item.Level(item.Levels - 1); ; level-- {
		count := had
		if level < heldLevel {
			count = max(all, had)
		}
		if count == 0 {
			c.highest = level
		} else if c.count[level] = float32(count); c.count[level] == c.count[level+1] {
			c.bytes[level] = c.bytes[level+1]
		} else {
			c.bytes[level] = float32(setBytes(count-had, bits) + had/16)
		}
		if c.lowest = level; level == 0 || h == nil && level <= heldLevel {
			return c
		}
		if had += float64(have[level]); h != nil {
			all += float64(h[level])
		}
		if all > maxCeilings/2 && level <= heldLevel {
			return c
		}
	}
}

// A split is one threshold for each branch.
type split struct {
	levels []item.Level
	// seconds is when the last link would finish: infinite if no thresholds fit the allowance.
	seconds  float64
	ceilings float64
}

// A splitter shares an allowance, the most that the thresholds may sum to,
// among the branches. Curves are nil for the branches that take no part.
type splitter struct {
	curves []*curve
	// down and up are the bytes that each branch moves whatever its threshold.
	down, up float64
}

func (s splitter) seconds(c *curve, level item.Level) float64 {
	return c.link.seconds(s.down, s.up+float64(c.bytes[level]))
}

// deepest returns the lowest threshold that each branch can report within limit seconds, and their sum.
func (s splitter) deepest(limit float64) (levels []item.Level, sum uint64) {
	levels = make([]item.Level, len(s.curves))
	for b, c := range s.curves {
		if c != nil {
			fits := func(i int) bool { return s.seconds(c, c.lowest+item.Level(i)) <= limit }
			levels[b] = c.lowest + item.Level(sort.Search(int(c.highest-c.lowest), fits))
			sum += levels[b].Ceiling()
		}
	}
	return levels, sum
}

// soonest returns the least time in which all links can report thresholds within the allowance.
func (s splitter) soonest(allowance uint64) float64 {
	if _, sum := s.deepest(math.Inf(1)); sum > allowance {
		return math.Inf(1)
	}
	base := 0.0
	for _, c := range s.curves {
		if c != nil {
			base = max(base, s.seconds(c, c.highest))
		}
	}
	extra := bisect(1e-3, 1e9, 10, func(extra float64) bool {
		_, sum := s.deepest(base + extra)
		return sum <= allowance
	})
	return base + extra
}

// split returns thresholds within the allowance with which all links finish
// about as soon as they can. Among those it takes the fewest bytes, by setting
// one price in bytes on each unit of threshold.
func (s splitter) split(allowance uint64) split {
	limit := s.soonest(allowance)*1.02 + 0.03
	floors, _ := s.deepest(limit)
	result := split{levels: make([]item.Level, len(s.curves)), seconds: math.Inf(1)}
	choose := func(price float64) bool {
		var sum uint64
		for b, c := range s.curves {
			if c == nil {
				continue
			}
			least := math.Inf(1)
			for level := floors[b]; level <= c.highest; level++ {
				rent := price * float64(level.Ceiling())
				if rent > least {
					break
				} else if cost := rent + float64(c.bytes[level]); cost < least {
					least, result.levels[b] = cost, level
				}
			}
			sum += result.levels[b].Ceiling()
		}
		return sum <= allowance
	}
	if !choose(bisect(1e-18, 1e9, 13, choose)) {
		return result
	}
	result.seconds = 0
	for b, c := range s.curves {
		if c != nil {
			result.seconds = max(result.seconds, s.seconds(c, result.levels[b]))
			result.ceilings += float64(c.count[result.levels[b]])
		}
	}
	return result
}

// bisect returns about the least x from low to high for which holds is true, on a log scale.
func bisect(low, high float64, steps int, holds func(float64) bool) float64 {
	for range steps {
		if middle := math.Sqrt(low * high); holds(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	return high
}

// levelLeaving returns the lowest threshold that leaves at most n ceilings.
func (c *curve) levelLeaving(n float32) item.Level {
	level := c.lowest
	for c.count[level] > n {
		level++
	}
	return level
}
