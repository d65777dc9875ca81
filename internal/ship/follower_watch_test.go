package ship

import (
	"testing"
	"testing/synctest"
	"time"
)

// The renamings give more events than the kernel's default queue of 16,384 holds.
func TestManyRenamingsDuringASlowReadingAreNoGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.serve("/a", 1)
		w.expectExact()
		w.ship.reader.follower.watcher.keepCollecting()
		w.rotate(".1")
		for range 10 {
			for range 500 {
				w.rename(".1", ".2")
				w.rename(".2", ".1")
			}
			time.Sleep(2 * lookEvery)
		}
		w.serve("/b", 1)
		w.expectExact()
	})
}
