package engine

import (
	"math"
	"testing"
	"time"
)

func TestThePaceFollowsTheCheapestBusySecond(t *testing.T) {
	p, now, used := &pace{}, time.Now(), time.Duration(0)
	p.review(now, used)
	for _, second := range []struct {
		about string
		calls int
		cores float64
		want  float64
	}{
		{"an idle second says nothing", 100, 1, math.Inf(1)},
		{"a survey's large replies cannot stop the measuring", 4000, 8, 3 * busyCalls},
		{"a wave shows the cost", 10_000, 2, 34_000},
		{"a dearer second counts for little", 10_000, 6, 34_000 / costDrift},
		{"and an idle one for nothing", 100, 1, 34_000 / costDrift},
	} {
		p.halves, now, used = 2*second.calls, now.Add(time.Second), used+time.Duration(second.cores*float64(time.Second))
		if p.review(now, used); math.Round(p.callsPerSecond(8)) != math.Round(second.want) {
			t.Errorf("%s: %.0f calls a second, not %.0f", second.about, p.callsPerSecond(8), second.want)
		}
	}
}
