package engine

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyWhatHasHeldUpAWholeRushIsALimit(t *testing.T) {
	t.Parallel()
	var l limits
	var u usage
	now := time.Now()
	expect := func(want ...string) {
		t.Helper()
		now = now.Add(limitPeriod)
		l.note(now, u)
		if got := l.lately(now); !slices.Equal(got, want) {
			t.Errorf("the limits are %q, not %q", got, want)
		}
	}
	for range 10 {
		u.PressedSeconds, u.PortSeconds, u.busy = u.PressedSeconds+5, u.PortSeconds+5, u.busy+5*time.Second
		expect()
	}
	u.PortSeconds += 12
	expect(LimitPort)
	u.PressedSeconds, u.EvictedBytes, u.busy = u.PressedSeconds+12, 1, u.busy+12*time.Second
	expect(LimitCores, LimitMemory, LimitPort, LimitScheduler)
	now = now.Add(limitMemory)
	expect()
}

func TestARushIsALimitWheneverItBegins(t *testing.T) {
	t.Parallel()
	for begins := time.Duration(0); begins < 2*limitPeriod; begins += time.Second {
		var l limits
		var u usage
		start := time.Now()
		for at := limitEvery; at < 4*limitPeriod; at += limitEvery {
			if begins < at && at <= begins+limitPeriod {
				u.busy += limitEvery * 7 / 10
			}
			l.note(start.Add(at), u)
		}
		if got := l.lately(start.Add(4 * limitPeriod)); !slices.Equal(got, []string{LimitScheduler}) {
			t.Errorf("after a rush that began at %v, the limits are %q", begins, got)
		}
	}
}
