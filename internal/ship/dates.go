package ship

import (
	"math"
	"slices"

	"github.com/fernway/treetop/internal/core/window"
)

// dates says which Unix times some lines may have: any up to latest, but none that is skipped.
// Without skipped, one line that is dated next year would stand for every line until then.
type dates struct {
	latest  int64
	skipped skipped
}

// skipped has stretches of time, with both ends, in which no line is dated. Unused ones are zero.
// To forget one is always safe.
type skipped [3]window.Period

// add keeps the longest stretches.
func (s *skipped) add(from, to int64) {
	shortest := &s[0]
	for i, p := range s {
		if p[1]-p[0] < shortest[1]-shortest[0] {
			shortest = &s[i]
		}
	}
	if to-from > shortest[1]-shortest[0] {
		*shortest = window.Period{from, to}
	}
}

// add allows for a line that is dated at. The time before it is worth keeping only if it is later than present.
func (d *dates) add(at, present int64) {
	from := at
	if at > d.latest {
		from, d.latest = d.latest+1, at
	}
	for i, p := range d.skipped {
		if p[0] <= at && at <= p[1] {
			from, d.skipped[i] = p[0], window.Period{}
			d.skipped.add(at+1, p[1])
			break
		}
	}
	if at > present {
		d.skipped.add(from, at-1)
	}
}

// unused returns the stretches in which no line is dated. The first has no end.
func (d dates) unused() []window.Period {
	return slices.DeleteFunc(append([]window.Period{{d.latest + 1, math.MaxInt64}}, d.skipped[:]...), window.Period.IsZero)
}

// with returns dates that allow for the lines of both.
func (d dates) with(other dates) dates {
	both := dates{latest: max(d.latest, other.latest)}
	for _, p := range d.unused() {
		for _, q := range other.unused() {
			if to := min(p[1], q[1]); to < both.latest {
				both.skipped.add(max(p[0], q[0]), to)
			}
		}
	}
	return both
}

// meets reports whether both may have a line of the same time, which is since or later.
func (d dates) meets(other dates, since int64) bool {
	unused := append(d.unused(), other.unused()...)
	for since <= min(d.latest, other.latest) {
		i := slices.IndexFunc(unused, func(p window.Period) bool { return p[0] <= since && since <= p[1] })
		if i < 0 {
			return true
		}
		since = unused[i][1] + 1
	}
	return false
}
