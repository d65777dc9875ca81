package lineage

import (
	"cmp"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
)

const (
	// MaxTips is how many lineages a mark tells apart. It has one, unless the branch has lost a disk or has a twin.
	MaxTips = 8
	// MaxPast is more points than a branch gives in a tip's Past.
	MaxPast = 16
	// MaxLosses bounds a tip's Losses. A branch that has more merges the oldest.
	MaxLosses = 4
	// maxHeld bounds a tip's Held. A point that is dropped from it is confirmed again.
	maxHeld = 2 * MaxTips
	// A tip takes over the Follows of an earlier stretch until it has keptFollows. That serves copies of the mark that are a little old.
	keptFollows = 3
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
	return t.Point == other.Point && t.Digest == other.Digest && slices.Equal(t.Held, other.Held) && t.Stretch == other.Stretch && slices.Equal(t.Follows, other.Follows)
}

// Bytes returns about the most that t takes in JSON.
func (t Tip) Bytes() int {
	const point, claim = len(`{"run":18446744073709551615,"seq":1234567890},`), len(`{"batch":,"sum":18446744073709551615}`)
	return item.ProducersBytes(t.Claims) + t.laterBytes() + claim*len(t.Claims) + point*(2+len(t.Past)+len(t.Losses)+len(t.Held)+len(t.Follows))
}

func (t Tip) laterBytes() (n int) {
	for _, c := range t.Claims {
		if c.Later != "" {
			n += len(`,"later":""`) + len(c.Later)
		}
	}
	return n
}

// BoundLater drops the claims' Later if those take more room than the producers may, so that no branch can swell its mark with them.
func (t *Tip) BoundLater() {
	if t.laterBytes() <= item.MaxProducersBytes {
		return
	}
	claims := make(map[string]Claim, len(t.Claims))
	for producer, c := range t.Claims {
		if c.Later != "" {
			c.Later = LaterDropped
		}
		claims[producer] = c
	}
	t.Claims = claims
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

// Following returns t with the branch's word that it includes another tip.
func (t Tip) Following(other Tip) Tip {
	return t.following(maxHeld, Sighting{other.Stretch, other.Seq})
}

// following returns t with more sightings in Follows. It adds no stretch once there are most.
func (t Tip) following(most int, sightings ...Sighting) Tip {
	for _, s := range sightings {
		others := slices.DeleteFunc(slices.Clone(t.Follows), func(has Sighting) bool { return has.Stretch == s.Stretch })
		if t.follows(s) || len(others) >= max(most, len(t.Follows)) {
			continue
		}
		t.Follows = append(others, s)
		slices.SortFunc(t.Follows, func(a, b Sighting) int { return cmp.Or(cmp.Compare(b.Seq, a.Seq), cmp.Compare(a.Stretch, b.Stretch)) })
	}
	return t
}

// follows reports whether no revert with memory can have come between a sighting and t.
func (t Tip) follows(s Sighting) bool {
	return t.Stretch == s.Stretch || slices.ContainsFunc(t.Follows, func(has Sighting) bool { return has.Stretch == s.Stretch && has.Seq >= s.Seq })
}

// Continues reports whether t adds to some earlier tips only what the branch has taken since it began each of their stretches.
// That rules out another disk, a loss, and a replay of batches that those tips lack.
func (t Tip) Continues(earlier []Tip) bool {
	isApart := func(e Tip) bool {
		isOneLineage := t.LeadsThrough(e.Point) || e.LeadsThrough(t.Point)
		return e.Stretch == 0 || !t.follows(Sighting{Stretch: e.Stretch}) || !isOneLineage || !slices.Equal(t.Losses, e.Losses)
	}
	isNewPoint := func(p Point) bool {
		return !slices.ContainsFunc(earlier, func(e Tip) bool { return reach(e.Held, p) })
	}
	isNewSighting := func(s Sighting) bool {
		return !slices.ContainsFunc(earlier, func(e Tip) bool {
			return e.follows(s) && (e.Stretch != s.Stretch || e.Seq >= s.Seq || len(earlier) == 1)
		})
	}
	return len(earlier) > 0 && !slices.ContainsFunc(earlier, isApart) && !slices.ContainsFunc(t.Held, isNewPoint) && !slices.ContainsFunc(t.Follows, isNewSighting)
}

// Join returns the tips of a and b that no other includes, in the same order whichever comes first.
// If those are too many it leaves some out, and says so.
func Join(a, b []Tip) (joined []Tip, whole bool) {
	if len(b) == 0 || slices.EqualFunc(a, b, Tip.Same) {
		return a, true
	}
	all := slices.Concat(a, b)
	slices.SortStableFunc(all, func(x, y Tip) int {
		return cmp.Or(latestFirst(x.Point, y.Point), cmp.Compare(x.Digest, y.Digest), cmp.Compare(x.Stretch, y.Stretch))
	})
	// Only a tip that is still kept can stand for another, so two that include each other leave one.
	drop := func(includes func(t, other Tip) bool) {
		for i := len(all) - 1; i >= 0; i-- {
			for j, t := range all {
				if j != i && includes(t, all[i]) {
					// A later run leaves room for the points that its own snapshots hold.
					if held := all[i].Held; t.Run == all[i].Run {
						t = t.Holding(held...)
					} else if t.LeadsThrough(all[i].Point) {
						t = t.Holding(held[:min(len(held), MaxTips)]...)
					}
					most := keptFollows
					if t.Stretch == all[i].Stretch {
						most = maxHeld
					}
					all[j] = t.following(most, all[i].Follows...)
					all = slices.Delete(all, i, i+1)
					break
				}
			}
		}
	}
	// A tip that the branch has not confirmed is kept only while there is room, so that no cut can fill a mark.
	for _, confirmed := range []func(t, other Tip) bool{
		func(t, other Tip) bool { return t.follows(Sighting{other.Stretch, other.Seq}) },
		func(Tip, Tip) bool { return fitting(all) < len(all) },
	} {
		// Descent goes first. A lineage that has only adopted another may be a copy from before that one's losses.
		drop(func(t, other Tip) bool {
			return t.LeadsThrough(other.Point) && (t.Point != other.Point || t.Digest == other.Digest) && confirmed(t, other)
		})
		drop(func(t, other Tip) bool { return reach(t.Held, other.Point) && confirmed(t, other) })
	}
	n := fitting(all)
	return all[:n], n == len(all)
}

// fitting returns how many of the first tips a mark has room for.
func fitting(tips []Tip) int {
	bytes := 0
	for i := 0; len(tips) > 1 && i < len(tips); i++ {
		bytes += tips[i].Bytes()
		if i == MaxTips || i > 0 && bytes > maxBytes {
			return i
		}
	}
	return len(tips)
}
