package oracle

import (
	"slices"
	"sync"

	"github.com/fernway/treetop/internal/lab/workload"
)

// counts are the sums of one branch's live batches since+1 to seq. They leave out
// the load, from which the workload can draw any one item without the others.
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
	// places has, for each rank, its place in values. The first of those is always zero.
	places []uint32
	values []workload.Values
}

// restart empties the counts, and makes since+1 the next batch to add.
func (c *counts) restart(since uint64) {
	shelves := c.workload.Branches[c.branch].Shelves
	c.since, c.seq = since, since
	c.shelves = slices.Grow(c.shelves[:0], len(shelves))[:len(shelves)]
	for i, shelf := range shelves {
		s := &c.shelves[i]
		s.pool, s.places, s.values = shelf.Pool, append(s.places[:0], make([]uint32, shelf.Len)...), append(s.values[:0], workload.Values{})
	}
}

// seek makes the counts those of a span's live batches, by adding batches or taking them back.
func (c *counts) seek(span Span) {
	since := max(span.Since, c.workload.Branches[c.branch].LoadBatches)
	if len(c.shelves) == 0 || c.since < since {
		c.restart(since)
	}
	for ; c.since > since; c.since-- {
		c.apply(c.since, 1)
	}
	for ; c.seq < span.Seq; c.seq++ {
		c.apply(c.seq+1, 1)
	}
	for ; c.seq > max(span.Seq, c.since); c.seq-- {
		c.apply(c.seq, minus)
	}
}

const minus = workload.Minus

func (c *counts) apply(batch, sign uint64) {
	c.rows = c.workload.AppendBatch(c.rows[:0], c.branch, batch)
	for _, u := range c.rows {
		shelf := 0
		for c.shelves[shelf].pool != u.Item.Pool() {
			shelf++
		}
		s := &c.shelves[shelf]
		place := &s.places[u.Item.Rank()]
		if *place == 0 {
			*place, s.values = uint32(len(s.values)), append(s.values, workload.Values{})
		}
		s.values[*place].Add(u.Values, sign)
	}
}

// held calls f with the place of each of some rising items that is on the branch's shelves, and with its shelf.
func (c *counts) held(items []workload.Item, f func(i int, s *shelfCounts)) {
	for at := range c.shelves {
		s := &c.shelves[at]
		i, _ := slices.BinarySearch(items, workload.NewItem(s.pool, 0))
		for end := workload.NewItem(s.pool, len(s.places)); i < len(items) && items[i] < end; i++ {
			f(i, s)
		}
	}
}

func (s *shelfCounts) of(it workload.Item) *workload.Values { return &s.values[s.places[it.Rank()]] }
