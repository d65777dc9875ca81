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

// maxKept is the most branches for which an Oracle keeps counts, at 32 bytes a key.
const maxKept = 16

// eachBranch calls f for each branch, with counts to replay it in. Calls with the same worker do not overlap.
func (o Oracle) eachBranch(ctx context.Context, f func(worker, branch int, c *counts)) error {
	var next atomic.Int64
	var wg sync.WaitGroup
	for worker := range o.Workers {
		wg.Go(func() {
			c := new(counts)
			for b := int(next.Add(1) - 1); b < len(o.Workload.Branches) && ctx.Err() == nil; b = int(next.Add(1) - 1) {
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
	found := make([]itemSet, len(searches))
	err := o.eachBranch(ctx, func(_, i int, c *counts) {
		ends := map[uint64]uint64{}
		for _, s := range searches {
			if span := s.Spans[i]; len(s.Floors[i]) > 0 {
				ends[span.Since] = max(ends[span.Since], span.Seq)
			}
		}
		for since, seq := range ends {
			c.seek(Span{since, seq})
			c.findPeaks()
			var open []int
			for n, s := range searches {
				if s.Spans[i].Since == since && len(s.Floors[i]) > 0 && !found[n].full() {
					open = append(open, n)
				}
			}
			for n, items := range c.search(searches, open, i) {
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

// search returns what the open searches find at branch i, by their
// places in searches. A narrow prefix has a floor that nearly every item reaches,
// so each item's key is made once and looked up among all the prefixes.
func (c *counts) search(searches []Search, open []int, i int) map[int][]workload.Item {
	byPrefix := map[string][]int{}
	var lengths []int
	var endsPrefix [256]bool
	for _, n := range open {
		prefix := searches[n].Selection.Prefix
		byPrefix[prefix], lengths = append(byPrefix[prefix], n), append(lengths, len(prefix))
		if prefix != "" {
			endsPrefix[prefix[len(prefix)-1]] = true
		}
	}
	slices.Sort(lengths)
	lengths = slices.Compact(lengths)

	found := map[int][]workload.Item{}
	var key []byte
	for shelf, s := range c.shelves {
		var lowest workload.Values
		for counter := range lowest {
			lowest[counter] = math.MaxUint64
		}
		for _, n := range open {
			counter := searches[n].Counter
			lowest[counter] = min(lowest[counter], searches[n].Floors[i][shelf])
		}
		for _, it := range c.appendAbove(nil, shelf, lowest) {
			key = c.workload.AppendKey(key[:0], it)
			for _, length := range lengths {
				if length > len(key) {
					break
				} else if length > 0 && !endsPrefix[key[length-1]] {
					continue
				}
				for _, n := range byPrefix[string(key[:length])] {
					search := &searches[n]
					if s.values[it.Rank()][search.Counter] >= search.Floors[i][shelf] && (search.Selection.plain() || search.Selection.ranksAlone(string(key))) {
						found[n] = append(found[n], it)
					}
				}
			}
		}
	}
	return found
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
		first, stops := stopsAt(i, len(lookups), func(n int) [][]Span {
			if len(lookups[n].Items) == 0 {
				return nil
			}
			return lookups[n].Spans
		})
		for _, s := range stops {
			c.seek(Span{first, s.seq})
			c.addTo(parts[worker][s.request][s.row], lookups[s.request], s.sign)
		}
	})
	var totals []Totals
	for _, part := range parts {
		totals = addTotals(totals, part)
	}
	return totals, err
}

// A stop is an end of the span in one row of a request.
type stop struct {
	seq          uint64
	request, row int
	sign         uint64
}

// stopsAt returns where a replay of branch i starts, and its stops in order.
func stopsAt(i, requests int, spansOf func(request int) [][]Span) (first uint64, stops []stop) {
	first = math.MaxUint64
	for n := range requests {
		for row, spans := range spansOf(n) {
			if s := spans[i]; !s.empty() {
				stops = append(stops, stop{s.Since, n, row, minus}, stop{s.Seq, n, row, 1})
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
