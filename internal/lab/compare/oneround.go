package compare

import (
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/internal/lab/workload"
)

// shardSize is how many of its leaders each site sends: Elasticsearch's default shard_size.
func shardSize(k int) int { return k*3/2 + 10 }

// A View is what a question ranks.
type View struct {
	// Counter is a place in workload.CounterNames, below ranked.
	Counter int
	Prefix  string
}

// A Score says how far the one-round answer to a question is from the truth.
type Score struct {
	View
	K int
	// Intruders are listed keys whose true totals are below the true k-th.
	Intruders int
	// Short are listed keys whose totals are too low. Shortfall is the largest share of a total that is missing.
	Short     int
	Shortfall float64
}

// OneRound answers a question for each view and k by adding up each site's top
// 1.5k + 10, and scores it against the true totals. The sites hold their load and
// so many live batches.
func OneRound(ctx context.Context, w *workload.Workload, live uint64, views []View, ks []int) ([]Score, error) {
	depth := shardSize(slices.Max(ks))
	// The true totals of what several branches hold are summed in full. Any other
	// key can be in the true list only if it is among its one branch's leaders.
	holders, lens := map[uint32]int{}, map[uint32]int{}
	for _, b := range w.Branches {
		for _, s := range b.Shelves {
			holders[s.Pool]++
			lens[s.Pool] = max(lens[s.Pool], s.Len)
		}
	}
	var mu sync.Mutex
	common := counts{}
	for pool, n := range lens {
		if holders[pool] > 1 {
			common[pool] = make([][ranked]uint64, n)
		}
	}
	local := make([][][]leader, len(w.Branches)) // by branch and view
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for i := range w.Branches {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			own := countBranch(w, i, live)
			local[i] = own.leaders(w, views, depth)
			mu.Lock()
			defer mu.Unlock()
			common.add(own)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}

	var scores []Score
	for v, truth := range common.leaders(w, views, depth) {
		view := views[v]
		for _, lists := range local {
			for _, l := range lists[v] {
				if common[l.item.Pool()] == nil {
					truth = append(truth, l)
				}
			}
		}
		truth = best(truth, depth)
		for _, k := range ks {
			sums := map[workload.Item]leader{}
			for _, lists := range local {
				for _, l := range lists[v][:min(len(lists[v]), shardSize(k))] {
					l.total += sums[l.item].total
					sums[l.item] = l
				}
			}
			score := Score{View: view, K: k}
			for _, l := range best(slices.Collect(maps.Values(sums)), k) {
				total := l.total
				if shelf := common[l.item.Pool()]; shelf != nil {
					total = shelf[l.item.Rank()][view.Counter]
				}
				if total < truth[min(k, len(truth))-1].total {
					score.Intruders++
				}
				if l.total < total {
					score.Short++
					score.Shortfall = max(score.Shortfall, 1-float64(l.total)/float64(total))
				}
			}
			scores = append(scores, score)
		}
	}
	return scores, nil
}

// ranked is how many of the workload's counters are compared: requests and bytes_saved.
const ranked = 2

// counts holds those counters of items, by pool and rank.
type counts map[uint32][][ranked]uint64

func countBranch(w *workload.Workload, branch int, live uint64) counts {
	c := counts{}
	for _, s := range w.Branches[branch].Shelves {
		c[s.Pool] = make([][ranked]uint64, s.Len)
	}
	var rows []workload.Update
	for n := range w.Branches[branch].LoadBatches + live {
		rows = w.AppendBatch(rows[:0], branch, n+1)
		for _, u := range rows {
			values := &c[u.Item.Pool()][u.Item.Rank()]
			values[0], values[1] = values[0]+u.Values[0], values[1]+u.Values[1]
		}
	}
	return c
}

// add takes in those of other's pools that c has.
func (c counts) add(other counts) {
	for pool, shelf := range other {
		if sums := c[pool]; sums != nil {
			for rank, values := range shelf {
				sums[rank][0] += values[0]
				sums[rank][1] += values[1]
			}
		}
	}
}

type leader struct {
	item workload.Item
	entry
}

// leaders returns the top n of each view.
func (c counts) leaders(w *workload.Workload, views []View, n int) [][]leader {
	lists := make([][]leader, len(views))
	// Nothing below its floor can enter a list, which saves making most keys.
	floors := slices.Repeat([]uint64{1}, len(views))
	for pool, shelf := range c {
		for rank, values := range shelf {
			item, key := workload.NewItem(pool, rank), ""
			for v, view := range views {
				total := values[view.Counter]
				if total < floors[v] {
					continue
				}
				if key == "" {
					key = string(w.AppendKey(make([]byte, 0, 128), item))
				}
				if !strings.HasPrefix(key, view.Prefix) {
					continue
				}
				lists[v] = append(lists[v], leader{item, entry{key, total}})
				if len(lists[v]) == 2*n {
					lists[v] = best(lists[v], n)
					floors[v] = lists[v][n-1].total
				}
			}
		}
	}
	for v := range lists {
		lists[v] = slices.Clone(best(lists[v], n))
	}
	return lists
}

// best sorts the list and returns its first n. Ties go by key, as in Elasticsearch.
func best(list []leader, n int) []leader {
	slices.SortFunc(list, func(a, b leader) int {
		if a.total == b.total {
			return strings.Compare(a.key, b.key)
		}
		return cmp.Compare(b.total, a.total)
	})
	return list[:min(n, len(list))]
}

// Views returns each ranked counter, over all keys and under each of the five widest prefixes.
func Views(w *workload.Workload) (views []View) {
	prefixes := w.Prefixes()
	for counter := range ranked {
		for _, prefix := range append([]string{""}, prefixes[:min(5, len(prefixes))]...) {
			views = append(views, View{counter, prefix})
		}
	}
	return views
}

// A Summary sums up the Marks for one k. Intruders are shares of k.
type Summary struct {
	Asked, WrongLists, WrongTotals int
	MeanIntruders, WorstIntruders  float64
	Shortfall                      float64
}

// Summarize sums up those of the scores that are for k.
func Summarize(scores []Score, k int) (s Summary) {
	for _, m := range scores {
		if m.K != k {
			continue
		}
		s.Asked++
		s.WrongLists += min(1, m.Intruders)
		s.WrongTotals += min(1, m.Short)
		share := float64(m.Intruders) / float64(k)
		s.MeanIntruders += (share - s.MeanIntruders) / float64(s.Asked)
		s.WorstIntruders, s.Shortfall = max(s.WorstIntruders, share), max(s.Shortfall, m.Shortfall)
	}
	return s
}
