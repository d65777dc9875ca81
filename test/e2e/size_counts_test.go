//go:build e2e

package e2e

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/lab/workload"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report/reporttest"
)

// regionalCounts are those of the stand-ins. All in one region have the same: the head of a full-size branch of the lab's traffic.
type regionalCounts struct {
	*workload.Workload
	// rows are in id order.
	rows [workload.Regions][]countedRow
	// selections has a func() *selected for each region, counter and prefix.
	selections sync.Map
	rankings   map[string][]proof.Entry
}

type countedRow struct {
	id     item.ID
	key    string
	values workload.Values
}

func newRegionalCounts(t *testing.T, secret item.Secret) *regionalCounts {
	spec := workload.Spec{Shape: "mixed", Seed: *fleetSeed, Branches: workload.Regions, Counters: 50_000, Rate: 1200, Interval: time.Second}
	c := &regionalCounts{Workload: must(workload.New(spec))(t), rankings: map[string][]proof.Entry{}}
	var loading sync.WaitGroup
	defer loading.Wait()
	for region := range c.rows {
		loading.Go(func() {
			for _, u := range c.AppendLoad(nil, region) {
				key := c.AppendKey(nil, u.Item)
				c.rows[region] = append(c.rows[region], countedRow{secret.ID(key), string(key), u.Values})
			}
			slices.SortFunc(c.rows[region], func(a, b countedRow) int { return a.id.Compare(b.id) })
		})
	}
	return c
}

// selected is one counter of a region's keys under a prefix, before any growth.
type selected struct {
	// above has, for each level, a list with all the items above it and at most as many others.
	above  [item.Levels]reporttest.Table
	rising []uint64
	total  float64
	// histograms is by seq. directories has each item's, for each set of them.
	histograms, directories sync.Map
}

func (c *regionalCounts) at(region, counter int, prefix string, seq uint64) grownTable {
	key := fmt.Sprint(region, counter, prefix)
	get, _ := c.selections.LoadOrStore(key, sync.OnceValue(func() *selected {
		s := &selected{}
		var list reporttest.Table
		for _, row := range c.rows[region] {
			if value := row.values[counter%len(row.values)]; value > 0 && strings.HasPrefix(row.key, prefix) {
				list, s.rising = append(list, proof.Entry{ID: row.id, Value: value, Key: row.key}), append(s.rising, value)
			}
		}
		slices.Sort(s.rising)
		s.total = list.Total()
		for level := range item.Level(item.Levels) {
			if below, _ := slices.BinarySearch(s.rising, level.Ceiling()+1); 2*(len(s.rising)-below) < len(list) {
				list = slices.DeleteFunc(slices.Clone(list), func(e proof.Entry) bool { return e.Value <= level.Ceiling() })
			}
			s.above[level] = list
		}
		return s
	}))
	s := get.(func() *selected)()
	return grownTable{s.above[0], s, seq}
}

// A grownTable is a report.Table. Its counts are a day's, and grow at that pace with each batch.
type grownTable struct {
	reporttest.Table
	*selected
	seq uint64
}

func (g grownTable) grow(value uint64) uint64 { return value + value*g.seq/86400 }

func (g grownTable) Total() float64 { return g.total * (1 + float64(g.seq)/86400) }

func (g grownTable) Value(id item.ID) uint64 { return g.grow(g.Table.Value(id)) }

func (g grownTable) Histogram() *item.Histogram {
	h, known := g.histograms.Load(g.seq)
	if !known {
		var counts item.Histogram
		for level, rest := item.Level(0), g.rising; len(rest) > 0; level++ {
			n := sort.Search(len(rest), func(i int) bool { return g.grow(rest[i]) > level.Ceiling() })
			counts[level], rest = uint32(n), rest[n:]
		}
		h, _ = g.histograms.LoadOrStore(g.seq, counts)
	}
	return new(h.(item.Histogram))
}

