package ship

import (
	"testing"
	"time"
)

// withDaemon makes the log one that Squid's settings give a daemon, and returns what the shipper sees of that.
func (w *world) withDaemon(seen string) *string {
	w.config.LogDaemons = func(string) (string, bool) { return seen, true }
	return &seen
}

func TestALogIsContinuousOnlyUnderOneDaemon(t *testing.T) {
	w := newWorld(t)
	w.serve("/before", 5)
	w.expectExact() // by a shipper that kept no daemons
	daemon := w.withDaemon("first")
	for range 2 {
		w.kill()
		w.serve("/a", 5)
		w.expectExact()
	}
	w.kill()
	*daemon = "second"
	w.expectGap("Squid was reloaded")
}

func TestALogThatGrowsUnderAHiddenDaemonIsAGap(t *testing.T) {
	w := newWorld(t)
	w.withDaemon("")
	w.serve("/old", 5)
	w.expectExact()
	w.kill()
	w.expectExact() // Squid may be stopped
	w.kill()
	w.serve("/a", 5)
	w.expectGap("cannot see Squid's log daemon")
}

func TestAWarningOfDroppedLinesIsAGap(t *testing.T) {
	w := newWorld(t)
	w.withDaemon("first")
	warned := time.Now().Add(-time.Hour)
	w.config.LastDrop = func(string) time.Time { return warned }
	for range 2 {
		w.serve("/a", 3)
		w.expectExact()
	}
	warned = time.Now().Add(-time.Second)
	w.expectGap("Squid has dropped lines")
}

func TestALogIsCaughtUpOnlyToWhenItsDaemonWasIdle(t *testing.T) {
	inBubble(func(t *testing.T) {
		w, idle := newWorld(t), true
		w.withDaemon("first")
		w.config.AreIdle = func(string) bool { return idle }
		w.expectExact()
		paused := time.Now()
		for idle = false; time.Since(paused) < time.Minute; time.Sleep(5 * time.Second) {
			w.expectExact()
			if at := w.ship.reader.reachedEnd.Load(); at != nil && at.After(paused) {
				t.Fatalf("it has reached %v after the pause", at.Sub(paused))
			}
		}
		idle = true
		w.expectExact()
		if at := w.ship.reader.reachedEnd.Load(); at == nil || !at.Equal(time.Now()) {
			t.Errorf("after the pause it has reached %v", at)
		}
	})(t)
}

func TestTheGapOfANewLoggerLastsUntilItCanBeReading(t *testing.T) {
	inBubble(func(t *testing.T) {
		w := newWorld(t)
		logger := w.withDaemon("varnishncsa in one run")
		w.expectExact()
		*logger = "varnishncsa in the next"
		w.expectGap("varnishncsa has")
		found := len(w.gaps())
		for range 3 {
			time.Sleep(loggerAttaches)
			w.must(w.poll())
		}
		if gaps := w.gaps(); len(gaps) != found+1 {
			t.Errorf("the gaps are %v", gaps)
		}
	})(t)
}
