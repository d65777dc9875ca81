package oracle

import (
	"slices"
	"sync"

	"github.com/fernway/treetop/internal/lab/workload"
)

// blockRanks is how many ranks share a peak.
const blockRanks = 64

// counts are the sums of one branch's batches since+1 to seq.
type counts struct {
	mu         sync.Mutex
	workload   *workload.Workload
	branch     int
	since, seq uint64
	shelves    []shelfCounts // empty before the first seek
	rows       []workload.Update
}

type shelfCounts struct {
	pool uint32
	// values has an entry for each rank, and peaks the largest of each block of them.
	values, peaks []workload.Values
}

// restart empties the counts, and makes since+1 the next batch to add.
func (c *counts) restart(since uint64) {
	shelves := c.workload.Branches[c.branch].Shelves
	c.since, c.seq = since, since
	c.shelves = slices.Grow(c.shelves[:0], len(shelves))[:len(shelves)]
	for i, shelf := range shelves {
		s := &c.shelves[i]
		s.pool = shelf.Pool
		s.values = append(s.values[:0], make([]workload.Values, shelf.Len)...)
	}
}

// seek makes the counts those of a span, by adding batches or taking them back.
func (c *counts) seek(span Span) {
	if len(c.shelves) == 0 || c.since != span.Since {
		c.restart(span.Since)
	}
	for ; c.seq < span.Seq; c.seq++ {
		c.apply(c.seq+1, 1)
	}
	for ; c.seq > max(span.Seq, c.since); c.seq-- {
		c.apply(c.seq, minus)
	}
}

// minus is -1, modulo 2^64.
const minus = ^uint64(0)

func (c *counts) apply(batch, sign uint64) {
	c.rows = c.workload.AppendBatch(c.rows[:0], c.branch, batch)
	for _, u := range c.rows {
		shelf := 0
		for c.shelves[shelf].pool != u.Item.Pool() {
			shelf++
		}
		v := &c.shelves[shelf].values[u.Item.Rank()]
		for counter, value := range u.Values {
			v[counter] += sign * value
		}
	}
}

func (c *counts) findPeaks() {
	for i := range c.shelves {
		s := &c.shelves[i]
		s.peaks = s.peaks[:0]
		for block := range slices.Chunk(s.values, blockRanks) {
			var peak workload.Values
			for _, v := range block {
				for counter, value := range v {
					peak[counter] = max(peak[counter], value)
				}
			}
			s.peaks = append(s.peaks, peak)
		}
	}
}

// appendAbove appends the items of a shelf that reach the floor of some counter. It needs findPeaks.
func (c *counts) appendAbove(items []workload.Item, shelf int, floors workload.Values) []workload.Item {
	s := &c.shelves[shelf]
	reach := func(values workload.Values) bool {
		for counter, value := range values {
			if value >= floors[counter] {
				return true
			}
		}
		return false
	}
	for block := range s.peaks {
		if !reach(s.peaks[block]) {
			continue
		}
		for rank := block * blockRanks; rank < min((block+1)*blockRanks, len(s.values)); rank++ {
			if reach(s.values[rank]) {
				items = append(items, workload.NewItem(s.pool, rank))
			}
		}
	}
	return items
}

// addTo adds sign times the value of each of the lookup's items to its total, modulo 2^64.
func (c *counts) addTo(totals []uint64, t Lookup, sign uint64) {
	for _, s := range c.shelves {
		i, _ := slices.BinarySearch(t.Items, workload.NewItem(s.pool, 0))
		for end := workload.NewItem(s.pool, len(s.values)); i < len(t.Items) && t.Items[i] < end; i++ {
			totals[i] += sign * s.values[t.Items[i].Rank()][t.Counter]
		}
	}
}
