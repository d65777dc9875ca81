package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/lab/workload"
)

// plainSums adds up a selection in the obvious way.
func plainSums(l *library, batches [][]workload.Update, s item.Selection) map[item.ID]uint64 {
	byItem, sums, matcher := map[workload.Item]uint64{}, map[item.ID]uint64{}, s.Matcher()
	for _, u := range slices.Concat(batches...) {
		byItem[u.Item] += u.Values[s.Counter]
	}
	for it, value := range byItem {
		key := l.workload.AppendKey(nil, it)
		if value == 0 || !matcher.Keeps(key) {
			continue
		}
		if group := matcher.Group(key); group != nil {
			key = group
		}
		sums[l.secret.ID(key)] += value
	}
	return sums
}

func TestTablesHaveThePlainSumsWhereverTheCountsSeek(t *testing.T) {
	selections := []item.Selection{
		{}, {Prefix: "/img/"}, {Prefix: "/api/1/"}, {Depth: 1}, {Depth: 3}, {Prefix: "/img/", Depth: 2, Filter: item.Filter{Contains: "sale"}},
		{Filter: item.Filter{Exclude: "/img/"}}, {Filter: item.Filter{Contains: "0a", Suffix: ".mp4"}},
	}
	for _, shape := range []string{"mixed", "steep,age=2000h", "churning,depth=4,lopsided=1"} {
		t.Run(shape, func(t *testing.T) {
			t.Parallel()
			w, err := workload.New(workload.Spec{Shape: shape, Seed: 3, Branches: 3, Counters: 12_000, Today: time.Minute, Rate: 60, Interval: time.Second})
			if err != nil {
				t.Fatal(err)
			}
			dirs, _ := newDirectories(w.Prefixes())
			l, dice, loads := newLibrary(w, item.Secret{7}, dirs), rand.New(rand.NewPCG(1, 2)), w.Branches[1].LoadBatches
			var batches [][]workload.Update
			for n := range loads + 4*journalBatches {
				batches = append(batches, w.AppendBatch(nil, 1, n+1))
			}
			c, seq := l.newCounts(1, 0), loads
			var looked mark
			for step := range 120 {
				// Most steps stay in the journal. Some pass either end of it, and a few go into the load.
				reach := []int{3, 3, 3, journalBatches / 2, 2 * journalBatches}[dice.IntN(5)]
				seq = uint64(min(max(int(seq)+dice.IntN(2*reach+2)-reach, int(loads)), len(batches)))
				if step%50 == 49 {
					seq = loads / 2
				}
				c.seek(seq)
				s := selections[dice.IntN(len(selections))]
				s.Counter = dice.IntN(counters)
				table := grouped{c.tablesOf(origin, s, item.CounterSet(dice.IntN(1<<counters)).With(s.Counter))[s.Counter]}
				if err := compare(table, plainSums(l, batches[:seq], s), dice); err != nil {
					t.Fatalf("step %d, %+v up to batch %d: %v", step, s, seq, err)
				}

				it, end := workload.NewItem(0, step/4), dice.IntN(len(batches)+1)
				var want workload.Values
				for _, u := range slices.Concat(batches[:end]...) {
					if u.Item == it {
						want.Add(u.Values, 1)
					}
				}
				if got := c.upTo(c.slotOf(it), uint64(end), &looked); got != want {
					t.Fatalf("step %d: up to batch %d an item has %v, not %v", step, end, got, want)
				}
			}
		})
	}
}

func compare(table grouped, want map[item.ID]uint64, dice *rand.Rand) error {
	var histogram item.Histogram
	var total uint64
	for _, value := range want {
		histogram[item.LevelOf(value)]++
		total += value
	}
	if *table.Histogram() != histogram || table.Total() != float64(total) {
		return fmt.Errorf("its histogram is wrong, or its total of %g, which should be %d", table.Total(), total)
	}
	const bits = 10
	threshold, fps := histogram.Leaving(1<<dice.IntN(15), 0).Ceiling(), []item.Fingerprint{3, 500, item.Fingerprint(501 + dice.IntN(500))}
	var above, under, gotAbove, gotUnder []proof.Entry
	for _, id := range slices.SortedFunc(maps.Keys(want), item.ID.Compare) {
		if want[id] > threshold {
			above = append(above, proof.Entry{ID: id, Value: want[id]})
		}
		if slices.Contains(fps, id.Fingerprint(bits)) {
			under = append(under, proof.Entry{ID: id, Value: want[id]})
		}
	}
	for id, value := range table.Above(threshold) {
		gotAbove = append(gotAbove, proof.Entry{ID: id, Value: value})
	}
	for id, value := range table.Under(fps, bits) {
		gotUnder = append(gotUnder, proof.Entry{ID: id, Value: value})
		if key, _ := table.Key(id); table.counts.secret.ID([]byte(key)) != id || table.Value(id) != value {
			return fmt.Errorf("the key or the value of %v is wrong", id)
		}
	}
	if !slices.Equal(gotAbove, above) || !slices.Equal(gotUnder, under) {
		return fmt.Errorf("it has %d above %d and %d under %v, which are not the right %d and %d", len(gotAbove), threshold, len(gotUnder), fps, len(above), len(under))
	}
	return nil
}
