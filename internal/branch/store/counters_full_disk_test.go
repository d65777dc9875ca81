package store

import (
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

// On a full disk "questions go on", and the branch recovers once there is room. An upgrade restarts it, and adds two counters by default.
func TestABranchThatGainsCountersStartsOnAFullDisk(t *testing.T) {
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

	opts.Counters = item.TrafficCounters()
	s, err := openAgreed(opts)
	if err != nil {
		t.Fatalf("the branch started on this disk a moment ago, and now does not: %v", err)
	}
	defer s.Close()
	wantValue(t, s, "/a", 0, 0, 7)
	fs.mostBytes.Store(math.MaxInt64)
	wantValue(t, reopen(t, s), "/a", 0, 0, 7)
}

// There is room for no segment, or for a segment and no checkpoint.
func TestABranchGainsItsCountersOnceThereIsRoom(t *testing.T) {
	for _, limit := range []func(*smallFS) *atomic.Int64{
		func(fs *smallFS) *atomic.Int64 { return &fs.mostBytes },
		func(fs *smallFS) *atomic.Int64 { return &fs.mostFiles },
	} {
		synctest.Test(t, func(t *testing.T) {
			fs := newSmallFS()
			opts := testOptions(fs, newClock())
			s := mustOpen(t, opts)
			mustSend(t, s, "p", 1, one("/a", 7))
			wantError(t, s.Close(), nil)
			limit(fs).Store(0)
			opts.Counters = item.TrafficCounters()
			s = mustOpen(t, opts)
			apply := func() error {
				b := s.NewBatch("p", 2)
				wantError(t, b.Add([]byte("/a"), []uint64{1, 1, 5, 6}), nil)
				_, err := s.Apply(t.Context(), b)
				return err
			}
			wantError(t, apply(), ErrDisk)
			limit(fs).Store(math.MaxInt64)
			time.Sleep(time.Second)
			wantError(t, s.Health().DiskError, nil)
			wantError(t, apply(), nil)
			p := reopen(t, s).Pin()
			if got := must(p.Select(item.Selection{Counter: 3})).Value(testSecret.ID([]byte("/a"))); got != 6 || p.Coverage().Omission(3).LeftOut != (item.Span{1, 1}) {
				t.Errorf("the new counter has %d, and the coverage %+v", got, p.Coverage())
			}
		})
	}
}
