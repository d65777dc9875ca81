package sim

import (
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

// sums returns the sums of the batches since+1 to end over a selection's keys, in its counter or in all of them.
// It makes counts of its own. A real branch knows most sums without a table, so they must not push out those of questions.
func (b *branch) sums(now time.Time, selection item.Selection, inAll bool, since, end uint64) []uint64 {
	values := make([]uint64, counters)
	if since == end {
		return values
	}
	c := b.fleet.library.newCounts(b.Index, since)
	c.seek(end)
	for counter := range values {
		if inAll || counter == selection.Counter {
			values[counter] = uint64(c.table(now, selection, counter).Total())
		}
	}
	return values
}
