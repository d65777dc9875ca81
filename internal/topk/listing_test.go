package topk

import (
	"testing"

	"github.com/fernway/treetop/internal/item"
)

func TestAListThatGetsNowhereIsCutOff(t *testing.T) {
	// An honest list of any length moves through the ids.
	for step, honest := range map[uint64]bool{1 << 40: true, 0: false} {
		l := newListing(1, func([]*tally) []*tally { return nil })
		l.expect(0)
		var err error
		page := make([]entry, 1000)
		for n := uint64(0); n < 3*maxPending && err == nil; {
			for i := range page {
				n++
				page[i] = entry{id: item.ID{Hi: n * step, Lo: n}, value: 1}
			}
			err = l.page(0, page, true)
		}
		if (err == nil) != honest || len(l.open) > maxPending {
			t.Errorf("honest: %t; got %v, with %d tallies open", honest, err, len(l.open))
		}
	}
}
