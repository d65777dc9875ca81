package ship

import (
	"math"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/testkit/knownbug"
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

func TestABufferOutOfSightHoldsBackCatchingUp(t *testing.T) {
	if knownbug.Open(t, 1257, "without the buffered line") {
		return
	}
	w := newWorld(t)
	w.clock, w.tick = time.Now(), 0
	buffered := w.lines("/a", 1)
	w.must(w.poll())
	if at := w.ship.reader.reachedEnd.Load(); at != nil && at.After(w.clock) {
		t.Errorf("it has caught up without the buffered line %q", buffered)
	}
}

func TestAWorkerThatDiesWithItsBufferIsOneGap(t *testing.T) {
	w := newWorld(t)
	killed := time.Now().Add(-time.Hour)
	w.config.LogDelay = func(string) time.Duration { return 5 * time.Second }
	w.config.LastKill = func(string) (time.Time, time.Duration) { return killed, 5 * time.Second }
	w.expectExact()
	killed = time.Now()
	for range 2 {
		w.kill()
		w.expectGap("worker of nginx was killed")
	}
	if gaps := w.gaps(); len(gaps) != 1 || gaps[0].Since != killed.Unix()-6 {
		t.Errorf("a kill at %d gives the gaps %v", killed.Unix(), gaps)
	}
}
