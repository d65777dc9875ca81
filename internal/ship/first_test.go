package ship

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/ship/accesslog"
)

func TestAFirstRunKnowsACopyOfTwoSeconds(t *testing.T) {
	w := newWorld(t)
	w.tick = time.Second
	w.serve("/a", 2)
	w.put(".1", w.content(""))
	w.serve("/b", 5)
	w.expectExact()
}

func TestALineOfTheFutureDoesNotCountWithOldLines(t *testing.T) {
	c := cutter{counters: []string{"requests"}, newBatch: func() *client.Batch { return client.NewLogBatch(0, "requests") }}
	for _, days := range []int{-30, 9000, 9000} {
		c.add(accesslog.Record{Kind: accesslog.Traffic, Key: "/a", Values: []uint64{1}, Ended: time.Now().AddDate(0, 0, days)})
	}
	if len(c.sealed) != 1 || c.lines != 2 {
		t.Errorf("%d batches are sealed, and the last has %d lines", len(c.sealed), c.lines)
	}
}
