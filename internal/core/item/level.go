package item

import "math/bits"

// A Level is a step on the scale 0, 1, 2, … 8, 10, 12, 14, 16, 20, 24, 28, 32, …:
// four steps to each doubling, so rounding up adds less than a quarter.
type Level uint8

// Levels is the number of levels that values up to MaxValue need.
const Levels = 197

// LevelOf returns the lowest level whose ceiling is at least v, for v ≤ MaxValue.
func LevelOf(v uint64) Level {
	if v <= 8 {
		return Level(v)
	}
	shift := bits.Len64(v-1) - 3
	return Level(4*shift + int((v-1)>>shift) + 1)
}

// Ceiling returns the largest value of the level. It never passes MaxValue.
func (l Level) Ceiling() uint64 { return ceilings[l] }

var ceilings = func() (table [256]uint64) {
	for l := range table {
		table[l] = uint64(l)
		if l > 8 {
			table[l] = min(uint64(4+l%4)<<(min(l, Levels)/4-1), MaxValue)
		}
	}
	return table
}()

// A Histogram counts items by the level of their value. Entry 0 stays 0: an
// item whose value is 0 does not exist for a question.
type Histogram [Levels]uint32

// Above returns how many items have a value above the ceiling of l.
func (h *Histogram) Above(l Level) (n int) {
	for _, count := range h[min(int(l)+1, Levels):] {
		n += int(count)
	}
	return n
}

// Leaving returns the lowest level, from least up, that has at most n items above it.
func (h *Histogram) Leaving(n int, least Level) Level {
	level := least
	for left := h.Above(level); left > n; left -= int(h[level]) {
		level++
	}
	return level
}
