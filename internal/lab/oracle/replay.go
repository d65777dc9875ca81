package oracle

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fernway/treetop/internal/lab/workload"
)

// A Span is a branch's batches Since+1 to Seq.
type Span struct{ Since, Seq uint64 }

func (s Span) empty() bool { return s.Seq <= s.Since }

// with returns the shortest span that holds the batches of both.
func (s Span) with(other Span) Span {
	if s.empty() {
		return other
	} else if other.empty() {
		return s
	}
	return Span{min(s.Since, other.Since), max(s.Seq, other.Seq)}
}

// A Search asks for the keys that a selection ranks by themselves, and that reach a floor at some branch.
type Search struct {
	Counter   int
	Selection Selection
	// Spans has an entry for each branch. So has Floors: one
	// floor for each of the branch's shelves, or none to skip the branch.
	Spans  []Span
	Floors [][]uint64
}

// A Lookup asks for the totals of some items.
type Lookup struct {
	Counter int
	// Items are rising.
	Items []workload.Item
	// Each row of Spans has an entry for each branch.
	Spans [][]Span
}

// Totals answers a Lookup, with a row for each row of its Spans and a column for each item.
type Totals [][]uint64

// maxGathered bounds the memory that a flat workload, or a wild answer, can take.
const maxGathered = 1 << 19

// maxKept is the most branches for which an Oracle keeps counts, at up to 36 bytes a key.
const maxKept = 16

// eachBranch calls f for each of the workload's models, with counts to replay it in. Calls with the same worker do not overlap.
func (o Oracle) eachBranch(ctx context.Context, f func(worker, branch int, c *counts)) error {
	var next atomic.Int64
	var wg sync.WaitGroup
	for worker := range o.Workers {
		wg.Go(func() {
			c := new(counts)
			for b := int(next.Add(1) - 1); b < o.Workload.Models() && ctx.Err() == nil; b = int(next.Add(1) - 1) {
				if o.kept != nil {
					c = &o.kept[b]
				} else {
					c.shelves = c.shelves[:0]
				}
				c.mu.Lock()
				c.workload, c.branch = o.Workload, b
				f(worker, b, c)
				c.mu.Unlock()
			}
		})
	}
	wg.Wait()
	return ctx.Err()
}

// search may return more items than were asked for. It returns fewer only if it returns more than maxGathered.
// Searches that start at the same batch share a replay, up to the latest of their ends.
func (o Oracle) search(ctx context.Context, searches []Search) ([][]workload.Item, error) {
	found, selections := make([]itemSet, len(searches)), make([]Selection, len(searches))
	searches = slices.Clone(searches)
	for n, s := range searches {
		selections[n], searches[n] = s.Selection, s.atModels(o.Workload.Models())
	}
	sorter := newSorter(o.Workload, selections)
	err := o.eachBranch(ctx, func(_, i int, c *counts) {
		ends := map[uint64]uint64{}
		for _, s := range searches {
			if span := s.Spans[i]; len(s.Floors[i]) > 0 {
				ends[span.Since] = max(ends[span.Since], span.Seq)
			}
		}
		// Each earlier start only adds batches to the last replay.
		for _, since := range slices.Backward(slices.Sorted(maps.Keys(ends))) {
			open := make([]bool, len(searches))
			for n, s := range searches {
				open[n] = s.Spans[i].Since == since && len(s.Floors[i]) > 0 && !found[n].full()
			}
			for n, items := range c.search(Span{since, ends[since]}, searches, open, sorter) {
				found[n].add(items)
			}
		}
	})
	results := make([][]workload.Item, len(searches))
	for n := range found {
		results[n] = found[n].sorted()
	}
	return results, err
}

// atModels returns a search that finds at the first so many branches all that s finds at those that repeat them.
func (s Search) atModels(models int) Search {
	spans, floors := slices.Clone(s.Spans[:models]), slices.Clone(s.Floors[:models])
	for b := models; b < len(s.Spans); b++ {
		if len(s.Floors[b]) > 0 {
			spans[b%models], floors[b%models] = spans[b%models].with(s.Spans[b]), s.Floors[b] // floors go by traffic, so theirs are equal
		}
	}
	s.Spans, s.Floors = spans, floors
	return s
}

