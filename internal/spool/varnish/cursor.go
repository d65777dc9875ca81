package varnish

import "errors"

// A cursor reads a ring's requests and fetches, each whole, in the order in which they ended.
type cursor struct {
	ring  *ring
	place int64
	// Those that ended before the place from are passed over.
	from int64
	// open has the records so far of those that have begun and not ended.
	open map[uint64][]byte
	// lost says that some which ended after from were overwritten. Whoever reports that clears it.
	lost   bool
	buffer []byte
}

// newCursor starts at the oldest place, since a transaction may have begun long before from.
func newCursor(r *ring, from int64) *cursor {
	c := &cursor{ring: r, from: from, open: map[uint64][]byte{}}
	c.restart()
	return c
}

func (c *cursor) restart() {
	c.from, c.place = max(c.from, c.place), c.ring.oldest()
	c.lost = c.lost || c.place > c.from
	clear(c.open)
}

// next returns the next transaction's id and records. There are no records at the ring's end.
func (c *cursor) next() (id uint64, records []byte, _ error) {
	for {
		batch, after, err := c.ring.next(c.place, c.buffer[:0])
		if errors.Is(err, errOverrun) {
			c.restart()
			continue
		}
		if err != nil || after == c.place {
			return 0, nil, err
		}
		c.place, c.buffer = after, batch
		if len(batch) == 0 {
			continue
		}
		id, begins, ends, err := c.ring.describe(batch)
		if err != nil {
			return 0, nil, err
		}
		records, begun := c.open[id]
		if begun || begins {
			records = append(records, batch...)
			c.open[id] = records
		}
		if !ends {
			continue
		}
		delete(c.open, id)
		if after > c.from && records != nil {
			return id, records, nil
		}
		c.lost = c.lost || after > c.from
	}
}
