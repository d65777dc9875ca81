package ship

import (
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/ship/spool"
)

func TestEachStepOfAnUnwatchedSpoolIsPartlyCounted(t *testing.T) {
	start := time.Now().Add(-time.Hour).Unix() / 300 * 300
	counters := []string{"requests", "hits"}
	c := cutter{counters: counters, newBatch: func() *client.Batch { return client.NewLogBatch(time.Hour, counters...) }}
	c.unwatched = unwatched{Unwatched: spool.Unwatched{Since: start + 10, Until: start + 700}, step: 300}
	for _, end := range []int64{0, 20, 20, 3000, 3600} {
		c.doubtUpTo(start + end)
	}
	c.seal()
	var marked []int64
	for _, b := range c.sealed {
		marked = append(marked, b.Earliest-start)
	}
	if !slices.Equal(marked, []int64{10, 300, 600}) || c.Counted != 0 || !slices.Equal(c.Uncounted, counters) {
		t.Errorf("%v are marked at %v, with %d lines counted", c.Uncounted, marked, c.Counted)
	}
}
