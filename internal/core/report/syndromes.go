package report

// Two ends each have a list of numbers, and the lists differ in a few places. One end sends power
// sums of its list, the syndromes of a Reed-Solomon code. From 2t of them the other can tell up to t
// of those places, and by how much each differs. One more shows whether there were more than t.
// All arithmetic is modulo a prime.

import (
	"math/bits"
	"slices"
)

const (
	witnessBits = 61
	prime       = 1<<witnessBits - 1
)

func reduce(x uint64) uint64 {
	x = x&prime + x>>witnessBits
	return min(x, x-prime)
}

func plus(a, b uint64) uint64  { return reduce(a + b) }
func minus(a, b uint64) uint64 { return reduce(a + prime - b) }

func times(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return reduce(high<<(64-witnessBits) + low>>witnessBits + low&prime)
}

// over divides by a number that is not 0, by Fermat's little theorem.
func over(a, b uint64) uint64 {
	for power := uint64(prime - 2); power > 0; power >>= 1 {
		if power%2 == 1 {
			a = times(a, b)
		}
		b = times(b, b)
	}
	return a
}

// syndromes returns the first n of a list. The j-th is the sum of each number times the j-th power of its place, counting places from 1.
func syndromes(list []uint64, n int) []uint64 { return moreSyndromes(nil, slices.Clone(list), n) }

// moreSyndromes extends some syndromes to n. The terms are those of the next one, and are kept so.
func moreSyndromes(sums, terms []uint64, n int) []uint64 {
	for len(sums) < n {
		var high, low, carry uint64
		for i, term := range terms {
			low, carry = bits.Add64(low, term, 0)
			high, terms[i] = high+carry, times(term, uint64(i+1))
		}
		sums = append(sums, plus(high<<(64-witnessBits), reduce(low)))
	}
	return sums
}

// A mismatch is by how much the other end's list is above ours at one index.
type mismatch struct {
	at int
	by uint64
}

// mismatches compares our list with the one that has some 2t+1 syndromes. It fails if they differ in over t places, or in one where we have 0.
func (w *workspace) mismatches(ours, theirs []uint64) (found []mismatch, ok bool) {
	// Mostly there are none or few, and fewer syndromes are quicker to work out.
	sums, terms := make([]uint64, 0, len(theirs)), w.clone(ours)
	for n := min(3, len(theirs)); ; n = min(n+2+n/8*2, len(theirs)) {
		j := len(sums)
		for sums = moreSyndromes(sums, terms, n); j < n; j++ {
			sums[j] = minus(theirs[j], sums[j])
		}
		found, ok = locate(ours, sums)
		if ok || n == len(theirs) {
			return found, ok
		}
	}
}

// locate takes the syndromes of the difference. The places are the roots of its recurrence, and Forney's formula gives the amounts.
func locate(ours, sums []uint64) (found []mismatch, ok bool) {
	locator := recurrence(sums)
	count := len(locator) - 1
	if 2*count >= len(sums) {
		return nil, false
	}
	for i := 0; i < len(ours) && len(found) < count; i++ {
		if ours[i] != 0 && evaluate(locator, uint64(i+1)) == 0 {
			found = append(found, mismatch{at: i})
		}
	}
	if len(found) < count {
		return nil, false
	}
	evaluator := make([]uint64, count)
	for j := range evaluator {
		evaluator[j] = discrepancy(locator[:j+1], sums, j)
	}
	for i, m := range found {
		slope := locator[0]
		for _, other := range found {
			if other.at != m.at {
				slope = times(slope, minus(uint64(m.at), uint64(other.at)))
			}
		}
		found[i].by = over(evaluate(evaluator, uint64(m.at+1)), slope)
	}
	return found, true
}

// recurrence returns the shortest c, with c[0] not 0, whose discrepancy is 0 all along some sums. This is Berlekamp and Massey's algorithm.
func recurrence(sums []uint64) []uint64 {
	// Before is what c was until it last grew, so many steps ago, for a discrepancy of last.
	c, before, last, steps := []uint64{1}, []uint64{1}, uint64(1), 0
	for j := range sums {
		steps++
		d := discrepancy(c, sums, j)
		if d == 0 {
			continue
		}
		// Scaling all of c spares a division.
		next := make([]uint64, max(len(c), len(before)+steps))
		for i := range c {
			next[i] = times(last, c[i])
		}
		for i, b := range before {
			next[i+steps] = minus(next[i+steps], times(d, b))
		}
		if len(next) > len(c) {
			before, last, steps = c, d, 0
		}
		c = next
	}
	return c
}

// discrepancy returns the sum of each c[i] times sums[j-i].
func discrepancy(c, sums []uint64, j int) (d uint64) {
	for i, factor := range c {
		d = plus(d, times(factor, sums[j-i]))
	}
	return d
}

// evaluate takes a polynomial with its highest power first.
func evaluate(polynomial []uint64, x uint64) (y uint64) {
	for _, coefficient := range polynomial {
		y = plus(times(y, x), coefficient)
	}
	return y
}
