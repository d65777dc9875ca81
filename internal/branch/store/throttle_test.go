package store

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAFloodIsSlowedByDegreesAndOrdinaryTrafficIsNot(t *testing.T) {
	pollerPipe() // made outside the bubble, since all tests share it
	synctest.Test(t, func(t *testing.T) {
		opts := smallMemory(vfs.NewMem(), newClock(), 1000)
		opts.limits = defaultLimits
		opts.limits.spareKeys, opts.limits.retry, opts.limits.patience = 16_000, time.Hour, time.Second
		s := mustOpen(t, opts)
		s.Pin() // which keeps every later key in memory
		sent := 0
		wait := func(keys int) time.Duration {
			var lines []line
			for range keys {
				lines, sent = append(lines, one(fmt.Sprint("/", sent), 1)), sent+1
			}
			settleCheckpoints(s)
			return timed(func() { mustSend(t, s, "", 0, lines...) })
		}
		const full = time.Second * 100 / slowedUpdates
		for last := time.Duration(0); sent < 4000; {
			had := sent
			waited := wait(100)
			if waited < last || waited > full || (waited == 0) != (had <= 1000) || (waited == full) != (had > 3000) {
				t.Fatalf("after %d keys a batch waited %v, and the one before it %v", had, waited, last)
			}
			last = waited
		}
		time.Sleep(full)
		if waited := wait(100); waited != 0 {
			t.Errorf("after a pause a batch waited %v", waited)
		}
		mustSend(t, s, "", 0, slices.Repeat([]line{one("/0", 1)}, 2*slowedUpdates)...)
		if waited := wait(1); waited > opts.limits.patience || waited < opts.limits.patience*9/10 {
			t.Errorf("after a huge batch the next waited %v", waited)
		}
	})
}
