package store

import (
	"math"
	"testing"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/knownbug"
)

// On a full disk "questions go on", and the branch recovers once there is room. An upgrade restarts it, and adds two counters by default.
func TestABranchThatGainsCountersStartsOnAFullDisk(t *testing.T) {
	if knownbug.Open(t, 61) {
		return
	}
	c, fs := newClock(), newSmallFS()
	opts := testOptions(fs, c)
	opts.limits = defaultLimits
	s := mustOpen(t, opts)
	mustSend(t, s, "p", 1, one("/a", 7))
	settle(s)
	fs.mostBytes.Store(0)
	s = reopen(t, s)
	wantValue(t, s, "/a", 0, 0, 7)
	wantError(t, s.Close(), nil)

	opts.Counters = item.DefaultCounters()
	s, err := openAgreed(opts)
	if err != nil {
		t.Fatalf("the branch started on this disk a moment ago, and now does not: %v", err)
	}
	defer s.Close()
	wantValue(t, s, "/a", 0, 0, 7)
	fs.mostBytes.Store(math.MaxInt64)
	wantValue(t, reopen(t, s), "/a", 0, 0, 7)
}
