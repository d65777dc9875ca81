package ship

import (
	"math"
	"testing"
	"time"
)

func TestABufferedLogIsCaughtUpOnlyToItsLastFlush(t *testing.T) {
	for _, delay := range []time.Duration{0, 5 * time.Minute, math.MaxInt64} {
		t.Run(delay.String(), inBubble(func(t *testing.T) {
			w := newWorld(t)
			w.config.LogDelay = func(string) time.Duration { return delay }
			w.serve("/a", 3)
			w.expectExact()
			if at := w.ship.reader.reachedEnd.Load(); (at == nil) != (delay > longestDelay) || at != nil && time.Since(*at) != delay {
				t.Errorf("it has reached %v", at)
			}
		}))
	}
}
