package ship

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/window"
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

// A buffer that the shipper cannot see leaves the log of a cache that has served nothing. That one
// must be caught up, or the windows of every closed shop would wait. The line counts when it comes,
// with its own time, by which the branch marks its window.
func TestABufferOutOfSightIsTheTwinOfAnIdleCache(t *testing.T) {
	inBubble(func(t *testing.T) {
		idle, buffering := newWorld(t), newWorld(t)
		for _, w := range []*world{idle, buffering} {
			w.serve("/a", 3)
		}
		buffering.clock, buffering.tick = time.Now(), 0
		buffered := buffering.lines("/b", 1)
		time.Sleep(5 * time.Minute)
		if idle.content("") != buffering.content("") {
			t.Fatal("the two histories leave different logs")
		}
		buffering.must(buffering.poll())
		idle.expectExact()
		if at := idle.ship.reader.reachedEnd.Load(); at == nil || time.Since(*at) > 0 {
			t.Errorf("the idle log is caught up to %v", at)
		}

		buffering.write(buffered)
		buffering.expectExact()
		ended := buffering.clock.Unix()
		if !slices.ContainsFunc(buffering.backup(), func(a applied) bool { return a.described().Ended == window.Period{ended, ended} }) {
			t.Errorf("no batch has the buffered line's time: %v", buffering.backup())
		}
	})(t)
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