// search returns what each open search finds in a span of the branch.
func (c *counts) search(span Span, searches []Search, open []bool, sorter *workload.Sorter[kind]) [][]workload.Item {
	c.seek(span)
	found := make([][]workload.Item, len(searches))
	for shelf := range c.shelves {
		s := &c.shelves[shelf]
		// lowest has, for each kind of key, the lowest floor of each counter. No floor is 0.
		var lowest []workload.Values
		for rank := range s.places {
			it := workload.NewItem(s.pool, rank)
			v := c.workload.Loaded(c.branch, it, span.Since, span.Seq)
			v.Add(*s.of(it), 1)
			if v[0]|v[1] == 0 {
				continue
			}
			k := sorter.Of(it)
			lowest = reaching(lowest, k.number)
			floors := &lowest[k.number]
			if floors[0] == 0 {
				*floors = workload.Values{noCut, noCut, noCut, noCut}
				for _, n := range k.alone {
					if search := &searches[n]; open[n] {
						floors[search.Counter] = min(floors[search.Counter], search.Floors[c.branch][shelf])
					}
				}
			}
			if v[0] < floors[0] && v[1] < floors[1] && v[2] < floors[2] && v[3] < floors[3] {
				continue
			}
			for _, n := range k.alone {
				if search := &searches[n]; open[n] && v[search.Counter] >= search.Floors[c.branch][shelf] {
					found[n] = append(found[n], it)
				}
			}
		}
	}
	return found
}

// reaching lengthens a list with zeros until it has a place.
func reaching[T any](list []T, place int) []T {
	if place < len(list) {
		return list
	}
	return append(list, make([]T, place+1-len(list))...)
}

// Lookup answers the lookups. It replays each branch once, and stops at the ends
// of every span: to subtract the values at its start and to add those at its end.
func (o Oracle) Lookup(ctx context.Context, lookups []Lookup) ([]Totals, error) {
	parts := make([][]Totals, o.Workers)
	for worker := range parts {
		for _, t := range lookups {
			totals := make(Totals, len(t.Spans))
			for row := range totals {
				totals[row] = make([]uint64, len(t.Items))
			}
			parts[worker] = append(parts[worker], totals)
		}
	}
	err := o.eachBranch(ctx, func(worker, i int, c *counts) {
		first, stops := o.stopsAt(i, len(lookups), func(n int) [][]Span {
			if len(lookups[n].Items) == 0 {
				return nil
			}
			return lookups[n].Spans
		})
		// loaded has each lookup's items over the load's batches from first to the last stop within it.
		loaded, ends := make([][]uint64, len(lookups)), make([]uint64, len(lookups))
		for _, s := range stops {
			c.seek(Span{first, s.seq})
			l, totals := &lookups[s.request], parts[worker][s.request][s.row]
			if end := min(s.seq, o.Workload.Branches[i].LoadBatches); loaded[s.request] == nil || end != ends[s.request] {
				values := []uint64{}
				c.held(l.Items, func(n int, _ *shelfCounts) {
					values = append(values, o.Workload.Loaded(i, l.Items[n], first, end)[l.Counter])
				})
				loaded[s.request], ends[s.request] = values, end
			}
			values := loaded[s.request]
			c.held(l.Items, func(n int, shelf *shelfCounts) {
				totals[n], values = totals[n]+s.factor()*(values[0]+shelf.of(l.Items[n])[l.Counter]), values[1:]
			})
		}
	})
	var totals []Totals
	for _, part := range parts {
		totals = addTotals(totals, part)
	}
	return totals, err
}

// A stop is an end of some branches' span in one row of a request. The branches have one model.
type stop struct {
	seq          uint64
	request, row int
	sign         uint64
	branches     []int
}

// factor is what the stop adds to its row for each count of the model.
func (s stop) factor() uint64 { return s.sign * uint64(len(s.branches)) }

// stopsAt returns where a replay of model i starts, and its stops in order.
func (o Oracle) stopsAt(i, requests int, spansOf func(request int) [][]Span) (first uint64, stops []stop) {
	first = math.MaxUint64
	sharers := map[Span][]int{}
	for n := range requests {
		for row, spans := range spansOf(n) {
			clear(sharers)
			for b := i; b < len(spans); b += o.Workload.Models() {
				if !spans[b].empty() {
					sharers[spans[b]] = append(sharers[spans[b]], b)
				}
			}
			for s, branches := range sharers {
				stops = append(stops, stop{s.Since, n, row, minus, branches}, stop{s.Seq, n, row, 1, branches})
				first = min(first, s.Since)
			}
		}
	}
	stops = slices.DeleteFunc(stops, func(s stop) bool { return s.seq == first })
	slices.SortFunc(stops, func(a, b stop) int { return cmp.Compare(a.seq, b.seq) })
	return first, stops
}

// addTotals adds part to sum, which may be nil, and returns the result.
func addTotals(sum, part []Totals) []Totals {
	if sum == nil {
		return part
	}
	for n, totals := range part {
		for row, values := range totals {
			for i, v := range values {
				sum[n][row][i] += v
			}
		}
	}
	return sum
}

// An itemSet is safe for concurrent use, and stops growing once it is full.
type itemSet struct {
	mu    sync.Mutex
	items map[workload.Item]struct{}
}

func (s *itemSet) add(items []workload.Item) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.items == nil {
		s.items = map[workload.Item]struct{}{}
	}
	for _, it := range items {
		if len(s.items) > maxGathered {
			return
		}
		s.items[it] = struct{}{}
	}
}

func (s *itemSet) full() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.items) > maxGathered
}

func (s *itemSet) sorted() []workload.Item {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.items))
}
