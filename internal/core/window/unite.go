package window

import (
	"cmp"
	"slices"
)

// MaxWrittenOff is how many periods describe a branch's accepted losses, in a reply and in a mark.
const MaxWrittenOff = 8

// Unite returns in order at most so many periods that cover the given ones, which it reorders.
// It joins no more of the nearest than it must.
func Unite(periods []Period, most int) (united []Period) {
	slices.SortFunc(periods, func(a, b Period) int { return cmp.Compare(a[0], b[0]) })
	for _, p := range periods {
		if n := len(united); n > 0 && p[0]-united[n-1][1] <= 1 {
			united[n-1][1] = max(united[n-1][1], p[1])
			continue
		}
		united = append(united, p)
		if n := len(united) - 1; n == most {
			i := Nearest(n, func(i int) int64 { return united[i+1][0] - united[i][1] })
			united = slices.Replace(united, i, i+2, Period{united[i][0], united[i+1][1]})
		}
	}
	return united
}

// Nearest returns the first of so many pairs that is least apart.
func Nearest(pairs int, apart func(int) int64) (best int) {
	for i := range pairs {
		if apart(i) < apart(best) {
			best = i
		}
	}
	return best
}
