package check

import (
	"fmt"
	"slices"

	"github.com/fernway/treetop/client"
)

// In a full fleet every branch has a limit of one key. The batch that reaches the limit is taken whole, and the
// greeting is the first on every disk. So the greeting fixes which keys a branch has, whatever order the other batches take.

// otherKey is where a branch keeps the updates of the keys for which it has no room. No batch has it, so no answer may.
const otherKey = "(other)"

// overflowHeader lets a batch's new keys be counted as otherKey.
const overflowHeader = "Treetop-Allow-Overflow"

// Only every other branch lacks keys. The rest are full too, but may never be called partly counted for that.
func (t *traffic) takesOverflow(branch int) bool { return t.full && branch%2 == 1 }

// fill makes this the traffic of a full fleet.
func (t *traffic) fill() { t.full, t.keys = true, append(t.keys, otherKey) }

func (t *traffic) other() int { return len(t.keys) - 1 }

// lacks reports whether a branch has no room for a key. The sudden leaders are among those, so that the true first has no name at times.
func (t *traffic) lacks(branch, key int) bool {
	return t.takesOverflow(branch) && !t.huge.has(key) && (t.rising.has(key) || key%40 == 39)
}

// filling is the greeting of a full fleet: one request for each key that the branch may be sent, and is to have.
func (t *traffic) filling(branch int) (batch []update) {
	for key := range t.other() {
		owner := slices.IndexFunc(t.own, func(f family) bool { return f.has(key) })
		if (owner < 0 || owner == branch) && !t.lacks(branch, key) {
			batch = append(batch, update{key, values{1}})
		}
	}
	return batch
}

// fullness checks that an answer calls just those branches full that answered, and had no room for some traffic in a counter that was asked for.
func (j *judge) fullness(x *Exchange, spans []span) finding {
	_, _, missing := x.scope()
	for _, s := range spans {
		name, full := j.Branches[s.branch], false
		for c, counter := range counters {
			if x.Item == nil && counter != x.Question.By && !slices.Contains(x.Question.Also, counter) || !j.traffic.takesOverflow(s.branch) {
				continue
			}
			totals := make([]uint64, len(j.traffic.keys))
			j.count(totals, s, c)
			for key, total := range totals {
				full = full || total > 0 && j.traffic.lacks(s.branch, key)
			}
		}
		if said := slices.ContainsFunc(missing, func(m client.Missing) bool { return m.Branch == name && m.Full }); said != full && !x.lacks(name) {
			return finding{MissingListed, fmt.Sprintf("%s is called full: %t, and had no room for some of the traffic: %t", name, said, full)}
		}
	}
	return finding{promise: MissingListed}
}

// named returns the part of a span that its branch has counted by name.
func (s span) named() span {
	s.byName = true
	return s
}

// overflows reports whether a span has a batch that names a counter, and had a key that found no room.
func (j *judge) overflows(s span, c int) bool {
	if !j.traffic.takesOverflow(s.branch) {
		return false
	}
	for p, batches := range j.batches[s.branch] {
		for n := s.start[p] + 1; n <= min(s.end[p], maxBatches); n++ {
			lacking := slices.ContainsFunc(batches[n-1], func(u update) bool { return u.values != (values{}) && j.traffic.lacks(s.branch, u.key) })
			if lacking && slices.Contains(j.traffic.names(s.branch, p, n), c) {
				return true
			}
		}
	}
	return false
}
