package store

import (
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

// The disk fills at each operation in turn of a start that adds counters. Only removals go on working.
func TestADiskThatFillsWhileCountersAreAddedIsNotDamaged(t *testing.T) {
	t.Parallel()
	for fatal, met := int64(1), true; met; fatal++ {
		synctest.Test(t, func(t *testing.T) {
			d, c := newDisk(nil), newClock()
			opts := testOptions(d, c)
			opts.limits = defaultLimits
			s := mustOpen(t, opts)
			mustSend(t, s, "p", 1, one("/a", 3))
			c.Add(hour)
			mustSend(t, s, "p", 2, one("/a", 4), one("/b", 1))
			settle(s)
			mustSend(t, s, "p", 3, one("/c", 1))
			wantError(t, s.Close(), nil)

			var ops atomic.Int64
			d.before = func(op string) error {
				if op != "remove" && ops.Add(1) >= fatal {
					return syscall.ENOSPC
				}
				return nil
			}
			opts.Counters = item.TrafficCounters()
			if s, err := Open(opts); err == nil {
				time.Sleep(time.Minute)
				s.Close()
			}
			met = ops.Load() >= fatal
			rng := rand.New(rand.NewPCG(uint64(fatal), 0))
			for _, files := range []image{d.files(), d.powerLoss(rng), d.powerLoss(rng)} {
				opts.FS = newDisk(files)
				s, err := Open(opts)
				if err != nil {
					t.Fatalf("after the disk filled at operation %d: %v", fatal, err)
				}
				wantValue(t, s, "/a", 0, 0, 7)
				wantValue(t, s, "/c", 0, 0, 1)
				s.Close()
			}
		})
	}
}
