package lineage

import (
	"cmp"
	"slices"

	"github.com/fernway/treetop/internal/item"
)

const (
	// MaxTips is how many histories a mark tells apart. It has one, unless the branch has lost a disk or has a twin.
	MaxTips = 8
	// MaxPast is more points than a branch gives in a tip's Past.
	MaxPast = 16
	// MaxLosses bounds a tip's Losses. A branch that has more merges the oldest.
	MaxLosses = 4
	// maxHeld bounds a tip's Held. A point that is dropped from it is confirmed again.
	maxHeld = 2 * MaxTips
	// maxBytes bounds the tips of a mark, unless it has only one.
	maxBytes = 4 * item.MaxProducersBytes
)

// LeadsThrough reports whether a point is of t's run or of its Past, and no later than that run's end.
func (t Tip) LeadsThrough(p Point) bool { return t.Reaches(p) || reach(t.Past, p) }

func reach(points []Point, p Point) bool {
	return slices.ContainsFunc(points, func(q Point) bool { return q.Reaches(p) })
}

// Same reports whether two tips say the same.
func (t Tip) Same(other Tip) bool {
	return t.Point == other.Point && t.Digest == other.Digest && slices.Equal(t.Held, other.Held)
}

// Bytes returns about the most that t takes in JSON.
func (t Tip) Bytes() int {
	const point, claim = len(`{"run":18446744073709551615,"seq":1234567890},`), len(`{"batch":,"sum":18446744073709551615}`)
	later := 0
	for _, c := range t.Claims {
		if c.Later != "" {
			later += len(`,"later":""`) + len(c.Later)
		}
	}
	return item.ProducersBytes(t.Claims) + later + claim*len(t.Claims) + point*(2+len(t.Past)+len(t.Losses)+len(t.Held))
}

// Holding returns t with more points in Held.
func (t Tip) Holding(points ...Point) Tip {
	for _, p := range points {
		if t.LeadsThrough(p) || reach(t.Held, p) {
			continue
		}
		t.Held = append(slices.DeleteFunc(slices.Clone(t.Held), p.Reaches), p)
		slices.SortFunc(t.Held, latestFirst)
		t.Held = t.Held[:min(len(t.Held), maxHeld)]
	}
	return t
}

func latestFirst(a, b Point) int { return cmp.Or(cmp.Compare(b.Seq, a.Seq), cmp.Compare(a.Run, b.Run)) }

// Join returns the tips of a and b that no other includes, in the same order whichever comes first.
// If those are too many it leaves some out, and says so.
func Join(a, b []Tip) (joined []Tip, whole bool) {
	if len(b) == 0 || slices.EqualFunc(a, b, Tip.Same) {
		return a, true
	}
	all := slices.Concat(a, b)
	slices.SortStableFunc(all, func(x, y Tip) int { return cmp.Or(latestFirst(x.Point, y.Point), cmp.Compare(x.Digest, y.Digest)) })
	// Only a tip that is still kept can stand for another, so two that include each other leave one.
	drop := func(includes func(t, other Tip) bool) {
		for i := len(all) - 1; i >= 0; i-- {
			for j, t := range all {
				if j != i && includes(t, all[i]) {
					if t.Run == all[i].Run {
						all[j] = t.Holding(all[i].Held...)
					}
					all = slices.Delete(all, i, i+1)
					break
				}
			}
		}
	}
	// Descent goes first. A history that has only adopted another may be a copy from before that one's losses.
	drop(func(t, other Tip) bool {
		return t.LeadsThrough(other.Point) && (t.Point != other.Point || t.Digest == other.Digest)
	})
	drop(func(t, other Tip) bool { return reach(t.Held, other.Point) })
	bytes := 0
	for i, t := range all {
		bytes += t.Bytes()
		if i == MaxTips || i > 0 && bytes > maxBytes {
			return all[:i], false
		}
	}
	return all, true
}
