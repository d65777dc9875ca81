package oracle

import (
	"cmp"
	"context"
	"maps"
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

const minus = workload.Minus

// each calls f for each number below n. Calls with the same worker do not overlap.
func (o Oracle) each(ctx context.Context, n int, f func(worker, i int)) error {
	var next atomic.Int64
	var wg sync.WaitGroup
	for worker := range o.Workers {
		wg.Go(func() {
			for i := int(next.Add(1) - 1); i < n && ctx.Err() == nil; i = int(next.Add(1) - 1) {
				f(worker, i)
			}
		})
	}
	wg.Wait()
	return ctx.Err()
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
	var all []workload.Item
	for _, l := range lookups {
		all = append(all, l.Items...)
	}
	slices.Sort(all)
	all = slices.Compact(all)
	// slots has the place in all of each item of each lookup.
	slots, parts, workers := make([][]uint32, len(lookups)), make([][]Totals, o.Workers), make([]counts, o.Workers)
	for n, l := range lookups {
		for _, it := range l.Items {
			slot, _ := slices.BinarySearch(all, it)
			slots[n] = append(slots[n], uint32(slot))
		}
		for worker := range parts {
			totals := make(Totals, len(l.Spans))
			for row := range totals {
				totals[row] = make([]uint64, len(l.Items))
			}
			parts[worker] = append(parts[worker], totals)
		}
	}
	err := o.each(ctx, o.Workload.Models(), func(worker, b int) {
		stops := o.stopsAt(b, len(lookups), func(n int) [][]Span {
			if len(lookups[n].Items) == 0 {
				return nil
			}
			return lookups[n].Spans
		})
		if len(stops) == 0 {
			return
		}
		c := &workers[worker]
		c.restart(o.Workload, b, all, stops[0].seq)
		for _, s := range stops {
			if s.seq == stops[0].seq {
				continue
			}
			c.seek(s.seq)
			totals := parts[worker][s.request][s.row]
			for _, shelf := range o.Workload.Branches[b].Shelves {
				for n, end := held(lookups[s.request].Items, shelf); n < end; n++ {
					totals[n] += s.factor() * c.values[slots[s.request][n]][lookups[s.request].Counter]
				}
			}
		}
	})
	var totals []Totals
	for _, part := range parts {
		totals = addTotals(totals, part)
	}
	return totals, err
}

// held returns the range of some rising items that are on a shelf.
func held(items []workload.Item, shelf workload.Shelf) (first, end int) {
	first, _ = slices.BinarySearch(items, workload.NewItem(shelf.Pool, 0))
	end, _ = slices.BinarySearch(items, workload.NewItem(shelf.Pool, shelf.Len))
	return first, end
}

// counts are the sums of some rising items over one branch's batches, from a start up to seq.
type counts struct {
	workload *workload.Workload
	branch   int
	items    []workload.Item
	seq      uint64
	// values has an entry for each item, which holds only if the branch has that on a shelf.
	values []workload.Values
	// places has, for each rank of each shelf, one more than its place among the items, or 0.
	places [][]uint32
	rows   []workload.Update
}

func (c *counts) restart(w *workload.Workload, branch int, items []workload.Item, since uint64) {
	shelves := w.Branches[branch].Shelves
	c.workload, c.branch, c.items, c.seq = w, branch, items, since
	c.values, c.places = reaching(c.values, len(items)), reaching(c.places, len(shelves))
	for i, shelf := range shelves {
		c.places[i] = append(c.places[i][:0], make([]uint32, shelf.Len)...)
		for n, end := held(items, shelf); n < end; n++ {
			c.places[i][items[n].Rank()], c.values[n] = uint32(n+1), workload.Values{}
		}
	}
}

// seek adds the batches up to seq. From those of the load, the workload can draw any one item without the others.
func (c *counts) seek(seq uint64) {
	branch := &c.workload.Branches[c.branch]
	if end := min(seq, branch.LoadBatches); c.seq < end {
		for _, shelf := range branch.Shelves {
			for n, last := held(c.items, shelf); n < last; n++ {
				c.values[n].Add(c.workload.Loaded(c.branch, c.items[n], c.seq, end), 1)
			}
		}
		c.seq = end
	}
	for ; c.seq < seq; c.seq++ {
		c.rows = c.workload.AppendBatch(c.rows[:0], c.branch, c.seq+1)
		for i := range c.rows {
			u, shelf := &c.rows[i], 0
			for branch.Shelves[shelf].Pool != u.Item.Pool() {
				shelf++
			}
			if place := c.places[shelf][u.Item.Rank()]; place > 0 {
				c.values[place-1].Add(u.Values, 1)
			}
		}
	}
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

// stopsAt returns those of a replay of model i, in order.
func (o Oracle) stopsAt(i, requests int, spansOf func(request int) [][]Span) (stops []stop) {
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
			}
		}
	}
	slices.SortFunc(stops, func(a, b stop) int { return cmp.Compare(a.seq, b.seq) })
	return stops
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

func (s *itemSet) sorted() []workload.Item {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.items))
}
