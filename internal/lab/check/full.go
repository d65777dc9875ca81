package check

import "slices"

// In a full fleet every branch has a limit of one key. The batch that reaches the limit is taken whole, and the
// greeting is the first on every disk. So the greeting fixes which keys a branch has, whatever order the other batches take.

// otherKey counts the updates of the keys for which a branch has no room.
const otherKey = "(other)"

// overflowHeader lets a batch's new keys be counted as otherKey.
const overflowHeader = "Treetop-Allow-Overflow"

// Only every other branch lacks keys. The rest are full too, but may never be called partly counted for that.
func (t *traffic) takesOverflow(branch int) bool { return t.full && branch%2 == 1 }

// fill makes this the traffic of a full fleet.
func (t *traffic) fill() { t.full, t.keys = true, append(t.keys, otherKey) }

func (t *traffic) other() int { return len(t.keys) - 1 }

// lacks reports whether a branch has no room for a key. The sudden leaders are among those, so that otherKey leads at times.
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

// counted returns a batch as its branch must count it.
func (t *traffic) counted(branch, producer int, number uint64) []update {
	batch := t.batch(branch, producer, number)
	for i, u := range batch {
		if u.values != (values{}) && t.lacks(branch, u.key) {
			batch[i].key = t.other()
		}
	}
	return batch
}

// overflows reports whether a span has a batch that names a counter, and had a key that found no room.
func (j *judge) overflows(s span, c int) bool {
	if !j.traffic.takesOverflow(s.branch) {
		return false
	}
	for p, batches := range j.batches[s.branch] {
		for n := s.start[p] + 1; n <= min(s.end[p], maxBatches); n++ {
			lacking := slices.ContainsFunc(batches[n-1], func(u update) bool { return u.key == j.traffic.other() })
			if lacking && slices.Contains(j.traffic.names(s.branch, p, n), c) {
				return true
			}
		}
	}
	return false
}
