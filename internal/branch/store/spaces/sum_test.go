package spaces

import (
	"fmt"
	"strings"
	"testing"
	"unsafe"

	"github.com/fernway/treetop/internal/core/item"
)

func TestASumKeepsToItsEstimateHoweverLongItsKeys(t *testing.T) {
	const keys = 3000
	for _, length := range []int{0, 100, 600, 2000} {
		w, updates := newWorld(1<<20), []sent(nil)
		for i := range keys {
			updates = append(updates, sent{item.Statuses, fmt.Sprint("404/", strings.Repeat("a", length), i), [counters]uint64{1, 0}})
		}
		w.add(true, updates...)
		q := Query{Keys: item.Selection{Space: item.Statuses}, Until: 1}
		sum := w.sum(q.Keys, 0, 1)
		if bytes, most := cap(sum.rows)+cap(sum.items)*int(unsafe.Sizeof(summed{})), w.SumBytes(q, 0); bytes > most {
			t.Errorf("keys of %d bytes take %d, and were estimated at %d", length, bytes, most)
		}
		if items := itemsOf(sum, 0); len(items) != keys || items[updates[keys/2].key] != 1 {
			t.Errorf("it gives back %d keys of %d bytes", len(items), length)
		}
	}
}
