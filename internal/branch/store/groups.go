package store

// A table with a depth has two kinds of item. Keys that have too few slashes are read from the
// rows, as in any table. The groups' sums come from the tally, and are merged in here.

import (
	"iter"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
)

// groupSums has the value of each group, by the number of its directory less one. Groups beyond its end are 0.
type groupSums []uint64

// cover makes room for a group and all before it.
func (sums *groupSums) cover(group uint32) {
	if more := int(group) - len(*sums); more > 0 {
		*sums = append(*sums, make([]uint64, more)...)
	}
}

// add stops at twice the largest value, so that no sum wraps around.
func (sums groupSums) add(group uint32, value uint64) {
	sums[group-1] = min(sums[group-1]+value, 2*item.MaxValue)
}

func (sums groupSums) of(group uint32) uint64 {
	if int(group) > len(sums) {
		return 0
	}
	return sums[group-1]
}

// count adds the groups to a histogram. None may overflow.
func (sums groupSums) count(levels *item.Histogram) {
	if len(sums) == 0 {
		return
	}
	sc := scan{summary: summary{levels: *levels}}
	for i, sum := range sums {
		sc.buckets[i&3][bucketOf(sum)]++
	}
	sc.count()
	*levels = sc.summary.levels
}

func (sums groupSums) overflow() bool {
	return slices.ContainsFunc(sums, func(sum uint64) bool { return sum > item.MaxValue })
}

// groupSums is for the reads that name their items. Those of a question's other counters are spared a scan, if the ready sums serve them.
// The table is ready.
func (t *Table) groupSums() groupSums {
	t.knownOnce.Do(func() {
		if !t.tally.wasScanned.Load() {
			if known := t.tally.readyGroups(t.snapshot); known != nil && !known.sums.overflow() {
				t.known = known
			}
		}
	})
	if t.known != nil {
		return t.known.sums
	}
	return t.summarize().groups
}

// groupsAbove returns the groups whose values are above a threshold, in no order.
func (t *Table) groupsAbove(threshold uint64) (groups []valued) {
	if !t.ready() || t.tally.tree == nil {
		return nil
	}
	levels := t.hotHistogram()
	level := max(item.LevelOf(min(threshold, item.MaxValue)), 1) - 1
	groups = make([]valued, 0, levels.Above(level)-t.summarize().levels.Above(level))
	first := 1
	for sums := range slices.Chunk(t.summarize().groups, rows.ChunkSlots) {
		t.Pace(len(sums) / sumsPerRow)
		t.ok(t.snapshot.read(func() {
			for i, sum := range sums {
				if sum > threshold {
					groups = append(groups, valued{t.tally.tree.ids[first+i], sum})
				}
			}
		}))
		first += len(sums)
	}
	return groups
}

// sumsPerRow is how many adjacent sums can be read in the time that a scattered row takes.
const sumsPerRow = 64

// groupsUnder returns the groups that have one of some fingerprints and whose values are not 0, in no order.
func (t *Table) groupsUnder(fps []item.Fingerprint, bits int) (groups []valued) {
	if !t.ready() || t.tally.tree == nil {
		return nil
	}
	sums, tr := t.groupSums(), t.tally.tree
	for _, fp := range fps {
		t.Pace(1 + len(sums)>>bits)
		t.ok(t.snapshot.read(func() {
			tr.eachUnder(fp, bits, func(number uint32) {
				if sum := sums.of(number); sum > 0 {
					groups = append(groups, valued{tr.ids[number], sum})
				}
			})
		}))
	}
	return groups
}

// withGroups merges some groups into some keys, in id order.
func (t *Table) withGroups(keys iter.Seq2[item.ID, uint64], find func() []valued) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		groups := find()
		slices.SortFunc(groups, byID)
		for id, value := range keys {
			for ; len(groups) > 0 && groups[0].id.Compare(id) < 0; groups = groups[1:] {
				if !yield(groups[0].id, groups[0].value) {
					return
				}
			}
			if !yield(id, value) {
				return
			}
		}
		for _, group := range groups {
			if !yield(group.id, group.value) {
				return
			}
		}
	}
}

// group returns the number of the group with an id, or 0 if there is none. The table is ready.
func (t *Table) group(id item.ID) (number uint32) {
	tr := t.tally.tree
	if tr == nil {
		return 0
	}
	t.ok(t.snapshot.read(func() {
		for _, isPath := range [...]bool{false, true} {
			if found := tr.find(id, isPath); t.tally.reach.isGroup(&tr.directories[found]) {
				number = found
			}
		}
	}))
	return number
}

// groupKey returns the text of a group, unless its value is 0.
func (t *Table) groupKey(number uint32) (string, bool) {
	if t.groupSums().of(number) == 0 {
		return "", false
	}
	key, err := t.snapshot.key(func(r *rows.Rows) (uint32, bool) { return t.tally.tree.memberOf(r, number) })
	if !t.ok(err) || key == "" {
		return "", false
	}
	return string(item.Selection{Prefix: t.tally.keys.prefix, Depth: t.tally.depth}.Matcher().Group([]byte(key))), true
}