func (g grownTable) grown(items iter.Seq2[item.ID, uint64], threshold uint64) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		for id, value := range items {
			value = g.grow(value)
			if value > threshold && !yield(id, value) {
				return
			}
		}
	}
}

// Above counts on less growth than a level's.
func (g grownTable) Above(threshold uint64) iter.Seq2[item.ID, uint64] {
	return g.grown(g.above[max(item.LevelOf(threshold), 2)-2].Above(0), threshold)
}

// Under starts each search where an even spread of ids would have it.
func (g grownTable) Under(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		for _, fp := range fps {
			i := int(fp) * len(g.Table) >> bits
			for i > 0 && g.Table[i-1].ID.Fingerprint(bits) >= fp {
				i--
			}
			for ; i < len(g.Table) && g.Table[i].ID.Fingerprint(bits) <= fp; i++ {
				if e := &g.Table[i]; e.ID.Fingerprint(bits) == fp && !yield(e.ID, g.grow(e.Value)) {
					return
				}
			}
		}
	}
}

func (g grownTable) ByDirectory(dirs item.Directories, each func(dir int, id item.ID, value uint64)) []item.Rest {
	get, _ := g.directories.LoadOrStore(strings.Join(dirs, "\n"), sync.OnceValue(func() (places []uint16) {
		g.Table.ByDirectory(dirs, func(dir int, _ item.ID, _ uint64) { places = append(places, uint16(dir)) })
		return places
	}))
	for i, dir := range get.(func() []uint16)() {
		each(int(dir), g.Table[i].ID, g.grow(g.Table[i].Value))
	}
	return nil
}

// check holds an exact answer of the whole fleet against the counts of the snapshots that it names.
func (c *regionalCounts) check(q client.Question, answer *client.Answer) error {
	counter, copies := slices.Index(workload.CounterNames[:], q.By), map[[2]uint64]uint64{}
	for name, s := range answer.Snapshots {
		number, _ := strconv.ParseUint(name[1:], 10, 64)
		copies[[2]uint64{number % workload.Regions, s.Seq}]++
	}
	// Counts grow alike, so the top k are among those that were not far behind at the start.
	candidates := slices.Clone(c.ranking(counter, q.Prefix))
	if len(candidates) > q.K {
		least := candidates[q.K-1].Value / 100 * 99
		candidates = slices.DeleteFunc(candidates, func(e proof.Entry) bool { return e.Value < least })
	}
	totals := map[string]uint64{}
	for at, n := range copies {
		table := c.at(int(at[0]), counter, q.Prefix, at[1])
		for _, e := range candidates {
			totals[e.Key] += n * table.Value(e.ID)
		}
	}
	top := slices.SortedFunc(maps.Values(totals), func(a, b uint64) int { return cmp.Compare(b, a) })
	if want := min(len(top), q.K); len(answer.Items) != want {
		return fmt.Errorf("it has %d items, not %d", len(answer.Items), want)
	}
	for i, it := range answer.Items {
		if got := uint64(it.Lower); got != totals[it.Key] || got != top[i] {
			return fmt.Errorf("%s has %d in place %d: it should have %d, and that place %d", it.Key, got, i+1, totals[it.Key], top[i])
		}
	}
	return nil
}

// ranking returns the fleet's totals before any growth, the largest first. It is for one goroutine.
func (c *regionalCounts) ranking(counter int, prefix string) []proof.Entry {
	key := fmt.Sprint(counter, prefix)
	if c.rankings[key] == nil {
		totals := map[item.ID]proof.Entry{}
		for region := range min(*fleetSize, workload.Regions) {
			copies := uint64(*fleetSize-region+workload.Regions-1) / workload.Regions
			for _, e := range c.at(region, counter, prefix, 0).Table {
				e.Value = totals[e.ID].Value + copies*e.Value
				totals[e.ID] = e
			}
		}
		c.rankings[key] = slices.SortedFunc(maps.Values(totals), func(a, b proof.Entry) int { return cmp.Compare(b.Value, a.Value) })
	}
	return c.rankings[key]
}
